package io.twofold.runtime;

import org.jspecify.annotations.Nullable;

/** A few bytes that outlive the process but not the machine's uptime. Thread-safe. */
public interface SyncMarker {
  /** Returns the last value written, or null if there is none or it is incomplete. */
  byte @Nullable [] read();

  /** Replaces the value, which has at most 1,024 bytes. Costs a memory copy and no system call. */
  void write(byte[] value);

  /**
   * Returns a number for the host and directory of this sync marker, which a reboot does not
   * change.
   */
  long getLocationId();
}
