package io.twofold.raft.log;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of the shared log. */
public final class LogSettings {
  public static final Setting<Long> RETENTION_SIZE =
      Setting.addMinimum(
          "16KiB",
          Setting.ofSize(
              "log_retention_size",
              "512MiB",
              "Log that a node keeps for lagging replicas. It refuses new work at four times this size, unless a replica that is catching up needs more."));
  public static final Setting<Long> CACHE_SIZE =
      Setting.ofSize(
          "log_cache_size",
          "128MiB",
          "Memory for recent log entries in each node, up to a 16th of the heap.");
  public static final Setting<Long> DISK_RESERVE =
      Setting.ofSize(
          "disk_reserve",
          "512MiB",
          "Free disk space, beyond the needs of checkpoints and compactions, below which a node is full.");

  public static final List<Setting<?>> ALL = List.of(RETENTION_SIZE, CACHE_SIZE, DISK_RESERVE);

  private LogSettings() {}
}
