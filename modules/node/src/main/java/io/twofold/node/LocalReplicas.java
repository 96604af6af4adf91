package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.node.leadership.LoopAssignment;
import io.twofold.raft.LogPosition;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicaContents;
import io.twofold.replication.ReplicaHost;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.Topology;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.recovery.Epoch;
import io.twofold.topology.split.SplitAttempt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and deletes this node's replicas as the placement changes. Runs on the first loop.
 *
 * <p>After a start the node's copy of the metadata may be as old as its disk. Until it is known to
 * be current, the node runs only the replicas that it finds on disk: it must neither delete a voter
 * nor bootstrap a second copy of a shard that has moved away. The metadata shard may need this node
 * before it can be read, so {@code ReplicaBootstrap} decides about its replica.
 *
 * <p>A replica that has moved away runs until its views are closed. Raft has removed it, so it is
 * in the same state as on a node that has not learned of the move yet.
 *
 * <p>During a recovery and after a salvage, the placement creates and deletes no replica.
 */
final class LocalReplicas implements Topology.Listener {
  private static final Logger logger = LoggerFactory.getLogger(LocalReplicas.class);
  private static final int DELETION_RETRY_DELAY_MS = 250;
  private static final int LOG_REPAIR_POLL_INTERVAL_MS = 250;

  private final NodeRuntime runtime;
  private final ReplicaHost host;
  private final Topology topology;
  private final BiFunction<ShardId, EventLoop, LeaderService> services;
  private final Predicate<ShardId> hasOpenViews;
  private final LoopAssignment loopAssignment;
  private final Set<ShardId> shardsOnDisk;
  private final AtomicLong nextSheddingMs = new AtomicLong(Long.MIN_VALUE);
  private final Map<ShardId, ReplicaAgent> agents = new TreeMap<>();

  /** A shard keeps its loop, so that its deletion and its next start run in order. */
  private final Map<ShardId, EventLoop> loopsByShard = new HashMap<>();

  /** The attempt for which each running child of an undecided split was started. */
  private final Map<ShardId, Long> attemptIdsByChild = new HashMap<>();

  private boolean isSuspended;

  private boolean isDeletionRetryScheduled;
  private boolean hasResumedLogRepair;

  LocalReplicas(
      NodeRuntime runtime,
      ReplicaHost host,
      Topology topology,
      BiFunction<ShardId, EventLoop, LeaderService> services,
      Predicate<ShardId> hasOpenViews) {
    this.runtime = runtime;
    this.loopAssignment = new LoopAssignment(runtime);
    this.host = host;
    this.topology = topology;
    this.services = services;
    this.hasOpenViews = hasOpenViews;
    this.shardsOnDisk = new HashSet<>(host.listReplicas());
  }

  @Override
  public void onMetadata(ClusterMetadata metadata, boolean current) {
    for (ShardId shard : LoopAssignment.listShardsByWeight(metadata)) {
      boolean placed = metadata.getPlacement(shard).getHolders().contains(runtime.nodeId());
      if (isSuspended || topology.getEpoch().isSalvaged()) {
        if (shardsOnDisk.contains(shard)
            || (placed && hasUnlistedCheckpoint(shard))
            || replacesLostShard(shard)) {
          startReplica(shard, metadata);
        }
      } else if (current && !placed && mayDelete(shard)) {
        deleteReplica(shard, metadata);
      } else if (shardsOnDisk.contains(shard) || (placed && mayCreate(shard, current))) {
        startReplica(shard, metadata);
      }
    }

    boolean mayChange = current && !isSuspended && !topology.getEpoch().isSalvaged();
    updateUndecidedChildren(metadata, mayChange);
    if (mayChange && host.getLogRepair().isInProgress() && !hasResumedLogRepair) {
      hasResumedLogRepair = true;
      deleteUnlistedCheckpoints(metadata);
      pollLogRepair();
    }
  }

