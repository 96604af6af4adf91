package io.twofold.configuration.migration;

import java.util.Map;

/** Settings that the files of earlier releases may have. */
public final class RemovedSettings {
  private RemovedSettings() {}

  /** Deletes them from {@code overrides}, or throws if a value asks for removed behaviour. */
  public static void discardSettings(Map<String, String> overrides) {
    // Release 0.2.0 wrote this setting, and a cluster with either value opens as it is.
    overrides.remove("document_writes");
    overrides.remove("wound_grace_period");
    String deadlockPolicy = overrides.remove("deadlock_policy");
    if (deadlockPolicy != null && !deadlockPolicy.equals("detector")) {
      throw new IllegalArgumentException(
          "deadlock_policy is %s, but since 0.3.0 only the detector breaks deadlocks: delete the setting"
              .formatted(deadlockPolicy));
    }
  }
}
