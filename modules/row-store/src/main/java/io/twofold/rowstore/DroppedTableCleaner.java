package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Deletes the rows of dropped tables, once no prepared attempt can write them any more. */
final class DroppedTableCleaner {
  private static final long INTERVAL_MS = 2000;

  private final ReplicatedStore store;
  private final Supplier<Catalog> catalog;
  private final Supplier<Set<Integer>> tableIdsInUse;

  /** The catalog version of the latest pass, or -1 if that pass must be repeated. */
  private long cleanedVersion = -1;

  DroppedTableCleaner(
      ReplicatedStore store, Supplier<Catalog> catalog, Supplier<Set<Integer>> tableIdsInUse) {
    this.store = store;
    this.catalog = catalog;
    this.tableIdsInUse = tableIdsInUse;
  }

  void start() {
    store.loop().scheduleRepeating(INTERVAL_MS, this::startPass);
  }

  private void startPass() {
    Catalog current = catalog.get();
    if (current.version() == cleanedVersion) {
      return;
    }
    cleanedVersion = current.version();
    Set<Integer> liveIds = new HashSet<>();
    current.tables().values().forEach(table -> liveIds.add(table.id()));
    current.collections().values().forEach(collection -> liveIds.add(collection.id()));
    Set<Integer> idsInUse = tableIdsInUse.get();
    for (int id = 1; id < current.nextId(); id++) {
      if (liveIds.contains(id)) {
        continue;
      }
      if (idsInUse.contains(id)) {
        cleanedVersion = -1;
      } else {
        deleteRows(RowKeys.encodeTablePrefix(id));
      }
    }
  }

  private void deleteRows(byte[] prefix) {

    // Range deletions slow later reads, so a table that is already empty gets none.
    byte[] end = KeyCodec.getPrefixEnd(prefix);
    store.scan(
        prefix,
        end,
        1,
        1,
        entries -> {
          if (!entries.isEmpty()) {
            store.deleteRange(prefix, end);
          }
        });
  }
}
