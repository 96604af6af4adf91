package io.twofold.node.split;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorInheritance;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.node.expiry.ExpiryService;
import io.twofold.raft.RaftStatus;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.replication.LocalReplica;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.Seal;
import io.twofold.replication.external.FenceAccess;
import io.twofold.replication.external.InheritedFence;
import io.twofold.topology.Topology;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.split.SplitAttempt;
import io.twofold.topology.split.SplitTransitions;
import io.twofold.transaction.ParticipantStamp;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the logic of splits to a node's replicas and to their leaders. Thread-safe. */
public final class ShardSplitter {
  /** A shard is paused during several such intervals. */
  static final int POLL_INTERVAL_MS = 4;

  private static final Logger LOG = LoggerFactory.getLogger(ShardSplitter.class);

  private final Topology topology;
  private final ClusterContext context;
  private final Map<Role, FenceAccess> fencesByRole;
  private final Supplier<CompletableFuture<Long>> sharedBytesReader;
  private final Map<ShardId, LocalReplica> replicas = new ConcurrentHashMap<>();
  private final Map<ShardId, ChildReplica> children = new ConcurrentHashMap<>();

  public ShardSplitter(
      Topology topology,
      ClusterContext context,
      Map<Role, FenceAccess> fencesByRole,
      Supplier<CompletableFuture<Long>> sharedBytesReader) {
    this.sharedBytesReader = sharedBytesReader;
    this.fencesByRole = fencesByRole;
    this.topology = topology;
    this.context = context;
  }

  /** Called on the loop of each replica that starts or restarts, before it handles a message. */
  public void addReplica(LocalReplica replica) {
    ShardId shard = replica.getShard();
    replicas.put(shard, replica);
    replica.onStop(() -> replicas.remove(shard, replica));
    KeyOwnership ownership = new KeyOwnership(shard, context);
    replica.getForks().setKeyFilters(ownership::createFilter);
    new ParentReplica(
            replica,
            topology,
            children::get,
            new SplitSpace(sharedBytesReader, context.settings().get(LogSettings.DISK_RESERVE)),
            replicas::size)
        .start();
    if (context.foundingMap().isChild(shard)) {
      ChildReplica child = new ChildReplica(replica, topology);
      children.put(shard, child);
      replica.onStop(() -> children.remove(shard, child));
      child.start();
    }
  }

  /**
   * Returns a service that starts {@code service} once the node has the shard's slot range (R63).
   */
  public LeaderService guardService(LeaderService service) {
    return store ->
        store.get(
            Seal.createKey(),
            value -> {
              Seal seal = value == null ? null : Seal.decode(value);
              new SplitDriver(store, getReplica(store), topology, context, seal).start();
              startOnceDecided(store, seal, service);
            });
  }

  private void startOnceDecided(ReplicatedStore store, @Nullable Seal seal, LeaderService service) {
    ClusterMetadata metadata = topology.getMetadata();
    // A salvaged cluster decides no split, and its cuts check that all shards have one catalog.
    boolean isDecided =
        seal == null
            || topology.getEpoch().isSalvaged()
            || (metadata.version() >= seal.attemptId()
                && !metadata.state().splits().isUndecided(seal.attemptId()));
    if (!isDecided || !metadata.placement().containsKey(store.shard())) {
      store.loop().schedule(POLL_INTERVAL_MS, () -> startOnceDecided(store, seal, service));
      return;
    }
    store
        .getDependencies()
        .recordCatalogVersion(context.getShardMap().getRangeVersion(store.shard()));
    Runnable starter =
        () -> {
          service.start(store);
          new ForeignKeyCleaner(store, getReplica(store).getForks(), topology, context).start();
          finishOnceInherited(store);
        };
    if (seal == null || seal.parent().equals(store.shard())) {
      starter.run();
    } else {
      adaptInheritedState(store, seal.parent(), () -> store.loop().execute(starter));
    }
  }

  /** The seal is deleted last, so that the next leader repeats an interrupted call (R67). */
  private void adaptInheritedState(ReplicatedStore store, ShardId parent, Runnable onDurable) {
    Runnable onWritten =
        () -> {
          LOG.info("{} has the state of its parent {}", store.shard(), parent);
          ExpiryService.resetInheritedCounts(
              store,
              () -> {
                store.delete(Seal.createKey());
                store.whenDurable(onDurable);
              });
        };
    FenceAccess fences = fencesByRole.get(parent.role());
    if (parent.role() == Role.COORDINATOR) {
      CoordinatorInheritance.deleteParentRecords(store, onWritten);
    } else {
      ParticipantStamp.inheritStamp(
          store,
          parent,
          fences == null
              ? onWritten
              : () -> InheritedFence.logInChild(store, parent, fences, onWritten));
    }
  }

  private void finishOnceInherited(ReplicatedStore store) {
    SplitAttempt attempt = topology.getMetadata().state().splits().attempt();
    if (attempt == null
        || !attempt.child().equals(store.shard())
        || topology.getEpoch().isSalvaged()) {
      return;
    }
    RaftStatus status = getReplica(store).getRaftStatus();
    CompletableFuture<?> update =
        status.caughtUpNodeIds().containsAll(status.voters())
            ? topology.updateMetadata(metadata -> SplitTransitions.finishAttempt(metadata, attempt))
            : CompletableFuture.allOf();
    var _ =
        update.whenCompleteAsync(
            (_, _) ->
                store.loop().schedule(Heartbeat.INTERVAL_MS, () -> finishOnceInherited(store)),
            store.loop());
  }

  private LocalReplica getReplica(ReplicatedStore store) {
    return requireNonNull(replicas.get(store.shard()));
  }
}
