package io.twofold.raft;

import io.twofold.raft.log.LogEntry;

/** The values of {@link io.twofold.raft.log.LogEntry#type}. */
public final class EntryType {
  static final int COMMAND = 0;
  static final int CONFIGURATION = 1;

  private EntryType() {}

  /**
   * Returns whether an entry is a command, except the empty one with which a leader begins its
   * term.
   */
  public static boolean isCommand(LogEntry entry) {
    return entry.type() == COMMAND && entry.payload().length > 0;
  }
}
