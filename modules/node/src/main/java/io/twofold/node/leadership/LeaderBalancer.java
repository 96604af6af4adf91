package io.twofold.node.leadership;

import io.twofold.topology.health.LeaderEligibility;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Selects the voter to which a shard's leader should hand over. It has no state and reads no clock.
 *
 * @param voters in the order in which they should lead, {@code leader} included
 */
record LeaderBalancer(Voter leader, List<Voter> voters) {
  /** A leader at this utilization gives shards to a voter whose own is lower by the margin. */
  static final int SATURATED_CPU_PERCENT = 89;

  private static final int SHEDDING_MARGIN_PERCENT = 8;

  /** No shard returns to a node at this utilization from one whose own is lower by the margin. */
  private static final int BUSY_CPU_PERCENT = 76;

  private static final int RETURN_MARGIN_PERCENT = 3;

  record Voter(
      int nodeId,
      int zoneRank,
      LeaderEligibility eligibility,
      boolean isCaughtUp,
      int cpuPercent,
      int leadershipCount) {}

  /** Returns the voters that could replace a leader that must stop leading, the best first. */
  List<Voter> listSuccessors() {
    return voters.stream()
        .filter(voter -> voter.nodeId != leader.nodeId && voter.eligibility.canLead())
        .sorted(Comparator.comparing(voter -> !voter.eligibility.acceptsReturn()))
        .toList();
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
        .findFirst()
        .filter(voter -> voter.zoneRank < leader.zoneRank || hasCapacity(voter, hasRoleMoves));
  }

  /**
   * Returns a voter that relieves a machine which is slow, cold or shared with other work. An
   * overload of the whole cluster saturates every voter, and so moves nothing. No shard leaves its
   * leader zone (Z1).
   */
  Optional<Voter> findLessBusyVoter() {
    if (leader.cpuPercent < SATURATED_CPU_PERCENT || leader.leadershipCount <= 1) {
      return Optional.empty();
    }
    return voters.stream()
        .filter(voter -> voter.isCaughtUp && voter.eligibility == LeaderEligibility.ELIGIBLE)
        .filter(voter -> voter.zoneRank <= leader.zoneRank)
        .filter(voter -> voter.cpuPercent <= leader.cpuPercent - SHEDDING_MARGIN_PERCENT)
        .min(Comparator.comparingInt(Voter::cpuPercent));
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
