package io.twofold.node;

import io.twofold.model.ShardId;
import io.twofold.raft.CampaignDelay;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.Topology;
import io.twofold.topology.health.LinkMonitor;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses which replica of a shard should lead, from what Raft cannot see: the placement, and the
 * health of nodes and links. No answer depends on it. Runs on the replica's loop.
 */
final class LeadershipPolicy {
  static final int POLL_INTERVAL_MS = 100;

  /** For how long the preferred leader must have kept up before it gets a leadership back. */
  private static final int RETURN_DELAY_MS = 1_000;

  /** A node's leaderships return evenly over this time, since each move costs its shard a pause. */
  private static final int RETURN_PERIOD_MS = 1_500;

  /** How much longer that delay and period last while the node's JIT compiler is busy. */
  private static final int WARM_UP_SLOWDOWN = 2;

  /** For this long after its start a leader is no warmer than the preferred one. */
  private static final int START_UP_MS = 15_000;

  /** A leader at this utilization gives shards to a voter whose own is lower by the margin. */
  private static final int SATURATED_CPU_PERCENT = 89;

  private static final int SHEDDING_MARGIN_PERCENT = 8;

  /** No shard returns to a node at this utilization from one whose own is lower by the margin. */
  private static final int BUSY_CPU_PERCENT = 76;

  private static final int RETURN_MARGIN_PERCENT = 3;

  /** A node sheds one shard in this time, in which the utilizations show the previous move. */
  private static final int SHEDDING_INTERVAL_MS = 800;

  private static final int SHEDDING_DELAY_MS = 700;

  private static final int LASTING_IMPAIRMENT_MS = 500;
  private static final int MIN_TAKEOVER_INTERVAL_MS = 2_000;
  private static final int MAX_TOLERATED_TIMEOUTS = 4;
  private static final int ROUND_TRIP_MS_PER_TIMEOUT = 100;

  private final ShardId shard;
  private final EventLoop loop;
  private final Topology topology;
  private final RaftGroup raft;
  private final AtomicLong nextSheddingMs;
  private final long startMs;
  private final ReturnBackoff returnBackoff = new ReturnBackoff();

  private List<Integer> leaderOrder = List.of();
  private long returnOffsetMs;
  private boolean hasRoleMoves;
  private int lastLeaderNodeId = -1;
  private int returnNodeId;
  private long returnProgressMs;
  private long saturatedMs;
  private long leaderImpairedMs;
  private long nextTakeoverMs = Long.MIN_VALUE;

  /** All replicas of a node share {@code nextSheddingMs}. */
  LeadershipPolicy(
      ShardId shard, EventLoop loop, Topology topology, RaftGroup raft, AtomicLong nextSheddingMs) {
    this.nextSheddingMs = nextSheddingMs;
    this.shard = shard;
    this.loop = loop;
    this.topology = topology;
    this.raft = raft;
    this.startMs = loop.nowMs();
  }

  void onMetadata(ClusterMetadata metadata) {
    leaderOrder = metadata.listLeadersByPreference(shard);
    returnOffsetMs = (long) (RETURN_PERIOD_MS * metadata.getPositionAtPreferredLeader(shard));
    hasRoleMoves = metadata.hasMoves(shard.role());
  }

  /** Called every {@link #POLL_INTERVAL_MS}. */
  void poll(RaftStatus status, boolean isMoving) {
    lastLeaderNodeId = status.leaderNodeId() >= 0 ? status.leaderNodeId() : lastLeaderNodeId;
    returnBackoff.observeLeader(
        lastLeaderNodeId, topology.getHealth().getLinks()::isSlow, loop.nowMs());
    raft.setCampaignDelay(computeCampaignDelay(status));
    if (status.leaderNodeId() != loop.nodeId()) {
      returnProgressMs = 0;
      saturatedMs = 0;
      takeOverFromImpairedLeader(status.leaderNodeId());
    } else if (!topology.getHealth().isLeaderEligible()
        || topology.getHealth().getLinks().isCutOff()) {
      tryHandOver(status);
    } else if (!isMoving && !status.isTransferring()) {
      returnLeadership(status);
      shedLeadership(status);
    }
  }

