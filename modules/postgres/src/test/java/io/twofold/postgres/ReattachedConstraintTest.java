package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Twofold's own constraints on tables that are detached, or written by other programs (R168). */
class ReattachedConstraintTest extends TestServer {
  private static final SchemaChange ATTACH_DEPOTS = new SchemaChange.AttachTable("depots");
  private static final SchemaChange ATTACH_VEHICLES = new SchemaChange.AttachTable("vehicles");
  private static final Operation DELETE_DEPOT = new Operation.RowDelete("depots", createKey(1));

  private String url = "";
  private RowCluster cluster;

  @BeforeEach
  void attachTables() {
    url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE depots (id int8 PRIMARY KEY); INSERT INTO depots VALUES (1);
        CREATE TABLE vehicles (id int8 PRIMARY KEY, plate int8, depot int8); INSERT INTO vehicles VALUES (1, 7, 1)
        """);
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(ATTACH_DEPOTS);
    cluster.changeSchema(ATTACH_VEHICLES);
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("vehicles", "by_plate", List.of("plate")));
    cluster.changeSchema(
        SchemaChange.AddIndex.ofForeignKey("vehicles", "by_depot", List.of("depot"), "depots"));
  }

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void foreignKeyIsEnforcedOnceItsParentReturns() {
    cluster.changeSchema(new SchemaChange.DetachTable("depots"));
    cluster.changeSchema(ATTACH_DEPOTS);

    assertThat(cluster.execute(List.of(DELETE_DEPOT)).error())
        .matches(error -> error != null && error.code() == ErrorCode.CHECK_FAILED);
    cluster.commit(new Operation.RowPut("vehicles", createKey(2), Map.of("depot", Value.of(1))));
    assertThat(listPendingNames()).isEmpty();
  }

  @Test
  void parentThatReturnsWithoutARowIsReported() {
    cluster.changeSchema(new SchemaChange.DetachTable("depots"));
    runSql(url, "DELETE FROM depots");

    assertThatThrownBy(() -> cluster.changeSchema(ATTACH_DEPOTS))
        .hasMessageContaining("row (id=1) has (depot=1), which is no key of table depots");
    assertThat(listPendingNames()).containsExactly("by_depot");
  }

  @Test
  void parentThatReturnsWithAnotherKeyTypeIsRefused() {
    cluster.changeSchema(new SchemaChange.DetachTable("depots"));
    runSql(url, "ALTER TABLE depots ALTER id TYPE text");

    assertThatThrownBy(() -> cluster.changeSchema(ATTACH_DEPOTS))
        .hasMessageContaining("expected the types of the key of table depots");
  }

  @Test
  void acceptedDuplicateKeepsItsConstraintPendingUntilItIsCorrected() {
    runSql(
        url,
        "ALTER TABLE vehicles DISABLE TRIGGER ALL; INSERT INTO vehicles VALUES (2, 7, 1); ALTER TABLE vehicles ENABLE TRIGGER ALL");
    cluster.world.runFor(3_000);

    assertThatThrownBy(() -> cluster.waitForChange(ATTACH_VEHICLES))
        .hasMessageContaining("row (id=1) and row (id=2) both have (plate=7)");
    cluster.world.runFor(12_000);
    assertThat(listPendingNames()).containsExactly("by_plate");
    Operation third = new Operation.RowPut("vehicles", createKey(3), Map.of("plate", Value.of(7)));
    assertThat(cluster.execute(List.of(third)).error().code()).isEqualTo(ErrorCode.ALREADY_EXISTS);

    cluster.commit(new Operation.RowDelete("vehicles", createKey(2)));
    cluster.changeSchema(ATTACH_VEHICLES);
    assertThat(listPendingNames()).isEmpty();
  }

  @Test
  void linkedTablesAreAcceptedTogetherWithALaterStoppedOne() {
    runSql(url, "CREATE TABLE zones (id int PRIMARY KEY)");
    cluster.waitForChange(new SchemaChange.AttachTable("zones"));
    runSql(
        url,
        "ALTER TABLE depots DISABLE TRIGGER ALL; ALTER TABLE vehicles DISABLE TRIGGER ALL; ALTER TABLE zones DISABLE TRIGGER ALL");
    cluster.world.runFor(3_000);

    cluster.waitForChange(new SchemaChange.AttachAllTables(true));

    assertThat(listPendingNames()).isEmpty();
  }

  @Test
  void acceptanceOfOneTableReturnsWhileAnUnrelatedOneIsStopped() {
    runSql(url, "CREATE TABLE zones (id int PRIMARY KEY)");
    cluster.waitForChange(new SchemaChange.AttachTable("zones"));
    runSql(url, "ALTER TABLE vehicles DISABLE TRIGGER ALL; ALTER TABLE zones DISABLE TRIGGER ALL");
    runSql(url, "INSERT INTO vehicles VALUES (2, 7, 1)");
    cluster.world.runFor(3_000);

    assertThat(cluster.waitForChange(ATTACH_VEHICLES).tables()).containsKey("vehicles");
    assertThat(listPendingNames()).containsExactlyInAnyOrder("by_plate", "by_depot");
    assertThat(cluster.execute(List.of(DELETE_DEPOT)).error().code())
        .isEqualTo(ErrorCode.CHECK_FAILED);

    cluster.waitForChange(new SchemaChange.AttachTable("zones"));
    cluster.world.runFor(12_000);
    assertThat(listPendingNames()).containsExactly("by_plate");
  }

  @Test
  void violationIsNamedBesideTheRefusalOfAnotherTable() {
    runSql(
        url,
        "CREATE TABLE audit (note text); ALTER TABLE vehicles DISABLE TRIGGER ALL; INSERT INTO vehicles VALUES (2, 7, 1)");
    cluster.world.runFor(3_000);

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachAllTables(false)))
        .hasMessageContainingAll("2 of 3 tables", "no primary key", "both have (plate=7)");
  }

  @Test
  void refusalOfAStoppedTableIsReportedWhileAConstraintIsPending() {
    runSql(url, "CREATE TABLE zones (id int PRIMARY KEY)");
    cluster.waitForChange(new SchemaChange.AttachTable("zones"));
    runSql(
        url,
        "ALTER TABLE vehicles DISABLE TRIGGER ALL; ALTER TABLE zones DISABLE TRIGGER ALL, ADD name text NOT NULL");
    cluster.world.runFor(3_000);

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachAllTables(true)))
        .hasMessageContainingAll("2 of 3 tables", "exists only in PostgreSQL");
    assertThat(listPendingNames()).containsExactlyInAnyOrder("by_plate", "by_depot");
  }

  @Test
  void linkedTablesThatAreBothStoppedAreAcceptedInTurn() {
    runSql(
        url,
        "ALTER TABLE depots DISABLE TRIGGER ALL; ALTER TABLE vehicles DISABLE TRIGGER ALL; DELETE FROM depots");
    cluster.world.runFor(3_000);

    cluster.waitForChange(ATTACH_DEPOTS);
    assertThat(listPendingNames()).containsExactly("by_depot");
    assertThatThrownBy(() -> cluster.waitForChange(ATTACH_VEHICLES))
        .hasMessageContaining("no key of table depots");

    runSql(
        url,
        "ALTER TABLE depots DISABLE TRIGGER ALL; ALTER TABLE vehicles DISABLE TRIGGER ALL; INSERT INTO depots VALUES (1)");
    cluster.world.runFor(3_000);
    cluster.waitForChange(new SchemaChange.AttachAllTables(true));
    assertThat(listPendingNames()).isEmpty();
  }

  @Test
  void restoredParentForgetsItsDetachedChild(@TempDir Path directory) throws IOException {
    cluster.changeSchema(new SchemaChange.DetachTable("vehicles"));
    try (RowCluster restored = RowCluster.createSimulated(2, 0)) {
      restored.restore(cluster.takeBackup(directory, () -> {}));
      restored.cluster.waitUntilHealthy();
      restored.world.runFor(6_000);

      restored.commit(DELETE_DEPOT);
    }
  }

  private List<String> listPendingNames() {
    return cluster
        .cluster
        .waitFor("the catalog arrives", cluster.getService().getCatalog())
        .getTable("vehicles")
        .indexes()
        .definitions()
        .stream()
        .filter(TableIndexes.Index::isPending)
        .map(TableIndexes.Index::name)
        .toList();
  }

  private static Map<String, Value> createKey(long id) {
    return Map.of("id", Value.of(id));
  }
}
