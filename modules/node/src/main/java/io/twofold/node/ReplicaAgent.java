package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.driver.ArchiveDriver;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.document.store.DocumentFormat;
import io.twofold.model.ShardId;
import io.twofold.node.leadership.LeadershipPolicy;
import io.twofold.raft.KnownPlacement;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.replication.ReplicaHost;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.state.WarmKeyspaces;
import io.twofold.topology.Topology;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.placement.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Steers one replica's Raft group toward the placement while the replica leads, and reports what
 * keeps the group from full strength. Its methods queue their work on the replica's loop.
 */
final class ReplicaAgent {
  /** For how long at most a move waits for the JIT compilers of its new nodes. */
  private static final int MAX_WARM_UP_POLLS = 100;

  /** For how long a shard may need a full node before it is full. A shorter lag is ordinary. */
  private static final int MAX_FULL_QUORUM_POLLS = 10;

  private static final int HANDOVER_POLL_INTERVAL_MS = 10;

  private static final WarmKeyspaces ROW_KEYSPACES =
      new WarmKeyspaces(List.of(RowKeys.ROW_KEYSPACE), List.of(RowKeys.ROW_KEYSPACE));
  private static final WarmKeyspaces DOCUMENT_KEYSPACES =
      new WarmKeyspaces(
          List.of(DocumentFormat.HEAD_KEYSPACE, DocumentFormat.BODY_KEYSPACE),
          List.of(DocumentFormat.HEAD_KEYSPACE));
  private static final WarmKeyspaces COORDINATOR_KEYSPACES =
      new WarmKeyspaces(List.of(), List.of(CoordinatorKeys.PERMANENT_OUTCOME));

  private final ShardId shard;
  private final EventLoop loop;
  private final Topology topology;
  private final AtomicLong nextSheddingMs;
  private final ReplicaHost host;

  private @Nullable RaftGroup raft;
  private @Nullable LeadershipPolicy policy;
  private Cancellable timer = () -> {};
  private long metadataVersion = -1;
  private int warmUpPolls;
  private long archivePolls;
  private long fullQuorumPolls;
  private boolean reportingMove;

  ReplicaAgent(
      ShardId shard,
      EventLoop loop,
      Topology topology,
      AtomicLong nextSheddingMs,
      ReplicaHost host) {
    this.host = host;
    this.nextSheddingMs = nextSheddingMs;
    this.shard = shard;
    this.loop = loop;
    this.topology = topology;
  }

  /** Begins to steer a group that has just started. Called on the replica's loop. */
  void attach(RaftGroup group) {
    raft = group;
    policy = new LeadershipPolicy(shard, loop, topology.getHealth(), group, nextSheddingMs);
    metadataVersion = -1;
    timer.cancel();
    timer = loop.scheduleRepeating(LeadershipPolicy.POLL_INTERVAL_MS, this::poll);
  }

  void onRestartEpochAdopted() {
    loop.execute(
        () -> {
          if (raft != null) {
            raft.onEpochAdopted();
          }
        });
  }

  void stop() {
    loop.execute(
        () -> {
          timer.cancel();
          topology.getHealth().setWarning(shard, null);
        });
  }

