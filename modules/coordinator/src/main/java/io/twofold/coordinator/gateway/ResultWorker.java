package io.twofold.coordinator.gateway;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.ShardResult;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Decodes results off the event loops, where a page of a scan would take milliseconds. Thread-safe.
 */
final class ResultWorker {
  private static final int MAX_SMALL_BYTES = 16 << 10;

  /** Bounds the memory of waiting results. Beyond it, the loop that received one decodes it. */
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private final Executor worker;
  private final Semaphore queueBytes = new Semaphore(MAX_QUEUED_BYTES);

  ResultWorker(Executor worker) {
    this.worker = worker;
  }

  /** Runs {@code decoder} on the worker if the results are large, else as {@code call} chooses. */
  void runDecoder(ClientCall call, CoordinatorReply reply, Runnable decoder) {
    int byteCount = countResultBytes(reply.results());
    if (byteCount == 0 || !queueBytes.tryAcquire(byteCount)) {
      decoder.run();
      return;
    }
    Runnable task =
        () -> {
          try {
            decoder.run();
          } finally {
            queueBytes.release(byteCount);
          }
        };
    if (byteCount <= MAX_SMALL_BYTES) {
      call.runDecoder(task);
    } else {
      worker.execute(task);
    }
  }

  private static int countResultBytes(@Nullable List<ShardResult> results) {
    int byteCount = 0;
    for (int i = 0; results != null && i < results.size(); i++) {
      byteCount += results.get(i).bytes().length;
    }
    return byteCount;
  }
}
