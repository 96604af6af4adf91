package io.twofold.server.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.wire.StreamWire;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;

/** Refuses an oversize message before its generated class expands it, and a malformed one. */
final class MessageSizeLimit implements ServerInterceptor {
  private static final int MAX_SCHEMA_CHANGE_BYTES = 2 << 20;
  private static final int MAX_OTHER_BYTES = 256 << 10;

  private MessageSizeLimit() {}

  static ServerServiceDefinition applyTo(ServerServiceDefinition service) {
    return ServerInterceptors.intercept(
        ServerInterceptors.useMarshalledMessages(
            service, StreamWire.BYTES_MARSHALLER, StreamWire.STREAM_MARSHALLER),
        new MessageSizeLimit());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String methodName = String.valueOf(call.getMethodDescriptor().getBareMethodName());
    int maxBytes =
        switch (methodName) {
          case "ExchangeBackupMessage", "RunImportStep" -> Batcher.MAX_MESSAGE_BYTES;
          case "ChangeSchema" -> MAX_SCHEMA_CHANGE_BYTES;
          default -> MAX_OTHER_BYTES;
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q message) {
        if (isRefused) {
          return;
        }
        if (((byte[]) message).length > maxBytes) {
          refuseRequest(ErrorCode.TOO_LARGE, "exceeds " + maxBytes + " bytes");
          return;
        }
        try {
          super.onMessage(message);
        } catch (StatusRuntimeException e) {
          if (!(e.getCause() instanceof InvalidProtocolBufferException cause)) {
            throw e;
          }
          refuseRequest(ErrorCode.MALFORMED, "is no valid message: " + cause.getMessage());
        }
      }

      private void refuseRequest(ErrorCode code, String problem) {
        isRefused = true;
        StatusRuntimeException refusal =
            GrpcErrors.toGrpc(
                TwofoldException.invalid(code, "the request of " + methodName + " " + problem));
        call.close(refusal.getStatus(), refusal.getTrailers());
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }
}
