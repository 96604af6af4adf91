package io.twofold.node.leadership;

import io.twofold.topology.health.LeaderEligibility;
import io.twofold.topology.health.SlownessDetector;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects the voter to which a shard's leader should hand over. It has no state and reads no clock.
 *
 * @param voters in the order in which they should lead, {@code leader} included
 */
record LeaderBalancer(Voter leader, List<Voter> voters) {
  /** A machine at this utilization has no capacity for the shards of a slow leader. */
  static final int SATURATED_CPU_PERCENT = 89;

  /** No shard returns to a node at this utilization from one whose own is lower by the margin. */
  private static final int BUSY_CPU_PERCENT = 76;

  private static final int RETURN_MARGIN_PERCENT = 3;

  /** A busy leader returns a shard during a backoff if the voter is less busy by this much. */
  private static final int RELIEF_MARGIN_PERCENT = 20;

  /** {@code latencyMs} is the measured one of the leader, and the expected one of another voter. */
  record Voter(
      int nodeId,
      int zoneRank,
      LeaderEligibility eligibility,
      boolean isCaughtUp,
      boolean isSlow,
      boolean hasBusyLoop,
      double latencyMs,
      int cpuPercent,
      int leadershipCount) {}

  /** Returns the voters that could replace a leader that must stop leading, the best first. */
  List<Voter> listSuccessors() {
    return voters.stream()
        .filter(voter -> voter.nodeId != leader.nodeId && voter.eligibility.canLead())
        .sorted(
            Comparator.comparingDouble((Voter voter) -> voter.isSlow ? voter.latencyMs : -1)
                .thenComparing(voter -> !voter.eligibility.acceptsReturn()))
        .toList();
  }

  /**
   * Returns whether a follower may lead next, and so must be warm: the best successor, and a
   * preferred leader that has recovered and awaits its trial.
   */
  boolean isSuccessor(int nodeId) {
    List<Voter> successors = listSuccessors();
    return successors.stream()
        .filter(voter -> voter.nodeId == nodeId)
        .anyMatch(
            voter ->
                voter.equals(successors.getFirst())
                    || (voter.equals(voters.getFirst()) && !voter.isSlow));
  }

  /**
   * Returns the first voter that is preferred to the leader and ready, unless it is too busy.
   *
   * @param hasRoleMoves whether the plan is not yet balanced, since nodes still lead their old
   *     shards
   */
  Optional<Voter> findPreferredVoter(boolean hasRoleMoves) {
    return voters.stream()
        .takeWhile(voter -> voter.nodeId != leader.nodeId)
        .filter(voter -> voter.isCaughtUp && voter.eligibility.acceptsReturn())
        .filter(voter -> !voter.hasBusyLoop || isPlannedLeader(voter))
        .findFirst()
        .filter(voter -> voter.zoneRank < leader.zoneRank || hasCapacity(voter, hasRoleMoves));
  }

  /**
   * Returns the best successor that is ready and would be much faster than a slow leader (R251).
   *
   * @param isStalled whether the leader is worse than a saturated or cold successor would be
   * @param zoneRoundTripMs what a leader outside the present leader zone adds to a commit (Z1)
   */
  Optional<Voter> findFasterVoter(boolean isStalled, long zoneRoundTripMs) {
    return listSuccessors().stream()
        .filter(voter -> leader.isSlow && voter.isCaughtUp)
        .filter(
            voter -> isStalled || (voter.cpuPercent < SATURATED_CPU_PERCENT && !voter.hasBusyLoop))
        .filter(voter -> isStalled || voter.eligibility != LeaderEligibility.COLD)
        .filter(voter -> isFaster(voter, zoneRoundTripMs))
        .findFirst();
  }

  /**
   * Returns a preferred voter that backs off but has recovered, if its shards overload the leader.
   * Where slowness wanders among machines, half of them can back off at once (R252).
   */
  Optional<Voter> findRecoveredVoter() {
    return voters.stream()
        .takeWhile(voter -> voter.nodeId != leader.nodeId)
        .filter(voter -> voter.isCaughtUp && voter.eligibility == LeaderEligibility.BACKING_OFF)
        .filter(voter -> !voter.isSlow && !voter.hasBusyLoop)
        .filter(voter -> !SlownessDetector.isStillSlower(voter.latencyMs, leader.latencyMs))
        .filter(
            voter ->
                leader.hasBusyLoop
                    || leader.cpuPercent
                        >= Math.max(BUSY_CPU_PERCENT, voter.cpuPercent + RELIEF_MARGIN_PERCENT))
        .findFirst();
  }

  /** Between two slow nodes, whose latencies vary widely, a shard needs a larger gain to move. */
  private boolean isFaster(Voter voter, long zoneRoundTripMs) {
    double latencyMs = voter.latencyMs + (voter.zoneRank > leader.zoneRank ? zoneRoundTripMs : 0);
    return voter.isSlow
        ? SlownessDetector.isMuchSlower(leader.latencyMs, latencyMs)
        : SlownessDetector.isStillSlower(leader.latencyMs, latencyMs);
  }

  /** Returns whether the voter is the preferred leader, or in a better zone than the leader. */
  private boolean isPlannedLeader(Voter voter) {
    return voter.equals(voters.getFirst()) || voter.zoneRank < leader.zoneRank;
  }

  /** A busy node that leads nothing gets a shard, or it would never compile a leader's code. */
  private boolean hasCapacity(Voter voter, boolean hasRoleMoves) {
    boolean isBusier =
        voter.leadershipCount > 0
            && voter.cpuPercent
                >= Math.max(BUSY_CPU_PERCENT, leader.cpuPercent + RETURN_MARGIN_PERCENT);
    return !isBusier && (!hasRoleMoves || voter.leadershipCount < leader.leadershipCount);
  }
}
