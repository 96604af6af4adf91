package io.twofold.archive;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of the archive. */
public final class ArchiveSettings {
  public static final Setting<Long> BASE_INTERVAL =
      Setting.addMinimum(
          "1s",
          Setting.ofDuration(
              "archive_base_interval",
              "6h",
              "Time between two uploads of a shard's new files to the archive. A restore replays up to this much log."));

  public static final Setting<Long> BACKLOG_LIMIT =
      Setting.ofSize(
          "archive_backlog_limit",
          "8GiB",
          "Log that a node keeps beyond log_retention_size while the archive lacks it. Past it the archive gets a gap.");

  public static final List<Setting<?>> ALL = List.of(BASE_INTERVAL, BACKLOG_LIMIT);

  private ArchiveSettings() {}
}
