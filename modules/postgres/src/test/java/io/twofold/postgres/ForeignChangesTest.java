package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a table's owner can do to it in PostgreSQL while Twofold manages it. */
class ForeignChangesTest extends TestServer {
  /** Longer than a shard takes to inspect its tables. */
  private static final int DETECTION_TIMEOUT_MS = 1_200;

  private static final String UPDATE_WITHOUT_GUARD =
      """
      ALTER TABLE bills DISABLE TRIGGER twofold_guard; UPDATE bills SET amount = amount * 100;
      ALTER TABLE bills ENABLE ALWAYS TRIGGER twofold_guard
      """;

  private static final String UPDATE_THROUGH_PARENT =
      """
      DROP TRIGGER twofold_guard_delete ON bills;
      CREATE TABLE parent (LIKE bills) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION bills DEFAULT;
      UPDATE parent SET amount = amount * 100; ALTER TABLE parent DETACH PARTITION bills
      """;

  private static final String REVERT_TO_FORMAT_2 =
      REVERT_TO_FORMAT_3
          + """
      DROP TRIGGER twofold_guard_write ON bills; DROP TRIGGER twofold_guard_delete ON bills;
      DROP TRIGGER twofold_guard_write ON other; DROP TRIGGER twofold_guard_delete ON other;
      DO $$ BEGIN EXECUTE 'DROP PUBLICATION ' || (SELECT pubname FROM pg_publication); END $$;
      UPDATE twofold_internal.tables SET guard_version = g.xmin || '/' || p.xmin
        FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE tgrelid = relation;
      UPDATE twofold_internal.clusters SET format_version = 2,
        creation_xid = (SELECT xmin::text FROM pg_type WHERE oid = 'twofold_internal.tables'::regtype)
      """;

  private String adminUrl;
  private String url;
  private RowCluster cluster;

