package io.twofold.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader's replicators, one for each other voter and each learner. */
final class PeerSet implements Iterable<Replicator> {
  /** The end of the leader's log and of its applied part at one time. */
  private record Progress(long lastIndex, long appliedIndex) {}

  /** A peer is caught up if it has what the leader had one to two of these intervals ago. */
  private static final int LAG_INTERVAL_TICKS = 4;

  private final ReplicaState state;
  private final IntFunction<Replicator> factory;
  private final List<Replicator> replicators = new ArrayList<>();
  private Progress required;
  private Progress nextRequired;
  private long tickCount;

  PeerSet(ReplicaState state, IntFunction<Replicator> factory) {
    this.state = state;
    this.factory = factory;
    this.required = new Progress(state.log.getLastIndex() + 1, state.getCommitIndex());
    this.nextRequired = required;
  }

  @Override
  public Iterator<Replicator> iterator() {
    return replicators.iterator();
  }

  @Nullable Replicator find(int nodeId) {
    for (Replicator replicator : replicators) {
      if (replicator.getNodeId() == nodeId) {
        return replicator;
      }
    }
    return null;
  }

  /** Replicates to exactly {@code nodeIds}, other than the local node. */
  void setMembers(Collection<Integer> nodeIds) {
    for (Replicator replicator : List.copyOf(replicators)) {
      if (!nodeIds.contains(replicator.getNodeId())) {
        replicator.stop();
        replicators.remove(replicator);
      }
    }
    for (int nodeId : nodeIds) {
      if (nodeId != state.nodeId && find(nodeId) == null) {
        replicators.add(factory.apply(nodeId));
      }
    }
    replicators.forEach(Replicator::onConfigurationChange);
  }

  /** Forgets all that a peer has acknowledged. */
  void reset(int nodeId) {
    Replicator replicator = find(nodeId);
    if (replicator != null) {
      replicator.stop();
      replicators.set(replicators.indexOf(replicator), factory.apply(nodeId));
    }
  }

  /** Takes the index that a peer must apply to serve as well as the leader does. */
  void onTick(long appliedIndex) {
    if (++tickCount % LAG_INTERVAL_TICKS == 0) {
      required = nextRequired;
      nextRequired = new Progress(state.log.getLastIndex(), appliedIndex);
    }
    for (Replicator replicator : replicators) {
      replicator.updateSuspension(replicator.isSpaceCritical() && hasQuorumWithout(replicator));
      replicator.onTick();
    }
  }

  private boolean hasQuorumWithout(Replicator excluded) {
    return state
        .getConfiguration()
        .hasQuorum(
            nodeId -> nodeId != excluded.getNodeId() && isCaughtUp(nodeId) && !isSuspended(nodeId));
  }

  private boolean isSuspended(int nodeId) {
    Replicator replicator = find(nodeId);
    return replicator != null && replicator.isSuspended();
  }

  boolean needsNewCheckpoint() {
    return replicators.stream().anyMatch(Replicator::needsNewCheckpoint);
  }

  boolean isReachable(int nodeId) {
    Replicator replicator = find(nodeId);
    return replicator == null ? nodeId == state.nodeId : replicator.isReachable();
  }

  boolean isCaughtUp(int nodeId) {
    Replicator replicator = find(nodeId);
    return replicator == null ? nodeId == state.nodeId : isCaughtUp(replicator);
  }

  /** A peer that has the entries but has not applied them could not serve as a leader. */
  private boolean isCaughtUp(Replicator replicator) {
    return replicator.hasReached(required.lastIndex)
        && replicator.getAppliedIndex() >= required.appliedIndex;
  }

  /** Returns the nodes that are caught up and have synced the committed configuration. */
  List<Integer> getCaughtUpNodeIds() {

    TreeSet<Integer> nodeIds = new TreeSet<>(List.of(state.nodeId));
    for (Replicator replicator : replicators) {
      if (isCaughtUp(replicator) && replicator.getMatchIndex() >= state.getCommittedChangeIndex()) {
        nodeIds.add(replicator.getNodeId());
      }
    }
    return List.copyOf(nodeIds);
  }

  /** Returns the first of {@code nodeIds} that is another node and is caught up, or null. */
  @Nullable Replicator findSuccessor(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      Replicator replicator = find(nodeId);
      if (replicator != null && isCaughtUp(replicator)) {
        return replicator;
      }
    }
    return null;
  }

  /** Returns the last index that a quorum has synced, given the local {@code syncedIndex}. */
  long getQuorumMatchIndex(long syncedIndex) {
    return getQuorumValue(syncedIndex, Replicator::getMatchIndex);
  }

  /** Returns the last ReadIndex round that a quorum has confirmed. */
  long getQuorumRound(long ownRound) {
    return getQuorumValue(ownRound, Replicator::getConfirmedRound);
  }

  private long getQuorumValue(long ownValue, ToLongFunction<Replicator> value) {
    return state
        .getConfiguration()
        .getQuorumValue(
            nodeId ->
                nodeId == state.nodeId
                    ? ownValue
                    : value.applyAsLong(requireNonNull(find(nodeId))));
  }
}
