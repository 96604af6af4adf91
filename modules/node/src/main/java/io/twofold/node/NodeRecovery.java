package io.twofold.node;

import io.twofold.archive.ClusterArchive;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicaContents;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.FenceAccess;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.MetadataService;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a recovery to this node's replicas and external databases (R40). */
record NodeRecovery(
    int nodeId, LocalReplicas replicas, Map<Role, FenceAccess> fencesByRole, ClusterArchive archive)
    implements RecoverableReplicas {
  private static final byte[] DEPENDENCIES_KEY = {Dependencies.KEYSPACE};
  private static final int FENCE_RETRY_DELAY_MS = 500;

  @Override
  public void setSuspended(boolean isSuspended) {
    replicas.setSuspended(isSuspended);
  }

  @Override
  public void onRestartEpochAdopted() {
    replicas.onRestartEpochAdopted();
  }

  @Override
  public CompletableFuture<List<ReplicaReport>> describeReplicas() {
    List<CompletableFuture<Optional<ReplicaReport>>> reports =
        replicas.listShards().stream()
            .map(
                shard ->
                    replicas
                        .readContents(shard, listKeys(shard))
                        .thenApply(
                            contents -> contents.map(present -> createReport(shard, present))))
            .toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reports.stream().flatMap(report -> report.join().stream()).toList());
  }

  @Override
  public CompletableFuture<Long> readDatabaseFence(ShardId shard) {
    FenceAccess fences = fencesByRole.get(shard.role());
    return fences == null ? CompletableFuture.completedFuture(0L) : fences.readFence(shard);
  }

  @Override
  public CompletableFuture<Dependencies> readArchivedPositions() {
    return archive.readLatestPositions();
  }

  /** Starts the service of a salvaged shard, once its log accepts the state of its database. */
  void startSalvagedShard(ReplicatedStore store, LeaderService service) {
    FenceAccess fences = fencesByRole.get(store.shard().role());
    if (fences == null) {
      service.start(store);
      return;
    }
    CompletableFuture<Long> fence = fences.readFence(store.shard());
    Consumer<byte @Nullable []> onLoggedRange =
        logged -> {
          if (fence.isCompletedExceptionally()) {
            store.loop().schedule(FENCE_RETRY_DELAY_MS, () -> startSalvagedShard(store, service));
            return;
          }
          if (fence.join() > (logged == null ? 0 : fences.decodeMaxFence(logged))) {
            fences.adoptFence(store, fence.join());
          }
          store.whenDurable(() -> service.start(store));
        };
    var _ =
        fence.whenComplete(
            (_, _) -> store.loop().execute(() -> store.get(fences.getLogKey(), onLoggedRange)));
  }

  private List<byte[]> listKeys(ShardId shard) {
    FenceAccess fences = fencesByRole.get(shard.role());
    if (fences != null) {
      return List.of(DEPENDENCIES_KEY, fences.getLogKey());
    }
    return shard.equals(ShardId.METADATA)
        ? List.of(DEPENDENCIES_KEY, new byte[] {MetadataService.KEY})
        : List.of(DEPENDENCIES_KEY);
  }

  private ReplicaReport createReport(ShardId shard, ReplicaContents contents) {
    FenceAccess fences = fencesByRole.get(shard.role());
    byte[] state = contents.values().getLast();
    long stateVersion = fences == null ? 0 : fences.decodeMaxFence(state);
    long catalogVersion = 0;
    if (shard.equals(ShardId.METADATA) && state.length > 0) {
      ClusterMetadata metadata = ClusterMetadata.decode(new ByteReader(state));
      stateVersion = metadata.version();
      catalogVersion = metadata.catalog().version();
    }
    byte[] dependencies =
        new ByteWriter()
            .writeRaw(contents.values().getFirst())
            .writeRaw(contents.leaderDependencies())
            .toByteArray();
    return new ReplicaReport(
        shard,
        nodeId,
        contents.log(),
        dependencies,
        stateVersion,
        catalogVersion,
        contents.committed());
  }
}