  @BeforeEach
  void startCluster() {
    adminUrl = createDatabase();
    String name = getDatabaseName(adminUrl);
    runSql(
        adminUrl,
        "CREATE ROLE %1$s LOGIN PASSWORD 'test'; ALTER DATABASE %1$s OWNER TO %1$s"
            .formatted(name));
    url = adminUrl.replaceFirst("//.*@", "//" + name + ":test@");
    runSql(
        url,
        """
        CREATE TABLE bills (
          id int8 PRIMARY KEY, amount numeric(10, 2) CONSTRAINT low CHECK (amount <= 5000),
          fee numeric(10, 2), note text);
        INSERT INTO bills SELECT id, 10.55, id FROM generate_series(1, 20) id;
        CREATE TABLE other (LIKE bills INCLUDING ALL); INSERT INTO other VALUES (1, 0)
        """);
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(new SchemaChange.AttachTable("bills"));
    cluster.changeSchema(new SchemaChange.AttachTable("other"));
    assertThat(readAmount(1)).isEqualTo("10.55");
    assertThat(readAmount(2)).isEqualTo("10.55");
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void postgresRefusesToRewriteOrDropAColumn() {
    cluster.changeSchema(new SchemaChange.DropColumn("bills", "note"));
    cluster.changeSchema(new SchemaChange.RenameColumn("bills", "fee", "tax"));
    for (String action :
        List.of(
            "ALTER amount TYPE numeric(12, 2) USING amount * 100",
            "ALTER amount TYPE numeric(10, 2) USING amount * 100",
            "DROP tax")) {
      assertThatThrownBy(() -> runSql(url, "ALTER TABLE bills " + action))
          .hasMessageContaining(action.startsWith("DROP") ? "depend" : "trigger");
    }
    assertThat(readAmount(3)).isEqualTo("10.55");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postgresRefusesToGiveATableAParent(boolean isMigratedFromFormat2) {
    if (isMigratedFromFormat2) {
      cluster.restartNodes(() -> runSql(url, REVERT_TO_FORMAT_2));
      cluster.cluster.waitUntilHealthy();
    }
    for (String statements :
        List.of(
            "CREATE TABLE parent (LIKE bills) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION bills DEFAULT",
            "CREATE TABLE parent (LIKE bills); ALTER TABLE bills INHERIT parent")) {
      assertThatThrownBy(() -> runSql(url, statements)).hasMessageContaining("twofold_guard");
    }
    assertThat(readAmount(3)).isEqualTo("10.55");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateThroughATemporaryParentIsDetected(boolean isMigratedFromFormat2) {
    if (isMigratedFromFormat2) {
      cluster.restartNodes(() -> runSql(url, REVERT_TO_FORMAT_2));
      cluster.cluster.waitUntilHealthy();
      assertThat(readAmount(1)).isEqualTo("10.55");
    }
    runSql(url, UPDATE_THROUGH_PARENT);

    assertRefused(cluster.execute(List.of(getBill(1), getBill(3))), "table attach");
    attachAgain();
    assertThat(readAmount(1)).isEqualTo("1055.00");
    assertThat(runSql(url, "SELECT tgname FROM pg_trigger WHERE tgrelid = 'bills'::regclass"))
        .contains("twofold_guard_delete");
  }

  @Test
  void changeOfOwnershipDoesNotAcceptAnUpdateThroughATemporaryParent() {
    runSql(url, UPDATE_THROUGH_PARENT);
    reassignOwnership();

    assertRefused(cluster.execute(List.of(getBill(1), getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @Test
  void temporarilyDisabledRowTriggerIsDetected() {
    runSql(
        url,
        """
        ALTER TABLE bills DISABLE TRIGGER twofold_guard_write;
        ALTER TABLE bills ENABLE REPLICA TRIGGER twofold_guard_write
        """);

    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
  }

  @Test
  void managedTableIsNotReadUnderTheNameOfAnother() {
    runSql(url, "ALTER TABLE other RENAME TO previous; ALTER TABLE bills RENAME TO other");
    Operation read = new Operation.RowGet("other", Map.of("id", Value.of(1)), false);
    assertRefused(cluster.execute(List.of(read)), "other");

    runSql(url, "ALTER TABLE other RENAME TO bills; ALTER TABLE previous RENAME TO other");
    cluster.changeSchema(new SchemaChange.AttachTable("other"));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertThat(getAmount(cluster.commit(read))).isEqualTo("0.00");
  }

  @Test
  void managedTableIsNotDroppedUnderTheNameOfAnother() {
    runSql(url, "ALTER TABLE other RENAME TO previous; ALTER TABLE bills RENAME TO other");
    cluster.waitForChange(new SchemaChange.DropTable("other"));

    assertThat(runSql(url, "SELECT to_regclass('other')")).containsExactly("other");
    assertThat(runSql(url, "SELECT count(*) FROM other")).containsExactly("20");
  }

  @Test
  void grantOnAllFunctionsLeavesTablesReadable() {
    runSql(url, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA twofold_internal TO pg_monitor");

    assertThat(readAmount(3)).isEqualTo("10.55");
  }

  @Test
  void migrationFromFormat2ServesALockedTableAndAddsItsRowTriggersLater() throws SQLException {
    String triggerQuery =
        "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = 'twofold_guard_delete'";
    String formatQuery = "SELECT format_version FROM twofold_internal.clusters";
    try (SqlSession vacuum = SqlSession.open(new PostgresUrl(url))) {
      vacuum.execute("SET idle_in_transaction_session_timeout = '60s'");
      vacuum.begin();
      cluster.restartNodes(
          () -> {
            runSql(url, REVERT_TO_FORMAT_2);
            assertThatCode(() -> vacuum.execute("LOCK public.bills IN SHARE UPDATE EXCLUSIVE MODE"))
                .doesNotThrowAnyException();
          });
      cluster.cluster.waitUntilHealthy();

      cluster.commit(addOne("bills", 1), addOne("other", 1));
      assertThat(readFlushedAmount(1)).isEqualTo("11.55");
      assertThat(runSql(url, triggerQuery)).containsExactly("other");

      vacuum.rollBack();
    }
    cluster.world.runFor(2 * DETECTION_TIMEOUT_MS);

    assertThat(runSql(url, triggerQuery)).containsExactlyInAnyOrder("bills", "other");
    assertThat(runSql(url, formatQuery)).containsExactly("4");
  }

  @Test
  void migrationFromFormat1DelaysOnlyALockedTable() throws SQLException {
    String revertToFormat1 =
        """
        ; CREATE FUNCTION twofold_internal.reject_other_writers() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN RAISE 'outdated guard'; END $$;
        DO $$ DECLARE t record; BEGIN FOR t IN TABLE twofold_internal.tables LOOP
          EXECUTE format('CREATE OR REPLACE TRIGGER twofold_guard BEFORE INSERT OR UPDATE OR DELETE ON %1$s
            EXECUTE FUNCTION twofold_internal.reject_other_writers(%2$L);
            ALTER TABLE %1$s ENABLE ALWAYS TRIGGER twofold_guard', t.relation, t.founding_id);
        END LOOP; END $$;
        DROP FUNCTION twofold_internal.reject_other_transactions;
        ALTER TABLE twofold_internal.clusters DROP format_version, DROP creation_xid;
        ALTER TABLE twofold_internal.tables DROP column_signature, DROP guard_version
        """;
    try (SqlSession vacuum = SqlSession.open(new PostgresUrl(url))) {
      vacuum.execute("SET idle_in_transaction_session_timeout = 0");
      vacuum.begin();
      cluster.restartNodes(
          () -> {
            runSql(url, REVERT_TO_FORMAT_2 + revertToFormat1);
            assertThatCode(() -> vacuum.execute("LOCK public.bills IN SHARE UPDATE EXCLUSIVE MODE"))
                .doesNotThrowAnyException();
          });
      cluster.cluster.waitUntilHealthy();

      cluster.commit(addOne("other", 1));
      assertThat(cluster.execute(List.of(addOne("bills", 1))).error().message())
          .contains("a change of table bills is pending");
      vacuum.rollBack();
    }
    cluster.world.runFor(2 * DETECTION_TIMEOUT_MS);

    cluster.commit(addOne("bills", 1));
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void updateUnderATemporarilyReplacedFunctionIsDetected() {
    runSql(
        url,
        """
        CREATE OR REPLACE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger
          LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        UPDATE bills SET amount = 0;
        """
            + TableGuard.FUNCTION.replace("CREATE", "CREATE OR REPLACE"));

    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
  }

  @Test
  void attachmentRestoresAReplacedGuardFunction() {
    runSql(
        url,
        """
        CREATE OR REPLACE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger
          LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
        """);
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    attachAgain();

    assertThatThrownBy(() -> runSql(url, "DELETE FROM bills"))
        .hasMessageContaining("is managed by Twofold");
    cluster.commit(addOne("bills", 1));
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
    assertRefused(cluster.execute(List.of(addOne("other", 1))), "table attach");

    cluster.changeSchema(new SchemaChange.AttachTable("other"));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    cluster.commit(addOne("other", 1));
    assertThat(readAmount(2)).isEqualTo("10.55");
  }

  @Test
  void attachmentRestoresAGuardFunctionThatRejectsFlushes() {
    cluster.commit(addOne("bills", 1));
    runSql(
        url,
        """
        CREATE OR REPLACE FUNCTION twofold_internal.reject_other_transactions() RETURNS trigger
          LANGUAGE plpgsql AS $$BEGIN RAISE 'read only'; END$$
        """);
    assertThat(runSql(url, "SELECT amount FROM bills WHERE id = 1")).containsExactly("10.55");
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    var reply = cluster.getService().changeSchema(new SchemaChange.AttachTable("bills"));
    cluster.cluster.waitUntil("the attachment ends", 10_000, reply::isDone);

    assertThat(reply).isCompleted();
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void unloggedTableIsNotReadUntilItIsAttachedAgain() {
    cluster.commit(addOne("bills", 1));
    runSql(
        url,
        "ALTER PUBLICATION %s DROP TABLE bills; ALTER TABLE bills SET UNLOGGED"
            .formatted(runSql(url, "SELECT pubname FROM pg_publication").getFirst()));
    assertRefused(cluster.execute(List.of(getBill(3))), "bills");
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertRefused(cluster.execute(List.of(addOne("bills", 1))), "UNLOGGED");
    assertThat(cluster.listDatabases().getFirst().problem()).contains("UNLOGGED");
    cluster.commit(addOne("other", 1));

    runSql(url, "ALTER TABLE bills SET LOGGED");
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertRefused(cluster.execute(List.of(getBill(2))), "table attach");
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
    attachAgain();
    assertThat(readAmount(2)).isEqualTo("10.55");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postgresRefusesToMakeATableUnloggedWhileTheNodesAreStopped(boolean isMigratedFromFormat2) {
    if (isMigratedFromFormat2) {
      cluster.restartNodes(() -> runSql(url, REVERT_TO_FORMAT_2));
      cluster.cluster.waitUntilHealthy();
    }
    cluster.restartNodes(
        () -> {
          assertThatThrownBy(() -> runSql(url, "ALTER TABLE bills SET UNLOGGED"))
              .hasMessageContaining("publication");
          server.kill();
          server.start();
        });
    cluster.cluster.waitUntilHealthy();

    assertThat(readAmount(3)).isEqualTo("10.55");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, DETECTION_TIMEOUT_MS})
  void changeOfOwnershipDoesNotAcceptAnUnguardedUpdate(int delayMs) {
    runSql(url, UPDATE_WITHOUT_GUARD);
    cluster.world.runFor(delayMs);
    reassignOwnership();

    assertRefused(cluster.execute(List.of(getBill(1), getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @Test
  void migrationFromFormat2AfterAChangeOfOwnershipDoesNotAcceptAnUnguardedUpdate() {
    reassignOwnership();
    cluster.restartNodes(
        () -> {
          runSql(url, REVERT_TO_FORMAT_2);
          runSql(url, UPDATE_WITHOUT_GUARD);
        });
    cluster.cluster.waitUntilHealthy();
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeOfOwnershipDuringTheMigrationFromFormat2DoesNotAcceptAnUnguardedUpdate(
      boolean wasReassignedBefore) {
    if (wasReassignedBefore) {
      reassignOwnership();
    }
    cluster.restartNodes(
        () -> {
          runSql(url, REVERT_TO_FORMAT_2);
          runSql(url, UPDATE_WITHOUT_GUARD);
          runSql(
              adminUrl,
              "CREATE ROLE %1$s_next ROLE %1$s; REASSIGN OWNED BY %1$s%2$s TO %1$s_next"
                  .formatted(getDatabaseName(url), wasReassignedBefore ? "_owner" : ""));
        });
    cluster.cluster.waitUntilHealthy();
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void privilegeOnTheSystemIdentifierNeitherStopsTablesNorAcceptsAnUnguardedUpdate(
      boolean isGrantedAgain) {
    cluster.restartNodes(
        () -> runSql(adminUrl, "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC"));
    cluster.cluster.waitUntilHealthy();
    assertThat(readAmount(4)).isEqualTo("10.55");
    if (isGrantedAgain) {
      // Records creation_xid without the system identifier.
      reassignOwnership();
      runSql(adminUrl, "GRANT EXECUTE ON FUNCTION pg_control_system() TO PUBLIC");
    }
    cluster.restartNodes(() -> runSql(url, UPDATE_WITHOUT_GUARD));
    cluster.cluster.waitUntilHealthy();
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP PUBLICATION %s",
        "ALTER PUBLICATION %s DROP TABLE bills",
        "ALTER PUBLICATION %1$s DROP TABLE bills; ALTER PUBLICATION %1$s ADD TABLE bills"
      })
  void tableThatLeftTheGuardPublicationIsRefusedUntilItIsAttached(String statement) {
    runSql(url, statement.formatted(runSql(url, "SELECT pubname FROM pg_publication").getFirst()));
    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    attachAgain();

    assertThatThrownBy(() -> runSql(url, "ALTER TABLE bills SET UNLOGGED"))
        .hasMessageContaining("publication");
    cluster.commit(addOne("bills", 1));
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void tableThatACrashEmptiedWithoutItsGuardPublicationIsRefused() {
    String name = runSql(url, "SELECT pubname FROM pg_publication").getFirst();
    cluster.restartNodes(
        () -> {
          runSql(url, "DROP PUBLICATION %s; ALTER TABLE bills SET UNLOGGED".formatted(name));
          server.kill();
          server.start();
          runSql(url, "ALTER TABLE bills SET LOGGED");
        });
    cluster.cluster.waitUntilHealthy();
    Reply reply = cluster.execute(List.of(getBill(3)));

    assertRefused(reply, "table attach");
  }

  @Test
  void ownerDropsATableAfterASuperuserHasStartedAnotherCluster() throws DatabaseException {
    try (PostgresDatabase second = new PostgresDatabase(adminUrl, "second")) {
      applyCatalog(second, "second", Catalog.EMPTY);
    }

    cluster.changeSchema(new SchemaChange.DropTable("bills"));

    assertThat(runSql(url, "SELECT to_regclass('bills')")).containsOnlyNulls();
  }

  @Test
  void tableWithoutItsGuardIsNotDroppedButDetached() {
    runSql(url, "DROP TRIGGER twofold_guard ON bills");
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DropTable("bills")))
        .hasMessageContaining("'table detach bills'");
    cluster.changeSchema(new SchemaChange.DetachTable("bills"));

    assertThat(runSql(url, "SELECT tgname FROM pg_trigger WHERE tgrelid = 'bills'::regclass"))
        .isEmpty();
    assertThat(runSql(url, "SELECT prrelid::regclass FROM pg_publication_rel"))
        .containsExactly("other");
  }

  @Test
  void maintenanceIsNotTakenForAChange() {
    for (String statement :
        List.of(
            "VACUUM (FULL, FREEZE, ANALYZE)",
            "CLUSTER bills USING bills_pkey",
            "REINDEX TABLE CONCURRENTLY bills",
            "CREATE UNIQUE INDEX ON bills (id, fee)",
            "CREATE INDEX ON bills (fee)",
            "GRANT SELECT ON bills TO PUBLIC",
            "CREATE VIEW report AS SELECT * FROM bills")) {
      runSql(url, statement);
    }
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    cluster.commit(addOne("bills", 3));
    assertThat(readFlushedAmount(3)).isEqualTo("11.55");
  }

  @Test
  void transactionNeverReadsBothSidesOfAnUnguardedUpdate() {
    runSql(url, UPDATE_WITHOUT_GUARD);

    assertRefused(cluster.execute(List.of(getBill(1), getBill(3))), "bills");
  }

  @Test
  void unguardedUpdateStopsItsTableUntilItIsAttachedAgain() {
    cluster.commit(addOne("bills", 1));
    runSql(url, UPDATE_WITHOUT_GUARD);
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertRefused(cluster.execute(List.of(getBill(2))), "table attach");
    assertThat(cluster.listDatabases().getFirst().problem()).contains("bills");
    cluster.commit(addOne("other", 1));
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DropColumn("bills", "note")))
        .hasMessageContaining("table attach");

    attachAgain();
    assertThat(List.of(readAmount(1), readAmount(2))).containsExactly("11.55", "1055.00");
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
    assertThat(cluster.listDatabases().getFirst().problem()).isNull();
  }

  @Test
  void cacheIsDroppedEvenIfNoShardSawTheTableStopped() {
    runSql(url, UPDATE_WITHOUT_GUARD);
    cluster.waitForChange(new SchemaChange.AttachTable("bills"));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertThat(readAmount(2)).isEqualTo("1055.00");
  }

  @Test
  void transactionNeverReadsBothSidesOfAnUpdateThatIsAcceptedAtOnce() {
    LongStream.rangeClosed(3, 10).forEach(this::readAmount);
    runSql(url, UPDATE_WITHOUT_GUARD);
    cluster.getService().changeSchema(new SchemaChange.AttachTable("bills"));

    List<Result> results = List.of();
    for (int round = 0; round < 400; round++) {
      // Only the second row may be uncached.
      Reply reply = cluster.execute(List.of(getBill(1 + round % 10), getBill(11 + round / 40)));
      if (reply.status() == Status.COMMITTED) {
        results = reply.results();
        assertThat(getAmount(results.getFirst())).isEqualTo(getAmount(results.getLast()));
      }
      cluster.world.runFor(2);
    }
    assertThat(getAmount(results.getFirst())).isEqualTo("1055.00");
  }

  @Test
  void openTransactionDoesNotOutliveAnAcceptedUpdate() {
    for (long laterId : List.of(2L, 3L, 4L, 5L)) {
      String handle = cluster.submit(new Request.Begin(null, 10_000, null)).handle();
      Reply first = cluster.submit(new Request.Execute(handle, 1, List.of(getBill(1)), 5_000));
      assertThat(first.results()).hasSize(1);
      runSql(url, UPDATE_WITHOUT_GUARD.replace("* 100", "+ 1"));
      cluster.waitForChange(new SchemaChange.AttachTable("bills"));

      Reply next = cluster.submit(new Request.Execute(handle, 2, List.of(getBill(laterId)), 5_000));
      assertThat(next.status()).as("%s", next).isEqualTo(Status.RETRY);
      cluster.world.runFor(DETECTION_TIMEOUT_MS);
    }
  }

  @Test
  void rowThatAPreparedAttemptHasReadIsReadAgainAfterAnAcceptedUpdate() {
    List<Operation> operations = new ArrayList<>();
    LongStream.rangeClosed(1, 20).forEach(id -> operations.add(insertOther(100 + id)));
    operations.add(getBill(2));
    commitWithoutApplying(operations);
    runSql(url, UPDATE_WITHOUT_GUARD);
    attachAgain();

    assertThat(readAmount(2)).isEqualTo("1055.00");
  }

  @ParameterizedTest
  @CsvSource({
    "amount, 4999.50, 11.55",
    "fee, 99999999.50, id + 1",
    "fee, 7, id + 1",
    "fee, NULL, id + 1"
  })
  void newLeaderAppliesAPreparedAddWhateverValueWasAccepted(
      String column, String foreignValue, String expectedValue) {
    Interceptor commits =
        commitWithoutApplying(
            LongStream.rangeClosed(1, 20).mapToObj(id -> addOne("bills", id, column)).toList());
    runSql(
        url,
        "DROP TRIGGER twofold_guard ON bills; UPDATE bills SET %s = %s"
            .formatted(column, foreignValue));
    cluster.waitForChange(new SchemaChange.AttachTable("bills"));
    cluster.restartNodes();
    commits.release();
    cluster.scanTable("bills");

    cluster.waitUntilFlushed();
    assertThat(
            runSql(
                url, "SELECT count(*) FROM bills WHERE %s = %s".formatted(column, expectedValue)))
        .containsExactly("20");
    cluster.commit(addOne("other", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotNeverDiffersFromAnAddThatWasPreparedAcrossAnAcceptedUpdate(boolean isRestarted) {
    Interceptor commits =
        commitWithoutApplying(
            LongStream.rangeClosed(1, 20).mapToObj(id -> addOne("bills", id)).toList());
    runSql(url, "DROP TRIGGER twofold_guard ON bills; UPDATE bills SET amount = 4999.50");
    cluster.waitForChange(new SchemaChange.AttachTable("bills"));
    if (isRestarted) {
      cluster.restartNodes();
    }

    Reply early = readFromNewSnapshot(1);
    commits.release();

    assertThat(readAmount(1)).isEqualTo("11.55");
    assertThat(early.status()).as("%s", early).isEqualTo(Status.RETRY);
    assertThat(early.error().code()).isEqualTo(ErrorCode.SNAPSHOT_LOST);
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertThat(getAmount(readFromNewSnapshot(1).results().getFirst())).isEqualTo("11.55");
  }

  @Test
  void newLeaderAppliesAPreparedAddToTheRowOfLaterCommitsEvenIfItWasDeleted() {
    Interceptor commits = commitWithoutApplying(List.of(addOne("bills", 1), addOne("other", 1)));
    cluster.commit(addOne("bills", 1));
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
    runSql(url, "DROP TRIGGER twofold_guard ON bills; DELETE FROM bills");
    cluster.restartNodes();
    commits.release();
    attachAgain();

    assertThat(readAmount(1)).isEqualTo("12.55");
  }

  @Test
  void snapshotSettlesARecoveredAddOnAnAttachedTable() {
    commitWithoutApplying(
        LongStream.rangeClosed(1, 20).mapToObj(id -> addOne("bills", id)).toList());
    cluster.restartNodes();
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertThat(getAmount(readFromNewSnapshot(1).results().getFirst())).isEqualTo("11.55");
  }

  @Test
  void addAfterAnAcceptedUpdateDoesNotUseTheRowOfAnEarlierAdd() {
    String handle = cluster.submit(new Request.Begin("earlier", 10_000, null)).handle();
    Reply first =
        cluster.submit(new Request.Execute(handle, 1, List.of(addOne("bills", 1)), 5_000));
    assertThat(first.results()).as("%s", first).hasSize(1);
    runSql(url, UPDATE_WITHOUT_GUARD);
    attachAgain();

    var later =
        cluster
            .cluster
            .hosts()
            .getFirst()
            .node()
            .transactions()
            .submit(new Request.OneShot("later", List.of(addOne("bills", 1)), 5_000));
    cluster.world.runFor(100);
    cluster.submit(new Request.Rollback(handle));

    assertThat(cluster.cluster.waitFor("the add ends", later).status()).isEqualTo(Status.COMMITTED);
    assertThat(readAmount(1)).isEqualTo("1056.00");
  }

  @Test
  void feedHasAnAcceptedUpdateBetweenTheWritesBeforeAndAfterIt() {
    String cursor = cluster.submit(new Request.EnableFeed(null)).findFeedPage().cursor();
    cluster.commit(addOne("bills", 1));
    // Nothing has changed, so this has no entry.
    attachAgain();
    runSql(url, UPDATE_WITHOUT_GUARD);
    attachAgain();
    String snapshotCursor = cluster.submit(new Request.OpenSnapshot(0)).findFeedPage().cursor();
    cluster.commit(addOne("bills", 2));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    List<FeedTransaction> entries = readFeed(cursor);
    assertThat(entries)
        .extracting(FeedTransaction::schemaChange)
        .containsExactly(null, new SchemaChange.AttachTable("bills"), null);
    assertThat(readFeed(snapshotCursor)).containsExactly(entries.getLast());
  }

  @Test
  void newLeaderKeepsAPreparedAddWhileNarrowerBoundsAreChecked() {
    Interceptor commits =
        commitWithoutApplying(
            LongStream.rangeClosed(1, 20).mapToObj(id -> addOne("bills", id)).toList());
    cluster
        .getService()
        .changeSchema(new SchemaChange.SetBounds("bills", "amount", null, Value.of(11)));
    cluster.world.runFor(500);
    cluster.restartNodes();
    commits.release();

    assertThat(readAmount(1)).isEqualTo("11.55");
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void settingThatOutlastsATransactionDoesNotOpenTheGuard() {
    for (String suffix : List.of("''", "'/' || pg_current_xact_id()")) {
      String statement =
          """
          DO $$ BEGIN
            PERFORM set_config('twofold.founding_id', founding_id || %s, false) FROM twofold_internal.clusters;
            COMMIT; UPDATE bills SET amount = 0;
          END $$
          """
              .formatted(suffix);
      assertThatThrownBy(() -> runSql(url, statement)).hasMessageContaining("managed by Twofold");
    }
  }

  @Test
  void detachmentKeepsACommitThatWasUnflushedWhenTheGuardWasDisabled() {
    cluster.commit(addOne("bills", 1));
    runSql(url, "ALTER TABLE bills DISABLE TRIGGER twofold_guard");
    cluster.waitForChange(new SchemaChange.DetachTable("bills"));
    cluster.changeSchema(new SchemaChange.AttachTable("bills"));
    assertThat(readAmount(1)).isEqualTo("11.55");
  }

  @Test
  void commitWaitsWhileItsColumnsAreChanged() {
    cluster.commit(addOne("bills", 1));
    runSql(
        url,
        "DROP TRIGGER twofold_guard ON bills; ALTER TABLE bills ALTER amount TYPE numeric(10, 0)");
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertThat(cluster.listDatabases().getFirst().unflushedCount()).isEqualTo(1);
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DropTable("bills")))
        .hasMessageContaining("table detach");
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DetachTable("bills")))
        .hasMessageContaining("has flushed")
        .hasMessageContaining("table attach");
    assertThatThrownBy(this::attachAgain).hasMessageContaining("column amount");

    runSql(url, "ALTER TABLE bills ALTER amount TYPE numeric(10, 2)");
    attachAgain();
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void swappedColumnsAreNotServed() {
    String swap =
        "ALTER TABLE bills RENAME amount TO x; ALTER TABLE bills RENAME fee TO amount; ALTER TABLE bills RENAME x TO fee";
    runSql(url, swap);
    assertRefused(cluster.execute(List.of(getBill(3))), "bills");

    runSql(url, swap);
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertThat(readAmount(3)).isEqualTo("10.55");
  }

  @Test
  void rowsOutsideTheSchemaAreNotAccepted() {
    cluster.changeSchema(new SchemaChange.SetBounds("bills", "fee", Value.of(0), null));
    runSql(url, "DROP TRIGGER twofold_guard ON bills");
    for (String fee : List.of("-1", "'NaN'")) {
      runSql(url, "UPDATE bills SET fee = " + fee);
      assertThatThrownBy(this::attachAgain).hasMessageContaining("a row violates");
    }
  }

  @Test
  void valueThatTwofoldCannotRepresentHaltsNoNode() {
    runSql(
        url,
        """
        SELECT set_config('twofold.founding_id', founding_id || '/' || pg_current_xact_id(), true)
          FROM twofold_internal.clusters;
        UPDATE bills SET fee = 'NaN' WHERE id = 3
        """);

    assertRefused(cluster.execute(List.of(getBill(3))), "column fee");
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    assertThat(readAmount(4)).isEqualTo("10.55");
  }

  @Test
  void boundCannotBeWidenedPastACheck() {
    for (Value max : List.of(Value.of("5000.01"), Value.NULL)) {
      assertThatThrownBy(
              () -> cluster.changeSchema(new SchemaChange.SetBounds("bills", "amount", null, max)))
          .hasMessageContaining("CHECK");
    }

    runSql(url, "ALTER TABLE bills DROP CONSTRAINT low");
    cluster.changeSchema(new SchemaChange.SetBounds("bills", "amount", null, Value.NULL));
  }

  @Test
  void whatCouldRejectAFlushStopsTheWritesOfItsTableAndLosesNoCommit() {
    String cases =
        """
        ALTER TABLE bills ALTER note SET STORAGE PLAIN | PLAIN | ALTER TABLE bills ALTER note SET STORAGE EXTENDED
        REVOKE UPDATE ON bills FROM CURRENT_USER | UPDATE | GRANT UPDATE ON bills TO CURRENT_USER
        REVOKE SELECT ON bills FROM CURRENT_USER | SELECT | GRANT SELECT ON bills TO CURRENT_USER
        ALTER TABLE bills ADD CONSTRAINT c CHECK (fee < 50) | CHECK | ALTER TABLE bills DROP CONSTRAINT c
        ALTER TABLE bills ALTER fee SET NOT NULL | NOT NULL | ALTER TABLE bills ALTER fee DROP NOT NULL
        CREATE UNIQUE INDEX i ON bills (fee) | is unique | DROP INDEX i
        CREATE RULE r AS ON DELETE TO bills DO INSTEAD NOTHING | rule r | DROP RULE r ON bills
        CREATE TABLE child () INHERITS (bills) | child table | DROP TABLE child
        ALTER TABLE bills ADD extra int CHECK (extra > 0) | column extra | ALTER TABLE bills DROP extra
        """;
    int commitCount = 0;
    for (String line : cases.lines().toList()) {
      String[] changeErrorAndUndo = line.split(" \\| ", 3);
      cluster.commit(addOne("bills", 1));
      commitCount++;
      runSql(url, changeErrorAndUndo[0]);
      cluster.world.runFor(DETECTION_TIMEOUT_MS);

      assertRefused(cluster.execute(List.of(addOne("bills", 1))), changeErrorAndUndo[1]);
      assertThat(cluster.listDatabases().getFirst().problem()).contains(changeErrorAndUndo[1]);
      cluster.commit(addOne("other", 1));

      runSql(url, changeErrorAndUndo[2]);
      cluster.world.runFor(DETECTION_TIMEOUT_MS);
      assertThat(readFlushedAmount(1)).as(line).isEqualTo((10 + commitCount) + ".55");
    }
  }

  @Test
  void rejectedFlushStopsWritesButNotReads() {
    revokeFenceUpdates();
    cluster.commit(addOne("bills", 1));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);

    assertRefused(cluster.execute(List.of(addOne("bills", 1))), "permission denied");
    assertThat(readAmount(1)).isEqualTo("11.55");

    runSql(url, "GRANT UPDATE ON twofold_internal.fences TO CURRENT_USER");
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
    cluster.commit(addOne("bills", 1));
  }

  @Test
  void retriesOfARejectedFlushReuseTheirSession() {
    String countQuery = "SELECT sessions FROM pg_stat_database WHERE datname = current_database()";
    revokeFenceUpdates();
    cluster.commit(addOne("bills", 1));
    long initialCount = Long.parseLong(runSql(url, countQuery).getFirst());

    // A shard retries every 100 ms. Earlier sessions may be counted late.
    cluster.world.runFor(5_000);

    assertThat(Long.parseLong(runSql(url, countQuery).getFirst()) - initialCount).isLessThan(20);
  }

  @Test
  void migrationAddsOnlyATableThatWasNeverRewrittenToThePublication() {
    cluster.restartNodes(
        () ->
            runSql(
                url,
                REVERT_TO_FORMAT_2
                    + "; ALTER TABLE bills SET UNLOGGED; ALTER TABLE bills SET LOGGED"));
    cluster.cluster.waitUntilHealthy();
    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
    assertThat(runSql(url, "SELECT prrelid::regclass FROM pg_publication_rel"))
        .containsExactly("other");
  }

  @Test
  void migrationFromFormat3KeepsAChangedTableRefused() {
    runSql(url, UPDATE_WITHOUT_GUARD);
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    cluster.restartNodes(() -> runSql(url, REVERT_TO_FORMAT_3));
    cluster.cluster.waitUntilHealthy();
    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.commit(addOne("other", 1));
  }

  @Test
  void migrationTrustsNoTableWhoseRecordedFunctionWasEdited() {
    cluster.restartNodes(
        () ->
            runSql(
                url,
                TableGuard.FUNCTION
                        .replace("CREATE", "CREATE OR REPLACE")
                        .replace("RAISE", "RAISE NOTICE")
                    + "; UPDATE twofold_internal.tables SET guard_version = "
                    + TableGuard.VERSION
                    + ";"
                    + REVERT_TO_FORMAT_3));
    cluster.cluster.waitUntilHealthy();
    assertRefused(cluster.execute(List.of(getBill(3))), "table attach");
    cluster.changeSchema(new SchemaChange.AttachAllTables(true));
    cluster.changeSchema(new SchemaChange.DropColumn("bills", "note"));
    cluster.commit(addOne("bills", 3), addOne("other", 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TRIGGER twofold_guard ON bills",
        "INSERT INTO twofold_internal.fences SELECT founding_id || '/released_tables', table_id, 0 FROM twofold_internal.tables WHERE name = 'bills'"
      })
  void tableThatWasReleasedUnderFormat3IsNeverDeleted(String release) {
    cluster.restartNodes(() -> runSql(url, REVERT_TO_FORMAT_3 + release));
    attachAgain();
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.DropTable("bills")))
        .hasMessageContaining("table detach");
    cluster.changeSchema(new SchemaChange.DetachTable("bills"));
    assertThat(runSql(url, "DELETE FROM bills RETURNING id")).hasSize(20);
  }

  @Test
  void attachmentRestoresADroppedGuardFunction() {
    runSql(url, "DROP FUNCTION twofold_internal.reject_other_transactions CASCADE");
    cluster.changeSchema(new SchemaChange.AttachAllTables(true));
    cluster.commit(addOne("bills", 1), addOne("other", 1));
    assertThatThrownBy(() -> runSql(url, "DELETE FROM other"))
        .hasMessageContaining("is managed by Twofold");
  }

  @Test
  void attachmentNamesTheMissingPrivilegeForThePublication() {
    runSql(
        url,
        "DROP PUBLICATION %s; REVOKE CREATE ON DATABASE %s FROM CURRENT_USER"
            .formatted(
                runSql(url, "SELECT pubname FROM pg_publication").getFirst(),
                getDatabaseName(url)));
    assertThatThrownBy(this::attachAgain).hasMessageContaining("GRANT CREATE ON DATABASE");
  }

  @Test
  void objectsOnTheSearchPathChangeNoStatement() {
    cluster.restartNodes(
        () ->
            runSql(
                url,
                "CREATE EXTENSION intarray; CREATE FUNCTION unnest(int8[]) RETURNS SETOF int8 LANGUAGE sql AS 'SELECT 0::int8'"));
    cluster.changeSchema(new SchemaChange.DropColumn("bills", "note"));
    cluster.commit(addOne("bills", 3));
    assertThat(readFlushedAmount(3)).isEqualTo("11.55");
  }

  @Test
  void flushIsRepeatedWithoutThePrivilegeToTerminateSessions() {
    runSql(adminUrl, "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
    revokeFenceUpdates();
    cluster.commit(addOne("bills", 1));
    cluster.world.runFor(300);
    runSql(url, "GRANT UPDATE ON twofold_internal.fences TO CURRENT_USER");
    assertThat(readFlushedAmount(1)).isEqualTo("11.55");
  }

  @Test
  void addThatWasPreparedBeforeAColumnChangeDelaysNoAddAndNoSnapshot() {
    commitWithoutApplying(
        LongStream.rangeClosed(1, 20).mapToObj(id -> addOne("bills", id)).toList());
    cluster.waitForChange(new SchemaChange.DropColumn("bills", "note"));
    cluster.commit(addOne("bills", 1));
    assertThat(getAmount(readFromNewSnapshot(1).results().getFirst())).isEqualTo("12.55");
  }

  @Test
  void snapshotPastTheConnectionLimitIsRefusedAndWritesContinue() {
    runSql(adminUrl, "ALTER ROLE %s CONNECTION LIMIT 3".formatted(getDatabaseName(url)));

    Reply reply = cluster.submit(new Request.OpenSnapshot(0));

    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("too many connections");
    cluster.commit(addOne("bills", 3));
    cluster.waitUntilFlushed();
    assertThat(runSql(adminUrl, "SELECT amount FROM bills WHERE id = 3")).containsExactly("11.55");
  }

  /** First lets the fences advance after the attachments, so that the next flush is a commit's. */
  private void revokeFenceUpdates() {
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
    runSql(url, "REVOKE UPDATE ON twofold_internal.fences FROM CURRENT_USER");
  }

  private void attachAgain() {
    cluster.changeSchema(new SchemaChange.AttachTable("bills"));
    cluster.world.runFor(DETECTION_TIMEOUT_MS);
  }

  private void reassignOwnership() {
    runSql(
        adminUrl,
        "CREATE ROLE %1$s_owner ROLE %1$s; REASSIGN OWNED BY %1$s TO %1$s_owner"
            .formatted(getDatabaseName(url)));
    cluster.world.runFor(2 * DETECTION_TIMEOUT_MS);
  }

  /** Commits a transaction that stays prepared on the row shards until the result is released. */
  private Interceptor commitWithoutApplying(List<Operation> operations) {
    List<Integer> addresses =
        IntStream.range(0, 3)
            .mapToObj(index -> Endpoint.PARTICIPANT.getAddress(ShardId.of(Role.ROW, index)))
            .toList();
    AtomicLong heldSequence = new AtomicLong(-1);
    Interceptor commits =
        cluster
            .world
            .network()
            .hold(
                envelope ->
                    addresses.contains(envelope.address())
                        && ParticipantRequest.decode(envelope.openReader())
                            instanceof ParticipantRequest.Commit commit
                        && heldSequence.updateAndGet(held -> held < 0 ? commit.sequence() : held)
                            == commit.sequence());
    cluster.commit(operations.toArray(Operation[]::new));
    return commits;
  }

  private List<FeedTransaction> readFeed(String cursor) {
    return cluster.submit(new Request.ReadFeed(cursor, 0)).findFeedPage().transactions();
  }

  private Reply readFromNewSnapshot(long id) {
    Reply opened = cluster.submit(new Request.OpenSnapshot(0));
    assertThat(opened.handle()).as("%s", opened).isNotNull();
    return cluster.submit(new Request.ReadSnapshot(opened.handle(), List.of(getBill(id)), 0));
  }

  private String readAmount(long id) {
    return getAmount(cluster.commit(getBill(id)));
  }

  private static String getAmount(Result row) {
    return ((Value.Decimal) ((Result.Row) row).columns().get("amount")).value().toPlainString();
  }

  private String readFlushedAmount(long id) {
    cluster.waitUntilFlushed();
    return runSql(url, "SELECT amount FROM bills WHERE id = " + id).getFirst();
  }

  private static void assertRefused(Reply reply, String cause) {
    assertThat(reply.status()).as("%s: %s", cause, reply).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(reply.error().message()).contains(cause);
  }

  private static Operation getBill(long id) {
    return new Operation.RowGet("bills", Map.of("id", Value.of(id)), false);
  }

  private static Operation addOne(String table, long id) {
    return addOne(table, id, "amount");
  }

  private static Operation addOne(String table, long id, String column) {
    return new Operation.RowAdd(table, Map.of("id", Value.of(id)), Map.of(column, Value.of(1)));
  }

  private static Operation insertOther(long id) {
    return new Operation.RowInsert("other", Map.of("id", Value.of(id)), Map.of());
  }
}
