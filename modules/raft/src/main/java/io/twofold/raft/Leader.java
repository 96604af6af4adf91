package io.twofold.raft;

import io.twofold.raft.RaftMessage.AppendReply;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.RaftMessage.TimeoutNow;
import io.twofold.raft.log.LogEntry;
import io.twofold.runtime.Invariants;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends, replicates and commits the entries of one term.
 *
 * <p>Entries are sent while the leader's own sync is in progress. An entry is committed once a
 * quorum that includes the leader has synced it (R18). The commit index travels with the next
 * append or heartbeat.
 */
final class Leader implements RaftRole {
  private enum Phase {
    /** The first entry of the term is not applied yet. */
    STARTING,
    /** The state machine may propose. */
    SERVING,
    /** Proposals have ended, and the successor is receiving the last entries. */
    HANDING_OVER,
    /** The last command is proposed, and the term ends once that is applied. */
    ENDING,
    STOPPED
  }

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Applier applier;
  private final Runnable onStepDown;
  private final ReadIndexQueue reads = new ReadIndexQueue();
  private final PeerSet peers;
  private final MembershipChange membership;
  private final long firstIndex;
  private final Runnable flushTask = this::flush;

  private Phase phase = Phase.STARTING;
  private long syncRequestedIndex;
  private long syncedIndex;
  private boolean flushScheduled;
  private int successorNodeId = ReplicaState.NO_NODE;
  private int transferTicks;

