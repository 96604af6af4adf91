package io.twofold.model;

import io.twofold.model.ColumnNameHistory.ColumnId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The definitions under which names meant something else than now. A fingerprint holds ids in place
 * of names, so a resend is compared with its outcome under these too (R15).
 *
 * <p>Each element of {@link Catalog#formerDefinitions} has the tables and collections that one
 * change has dropped, or whose columns or indexes it has dropped or renamed. The latest is first.
 */
public final class FormerDefinitions {
  private static final int MAX_CHANGE_COUNT = 256;
  private static final int MAX_BYTES = 1 << 20;

  /** The version of the last element, if {@link #createRenameMarkers} has returned its tables. */
  private static final long MARKER_VERSION = 0;

  /** What the definitions under one table name, from the latest back, have called their columns. */
  private static final class LaterNames {
    private final Map<String, Set<ColumnId>> columnsByName = new HashMap<>();
    private final ColumnNameHistory history;

    LaterNames(Catalog catalog, String tableName) {
      history = new ColumnNameHistory(catalog, tableName);
    }

    /**
     * Returns false if a column had several names and this one was later reused. A new request with
     * that name would then match the outcome of a request with another of the column's names.
     */
    boolean addTable(Catalog.Table table) {
      boolean isUnambiguous = true;
      for (Map.Entry<String, ColumnId> column : ColumnNameHistory.mapColumnIds(table).entrySet()) {
        Set<ColumnId> columns =
            columnsByName.computeIfAbsent(column.getKey(), unused -> new HashSet<>());
        columns.add(column.getValue());
        isUnambiguous &= columns.size() == 1 || !history.hasSeveralNames(column.getValue());
      }
      return isUnambiguous;
    }
  }

  private FormerDefinitions() {}

  /** Returns {@code after} with the definitions of {@code before} that it has replaced. */
  public static Catalog recordChange(
      Catalog before, Catalog after, ToIntFunction<Catalog> sizeMeasurer) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(before.tables());
    tables
        .entrySet()
        .removeIf(
            old ->
                after.tables().containsKey(old.getKey())
                    && keepsMeanings(old.getValue(), after.getTable(old.getKey())));
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>(before.collections());
    collections
        .entrySet()
        .removeIf(
            old ->
                after.collections().containsKey(old.getKey())
                    && keepsMeanings(old.getValue(), after.getCollection(old.getKey())));
    if (tables.isEmpty() && collections.isEmpty()) {
      return after;
    }
    List<Catalog> definitions = new ArrayList<>(after.formerDefinitions());
    definitions.add(0, new Catalog(before.version(), before.nextId(), tables, collections));
    List<Catalog> kept = new ArrayList<>();
    long keptBytes = 0;
    // A store's definitions must have no gap, which could hide a reused name.
    Set<StoreName> truncatedStores = new HashSet<>();
    for (Catalog definition : definitions) {
      if (kept.size() == MAX_CHANGE_COUNT || definition.version() == MARKER_VERSION) {
        break;
      }
      int byteCount = sizeMeasurer.applyAsInt(definition);
      if (keptBytes + byteCount > MAX_BYTES
          || !Collections.disjoint(truncatedStores, definition.listStores())) {
        truncatedStores.addAll(definition.listStores());
      } else {
        kept.add(definition);
        keptBytes += byteCount;
      }
    }
    Catalog complete = after.withFormerDefinitions(definitions);
    Map<String, Catalog.Table> markers = createRenameMarkers(complete, kept);
    if (!markers.isEmpty()) {
      kept.add(new Catalog(MARKER_VERSION, after.nextId(), markers, Map.of()));
    }
    return after.withFormerDefinitions(kept);
  }

  /**
   * Returns a table with only masked names in place of each evicted history that had a rename, as
   * long as a definition with its id remains. No request binds under it, and it gives each column a
   * second name, so that the reuse of any of them is ambiguous.
   */
  private static Map<String, Catalog.Table> createRenameMarkers(
      Catalog complete, List<Catalog> kept) {
    Set<Integer> remainingIds = new HashSet<>();
    Stream.concat(Stream.of(complete), kept.stream())
        .flatMap(definition -> definition.tables().values().stream())
        .forEach(table -> remainingIds.add(table.id()));
    Set<Long> keptVersions = new HashSet<>(kept.stream().map(Catalog::version).toList());
    Map<String, Catalog.Table> markers = new LinkedHashMap<>();
    for (Catalog definition : complete.formerDefinitions()) {
      for (Catalog.Table table : definition.tables().values()) {
        String name = table.schema().name();
        // Removing the id leaves only the latest evicted definition, which has the most columns.
        if (!keptVersions.contains(definition.version())
            && remainingIds.remove(table.id())
            && new ColumnNameHistory(complete, name).hasRenamedColumn(table.id())) {
          markers.put(name, definition.version() == MARKER_VERSION ? table : maskNames(table));
        }
      }
    }
    return markers;
  }

  private static Catalog.Table maskNames(Catalog.Table table) {
    Catalog.Table masked = table.withIndexes(TableIndexes.NONE);
    for (Column column : table.schema().columns()) {
      masked = ColumnChanges.maskColumnName(masked, column.name());
    }
    return masked;
  }

  /** Returns {@code catalog} without former definitions, also in its imported catalogs. */
  public static Catalog removeAll(Catalog catalog) {
    return catalog
        .withFormerDefinitions(List.of())
        .withImportedCatalogs(
            catalog.importedCatalogs().stream().map(FormerDefinitions::removeAll).toList());
  }

  /** Returns whether {@code catalog} or one of its imported catalogs has former definitions. */
  public static boolean isUsedIn(Catalog catalog) {
    return !catalog.formerDefinitions().isEmpty()
        || catalog.importedCatalogs().stream().anyMatch(FormerDefinitions::isUsedIn);
  }

  /**
   * Returns each earlier combination of the definitions of {@code stores}, the latest first. An
   * outcome does not say under which it was decided, so the list ends before an ambiguous one.
   */
  public static List<Catalog> listCatalogs(Catalog catalog, Collection<StoreName> stores) {
    Map<String, Catalog.Table> tables = new LinkedHashMap<>();
    Map<String, Catalog.DocumentCollection> collections = new LinkedHashMap<>();
    copyStores(catalog, stores, tables, collections);
    List<Catalog> catalogs = new ArrayList<>();
    Map<String, LaterNames> laterNamesByTable = new HashMap<>();
    tables.forEach(
        (name, table) ->
            laterNamesByTable
                .computeIfAbsent(name, unused -> new LaterNames(catalog, name))
                .addTable(table));
    for (Catalog former : catalog.formerDefinitions()) {
      if (copyStores(former, stores, tables, collections)) {
        for (Catalog.Table table : former.tables().values()) {
          String name = table.schema().name();
          if (tables.containsKey(name)
              && !laterNamesByTable
                  .computeIfAbsent(name, unused -> new LaterNames(catalog, name))
                  .addTable(table)) {
            return catalogs;
          }
        }
        catalogs.add(
            new Catalog(catalog.version(), catalog.nextId(), tables, collections)
                .withShardMap(catalog.changedShardMap()));
      }
    }
    return catalogs;
  }

  /** Returns whether {@code source} has any of {@code stores}. */
  private static boolean copyStores(
      Catalog source,
      Collection<StoreName> stores,
      Map<String, Catalog.Table> tables,
      Map<String, Catalog.DocumentCollection> collections) {
    boolean hasAny = false;
    for (StoreName store : stores) {
      if (store.existsIn(source)) {
        hasAny = true;
        if (store.isTable()) {
          tables.put(store.name(), source.getTable(store.name()));
        } else {
          collections.put(store.name(), source.getCollection(store.name()));
        }
      }
    }
    return hasAny;
  }

  private static boolean keepsMeanings(Catalog.Table old, Catalog.Table current) {
    if (old.equals(current)) {
      return true;
    }
    return old.id() == current.id()
        && old.schema().partitionKey().equals(current.schema().partitionKey())
        && old.schema().clusteringKey().equals(current.schema().clusteringKey())
        && current.mapValueIndexes().entrySet().containsAll(old.mapValueIndexes().entrySet())
        && keepsIndexes(old.indexes(), current.indexes());
  }

  private static boolean keepsMeanings(
      Catalog.DocumentCollection old, Catalog.DocumentCollection current) {
    return old.id() == current.id() && keepsIndexes(old.indexes(), current.indexes());
  }

  private static boolean keepsIndexes(TableIndexes old, TableIndexes current) {
    return old.definitions().stream()
        .allMatch(
            index ->
                current
                    .findIndex(index.name())
                    .filter(found -> found.id() == index.id())
                    .isPresent());
  }
}
