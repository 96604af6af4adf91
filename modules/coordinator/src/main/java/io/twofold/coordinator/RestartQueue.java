package io.twofold.coordinator;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The one-shot transactions that were preempted as blocked holders (R340). They wait without locks,
 * and run again oldest first, within a window that shrinks whenever one of them is preempted again.
 * No other transaction waits here. {@code max_running_transactions} bounds the queue.
 */
final class RestartQueue {
  private static final double MIN_WINDOW_SIZE = 2;
  private static final double INITIAL_WINDOW_SIZE = 8;

  /** With {@link #WINDOW_DECREMENT}, the window settles where one restart in 11 fails again. */
  private static final double WINDOW_INCREMENT = 0.1;

  private static final double WINDOW_DECREMENT = 1;

  /** A restart that takes longer leaves the window, since it may wait for an idle holder. */
  private static final int MAX_SLOT_TIME_MS = 500;

  private final EventLoop loop;
  private final NavigableSet<OneShotTransaction> waiters =
      new TreeSet<>(
          Comparator.<OneShotTransaction>comparingLong(waiter -> waiter.startTimeMs)
              .thenComparingLong(waiter -> waiter.attempt.sequence()));
  private final Map<OneShotTransaction, Cancellable> slotTimeouts = new HashMap<>();
  private double windowSize = INITIAL_WINDOW_SIZE;
  private boolean isStartScheduled;

  RestartQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Adds an idle transaction, whose attempt must not change until it runs or ends. */
  void add(OneShotTransaction transaction) {
    if (releaseSlot(transaction)) {
      windowSize = Math.max(MIN_WINDOW_SIZE, windowSize - WINDOW_DECREMENT);
    }
    waiters.add(transaction);
    scheduleStart();
  }

  boolean hasWaiter(OneShotTransaction transaction) {
    return waiters.contains(transaction);
  }

  /** Forgets a transaction that has ended, or whose restart has taken too long. */
  void remove(OneShotTransaction transaction) {
    waiters.remove(transaction);
    if (releaseSlot(transaction) && !waiters.isEmpty()) {
      windowSize += WINDOW_INCREMENT;
      scheduleStart();
    }
  }

  private boolean releaseSlot(OneShotTransaction transaction) {
    Cancellable timeout = slotTimeouts.remove(transaction);
    if (timeout != null) {
      timeout.cancel();
    }
    return timeout != null;
  }

  private void scheduleStart() {
    if (!isStartScheduled) {
      isStartScheduled = true;
      loop.execute(this::startWaiters);
    }
  }

  private void startWaiters() {
    isStartScheduled = false;
    while (!waiters.isEmpty() && slotTimeouts.size() + 1 <= windowSize) {
      OneShotTransaction next = waiters.removeFirst();
      if (!next.endIfTimedOut()) {
        slotTimeouts.put(next, loop.schedule(MAX_SLOT_TIME_MS, () -> remove(next)));
        next.run();
      }
    }
  }
}
