package io.twofold.raft;

import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.Rejection;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Copies the leader's log. Entries are acknowledged once for each sync. Heartbeats and ReadIndex
 * rounds are answered at once, so that a slow disk looks slow and not dead.
 */
final class Follower implements RaftRole {
  private final ReplicaState state;
  private final Applier applier;
  private final ElectionTimer electionTimer;
  private final Runnable replyTask = this::sendScheduledReply;

  private int leaderNodeId = ReplicaState.NO_NODE;
  private long session;
  private long round;

  /** The last index known to equal the leader's. */
  private long verifiedIndex;

  /** The last verified entry that is synced. */
  private LogPosition match = LogPosition.ORIGIN;

  private boolean replyScheduled;
  private boolean stopped;

  Follower(ReplicaState state, Applier applier, int timeoutMultiplier, Runnable onTimeout) {
    this.state = state;
    this.applier = applier;
    this.electionTimer = new ElectionTimer(state, timeoutMultiplier, onTimeout);
  }

  @Override
  public void start() {}

  @Override
  public void onTick() {
    electionTimer.onTick();
    state.log.evictCache(applier.getAppliedIndex());
  }

  @Override
  public void onPeerRestart(int nodeId) {}

  @Override
  public int getLeaderNodeId() {
    return hasLiveLeader() ? leaderNodeId : ReplicaState.NO_NODE;
  }

  @Override
  public boolean hasLiveLeader() {
    return leaderNodeId != ReplicaState.NO_NODE
        && electionTimer.getElapsedTicks() < state.timing.leaderLeaseTicks()
        && !state.loop.isPeerDown(leaderNodeId);
  }

  @Override
  public void stop() {
    stopped = true;
    electionTimer.reset();
  }

  /** Returns whether this term has had a leader, which is now silent. */
  boolean hasLostLeader() {
    return leaderNodeId != ReplicaState.NO_NODE && !hasLiveLeader();
  }

  String describeSilence() {
    return leaderNodeId == ReplicaState.NO_NODE
        ? "no leader is known"
        : "leader " + leaderNodeId + " is silent";
  }

  void onVoteGranted() {
    electionTimer.reset();
  }

  void onLeaderContact(int nodeId) {
    Invariants.check(
        leaderNodeId == nodeId || leaderNodeId == ReplicaState.NO_NODE, "a term has one leader");
    leaderNodeId = nodeId;
    electionTimer.setLeader(nodeId);
    electionTimer.reset();
  }

  /** Returns whether {@code append} shows that the leader lacks an entry that is committed here. */
  boolean conflictsWithCommitted(Append append) {
    for (LogEntry entry : append.entries()) {
      if (entry.index() <= state.getCommitIndex()
          && state.conflictsWithCommitted(new LogPosition(entry.term(), entry.index()))) {
        return true;
      }
    }
    return state.conflictsWithCommitted(append.previous());
  }

  /** Returns false for a large append during a write backlog. The leader resends it as if lost. */
  boolean hasMemoryFor(Append append) {
    int byteCount = ReplicaState.sumSizes(append.entries());
    return !state.needsFragments(byteCount) || !state.log.hasWriteBacklog();
  }

  /** Requires that {@link #conflictsWithCommitted} is false for {@code append}. */
  void onAppend(Append append) {
    session = append.session();
    if (append.round() > round || append.entries().isEmpty()) {
      round = Math.max(round, append.round());
      scheduleReply();
    }
    LogPosition previous = append.previous();
    if (previous.index() > state.getCommitIndex() && !state.containsEntry(previous)) {
      long hintIndex = Math.max(state.findLastPossibleMatch(previous), state.log.getBaseIndex());
      sendReply(new Rejection(previous.index(), state.getPosition(hintIndex)));
      return;
    }
    for (LogEntry entry : append.entries()) {
      if (entry.index() > state.getCommitIndex()
          && !state.containsEntry(new LogPosition(entry.term(), entry.index()))) {
        state.appendEntry(entry);
      }
    }
    // Committed entries equal the leader's, whatever this message covers. The leader checks that.
    verify(Math.max(previous.index() + append.entries().size(), state.getCommitIndex()));
    state.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
    applier.applyCommitted();
    // Entries that waited for the next tick would survive collections, and lengthen their pauses.
    state.log.evictCache(applier.getAppliedIndex());
  }

  private void verify(long index) {
    if (index > verifiedIndex) {
      verifiedIndex = index;
      LogPosition position = state.getPosition(index);
      state.whenSynced(
          () -> {
            match = LogPosition.max(match, position);
            scheduleReply();
          });
    }
  }

  private void scheduleReply() {
    if (!replyScheduled) {
      replyScheduled = true;
      state.loop.runAtIterationEnd(replyTask);
    }
  }

  private void sendScheduledReply() {
    replyScheduled = false;
    if (!stopped) {
      sendReply(null);
    }
  }

  private void sendReply(@Nullable Rejection rejection) {
    state.send(
        leaderNodeId,
        new AppendReply(
            state.getTerm(),
            session,
            round,
            match,
            // As voters, a majority of learners below their floors would be a lost group (R21).
            state.isEmpty() ? 0 : applier.getAppliedIndex(),
            state.log.getHeadroomBytes() == 0,
            rejection));
  }
}
