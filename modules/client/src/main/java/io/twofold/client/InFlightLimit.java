package io.twofold.client;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionIds;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts the permits of unanswered calls. Thread-safe.
 *
 * <p>A failover builds a large backlog that drains within seconds, and none of it should fail. A
 * backlog that lasts is an overload, which holding more calls only makes worse.
 */
final class InFlightLimit {
  private static final long MAX_BURST_NANOS = TimeUnit.SECONDS.toNanos(5);

  final TransactionError overloadError;
  private final int sustainedLimit;
  private final int burstLimit;
  private final AtomicInteger usedPermits = new AtomicInteger();
  private volatile int limit;
  private volatile long evictedOriginTimeMs = Long.MIN_VALUE;
  private long burstStartNanos;

  InFlightLimit(int sustainedLimit, int burstLimit, long nowNanos) {
    this.sustainedLimit = sustainedLimit;
    this.burstLimit = burstLimit;
    overloadError =
        new TransactionError(
            ErrorCode.OVERLOADED, "the client has reached maxInFlight = " + sustainedLimit);
    limit = burstLimit;
    burstStartNanos = nowNanos;
  }

  int getLimit() {
    return limit;
  }

  boolean isExceeded() {
    return usedPermits.get() > limit;
  }

  void recordEviction(Call call) {
    evictedOriginTimeMs = call.computeOriginTimeMs();
  }

  /** Returns whether a call with {@code id} would only evict itself, being the oldest. */
  boolean isOlderThanLastEvicted(@Nullable String id) {
    return id != null && TransactionIds.parseTimeMs(id) < evictedOriginTimeMs;
  }

  int getUsedPermits() {
    return usedPermits.get();
  }

  /** Takes permits, or returns them if {@code count} is negative. Returns the number in use. */
  int addPermits(int count) {
    return usedPermits.addAndGet(count);
  }

  synchronized void tick(long nowNanos) {
    evictedOriginTimeMs = Long.MIN_VALUE;
    if (usedPermits.get() <= sustainedLimit / 2) {
      burstStartNanos = nowNanos;
    }
    limit = nowNanos - burstStartNanos < MAX_BURST_NANOS ? burstLimit : sustainedLimit;
  }
}
