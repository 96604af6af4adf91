package io.twofold.transaction;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of lock tables, and the limits on open transactions. */
public final class TransactionSettings {
  /** How deadlocks are broken. */
  public enum DeadlockPolicyKind {
    /** One detector searches the cluster's wait-for graph and aborts only members of cycles. */
    DETECTOR,
    /**
     * A waiter aborts younger holders after a grace period. It needs no central detector, but is
     * off because it also aborts transactions that are merely slow. Turn it on when all
     * transactions are much shorter than the grace period. See journal/contention.md.
     */
    WOUND_WAIT
  }

  public static final Setting<DeadlockPolicyKind> DEADLOCK_POLICY =
      Setting.ofEnum(
          "deadlock_policy",
          DeadlockPolicyKind.DETECTOR,
          "How deadlocks are broken: detector or wound_wait.");

  public static final Setting<Long> WOUND_GRACE_PERIOD =
      Setting.ofDuration(
          "wound_grace_period",
          "15ms",
          "Under wound_wait, how long a transaction waits before it aborts younger holders.");

  public static final Setting<Integer> LOCK_QUEUE_LIMIT =
      Setting.ofCount("lock_queue_limit", 1024, "The most transactions that wait for one key.");

  public static final Setting<Long> LOCK_STALL_TIMEOUT =
      Setting.ofDuration(
          "lock_stall_timeout",
          "25ms",
          "How long a lock is held before compatible requests pass those that wait for it.");

  public static final Setting<Integer> PARTICIPANT_ATTEMPT_LIMIT =
      Setting.ofCount(
          "participant_attempt_limit",
          16_384,
          "The most open transactions on one row or document shard.");

  public static final Setting<Integer> MAX_RUNNING_TRANSACTIONS =
      Setting.ofCount(
          "max_running_transactions",
          20_000,
          "Transactions that one coordinator shard runs or queues, or one node forwards, before new ones are refused.");

  public static final List<Setting<?>> ALL =
      List.of(
          DEADLOCK_POLICY,
          WOUND_GRACE_PERIOD,
          LOCK_QUEUE_LIMIT,
          LOCK_STALL_TIMEOUT,
          PARTICIPANT_ATTEMPT_LIMIT,
          MAX_RUNNING_TRANSACTIONS);

  private TransactionSettings() {}
}
