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

  private static final int HANDOVER_POLL_INTERVAL_MS = 10;

  private final ShardId shard;
  private final EventLoop loop;
  private final Topology topology;
  private @Nullable RaftGroup raft;
  private Cancellable timer = () -> {};
  private int preferredReadyPolls;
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
    getRaft()
        .updatePlacement(
            new KnownPlacement(metadata.version(), placement.replicas(), placement.getHolders()));
    RaftStatus status = getRaft().getStatus();
    if (status.leaderNodeId() != loop.nodeId()) {
      preferredReadyPolls = 0;

      topology.setWarning(shard, status.stallReason());
      return;
    }
    topology.setWarning(shard, describeLaggingVoters(status));
    if (topology.isShortOfSpace()) {
      // This leader refuses all writes, which a quorum of the other voters could accept.
      transferToAnyReadyVoter(status);
    }

    if (placement.move() != null) {
      advanceMove(placement.move(), status);
    } else {
      returnLeadership(placement.replicas().getFirst(), status);
    }
  }

  private void advanceMove(ShardPlacement.Move move, RaftStatus status) {
    if (status.membershipVersion() < move.version()) {
      getRaft().changeMembership(move.version(), move.voters());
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

  private void returnLeadership(int preferredNodeId, RaftStatus status) {
    if (preferredNodeId == loop.nodeId() || !isReadyToLead(preferredNodeId, status)) {
      preferredReadyPolls = 0;
    } else if (++preferredReadyPolls
        >= RETURN_DELAY_POLLS
            + RETURN_SPACING_POLLS * countEarlierShardsPreferring(preferredNodeId)) {
      preferredReadyPolls = 0;
      getRaft().transferLeadership(preferredNodeId);
    }
  }

  private long countEarlierShardsPreferring(int nodeId) {
    return topology.getMetadata().placement().headMap(shard).entrySet().stream()
        .filter(entry -> entry.getKey().role() == shard.role())
        .filter(entry -> entry.getValue().replicas().getFirst() == nodeId)
        .count();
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