  /**
   * Runs the child of an undecided split, and deletes those of abandoned attempts, which have never
   * voted or stored an entry (R61).
   */
  private void updateUndecidedChildren(ClusterMetadata metadata, boolean mayChange) {
    Optional<SplitAttempt> undecided =
        metadata
            .state()
            .splits()
            .findUndecided()
            .filter(attempt -> attempt.voters().contains(runtime.nodeId()));
    for (ShardId shard : new TreeSet<>(shardsOnDisk)) {
      boolean isNeeded =
          metadata.placement().containsKey(shard)
              || undecided
                  .filter(
                      attempt ->
                          attempt.child().equals(shard)
                              && attemptIdsByChild.getOrDefault(shard, attempt.id())
                                  == attempt.id())
                  .isPresent();
      if (mayChange && !isNeeded) {
        deleteReplica(shard, metadata);
        attemptIdsByChild.remove(shard);
      }
    }
    undecided
        .filter(
            attempt ->
                shardsOnDisk.contains(attempt.child()) || mayCreate(attempt.child(), mayChange))
        .ifPresent(
            attempt -> {
              attemptIdsByChild.putIfAbsent(attempt.child(), attempt.id());
              startReplica(attempt.child(), metadata);
            });
  }

  /** The child of an attempt that was abandoned since {@code placedIds} has no newer voters. */
  private List<Integer> listInitialVoters(ShardId shard, List<Integer> placedIds) {
    if (topology.getEpoch().isSalvaged()) {
      return List.of(runtime.nodeId());
    }
    List<Integer> newest = topology.getMetadata().getReplicas(shard);
    return newest.isEmpty() ? placedIds : newest;
  }

  /** See {@link io.twofold.topology.recovery.RecoverableReplicas#setSuspended}. */
  void setSuspended(boolean suspends) {
    isSuspended = suspends;
    for (ShardId shard : agents.keySet()) {
      boolean suspendsShard = shouldSuspend(shard);
      requireNonNull(loopsByShard.get(shard))
          .execute(() -> host.setSuspended(shard, suspendsShard));
    }
    onMetadata(topology.getMetadata(), topology.isMetadataCurrent());
  }

  void onRestartEpochAdopted() {
    agents.values().forEach(ReplicaAgent::onRestartEpochAdopted);
  }

  List<ShardId> listShards() {
    return List.copyOf(agents.keySet());
  }

  /** See {@link ReplicaHost#readContents}. */
  CompletableFuture<Optional<ReplicaContents>> readContents(ShardId shard, List<byte[]> keys) {
    return CompletableFuture.completedFuture(keys)
        .thenComposeAsync(
            _ -> host.readContents(shard, keys), requireNonNull(loopsByShard.get(shard)));
  }

  /**
   * Returns whether only a checkpoint is left of a replica, as after the repair or loss of the log.
   * The metadata shard is salvaged from the nodes' copies, and has its own rules for new replicas.
   */
  private boolean hasUnlistedCheckpoint(ShardId shard) {
    return shard.role() != Role.METADATA && host.hadDatabaseAtStart(shard);
  }

  private boolean shouldSuspend(ShardId shard) {
    Epoch epoch = topology.getEpoch();
    return isSuspended || (epoch.isSalvaged() && !epoch.isSalvageSource(shard, runtime.nodeId()));
  }

  /**
   * Returns whether this node stands in, with an empty replica, for a shard of which nothing
   * survived.
   */
  private boolean replacesLostShard(ShardId shard) {
    Epoch epoch = topology.getEpoch();
    return !shouldSuspend(shard)
        && epoch.isSalvaged()
        && epoch.getFloor(shard).equals(LogPosition.ORIGIN);
  }

  @Override
  public boolean hasMetadataReplica() {
    return shardsOnDisk.contains(ShardId.METADATA);
  }

