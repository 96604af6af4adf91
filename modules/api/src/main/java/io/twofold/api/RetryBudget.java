package io.twofold.api;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often a caller's interactive transactions run again after an overload. Thread-safe.
 *
 * <p>Backoff limits the retries of one transaction, but not those of thousands. So they share a
 * token bucket: while the overload lasts a few of them probe it, and each that gets past it allows
 * two more. A transaction that gets no token backs off again.
 */
public final class RetryBudget {
  public static final int MAX_TOKENS = 1024;
  public static final int TOKENS_PER_SECOND = 640;
  public static final int TOKENS_PER_SUCCESS = 2;

  private double tokenCount = MAX_TOKENS;
  private long refillNanos;

  public RetryBudget(long nowNanos) {
    refillNanos = nowNanos;
  }

  /** Returns whether a retry would add to the cause of {@code error}. */
  public static boolean isOverload(@Nullable TransactionError error) {
    return error != null
        && (error.code() == ErrorCode.OVERLOADED || error.code() == ErrorCode.LOCK_TIMEOUT);
  }

  /** Returns whether a transaction may run again after {@code refusal}, and charges for that. */
  public synchronized boolean tryRetry(Reply refusal, long nowNanos) {
    if (!isOverload(refusal.error())) {
      return true;
    }
    addTokens((nowNanos - refillNanos) * 1e-9 * TOKENS_PER_SECOND);
    refillNanos = nowNanos;
    boolean hasToken = tokenCount >= 1;
    tokenCount -= hasToken ? 1 : 0;
    return hasToken;
  }

  /** Records the last reply of the attempt that followed {@code refusal}. */
  public synchronized void recordRetry(Reply refusal, Reply reply) {
    boolean isFinal = reply.status() != Status.RETRY && reply.status() != Status.UNKNOWN;
    if (isFinal && isOverload(refusal.error())) {
      addTokens(TOKENS_PER_SUCCESS);
    }
  }

  private void addTokens(double count) {
    tokenCount = Math.min(tokenCount + count, MAX_TOKENS);
  }
}
