package io.twofold.raft.log;

import org.jspecify.annotations.Nullable;

/** A group's durable state, rebuilt from the records in the retained segments. */
final class StoredGroup {
  /** Marks a base that follows entries which were in reclaimed segments. */
  private static final long UNKNOWN_TERM = -1;

  EntryIndex entries = new EntryIndex();
  byte @Nullable [] hardState;
  boolean recovered;
  private boolean hasState;
  private EntryIndex copies = new EntryIndex();

  void replay(LogEntry entry, long position, int size) {
    addEntry(entries, entry, position, size);
  }

  void replay(LogRecord.State state) {
    hasState = true;
    hardState = state.hardState();
    recovered = state.recovered();
    if (state.lastIndex() == state.baseIndex()) {
      entries.reset(state.baseIndex(), state.baseTerm());
    } else if (state.lastIndex() != entries.getLastIndex()) {
      entries.reset(state.lastIndex(), UNKNOWN_TERM);
    } else if (state.baseIndex() >= entries.getBaseIndex()) {
      entries.discardThrough(state.baseIndex(), state.baseTerm());
    }
  }

  void replayCopy(LogEntry entry, long position, int size) {
    addEntry(copies, entry, position, size);
  }

  /** The state that follows accounts for the copies that were in reclaimed segments. */
  void adoptCopies() {
    entries = copies;
    copies = new EntryIndex();
  }

  private static void addEntry(EntryIndex entries, LogEntry entry, long position, int size) {
    if (entry.index() <= entries.getBaseIndex() || entry.index() > entries.getLastIndex() + 1) {
      entries.reset(entry.index() - 1, UNKNOWN_TERM);
    }
    entries.append(entry, position, size);
  }

  /** Returns whether the replayed records account for every entry after the base. */
  boolean isComplete() {
    return hasState && entries.getTerm(entries.getBaseIndex()) != UNKNOWN_TERM;
  }
}
