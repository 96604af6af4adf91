package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.RowBinder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * No write commits that a flush would fail on, and one that does holds back only its table (R9).
 */
class RejectedFlushTest extends AttachedCluster {
  private static final String REVISION_TRIGGER =
      """
      CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision = OLD.revision + 1; RETURN NEW; END';
      CREATE TRIGGER revise BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION revise();
      """;
  private static final String ORDERS =
      """
      CREATE TABLE t (id int PRIMARY KEY, state text CHECK (state <> ''), revision int NOT NULL DEFAULT 0);
      CREATE INDEX ON t (lower(state)); CREATE TABLE other (id int PRIMARY KEY);
      """;
  private static final String PAGES =
      """
      CREATE TABLE t (id int PRIMARY KEY, title text, url text, revision int NOT NULL DEFAULT 0);
      CREATE INDEX ON t (title, url);
      """;
  private static final int LARGE_ROW_BYTES = 400_000;
  private static final int UNFLUSHED_ROW_BYTES = 24 << 20;
  private static final String TITLE = "Quarterly report. ".repeat(25);

  @Test
  void rejectedRowHoldsBackOnlyItsTableUntilItIsDeleted() {
    attachTables(ORDERS);
    commitRejectedRow();

    for (int id = 0; id < 16; id++) {
      cluster.commit(createPut("other", id));
    }
    cluster.world.runFor(2_000);
    assertThat(runSql(url, "TABLE other")).hasSize(16);
    assertThat(runSql(url, "TABLE t")).hasSize(39);
    assertThat(readRow("t", 7)).containsEntry("state", Value.of("void"));
    assertThat(cluster.listDatabases())
        .anyMatch(state -> String.valueOf(state.problem()).contains("row (id=7) of table t"));
    assertFails(
        new Operation.RowAdd("t", createKey(7), Map.of("revision", Value.of(1))),
        ErrorCode.UNAVAILABLE,
        "row (id=7) of table t",
        "check constraint");

    cluster.commit(new Operation.RowDelete("t", createKey(7)));
    cluster.waitUntilFlushed();
    cluster.commit(createPut("t", 7, "state", "new"));
    assertThat(cluster.listDatabases()).allMatch(state -> state.problem() == null);
  }

  @Test
  void validRowsBehindManyRejectedOnesAreFlushed() {
    attachTables(ORDERS);
    cluster.waitUntilFlushed();
    cluster.commit(
        IntStream.range(0, 330)
            .mapToObj(id -> createPut("t", id, "state", id < 300 ? "void" : "new"))
            .toArray(Operation[]::new));
    runSql(url, "ALTER TABLE t ADD CHECK (state <> 'void')");

    cluster.cluster.waitUntil(
        "the valid rows are flushed",
        120_000,
        () ->
            cluster.listDatabases().stream().mapToLong(state -> state.unflushedCount()).sum()
                == 300);

    assertThat(runSql(url, "TABLE t")).hasSize(30);
  }

