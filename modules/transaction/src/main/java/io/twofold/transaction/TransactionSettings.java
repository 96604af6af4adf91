package io.twofold.transaction;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of lock tables, and the limits on open transactions. */
public final class TransactionSettings {
  public static final Setting<Integer> LOCK_QUEUE_LIMIT =
      Setting.ofCount("lock_queue_limit", 1024, "The most transactions that wait for one key.");

  public static final Setting<Long> LOCK_STALL_TIMEOUT =
      Setting.ofDuration(
          "lock_stall_timeout",
          "25ms",
          "How long a lock is held before compatible requests pass those that wait for it.");

  public static final Setting<Integer> PARTICIPANT_ATTEMPT_LIMIT =
      Setting.addMinimum(
          "1",
          Setting.ofCount(
              "participant_attempt_limit",
              16_384,
              "The most open transactions on one row or document shard."));

  public static final Setting<Integer> MAX_RUNNING_TRANSACTIONS =
      Setting.addMinimum(
          "1",
          Setting.ofCount(
              "max_running_transactions",
              20_000,
              "Transactions that one coordinator shard runs or queues, or one node forwards, before new ones are refused."));

  public static final List<Setting<?>> ALL =
      List.of(
          LOCK_QUEUE_LIMIT,
          LOCK_STALL_TIMEOUT,
          PARTICIPANT_ATTEMPT_LIMIT,
          MAX_RUNNING_TRANSACTIONS);

  private TransactionSettings() {}
}
