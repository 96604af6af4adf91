package io.twofold.simulation;

/** What a crash destroys. */
public enum CrashMode {
  /** Only the process ends. Unsynced writes stay in the page cache and the sync marker survives. */
  PROCESS_KILL,
  /** The machine restarts. Any part of the unsynced writes is lost, and so is the sync marker. */
  POWER_LOSS
}
