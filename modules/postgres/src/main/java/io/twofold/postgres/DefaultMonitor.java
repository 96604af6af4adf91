package io.twofold.postgres;

import static java.util.stream.Collectors.toMap;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.TableSchema;
import io.twofold.rowstore.external.RowDatabase.Caller;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the defaults of attached tables with those of the catalog (R330). Thread-safe. */
final class DefaultMonitor {
  /** A changed default of a column gets another OID, and one of a domain rewrites its type. */
  private static final String DEFAULT_VERSIONS =
      """
      SELECT table_id, concat(
        ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = relation ORDER BY adnum),
        ARRAY(SELECT (SELECT xmin FROM pg_type WHERE oid = atttypid) FROM pg_attribute
          WHERE attrelid = relation AND atttypid >= 16384 ORDER BY attnum))
      FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ANY (?)
      """;

  private record State(TableSchema schema, String defaultVersion) {}

  /** By table id, the last state in which the defaults were equal. */
  private final Map<Integer, State> approvedStates = new ConcurrentHashMap<>();

  /** Implements {@link io.twofold.rowstore.external.RowDatabase#findChangedDefaults}. */
  Map<Integer, String> findChangedColumns(
      SqlSession session, Caller caller, List<Catalog.Table> tables) throws SQLException {
    session.selectCluster(caller.foundingId());
    Map<Integer, String> versions =
        session
            .query(
                DEFAULT_VERSIONS,
                row -> Map.entry(row.getInt(1), row.getString(2)),
                caller.foundingId(),
                tables.stream().mapToInt(Catalog.Table::id).toArray())
            .stream()
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
    Map<Integer, String> changedNames = new HashMap<>();
    for (Catalog.Table table : tables) {
      State state = new State(table.schema(), versions.getOrDefault(table.id(), ""));
      if (!state.equals(approvedStates.get(table.id()))) {
        findChangedColumn(session, caller.foundingId(), table.schema())
            .ifPresentOrElse(
                name -> changedNames.put(table.id(), name),
                () -> approveState(caller.catalog(), table.id(), state));
      }
    }
    return changedNames;
  }

  private void approveState(Catalog catalog, int tableId, State state) {
    approvedStates
        .keySet()
        .retainAll(catalog.tables().values().stream().map(Catalog.Table::id).toList());
    approvedStates.put(tableId, state);
  }

  private static Optional<String> findChangedColumn(
      SqlSession session, String foundingId, TableSchema schema) throws SQLException {
    String qualifiedName =
        SqlSession.qualifyName(RecordedCatalog.querySchemaName(session, foundingId), schema.name());
    List<Column> storedColumns =
        new TableInspector(session, foundingId, qualifiedName, schema.name()).readColumns();
    return schema.columns().stream()
        .filter(column -> !schema.isKeyColumn(column.name()))
        .filter(column -> storedColumns.stream().anyMatch(column::hasOtherDefault))
        .map(Column::name)
        .findFirst();
  }
}