  /** Starts a handover if a voter is ready. Returns false if none is needed or none can succeed. */
  boolean tryHandOver(RaftStatus status) {
    List<Integer> successors = new ArrayList<>(status.voters());
    successors.removeIf(nodeId -> nodeId == loop.nodeId() || !topology.getHealth().canLead(nodeId));
    if (status.leaderNodeId() != loop.nodeId() || successors.isEmpty()) {
      return false;
    }
    // The order alternates among a node's shards, so its successors share the load.
    successors.sort(Comparator.comparingInt(leaderOrder::indexOf));
    successors.stream()
        .filter(status.caughtUpNodeIds()::contains)
        .findFirst()
        .ifPresent(raft::transferLeadership);
    return true;
  }

  /**
   * A replica lets a better candidate go first. It also tolerates a longer silence of a leader that
   * is likely overloaded, where an election would add to the load: one that has answered slowly,
   * has inherited the shards of so many failed voters that the others are no quorum, or is starting
   * up together with this node.
   */
  private CampaignDelay computeCampaignDelay(RaftStatus status) {
    int ownRating = rateCandidate(loop.nodeId());
    boolean hasBetterCandidate = false;
    int failedVoterCount = 0;
    for (int nodeId : status.voters()) {
      if (nodeId != lastLeaderNodeId) {
        int rating = rateCandidate(nodeId);
        hasBetterCandidate |= rating > ownRating;
        failedVoterCount += rating == 0 ? 1 : 0;
      }
    }
    long timeoutCount =
        failedVoterCount >= Math.max(1, status.voters().size() / 2) || isStartingUp()
            ? MAX_TOLERATED_TIMEOUTS
            : topology.getHealth().getLinks().getPeakRoundTripMs(lastLeaderNodeId)
                / ROUND_TRIP_MS_PER_TIMEOUT;
    return new CampaignDelay(
        hasBetterCandidate, Math.clamp(timeoutCount, 0, MAX_TOLERATED_TIMEOUTS));
  }

  /** Returns 0 for a node that cannot lead, 1 for one whose leader code is cold, and else 2. */
  private int rateCandidate(int nodeId) {
    if (!topology.getHealth().canLead(nodeId)) {
      return 0;
    }
    return topology.getHealth().isWarmingUp(nodeId)
            && topology.getHealth().countLeaderships(nodeId) == 0
        ? 1
        : 2;
  }

  /**
   * The first healthy successor takes over, provided that those are a quorum. A new leader would
   * restart the snapshot of a voter that is catching up (R29). The impairment must outlast the
   * leader's longest recent stall, which by itself impairs its links briefly.
   */
  private void takeOverFromImpairedLeader(int leaderNodeId) {
    List<Integer> successors =
        topology.getHealth().getLinks().isImpaired(leaderNodeId)
            ? leaderOrder.stream()
                .filter(nodeId -> nodeId != leaderNodeId && topology.getHealth().canLead(nodeId))
                .toList()
            : List.of();
    boolean hasHealthyQuorum = successors.size() > Math.max(1, leaderOrder.size() / 2);
    leaderImpairedMs = hasHealthyQuorum ? leaderImpairedMs + POLL_INTERVAL_MS : 0;
    if (hasHealthyQuorum
        && leaderImpairedMs > topology.getHealth().getLinks().getPeakRoundTripMs(leaderNodeId)
        && loop.nowMs() >= nextTakeoverMs
        && successors.getFirst() == loop.nodeId()
        && successors.stream().noneMatch(nodeId -> topology.getHealth().hasWarning(nodeId, shard))
        && !isOverloadLikely(successors)
        && raft.tryTakeOverLeadership()) {
      nextTakeoverMs = loop.nowMs() + MIN_TAKEOVER_INTERVAL_MS;
    }
  }

  /**
   * After another fault or a restart, a slow leader may only be overloaded, and its load would
   * overwhelm the successors too. So its impairment must last, and they must have idle cores.
   */
  private boolean isOverloadLikely(List<Integer> successors) {
    LinkMonitor links = topology.getHealth().getLinks();
    if (successors.stream().allMatch(links::isStable) && !links.isImpairmentWidespread()) {
      return false;
    }
    return leaderImpairedMs < LASTING_IMPAIRMENT_MS
        || isStartingUp()
        || successors.stream()
            .anyMatch(id -> topology.getHealth().getCpuPercent(id) >= SATURATED_CPU_PERCENT);
  }

