package io.twofold.raft;

import io.twofold.raft.RaftMessage.Append;
import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.Rejection;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's replication to one peer, from the peer's start until it restarts. */
final class Replicator {
  private static final InternalLimit MAX_MESSAGE_BYTES =
      new InternalLimit("raft_message_bytes", 1 << 20, 256);

  /** The most committed data that a peer with critical disk space gets to restore a quorum. */
  private static final long MAX_CRITICAL_BACKLOG_BYTES = 8 << 20;

  /**
   * How often a suspended peer is offered a snapshot, which it installs only if that frees space.
   */
  static final long SNAPSHOT_OFFER_INTERVAL_MS = 10_000;

  private enum Mode {
    /** Empty appends search for the last common entry. */
    SEARCHING,
    /** Entries are sent without waiting for replies, up to a limit of bytes in flight. */
    PIPELINING,
    /** The peer needs entries that the log no longer has, or has no space for them. */
    SENDING_SNAPSHOT
  }

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final ReadIndexQueue reads;
  private final int nodeId;

  /** Random, and repeated by each reply, so that replies to an earlier replicator do not count. */
  private final long session;

  private final Throttle throttle;

  /** Empty unless the mode is PIPELINING. */
  private final AppendWindow window;

  private int ticksSinceFragments;

  private Mode mode = Mode.PIPELINING;

  /** Present exactly while the mode is SENDING_SNAPSHOT. */
  private @Nullable SnapshotSender snapshotSender;

  /**
   * Present from the start of a snapshot until the peer has caught up, or is silent and stalled.
   */
  private @Nullable CatchUp catchUp;

  /** The next entry to send: {@code matchIndex < nextIndex <= last index + 1}. */
  private long nextIndex;

  /** The peer has synced the leader's entries up to this index. Never decreases. */
  private long matchIndex;

  /** The highest index that the peer has reported as applied. Never decreases. */
  private long appliedIndex;

  /** ReadIndex rounds: {@code confirmedRound <= sentRound <= reads.getRound()}. */
  private long sentRound;

  private long confirmedRound;

  /** The ticks since the last reply, up to {@link Timing#unreachableTicks}. */
  private int silentTicks;

  private boolean isLearner;
  private long commitIndexAtLastTick;
  private boolean spaceCritical;

  /** Whether entries are deferred for lack of space on the peer. See {@link #updateSuspension}. */
  private boolean suspended;

  private int ticksSinceSnapshotOffer;

  /** At most one read of the log is pending, and no entry is sent meanwhile. */
  private boolean readingLog;

  /** Once set, a pending read of the log sends nothing. */
  private boolean stopped;

