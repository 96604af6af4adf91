package io.twofold.snapshot.cut;

import io.twofold.replication.ClusterContext;
import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of snapshots and backups. */
public final class BackupSettings {
  public static final Setting<Long> HOLD_TIMEOUT =
      Setting.addMinimum(
          "10ms",
          Setting.ofDuration(
              "backup_hold_timeout",
              "150ms",
              "The longest time for which opening a snapshot or backup delays commits. It is raised to four"
                  + " round trips between zones."));

  public static final Setting<Long> SNAPSHOT_MEMORY =
      Setting.ofSize(
          "snapshot_memory",
          "1GiB",
          "While open snapshots keep more than this of a node's memtables, no further one opens.");

  public static final Setting<Long> SNAPSHOT_WRITE_LIMIT =
      Setting.addMinimum(
          "4KiB",
          Setting.ofSize(
              "snapshot_write_limit",
              "4GiB",
              "A snapshot ends once one shard has written this much since, which bounds the files that it keeps."));

  public static final List<Setting<?>> ALL =
      List.of(HOLD_TIMEOUT, SNAPSHOT_MEMORY, SNAPSHOT_WRITE_LIMIT);

  private BackupSettings() {}

  public static long getHoldTimeoutMs(ClusterContext context) {
    return Math.max(
        context.settings().get(HOLD_TIMEOUT), 4 * context.router().getZoneRoundTripMs());
  }
}