  /** Completes once no replica leads that has a successor. */
  CompletableFuture<?> handOverLeadership() {
    return CompletableFuture.allOf(
        agents.values().stream()
            .map(ReplicaAgent::handOverLeadership)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A restart with an older copy of the metadata would take that copy's voters for a new group. */
  private boolean mayCreate(ShardId shard, boolean current) {
    return topology.isMetadataStored()
        && (shard.role() == Role.METADATA
            ? topology.getBootstrap().mayCreateMetadataReplica()
            : current);
  }

  /** A restart with an older copy of the metadata would report that copy to a peer's survey. */
  private boolean mayDelete(ShardId shard) {
    return shard.role() != Role.METADATA || topology.isMetadataStored();
  }

  private void startReplica(ShardId shard, ClusterMetadata metadata) {
    if (!agents.containsKey(shard)) {
      EventLoop loop = getLoop(shard, metadata);
      shardsOnDisk.add(shard);
      ReplicaAgent agent = new ReplicaAgent(shard, loop, topology, nextSheddingMs, host);
      agents.put(shard, agent);
      boolean suspendsShard = shouldSuspend(shard);
      // The replica must not retain the whole metadata, which grows with the shards.
      List<Integer> placedIds = metadata.getReplicas(shard);
      loop.execute(
          () -> {
            host.startReplica(
                shard,
                loop,
                () -> listInitialVoters(shard, placedIds),
                hasCheckpoint -> topology.getBootstrap().mayFound(shard, hasCheckpoint),
                topology.getBootstrap().createRollbackCheck(shard),
                services.apply(shard, loop),
                agent::attach);
            host.setSuspended(shard, suspendsShard);
          });
    }
  }

  private void deleteReplica(ShardId shard, ClusterMetadata metadata) {
    if (hasOpenViews.test(shard)) {
      scheduleDeletionRetry();
    } else if (shardsOnDisk.remove(shard)) {
      logger.info("deleting the replica of {}, which is no longer placed on this node", shard);
      runtime.meters().counter("twofold.replicas.deleted").increment();
      ReplicaAgent agent = agents.remove(shard);
      EventLoop loop = getLoop(shard, metadata);
      loop.execute(() -> host.removeReplica(shard, loop));
      if (agent != null) {
        agent.stop();
      }
    }
  }

  /** Only the replaced log listed the shards that moved away while this node was down. */
  private void deleteUnlistedCheckpoints(ClusterMetadata metadata) {
    for (ShardId shard : metadata.placement().keySet()) {
      if (metadata.hasMovedFrom(shard, runtime.nodeId()) && !loopsByShard.containsKey(shard)) {
        EventLoop loop = getLoop(shard, metadata);
        loop.execute(() -> host.removeReplica(shard, loop));
      }
    }
  }

  private void pollLogRepair() {
    ClusterMetadata metadata = topology.getMetadata();
    if (topology.getEpoch().isSalvaged()) {
      return;
    }
    if (metadata.placement().keySet().stream()
        .allMatch(
            shard -> host.hasRecovered(shard) || metadata.hasMovedFrom(shard, runtime.nodeId()))) {
      host.getLogRepair().finish();
    } else {
      runtime.loops().getFirst().schedule(LOG_REPAIR_POLL_INTERVAL_MS, this::pollLogRepair);
    }
  }

  /** The retry uses the newest metadata, which may place the replica on this node again. */
  private void scheduleDeletionRetry() {
    if (!isDeletionRetryScheduled) {
      isDeletionRetryScheduled = true;
      EventLoop firstLoop = runtime.loops().getFirst();
      firstLoop.schedule(
          DELETION_RETRY_DELAY_MS,
          () -> {
            isDeletionRetryScheduled = false;
            onMetadata(topology.getMetadata(), true);
          });
    }
  }

  private EventLoop getLoop(ShardId shard, ClusterMetadata metadata) {
    return loopsByShard.computeIfAbsent(shard, _ -> loopAssignment.assignLoop(shard, metadata));
  }
}
