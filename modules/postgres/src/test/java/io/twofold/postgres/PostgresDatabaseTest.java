package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Tiering;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.RowRange;
import io.twofold.rowstore.external.ServerTimeline;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls that a stale leader or a failing server makes hard to reach through a cluster. */
class PostgresDatabaseTest extends TestServer {
  private static final Catalog CATALOG =
      Catalog.EMPTY.apply(
          new SchemaChange.CreateTable(
              new TableSchema(
                  "t",
                  List.of("id"),
                  List.of(),
                  List.of(
                      Column.of("id", ColumnType.INT64),
                      Column.of("a", ColumnType.INT64),
                      Column.of("b", ColumnType.INT64)))));
  private static final RowDatabase.Caller CALLER = new RowDatabase.Caller("founding", 0, CATALOG);

  @Test
  void fenceAdmitsOnlyALaterBatchOnAnIntactDatabase() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      applyCatalog(database, "founding", CATALOG);
      database.write(CALLER, createBatch(2, 0));
      for (RowDatabase.Batch batch :
          List.of(createBatch(1, 0), createBatch(2, 0), createBatch(4, 3))) {
        assertThatThrownBy(() -> database.write(CALLER, batch))
            .isInstanceOf(DatabaseException.class);
      }

      assertThat(database.read(CALLER, List.of()).fence()).isEqualTo(2);
      assertThat(runSql(url, "SELECT a FROM t")).containsExactly("2");
    }
  }

  /** The catalog is that of release 0.6.0 after 16 later detachments. */
  @Test
  void rowsOfATableWithAnEvictedDefinitionAreWrittenOrKeptAside() throws DatabaseException {
    String url = createDatabase();
    Catalog altered = CATALOG.apply(new SchemaChange.DropColumn("t", "a"));
    int id = CATALOG.getTable("t").id();
    Catalog dropped = altered.apply(new SchemaChange.DropTable("t"));
    Catalog evicted =
        new Catalog(
            dropped.version(),
            dropped.nextId(),
            Map.of(),
            Map.of(),
            List.of(),
            Catalog.NO_FEED,
            List.of(),
            dropped.imports(),
            List.of(new Catalog.Detachment(id, true, 1, true, null, List.of())),
            null,
            List.of(),
            List.of(),
            Tiering.NONE);
    RowDatabase.Caller caller = new RowDatabase.Caller("founding", 0, evicted);
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      applyCatalog(database, "founding", altered);

      database.write(caller, createBatch(1, 0));
      assertThat(runSql(url, "SELECT b FROM t")).containsExactly("0");

      applyCatalog(database, "founding", evicted);
      database.write(caller, createBatch(2, 1));
      assertThat(runSql(url, "SELECT row_values FROM twofold_internal.unreplayed_rows"))
          .containsExactly("('2', '0')");
    }
  }

  @Test
  void callerWithAnOlderCatalogCannotConfuseColumns() throws DatabaseException {
    String url = createDatabase();
    Catalog renamed = CATALOG.apply(new SchemaChange.RenameColumn("t", "a", "c"));
    Catalog swapped =
        renamed
            .apply(new SchemaChange.RenameColumn("t", "b", "a"))
            .apply(new SchemaChange.RenameColumn("t", "c", "b"));
    List<byte[]> keys = List.of(createBatch(1, 0).rows().getFirst().key());
    try (PostgresDatabase writer = new PostgresDatabase(url, "test");
        PostgresDatabase reader = new PostgresDatabase(url, "test")) {
      applyCatalog(writer, "founding", CATALOG);
      writer.write(CALLER, createBatch(1, 0));
      assertThat(reader.read(CALLER, keys).entries()).hasSize(1);
      applyCatalog(writer, "founding", swapped);

      assertThatThrownBy(() -> writer.write(CALLER, createBatch(2, 1)))
          .hasMessageContaining("catalog version 4");
      assertThatThrownBy(() -> reader.read(CALLER, keys)).hasMessageContaining("catalog version 4");
      assertThat(runSql(url, "SELECT (a, b) FROM t")).containsExactly("(0,1)");
    }
  }

  @Test
  void commitThatNoStandbyConfirmedIsAFailure() throws DatabaseException, InterruptedException {
    String url = createDatabase();
    runSql(url, "ALTER DATABASE " + getDatabaseName(url) + " SET synchronous_commit = off");
    Thread canceller =
        new Thread(
            () -> {
              while (!Thread.currentThread().isInterrupted()) {
                runSql(
                    url,
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
              }
            });
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      applyCatalog(database, "founding", CATALOG);
      database.write(CALLER, createBatch(1, 0));
      setStandbyNames(url, "absent");
      canceller.start();

      // The server applies the setting in the background, so the first writes may succeed.
      assertThatThrownBy(
              () -> {
                for (int number = 2; number < 10_000; number++) {
                  database.write(CALLER, createBatch(number, number - 1));
                }
              })
          .hasMessageContaining("canceling wait for synchronous replication");
    } finally {
      canceller.interrupt();
      canceller.join();
      setStandbyNames(url, "");
    }
  }

  @Test
  void clusterIsNotDroppedWhileItHasALease() throws DatabaseException {
    String url = createDatabase();
    String tableQuery = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'";
    try (PostgresDatabase database = new PostgresDatabase(url, "trial")) {
      try (PostgresLease lease = new PostgresLease(url, "trial")) {
        assertThat(lease.tryRenew()).isTrue();
        runSql(
            url,
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_locks WHERE locktype = 'advisory'");
        assertThat(List.of(lease.tryRenew(), lease.tryRenew())).containsExactly(false, true);
        applyCatalog(database, "founding", CATALOG);

        database.dropClusters("trial"::equals);
        assertThat(runSql(url, tableQuery)).containsExactly("t");
      }
      database.dropClusters("trial"::equals);
      assertThat(runSql(url, tableQuery)).isEmpty();
    }
  }

  @Test
  void dropThatIsPendingAtTheMigrationFromFormat2DeletesItsTable()
      throws DatabaseException, SQLException {
    String url = createDatabase();
    Catalog next = CATALOG.apply(new SchemaChange.DropTable("t"));
    try (PostgresDatabase database = new PostgresDatabase(url, "test");
        SqlSession reader = SqlSession.open(new PostgresUrl(url))) {
      applyCatalog(database, "founding", CATALOG);
      runSql(url, REVERT_TO_FORMAT_3 + "UPDATE twofold_internal.clusters SET format_version = 2");
      reader.begin();
      reader.execute(
          "SET idle_in_transaction_session_timeout = 0; LOCK public.t IN ACCESS SHARE MODE");
      assertThat(database.applyCatalog(new RowDatabase.Caller("founding", 0, next), _ -> {}))
          .hasSize(1);
      reader.rollBack();
      applyCatalog(database, "founding", next);
    }

    assertThat(runSql(url, "SELECT to_regclass('t')")).containsOnlyNulls();
  }

  @Test
  void urlKeepsItsSecretsOutOfNamesAndErrors() throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE ROLE \"a b\" LOGIN PASSWORD 'se+c:r@e/t%'; ALTER DATABASE "
            + getDatabaseName(url)
            + " OWNER TO \"a b\"");
    String location = url.substring(url.indexOf('@') + 1);
    String ownerUrl = "postgres://a%20b:se+c:r%40e%2Ft%25@" + location;
    try (PostgresDatabase database = new PostgresDatabase(ownerUrl + "?connect_timeout=9", "test");
        PostgresDatabase encrypted = new PostgresDatabase(ownerUrl + "?sslmode=require", "test")) {
      applyCatalog(database, "founding", CATALOG);
      database.write(CALLER, createBatch(2, 0));

      assertThat(database.getName()).isEqualTo("postgresql://" + location);
      assertThatThrownBy(() -> encrypted.read(CALLER, List.of()))
          .hasMessageContaining("does not support SSL");
    }
    for (String invalid :
        List.of(
            "postgresql://u:secret%@127.0.0.1/d",
            "postgresql://u:secret@127.0.0.1/d?ssl_mode=require",
            "postgresql://u:secret/secret?secret@127.0.0.1/d",
            "postgresql://u:1/d?secret=1@127.0.0.1/d",
            "postgresql://u:secret@127.0.0.1")) {
      assertThatThrownBy(() -> new PostgresUrl(invalid))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("secret");
    }
  }

  @Test
  void scanSkipsALargePartitionOfAnotherShard() throws DatabaseException {
    String url = createDatabase();
    int rowCount = 20_000;
    runSql(
        url,
        "CREATE TABLE t (tenant int8, id int8, PRIMARY KEY (tenant, id)); INSERT INTO t SELECT 1, generate_series(1, %d)"
            .formatted(rowCount));
    AtomicInteger examinedKeyCount = new AtomicInteger();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      Catalog catalog =
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION)));
      try (RowDatabase.Snapshot snapshot = openSnapshot(database, catalog)) {
        snapshot.scan(
            new RowRange(RowKeys.encodeTablePrefix(1), RowKeys.encodeTablePrefix(2), false),
            10,
            _ -> {
              examinedKeyCount.incrementAndGet();
              return false;
            },
            () -> false,
            _ -> true);
      }
    }

    assertThat(examinedKeyCount).hasValueLessThan(rowCount / 2);
  }

  @Test
  void cancelledScanReadsNoFurtherPage() throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id int8 PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000)");
    AtomicInteger examinedKeyCount = new AtomicInteger();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      Catalog catalog =
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION)));
      try (RowDatabase.Snapshot snapshot = openSnapshot(database, catalog)) {
        snapshot.scan(
            new RowRange(RowKeys.encodeTablePrefix(1), RowKeys.encodeTablePrefix(2), false),
            10,
            _ -> examinedKeyCount.incrementAndGet() < 0,
            () -> examinedKeyCount.get() > 0,
            _ -> true);
      }
    }

    assertThat(examinedKeyCount).hasValueBetween(1, 20);
  }

  @Test
  void snapshotStaysWithinItsShareOfTheLockTable() throws DatabaseException {
    String url = createDatabase();
    int maxLockCount = Integer.parseInt(runSql(url, "SHOW max_locks_per_transaction").getFirst());
    Catalog catalog = createCatalog(maxLockCount + 1);
    try (PostgresDatabase database = new PostgresDatabase(url, "test");
        RowDatabase.Snapshot snapshot = openSnapshot(database, catalog)) {
      for (Catalog.Table table : catalog.tables().values()) {
        assertThat(scanTable(snapshot, table.id())).isEmpty();
      }
      String lockCount =
          runSql(url, "SELECT count(*) FROM pg_locks GROUP BY pid ORDER BY 1 DESC").getFirst();

      assertThat(Integer.parseInt(lockCount)).isLessThanOrEqualTo(maxLockCount);
    }
  }

  @Test
  void snapshotOfManyTablesHidesLaterFlushesAndDelaysSchemaChanges() throws DatabaseException {
    Catalog catalog = createCatalog(20);
    try (PostgresDatabase database = new PostgresDatabase(createDatabase(), "test");
        RowDatabase.Snapshot snapshot = openSnapshot(database, catalog)) {
      assertThat(scanTable(snapshot, 1)).isEmpty();
      database.write(new RowDatabase.Caller("founding", 0, catalog), createBatch(1, 0));

      assertThatThrownBy(
              () ->
                  database.checkCatalog(
                      "founding", catalog, catalog.apply(new SchemaChange.DropTable("t"))))
          .hasMessageContaining("lock timeout");
      assertThat(scanTable(snapshot, 1)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TRIGGER twofold_guard ON t; TRUNCATE t",
        "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
        "DROP TABLE t; ALTER TABLE t1 RENAME TO t"
      })
  void snapshotOfManyTablesDoesNotReadATableThatWasRedefinedSince(String statements)
      throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test");
        RowDatabase.Snapshot snapshot = openSnapshot(database, createCatalog(20))) {
      runSql(url, statements);

      assertThatThrownBy(() -> scanTable(snapshot, 1))
          .hasMessageContaining("after the snapshot began");
    }
  }

  @Test
  void clustersWithDifferentRolesShareADatabase() throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE ROLE second LOGIN PASSWORD 'test'; CREATE SCHEMA AUTHORIZATION second; GRANT CREATE ON DATABASE %s TO second"
            .formatted(getDatabaseName(url)));
    try (PostgresDatabase first = new PostgresDatabase(url, "first");
        PostgresDatabase second =
            new PostgresDatabase(url.replaceFirst("//.*@", "//second:test@"), "second")) {
      applyCatalog(first, "first", CATALOG);

      assertThatCode(() -> applyCatalog(second, "second", CATALOG)).doesNotThrowAnyException();
      RowDatabase.Caller caller = new RowDatabase.Caller("second", 0, CATALOG);
      second.write(caller, createBatch(2, 0));
      assertThat(second.inspectTables(caller).problems()).isEmpty();
      assertThat(runSql(url, "SELECT a FROM second.t")).containsExactly("2");
      RowDatabase.Caller firstCaller = new RowDatabase.Caller("first", 0, CATALOG);
      assertThat(first.read(firstCaller, List.of()).fence()).isZero();
      assertThatThrownBy(() -> second.inspectTables(firstCaller))
          .hasMessageContaining("connect as role twofold");
    }
  }

  @Test
  void roleWithOnlyGrantsOnTheInternalSchemaDropsATable() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase owner = new PostgresDatabase(url, "owner");
        PostgresDatabase grantee = new PostgresDatabase(createRole(url, "grantee"), "test")) {
      applyCatalog(owner, "owner", Catalog.EMPTY);
      runSql(
          url,
          """
          DO $$ DECLARE name text; BEGIN
            FOR name IN SELECT tablename FROM pg_tables
              WHERE schemaname = 'twofold_internal' AND tablename NOT IN ('clusters', 'tables', 'fences')
            LOOP EXECUTE 'DROP TABLE twofold_internal.' || name; END LOOP;
          END $$;
          GRANT USAGE ON SCHEMA twofold_internal TO grantee;
          GRANT ALL ON ALL TABLES IN SCHEMA twofold_internal TO grantee
          """);

      assertThatCode(() -> applyCatalog(grantee, "founding", CATALOG)).doesNotThrowAnyException();
      grantee.write(CALLER, createBatch(2, 0));
      Catalog next = CATALOG.apply(new SchemaChange.DropTable("t"));
      grantee.checkCatalog("founding", CATALOG, next);
      applyCatalog(grantee, "founding", next);
      assertThat(runSql(url, "SELECT to_regclass('grantee.t')")).containsOnlyNulls();
      assertThat(grantee.read(new RowDatabase.Caller("founding", 0, next), List.of()).fence())
          .isEqualTo(2);
    }
  }

  @Test
  void clustersKeepTheirInternalSchemasWhenOneRoleOwnsBoth() throws DatabaseException {
    String url = createDatabase();
    String successorUrl = createRole(url, "successor");
    RowDatabase.Caller firstCaller = new RowDatabase.Caller("first", 0, CATALOG);
    try (PostgresDatabase first = new PostgresDatabase(createRole(url, "predecessor"), "test");
        PostgresDatabase second = new PostgresDatabase(successorUrl, "test")) {
      applyCatalog(first, "first", CATALOG);
      first.write(firstCaller, createBatch(2, 0));
      applyCatalog(second, "founding", CATALOG);
      second.write(CALLER, createBatch(2, 0));
    }
    runSql(url, "REASSIGN OWNED BY predecessor TO successor");

    try (PostgresDatabase database = new PostgresDatabase(successorUrl, "test")) {
      for (RowDatabase.Caller caller : List.of(firstCaller, CALLER)) {
        assertThat(database.applyCatalog(caller, fence -> assertThat(fence).isEqualTo(2)))
            .isEmpty();
        assertThat(database.read(caller, List.of()).fence()).isEqualTo(2);
        assertThat(database.inspectTables(caller).problems()).isEmpty();
        assertThat(database.isTableChanged(caller.foundingId(), CATALOG.getTable("t"))).isFalse();
      }
    }
  }

  /** A standby that lacks the dry run may also lack the release that preceded it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropThatIsPendingAtTheMigrationFromFormat3NeedsItsDryRun(boolean hasDryRun)
      throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      applyCatalog(database, "founding", CATALOG);
      runSql(
          url,
          REVERT_TO_FORMAT_3
              + "INSERT INTO twofold_internal.fences SELECT 'founding/rehearsed_drops', 1, 0 WHERE "
              + hasDryRun);
      applyCatalog(database, "founding", CATALOG.apply(new SchemaChange.DropTable("t")));
    }
    assertThat(runSql(url, "SELECT 1 FROM pg_tables WHERE tablename = 't'"))
        .hasSize(hasDryRun ? 0 : 1);
  }

  @Test
  void viewsLeaveSessionsForFlushesAtTheConnectionLimit() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(createRole(url, "limited"), "test")) {
      applyCatalog(database, "founding", CATALOG);
      runSql(url, "ALTER ROLE limited CONNECTION LIMIT 3");
      try (var _ = database.openView(CALLER, List.of())) {
        assertThatThrownBy(() -> database.openView(CALLER, List.of()))
            .hasMessageContaining("too many connections");
        runSql(url, "ALTER ROLE limited CONNECTION LIMIT 0");
        database.write(CALLER, createBatch(2, 0));
      }
    }
  }

  @Test
  void schemaChangeUsesAnIdleSessionAtTheConnectionLimit() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(createRole(url, "exhausted"), "test")) {
      applyCatalog(database, "founding", Catalog.EMPTY);
      runSql(url, "ALTER ROLE exhausted CONNECTION LIMIT 0");

      assertThatCode(() -> database.checkCatalog("founding", Catalog.EMPTY, CATALOG).run())
          .doesNotThrowAnyException();
    }
  }

  @Test
  void viewOpensAfterTheServerHasEndedIdleSessions() throws DatabaseException {
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      applyCatalog(database, "founding", CATALOG);
      database.openView(CALLER, List.of()).close();
      runSql(
          url,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid(); SELECT pg_sleep(1)");
      try (RowDatabase.Snapshot view = database.openView(CALLER, List.of())) {
        assertThat(view.getFence()).isZero();
      }
    }
  }

  @Test
  void formerPrimaryIsNeitherReadNorWritten() throws DatabaseException {
    try (PostgresDatabase database = new PostgresDatabase(createDatabase(), "test")) {
      applyCatalog(database, "founding", CATALOG);
      database.raiseMinTimeline(new ServerTimeline("another system", 2));
      database.write(CALLER, createBatch(2, 0));

      database.raiseMinTimeline(new ServerTimeline(database.findTimeline().systemId(), 2));

      assertThatThrownBy(() -> database.write(CALLER, createBatch(3, 2)))
          .hasMessageContaining("former primary");
      assertThatThrownBy(() -> database.read(CALLER, List.of()))
          .hasMessageContaining("former primary");
    }
  }

  /** Creates a role with a default schema of its own, and returns its URL. */
  private static String createRole(String url, String name) {
    runSql(
        url,
        "CREATE ROLE %1$s LOGIN PASSWORD 'test'; CREATE SCHEMA AUTHORIZATION %1$s; GRANT CREATE ON DATABASE %2$s TO %1$s"
            .formatted(name, getDatabaseName(url)));
    return url.replaceFirst("//.*@", "//" + name + ":test@");
  }

  /** Applies {@code catalog}, and opens a snapshot of all its tables. */
  private static RowDatabase.Snapshot openSnapshot(RowDatabase database, Catalog catalog)
      throws DatabaseException {
    applyCatalog(database, "founding", catalog);
    return database.openView(
        new RowDatabase.Caller("founding", 0, catalog), List.copyOf(catalog.tables().values()));
  }

  /** Returns {@link #CATALOG} with copies of its table, named t1 and so on. */
  private static Catalog createCatalog(int tableCount) {
    Catalog catalog = CATALOG;
    for (int index = 1; index < tableCount; index++) {
      catalog =
          catalog.apply(
              new SchemaChange.CreateTable(
                  new TableSchema(
                      "t" + index,
                      List.of("id"),
                      List.of(),
                      CATALOG.getTable("t").schema().columns())));
    }
    return catalog;
  }

  private static List<Entry> scanTable(RowDatabase.Snapshot snapshot, int tableId)
      throws DatabaseException {
    List<Entry> rows = new ArrayList<>();
    byte[] prefix = RowKeys.encodeTablePrefix(tableId);
    snapshot.scan(
        new RowRange(prefix, KeyCodec.getPrefixEnd(prefix), false),
        10,
        _ -> true,
        () -> false,
        rows::add);
    return rows;
  }

  private static void setStandbyNames(String url, String names) {
    runSql(url, "ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    runSql(url, "SELECT pg_reload_conf()");
  }

  /** Returns a batch that stores its number in column a of one row. */
  private static RowDatabase.Batch createBatch(long number, long minFence) {
    ByteWriter key = new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(1));
    KeyCodec.encode(Value.of(7), key);
    byte[] row = RowCodec.encode(new Value[] {Value.of(number), Value.of(0)});
    return new RowDatabase.Batch(number, minFence, List.of(new Entry(key.toByteArray(), row)));
  }
}
