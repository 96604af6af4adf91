package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.KnownPlacement;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.ClusterMetadata;
import io.twofold.topology.ShardPlacement;
import io.twofold.topology.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Steers one replica's Raft group toward the placement while the replica leads, and reports what
 * keeps the group from full strength. Its methods queue their work on the replica's loop.
 */
final class ReplicaAgent {
  private static final int POLL_INTERVAL_MS = 100;

  /** For how long the preferred leader must have kept up before it gets the leadership back. */
  private static final int RETURN_DELAY_POLLS = 20;

  /** A node's leaderships return one by one, because a new JVM runs leader code interpreted. */
  private static final int RETURN_SPACING_POLLS = 5;

  /** How much slower the spacing elapses while the node's JIT compiler is busy. */
  private static final int WARM_UP_SLOWDOWN = 8;

  /** For how long at most a move waits for the JIT compilers of its new nodes. */
  private static final int MAX_WARM_UP_POLLS = 100;

  private static final int HANDOVER_POLL_INTERVAL_MS = 10;
  private static final int MIN_TAKEOVER_INTERVAL_MS = 2_000;

  private final ShardId shard;
  private final EventLoop loop;
  private final Topology topology;
  private @Nullable RaftGroup raft;
  private Cancellable timer = () -> {};
  private int preferredNodeId;
  private double preferredReadyPolls;
  private long metadataVersion = -1;
  private List<Integer> leaderOrder = List.of();
  private int returnRank;
  private boolean hasRoleMoves;
  private long nextTakeoverMs = Long.MIN_VALUE;
  private int warmUpPolls;
  private boolean reportingMove;

  ReplicaAgent(ShardId shard, EventLoop loop, Topology topology) {
    this.shard = shard;
    this.loop = loop;
    this.topology = topology;
  }

  /** Begins to steer a group that has just started. Called on the replica's loop. */
  void attach(RaftGroup group) {
    raft = group;
    timer.cancel();
    timer = loop.scheduleRepeating(POLL_INTERVAL_MS, this::poll);
  }

  void stop() {
    loop.execute(
        () -> {
          timer.cancel();
          topology.setWarning(shard, null);
        });
  }

  void vouchForDisk() {
    loop.execute(
        () -> {
          if (raft != null) {
            raft.vouchForDisk();
          }
        });
  }

