package io.twofold.mongodb;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Runs one poll at a time. Unlike the waiters for a lock, a caller returns as soon as another's
 * poll has satisfied it. Thread-safe.
 */
final class SharedPolls {
  private final Lock lock = new ReentrantLock(true);
  private final Condition pollEnded = lock.newCondition();
  private boolean isPolling;

  /** Waits until {@code isSatisfied}, or until no poll runs, and in that case runs {@code poll}. */
  void pollUnless(BooleanSupplier isSatisfied, Runnable poll) {
    if (tryStartPoll(isSatisfied)) {
      try {
        poll.run();
      } finally {
        endPoll();
      }
    }
  }

  private boolean tryStartPoll(BooleanSupplier isSatisfied) {
    lock.lock();
    try {
      while (!isSatisfied.getAsBoolean()) {
        if (!isPolling) {
          isPolling = true;
          return true;
        }
        pollEnded.awaitUninterruptibly();
      }
      return false;
    } finally {
      lock.unlock();
    }
  }

  private void endPoll() {
    lock.lock();
    try {
      isPolling = false;
      pollEnded.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
