package io.twofold.server.grpc;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the running unary calls, so that a stopping server can finish them. Thread-safe. */
final class UnaryCallTracker extends ServerStreamTracer.Factory {
  private final AtomicInteger callCount = new AtomicInteger();

  boolean isIdle() {
    return callCount.get() == 0;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return new ServerStreamTracer() {
      private final AtomicBoolean isCounted = new AtomicBoolean();

      @Override
      public void serverCallStarted(ServerCallInfo<?, ?> call) {
        if (call.getMethodDescriptor().getType() == MethodDescriptor.MethodType.UNARY) {
          callCount.incrementAndGet();
          isCounted.set(true);
        }
      }

      @Override
      public void streamClosed(Status status) {
        if (isCounted.getAndSet(false)) {
          callCount.decrementAndGet();
        }
      }
    };
  }
}
