package io.twofold.postgres;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One cluster's tables, within a transaction that excludes every other schema change of Twofold in
 * the database. The schema {@code twofold_internal} records which catalog they follow.
 */
final class ClusterTables {
  /** A waiting schema change blocks later readers of its table, so it gives up soon. */
  private static final String BEGIN =
      """
      SELECT pg_advisory_xact_lock(x'74776f666f6c64'::int8);
      SET LOCAL lock_timeout = '1500ms'; SET LOCAL synchronous_commit = on
      """;

  private static final String INTERNAL_SCHEMA =
      """
      CREATE SCHEMA twofold_internal;
      CREATE TABLE twofold_internal.clusters (
        founding_id text PRIMARY KEY, cluster_id text NOT NULL, schema_name text NOT NULL,
        catalog_version int8 NOT NULL);
      CREATE TABLE twofold_internal.tables (
        founding_id text, table_id int4, name text NOT NULL, column_names text[] NOT NULL,
        relation regclass NOT NULL, PRIMARY KEY (founding_id, table_id));
      CREATE INDEX ON twofold_internal.tables (relation);
      CREATE TABLE twofold_internal.fences (
        founding_id text, shard int4, batch_number int8 NOT NULL, PRIMARY KEY (founding_id, shard))
        WITH (fillfactor = 10)
      """;

  private final SqlSession session;
  private final String foundingId;
  private final String schemaName;
  private long catalogVersion;

  /** {@code columnNames} is the result of {@link TableDefinition#listColumnNames}. */
  private record StoredTable(int id, String name, List<String> columnNames) {}

  private ClusterTables(SqlSession session, ResultSet row) throws SQLException {
    this.session = session;
    this.foundingId = row.getString("founding_id");
    this.schemaName = row.getString("schema_name");
    this.catalogVersion = row.getLong("catalog_version");
  }

  /**
   * Begins the transaction, and registers the cluster in the session's default schema if it is new.
   */
  static ClusterTables open(SqlSession session, String clusterId, String foundingId)
      throws SQLException {
    beginTransaction(session);
    session.update(
        "INSERT INTO twofold_internal.clusters VALUES (?, ?, current_schema(), 0) ON CONFLICT DO NOTHING",
        foundingId,
        clusterId);
    return queryClusters(session, "founding_id = ?", foundingId).getFirst();
  }

  /** Begins the transaction, and drops all that clusters with such an id have stored. */
  static void dropClusters(SqlSession session, String clusterIdPrefix) throws SQLException {
    beginTransaction(session);
    for (ClusterTables cluster :
        queryClusters(session, "starts_with(cluster_id, ?)", clusterIdPrefix)) {
      for (StoredTable table : cluster.queryTables()) {
        cluster.dropTable(table);
      }
      session.update(
          "DELETE FROM twofold_internal.fences WHERE founding_id = ?", cluster.foundingId);
      session.update(
          "DELETE FROM twofold_internal.clusters WHERE founding_id = ?", cluster.foundingId);
    }
  }

  String getSchemaName() {
    return schemaName;
  }

  long getCatalogVersion() {
    return catalogVersion;
  }

  /** Creates, alters and drops tables to match {@code catalog}, unless they are as new already. */
  void applyCatalog(Catalog catalog) throws SQLException {
    if (catalog.version() <= catalogVersion) {
      return;
    }
    Map<Integer, Catalog.Table> newTables = new TreeMap<>();
    catalog.tables().values().forEach(table -> newTables.put(table.id(), table));
    for (StoredTable stored : queryTables()) {
      Catalog.Table table = newTables.remove(stored.id());
      if (table == null) {
        dropTable(stored);
      } else if (!define(table).listColumnNames().equals(stored.columnNames())) {
        define(table).alterColumns(stored.columnNames());
        recordTable(table);
      }
    }
    for (Catalog.Table table : newTables.values()) {
      createOrAdoptTable(table);
      recordTable(table);
    }
    catalogVersion = catalog.version();
    session.update(
        "UPDATE twofold_internal.clusters SET catalog_version = ? WHERE founding_id = ?",
        catalogVersion,
        foundingId);
  }

  /** Rehearses a change, which the caller rolls back. */
  void checkCatalog(Catalog current, Catalog next) throws SQLException {
    applyCatalog(current);
    if (catalogVersion != current.version()) {
      throw new SQLException("another schema change is in progress");
    }
    applyCatalog(next);
    for (Catalog.Table table : next.tables().values()) {
      if (!table.equals(current.tables().get(table.schema().name()))) {
        new TableInspector(session, qualifyName(table.schema().name()), table.schema().name())
            .requireBoundsWithinTypes(table.schema());
      }
    }
  }

