package io.twofold.server.grpc;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.twofold.api.GrpcErrors;
import io.twofold.model.Limits;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.Refusals;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a unary call as soon as the received part of its request does not fit the node's budget.
 * Receiving and parsing all of it, only to refuse it, would cost almost as much as running it.
 *
 * <p>A call that is alone on its connection first waits unread, so that its client cannot resend in
 * a tight loop.
 */
final class UploadAdmission implements ServerInterceptor {
  /** A smaller request is received whole, and gets its refusal as an ordinary reply. */
  private static final int MIN_CHECKED_BYTES = ByteBudget.MIN_BULK_BYTES;

  private static final int MAX_PAUSE_MS = 2_000;
  private static final int POLL_INTERVAL_MS = 50;

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return listener;
    }
    Upload<Q> upload = new Upload<>(call, listener);
    upload.memory.observeUpload(upload::onProgress);
    return upload;
  }

  private static final class Upload<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;

    private final CallMemory memory = CallMemory.CURRENT.get();
    private @Nullable Channel pausedConnection;
    private final RequestMemory.Stage request = memory.reservation.request();
    private boolean isRefused;

    Upload(ServerCall<Q, ?> call, ServerCall.Listener<Q> listener) {
      super(listener);
      this.call = call;
    }

    void onProgress(long receivedBytes) {
      if (receivedBytes == 0) {
        resumeReading();
      } else if (Math.min(receivedBytes, Limits.MAX_REQUEST_BYTES)
              > Math.max(MIN_CHECKED_BYTES, request.getByteCount())
          && !isRefused
          && pausedConnection == null
          && !tryReserve()) {
        Channel connection = memory.findUnsharedConnection();
        if (connection == null) {
          refuse();
        } else {
          pausedConnection = connection;
          connection.config().setAutoRead(false);
          awaitBudget(connection, MAX_PAUSE_MS);
        }
      }
    }

    /**
     * The final size is unknown, so this reserves a document's worth at a time. The complete
     * request keeps the part that it needs.
     */
    private boolean tryReserve() {
      return request.tryReserve(Limits.MAX_DOCUMENT_BYTES, ByteBudget.Priority.BULK);
    }

    private void awaitBudget(Channel connection, int remainingMs) {
      Runnable poll =
          () -> {
            if (pausedConnection == null || tryReserve()) {
              resumeReading();
            } else if (remainingMs > POLL_INTERVAL_MS) {
              awaitBudget(connection, remainingMs - POLL_INTERVAL_MS);
            } else {
              refuse();
            }
          };
      connection.eventLoop().schedule(poll, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void refuse() {
      isRefused = true;
      StatusRuntimeException refusal =
          GrpcErrors.toGrpc(
              Refusals.createOverloadError(
                  true, request.getBudget(), request.getByteCount() + Limits.MAX_DOCUMENT_BYTES));
      call.close(refusal.getStatus(), refusal.getTrailers());
      request.close();
      resumeReading();
    }

    private void resumeReading() {
      if (pausedConnection != null) {
        pausedConnection.config().setAutoRead(true);
        pausedConnection = null;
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
