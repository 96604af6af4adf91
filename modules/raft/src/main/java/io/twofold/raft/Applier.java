package io.twofold.raft;

import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import java.util.ArrayDeque;

/** Feeds committed entries to the state machine, in order and in bounded slices. */
final class Applier {
  /** Takes about a millisecond to apply. */
  private static final InternalLimit SLICE_BYTES =
      new InternalLimit("apply_slice_bytes", 128 << 10, 256);

  private static final InternalLimit READ_BYTES =
      new InternalLimit("apply_read_bytes", 1 << 20, 256);
  private static final InternalLimit MAX_BACKLOG_ENTRIES =
      new InternalLimit("apply_backlog_entry_count", 256, 8);

  /** Clients wait for a new leader's replay, and not for those of the followers on its loop. */
  private static final int URGENT_SLICE_MULTIPLIER = 6;

  private static final long BACKPRESSURE_POLL_MS = 2;

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Runnable onProgress;

  /** Committed entries that were read from disk because the cache no longer had them. */
  private final ArrayDeque<LogEntry> readAhead = new ArrayDeque<>();

  private long appliedIndex;
  private boolean applying;
  private boolean waiting;
  private boolean paused;
  private boolean isUrgent;

  Applier(
      ReplicaState state, StateMachine stateMachine, long checkpointIndex, Runnable onProgress) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.onProgress = onProgress;
    this.appliedIndex = checkpointIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether a backlog of committed entries would delay this replica's service. */
  boolean isBehind() {
    return state.getCommitIndex() - appliedIndex > state.loop.getLimit(MAX_BACKLOG_ENTRIES);
  }

  void setUrgent(boolean isUrgent) {
    this.isUrgent = isUrgent;
  }

  void pause() {
    paused = true;
  }

  void resumeAfter(long snapshotIndex) {
    Invariants.check(snapshotIndex >= appliedIndex, "a snapshot never undoes applied entries");
    appliedIndex = snapshotIndex;
    readAhead.clear();
    paused = false;
  }

  void applyCommitted() {
    if (applying || waiting || paused || appliedIndex == state.getCommitIndex()) {
      return;
    }
    applying = true;
    applySlice();
    applying = false;
    onProgress.run();
  }

  private void applySlice() {
    int byteCount = 0;
    int sliceBytes = state.loop.getLimit(SLICE_BYTES) * (isUrgent ? URGENT_SLICE_MULTIPLIER : 1);
    while (appliedIndex < state.getCommitIndex() && !state.isClosed()) {
      if (byteCount >= sliceBytes) {
        waiting = true;
        state.loop.execute(this::resume);
        return;
      }
      if (!stateMachine.canApply()) {
        // Only the last entry of a read can be large. All groups of a node may wait here at once.
        if (!readAhead.isEmpty()
            && readAhead.getLast().payload().length > state.loop.getLimit(READ_BYTES)) {
          readAhead.removeLast();
        }
        waiting = true;
        state.loop.schedule(BACKPRESSURE_POLL_MS, this::resume);
        return;
      }
      LogEntry entry =
          readAhead.isEmpty() ? state.log.getCachedEntry(appliedIndex + 1) : readAhead.remove();
      if (entry == null) {
        readLog();
        return;
      }
      appliedIndex = entry.index();
      byteCount += entry.payload().length;
      if (EntryType.isCommand(entry)) {
        stateMachine.apply(entry.index(), entry.payload());
      }
    }
  }

  private void readLog() {
    waiting = true;
    long commitIndex = state.getCommitIndex();
    state.log.read(
        appliedIndex + 1,
        state.loop.getLimit(READ_BYTES),
        entries -> {
          for (LogEntry entry : entries) {
            // A later entry may still be overwritten, and a snapshot may have covered an earlier.
            if (entry.index() > appliedIndex && entry.index() <= commitIndex) {
              readAhead.add(entry);
            }
          }
          state.loop.execute(this::resume);
        });
  }

  private void resume() {
    waiting = false;
    if (!state.isClosed()) {
      applyCommitted();
    }
  }
}
