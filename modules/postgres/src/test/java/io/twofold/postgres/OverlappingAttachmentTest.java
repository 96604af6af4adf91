package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.rowstore.external.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments that are repeated, or that overlap other changes of their table. */
class OverlappingAttachmentTest extends TestServer {
  private static final SchemaChange ATTACHMENT = new SchemaChange.AttachTable("t");
  private static final SchemaChange DROP = new SchemaChange.DropTable("t");
  private static final String DROP_GUARD = "DROP TRIGGER twofold_guard ON t";
  private static final String UPDATE = "UPDATE t SET id = 2 RETURNING id";
  private static final String RAISE_FENCES =
      "UPDATE twofold_internal.fences SET batch_number = batch_number + 1000";
  private static final String SELECT_GUARDS =
      "SELECT 1 FROM pg_trigger WHERE tgname = 'twofold_guard'";

  private String url;
  private RowCluster cluster;
  private TableSchema schema;

  @BeforeEach
  void attachTable() {
    url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY, level int8); INSERT INTO t VALUES (1)");
    cluster = RowCluster.createOnPostgres(1, url);
    schema = cluster.changeSchema(ATTACHMENT).getTable("t").schema();
  }

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void endOfAFeedDoesNotCompleteAnAttachment() {
    cluster.submit(new Request.EnableFeed(issueToken()));
    runSql(url, "ALTER TABLE t DISABLE TRIGGER twofold_guard");

    CompletableFuture<Catalog> reply =
        attachWithPause(
            "reattachTable",
            () -> {
              cluster.submit(new Request.DisableFeed(issueToken()));
              cluster.world.runFor(1_000);
              assertThat(runSql(url, "SELECT guard_state FROM twofold_internal.tables").getFirst())
                  .isEqualTo(GuardState.ATTACHING.name());
            });

    assertThat(reply).isCompleted();
    assertThat(cluster.scanTable("t")).hasSize(1);
  }

  @Test
  void attachmentReusesAnIntactPendingGuard() {
    String selectVersion = "SELECT xmin FROM pg_trigger WHERE tgname = 'twofold_guard'";
    runSql(url, DROP_GUARD);

    CompletableFuture<Catalog> reply =
        attachWithPause(
            "reattachTable",
            () -> {
              var version = runSql(url, selectVersion);
              cluster.waitForChange(ATTACHMENT);
              assertThat(runSql(url, selectVersion)).isEqualTo(version);
            });

    assertThat(reply).isCompleted();
  }

  @Test
  void attachmentChecksTheTableAgainIfAPendingGuardWasBypassed() {
    runSql(url, DROP_GUARD);

    var _ =
        attachWithPause(
            "reattachTable",
            () -> {
              runSql(url, DROP_GUARD + "; ALTER TABLE t DROP level");
              assertThatThrownBy(() -> cluster.waitForChange(ATTACHMENT))
                  .hasMessageContaining("level");
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {DROP_GUARD, "ALTER TABLE t DISABLE TRIGGER twofold_guard"})
  void attachmentThatOneServerRefusesLeavesTheTableOpenOnTheOther(String guardChange) {
    String firstUrl = createDatabase();
    String secondUrl = createDatabase();
    try (RowCluster twoServers = RowCluster.createOnPostgres(1, firstUrl, secondUrl)) {
      twoServers.changeSchema(new SchemaChange.CreateTable(schema));
      runSql(firstUrl, guardChange);
      runSql(secondUrl, DROP_GUARD + "; ALTER TABLE t DROP level");

      assertThatThrownBy(() -> twoServers.waitForChange(ATTACHMENT)).hasMessageContaining("level");

      assertThat(runSql(firstUrl, "INSERT INTO t VALUES (1) RETURNING id")).containsExactly("1");
    }
  }

  @Test
  void refusedAttachmentKeepsAGuardThatAnotherHasReused() {
    String firstUrl = createDatabase();
    String secondUrl = createDatabase();
    try (RowCluster twoServers = RowCluster.createOnPostgres(1, firstUrl, secondUrl)) {
      Catalog catalog = twoServers.changeSchema(new SchemaChange.CreateTable(schema));
      runSql(firstUrl, DROP_GUARD);
      runSql(secondUrl, DROP_GUARD + "; ALTER TABLE t DROP level");
      overlapFirstReattachment(
          twoServers,
          firstUrl,
          (database, foundingId) -> database.reattachTable(foundingId, catalog, "t", Map.of()));

      assertThatThrownBy(() -> twoServers.waitForChange(ATTACHMENT)).hasMessageContaining("level");

      assertThatThrownBy(() -> runSql(firstUrl, UPDATE)).hasMessageContaining("managed by Twofold");
    }
  }

  @Test
  void attachmentRestoresAGuardThatARefusedOneHasReusedAndRemoved() {
    String firstUrl = createDatabase();
    String secondUrl = createDatabase();
    try (RowCluster twoServers = RowCluster.createOnPostgres(1, firstUrl, secondUrl)) {
      Catalog catalog = twoServers.changeSchema(new SchemaChange.CreateTable(schema));
      runSql(firstUrl, DROP_GUARD);
      runSql(secondUrl, DROP_GUARD);
      overlapFirstReattachment(
          twoServers,
          firstUrl,
          (database, foundingId) ->
              database.cancelReattachment(
                  foundingId, "t", database.reattachTable(foundingId, catalog, "t", Map.of())));

      twoServers.waitForChange(ATTACHMENT);

      assertThatThrownBy(() -> runSql(firstUrl, UPDATE)).hasMessageContaining("managed by Twofold");
      assertThat(twoServers.scanTable("t")).isEmpty();
    }
  }

  /** A scan holds the schema lock, without which the recorded change would stay pending. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachmentScansNoTableDuringAColumnChange(boolean isListed) {
    SchemaChange otherAttachment = new SchemaChange.AttachTable("other");
    runSql(url, "CREATE TABLE other (id int8 PRIMARY KEY)");
    if (isListed) {
      cluster.waitForChange(otherAttachment);
      runSql(url, "DROP TRIGGER twofold_guard ON other");
    }
    SchemaChange addition =
        new SchemaChange.AddColumn("t", Column.of("note", ColumnType.STRING).withNullable());

    CompletableFuture<Catalog> reply =
        cluster.changeSchemaWithPause(
            addition,
            "checkCatalog",
            () ->
                assertThatThrownBy(() -> cluster.waitForChange(otherAttachment))
                    .hasMessageContaining("another schema change is in progress"));

    assertThat(reply).isCompleted();
    assertThat(runSql(url, SELECT_GUARDS)).hasSize(1);
    cluster.waitForChange(otherAttachment);
    assertThat(cluster.scanTable("other")).isEmpty();
  }

  @Test
  void attachmentScansNoTableDuringACreation() {
    runSql(url, "CREATE TABLE other (id int8 PRIMARY KEY)");
    TableSchema created = new TableSchema("created", List.of("id"), List.of(), schema.columns());
    List<String> guards = new ArrayList<>();

    var _ =
        cluster.changeSchemaWithPause(
            new SchemaChange.CreateTable(created),
            "checkCatalog",
            () -> {
              var reply = cluster.getService().changeSchema(new SchemaChange.AttachTable("other"));
              cluster.cluster.waitUntil("the attachment ends", 10_000, reply::isDone);
              guards.addAll(runSql(url, SELECT_GUARDS));
            });

    assertSoftly(softly -> softly.assertThat(guards).hasSize(1));
  }

  @Test
  void attachmentOfAnotherClusterScansNoTableDuringACreation() throws DatabaseException {
    runSql(url, "CREATE TABLE other (id int8 PRIMARY KEY)");
    TableSchema created = new TableSchema("created", List.of("id"), List.of(), schema.columns());
    List<String> guards = new ArrayList<>();

    try (PostgresDatabase second = new PostgresDatabase(url, "second")) {
      applyCatalog(second, "second", Catalog.EMPTY);
      var _ =
          cluster.changeSchemaWithPause(
              new SchemaChange.CreateTable(created),
              "checkCatalog",
              () -> {
                try {
                  second.attachTable("second", "other", Map.of(), CLUSTER_VERSION);
                } catch (DatabaseException e) {
                  assertThat(e).hasMessageContaining("another schema change is in progress");
                }
                guards.addAll(runSql(url, SELECT_GUARDS + " AND tgrelid = 'other'::regclass"));
              });
    }

    assertSoftly(softly -> softly.assertThat(guards).isEmpty());
  }

  @Test
  void refusedAttachmentKeepsTheGuardThatAnotherHasRehearsed() {
    runSql(url, "CREATE TABLE other (id int8 PRIMARY KEY)");
    String foundingId = runSql(url, "SELECT founding_id FROM twofold_internal.clusters").getFirst();

    try (PostgresDatabase refused = new PostgresDatabase(url, "test")) {
      CompletableFuture<Catalog> reply =
          cluster.changeSchemaWithPause(
              new SchemaChange.AttachTable("other"),
              "checkCatalog",
              () -> {
                var _ = catchThrowable(() -> refused.cancelAttachment(foundingId, "other"));
              });

      assertThat(reply).isCompleted();
    }
    assertThat(cluster.scanTable("other")).isEmpty();
  }

  @Test
  void attachmentThatAnotherOvertookLeavesAnUnguardedTableOpen() {
    runSql(url, DROP_GUARD);

    CompletableFuture<Catalog> reply =
        attachWithPause(
            "isTableChanged",
            () -> {
              cluster.waitForChange(ATTACHMENT);
              runSql(url, DROP_GUARD);
            });

    assertThat(reply).isCompletedExceptionally();
    assertThat(runSql(url, UPDATE)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedDefinitionDoesNotCancelAnAttachment(boolean isCreation) {
    runSql(url, DROP_GUARD);
    SchemaChange repeat =
        isCreation
            ? new SchemaChange.CreateTable(schema)
            : new SchemaChange.AddColumn("t", Column.of("level", ColumnType.INT64).withNullable());

    assertThat(attachWithPause("reattachTable", () -> cluster.waitForChange(repeat))).isCompleted();

    assertThat(cluster.scanTable("t")).hasSize(1);
  }

  @Test
  void overlappingAttachmentsOfAChangedTableBothSucceed() {
    runSql(url, DROP_GUARD);

    assertThat(attachWithPause("reattachTable", () -> cluster.waitForChange(ATTACHMENT)))
        .isCompleted();

    assertThat(cluster.scanTable("t")).hasSize(1);
  }

  @Test
  void repeatedAttachmentFencesOnlyDropsAndAttachmentsOfAChangedTable() {
    ChangeToken token = issueToken();
    ChangeToken abandonedToken = issueToken();
    cluster.waitForChange(ATTACHMENT);

    changeSchema(ATTACHMENT, token);
    assertThatThrownBy(() -> changeSchema(DROP, token)).hasMessageContaining("a later request");
    runSql(url, DROP_GUARD);
    assertThatThrownBy(() -> changeSchema(ATTACHMENT, abandonedToken))
        .hasMessageContaining("a later request");

    assertThat(runSql(url, UPDATE)).containsExactly("2");
  }

  @Test
  void repeatedAttachmentDoesNotCancelAChangeOfBounds() {
    ChangeToken token = issueToken();
    cluster.waitForChange(ATTACHMENT);

    Catalog catalog =
        changeSchema(new SchemaChange.SetBounds("t", "level", null, Value.of(9)), token);

    assertThat(catalog.getTable("t").schema().getColumn("level").max()).isEqualTo(Value.of(9));
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "other"})
  void attachmentInstallsNoGuardInADatabaseThatFailsItsFenceCheck(String name) {
    runSql(url, DROP_GUARD + "; CREATE TABLE other (id int8 PRIMARY KEY)");
    cluster.world.runFor(1_000);
    runSql(url, RAISE_FENCES);
    cluster.world.runFor(1_000);

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable(name)))
        .hasMessageContaining("cannot attach table " + name);

    assertThat(runSql(url, SELECT_GUARDS)).isEmpty();
  }

  @Test
  void attachmentInstallsNoGuardInADatabaseThatWasReplacedSinceTheLatestFenceCheck() {
    runSql(url, DROP_GUARD);
    cluster.world.runFor(1_000);
    cluster.afterCall =
        name -> {
          if (name.equals("isTableChanged")) {
            runSql(url, RAISE_FENCES);
          }
        };

    CompletableFuture<Catalog> reply = cluster.getService().changeSchema(ATTACHMENT);
    cluster.cluster.waitUntil("the attachment ends", 10_000, reply::isDone);

    assertSoftly(softly -> softly.assertThat(runSql(url, SELECT_GUARDS)).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "other"})
  void attachmentInstallsNoGuardInADatabaseThatLacksTheConfirmedFences(String name) {
    runSql(url, DROP_GUARD + "; CREATE TABLE other (id int8 PRIMARY KEY)");
    cluster.world.runFor(1_000);
    cluster.beforeCall =
        methodName -> {
          if (methodName.endsWith("attachTable")) {
            runSql(url, "UPDATE twofold_internal.fences SET batch_number = 1 WHERE shard = 2");
          }
        };

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable(name)))
        .hasMessageContaining("row shard 2 is at batch 1");
    assertThat(runSql(url, SELECT_GUARDS)).isEmpty();
  }

  private interface DatabaseAction {
    void run(PostgresDatabase database, String foundingId) throws DatabaseException;
  }

  @Test
  void tableOfAnUnrecordedAttachmentIsNotDroppedButDetached() {
    cluster.submit(new Request.EnableFeed(issueToken()));
    runSql(url, DROP_GUARD);
    CompletableFuture<Catalog> reply =
        attachWithPause(
            "reattachTable",
            () -> {
              assertThatThrownBy(() -> cluster.waitForChange(DROP))
                  .hasMessageContaining("table detach");
              cluster.submit(new Request.DisableFeed(issueToken()));
              cluster.world.runFor(1_000);
              assertThatThrownBy(() -> cluster.waitForChange(DROP))
                  .hasMessageContaining("table detach");
              cluster.waitForChange(new SchemaChange.DetachTable("t"));
            });
    assertThat(reply).isCompletedExceptionally();
    assertThat(runSql(url, UPDATE)).containsExactly("2");
  }

  /** Runs {@code action} as another node would, after the next call of {@code reattachTable}. */
  private static void overlapFirstReattachment(
      RowCluster target, String databaseUrl, DatabaseAction action) {
    String foundingId =
        runSql(databaseUrl, "SELECT founding_id FROM twofold_internal.clusters").getFirst();
    target.afterCall =
        name -> {
          if (name.equals("reattachTable")) {
            target.afterCall = _ -> {};
            try (PostgresDatabase database = new PostgresDatabase(databaseUrl, "test")) {
              action.run(database, foundingId);
            } catch (DatabaseException e) {
              throw new IllegalStateException(e);
            }
          }
        };
  }

  /** Runs an attachment to its end, with {@code action} after its call of {@code methodName}. */
  private CompletableFuture<Catalog> attachWithPause(String methodName, Runnable action) {
    return cluster.changeSchemaWithPause(ATTACHMENT, methodName, action);
  }

  private ChangeToken issueToken() {
    return cluster.cluster.waitFor("a token is issued", cluster.getService().issueChangeToken());
  }

  private Catalog changeSchema(SchemaChange change, ChangeToken token) {
    return cluster.cluster.waitFor(
        "the change ends", cluster.getService().changeSchema(change, token));
  }
}
