package io.twofold.server.access;

import io.twofold.coordinator.gateway.CallBatch;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Keeps the decoding and validation of large requests off the I/O threads that all clients share.
 */
public final class LargeRequests {
  private static final int MAX_INLINE_BYTES = 256 << 10;

  /** The node's budget for requests bounds its queue. */
  private static final Executor WORKERS =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 4),
          Thread.ofPlatform().name("large-request-", 0).daemon().factory());

  private final ByteWindow window;

  public LargeRequests(MemoryPlan memory) {
    window = memory.getWindow(MemoryPool.DECODING);
  }

  /** Starts {@code call} in {@code batch}, or on a worker if its request has many bytes. */
  public void start(SessionCall call, CallBatch batch) {
    if (call.getEncodedRequest().length <= MAX_INLINE_BYTES) {
      call.start(batch);
    } else {
      runOnWorker(call.getEncodedRequest().length, call::start);
    }
  }

  /** Runs {@code starter} at once, or on a worker if its request has many bytes. */
  public <T> CompletableFuture<T> start(int byteCount, Supplier<CompletableFuture<T>> starter) {
    return byteCount <= MAX_INLINE_BYTES
        ? starter.get()
        : CompletableFuture.supplyAsync(starter, task -> runOnWorker(byteCount, task))
            .thenCompose(started -> started);
  }

  private void runOnWorker(int byteCount, Runnable task) {
    WORKERS.execute(() -> window.runBlocking(byteCount, task::run));
  }
}