  Replicator(ReplicaState state, StateMachine stateMachine, ReadIndexQueue reads, int nodeId) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.reads = reads;
    this.nodeId = nodeId;
    this.session = state.loop.random().nextLong();
    this.throttle = new Throttle(state);
    this.window = new AppendWindow(state, nodeId);
    this.nextIndex = state.log.getLastIndex() + 1;
    this.commitIndexAtLastTick = state.getCommitIndex();
    onConfigurationChange();
  }

  void onConfigurationChange() {
    isLearner = !state.getConfiguration().isVoter(nodeId);
  }

  int getNodeId() {
    return nodeId;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  boolean isReachable() {
    return silentTicks < state.timing.unreachableTicks();
  }

  /** Returns whether the peer is answering now and has synced the log up to {@code index}. */
  boolean hasReached(long index) {
    return silentTicks < state.timing.electionTicks() && matchIndex >= Math.max(index, 1);
  }

  boolean isPipelining() {
    return mode == Mode.PIPELINING && !suspended;
  }

  boolean isSpaceCritical() {
    return spaceCritical;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Returns whether the peer may have no space for the newest checkpoint, as before a drop. */
  boolean needsNewCheckpoint() {
    return suspended || (catchUp != null && catchUp.isRepeated());
  }

  /**
   * Defers entries from a peer whose disk space is critical (R28). It could not append the log up
   * to a later drop, but it can install a snapshot from after the drop while it has its workspace.
   * A peer that the quorum needs still gets entries, because the drop must commit.
   */
  void updateSuspension(boolean hasQuorumWithoutPeer) {
    boolean wasSuspended = suspended;
    suspended = spaceCritical && (hasQuorumWithoutPeer || isBacklogLarge());
    if (suspended != wasSuspended) {
      ticksSinceSnapshotOffer = 0;
      state.logWarning(
          (suspended ? "suspending replication to full node " : "resuming replication to node ")
              + nodeId);
    }
  }

  private boolean isBacklogLarge() {
    if (matchIndex < state.log.getBaseIndex()) {
      return true;
    }
    long byteCount = 0;
    for (long index = matchIndex + 1;
        index <= state.getCommitIndex() && byteCount <= MAX_CRITICAL_BACKLOG_BYTES;
        index++) {
      byteCount += state.log.getSize(index);
    }
    return byteCount > MAX_CRITICAL_BACKLOG_BYTES;
  }

  /** Returns the last index that the log may discard without wasting this peer's snapshot. */
  long getReleasableIndex() {
    return catchUp == null ? Long.MAX_VALUE : catchUp.getReleasableIndex(matchIndex);
  }

  void onTick() {
    throttle.refill(snapshotSender != null || (isPipelining() && isLagging()));
    if (isReachable()) {
      silentTicks++;
    } else if (catchUp == null || catchUp.isStalled()) {
      // A busy peer is often silent for a moment, which must not cost it its snapshot (R29).
      catchUp = null;
      search(nextIndex);
    }
    if (catchUp != null) {
      catchUp.onTick(
          matchIndex, state.log.getLastIndex(), ticks -> state.loop.scaleTimeout(nodeId, ticks));
    }
    if (snapshotSender != null && snapshotSender.getCatchUp().isStalled()) {
      // The peer may lack the space for this checkpoint, but have it for the next.
      search(nextIndex);
    } else if (snapshotSender == null && suspended && isReachable()) {
      offerSnapshot();
    }
    if (snapshotSender != null) {
      snapshotSender.onTick();
    }
    if (window.getPositionBeforeFragments() != null
        && ++ticksSinceFragments >= state.timing.electionTicks()) {
      // This arrives after the fragmented appends, so the peer rejects it only if one was lost.
      sendFragmentedAppend(List.of());
    }
    sendEntries();
    commitIndexAtLastTick = state.getCommitIndex();
    sendHeartbeat();
    if (silentTicks > 1) {
      // The heartbeats may be queued behind data. Every log contains the origin, so one that names
      // it can overtake that data without being rejected.
      state.sendUrgent(nodeId, createAppend(LogPosition.ORIGIN, List.of()));
    }
  }

  private void offerSnapshot() {
    if (++ticksSinceSnapshotOffer >= state.timing.toTicks(SNAPSHOT_OFFER_INTERVAL_MS)) {
      byte[] metadata = stateMachine.getCheckpointMetadata();
      if (metadata != null
          && CheckpointMetadata.fromBytes(metadata).position().index() > matchIndex) {
        tryStartSnapshot();
      }
    }
  }

  /** Sends new entries, and the newest ReadIndex round if they did not carry it. */
  void flush() {
    sendEntries();
    if (sentRound < reads.getRound() && isReachable()) {
      sendHeartbeat();
    }
  }

  void onReply(AppendReply reply) {
    LogPosition match = reply.match();
    // A peer that has committed more than this log holds has followed a later leader.
    if (reply.session() != session || match.index() > state.log.getLastIndex()) {
      state.counters.discardedReplies().increment();
      return;
    }
    if (match.index() >= state.log.getBaseIndex() && !state.containsEntry(match)) {
      // The peer has committed another entry at this index. It stops at the next heartbeat.
      search(match.index() + 1);
      return;
    }
    silentTicks = 0;
    spaceCritical = reply.isSpaceCritical();
    appliedIndex = Math.max(appliedIndex, reply.appliedIndex());
    confirmedRound = Math.max(confirmedRound, reply.round());
    acknowledge(match.index());
    if (reply.rejection() != null) {
      onRejection(reply.rejection());
    }
    Invariants.check(
        matchIndex < nextIndex && nextIndex <= state.log.getLastIndex() + 1,
        "the next index follows the match index and the log reaches it");
    sendEntries();
  }

  void onSnapshotReply(SnapshotReply reply) {
    if (snapshotSender != null && !snapshotSender.onReply(reply)) {
      search(nextIndex);
      sendHeartbeat();
    }
  }

  void stop() {
    stopped = true;
    // The read of a removed group never calls back.
    endRead();
    throttle.close();
    enterMode(Mode.SEARCHING);
  }

  private void acknowledge(long index) {
    matchIndex = Math.max(matchIndex, index);
    window.removeAppends(matchIndex);
    boolean prefersSnapshot = suspended && mode == Mode.SENDING_SNAPSHOT;
    if (mode != Mode.PIPELINING && !prefersSnapshot && matchIndex >= getPreviousIndex()) {
      enterMode(Mode.PIPELINING);
    }
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    if (mode == Mode.PIPELINING && nextIndex > getLastSendableIndex()) {
      catchUp = null;
    }
  }

  private void onRejection(Rejection rejection) {
    boolean current =
        switch (mode) {
          case PIPELINING -> rejection.previousIndex() > matchIndex;
          case SEARCHING -> rejection.previousIndex() == getPreviousIndex();
          case SENDING_SNAPSHOT -> false;
        };
    if (!current) {
      return;
    }
    LogPosition hint = rejection.hint();
    long boundIndex = Math.min(hint.index(), rejection.previousIndex() - 1);
    long candidateIndex =
        Math.max(matchIndex, state.findLastPossibleMatch(new LogPosition(hint.term(), boundIndex)));
    if (candidateIndex >= state.log.getBaseIndex()) {
      search(candidateIndex + 1);
      sendHeartbeat();
    } else if (!suspended) {
      tryStartSnapshot();
    }
  }

  /** If the transfer must wait, the rejection of each later heartbeat tries again. */
  private void tryStartSnapshot() {
    SnapshotSender sender =
        SnapshotSender.tryStart(state, stateMachine, nodeId, throttle, catchUp != null);
    enterMode(sender == null ? Mode.SEARCHING : Mode.SENDING_SNAPSHOT);
    nextIndex = matchIndex + 1;
    snapshotSender = sender;
    if (sender != null) {
      catchUp = sender.getCatchUp();
      ticksSinceSnapshotOffer = 0;
    } else if (catchUp != null && !catchUp.isStalled()) {
      // A stalled one retains no entries, and marks the next snapshot as repeated.
      catchUp = null;
    }
  }

  private void search(long index) {
    enterMode(Mode.SEARCHING);
    nextIndex = index;
  }

  private void enterMode(Mode next) {
    mode = next;
    window.removeAppends(Long.MAX_VALUE);
    if (snapshotSender != null) {
      snapshotSender.close();
      snapshotSender = null;
    }
  }

  private void sendEntries() {
    while (isPipelining()
        && !readingLog
        && nextIndex <= getLastSendableIndex()
        && window.isOpen(getLastSendableIndex())) {
      if (nextIndex <= state.log.getBaseIndex()) {
        search(nextIndex);
        return;
      }
      long maxBytes =
          isLagging()
              ? throttle.requestBytes(window.getInFlightBytes())
              : state.loop.getLimit(MAX_MESSAGE_BYTES);
      if (maxBytes <= 0) {
        return;
      }
      int messageBytes = (int) Math.min(maxBytes, state.loop.getLimit(MAX_MESSAGE_BYTES));
      List<LogEntry> entries = collectCachedEntries(messageBytes);
      if (entries.isEmpty()) {
        readLog(messageBytes);
        return;
      }
      if (!window.hasMemoryFor(ReplicaState.sumSizes(entries))) {
        // The next tick or reply tries again.
        return;
      }
      sendBatch(entries);
    }
  }

  /**
   * A learner gets only committed entries (R38). No leader would overwrite an abandoned joint
   * configuration in its log, and every replica that heard of that would await its voters.
   */
  private long getLastSendableIndex() {
    return isLearner ? state.getCommitIndex() : state.log.getLastIndex();
  }

  /** Returns whether the next entry belongs to a backlog, for which no client waits. */
  private boolean isLagging() {
    return nextIndex <= (isLearner ? commitIndexAtLastTick : state.getCommitIndex());
  }

  private List<LogEntry> collectCachedEntries(int maxBytes) {
    List<LogEntry> entries = new ArrayList<>(2);
    long lastIndex = getLastSendableIndex();
    int byteCount = 0;
    for (long index = nextIndex; index <= lastIndex && byteCount < maxBytes; index++) {
      LogEntry entry = state.log.getCachedEntry(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += ReplicaState.getSize(entry);
    }
    return entries;
  }

  private long estimateReadBytes(int maxBytes) {
    long byteCount = 0;
    for (long index = nextIndex;
        index <= state.log.getLastIndex() && byteCount < maxBytes;
        index++) {
      byteCount += state.log.getSize(index);
    }
    return byteCount;
  }

  private void readLog(int maxBytes) {
    long byteCount = estimateReadBytes(maxBytes);
    if (!window.hasMemoryFor(byteCount)) {
      return;
    }
    window.setReadBytes(byteCount);
    readingLog = true;
    state.log.read(
        nextIndex,
        maxBytes,
        entries -> {
          endRead();
          if (stopped || !isPipelining() || entries.isEmpty()) {
            return;
          }
          if (entries.getFirst().index() == nextIndex && nextIndex > state.log.getBaseIndex()) {
            sendBatch(entries.stream().limit(getLastSendableIndex() - nextIndex + 1).toList());
          }
          sendEntries();
        });
  }

  private void endRead() {
    readingLog = false;
    window.setReadBytes(0);
  }

  /** Sends the entries that begin at the next index. */
  private void sendBatch(List<LogEntry> entries) {
    int byteCount = ReplicaState.sumSizes(entries);
    LogPosition previous = getPreviousPosition();
    if (window.addAppend(previous, entries.size(), byteCount)) {
      sendFragmentedAppend(entries);
    } else {
      sendAppend(previous, entries);
    }
    if (isLagging()) {
      throttle.consume(byteCount);
    }
    nextIndex += entries.size();
  }

  private void sendHeartbeat() {
    LogPosition previous = window.getPositionBeforeFragments();
    sendAppend(previous == null ? getPreviousPosition() : previous, List.of());
  }

  private void sendAppend(LogPosition previous, List<LogEntry> entries) {
    sentRound = reads.getRound();
    state.send(nodeId, createAppend(previous, entries));
  }

  /** Leaves a new ReadIndex round to a heartbeat, which arrives sooner. */
  private void sendFragmentedAppend(List<LogEntry> entries) {
    ticksSinceFragments = 0;
    state.sendFragmented(nodeId, createAppend(getPreviousPosition(), entries));
  }

  private Append createAppend(LogPosition previous, List<LogEntry> entries) {
    return new Append(
        state.getTerm(), session, sentRound, previous, state.getCommitIndex(), entries);
  }

  private LogPosition getPreviousPosition() {
    return state.getPosition(getPreviousIndex());
  }

  /** Returns the index that the next append follows. The base is the earliest that one can name. */
  private long getPreviousIndex() {
    return Math.max(nextIndex - 1, state.log.getBaseIndex());
  }
}
