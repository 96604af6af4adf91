package io.twofold.coordinator.admission;

import io.twofold.coordinator.Call;
import io.twofold.coordinator.Coordinator;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Limits the one-shot transactions that run at once, and queues the others before they take a lock.
 *
 * <p>Beyond some concurrency the participants gain no throughput and lose it to lock conflicts and
 * cache misses. Only recently started transactions count against the limit, so those that are stuck
 * on a hot key or a failed shard do not keep the others waiting.
 *
 * <p>"Recently" follows the median duration of the transactions that end. With a fixed age, a cold
 * or slow cluster would take all of its transactions for stuck, and admit more than it can run.
 */
public final class Admission {
  /** The permit of a transaction that does not count. */
  public static final long NO_PERMIT = Long.MIN_VALUE;

  private static final int MIN_COUNTED_TICKS = 8;
  private static final int MAX_COUNTED_TICKS = 128;
  private static final long COUNTED_AGE_PER_MEDIAN = 4;

  private final WindowSizer sizer;
  private final Consumer<Call> starter;
  private final ArrayDeque<Call> queue = new ArrayDeque<>();

  /** For each recent tick, the transactions that started in it and still run. */
  private final int[] runningCounts = new int[MAX_COUNTED_TICKS];

  /** The transactions that have ended since the limit was last sized, by their age in ticks. */
  private final int[] endedCounts = new int[MAX_COUNTED_TICKS];

  private IntConsumer queueListener = _ -> {};
  private int countedTicks = MIN_COUNTED_TICKS;
  private long tick;
  private int runningCount;
  private int lookupCount;
  private int reportedQueueLength;
  private boolean isStarting;
  private int limit;

  /** Since the limit was last sized: the sum of the running counts at the ticks. */
  private long runningCountSum;

  private boolean wasAlwaysQueuing;

  /** {@code starter} handles a queued call, once it is that call's turn. */
  public Admission(int minLimit, Consumer<Call> starter) {
    this.sizer = new WindowSizer(minLimit);
    this.limit = minLimit;
    this.starter = starter;
  }

  public void setQueueListener(IntConsumer listener) {
    queueListener = listener;
  }

  public void clearQueue() {
    queue.clear();
    reportQueueLength();
  }

  public int getQueueLength() {
    return queue.size();
  }

  /** Adds a call, which the next {@link #startQueuedCalls} may start. */
  public void enqueue(Call call) {
    queue.addLast(call);
  }

  /** A dequeued call may start once its outcome is read, and so counts against the limit. */
  public void onLookupStarted() {
    lookupCount++;
  }

  public void onLookupEnded() {
    lookupCount--;
    if (reportedQueueLength > 0) {
      startQueuedCalls();
    }
  }

  public long acquirePermit() {
    runningCounts[toIndex(tick)]++;
    runningCount++;
    return tick;
  }

  public void releasePermit(long permit) {
    if (permit == NO_PERMIT) {
      return;
    }
    long ageTicks = tick - permit;
    endedCounts[(int) Math.min(ageTicks, MAX_COUNTED_TICKS - 1)]++;
    if (ageTicks < MAX_COUNTED_TICKS) {
      runningCounts[toIndex(permit)]--;
    }
    if (ageTicks < countedTicks) {
      runningCount--;
    }
  }

  public void onTick() {
    runningCounts[toIndex(++tick)] = 0;
    runningCountSum += runningCount;
    wasAlwaysQueuing &= !queue.isEmpty();
    if (tick % MIN_COUNTED_TICKS == 0) {
      limit =
          sizer.computeLimit(
              MIN_COUNTED_TICKS * Coordinator.TICK_MS,
              (double) runningCountSum / MIN_COUNTED_TICKS,
              Arrays.stream(endedCounts).sum(),
              wasAlwaysQueuing);
      runningCountSum = 0;
      wasAlwaysQueuing = true;
      countedTicks =
          Math.clamp(
              COUNTED_AGE_PER_MEDIAN * takeMedianAgeTicks(), MIN_COUNTED_TICKS, MAX_COUNTED_TICKS);
    }
    runningCount = 0;
    for (int ageTicks = 0; ageTicks < countedTicks; ageTicks++) {
      runningCount += runningCounts[toIndex(tick - ageTicks)];
    }
  }

  public void startQueuedCalls() {
    if (queue.isEmpty() || isStarting) {
      return;
    }
    isStarting = true;
    while (runningCount + lookupCount < limit && !queue.isEmpty()) {
      starter.accept(queue.removeFirst());
    }
    isStarting = false;
    reportQueueLength();
  }

  private void reportQueueLength() {
    queueListener.accept(queue.size() - reportedQueueLength);
    reportedQueueLength = queue.size();
  }

  /** Returns 0 if no transaction has ended, so that stuck ones soon make room for others. */
  private int takeMedianAgeTicks() {
    int halfCount = (Arrays.stream(endedCounts).sum() + 1) / 2;
    int ageTicks = 0;
    for (int count = endedCounts[0]; count < halfCount; count += endedCounts[ageTicks]) {
      ageTicks++;
    }
    Arrays.fill(endedCounts, 0);
    return ageTicks;
  }

  private static int toIndex(long tick) {
    return Math.floorMod(tick, MAX_COUNTED_TICKS);
  }
}
