package io.twofold.rowstore.format;

import io.twofold.model.Catalog;
import io.twofold.model.WeakCache;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the {@link TableLayout}s of the most recently used catalog, each built at its first
 * use. Thread-safe.
 */
public final class TableLayouts {
  /** Each shard and each of its views has a cache, so they share the layouts of equal tables. */
  private static final WeakCache<Catalog.Table, TableLayout> SHARED_LAYOUTS =
      new WeakCache<>(TableLayout::new);

  private static final class Entry {
    private final Catalog.Table table;
    private volatile @Nullable TableLayout layout;

    Entry(Catalog.Table table) {
      this.table = table;
    }

    TableLayout getLayout() {
      TableLayout current = layout;
      if (current == null) {
        current = SHARED_LAYOUTS.getValue(table);
        layout = current;
      }
      return current;
    }
  }

  private record Snapshot(Catalog catalog, Map<String, Entry> byName, List<@Nullable Entry> byId) {}

  private volatile Snapshot snapshot = new Snapshot(Catalog.EMPTY, Map.of(), List.of());

  /** Returns a table's layout, or throws an INVALID {@link TwofoldException}. */
  public TableLayout getLayout(Catalog catalog, String tableName) {
    Entry entry = getSnapshot(catalog).byName.get(tableName);
    return entry != null ? entry.getLayout() : new TableLayout(catalog.getTable(tableName));
  }

  /** Returns the layout of the table that a key belongs to, or null if it is not in the catalog. */
  public @Nullable TableLayout findLayout(Catalog catalog, byte[] key) {
    return findLayout(catalog, RowKeys.decodeTableId(key));
  }

  public @Nullable TableLayout findLayout(Catalog catalog, int tableId) {
    List<@Nullable Entry> entries = getSnapshot(catalog).byId;
    Entry entry = tableId < entries.size() ? entries.get(tableId) : null;
    return entry == null ? null : entry.getLayout();
  }

  @SuppressWarnings("ReferenceEquality") // Comparing catalogs by value would cost more than a miss.
  private Snapshot getSnapshot(Catalog catalog) {
    Snapshot current = snapshot;
    if (current.catalog != catalog) {
      current = new Snapshot(catalog, new HashMap<>(), Arrays.asList(new Entry[catalog.nextId()]));
      for (Catalog.Table table : catalog.tables().values()) {
        Entry entry = new Entry(table);
        current.byName.put(table.schema().name(), entry);
        current.byId.set(table.id(), entry);
      }
      snapshot = current;
    }
    return current;
  }
}
