package io.twofold.transfer;

import java.util.function.Supplier;

/** Prints progress to standard error, at most one line a second. Thread-safe. */
public final class ProgressLog {
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  private long lastPrintNanos = System.nanoTime();

  public synchronized void report(Supplier<String> message) {
    if (System.nanoTime() - lastPrintNanos >= INTERVAL_NANOS) {
      lastPrintNanos = System.nanoTime();
      System.err.println(message.get());
    }
  }
}
