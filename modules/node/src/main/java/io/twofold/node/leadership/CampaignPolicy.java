package io.twofold.node.leadership;

import io.twofold.model.ShardId;
import io.twofold.raft.CampaignDelay;
import io.twofold.raft.RaftGroup;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.health.LeaderEligibility;
import io.twofold.topology.health.LinkMonitor;
import io.twofold.topology.health.NodeHealth;
import java.util.Comparator;
import java.util.List;

/** Decides how soon a follower campaigns against a silent or impaired leader. */
final class CampaignPolicy {
  private static final int LASTING_IMPAIRMENT_MS = 500;
  private static final int MIN_TAKEOVER_INTERVAL_MS = 2_000;
  private static final int MAX_TOLERATED_TIMEOUTS = 4;
  private static final int ROUND_TRIP_MS_PER_TIMEOUT = 100;

  private final ShardId shard;
  private final EventLoop loop;
  private final NodeHealth health;
  private final LinkMonitor links;
  private final RaftGroup raft;
  private int lastLeaderNodeId = -1;
  private long leaderImpairedMs;
  private long nextTakeoverMs = Long.MIN_VALUE;

  CampaignPolicy(ShardId shard, EventLoop loop, NodeHealth health, RaftGroup raft) {
    this.shard = shard;
    this.loop = loop;
    this.health = health;
    this.links = health.getLinks();
    this.raft = raft;
  }

  /** {@code voterIds} are in the order in which they should lead. */
  void poll(int leaderNodeId, List<Integer> voterIds, boolean isStartingUp) {
    lastLeaderNodeId = leaderNodeId >= 0 ? leaderNodeId : lastLeaderNodeId;
    raft.setCampaignDelay(computeCampaignDelay(voterIds, isStartingUp));
    takeOverFromImpairedLeader(leaderNodeId, voterIds, isStartingUp);
  }

  /**
   * A replica lets a better candidate go first. It also tolerates a longer silence of a leader that
   * is likely overloaded, where an election would add to the load: one that has answered slowly,
   * has inherited the shards of so many failed voters that the others are no quorum, or is starting
   * up together with this node.
   */
  private CampaignDelay computeCampaignDelay(List<Integer> voterIds, boolean isStartingUp) {
    LeaderEligibility ownEligibility = health.getEligibility(loop.nodeId());
    boolean hasBetterCandidate = false;
    int failedVoterCount = 0;
    for (int nodeId : voterIds) {
      if (nodeId != lastLeaderNodeId) {
        LeaderEligibility eligibility = health.getEligibility(nodeId);
        hasBetterCandidate |= eligibility.compareTo(ownEligibility) > 0;
        failedVoterCount += eligibility.canLead() ? 0 : 1;
      }
    }
    long timeoutCount =
        failedVoterCount >= Math.max(1, voterIds.size() / 2) || isStartingUp
            ? MAX_TOLERATED_TIMEOUTS
            : links.getPeakRoundTripMs(lastLeaderNodeId) / ROUND_TRIP_MS_PER_TIMEOUT;
    return new CampaignDelay(
        hasBetterCandidate,
        Math.clamp(timeoutCount, 0, MAX_TOLERATED_TIMEOUTS),
        links.getMaxBaselineMs());
  }

  /**
   * The first healthy successor takes over, provided that those are a quorum. A new leader would
   * restart the snapshot of a voter that is catching up (R29). The impairment must outlast the
   * leader's longest recent stall, which by itself impairs its links briefly.
   */
  private void takeOverFromImpairedLeader(
      int leaderNodeId, List<Integer> voterIds, boolean isStartingUp) {
    List<Integer> successorIds =
        links.isImpaired(leaderNodeId)
            ? voterIds.stream()
                .filter(nodeId -> nodeId != leaderNodeId && health.getEligibility(nodeId).canLead())
                .sorted(
                    Comparator.comparing(nodeId -> !health.getEligibility(nodeId).acceptsReturn()))
                .toList()
            : List.of();
    boolean hasHealthyQuorum = successorIds.size() > voterIds.size() / 2;
    leaderImpairedMs = hasHealthyQuorum ? leaderImpairedMs + LeadershipPolicy.POLL_INTERVAL_MS : 0;
    if (hasHealthyQuorum
        && leaderImpairedMs > links.getPeakRoundTripMs(leaderNodeId)
        && loop.nowMs() >= nextTakeoverMs
        && successorIds.getFirst() == loop.nodeId()
        && successorIds.stream().noneMatch(nodeId -> health.hasWarning(nodeId, shard))
        && !isOverloadLikely(successorIds, isStartingUp)
        && raft.tryTakeOverLeadership()) {
      nextTakeoverMs = loop.nowMs() + MIN_TAKEOVER_INTERVAL_MS;
    }
  }

  /**
   * After another fault or a restart, a slow leader may only be overloaded, and its load would
   * overwhelm the successors too. So its impairment must last, and they must have idle cores.
   */
  private boolean isOverloadLikely(List<Integer> successorIds, boolean isStartingUp) {
    if (successorIds.stream().allMatch(links::isStable) && !links.isImpairmentWidespread()) {
      return false;
    }
    return leaderImpairedMs < LASTING_IMPAIRMENT_MS
        || isStartingUp
        || successorIds.stream()
            .anyMatch(id -> health.getCpuPercent(id) >= LeaderBalancer.SATURATED_CPU_PERCENT);
  }
}
