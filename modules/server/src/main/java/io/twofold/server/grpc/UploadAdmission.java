package io.twofold.server.grpc;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.twofold.api.GrpcErrors;
import io.twofold.model.Limits;
import io.twofold.runtime.ByteBudget;
import io.twofold.server.access.Session;

/**
 * Ends a unary call as soon as the received part of its request does not fit the node's budget.
 * Receiving and parsing all of it, only to refuse it, would cost almost as much as running it.
 */
record UploadAdmission(ByteBudget requestBudget) implements ServerInterceptor {
  /** A smaller request is received whole, and gets its refusal as an ordinary reply. */
  private static final int MIN_CHECKED_BYTES = ByteBudget.MIN_BULK_BYTES;

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return listener;
    }
    Upload<Q> upload = new Upload<>(call, listener, requestBudget);
    CallMemory.CURRENT.get().observeUpload(upload::onProgress);
    return upload;
  }

  private static final class Upload<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;
    private final ByteBudget budget;
    private long reservedBytes;
    private boolean isRefused;

    Upload(ServerCall<Q, ?> call, ServerCall.Listener<Q> listener, ByteBudget budget) {
      super(listener);
      this.call = call;
      this.budget = budget;
    }

    /** The final size is unknown, so this reserves a document's worth at a time. */
    void onProgress(long receivedBytes) {
      if (Math.min(receivedBytes, Limits.MAX_REQUEST_BYTES)
              > Math.max(MIN_CHECKED_BYTES, reservedBytes)
          && !isRefused) {
        isRefused = !budget.tryReserve(Limits.MAX_DOCUMENT_BYTES, ByteBudget.Priority.BULK);
        if (isRefused) {
          StatusRuntimeException refusal = GrpcErrors.toGrpc(Session.createOverloadError(true));
          call.close(refusal.getStatus(), refusal.getTrailers());
        } else {
          reservedBytes += Limits.MAX_DOCUMENT_BYTES;
        }
      }
      if (reservedBytes > 0 && (receivedBytes == 0 || isRefused)) {
        budget.release(reservedBytes);
        reservedBytes = 0;
      }
    }

    @Override
    public void onHalfClose() {
      if (!isRefused) {
        super.onHalfClose();
      }
    }
  }
}
