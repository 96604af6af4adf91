package io.twofold.transaction;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/**
 * Keeps one request from occupying the event loop. A small request can examine a large row or
 * document thousands of times, and a loop that sends no heartbeat meanwhile loses its leaderships.
 */
public final class ExecutionBudget {
  private static final InternalLimit BYTES_PER_ITERATION =
      new InternalLimit("examined_bytes_per_iteration", 1 << 20, 16);

  private long examinedBytes;

  public void reset() {
    examinedBytes = 0;
  }

  public void addExaminedBytes(long byteCount) {
    examinedBytes += byteCount;
  }

  /**
   * Returns whether the budget is used up. If so, {@code continuation} runs later with a new one.
   */
  public boolean deferIfExhausted(EventLoop loop, Runnable continuation) {
    if (examinedBytes < loop.getLimit(BYTES_PER_ITERATION)) {
      return false;
    }
    examinedBytes = 0;
    loop.execute(continuation);
    return true;
  }
}
