package io.twofold.archive.restore;

import io.twofold.archive.format.RestorePoint;
import io.twofold.backup.ImportFilter;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore;
import io.twofold.snapshot.view.CheckpointReader;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.util.List;

/**
 * Reads the data of one restore point without a cluster, by restoring one shard at a time to a
 * temporary database of {@code engine}. Blocks. Different shards can be read at the same time.
 */
public final class PointReader {
  private final ShardRestorer restorer;
  private final RestorePoint point;
  private final StorageEngine engine;
  private final Catalog pointCatalog;
  private final ImportFilter importFilter;

  /** Uses a shard while its database exists. */
  public interface ShardTask<S, T> {
    T run(S shard) throws IOException;
  }

  public PointReader(ShardRestorer restorer, RestorePoint point, StorageEngine engine)
      throws IOException {
    this.restorer = restorer;
    this.point = point;
    this.engine = engine;
    this.pointCatalog = restorer.archive().readCatalog(point);
    this.importFilter = new ImportFilter(pointCatalog);
  }

  public Catalog getCatalog() {
    return pointCatalog;
  }

  /** Returns whether an unfinished import hides the data of a table or collection (R55). */
  public boolean isHidden(int storeId) {
    return importFilter.isOmitted(storeId);
  }

  public List<ShardId> listShards(Role role) {
    return point.shards().stream()
        .map(RestorePoint.ShardState::shard)
        .filter(shard -> shard.role() == role)
        .sorted()
        .toList();
  }

  public List<ReplicatedStore.Entry> readCommitRecords(ShardId coordinator) throws IOException {
    return runOnCheckpoint(coordinator, CheckpointReader::readCommitRecords);
  }

  /** {@code commitRecords} must be those of every coordinator shard, or commits appear in part. */
  public <T> T readShard(
      ShardId shard, List<ReplicatedStore.Entry> commitRecords, ShardTask<CheckpointReader, T> task)
      throws IOException {
    ShardMap shardMap = pointCatalog.getShardMap(ShardMap.createFounding(point.foundingCounts()));
    return runOnCheckpoint(
        shard,
        checkpoint ->
            task.run(
                new CheckpointReader(checkpoint, shard, pointCatalog, shardMap, commitRecords)));
  }

  private <T> T runOnCheckpoint(ShardId shard, ShardTask<Checkpoint, T> task) throws IOException {
    RestorePoint.ShardState state =
        point.shards().stream().filter(each -> each.shard().equals(shard)).findAny().orElseThrow();
    String databaseName = shard.toString();
    try {
      restorer.restoreShard(state, engine, databaseName, List.of());
      try (Database database = engine.openDatabase(databaseName);
          Checkpoint checkpoint = database.openCheckpoint()) {
        return task.run(checkpoint);
      }
    } finally {
      engine.deleteDatabase(databaseName);
    }
  }
}
