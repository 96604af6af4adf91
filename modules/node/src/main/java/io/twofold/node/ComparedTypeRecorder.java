package io.twofold.node;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.Feature;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Asks PostgreSQL which of the user's types in attached tables are no enums, and for the labels of
 * the others, and records the answer in the catalog. An attachment before cluster version 7 could
 * not, and an acceptance may follow a change of labels. Likewise it updates the recorded defaults
 * of the columns that are held as text, which only a restored or imported copy uses, and marks each
 * other default that has changed as computed. Thread-safe.
 */
final class ComparedTypeRecorder {
  private static final int POLL_INTERVAL_MS = 1_000;

  /**
   * The type of an {@code inet} column from before cluster version 7. Its values always have a
   * netmask, which the default that an inspection reads may lack.
   */
  private static final String INET_WITH_NETMASK = "inet";

  private final SchemaChanger changer;

  /** The columns that need labels for an index that is about to be added. */
  private final List<String> newIndexColumns;

  /** By table id, the state for which the catalog is complete. */
  private final Map<Integer, TableState> inspectedStates = new ConcurrentHashMap<>();

  private record TableState(Catalog.Table table, String definitionVersion, int clusterVersion) {}

  private ComparedTypeRecorder(SchemaChanger changer, List<String> newIndexColumns) {
    this.changer = changer;
    this.newIndexColumns = newIndexColumns;
  }

  /** Returns the service of the metadata shard's leader. */
  static LeaderService createService(SchemaChanger changer) {
    ComparedTypeRecorder recorder = new ComparedTypeRecorder(changer, List.of());
    return LeaderService.createPeriodic(POLL_INTERVAL_MS, recorder::pollTables);
  }

  /** Records the types of the tables among {@code stores}, before their attachment replies. */
  static CompletableFuture<?> recordTypes(
      SchemaChanger changer, Catalog catalog, Predicate<StoreName> stores) {
    return new ComparedTypeRecorder(changer, List.of()).runRound(catalog, stores, Map.of());
  }

  /**
   * Records the present labels for {@code addition}, or fails. {@link EnumLabelLimits} may have
   * omitted them, or the inspection after an acceptance may have failed.
   */
  static CompletableFuture<?> recordLabels(SchemaChanger changer, SchemaChange addition) {
    Catalog catalog = changer.topology().getMetadata().catalog();
    if (!(addition instanceof SchemaChange.AddIndex add)
        || !catalog.tables().containsKey(add.table())) {
      return CompletableFuture.allOf();
    }
    List<String> columns =
        add.columns().stream()
            .skip(1)
            .flatMap(name -> catalog.getTable(add.table()).schema().findColumn(name).stream())
            .filter(column -> column.traits().isComparedAsEnum())
            .map(Column::name)
            .toList();
    ComparedTypeRecorder recorder = new ComparedTypeRecorder(changer, columns);
    return columns.isEmpty() || !recorder.isEnabled()
        ? CompletableFuture.allOf()
        : recorder.recordTypes(
            new TableState(catalog.getTable(add.table()), "", recorder.getClusterVersion()));
  }

  /**
   * Completes with a function that adds the present labels to the catalog of the acceptance of
   * {@code table}, in the same version. Its indexes would otherwise serve in the former order.
   */
  static CompletableFuture<UnaryOperator<Catalog>> fetchLabelUpdate(
      SchemaChanger changer, Catalog.Table table) {
    ComparedTypeRecorder recorder = new ComparedTypeRecorder(changer, List.of());
    if (!recorder.isEnabled()
        || EnumLabelLimits.listIndexedColumns(table).stream()
            .noneMatch(name -> table.schema().getColumn(name).traits().isComparedAsEnum())) {
      return CompletableFuture.completedFuture(UnaryOperator.identity());
    }
    return recorder
        .readColumns(table)
        .thenApply(
            columns ->
                accepted -> {
                  Catalog.Table current = accepted.getTable(table.schema().name());
                  return accepted.withTables(
                      accepted.version(), recorder.addTypes(accepted, current, columns).tables());
                });
  }

  private boolean isEnabled() {
    return changer.externalStores().installsGuards(Role.ROW)
        && Feature.PRINTED_TYPES.isEnabledAt(getClusterVersion());
  }

