package io.twofold.server.access;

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

  private LargeRequests() {}

  /** Starts {@code call} at once, or on a worker if its request has many bytes. */
  public static void start(SessionCall call) {
    if (call.getEncodedRequest().length <= MAX_INLINE_BYTES) {
      call.start();
    } else {
      WORKERS.execute(call::start);
    }
  }

  /** Runs {@code starter} at once, or on a worker if its request has many bytes. */
  public static <T> CompletableFuture<T> start(
      int byteCount, Supplier<CompletableFuture<T>> starter) {
    return byteCount <= MAX_INLINE_BYTES
        ? starter.get()
        : CompletableFuture.supplyAsync(starter, WORKERS).thenCompose(started -> started);
  }
}
