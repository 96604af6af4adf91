package io.twofold.transaction.lock;

import io.twofold.runtime.Cancellable;
import java.util.Comparator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A request in a {@link WaitQueue}. */
final class Waiter {
  /**
   * The same in all queues. Requests reach two shards in different orders, and in arrival order
   * each pair of them would then deadlock.
   */
  static final Comparator<Waiter> GRANT_ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.orderTimeMs)
          .thenComparing(waiter -> waiter.contender)
          .thenComparingLong(waiter -> waiter.sequence);

  final Lock lock;
  final LockOwner owner;
  final LockMode mode;
  final boolean isCommitting;

  /** If not null, the request is for this condition rather than for the lock. */
  final @Nullable BooleanSupplier condition;

  Runnable continuation;
  final long sequence;
  final long startTimeMs;
  private final long orderTimeMs;
  private final Contender contender;

  /** See {@link Preclaims}. */
  boolean isPreclaim;

  /** Refuses the request at its deadline. */
  @Nullable Cancellable timeout;

  /** For the holders that have passed this request, by {@link Hold#wasOwnerCommitting}. */
  final StallDetector committingHolderStalls = new StallDetector();

  final StallDetector interactiveHolderStalls = new StallDetector();

  Waiter(
      Lock lock,
      LockOwner owner,
      LockMode mode,
      @Nullable BooleanSupplier condition,
      Runnable continuation,
      long sequence,
      long startTimeMs,
      long orderTimeMs) {
    this.lock = lock;
    this.owner = owner;
    this.mode = mode;
    this.isCommitting = owner.isCommitting();
    this.condition = condition;
    this.continuation = continuation;
    this.sequence = sequence;
    this.startTimeMs = startTimeMs;
    this.orderTimeMs = orderTimeMs;
    this.contender = owner.getContender();
  }
}
