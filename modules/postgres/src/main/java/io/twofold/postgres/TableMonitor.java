package io.twofold.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.twofold.model.Catalog;
import io.twofold.rowstore.external.RowDatabase.TableProblem;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds what others have done to a cluster's tables. Thread-safe. */
final class TableMonitor {
  /** Changes with all that {@link TableInspector} reads of {@code relation} and its partitions. */
  static final String DEFINITION_VERSION =
      """
      (SELECT string_agg(concat(part,
          (SELECT xmin FROM pg_class WHERE oid = part),
          ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = part),
          ARRAY(SELECT xmin FROM pg_attrdef WHERE adrelid = part),
          ARRAY(SELECT xmin FROM pg_constraint WHERE conrelid = part),
          ARRAY(WITH RECURSIVE types(id) AS (
                  SELECT atttypid FROM pg_attribute WHERE attrelid = part AND atttypid >= 16384 AND part = relation
                  UNION SELECT inner_id FROM types JOIN pg_type ON oid = id, %s inner_id WHERE inner_id >= 16384)
                SELECT concat((SELECT xmin FROM pg_type WHERE oid = id),
                  ARRAY(SELECT xmin FROM pg_constraint WHERE conrelid = 0 AND contypid = id)) FROM types ORDER BY id),
          ARRAY(SELECT xmin FROM pg_index WHERE indrelid = part),
          ARRAY(SELECT xmin FROM pg_trigger WHERE tgrelid = part),
          ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = part),
          ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = part),
          ARRAY(SELECT xmin FROM pg_publication_rel WHERE prrelid = part),
          ARRAY(SELECT xmin FROM pg_subscription_rel WHERE srrelid = part)), '' ORDER BY part)
        FROM (SELECT relation::oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = relation) parts(part))
      """
          .formatted(ColumnInspector.INNER_TYPES);

  /** Locks no table. */
  private static final String STATES =
      """
      SELECT table_id, used, %s, %s,
        has_table_privilege(relation, 'SELECT') AND NOT row_security_active(relation),
        concat(%s, ARRAY(SELECT has_table_privilege(relation, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[])))),
        CASE guard_state WHEN 'GUARDED' THEN guard_version END, (%s)
      FROM twofold_internal.tables JOIN twofold_internal.clusters USING (founding_id),
        format('%%I.%%I', schema_name, name) used
      WHERE founding_id = ? AND table_id = ANY (?)
      """
          .formatted(
              TableGuard.HAS_RECORDED_COLUMNS,
              TableGuard.HAS_RECORDED_GUARD,
              DEFINITION_VERSION,
              TableInspector.MISSING_TEMPORARY_PRIVILEGE);

  private static final String DEFINITION_VERSIONS =
      """
      SELECT table_id, md5(concat(%s)) FROM twofold_internal.tables WHERE founding_id = ?
      """
          .formatted(DEFINITION_VERSION);

  private static final String RECORD_CHANGE =
      """
      UPDATE twofold_internal.tables t SET guard_state = 'CHANGED'
      WHERE founding_id = ? AND table_id = ? AND guard_version = ? AND guard_state = 'GUARDED'
        AND (SELECT %s FROM twofold_internal.clusters WHERE founding_id = t.founding_id)
      """
          .formatted(InternalSchema.HAS_CREATION_XID);

  /** By table id, the last definition in which nothing could reject a flush. */
  private final Map<Integer, Definition> approvedDefinitions = new ConcurrentHashMap<>();

  private record Definition(Catalog.Table table, String systemCatalogVersions) {}

  private record State(
      String qualifiedName,
      boolean hasRecordedColumns,
      boolean hasRecordedGuard,
      boolean canSelect,
      Definition definition,
      @Nullable String guardVersion,
      @Nullable String missingDryRunPrivilege) {}