  @Test
  void nullElementSurvivesADatabaseThatReadsItAsText() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, state text, tags text[]); INSERT INTO t VALUES (1, '', '{NULL}')");
    runSql(url, "ALTER DATABASE %s SET array_nulls = off".formatted(getDatabaseName(url)));
    cluster.restartNodes();

    cluster.commit(new Operation.RowUpdate("t", createKey(1), Map.of("state", Value.of("new"))));
    cluster.waitUntilFlushed();

    assertThat(runSql(url, "SELECT state FROM t WHERE tags[1] ISNULL")).containsExactly("new");
  }

  @Test
  void partitionsCompressionOfAColumnInAnIndexPredicateRefusesNothing() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT; ALTER TABLE t ALTER note SET COMPRESSION pglz;
        CREATE INDEX ON t (id) WHERE note IS NOT NULL
        """);

    cluster.commit(createPut("t", 1, "note", "text"));
  }

  @Test
  void unexpectedFailureOfACallHaltsNoNode() {
    List<RuntimeException> defects = new ArrayList<>();
    attachTables(ORDERS);
    cluster.world.setDefectHandler(defects::add);
    Set<String> failedCalls = new HashSet<>();
    cluster.beforeCall =
        name -> {
          if (List.of("tryWrite", "write").contains(name) && failedCalls.add(name)) {
            throw new ClassCastException("injected");
          }
        };

    assertFails(createPut("t", 1, "state", "new"), ErrorCode.TYPE_MISMATCH, "ClassCastException");
    cluster.commit(createPut("t", 1, "state", "new"));
    cluster.waitUntilFlushed();

    assertThat(runSql(url, "TABLE t")).hasSize(1);
    assertThat(defects).hasSize(2);
  }

  @Test
  void putReplacesARejectedRowAfterARestartAndDespiteATrigger() {
    attachTables(ORDERS + REVISION_TRIGGER);
    commitRejectedRow();
    cluster.restartNodes(() -> {});
    cluster.world.runFor(10_000);

    assertFails(createPut("t", 7, "state", "void"), ErrorCode.BOUND_VIOLATED, "check constraint");
    cluster.commit(createPut("t", 7, "state", "paid"));
    cluster.waitUntilFlushed();
    assertThat(runSql(url, "SELECT state || revision FROM t WHERE id = 7"))
        .containsExactly("paid1");
  }

  @Test
  void rejectedRowIsFlushedOnceItsCauseIsRemoved() {
    attachTables(ORDERS);
    commitRejectedRow();
    runSql(url, "ALTER TABLE t DROP CONSTRAINT late");
    cluster.waitUntilFlushed();

    assertThat(runSql(url, "SELECT state FROM t WHERE id = 7")).containsExactly("void");
    cluster.commit(createPut("t", 7, "state", "new"));
  }

  @Test
  void splitOfAShardWithARejectedRowPausesNoWriteAndNamesTheRow() {
    attachTables(ORDERS);
    commitRejectedRow();
    cluster.cluster.waitFor(
        "the splits are queued",
        cluster.getService().changeCluster(new ClusterChange.SplitShard(findShard("t", 7))));

    for (int round = 0; round < 100; round++) {
      long startUs = cluster.world.nowUs();
      cluster.commit(
          IntStream.range(0, 16).mapToObj(id -> createPut("other", id)).toArray(Operation[]::new));
      assertThat(cluster.world.nowUs() - startUs).isLessThan(100_000);
      cluster.world.runFor(50);
    }
    cluster.cluster.waitUntil(
        "the split names its cause",
        120_000,
        () ->
            String.valueOf(cluster.getService().getStatus().join().splits())
                .contains("row (id=7) of table t"));
  }

  @Test
  void detachmentThatARejectedRowDelaysNamesItsCancellation() {
    attachTables(ORDERS);
    commitRejectedRow();
    SchemaChange detachment = new SchemaChange.DetachTable("t");
    CompletableFuture<Catalog> reply = cluster.getService().changeSchema(detachment);
    cluster.cluster.waitUntil("the request ends", 60_000, reply::isDone);

    assertThatThrownBy(reply::join).hasMessageContainingAll("row (id=7)", "'table attach'");
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    cluster.commit(new Operation.RowDelete("t", createKey(7)));
    cluster.waitForChange(detachment);
    assertThat(runSql(url, "TABLE t")).hasSize(39);
  }

  @Test
  void rowThatAPromotedStandbyRejectsHoldsBackOnlyItsTable() {
    attachTables(
        ORDERS
            + "CREATE TABLE large (id int PRIMARY KEY, data text); ALTER TABLE t ADD CONSTRAINT early CHECK (state <> 'void')");
    cluster.waitUntilFlushed();
    cluster.close();
    String standbyUrl = copyDatabase(url);
    runSql(url, "ALTER TABLE t DROP CONSTRAINT early");
    cluster.commit(createPut("t", 7, "state", "void"));
    cluster.commit(
        IntStream.range(0, 16).mapToObj(id -> createPut("other", id)).toArray(Operation[]::new));
    cluster.commit(createPut("t", 8, "state", "void"));
    cluster.waitUntilFlushed();
    // These rows end the replay's first page, so that a later one replaces row 8.
    for (int id = 100; id < 116; id++) {
      cluster.commit(
          new Operation.RowPut(
              "large", createKey(id), Map.of("data", Value.of("x".repeat(300_000)))));
    }
    cluster.waitUntilFlushed();
    cluster.commit(createPut("t", 8, "state", "paid"));
    cluster.waitUntilFlushed();
    cluster.restartNodes(() -> swapDatabases(url, standbyUrl));
    cluster.world.runFor(10_000);

    assertThat(cluster.scanTable("other")).hasSize(16);
    assertThat(readRow("t", 7)).containsEntry("state", Value.of("void"));
    assertThat(readRow("t", 8)).containsEntry("state", Value.of("paid"));
    cluster.commit(createPut("t", 7, "state", "new"));
    cluster.waitUntilFlushed();
    assertThat(runSql(url, "SELECT state FROM t ORDER BY id")).containsExactly("new", "paid");
  }

  @Test
  @ExpectedToFail(
      value =
          "tables7-3: a detachment may have counted the row as flushed, so it cannot become dirty",
      withExceptions = MultipleFailuresError.class)
  void rowThatAPromotedStandbyRejectsDuringADetachmentHoldsBackOnlyItsTable() {
    attachTables(ORDERS + "ALTER TABLE t ADD CONSTRAINT early CHECK (state <> 'void')");
    cluster.waitUntilFlushed();
    cluster.close();
    String standbyUrl = copyDatabase(url);
    runSql(url, "ALTER TABLE t DROP CONSTRAINT early");
    cluster.commit(createPut("t", 7, "state", "void"));
    cluster.beforeCall =
        name -> {
          if (name.equals("waitForStandbys")) {
            throw TwofoldException.unavailable("a standby lags");
          }
        };
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DetachTable("t")))
        .hasMessageContaining("lags");
    cluster.restartNodes(() -> swapDatabases(url, standbyUrl));
    cluster.world.runFor(5_000);

    Reply reply =
        cluster.execute(IntStream.range(0, 16).mapToObj(id -> createPut("other", id)).toList());

    assertAll(() -> assertThat(reply.error()).isNull());
  }

  @Test
  void megabytesOfRejectedRowsRefuseNeitherOtherWritesNorTheirDeletion() {
    int rejectedId = promoteStandbyThatRejectsRows(24);

    cluster.commit(
        IntStream.range(0, 16).mapToObj(id -> createPut("other", id)).toArray(Operation[]::new));
    cluster.commit(new Operation.RowDelete("t", createKey(rejectedId)));
  }

  @Test
  void replayWaitsOnceRejectedRowsFillTheirMemory() {
    promoteStandbyThatRejectsRows(66);

    assertThat(cluster.listDatabases())
        .allMatch(state -> state.unflushedCount() * LARGE_ROW_BYTES < UNFLUSHED_ROW_BYTES)
        .anyMatch(state -> String.valueOf(state.problem()).contains("during a replay"));
    runSql(url, "ALTER TABLE t DROP CONSTRAINT early");
    cluster.world.runFor(5_000);
    cluster.waitUntilFlushed();
    assertThat(runSql(url, "SELECT id FROM t")).hasSize(66);
  }

  @Test
  void updateIsTriedAsItsFlushWritesIt() {
    attachTables(PAGES + REVISION_TRIGGER);
    cluster.commit(
        new Operation.RowInsert(
            "t",
            createKey(1),
            Map.of("title", Value.of(TITLE), "url", Value.of(createRandomText(1_800)))));

    assertFails(
        new Operation.RowUpdate(
            "t", createKey(1), Map.of("url", Value.of(createRandomText(2_400)))),
        ErrorCode.TOO_LARGE,
        "index row size");
  }

  @Test
  void rowWhoseIndexEntryFitsOnlyWithItsOldCompressionIsNotAttached() {
    assertAttachmentRefused(
        PAGES
            + "INSERT INTO t VALUES (1, '%s', '%s'); UPDATE t SET url = '%s'"
                .formatted(TITLE, createRandomText(1_800), createRandomText(2_400)),
        "would not fit an index");
    runSql(url, "UPDATE t SET url = repeat('x', 5000)");
    attachAll();
  }

  @Test
  void partitionWithOtherStorageForAnIndexedColumnIsNotAttached() {
    assertAttachmentRefused(
        """
        CREATE TABLE t (id int PRIMARY KEY, title text, url text) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT; CREATE INDEX ON t (title, url);
        ALTER TABLE rest ALTER url SET STORAGE EXTERNAL
        """,
        "partition rest has another COMPRESSION or STORAGE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "rest IS NOT NULL"})
  void partitionWithACheckOfNoColumnIsNotAttached(String check) {
    assertAttachmentRefused(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t (CHECK (%s)) DEFAULT"
            .formatted(check),
        "partition rest has its own constraint");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timestamptz CHECK (starts_at::text LIKE '% 06:00%')", "morning"})
  void rowThatPassesItsCheckOnlyInItsOwnTimeZoneIsNotAttached(String type) {
    assertAttachmentRefused(
        "CREATE DOMAIN morning AS timestamptz CHECK (VALUE::text LIKE '% 06:00%'); CREATE TABLE t (id int PRIMARY KEY, starts_at "
            + type
            + "); SET timezone = 'Etc/GMT-1'; INSERT INTO t VALUES (1, '2027-01-11 06:00')",
        "would fail its flush",
        "check constraint");
    runSql(url, "SET timezone = 'UTC'; UPDATE t SET starts_at = '2027-01-11 06:00'");
    attachAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"plate", "id"})
  void uniqueIndexThatIgnoresTrailingSpacesIsNotAttached(String column) {
    assertAttachmentRefused(
        "CREATE TABLE t (id varchar(9) PRIMARY KEY, plate varchar(9)); CREATE UNIQUE INDEX ON t (%s bpchar_ops)"
            .formatted(column),
        "as another type");
  }

  @Test
  void newIndexOfOnePartitionStopsTheWrites() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, url text CHECK (url <> '')) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT
        """);
    runSql(url, "CREATE INDEX late ON rest (url)");
    cluster.world.runFor(2_000);

    assertFails(
        createPut("t", 1, "url", createRandomText(3_200)), ErrorCode.UNAVAILABLE, "index late");
  }

  @Test
  void stricterBaseDomainStopsTheWrites() {
    attachTables(
        "CREATE DOMAIN base AS int; CREATE DOMAIN amount AS base; CREATE TABLE t (id int PRIMARY KEY, total amount)");
    cluster.world.runFor(2_000);
    runSql(url, "ALTER DOMAIN base SET NOT NULL");
    cluster.world.runFor(2_000);

    assertFails(createPut("t", 1), ErrorCode.UNAVAILABLE, "domain public.base");
  }

  @Test
  void rowWhoseVirtualColumnFailsIsNotAttached() {
    assumeServerVersion(18);
    assertAttachmentRefused(
        "CREATE TABLE t (id int PRIMARY KEY, speed int GENERATED ALWAYS AS (100 / id)); INSERT INTO t VALUES (0)",
        "column speed",
        "division by zero");
  }

  @Test
  void unreadableRowFailsNoReadOfAnotherTable() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, level float8); CREATE TABLE other (id int PRIMARY KEY)");
    runSql(
        url,
        "SELECT set_config('twofold.founding_id', founding_id || '/' || pg_current_xact_id(), true) FROM twofold_internal.clusters; INSERT INTO t SELECT generate_series(0, 15), 'NaN'");
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int id = 0; id < 16; id++) {
      replies.add(
          cluster.submitAsync(new Request.OneShot("t" + id, List.of(createGet("t", id)), 5_000)));
      replies.add(
          cluster.submitAsync(
              new Request.OneShot("other" + id, List.of(createGet("other", id)), 5_000)));
    }
    cluster.world.runFor(1_000);

    for (int index = 0; index < replies.size(); index++) {
      assertThat(replies.get(index).resultNow().status())
          .isEqualTo(index % 2 == 0 ? Status.RETRY : Status.COMMITTED);
    }
  }

  private ShardId findShard(String table, int id) {
    return cluster
        .cluster
        .waitFor(
            "the row is located",
            cluster.getService().locate(new ClusterService.Target.Row(table, createKey(id))))
        .shard();
  }

  /** Commits 40 rows, and adds a check that rejects row 7 before their flush. */
  private void commitRejectedRow() {
    cluster.waitUntilFlushed();
    cluster.commit(
        IntStream.range(0, 40)
            .mapToObj(id -> createPut("t", id, "state", id == 7 ? "void" : "new"))
            .toArray(Operation[]::new));
    runSql(url, "ALTER TABLE t ADD CONSTRAINT late CHECK (state <> 'void')");
    cluster.world.runFor(3_000);
  }

  /** Returns the id of one of the rows, which are large and all on one shard. */
  private int promoteStandbyThatRejectsRows(int rowCount) {
    url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id int PRIMARY KEY, data text CONSTRAINT early CHECK (data = '')); CREATE TABLE other (id int PRIMARY KEY)");
    cluster =
        RowCluster.createWithSetting(url, "buffer_budget", 4 * UNFLUSHED_ROW_BYTES / 1024 + "KiB");
    attachAll();
    cluster.waitUntilFlushed();
    cluster.close();
    String standbyUrl = copyDatabase(url);
    runSql(url, "ALTER TABLE t DROP CONSTRAINT early");
    Catalog catalog =
        cluster.cluster.waitFor("the catalog arrives", cluster.getService().getCatalog());
    RowBinder binder = new RowBinder(new ShardCounts(1, 3, 1));
    int[] ids =
        IntStream.iterate(0, id -> id + 1)
            .filter(id -> binder.locate("t", createKey(id), catalog).index() == 0)
            .limit(rowCount)
            .toArray();
    for (int id : ids) {
      cluster.commit(createPut("t", id, "data", "x".repeat(LARGE_ROW_BYTES)));
      cluster.world.runFor(30);
    }
    cluster.waitUntilFlushed();
    cluster.close();
    swapDatabases(url, standbyUrl);
    cluster.world.runFor(6_000);
    return ids[0];
  }
}
