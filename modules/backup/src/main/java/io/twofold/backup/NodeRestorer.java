package io.twofold.backup;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.document.store.BackupDocument;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ExpiryChanges;
import io.twofold.model.IndexSortTypes;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.replication.ReplicaSeed;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Message;
import io.twofold.storage.StorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.metadata.CatalogCodec;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.MetadataService;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds the first checkpoints of one node of a new cluster from a backup. It routes each entry to
 * its shard in that cluster and keeps those of the node's own replicas. Because the entries arrive
 * in key order, it needs no sort.
 */
public final class NodeRestorer {
  private final Backup backup;
  private final Manifest manifest;
  private final ShardMap shardMap;
  private final Map<ShardId, ReplicaSeed> seeds = new HashMap<>();

  private NodeRestorer(Backup backup, ShardMap shardMap) {
    this.backup = backup;
    this.manifest = backup.getManifest();
    this.shardMap = shardMap;
  }

  /** Fills {@code engine}, which must be empty, for the node {@code nodeId} of {@code config}. */
  public static void restoreNode(
      Backup backup, ClusterConfig config, int nodeId, StorageEngine engine) throws IOException {
    NodeRestorer restorer = new NodeRestorer(backup, config.createFoundingMap());
    ClusterMetadata metadata = ClusterMetadata.createInitial(config);
    for (Role role : Role.values()) {
      restorer.restoreRole(role, metadata, nodeId, engine);
    }
  }

  private void restoreRole(Role role, ClusterMetadata metadata, int nodeId, StorageEngine engine)
      throws IOException {
    try {
      for (ShardId shard : shardMap.listShards(role)) {
        if (metadata.getReplicas(shard).contains(nodeId)) {
          seeds.put(shard, new ReplicaSeed(engine, shard, metadata.getReplicas(shard)));
        }
      }
      if (!seeds.isEmpty()) {
        switch (role) {
          // The data is divided by the new cluster's founding map.
          case METADATA ->
              putCatalog(
                  manifest.catalog().withShardMap(null),
                  requireNonNull(seeds.get(ShardId.METADATA)));
          case COORDINATOR -> restoreOutcomes();
          case ROW -> restoreRows();
          case DOCUMENT -> restoreDocuments();
        }
      }
      for (ReplicaSeed seed : seeds.values()) {
        seed.commit();
      }
    } finally {
      seeds.values().forEach(ReplicaSeed::close);
      seeds.clear();
    }
  }

  /** Writes the only record with which the metadata shard of a restored cluster starts. */
  public static void putCatalog(Catalog catalog, ReplicaSeed seed) throws IOException {
    // The operator may have restored the cluster to recover what expiry has deleted (R84).
    Catalog restored =
        ExpiryChanges.pausePolicies(SqlTraits.removeTraits(catalog.withoutDetachments()));
    Message value =
        writer ->
            CatalogCodec.encode(IndexSortTypes.updateIndexes(restored, restored.version()), writer);
    seed.put(new byte[] {MetadataService.RESTORED_CATALOG_KEY}, value.toBytes());
  }

  private void restoreOutcomes() throws IOException {
    for (ReplicaSeed seed : seeds.values()) {
      seed.put(new byte[] {CoordinatorKeys.RETENTION}, manifest.retention().toBytes());
    }
    backup.readEntries(
        Role.COORDINATOR,
        entry ->
            put(
                shardMap.locateId(CoordinatorKeys.decodeId(entry.key())),
                entry.key(),
                entry.value()));
  }

  private void restoreRows() throws IOException {
    TableLayouts layouts = new TableLayouts();
    List<String> paddedNames =
        manifest.catalog().tables().values().stream()
            .map(Catalog.Table::schema)
            .filter(schema -> schema.columns().stream().anyMatch(Column::hasReplacedDefault))
            .map(TableSchema::name)
            .toList();
    backup.readEntries(
        Role.ROW,
        entry -> {
          TableLayout layout = requireNonNull(layouts.findLayout(manifest.catalog(), entry.key()));
          // A row that precedes a column has its former default, which the copy's catalog lacks.
          put(
              layout.locateKey(entry.key(), shardMap),
              entry.key(),
              paddedNames.contains(layout.getName())
                  ? layout.addMissingColumns(entry.value())
                  : entry.value());
        });
  }

  /** A document has a record in two keyspaces, so key order takes a pass for each. */
  private void restoreDocuments() throws IOException {
    for (byte keyspace : List.of(DocumentFormat.HEAD_KEYSPACE, DocumentFormat.BODY_KEYSPACE)) {
      backup.readEntries(
          Role.DOCUMENT,
          entry -> {
            ByteKey key = DocumentFormat.toDocumentKey(entry.key());
            ReplicaSeed seed = seeds.get(DocumentKeys.locate(key, shardMap));
            if (seed == null) {
              return;
            }
            BackupDocument document = backup.decodeDocument(entry.value());
            for (ReplicatedStore.Entry stored :
                DocumentFormat.encodeDocument(
                    key, document.text(), document.writeTimeMs(), document.hasLongId())) {
              if (stored.key()[0] == keyspace) {
                seed.put(stored.key(), stored.value());
              }
            }
          });
    }
  }

  private void put(ShardId shard, byte[] key, byte[] value) throws IOException {
    ReplicaSeed seed = seeds.get(shard);
    if (seed != null) {
      seed.put(key, value);
    }
  }
}
