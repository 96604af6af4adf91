package io.twofold.node.leadership;

import io.twofold.model.ShardId;
import io.twofold.node.leadership.LeaderBalancer.Voter;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.health.LatencyMonitor;
import io.twofold.topology.health.NodeHealth;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs one replica's {@link CampaignPolicy}, and paces the handovers of its {@link LeaderBalancer}.
 */
public final class LeadershipPolicy {
  public static final int POLL_INTERVAL_MS = 100;

  /** For how long the preferred leader must have kept up before it gets a leadership back. */
  private static final int RETURN_DELAY_MS = 1_000;

  /** A node's leaderships return evenly over this time, since each move costs its shard a pause. */
  private static final int RETURN_PERIOD_MS = 1_500;

  /** How much longer that delay and period last while the node's JIT compiler is busy. */
  private static final int WARM_UP_SLOWDOWN = 2;

  /** For this long after its start a leader is no warmer than the preferred one. */
  private static final int START_UP_MS = 15_000;

  /** A slow node sheds a shard at least this often, and its peers' latencies show each move. */
  private static final int MAX_SHEDDING_INTERVAL_MS = 1_000;

  /** Above this latency of the machine, the interval shrinks in proportion. */
  private static final double MILD_LATENCY_MS = 10;

  /** From this latency of the machine, all shards leave at once. */
  private static final double STALLED_LATENCY_MS = 200;

  private final ShardId shard;
  private final EventLoop loop;
  private final NodeHealth health;
  private final LatencyMonitor latency;
  private final RaftGroup raft;
  private final AtomicLong nextSheddingMs;
  private final CampaignPolicy campaignPolicy;
  private final long startMs;
  private List<Integer> leaderOrder = List.of();
  private Map<Integer, Integer> zoneRanks = Map.of();
  private long returnOffsetMs;
  private boolean hasRoleMoves;
  private int returnNodeId;
  private long returnProgressMs;

  /** All replicas of a node share {@code nextSheddingMs}. */
  public LeadershipPolicy(
      ShardId shard, EventLoop loop, NodeHealth health, RaftGroup raft, AtomicLong nextSheddingMs) {
    this.shard = shard;
    this.loop = loop;
    this.health = health;
    this.latency = health.getLatency();
    this.raft = raft;
    this.nextSheddingMs = nextSheddingMs;
    this.campaignPolicy = new CampaignPolicy(shard, loop, health, raft);
    this.startMs = loop.nowMs();
  }

  public void onMetadata(ClusterMetadata metadata) {
    leaderOrder = metadata.listLeadersByPreference(shard);
    returnOffsetMs = (long) (RETURN_PERIOD_MS * metadata.getPositionAtPreferredLeader(shard));
    zoneRanks =
        leaderOrder.stream().collect(Collectors.toMap(nodeId -> nodeId, metadata::getZoneRank));
    hasRoleMoves = metadata.hasMoves(shard.role());
  }

  /** Called every {@link #POLL_INTERVAL_MS}. */
  public void poll(RaftStatus status, boolean isMoving) {
    campaignPolicy.poll(status.leaderNodeId(), sortByPreference(status.voters()), isStartingUp());
    if (status.leaderNodeId() != loop.nodeId()) {
      returnProgressMs = 0;
    } else if (health.declinesLeadership()) {
      tryHandOver(status);
    } else if (isStalled() || !(isMoving || status.isTransferring())) {
      LeaderBalancer balancer = createBalancer(status);
      returnLeadership(balancer);
      shedLeadership(balancer);
    }
  }

  /** See {@link LeaderBalancer#isSuccessor}. */
  public boolean isSuccessor(RaftStatus status) {
    return createBalancer(status).isSuccessor(loop.nodeId());
  }

  /** Starts a handover if a voter is ready. Returns false if none is needed or none can succeed. */
  public boolean tryHandOver(RaftStatus status) {
    if (status.leaderNodeId() != loop.nodeId()) {
      return false;
    }
    List<Voter> successors = createBalancer(status).listSuccessors();
    successors.stream()
        .filter(Voter::isCaughtUp)
        .findFirst()
        .map(Voter::nodeId)
        .ifPresent(raft::transferLeadership);
    return !successors.isEmpty();
  }

  private void returnLeadership(LeaderBalancer balancer) {
    Voter target = balancer.findPreferredVoter(hasRoleMoves).orElse(null);
    if (target == null) {
      // A node that lags briefly under its first leaderships does not start all over.
      returnProgressMs = Math.max(0, returnProgressMs - POLL_INTERVAL_MS);
      return;
    }
    if (target.nodeId() != returnNodeId) {
      returnNodeId = target.nodeId();
      returnProgressMs = 0;
    }
    if (!health.isWarmingUp(returnNodeId)) {
      returnProgressMs += POLL_INTERVAL_MS;
    } else if (balancer.listSuccessors().size() > balancer.voters().size() / 2) {
      // Without a spare voter, a stall of the cold node would stop the shard.
      returnProgressMs += POLL_INTERVAL_MS / WARM_UP_SLOWDOWN;
    }
    if (isStartingUp() || returnProgressMs >= RETURN_DELAY_MS + returnOffsetMs) {
      returnProgressMs = 0;
      raft.transferLeadership(returnNodeId);
    }
  }

  private void shedLeadership(LeaderBalancer balancer) {
    balancer
        .findFasterVoter(isStalled(), health.getLinks().getMaxBaselineMs())
        .or(balancer::findRecoveredVoter)
        .filter(_ -> isStalled() || tryStartSheddingInterval())
        .ifPresent(target -> raft.transferLeadership(target.nodeId()));
  }

  private boolean tryStartSheddingInterval() {
    double severity = Math.max(1, latency.getMachineLatencyMs() / MILD_LATENCY_MS);
    long allowedMs = nextSheddingMs.get();
    return loop.nowMs() >= allowedMs
        && nextSheddingMs.compareAndSet(
            allowedMs, loop.nowMs() + (long) (MAX_SHEDDING_INTERVAL_MS / severity));
  }

  private boolean isStalled() {
    return latency.isSlow(loop.nodeId()) && latency.getMachineLatencyMs() >= STALLED_LATENCY_MS;
  }

  private LeaderBalancer createBalancer(RaftStatus status) {
    return new LeaderBalancer(
        describeVoter(status.leaderNodeId(), status),
        sortByPreference(status.voters()).stream()
            .map(nodeId -> describeVoter(nodeId, status))
            .toList());
  }

  private Voter describeVoter(int nodeId, RaftStatus status) {
    return new Voter(
        nodeId,
        zoneRanks.getOrDefault(nodeId, Integer.MAX_VALUE),
        health.getEligibility(nodeId),
        status.caughtUpNodeIds().contains(nodeId),
        latency.isSlow(nodeId),
        latency.hasBusyLoop(nodeId),
        nodeId == status.leaderNodeId() && nodeId == loop.nodeId()
            ? latency.getLoopLatencyMs(loop)
            : latency.getExpectedLatencyMs(nodeId),
        health.getCpuPercent(nodeId),
        health.countLeaderships(nodeId));
  }

  /** Voters that this node's metadata does not list yet come last. */
  private List<Integer> sortByPreference(List<Integer> voterIds) {
    return Stream.concat(leaderOrder.stream().filter(voterIds::contains), voterIds.stream())
        .distinct()
        .toList();
  }

  private boolean isStartingUp() {
    return loop.nowMs() - startMs < START_UP_MS && health.isWarmingUp(loop.nodeId());
  }
}
