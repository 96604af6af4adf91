package io.twofold.transaction.lock;

import io.twofold.runtime.Cancellable;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A request in a {@link WaitQueue}. */
final class Waiter {
  final Lock lock;
  final LockOwner owner;
  final LockMode mode;

  /** If not null, the request is for this condition rather than for the lock. */
  final @Nullable BooleanSupplier condition;

  final Runnable continuation;
  final long sequence;
  final long startTimeMs;

  /** Refuses the request at its deadline. */
  @Nullable Cancellable timeout;

  /** The grant time of the latest holder that passed this request and then stalled. */
  private long stalledGrantTimeMs = Long.MIN_VALUE;

  private long stallFactor = 1;

  Waiter(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation,
      long sequence,
      long startTimeMs) {
    this.lock = lock;
    this.owner = owner;
    this.mode = mode;
    this.condition = condition;
    this.continuation = continuation;
    this.sequence = sequence;
    this.startTimeMs = startTimeMs;
  }

  /**
   * Returns whether {@code blocker}, which was granted past a waiter, is stalled. Each such holder
   * triples the timeout of the next, so slow holders of any one duration stop admitting each other.
   */
  boolean detectStall(Hold blocker, long nowMs, long firstTimeoutMs) {
    if (blocker.grantTimeMs > stalledGrantTimeMs
        && nowMs - blocker.grantTimeMs >= stallFactor * firstTimeoutMs) {
      stalledGrantTimeMs = blocker.grantTimeMs;
      stallFactor *= 3;
    }
    return blocker.grantTimeMs <= stalledGrantTimeMs;
  }
}
