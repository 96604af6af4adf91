package io.twofold.coordinator;

import io.twofold.coordinator.Calls.Call;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Limits the one-shot transactions that run at once, and queues the others before they take a lock.
 *
 * <p>Beyond some concurrency the participants gain no throughput and lose it to lock conflicts and
 * cache misses. Only recently started transactions count against the limit, so those that are stuck
 * on a hot key or a failed shard do not keep the others waiting.
 */
final class Admission {
  /** The permit of a transaction that does not count. */
  static final long NO_PERMIT = Long.MIN_VALUE;

  private static final int WINDOW_TICKS = 8;

  private final int limit;
  private final Consumer<Call> starter;
  private final ArrayDeque<Call> queue = new ArrayDeque<>();

  /** For each tick of the window, the transactions that started in it and still run. */
  private final int[] runningCounts = new int[WINDOW_TICKS];

  private IntConsumer queueListener = _ -> {};
  private long tick;
  private int runningCount;

  /** {@code starter} handles a queued call anew, once it is that call's turn. */
  Admission(int limit, Consumer<Call> starter) {
    this.limit = limit;
    this.starter = starter;
  }

  void setQueueListener(IntConsumer listener) {
    queueListener = listener;
  }

  void clearQueue() {
    queueListener.accept(-queue.size());
    queue.clear();
  }

  int getQueueLength() {
    return queue.size();
  }

  /** Returns whether a call may start now. Otherwise it is queued. */
  boolean admit(Call call) {
    if (runningCount < limit && (call.wasQueued || queue.isEmpty())) {
      return true;
    }
    if (call.wasQueued) {
      queue.addFirst(call);
    } else {
      call.wasQueued = true;
      queue.addLast(call);
    }
    queueListener.accept(1);
    return false;
  }

  long acquirePermit() {
    runningCounts[(int) (tick % WINDOW_TICKS)]++;
    runningCount++;
    return tick;
  }

  void releasePermit(long permit) {
    if (permit > tick - WINDOW_TICKS) {
      runningCounts[(int) (permit % WINDOW_TICKS)]--;
      runningCount--;
    }
  }

  void onTick() {
    int oldest = (int) (++tick % WINDOW_TICKS);
    runningCount -= runningCounts[oldest];
    runningCounts[oldest] = 0;
  }

  void startQueuedCalls() {
    for (int freeCount = limit - runningCount; freeCount > 0 && !queue.isEmpty(); freeCount--) {
      queueListener.accept(-1);
      starter.accept(queue.removeFirst());
    }
  }
}
