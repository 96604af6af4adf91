package io.twofold.runtime.process;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Polls for conditions that other processes bring about. */
public final class Waiting {
  private static final long POLL_INTERVAL_NANOS = 25_000_000;

  private Waiting() {}

  /** Returns whether the condition became true within the timeout. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    return true;
  }
}
