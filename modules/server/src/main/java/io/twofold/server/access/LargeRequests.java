package io.twofold.server.access;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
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

  /** Decoding takes up to eight times a request's size, and may use a third of the heap. */
  private static final int MAX_DECODING_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 24, 1, Integer.MAX_VALUE);

  /** One permit for each byte of the requests on the workers. A larger request runs alone. */
  private static final Semaphore DECODING_PERMITS = new Semaphore(MAX_DECODING_BYTES, true);

  private LargeRequests() {}

  /** Starts {@code call} at once, or on a worker if its request has many bytes. */
  public static void start(SessionCall call) {
    if (call.getEncodedRequest().length <= MAX_INLINE_BYTES) {
      call.start();
    } else {
      runOnWorker(call.getEncodedRequest().length, call::start);
    }
  }

  /** Runs {@code starter} at once, or on a worker if its request has many bytes. */
  public static <T> CompletableFuture<T> start(
      int byteCount, Supplier<CompletableFuture<T>> starter) {
    return byteCount <= MAX_INLINE_BYTES
        ? starter.get()
        : CompletableFuture.supplyAsync(starter, task -> runOnWorker(byteCount, task))
            .thenCompose(started -> started);
  }

  private static void runOnWorker(int byteCount, Runnable task) {
    int permitCount = Math.min(byteCount, MAX_DECODING_BYTES);
    WORKERS.execute(
        () -> {
          DECODING_PERMITS.acquireUninterruptibly(permitCount);
          try {
            task.run();
          } finally {
            DECODING_PERMITS.release(permitCount);
          }
        });
  }
}
