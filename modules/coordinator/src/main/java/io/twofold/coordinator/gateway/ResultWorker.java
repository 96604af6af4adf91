package io.twofold.coordinator.gateway;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.ShardResult;
import io.twofold.runtime.MemoryPlan;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes results off the event loops, where a page of a scan would take milliseconds. Thread-safe.
 */
final class ResultWorker {
  private static final int MAX_SMALL_BYTES = 16 << 10;

  private final Executor worker;
  private final MemoryPlan memory;

  ResultWorker(Executor worker, MemoryPlan memory) {
    this.memory = memory;
    this.worker = worker;
  }

  /**
   * Runs {@code decoder} on the worker if the results are large, else as {@code call} chooses.
   * Results that the node has no memory to queue are decoded at once.
   */
  void runDecoder(ClientCall call, CoordinatorReply reply, Runnable decoder) {
    int byteCount = countResultBytes(reply.results());
    if (byteCount == 0 || !call.tryReserveResults(memory, byteCount)) {
      decoder.run();
    } else if (byteCount <= MAX_SMALL_BYTES) {
      call.runDecoder(decoder);
    } else {
      worker.execute(decoder);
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
