package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is particular to a cluster on PostgreSQL: other clients, its limits and its failures. */
class PostgresClusterTest extends TestServer {
  private static final String WITHOUT_REPLAY = "without-replay";
  private static final TableSchema DEPOTS =
      new TableSchema(
          "depots",
          List.of("name"),
          List.of(),
          List.of(
              Column.of("name", ColumnType.STRING),
              Column.of("stock", ColumnType.INT64).withDefault(Value.of(0)),
              Column.of("checked", ColumnType.TIMESTAMP).withNullable()));
  private static final Map<String, Value> KEY = Map.of("name", Value.of("north"));
  private static final Operation ADD_ONE =
      new Operation.RowAdd("depots", KEY, Map.of("stock", Value.of(1)));

  private String url;
  private RowCluster cluster;

  @BeforeEach
  void startCluster(TestInfo test) {
    url = createDatabase();
    cluster =
        test.getTags().contains(WITHOUT_REPLAY)
            ? RowCluster.createWithoutReplay(url)
            : RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(new SchemaChange.CreateTable(DEPOTS));
    cluster.changeSchema(new SchemaChange.CreateCollection("trips"));
    cluster.commit(new Operation.RowPut("depots", KEY, Map.of()));
    cluster.waitUntilFlushed();
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void readsAndScansEndWithTheirRequests() {
    cluster.areReadsDeferred = true;
    for (Operation operation :
        List.of(
            new Operation.RowGet("depots", Map.of("name", Value.of("south")), false),
            new Operation.RowScan("depots", Map.of(), Map.of(), Map.of(), 10, null, false))) {
      assertThat(cluster.execute(List.of(operation)).status()).isEqualTo(Status.RETRY);
      cluster.world.runFor(2_000);
      assertThat(cluster.deferredReadCount).isPositive();
      cluster.deferredReadCount = 0;

      cluster.world.runFor(2_000);

      assertThat(cluster.deferredReadCount).as("%s", operation).isZero();
    }
  }

  @Test
  void otherProgramsReadCommittedRowsAndCannotWrite() {
    cluster.commit(ADD_ONE);
    assertThat(
            cluster
                .execute(List.of(ADD_ONE, new Operation.RowInsert("depots", KEY, Map.of())))
                .status())
        .isEqualTo(Status.ABORTED);

    for (String write :
        List.of(
            "UPDATE depots SET stock = 9",
            "DELETE FROM depots",
            "TRUNCATE depots",
            "SET session_replication_role = replica; INSERT INTO depots VALUES ('south')")) {
      assertThatThrownBy(() -> runSql(url, write)).hasMessageContaining("is managed by Twofold");
    }
    assertThat(readFlushedStock()).isEqualTo("1");
  }

  @Test
  void valueThatPostgresCannotStoreAbortsBeforeTheVote() {
    Map<String, Value> nulKey = Map.of("name", Value.of("a\0b"));
    for (Operation write :
        List.of(
            new Operation.RowPut("depots", nulKey, Map.of()),
            new Operation.RowUpdate(
                "depots", KEY, Map.of("checked", Value.of("2027-01-07T10:00:00.000000001Z"))),
            new Operation.RowUpdate(
                "depots", KEY, Map.of("checked", Value.of("0000-06-01T00:00:00Z"))))) {
      Reply reply = cluster.execute(List.of(write));
      assertThat(reply.status()).isEqualTo(Status.ABORTED);
      assertThat(reply.error().message()).contains("PostgreSQL");
    }
    assertThat(
            cluster.commit(
                new Operation.RowGet("depots", nulKey, false),
                new Operation.RowDelete("depots", nulKey),
                ADD_ONE))
        .isEqualTo(Result.NONE);
    assertThat(cluster.scan("depots", Map.of(), nulKey, Map.of(), 10, false)).hasSize(1);
    assertThat(readFlushedStock()).isEqualTo("1");
  }

  @Test
  void definitionThatPostgresCannotHoldIsRefused() {
    runSql(url, "CREATE TABLE existing (id int8); CREATE VIEW report AS SELECT stock FROM depots");
    Map<SchemaChange, String> errorsByChange =
        Map.of(
            defineTable("existing", 1),
            "table attach",
            defineTable("t".repeat(64), 1),
            "63 characters",
            defineTable("wide", 400),
            "too many columns",
            new SchemaChange.RenameColumn("depots", "stock", "xmin"),
            "system column",
            new SchemaChange.DropColumn("depots", "stock"),
            "other objects depend on it");

    errorsByChange.forEach(
        (change, error) ->
            assertThatThrownBy(() -> cluster.changeSchema(change)).hasMessageContaining(error));
    assertThat(cluster.changeSchema(new SchemaChange.CreateTable(DEPOTS)).version()).isEqualTo(2);
  }

  /**
   * PostgreSQL keeps a value of up to 23 bytes in the page, and a pointer of 18 for a longer one.
   */
  @Test
  void widestTableHoldsItsLargestInlineRow() {
    cluster.changeSchema(defineTable("wide", 330));
    for (int length : List.of(20, 21, 23, 24, 25, 1_000)) {
      Map<String, Value> row = new HashMap<>();
      Random random = new Random(length);
      IntStream.range(0, 330)
          .forEach(
              index ->
                  row.put(
                      "c" + index,
                      Value.of(
                          random
                              .ints(length, 'a', 'z')
                              .mapToObj(Character::toString)
                              .collect(joining()))));
      cluster.commit(new Operation.RowPut("wide", Map.of("c0", row.get("c0")), row));
    }
    cluster.waitUntilFlushed();

    assertThat(runSql(url, "SELECT count(*) FROM wide")).containsExactly("6");
  }

  @Test
  void outageRefusesOnlyWhatNeedsTheDatabaseAndLosesNothing() {
    cluster.commit(ADD_ONE);
    server.kill();
    try {
      cluster.world.runFor(1_000);

      Reply refused = cluster.execute(List.of(ADD_ONE));
      assertThat(refused.status()).isEqualTo(Status.RETRY);
      assertThat(refused.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(refused.error().message()).contains("postgresql://127.0.0.1").doesNotContain("@");
      assertThat(cluster.listDatabases())
          .singleElement()
          .matches(
              state ->
                  !state.isServing() && state.unflushedCount() == 1 && state.flushLagMs() > 500);
      cluster.commit(new Operation.DocumentPut("trips", "1", "{}"));
    } finally {
      server.start();
    }
    cluster.cluster.waitUntilHealthy();
    cluster.commit(ADD_ONE);
    assertThat(readFlushedStock()).isEqualTo("2");
  }

  @Test
  @Tag(WITHOUT_REPLAY)
  void olderDatabaseIsNeitherServedNorWritten() {
    AtomicReference<String> olderUrl = new AtomicReference<>();
    cluster.restartNodes(() -> olderUrl.set(copyDatabase(url)));
    cluster.cluster.waitUntilHealthy();
    cluster.commit(ADD_ONE);
    cluster.waitUntilFlushed();
    cluster.world.runFor(2_000);

    for (String wrongUrl : List.of(olderUrl.get(), createDatabase())) {
      cluster.restartNodes(() -> swapDatabases(url, wrongUrl));
      cluster.world.runFor(3_000);
      for (Operation operation :
          List.of(
              ADD_ONE,
              new Operation.RowGet("depots", KEY, false),
              new Operation.RowScan("depots", Map.of(), Map.of(), Map.of(), 0, null))) {
        Reply reply = cluster.execute(List.of(operation));
        assertThat(reply.status()).isEqualTo(Status.RETRY);
        assertThat(reply.error().message()).contains("has lost committed rows");
      }
      cluster.restartNodes(() -> swapDatabases(url, wrongUrl));
    }

    cluster.cluster.waitUntilHealthy();
    cluster.commit(ADD_ONE);
    assertThat(readFlushedStock()).isEqualTo("2");
    assertThat(runSql(olderUrl.get(), "SELECT stock FROM depots")).containsExactly("0");
  }

  @Test
  void olderCopyOfTheClusterDoesNotServeTheNewerDatabase() {
    List<Host.Image> images = takeImages();
    cluster.commit(ADD_ONE);
    cluster.waitUntilFlushed();
    restoreImages(images);

    assertThat(cluster.execute(List.of(ADD_ONE)).error().message())
        .contains("newer copy of this cluster");
  }

  @Test
  void olderCopyOfTheClusterDropsNoNewerTable() {
    List<Host.Image> images = takeImages();
    cluster.changeSchema(defineTable("invoices", 1));
    cluster.commit(putKey("invoices"));
    cluster.waitUntilFlushed();
    restoreImages(images);

    for (String name : List.of("first", "second")) {
      cluster.waitForChange(new SchemaChange.CreateCollection(name));
    }
    // The catalog now looks as if it had created and dropped the table.
    cluster.waitForChange(new SchemaChange.DropCollection("first"));
    cluster.world.runFor(2_000);

    assertThat(listTableNames()).containsExactly("depots", "invoices");
    assertThat(runSql(url, "SELECT c0 FROM invoices")).containsExactly("key");
  }

  @Test
  void olderCopyOfTheClusterStopsAlthoughTheDatabaseHasANewerCatalog() {
    cluster.commit(new Operation.RowPut("depots", KEY, Map.of("stock", Value.of(1))));
    List<Host.Image> images = takeImages();
    cluster.waitUntilFlushed();
    cluster.changeSchema(defineTable("other", 1));
    cluster.commit(ADD_ONE);
    cluster.waitUntilFlushed();
    restoreImages(images);

    for (Operation operation :
        List.of(
            new Operation.RowPut("depots", KEY, Map.of()),
            new Operation.RowGet("depots", KEY, false))) {
      assertRefused(operation, "newer copy of this cluster");
    }
    assertThat(cluster.listDatabases().getFirst().problem()).contains("newer copy");
  }

  @Test
  @Tag(WITHOUT_REPLAY)
  void dropIsNotRepeatedOnAnOlderDatabase() {
    AtomicReference<String> olderUrl = new AtomicReference<>();
    cluster.restartNodes(() -> olderUrl.set(copyDatabase(url)));
    cluster.changeSchema(new SchemaChange.DropTable("depots"));
    cluster.waitUntilFlushed();
    cluster.world.runFor(2_000);

    cluster.restartNodes(() -> swapDatabases(url, olderUrl.get()));
    cluster.world.runFor(5_000);

    assertThat(listTableNames()).containsExactly("depots");
  }

  @Test
  void creationThatFailsAfterItsDryRunBlocksOnlyItsTableAndCanBeDropped() {
    cluster.afterNextDryRun = () -> runSql(url, "CREATE TABLE taken (id int8)");
    cluster.changeSchema(defineTable("taken", 1));

    cluster.commit(ADD_ONE);
    assertRefused(putKey("taken"), "already has a relation");
    cluster.restartNodes();
    cluster.commit(ADD_ONE);
    assertThat(readFlushedStock()).isEqualTo("2");
    cluster.changeSchema(defineTable("later", 1));
    cluster.commit(putKey("later"));
    cluster.world.runFor(3_000);
    assertThat(cluster.listDatabases().getFirst().problem()).contains("table taken is pending");
    String snapshot = cluster.submit(new Request.OpenSnapshot(0)).handle();
    Reply read =
        cluster.submit(
            new Request.ReadSnapshot(
                snapshot, List.of(new Operation.RowGet("depots", KEY, false)), 0));
    assertThat(read.results()).as("%s", read).hasSize(1);

    cluster.changeSchema(new SchemaChange.DropTable("taken"));
    cluster.waitUntilFlushed();
    assertThat(cluster.listDatabases().getFirst().problem()).isNull();
    assertThat(listTableNames()).containsExactly("depots", "later", "taken");
  }

  @Test
  void readerThatStartsAfterTheDryRunBlocksOnlyTheAlteredTable() throws SQLException {
    cluster.changeSchema(defineTable("other", 1));
    try (SqlSession reader = SqlSession.open(new PostgresUrl(url))) {
      reader.execute("SET idle_in_transaction_session_timeout = 0");
      reader.begin();
      cluster.afterNextDryRun =
          () -> assertDoesNotThrow(() -> reader.execute("TABLE public.depots"));
      cluster.commit(ADD_ONE);
      cluster.waitForChange(new SchemaChange.RenameColumn("depots", "stock", "amount"));

      cluster.commit(new Operation.RowInsert("other", Map.of("c0", Value.of("key")), Map.of()));
      cluster.cluster.waitUntil(
          "the row is flushed",
          1_000,
          () -> !assertDoesNotThrow(() -> reader.queryStrings("TABLE public.other")).isEmpty());
    }

    cluster.world.runFor(2_000);
    cluster.waitUntilFlushed();
    assertThat(runSql(url, "SELECT amount FROM depots")).containsExactly("1");
    assertThat(cluster.scanTable("depots")).hasSize(1);
  }

  @Test
  void tableWhoseDropIsPendingIsNeitherAdoptedNorAttached() {
    cluster.afterNextDryRun = () -> runSql(url, "CREATE VIEW report AS TABLE depots");
    cluster.changeSchema(new SchemaChange.DropTable("depots"));

    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.CreateTable(DEPOTS)))
        .hasMessageContaining("other objects depend on it");
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.AttachTable("depots")))
        .hasMessageContaining("is pending");

    runSql(url, "DROP VIEW report");
    cluster.changeSchema(new SchemaChange.CreateTable(DEPOTS));
    assertThat(cluster.scanTable("depots")).isEmpty();
  }

  /** As {@code pg_restore --clean --table} does, this leaves the fences and recreates the guard. */
  @Test
  void tableThatWasRestoredAloneIsNotServed() {
    String guard =
        runSql(url, "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'twofold_guard'")
            .getFirst();
    runSql(
        url,
        "CREATE TABLE older (LIKE depots INCLUDING ALL); DROP TABLE depots; ALTER TABLE older RENAME TO depots; "
            + guard
            + "; ALTER TABLE depots ENABLE ALWAYS TRIGGER twofold_guard");
    cluster.restartNodes();

    Reply reply = cluster.execute(List.of(new Operation.RowGet("depots", KEY, false)));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("was replaced");

    runSql(url, "DROP TRIGGER twofold_guard ON depots; INSERT INTO depots VALUES ('south')");
    cluster.changeSchema(new SchemaChange.AttachTable("depots"));
    cluster.world.runFor(1_000);
    assertThat(cluster.scanTable("depots")).hasSize(1);
  }

  @Test
  void databaseThatWasMovedWithPgDumpNeedsAnAttachment() throws IOException, InterruptedException {
    assertCopyIsServedAfterAnAttachment(copyWithPgDump());
  }

  @Test
  void databaseThatWasRestoredWithItsOriginalTransactionIdNeedsAnAttachment()
      throws IOException, InterruptedException {
    String copyUrl = copyWithPgDump();
    // Two new servers assign the same ids. On one server, the recorded id is adjusted instead.
    runSql(
        copyUrl,
        "UPDATE twofold_internal.clusters SET creation_xid = regexp_replace(creation_xid, '^[0-9]+', split_part(%s, ':', 1))"
            .formatted(InternalSchema.CREATION_XID));
    assertCopyIsServedAfterAnAttachment(copyUrl);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TRIGGER twofold_guard_write ON depots",
        "ALTER TABLE depots DISABLE TRIGGER twofold_guard_write",
        "CREATE OR REPLACE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"
      })
  void tableThatLostItsGuardBeforeADumpIsServedOnlyAfterAnAttachment(String statement)
      throws IOException, InterruptedException {
    // Simulated time does not advance, so no inspection precedes the dump.
    runSql(url, statement);
    String copyUrl = copyWithPgDump();
    cluster.restartNodes(() -> swapDatabases(url, copyUrl));
    cluster.cluster.waitUntilHealthy();

    Reply reply = cluster.execute(List.of(new Operation.RowGet("depots", KEY, false)));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("triggers were changed");

    cluster.changeSchema(new SchemaChange.AttachTable("depots"));
    cluster.world.runFor(1_000);
    cluster.commit(ADD_ONE);
    assertThat(runSql(url, "SELECT tgname FROM pg_trigger WHERE tgenabled = 'R'"))
        .containsExactlyInAnyOrder("twofold_guard_write", "twofold_guard_delete");
  }

  private String copyWithPgDump() throws IOException, InterruptedException {
    String copyUrl = createDatabase();
    Process copy =
        new ProcessBuilder("sh", "-c", "pg_dump \"$0\" | psql -q -o /dev/null \"$1\"", url, copyUrl)
            .start();
    assertThat(copy.waitFor()).isZero();
    return copyUrl;
  }

  private void assertCopyIsServedAfterAnAttachment(String copyUrl) {
    cluster.restartNodes(() -> swapDatabases(url, copyUrl));
    cluster.cluster.waitUntilHealthy();
    assertRefused(ADD_ONE, "table attach");
    cluster.changeSchema(new SchemaChange.AttachAllTables(false));

    cluster.commit(ADD_ONE);
    assertThat(readFlushedStock()).isEqualTo("1");
  }

  @Test
  void rejectedFlushIsReportedAndRepeated() {
    runSql(url, "ALTER TABLE depots ADD CONSTRAINT empty CHECK (stock = 0)");
    cluster.commit(ADD_ONE);
    cluster.world.runFor(500);
    assertThat(cluster.listDatabases().getFirst().problem())
        .containsAnyOf("violates check constraint", "CHECK (stock = 0)");
    // The next inspection of the table replaces the flush's error with its cause.
    cluster.world.runFor(500);
    assertThat(cluster.listDatabases().getFirst().problem()).contains("CHECK (stock = 0)");

    runSql(url, "ALTER TABLE depots DROP CONSTRAINT empty");
    assertThat(readFlushedStock()).isEqualTo("1");
  }

  @Test
  void openFlushOfAPausedLeaderIsTerminated() throws SQLException {
    try (Connection paused = new PostgresUrl(url).openConnection()) {
      paused.setAutoCommit(false);
      paused
          .createStatement()
          .execute("UPDATE twofold_internal.fences SET batch_number = batch_number + 1");
      cluster.commit(ADD_ONE);

      assertThat(readFlushedStock()).isEqualTo("1");
      assertThatThrownBy(paused::commit).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void promotedStandbyGetsTheFlushesAndTheDdlThatItLacks() {
    cluster.changeSchema(defineTable("invoices", 1));
    cluster.commit(putKey("invoices"));
    cluster.waitUntilFlushed();
    try (PostgresServer standby = server.startStandby(server.getPort() + 1)) {
      assertThat(runSql(url, "SELECT count(*) FROM depots")).containsExactly("1");
      standby.stop();
      cluster.commit(ADD_ONE);
      cluster.changeSchema(new SchemaChange.RenameColumn("depots", "checked", "counted"));
      cluster.changeSchema(new SchemaChange.DropTable("invoices"));
      cluster.changeSchema(defineTable("invoices", 1));
      cluster.commit(
          ADD_ONE, new Operation.RowPut("invoices", Map.of("c0", Value.of("new")), Map.of()));
      cluster.waitUntilFlushed();
      server.promoteStandby(standby);
    }
    assertThat(runSql(url, "SELECT stock FROM depots WHERE checked ISNULL")).containsExactly("0");
    cluster.world.runFor(3_000);
    assertThat(runSql(url, "SELECT stock FROM depots WHERE counted ISNULL")).containsExactly("2");
    assertThat(runSql(url, "TABLE invoices")).containsExactly("new");
    cluster.commit(ADD_ONE);
    assertThat(readFlushedStock()).isEqualTo("3");
  }

  private List<Host.Image> takeImages() {
    return cluster.cluster.hosts().stream().map(Host::takeImage).toList();
  }

  private void restoreImages(List<Host.Image> images) {
    List<Host> hosts = cluster.cluster.hosts();
    hosts.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    cluster.restartNodes(() -> hosts.forEach(host -> host.restoreImage(images.get(host.id()))));
    cluster.world.runFor(5_000);
  }

  private void assertRefused(Operation operation, String cause) {
    Reply reply = cluster.execute(List.of(operation));
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains(cause);
  }

  private List<String> listTableNames() {
    return runSql(url, "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1");
  }

  private static Operation putKey(String table) {
    return new Operation.RowPut(table, Map.of("c0", Value.of("key")), Map.of());
  }

  private String readFlushedStock() {
    cluster.waitUntilFlushed();
    return runSql(url, "SELECT stock FROM depots WHERE name = 'north'").getFirst();
  }

  private static SchemaChange defineTable(String name, int columnCount) {
    List<Column> columns =
        IntStream.range(0, columnCount)
            .mapToObj(index -> Column.of("c" + index, ColumnType.STRING))
            .toList();
    return new SchemaChange.CreateTable(new TableSchema(name, List.of("c0"), List.of(), columns));
  }
}