  Leader(ReplicaState state, StateMachine stateMachine, Applier applier, Runnable onStepDown) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.applier = applier;
    this.onStepDown = onStepDown;
    this.peers = new PeerSet(state, nodeId -> new Replicator(state, stateMachine, reads, nodeId));
    this.membership = new MembershipChange(state);
    this.firstIndex = state.log.getLastIndex() + 1;
  }

  @Override
  public void start() {
    applier.setUrgent(true);
    peers.setMembers(membership.getMembers());
    if (state.configurations.getLatestIndex() == 0) {
      append(EntryType.CONFIGURATION, state.getConfiguration().toBytes());
    } else {
      append(EntryType.COMMAND, new byte[0]);
    }
  }

  @Override
  public void onTick() {
    // A leader that still replays its log can hand over to a peer that does too.
    peers.onTick(phase == Phase.SERVING ? applier.getAppliedIndex() : 0);
    evictCache();
    if (!state.getConfiguration().hasQuorum(peers::isReachable)) {
      state.counters.quorumLosses().increment();
      stepDown("a quorum of " + state.getConfiguration() + " is silent");
    } else if (successorNodeId != ReplicaState.NO_NODE) {
      continueTransfer();
    } else if (phase == Phase.SERVING) {
      advanceMembership();
    }
  }

  @Override
  public void onPeerRestart(int nodeId) {
    peers.reset(nodeId);
  }

  @Override
  public int getLeaderNodeId() {
    return state.nodeId;
  }

  @Override
  public boolean hasLiveLeader() {
    return phase != Phase.HANDING_OVER;
  }

  @Override
  public void stop() {
    peers.setMembers(List.of());
    endService(Phase.STOPPED);
  }

  long propose(byte[] command) {
    Invariants.check(phase == Phase.SERVING, "only a serving leader proposes");
    Invariants.check(command.length > 0, "a command is not empty");
    return append(EntryType.COMMAND, command);
  }

  void proposeLast(byte[] command, Runnable onApplied) {
    long index = propose(command);
    endService(Phase.ENDING);
    reads.add(index, onApplied);
  }

  void confirmLeadership(Runnable callback) {
    if (phase == Phase.SERVING) {
      reads.add(state.getCommitIndex(), callback);
      scheduleFlush();
    }
  }

  void transferLeadership(int nodeId) {
    if (successorNodeId == ReplicaState.NO_NODE
        && nodeId != state.nodeId
        && state.getConfiguration().voters().contains(nodeId)) {
      successorNodeId = nodeId;
      transferTicks = 0;
      scheduleFlush();
    }
  }

  void changeMembership(long version, List<Integer> voters, boolean mayPromoteLearners) {
    membership.setTarget(version, voters, mayPromoteLearners);
  }

  List<Integer> getCaughtUpNodeIds() {
    return peers.getCaughtUpNodeIds();
  }

  boolean needsNewCheckpoint() {
    return peers.needsNewCheckpoint();
  }

  /** Returns the last index that the log may discard without wasting a peer's snapshot. */
  long getReleasableIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : peers) {
      index = Math.min(index, replicator.getReleasableIndex());
    }
    return index;
  }

  void onAppendReply(int senderNodeId, AppendReply reply) {
    Replicator replicator = peers.find(senderNodeId);
    if (replicator != null) {
      replicator.onReply(reply);
      // First, so that a leader which hands over from its start never begins to serve.
      if (senderNodeId == successorNodeId) {
        promptSuccessor();
      }
      advanceCommitIndex();
      completeReads();
      evictCache();
    }
  }

  void onSnapshotReply(int senderNodeId, SnapshotReply reply) {
    Replicator replicator = peers.find(senderNodeId);
    if (replicator != null) {
      replicator.onSnapshotReply(reply);
    }
  }

  void onApplied() {
    if (phase == Phase.STARTING && applier.getAppliedIndex() >= firstIndex) {
      phase = Phase.SERVING;
      applier.setUrgent(false);
      stateMachine.onLeadershipAcquired(state.getTerm());
    }
    completeReads();
  }

  private long append(int type, byte[] payload) {
    long index = state.log.getLastIndex() + 1;
    state.appendEntry(new LogEntry(index, state.getTerm(), type, payload));
    scheduleFlush();
    return index;
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      state.loop.runAtIterationEnd(flushTask);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (phase == Phase.STOPPED) {
      return;
    }
    reads.beginRound();
    for (Replicator replicator : peers) {
      replicator.flush();
    }
    long lastIndex = state.log.getLastIndex();
    if (lastIndex > syncRequestedIndex) {
      syncRequestedIndex = lastIndex;
      state.whenSynced(
          () -> {
            syncedIndex = Math.max(syncedIndex, lastIndex);
            advanceCommitIndex();
          });
    }
    completeReads();
    if (successorNodeId != ReplicaState.NO_NODE) {
      promptSuccessor();
    }
  }

  private void advanceCommitIndex() {
    if (phase == Phase.STOPPED || syncedIndex <= state.getCommitIndex()) {
      return;
    }
    long index = Math.min(syncedIndex, peers.getQuorumMatchIndex(syncedIndex));
    if (index >= firstIndex) {
      state.advanceCommitIndex(index);

      applier.applyCommitted();
    }
  }

  private void completeReads() {
    if (!reads.isEmpty()) {
      reads.complete(peers.getQuorumRound(reads.getRound()), applier.getAppliedIndex());
    }
  }

  private void evictCache() {
    long index = applier.getAppliedIndex();
    for (Replicator replicator : peers) {
      if (replicator.isPipelining()) {
        index = Math.min(index, replicator.getMatchIndex());
      }
    }
    state.log.evictCache(index);
  }

  private void advanceMembership() {
    if (membership.requiresHandover()) {
      handOverToBestVoter();
      return;
    }
    Configuration next = membership.findNextConfiguration(peers);
    if (next != null) {
      state.logInfo("voters are now " + next);
      append(EntryType.CONFIGURATION, next.toBytes());
      if (!next.isJoint()) {
        state.counters.membershipChanges().increment();
      }
    }
    peers.setMembers(membership.getMembers());
  }

  private void handOverToBestVoter() {
    // The order of preference alternates among a node's shards, so its peers share the load.
    List<Integer> voters = state.getConfiguration().voters();
    Replicator successor =
        peers.findSuccessor(
            Stream.concat(state.listSuccessors(state.nodeId).stream(), voters.stream())
                .filter(voters::contains)
                .toList());
    if (successor != null) {
      state.logInfo("seeking a successor because this node is being removed");
      transferLeadership(successor.getNodeId());
    }
  }

  private void continueTransfer() {
    if (++transferTicks < state.timing.unreachableTicks()) {
      promptSuccessor();
    } else if (phase == Phase.HANDING_OVER) {
      stepDown("node " + successorNodeId + " did not take over");
    } else {
      successorNodeId = ReplicaState.NO_NODE;
    }
  }

  /** Ends proposals once the successor is close, and has it campaign once it has every entry. */
  private void promptSuccessor() {
    if (phase == Phase.STOPPED || !peers.isCaughtUp(successorNodeId)) {
      return;
    }
    if (phase != Phase.HANDING_OVER) {
      transferTicks = 0;
      if (phase == Phase.SERVING && !stateMachine.prepareHandover()) {
        return;
      }
      state.logInfo("handing leadership to node " + successorNodeId);
      state.counters.transfers().increment();
      endService(Phase.HANDING_OVER);
    }
    Replicator successor = peers.find(successorNodeId);
    if (successor != null && successor.hasReached(state.log.getLastIndex())) {
      state.send(successorNodeId, new TimeoutNow(state.getTerm()));
    }
  }

  private void stepDown(String reason) {
    state.logInfo("stepping down because " + reason);
    onStepDown.run();
  }

  private void endService(Phase next) {
    boolean wasServing = phase == Phase.SERVING;
    phase = next;
    applier.setUrgent(false);
    reads.clear();
    if (wasServing) {
      stateMachine.onLeadershipLost();
    }
  }
}
