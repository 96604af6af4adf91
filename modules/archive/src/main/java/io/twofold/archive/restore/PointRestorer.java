package io.twofold.archive.restore;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.ClusterArchive;
import io.twofold.archive.format.ArchiveHeader;
import io.twofold.archive.format.RestorePoint;
import io.twofold.backup.BackupException;
import io.twofold.backup.NodeRestorer;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicaSeed;
import io.twofold.storage.StorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.RestoreSource;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans the restore of one point onto the nodes of a new cluster.
 *
 * @param shards restores a shard of the point's archive
 */
public record PointRestorer(ShardRestorer shards, RestorePoint point, ClusterConfig config) {
  public PointRestorer {
    requireRestorable(point, config);
  }

  /** Throws {@link BackupException} unless a cluster with {@code config} can take the point. */
  public static void requireRestorable(RestorePoint point, ClusterConfig config) {
    ShardCounts counts = point.foundingCounts();
    if (!counts.equals(config.shardCounts())) {
      throw new BackupException(
          "the new cluster needs the archive's shards: %d coordinator, %d row and %d document shards"
              .formatted(counts.coordinator(), counts.row(), counts.document()));
    }
    if (ClusterArchive.hasExternalDatabases(config.settings())) {
      throw new BackupException(
          "an archive restores only to the built-in stores; a backup of that cluster restores to PostgreSQL and MongoDB");
    }
  }

  /** Returns what every node of the new cluster must have restored (R20). */
  public RestoreSource getSource() {
    ArchiveHeader header = shards.archive().getHeader();
    return new RestoreSource(point.getTime() + "/point-" + point.number(), header.historyId());
  }

  /**
   * Returns one task for each replica of a node. They may run at the same time, and resume the work
   * of earlier ones in {@code engine}.
   */
  public List<BlockingTask<ShardId>> listTasks(int nodeId, StorageEngine engine)
      throws IOException {
    // A restored cluster must accept no cursor of the feed.
    Catalog catalog = shards.archive().readCatalog(point).withFeedId(Catalog.NO_FEED);
    if (catalog.tiering().url() != null
        && config.settings().get(DocumentSettings.PLACEMENT)
            != DocumentSettings.ParticipantHost.STORE) {
      throw new BackupException(
          "the point has a cold tier, which needs document_participant_placement=store");
    }
    ClusterMetadata metadata = ClusterMetadata.createInitial(config).withRestoredCatalog(catalog);
    List<BlockingTask<ShardId>> tasks = new ArrayList<>();
    if (metadata.getReplicas(ShardId.METADATA).contains(nodeId)) {
      tasks.add(
          () -> {
            engine.deleteDatabase(ShardId.METADATA.toString());

            try (ReplicaSeed seed =
                new ReplicaSeed(engine, ShardId.METADATA, metadata.getReplicas(ShardId.METADATA))) {
              NodeRestorer.putCatalog(catalog, seed);
              seed.commit();
            }
            return ShardId.METADATA;
          });
    }
    for (RestorePoint.ShardState state : point.shards()) {
      List<Integer> voters = metadata.getReplicas(state.shard());
      if (voters.contains(nodeId)) {
        tasks.add(
            () -> {
              shards.restoreShard(state, engine, state.shard().toString(), voters);
              return state.shard();
            });
      }
    }
    return tasks;
  }
}
