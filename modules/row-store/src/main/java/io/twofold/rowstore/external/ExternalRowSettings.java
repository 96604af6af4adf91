package io.twofold.rowstore.external;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of row shards on an external database. */
public final class ExternalRowSettings {
  public static final Setting<Long> REPLAY_WINDOW =
      Setting.ofDuration(
          "database_replay_window",
          "15m",
          "How long flushed rows and documents are kept, to be written again to a database that has lost them.");

  public static final List<Setting<?>> ALL = List.of(REPLAY_WINDOW);

  private ExternalRowSettings() {}
}
