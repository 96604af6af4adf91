package io.twofold.server.access;

import io.twofold.runtime.ByteBudget;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a node's budget that one upload or reply holds while its client sends or reads it.
 * Thread-safe.
 *
 * <p>A client may be as slow as it likes until others are refused for lack of memory. It is then
 * disconnected.
 */
public final class ClientBuffer {
  private static final long CHECK_INTERVAL_MS = 3_000;

  private final ByteBudget budget;
  private final ScheduledExecutorService timer;
  private final Runnable disconnector;
  private long byteCount;
  private boolean isClosed;

  /** The budget's refusals before this buffer took its bytes, or last released any. */
  private long earlierRefusalCount;

  /** Not null while the buffer waits for its client. */
  private @Nullable Future<?> stallCheck;

  public ClientBuffer(ByteBudget budget, ScheduledExecutorService timer, Runnable disconnector) {
    this.budget = budget;
    this.timer = timer;
    this.disconnector = disconnector;
  }

  /** Returns false if the budget is full or the buffer is closed. */
  public synchronized boolean tryReserve(long addedBytes, ByteBudget.Priority priority) {
    long refusalCount = budget.getRefusalCount();
    if (isClosed || !budget.tryReserve(addedBytes, priority)) {
      return false;
    }
    if (byteCount == 0) {
      earlierRefusalCount = refusalCount;
    }
    byteCount += addedBytes;
    return true;
  }

  public synchronized boolean isEmpty() {
    return byteCount == 0;
  }

  /** Reserves what is missing to hold {@code totalBytes}. */
  public synchronized boolean tryGrowTo(long totalBytes, ByteBudget.Priority priority) {
    return totalBytes <= byteCount || tryReserve(totalBytes - byteCount, priority);
  }

  /** Notes that the next {@link #release} depends on the client alone. */
  public synchronized void awaitClient() {
    if (stallCheck == null && byteCount > 0) {
      long refusalCount = earlierRefusalCount;
      stallCheck =
          timer.scheduleWithFixedDelay(
              () -> {
                if (budget.getRefusalCount() > refusalCount) {
                  disconnector.run();
                }
              },
              CHECK_INTERVAL_MS,
              CHECK_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  /** Does nothing after {@link #close}. */
  public synchronized void release(long releasedBytes) {
    if (!isClosed && releasedBytes > 0) {
      byteCount -= releasedBytes;
      budget.release(releasedBytes);
      earlierRefusalCount = budget.getRefusalCount();
    }
    stopWaiting();
  }

  /** Ends the effect of {@link #awaitClient}. */
  public synchronized void stopWaiting() {
    if (stallCheck != null) {
      stallCheck.cancel(false);
      stallCheck = null;
    }
  }

  /** Releases everything. */
  public synchronized void close() {
    release(byteCount);
    isClosed = true;
  }
}