  private int getClusterVersion() {
    return changer.topology().getMetadata().state().clusterVersion();
  }

  private CompletableFuture<?> pollTables() {
    Catalog catalog = changer.topology().getMetadata().catalog();
    if (!isEnabled()
        || catalog.tables().values().stream().noneMatch(ComparedTypeRecorder::needsInspection)) {
      return CompletableFuture.allOf();
    }
    return changer
        .externalStores()
        .requireRows("inspect the tables")
        .readDefinitionVersions()
        .thenCompose(versions -> runRound(catalog, _ -> true, versions));
  }

  private CompletableFuture<?> runRound(
      Catalog catalog, Predicate<StoreName> stores, Map<Integer, String> definitionVersions) {
    CompletableFuture<?> round = CompletableFuture.allOf();
    if (!isEnabled()) {
      return round;
    }
    for (Catalog.Table table : catalog.tables().values()) {
      TableState state =
          new TableState(
              table, definitionVersions.getOrDefault(table.id(), ""), getClusterVersion());
      if (needsInspection(table)
          && !state.equals(inspectedStates.get(table.id()))
          && stores.test(StoreName.ofTable(table.schema().name()))) {
        // The next round repeats a table that fails.
        round = round.thenCompose(_ -> recordTypes(state).exceptionally(_ -> null));
      }
    }
    return round;
  }

  /** The catalog alone defines a table that Twofold has created, until an acceptance. */
  private static boolean needsInspection(Catalog.Table table) {
    return table.attachedVersion() > 0
        || table.schema().columns().stream()
            .anyMatch(column -> column.traits().isComparedAsEnum() || hasOpaqueDefault(column));
  }

  private static boolean hasOpaqueDefault(Column column) {
    return column.traits().isOpaque() && column.defaultValue() != null;
  }

  private CompletableFuture<List<Column>> readColumns(Catalog.Table table) {
    return changer
        .externalStores()
        .requireRows("inspect table " + table.schema().name())
        .readColumns(table.schema().name());
  }

  private CompletableFuture<Void> recordTypes(TableState state) {
    Catalog.Table table = state.table();
    return readColumns(table)
        .thenCompose(columns -> updateCatalog(table, columns))
        .thenRun(() -> inspectedStates.put(table.id(), state));
  }

  private CompletableFuture<?> updateCatalog(Catalog.Table table, List<Column> columns) {
    Catalog local = changer.topology().getMetadata().catalog();
    return addTypesAndMarks(local, table, columns).version() == local.version()
        ? CompletableFuture.allOf()
        : requireUnchanged(local, table.schema().name())
            .thenCompose(
                _ ->
                    changer
                        .topology()
                        .updateMetadata(
                            metadata ->
                                metadata.withCatalog(
                                    addTypesAndMarks(metadata.catalog(), table, columns))))
            .thenCompose(metadata -> changer.activateCatalog(metadata.catalog()));
  }

  /** A change that is undone needs no acceptance, so no inspection would follow. */
  private CompletableFuture<Void> requireUnchanged(Catalog catalog, String name) {
    return changer
        .externalStores()
        .isChanged(Role.ROW, catalog, name)
        .thenAccept(
            isChanged -> {
              if (isChanged) {
                throw TwofoldException.unavailable("table " + name + " awaits an acceptance");
              }
            });
  }

  /** If {@code table} is outdated, the next poll marks its defaults. */
  private Catalog addTypesAndMarks(Catalog catalog, Catalog.Table table, List<Column> columns) {
    Catalog typed = addTypes(catalog, table, columns);
    String name = table.schema().name();
    if (!table.equals(catalog.tables().get(name))
        || Detacher.isDetaching(catalog, Role.ROW, name)) {
      return typed;
    }
    long newVersion = catalog.version() + 1;
    Map<String, Catalog.Table> tables = new LinkedHashMap<>(typed.tables());
    Catalog.Table marked = markChangedDefaults(typed.getTable(name), columns, newVersion);
    if (Feature.CHANGED_DEFAULTS.isEnabledAt(getClusterVersion())) {
      boolean hasRoom = hasRoomForDefaults(typed, columns);
      marked =
          marked.withSchema(
              marked.schema().mapColumns(column -> recordChangedDefault(column, columns, hasRoom)));
    }
    tables.put(name, marked);
    return tables.equals(typed.tables()) ? typed : typed.withTables(newVersion, tables);
  }

