package io.twofold.node.split;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.OutcomeBlock;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells a shard's own keys from the <em>foreign</em> ones that a split has left in it (R66). */
final class KeyOwnership {
  private final ShardId shard;
  private final ClusterContext context;

  /** Each catalog version has a cache, because open views keep the filters of earlier ones. */
  private TableLayouts layouts = new TableLayouts();

  private long layoutsVersion;

  KeyOwnership(ShardId shard, ClusterContext context) {
    this.shard = shard;
    this.context = context;
  }

  /**
   * Returns the keyspaces whose foreign keys must be deleted, in ascending order. Timed outcomes
   * expire.
   */
  List<Byte> listKeyspacesToClean() {
    return switch (shard.role()) {
      case ROW -> List.of(RowKeys.ROW_KEYSPACE, RowKeys.INDEX_KEYSPACE);
      case DOCUMENT ->
          Stream.concat(
                  DocumentFormat.DOCUMENT_KEYSPACES.stream(),
                  Stream.of(DocumentFormat.INDEX_KEYSPACE))
              .toList();
      case COORDINATOR -> List.of(CoordinatorKeys.PERMANENT_OUTCOME);
      case METADATA -> List.of();
    };
  }

  /**
   * Returns a thread-safe filter that rejects the keys which are foreign in the present catalog.
   */
  Predicate<byte[]> createFilter() {
    Catalog catalog = context.catalog().get();
    ShardMap shardMap = catalog.getShardMap(context.foundingMap());
    if (shardMap.getRangeVersion(shard) == 0) {
      return _ -> true;
    }
    return switch (shard.role()) {
      case ROW -> createRowFilter(catalog, shardMap);
      case DOCUMENT -> key -> ownsDocumentRecord(key, shardMap);
      case COORDINATOR ->
          key ->
              (key[0] != CoordinatorKeys.TIMED_OUTCOME
                      && key[0] != CoordinatorKeys.PERMANENT_OUTCOME)
                  || OutcomeBlock.isBlockKey(key)
                  || shardMap.locateId(CoordinatorKeys.decodeId(key)).equals(shard);
      case METADATA -> _ -> true;
    };
  }

  private boolean ownsDocumentRecord(byte[] key, ShardMap shardMap) {
    if (EntryKeys.isEntryKey(key)) {
      return DocumentKeys.locate(EntryKeys.toDocumentKey(key), shardMap).equals(shard);
    }
    return !DocumentFormat.DOCUMENT_KEYSPACES.contains(key[0])
        || DocumentKeys.locate(DocumentFormat.toDocumentKey(key), shardMap).equals(shard);
  }

  private Predicate<byte[]> createRowFilter(Catalog catalog, ShardMap shardMap) {
    if (catalog.version() != layoutsVersion) {
      layoutsVersion = catalog.version();
      layouts = new TableLayouts();
    }
    TableLayouts catalogLayouts = layouts;
    return key -> {
      byte[] rowKey = IndexKeys.isIndexKey(key) ? IndexKeys.toRowKey(key) : key;
      TableLayout layout =
          RowKeys.isRowKey(rowKey) ? catalogLayouts.findLayout(catalog, rowKey) : null;
      return layout == null || layout.locateKey(rowKey, shardMap).equals(shard);
    };
  }
}