  /** Completes once the replica does not lead, or no other voter can take over. */
  CompletableFuture<?> handOverLeadership() {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> continueHandover(done));
    return done;
  }

  private void continueHandover(CompletableFuture<Boolean> done) {
    if (policy != null && policy.tryHandOver(getRaft().getStatus())) {
      loop.schedule(HANDOVER_POLL_INTERVAL_MS, () -> continueHandover(done));
    } else {
      done.complete(true);
    }
  }

  private void poll() {
    String stopReason = topology.getBootstrap().findStopReason();
    if (stopReason != null) {
      getRaft().close();
      topology.getHealth().setWarning(shard, "stopped: " + stopReason);
      return;
    }
    if (topology.getEpoch().isSalvaged()) {
      topology
          .getHealth()
          .setWarning(
              shard,
              topology.getEpoch().isSalvageSource(shard, loop.nodeId())
                  ? getRaft().getStatus().stallReason()
                  : null);
      return;
    }
    ClusterMetadata metadata = topology.getMetadata();
    if (!metadata.placement().containsKey(shard)) {
      // The shard is the child of an undecided split.
      return;
    }
    ShardPlacement placement = metadata.getPlacement(shard);
    if (metadata.version() != metadataVersion) {
      metadataVersion = metadata.version();
      requireNonNull(policy).onMetadata(metadata);
      getRaft()
          .updatePlacement(
              new KnownPlacement(
                  metadataVersion,
                  metadata.listLeadersByPreference(shard),
                  placement.getHolders()));
    }
    RaftStatus status = getRaft().getStatus();
    boolean leads = status.leaderNodeId() == loop.nodeId();
    String warning = leads ? describeLaggingVoters(status) : describeStall(status);
    topology.getHealth().setWarning(shard, warning == null ? findNodeWarning() : warning);
    fullQuorumPolls = leads && needsFullNode(status) ? fullQuorumPolls + 1 : 0;
    topology.getHealth().setNeedsFullNode(shard, fullQuorumPolls > MAX_FULL_QUORUM_POLLS);
    requireNonNull(policy).poll(status, placement.move() != null);
    host.pollWarmth(shard, leads || policy.isSuccessor(status) ? getWarmKeyspaces() : null);
    if (placement.move() == null) {
      warmUpPolls = 0;
      archivePolls = 0;
    } else if (leads) {
      advanceMove(placement.move(), placement.replicas().size(), status);
    }
  }

  private WarmKeyspaces getWarmKeyspaces() {
    return switch (shard.role()) {
      case ROW -> ROW_KEYSPACES;
      case DOCUMENT -> DOCUMENT_KEYSPACES;
      case COORDINATOR -> COORDINATOR_KEYSPACES;
      case METADATA -> WarmKeyspaces.NONE;
    };
  }

  private @Nullable String describeStall(RaftStatus status) {
    return status.stallReason() != null && host.hasSnapshotLackedSpace(shard)
        ? Heartbeat.Warning.NO_SPACE_FOR_COPY
        : status.stallReason();
  }

  private @Nullable String findNodeWarning() {
    return host.hasDamagedLog()
        ? "replacing a damaged segment of the write-ahead log"
        : topology.getBootstrap().findCopySuspicion();
  }

  private boolean needsFullNode(RaftStatus status) {
    return status.voters().stream().anyMatch(topology.getHealth()::isFull)
        && status.voters().stream()
                .filter(
                    nodeId ->
                        status.caughtUpNodeIds().contains(nodeId)
                            && !topology.getHealth().isFull(nodeId))
                .count()
            <= status.voters().size() / 2;
  }

  private void advanceMove(ShardPlacement.Move move, int oldVoterCount, RaftStatus status) {
    // A second old disk is tolerable only once the third of the old voters knows of the new ones.
    boolean isGrowthUnconfirmed =
        move.voters().size() > oldVoterCount
            && !status.caughtUpNodeIds().containsAll(move.voters());
    if (status.membershipVersion() < move.version()) {
      if (warmUpPolls < MAX_WARM_UP_POLLS && shouldWaitForWarmUp(move, status)) {
        warmUpPolls++;
        getRaft().addLearners(move.version(), move.voters());
      } else {
        getRaft().changeMembership(move.version(), move.voters());
      }
    } else if (!reportingMove && !isGrowthUnconfirmed && !shouldWaitForArchive(move)) {
      reportingMove = true;
      topology
          .updateMetadata(
              metadata ->
                  metadata.withPlacement(
                      shard, placement -> placement.completeMove(move.version())))
          .whenComplete((_, _) -> loop.execute(() -> reportingMove = false));
    }
  }

  /**
   * New replicas lack the log before their snapshot. If no old one stays, the archive gets two
   * points' time to take that from them (B6).
   */
  private boolean shouldWaitForArchive(ShardPlacement.Move move) {
    ClusterMetadata metadata = topology.getMetadata();
    return !shard.equals(ShardId.METADATA)
        && ArchiveConfig.findRunningTarget(metadata) != null
        && Collections.disjoint(metadata.getReplicas(shard), move.voters())
        && archivePolls++ * LeadershipPolicy.POLL_INTERVAL_MS
            < 2L * loop.getLimit(ArchiveDriver.POINT_INTERVAL_MS);
  }

  /** Interpreted code would slow the shard down. A shard that lacks a replica does not wait. */
  private boolean shouldWaitForWarmUp(ShardPlacement.Move move, RaftStatus status) {
    return status.voters().stream().allMatch(topology.getHealth()::isReachable)
        && move.voters().stream()
            .anyMatch(
                nodeId ->
                    !status.voters().contains(nodeId) && topology.getHealth().isWarmingUp(nodeId));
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