  /** {@code columns} may be outdated if the table has been attached again since. */
  private Catalog addTypes(Catalog catalog, Catalog.Table table, List<Column> columns) {
    Catalog.Table current = catalog.tables().get(table.schema().name());
    if (current == null || current.attachedVersion() > table.attachedVersion()) {
      return catalog;
    }
    Map<String, SqlTraits> types = new HashMap<>();
    columns.forEach(column -> types.putIfAbsent(column.traits().type(), column.traits()));
    Map<String, Catalog.Table> tables =
        new LinkedHashMap<>(SqlTraits.addComparedTypes(catalog, table.id(), types).tables());
    // The names in columns may precede a rename.
    if (current.id() == table.id() && current.alteredVersion() == table.alteredVersion()) {
      boolean mayAddDefaults = hasRoomForDefaults(catalog, columns);
      tables.computeIfPresent(
          table.schema().name(),
          (_, typed) ->
              typed.withSchema(
                  typed
                      .schema()
                      .mapColumns(column -> updateDefault(column, columns, mayAddDefaults))));
    }
    Catalog changed =
        EnumLabelLimits.limitLabels(
            catalog,
            catalog.withTables(catalog.version() + 1, tables),
            table.schema().name(),
            newIndexColumns);
    return changed.tables().equals(catalog.tables()) ? catalog : changed;
  }

  /**
   * Leaves each default that differs from the stored one to dry runs. The recorded constant stays,
   * since it is the value of an added column in older rows. The encoding of a command depends on
   * whether its table has dry runs, so a mark ends the table's open transactions.
   */
  private static Catalog.Table markChangedDefaults(
      Catalog.Table table, List<Column> storedColumns, long newVersion) {
    TableSchema schema = table.schema();
    TableSchema marked =
        schema.mapColumns(
            column ->
                !schema.isKeyColumn(column.name())
                        && storedColumns.stream().anyMatch(column::hasOtherDefault)
                    ? column.withTraits(column.traits().withComputedDefault(true))
                    : column);
    return marked.equals(schema) ? table : table.withSchema(marked).withAlteredVersion(newVersion);
  }

  private static boolean hasRoomForDefaults(Catalog catalog, List<Column> storedColumns) {
    return CatalogLimits.computeOwnSize(catalog)
            + storedColumns.stream().mapToInt(Column::getDefaultByteCount).sum()
        <= Limits.MAX_CATALOG_BYTES;
  }

  /** Updates {@link SqlTraits#changedDefault} of a column whose default dry runs compute. */
  private static Column recordChangedDefault(
      Column column, List<Column> storedColumns, boolean hasRoom) {
    Column stored =
        storedColumns.stream()
            .filter(each -> each.name().equals(column.name()))
            .findAny()
            .orElse(null);
    if (stored == null || !column.traits().hasComputedDefault()) {
      return column;
    }
    Value constant = stored.defaultValue();
    Value changed = stored.traits().changedDefault();
    if (constant != null && !hasOpaqueDefault(column)) {
      boolean isRecordable = hasRoom || constant.equals(column.traits().changedDefault());
      changed = isRecordable && !column.traits().isOpaque() ? constant : Value.NULL;
    }
    return column.withTraits(column.traits().withChangedDefault(changed));
  }

  private static Column updateDefault(Column column, List<Column> storedColumns, boolean mayAdd) {
    if (column.traits().type().equals(INET_WITH_NETMASK)) {
      return column;
    }
    boolean isRecordable =
        hasOpaqueDefault(column)
            || (mayAdd && column.traits().isOpaque() && column.traits().hasComputedDefault());
    return storedColumns.stream()
        .filter(stored -> isRecordable && stored.name().equals(column.name()))
        .filter(stored -> stored.traits().isOpaque())
        .findAny()
        .map(
            stored ->
                column.withDefault(Objects.requireNonNullElse(stored.defaultValue(), Value.NULL)))
        .orElse(column);
  }
}
