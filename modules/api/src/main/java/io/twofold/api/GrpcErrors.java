package io.twofold.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.twofold.api.wire.ReplyWire;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.security.cert.CertificateException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Carries a {@link TwofoldException} through a failed gRPC call. */
public final class GrpcErrors {
  private static final Metadata.Key<byte[]> ERROR_KEY =
      Metadata.Key.of("twofold-error-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /**
   * With the next limit, keeps the trailers under gRPC's default limit of 8 KiB, even for escaped
   * text.
   */
  private static final int MAX_MESSAGE_BYTES = 4_000;

  private static final int MAX_DESCRIPTION_BYTES = 500;

  private GrpcErrors() {}

  public static StatusRuntimeException toGrpc(TwofoldException exception) {
    ErrorCode code = exception.getError().code();
    String message = truncateToBytes(exception.getError().message(), MAX_MESSAGE_BYTES);
    Metadata trailers = new Metadata();
    trailers.put(
        ERROR_KEY,
        ReplyWire.encode(
            Reply.ofError(
                null,
                exception.getStatus(),
                new TransactionError(code, message, exception.getError().operationIndex()))));
    io.grpc.Status status =
        switch (code) {
          case UNAUTHENTICATED -> io.grpc.Status.UNAUTHENTICATED;
          case PERMISSION_DENIED -> io.grpc.Status.PERMISSION_DENIED;
          default ->
              exception.getStatus() == Status.INVALID
                  ? io.grpc.Status.INVALID_ARGUMENT
                  : io.grpc.Status.UNAVAILABLE;
        };
    return status
        .withDescription(truncateToBytes(message, MAX_DESCRIPTION_BYTES))
        .asRuntimeException(trailers);
  }

  /** Returns whether a failed call had no effect: the node refused it, or never received it. */
  public static boolean isRefusal(Throwable failure) {
    Reply reply = findReply(failure);
    return reply != null ? reply.status() != Status.UNKNOWN : isConnectFailure(failure);
  }

  /** Returns whether a call failed before it had a connection, and so was not sent. */
  public static boolean isConnectFailure(Throwable failure) {
    Throwable cause = io.grpc.Status.fromThrowable(failure).getCause();
    return cause instanceof ConnectException || cause instanceof UnknownHostException;
  }

  /**
   * Returns the node's own error if it sent one, and otherwise UNAVAILABLE naming {@code address}.
   */
  public static TwofoldException fromGrpc(Throwable failure, String address) {
    Reply reply = findReply(failure);
    if (reply != null) {
      return new TwofoldException(reply.status(), Objects.requireNonNull(reply.error()));
    }
    io.grpc.Status status = io.grpc.Status.fromThrowable(failure);
    String cause =
        status.getCause() == null ? status.getDescription() : describeFailure(status.getCause());
    String advice =
        status.getCode() == io.grpc.Status.Code.UNIMPLEMENTED
            ? ". If that node runs an earlier release, upgrade it, or use that release's client or command"
            : "";
    return TwofoldException.unavailable("call to " + address + " failed: " + cause + advice);
  }

  /** OpenSSL has one message for every rejected certificate, and the reason in its cause. */
  private static @Nullable String describeFailure(Throwable failure) {
    return failure.getCause() instanceof CertificateException rejection
        ? "the certificate was rejected: " + rejection.getMessage()
        : failure.getMessage();
  }

  private static String truncateToBytes(String message, int maxBytes) {
    CharBuffer chars = CharBuffer.wrap(message);
    UTF_8.newEncoder().encode(chars, ByteBuffer.allocate(maxBytes), true);
    return TransactionError.truncateMessage(message, chars.position());
  }

  private static @Nullable Reply findReply(Throwable failure) {
    Metadata trailers = io.grpc.Status.trailersFromThrowable(failure);
    byte[] encodedReply = trailers == null ? null : trailers.get(ERROR_KEY);
    return encodedReply == null ? null : ReplyWire.decode(encodedReply);
  }
}