  /** Completes once the replica does not lead, or no other voter can take over. */
  CompletableFuture<?> handOverLeadership() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> continueHandover(done));
    return done;
  }

  private void continueHandover(CompletableFuture<Boolean> done) {
    RaftStatus status = raft == null ? null : raft.getStatus();
    if (status == null
        || status.leaderNodeId() != loop.nodeId()
        || listOtherVoters(status).stream().noneMatch(topology::canLead)) {
      done.complete(true);
      return;
    }
    transferToAnyReadyVoter(status);
    loop.schedule(HANDOVER_POLL_INTERVAL_MS, () -> continueHandover(done));
  }

  private void transferToAnyReadyVoter(RaftStatus status) {
    listOtherVoters(status).stream()
        .filter(nodeId -> isReadyToLead(nodeId, status))
        .findFirst()
        .ifPresent(getRaft()::transferLeadership);
  }

  /** Lists the candidates for a handover, rotated by shard so that they share the load. */
  private List<Integer> listOtherVoters(RaftStatus status) {
    List<Integer> nodeIds = new ArrayList<>(status.voters());
    nodeIds.remove(Integer.valueOf(loop.nodeId()));
    Collections.rotate(nodeIds, shard.index());
    return nodeIds;
  }

  private void poll() {
    ClusterMetadata metadata = topology.getMetadata();
    ShardPlacement placement = metadata.getPlacement(shard);
    if (metadata.version() != metadataVersion) {
      metadataVersion = metadata.version();
      leaderOrder = metadata.listLeadersByPreference(shard);
      returnRank = metadata.countEarlierShardsOfPreferredLeader(shard);
      hasRoleMoves = metadata.hasMoves(shard.role());
    }
    getRaft()
        .updatePlacement(new KnownPlacement(metadataVersion, leaderOrder, placement.getHolders()));
    RaftStatus status = getRaft().getStatus();
    getRaft().setCampaignDeferred(hasBetterCandidate(status));
    if (status.leaderNodeId() != loop.nodeId()) {
      preferredReadyPolls = 0;
      takeOverFromImpairedLeader(status);
      topology.setWarning(shard, status.stallReason());
      return;
    }
    topology.setWarning(shard, describeLaggingVoters(status));
    if (topology.isShortOfSpace() || topology.getLinks().isCutOff()) {
      // This leader fails transactions that another voter could serve.
      transferToAnyReadyVoter(status);
    }

    if (placement.move() != null) {
      advanceMove(placement.move(), status);
    } else {
      warmUpPolls = 0;
      returnLeadership(status);
    }
  }

  private boolean hasBetterCandidate(RaftStatus status) {
    return listOtherVoters(status).stream()
        .anyMatch(nodeId -> rateCandidate(nodeId) > rateCandidate(loop.nodeId()));
  }

  /** A node that has just started would run the leader's code interpreted. */
  private int rateCandidate(int nodeId) {
    boolean isCold = topology.isWarmingUp(nodeId) && topology.countLeaderships(nodeId) == 0;
    return !topology.canLead(nodeId) ? 0 : isCold ? 1 : 2;
  }

  /**
   * The first successor takes over, provided that the leader is the only voter with a fault. After
   * a second fault, a slow leader is more likely overloaded, and its load would overwhelm the
   * successor too.
   */
  private void takeOverFromImpairedLeader(RaftStatus status) {
    if (!topology.getLinks().isImpaired(status.leaderNodeId()) || loop.nowMs() < nextTakeoverMs) {
      return;
    }
    List<Integer> successors =
        leaderOrder.stream().filter(nodeId -> nodeId != status.leaderNodeId()).toList();
    if (successors.size() > 1
        && successors.getFirst() == loop.nodeId()
        && successors.stream().allMatch(topology::canLead)) {
      nextTakeoverMs = loop.nowMs() + MIN_TAKEOVER_INTERVAL_MS;
      getRaft().takeOverLeadership();
    }
  }

  private void advanceMove(ShardPlacement.Move move, RaftStatus status) {
    if (status.membershipVersion() < move.version()) {
      if (warmUpPolls < MAX_WARM_UP_POLLS && shouldWaitForWarmUp(move, status)) {
        warmUpPolls++;
        getRaft().addLearners(move.version(), move.voters());
      } else {
        getRaft().changeMembership(move.version(), move.voters());
      }
    } else if (!reportingMove) {
      reportingMove = true;
      topology
          .updateMetadata(
              metadata ->
                  metadata.withPlacement(
                      shard, placement -> placement.completeMove(move.version())))
          .whenComplete((_, _) -> loop.execute(() -> reportingMove = false));
    }
  }

  /** Interpreted code would slow the shard down. A shard that lacks a replica does not wait. */
  private boolean shouldWaitForWarmUp(ShardPlacement.Move move, RaftStatus status) {
    return status.voters().stream().allMatch(topology::isReachable)
        && move.voters().stream()
            .anyMatch(nodeId -> !status.voters().contains(nodeId) && topology.isWarmingUp(nodeId));
  }

  /** Hands over to the most preferred node that is ready, once it has been for long enough. */
  private void returnLeadership(RaftStatus status) {
    int nodeId =
        leaderOrder.stream()
            .filter(candidate -> candidate == loop.nodeId() || isReadyToLead(candidate, status))
            .findFirst()
            .orElse(loop.nodeId());
    if (nodeId != preferredNodeId || nodeId == loop.nodeId()) {
      preferredNodeId = nodeId;
      preferredReadyPolls = 0;
      return;
    }
    boolean isSlowed = preferredReadyPolls >= RETURN_DELAY_POLLS && topology.isWarmingUp(nodeId);
    preferredReadyPolls += isSlowed ? 1.0 / WARM_UP_SLOWDOWN : 1;
    if (preferredReadyPolls >= RETURN_DELAY_POLLS + RETURN_SPACING_POLLS * returnRank
        && !wouldOverload(nodeId)) {
      preferredReadyPolls = 0;
      getRaft().transferLeadership(nodeId);
    }
  }

  /**
   * The plan is balanced only once its moves are done. Until then a node leads its old shards too.
   */
  private boolean wouldOverload(int nodeId) {
    return hasRoleMoves
        && topology.countLeaderships(nodeId) >= topology.countLeaderships(loop.nodeId());
  }

  private boolean isReadyToLead(int nodeId, RaftStatus status) {
    return status.caughtUpNodeIds().contains(nodeId) && topology.canLead(nodeId);
  }

  private static @Nullable String describeLaggingVoters(RaftStatus status) {
    if (status.caughtUpNodeIds().containsAll(status.voters())) {
      return null;
    }
    List<Integer> lagging = new ArrayList<>(status.voters());
    lagging.removeAll(status.caughtUpNodeIds());
    return "the replicas on nodes " + lagging + " are behind or unreachable";
  }

  private RaftGroup getRaft() {
    return requireNonNull(raft);
  }
}