  /** Guards an existing table, which the catalog that lists its schema then adopts. */
  TableSchema attachTable(String name) throws SQLException {
    TableInspector inspector = new TableInspector(session, qualifyName(name), name);
    if (!hasRelation(name)) {
      throw TwofoldException.invalid(
          ErrorCode.UNKNOWN_TABLE, "PostgreSQL has no table " + qualifyName(name));
    }
    inspector.requireOrdinaryTable();
    if (isOwner(name)) {
      return inspector.readSchema();
    }
    TableGuard.install(session, qualifyName(name), foundingId);
    TableSchema schema = inspector.readSchema();
    inspector.requireRepresentableRows(schema);
    define(new Catalog.Table(0, schema)).prepareAttachedTable();
    return schema;
  }

  private void createOrAdoptTable(Catalog.Table table) throws SQLException {
    String name = table.schema().name();
    if (!hasRelation(name)) {
      define(table).createTable();
      TableGuard.install(session, qualifyName(name), foundingId);
    } else if (!isOwner(name)
        || !new TableInspector(session, qualifyName(name), name)
            .readSchema()
            .equals(table.schema())) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "PostgreSQL already has a relation %s; 'table attach' takes over an existing table"
              .formatted(qualifyName(name)));
    }
  }

  /** Returns whether this cluster guards a table, and throws if another does. */
  private boolean isOwner(String name) throws SQLException {
    String owner = TableGuard.findOwner(session, qualifyName(name));
    if (owner != null && !owner.equals(foundingId)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "table %s belongs to another Twofold cluster; if that is gone, drop the table, or drop its trigger twofold_guard and attach it"
              .formatted(qualifyName(name)));
    }
    return owner != null;
  }

  private void dropTable(StoredTable table) throws SQLException {
    // An administrator may have dropped it, and someone else have used its name since.
    if (foundingId.equals(TableGuard.findOwner(session, qualifyName(table.name())))) {
      session.execute("DROP TABLE " + qualifyName(table.name()));
    }
    session.update(
        "DELETE FROM twofold_internal.tables WHERE founding_id = ? AND table_id = ?",
        foundingId,
        table.id());
  }

  private void recordTable(Catalog.Table table) throws SQLException {
    session.update(
        """
        INSERT INTO twofold_internal.tables VALUES (?, ?, ?, ?, to_regclass(?))
        ON CONFLICT (founding_id, table_id) DO UPDATE SET column_names = excluded.column_names
        """,
        foundingId,
        table.id(),
        table.schema().name(),
        session.createArray("text", define(table).listColumnNames().toArray(String[]::new)),
        qualifyName(table.schema().name()));
  }

  private List<StoredTable> queryTables() throws SQLException {
    return session.query(
        "SELECT table_id, name, column_names FROM twofold_internal.tables WHERE founding_id = ? ORDER BY table_id",
        row ->
            new StoredTable(
                row.getInt(1), row.getString(2), List.of((String[]) row.getArray(3).getArray())),
        foundingId);
  }

  private boolean hasRelation(String name) throws SQLException {
    TableDefinition.requireShortName(name);
    return session
        .query("SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), qualifyName(name))
        .getFirst();
  }

  private TableDefinition define(Catalog.Table table) {
    return new TableDefinition(session, qualifyName(table.schema().name()), table);
  }

  private String qualifyName(String name) {
    return SqlSession.quoteName(schemaName) + "." + SqlSession.quoteName(name);
  }

  private static void beginTransaction(SqlSession session) throws SQLException {
    session.begin();
    session.execute(BEGIN);
    if (session.queryStrings("SELECT 1 WHERE current_schema() IS NOT NULL").isEmpty()) {
      throw new SQLException(
          "no schema of the search path or of currentSchema exists for this role");
    }
    if (session
        .queryStrings("SELECT nspname FROM pg_namespace WHERE nspname = 'twofold_internal'")
        .isEmpty()) {
      session.execute(INTERNAL_SCHEMA);
      session.execute(TableGuard.FUNCTION);
    }
  }

  private static List<ClusterTables> queryClusters(
      SqlSession session, String condition, String parameter) throws SQLException {
    return session.query(
        "SELECT * FROM twofold_internal.clusters WHERE " + condition,
        row -> new ClusterTables(session, row),
        parameter);
  }
}
