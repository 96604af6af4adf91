package io.twofold.client;

import io.twofold.model.TransactionError;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Exponential backoff with jitter. */
final class Backoff {
  private static final long INITIAL_MS = 4;
  private static final long MAX_MS = 250;

  /** Resends add to an overload or a lock queue, whereas a failover is over within a second. */
  private static final int OVERLOAD_FACTOR = 8;

  private Backoff() {}

  static long computeNanos(int earlierBackoffCount, @Nullable TransactionError cause) {
    long ceilingMs = Math.min(INITIAL_MS << Math.min(earlierBackoffCount, 16), MAX_MS);
    if (RetryBudget.isOverload(cause)) {
      ceilingMs *= OVERLOAD_FACTOR;
    }
    long ceilingNanos = TimeUnit.MILLISECONDS.toNanos(ceilingMs);
    return ThreadLocalRandom.current().nextLong(ceilingNanos / 2, ceilingNanos);
  }
}
