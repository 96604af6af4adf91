package io.twofold.rowstore.format;

import io.twofold.model.Catalog;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cache of the {@link TableLayout}s of the most recently used catalog. Thread-safe. */
public final class TableLayouts {
  private record Snapshot(
      Catalog catalog, Map<String, TableLayout> byName, Int2ObjectOpenHashMap<TableLayout> byId) {}

  private volatile Snapshot snapshot =
      new Snapshot(Catalog.EMPTY, Map.of(), new Int2ObjectOpenHashMap<>());

  /** Returns a table's layout, or throws an INVALID {@link TwofoldException}. */
  public TableLayout getLayout(Catalog catalog, String tableName) {
    TableLayout layout = getSnapshot(catalog).byName.get(tableName);
    return layout != null ? layout : new TableLayout(catalog.getTable(tableName));
  }

  /** Returns the layout of the table that a key belongs to, or null if it is not in the catalog. */
  public @Nullable TableLayout findLayout(Catalog catalog, byte[] key) {
    return getSnapshot(catalog).byId.get(RowKeys.decodeTableId(key));
  }

  @SuppressWarnings("ReferenceEquality") // Comparing catalogs by value would cost more than a miss.
  private Snapshot getSnapshot(Catalog catalog) {
    Snapshot current = snapshot;
    if (current.catalog != catalog) {
      current = new Snapshot(catalog, new HashMap<>(), new Int2ObjectOpenHashMap<>());
      for (Catalog.Table table : catalog.tables().values()) {
        TableLayout layout = new TableLayout(table);
        current.byName.put(layout.getName(), layout);
        current.byId.put(table.id(), layout);
      }
      snapshot = current;
    }
    return current;
  }
}
