package io.twofold.server.grpc;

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

/** Refuses an oversize message before its generated class expands it. */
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
        isRefused = ((byte[]) message).length > maxBytes;
        if (isRefused) {
          StatusRuntimeException refusal =
              GrpcErrors.toGrpc(
                  TwofoldException.invalid(
                      ErrorCode.TOO_LARGE,
                      "the request of " + methodName + " exceeds " + maxBytes + " bytes"));
          call.close(refusal.getStatus(), refusal.getTrailers());
        } else {
          super.onMessage(message);
        }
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