  /** Hands over to the most preferred node that is ready, once it has been for long enough. */
  private void returnLeadership(RaftStatus status) {
    int nodeId = findPreferredReadyNode(status);
    if (nodeId == loop.nodeId()) {
      // A node that lags briefly under its first leaderships does not start all over.
      returnProgressMs = Math.max(0, returnProgressMs - POLL_INTERVAL_MS);
      return;
    }
    if (nodeId != returnNodeId) {
      returnNodeId = nodeId;
      returnProgressMs = 0;
    }
    if (isBusierThanThisNode(nodeId)) {
      return;
    }
    if (!topology.getHealth().isWarmingUp(nodeId)) {
      returnProgressMs += POLL_INTERVAL_MS;
    } else if (status.voters().stream().allMatch(topology.getHealth()::canLead)) {
      // While a voter is down, a stall of the cold node would stop the shard.
      returnProgressMs += POLL_INTERVAL_MS / WARM_UP_SLOWDOWN;
    }
    if ((isStartingUp() || returnProgressMs >= RETURN_DELAY_MS + returnOffsetMs)
        && !wouldOverload(nodeId)) {
      returnProgressMs = 0;
      raft.transferLeadership(nodeId);
    }
  }

  /** A node that leads nothing always gets a shard, or it would never compile a leader's code. */
  private boolean isBusierThanThisNode(int nodeId) {
    int cpuPercent = topology.getHealth().getCpuPercent(nodeId);
    return cpuPercent >= BUSY_CPU_PERCENT
        && cpuPercent >= topology.getHealth().getCpuPercent(loop.nodeId()) + RETURN_MARGIN_PERCENT
        && topology.getHealth().countLeaderships(nodeId) > 0;
  }

  /**
   * Moves a shard off a machine that is slow, cold or shared with other work. An overload of the
   * whole cluster saturates every voter, and so moves nothing.
   */
  private void shedLeadership(RaftStatus status) {
    int cpuPercent = topology.getHealth().getCpuPercent(loop.nodeId());
    int successorId =
        status.caughtUpNodeIds().stream()
            .filter(nodeId -> status.voters().contains(nodeId) && rateCandidate(nodeId) == 2)
            .filter(nodeId -> !returnBackoff.isDelayed(nodeId, loop.nowMs()))
            .min(Comparator.comparingInt(topology.getHealth()::getCpuPercent))
            .orElse(loop.nodeId());
    if (cpuPercent < SATURATED_CPU_PERCENT
        || shard.equals(ShardId.METADATA)
        || topology.getHealth().getCpuPercent(successorId) > cpuPercent - SHEDDING_MARGIN_PERCENT
        || topology.getHealth().countLeaderships(loop.nodeId()) <= 1) {
      saturatedMs = Math.max(0, saturatedMs - POLL_INTERVAL_MS);
      return;
    }
    saturatedMs = Math.min(saturatedMs + POLL_INTERVAL_MS, SHEDDING_DELAY_MS);
    long allowedMs = nextSheddingMs.get();
    if (saturatedMs >= SHEDDING_DELAY_MS
        && loop.nowMs() >= allowedMs
        && nextSheddingMs.compareAndSet(allowedMs, loop.nowMs() + SHEDDING_INTERVAL_MS)) {
      saturatedMs = 0;
      raft.transferLeadership(successorId);
    }
  }

  private boolean isStartingUp() {
    return loop.nowMs() - startMs < START_UP_MS && topology.getHealth().isWarmingUp(loop.nodeId());
  }

  private int findPreferredReadyNode(RaftStatus status) {
    for (int nodeId : leaderOrder) {
      if (nodeId == loop.nodeId()
          || (status.caughtUpNodeIds().contains(nodeId)
              && topology.getHealth().canLead(nodeId)
              && !returnBackoff.isDelayed(nodeId, loop.nowMs()))) {
        return nodeId;
      }
    }
    return loop.nodeId();
  }

  /**
   * The plan is balanced only once its moves are done. Until then a node leads its old shards too.
   */
  private boolean wouldOverload(int nodeId) {
    return hasRoleMoves
        && topology.getHealth().countLeaderships(nodeId)
            >= topology.getHealth().countLeaderships(loop.nodeId());
  }
}
