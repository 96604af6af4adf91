package io.twofold.raft;

import io.twofold.runtime.Cancellable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An election timeout. The followers of a silent leader time out in their order of preference, so
 * that they do not split the vote. Without a leader, the timeout is random, and longer by the round
 * trip between zones. A replica whose campaign is deferred times out after all others.
 *
 * <p>The timeout tells a dead leader from a slow one, so it is skipped for one that is known to be
 * down (R155).
 */
final class ElectionTimer {
  private final ReplicaState state;
  private final Runnable onTimeout;
  private final int timeoutTicks;
  private int leaderNodeId = ReplicaState.NO_NODE;
  private int elapsedTicks;
  private int extensionTicks;
  private boolean isLeaderDown;
  private @Nullable Cancellable expiry;

  /** Creates a timer of {@code multiplier} election timeouts. */
  ElectionTimer(ReplicaState state, int multiplier, Runnable onTimeout) {
    this.state = state;
    this.onTimeout = onTimeout;
    this.timeoutTicks = multiplier * state.timing.electionTicks();
  }

  int getElapsedTicks() {
    return elapsedTicks;
  }

  /** Counts a tick. A replica whose disk is behind could not lead, so it lets others go first. */
  void onTick() {
    if (!isLeaderDown
        && leaderNodeId != ReplicaState.NO_NODE
        && state.loop.isPeerDown(leaderNodeId)) {
      reset();
      isLeaderDown = true;
      elapsedTicks = timeoutTicks;
    } else if (mayHeartbeatBeQueued()) {
      extensionTicks++;
    } else if (elapsedTicks < timeoutTicks) {
      elapsedTicks++;
    }
    if (elapsedTicks == timeoutTicks && expiry == null && state.getTicksSinceSync() <= 1) {
      int timeoutCount =
          state
              .getCampaignDelay()
              .countTimeouts(leaderNodeId != ReplicaState.NO_NODE && !isLeaderDown);
      long deferralMs = state.timing.tickMs() * timeoutTicks * timeoutCount;
      expiry = state.loop.schedule(drawDelayMs() + deferralMs, this::expire);
    }
  }

  /**
   * Extends the timeout while the leader's node delivers bulk data, up to the leader's own timeout
   * for its quorum. It begins at the last tick of the lease, so a node that fails delays nothing.
   */
  private boolean mayHeartbeatBeQueued() {
    return leaderNodeId != ReplicaState.NO_NODE
        && elapsedTicks == state.timing.leaderLeaseTicks() - 1
        && extensionTicks < state.timing.unreachableTicks() - state.timing.electionTicks()
        && state.loop.isReceivingFragments(leaderNodeId);
  }

  void setLeader(int nodeId) {
    leaderNodeId = nodeId;
  }

  void reset() {
    elapsedTicks = 0;
    extensionTicks = 0;
    isLeaderDown = false;
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
  }

  /** Ticks are aligned between replicas, so the rest of the timeout is in milliseconds. */
  private long drawDelayMs() {
    long rangeMs = timeoutTicks * state.timing.tickMs() * 2 / 3;
    List<Integer> successors = state.listSuccessors(leaderNodeId);
    int rank = successors.indexOf(state.nodeId);
    if (leaderNodeId == ReplicaState.NO_NODE || rank < 0) {
      return state.getCampaignDelay().roundTripMs() + state.loop.random().nextLong(rangeMs);
    }
    // Replicas with different placements may take the same rank, so some jitter remains.
    long jitterMs = Math.ceilDiv(rangeMs, 8);
    return rank * (rangeMs - jitterMs) / Math.max(1, successors.size() - 1)
        + state.loop.random().nextLong(jitterMs);
  }

  private void expire() {
    expiry = null;
    onTimeout.run();
  }
}