  /** Returns the message for a table whose rows someone else may have changed. */
  static String describeForeignChange(String tableName) {
    return ("table %s was replaced or moved, or its columns, its publication or its twofold_guard triggers were changed outside Twofold,"
            + " so its rows may have changed; 'table attach' accepts them as they are")
        .formatted(tableName);
  }

  /** Returns a hash of each table's {@link #DEFINITION_VERSION} by table id. */
  static Map<Integer, String> queryDefinitionVersions(SqlSession session, String foundingId)
      throws SQLException {
    return session
        .query(DEFINITION_VERSIONS, row -> Map.entry(row.getInt(1), row.getString(2)), foundingId)
        .stream()
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns the problems of {@code tables} by table id. */
  Map<Integer, TableProblem> findProblems(
      SqlSession session, String foundingId, Collection<Catalog.Table> tables) throws SQLException {
    Map<Integer, TableProblem> problems = new TreeMap<>();
    for (State state : queryStates(session, foundingId, tables)) {
      Catalog.Table table = state.definition().table();
      String name = table.schema().name();
      if (!state.hasRecordedGuard() && state.guardVersion() != null) {
        // The finding must outlast its cause, and the new guard versions after a change of owner.
        session.update(RECORD_CHANGE, foundingId, table.id(), state.guardVersion());
      }
      if (!state.hasRecordedColumns()) {
        problems.put(table.id(), new TableProblem(describeForeignChange(name), false, false));
        continue;
      }
      List<String> violations = listFlushViolations(session, foundingId, state);
      if (!state.hasRecordedGuard()) {
        String message =
            violations.isEmpty()
                ? describeForeignChange(name)
                : "the rows of table %s may have changed outside Twofold; 'table attach' accepts them once this is undone: %s"
                    .formatted(name, String.join("; ", violations));
        boolean isFlushable =
            violations.isEmpty()
                && session.hasResult(
                    "SELECT FROM to_regclass(?) relation WHERE " + TableGuard.HAS_EXPECTED_FUNCTION,
                    state.qualifiedName());
        problems.put(table.id(), new TableProblem(message, false, isFlushable));
      } else if (!violations.isEmpty()) {
        String message = TableInspector.describeFlushViolations(name, violations);
        problems.put(table.id(), new TableProblem(message, state.canSelect(), false));
      } else if (state.missingDryRunPrivilege() != null
          && table.schema().columns().stream()
              .anyMatch(column -> column.traits().hasComputedDefault())) {
        String message =
            "table %s has a changed or computed default, so %s"
                .formatted(name, state.missingDryRunPrivilege());
        problems.put(table.id(), new TableProblem(message, true, true, true));
      }
    }
    return problems;
  }

  void forgetDroppedTables(Catalog catalog) {
    approvedDefinitions
        .values()
        .removeIf(approved -> !catalog.tables().containsKey(approved.table().schema().name()));
  }

  private List<String> listFlushViolations(SqlSession session, String foundingId, State state)
      throws SQLException {
    Catalog.Table table = state.definition().table();
    if (state.definition().equals(approvedDefinitions.get(table.id()))) {
      return List.of();
    }
    List<String> violations =
        new TableInspector(session, foundingId, state.qualifiedName(), table.schema().name())
            .listFlushViolations(table.schema());
    if (violations.isEmpty()) {
      approvedDefinitions.put(table.id(), state.definition());
    }
    return violations;
  }

  private static List<State> queryStates(
      SqlSession session, String foundingId, Collection<Catalog.Table> tables) throws SQLException {
    Map<Integer, Catalog.Table> tablesById = new HashMap<>();
    tables.forEach(table -> tablesById.put(table.id(), table));
    return session.query(
        STATES,
        row ->
            new State(
                row.getString(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getBoolean(5),
                new Definition(requireNonNull(tablesById.get(row.getInt(1))), row.getString(6)),
                row.getString(7),
                row.getString(8)),
        foundingId,
        session.createArray("int4", tablesById.keySet().toArray(Integer[]::new)));
  }
}
