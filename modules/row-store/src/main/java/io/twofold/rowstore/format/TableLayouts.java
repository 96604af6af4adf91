package io.twofold.rowstore.format;

import io.twofold.model.Catalog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A cache of the {@link TableLayout}s of the most recently used catalog. Thread-safe. */
public final class TableLayouts {
  private record Snapshot(
      Catalog catalog, Map<String, TableLayout> byName, List<@Nullable TableLayout> byId) {}

  private volatile Snapshot snapshot = new Snapshot(Catalog.EMPTY, Map.of(), List.of());

  /** Returns a table's layout, or throws an INVALID {@link TwofoldException}. */
  public TableLayout getLayout(Catalog catalog, String tableName) {
    TableLayout layout = getSnapshot(catalog).byName.get(tableName);
    return layout != null ? layout : new TableLayout(catalog.getTable(tableName));
  }

  /** Returns the layout of the table that a key belongs to, or null if it is not in the catalog. */
  public @Nullable TableLayout findLayout(Catalog catalog, byte[] key) {
    return findLayout(catalog, RowKeys.decodeTableId(key));
  }

  public @Nullable TableLayout findLayout(Catalog catalog, int tableId) {
    List<@Nullable TableLayout> layouts = getSnapshot(catalog).byId;
    return tableId < layouts.size() ? layouts.get(tableId) : null;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing catalogs by value would cost more than a miss.
  private Snapshot getSnapshot(Catalog catalog) {
    Snapshot current = snapshot;
    if (current.catalog != catalog) {
      current =
          new Snapshot(catalog, new HashMap<>(), Arrays.asList(new TableLayout[catalog.nextId()]));
      for (Catalog.Table table : catalog.tables().values()) {
        TableLayout layout = new TableLayout(table);
        current.byName.put(layout.getName(), layout);
        current.byId.set(table.id(), layout);
      }
      snapshot = current;
    }
    return current;
  }
}
