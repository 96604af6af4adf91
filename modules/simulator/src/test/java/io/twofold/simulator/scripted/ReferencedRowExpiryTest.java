package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.SimulatedWorld;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Expiry of rows that foreign keys reference, and its counts. */
final class ReferencedRowExpiryTest extends ConstrainedCluster {
  private static final String SHIFTS = "shifts";
  private static final String ASSIGNMENTS = "assignments";
  private static final long MAX_DELAY_MS = 10_000;
  private static final Value PAST =
      Value.of(Instant.ofEpochMilli(SimulatedWorld.START_WALL_CLOCK_MS));

  @Test
  void cycleIsDeletedOnceAllThatReferenceItHaveExpired() {
    createLinkedTables(SHIFTS, ASSIGNMENTS);
    commit(
        createPuts(
            300, id -> List.of(putRow(SHIFTS, id, id, PAST), putRow(ASSIGNMENTS, id, id, PAST))));
    commit(putRow(ASSIGNMENTS, 0, 0, Value.NULL), putRow(ASSIGNMENTS, 300, 1, Value.NULL));
    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);
    assertThat(countRows(SHIFTS, 300)).isEqualTo(300);

    setPolicy(ASSIGNMENTS);
    world.runFor(MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 300)).isEqualTo(countRows(SHIFTS, 2)).isEqualTo(2);
    assertThat(countRows(ASSIGNMENTS, 301)).isEqualTo(3);
    assertThat(waitFor(getService().getStatus()).expiry())
        .extracting(ExpiryStatus::deletedCount)
        .containsExactly(298L, 298L);
  }

  @Test
  void ringsOfOneTableAreDeleted() {
    createLinkedTables(SHIFTS);
    commit(
        createPuts(3_000, id -> List.of(putRow(SHIFTS, id, id / 30 * 30 + (id + 1) % 30, PAST))));

    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 3_000)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "user6-6: a search of references has a limit",
      withExceptions = AssertionFailedError.class)
  void ringBeyondTheLimitOfASearchIsDeleted() {
    createRingBeyondTheLimit();
    world.runFor(MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 400)).isEqualTo(0);
  }

  @Test
  void ringBeyondTheLimitOfASearchIsOverdueUntilItIsOpened() {
    createRingBeyondTheLimit();
    world.runFor(3 * MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 400)).isEqualTo(400);
    assertThat(cluster.sumGauge("twofold.expiry.overdue.seconds")).isPositive();

    commit(putRow(SHIFTS, 0, 0, PAST));
    world.runFor(3 * MAX_DELAY_MS);
    assertThat(countRows(SHIFTS, 400)).isZero();
    assertThat(cluster.sumGauge("twofold.expiry.overdue.seconds")).isZero();
  }

  @Test
  void chainBeyondTheLimitOfASearchIsDeleted() {
    world.setLimits(
        limit -> limit.name().equals("expiry_search_row_count") ? 300 : limit.defaultValue());
    createLinkedTables(SHIFTS);
    commit(createPuts(700, id -> List.of(putRow(SHIFTS, id, Math.max(0, id - 1), PAST))));

    setPolicy(SHIFTS);
    world.runFor(2 * MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 700)).isZero();
  }

  /** The check of the earlier rows needs a snapshot, so the foreign key stays pending. */
  @Test
  void ringUnderAPendingForeignKeyIsDeleted() {
    createLinkedTables(SHIFTS);
    cluster.changeSchema(new SchemaChange.DropIndex(SHIFTS, "by_other"));
    commit(createPuts(30, id -> List.of(putRow(SHIFTS, id, (id + 1) % 30, PAST))));
    network.hold(envelope -> envelope.address() == Endpoint.BACKUP_NODE_ADDRESS + 1);
    var _ =
        getService()
            .changeSchema(
                SchemaChange.AddIndex.ofForeignKey(
                    SHIFTS, "by_other", List.of("other_id"), SHIFTS));
    world.runFor(2_000);

    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);

    assertThat(waitFor(getService().getCatalog()).getTable(SHIFTS).indexes().definitions())
        .extracting(TableIndexes.Index::phase)
        .containsExactly(TableIndexes.Phase.VALIDATING);
    assertThat(countRows(SHIFTS, 30)).isZero();
  }

  @Test
  void ringWhoseRowsAllReferenceOneOfThemIsDeleted() {
    createLinkedTables(SHIFTS);
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            SHIFTS, Column.of("first_id", ColumnType.INT64).withDefault(Value.of(0))));
    cluster.changeSchema(
        SchemaChange.AddIndex.ofForeignKey(SHIFTS, "by_first", List.of("first_id"), SHIFTS));
    commit(createPuts(250, id -> List.of(putRow(SHIFTS, id, (id + 1) % 250, PAST))));

    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 250)).isZero();
  }

  @Test
  void rowsThatWaitForTheirChildrenStoreNoOutcomes() throws IOException {
    createLinkedTables(SHIFTS, ASSIGNMENTS);
    commit(
        createPuts(
            100,
            id -> List.of(putRow(SHIFTS, id, 0, PAST), putRow(ASSIGNMENTS, id, id, Value.NULL))));

    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);

    takeBackup("backup");
    assertThat(
            Files.readString(
                directory.resolve("backup/" + COORDINATOR + ".data"), StandardCharsets.ISO_8859_1))
        .doesNotContain("twofold-expiry/");
    assertThat(world.getCounter("twofold.expiry.failed.batches")).isBetween(1L, 20L);
    world.runFor(MAX_DELAY_MS);
    assertThat(cluster.sumGauge("twofold.expiry.overdue.seconds")).isZero();
  }

  @Test
  void pagesOfRowsThatWaitForTheirChildrenAreNotLockedAgain() {
    createLinkedTables(SHIFTS, ASSIGNMENTS);
    commit(
        createPuts(
            1_000,
            id -> List.of(putRow(SHIFTS, id, 0, PAST), putRow(ASSIGNMENTS, id, id, Value.NULL))));
    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);
    long failedCount = world.getCounter("twofold.expiry.failed.batches");

    commit(putRow(SHIFTS, 1_000, 0, PAST));
    world.runFor(MAX_DELAY_MS);

    assertThat(countRows(SHIFTS, 1_001)).isEqualTo(1_000);
    assertThat(world.getCounter("twofold.expiry.failed.batches")).isEqualTo(failedCount);
  }

  @Test
  void splitCountsNoDeletionAgain() {
    createLinkedTables(SHIFTS);
    commit(createPuts(100, id -> List.of(putRow(SHIFTS, id, id, PAST))));
    setPolicy(SHIFTS);
    world.runFor(MAX_DELAY_MS);

    splitShard(SHARD_0);
    world.runFor(2_000);

    assertThat(waitFor(getService().getStatus()).expiry().getFirst().deletedCount()).isEqualTo(100);
  }

  private void createRingBeyondTheLimit() {
    world.setLimits(
        limit -> limit.name().equals("expiry_search_row_count") ? 300 : limit.defaultValue());
    createLinkedTables(SHIFTS);
    commit(createPuts(400, id -> List.of(putRow(SHIFTS, id, (id + 1) % 400, PAST))));
    setPolicy(SHIFTS);
  }

  /** Each table references the next, and the last one the first. */
  private void createLinkedTables(String... names) {
    startCluster(StoreKind.ROWS);
    List<Column> columns =
        List.of(
            Column.of("id", ColumnType.INT64),
            Column.of("other_id", ColumnType.INT64),
            Column.of("ended_at", ColumnType.TIMESTAMP).withNullable());
    for (String name : names) {
      cluster.changeSchema(
          new SchemaChange.CreateTable(new TableSchema(name, List.of("id"), List.of(), columns)));
    }
    for (int index = 0; index < names.length; index++) {
      cluster.changeSchema(
          SchemaChange.AddIndex.ofForeignKey(
              names[index], "by_other", List.of("other_id"), names[(index + 1) % names.length]));
    }
  }

  private void setPolicy(String table) {
    cluster.changeSchema(SchemaChange.SetExpiry.ofTable(table, "ended_at", Duration.ZERO));
  }

  private static Operation[] createPuts(int count, IntFunction<List<Operation>> puts) {
    return IntStream.range(0, count).mapToObj(puts).flatMap(List::stream).toArray(Operation[]::new);
  }

  private static Operation putRow(String table, int id, int otherId, Value endedAt) {
    return new Operation.RowPut(
        table, createKey(id), Map.of("other_id", Value.of(otherId), "ended_at", endedAt));
  }

  private long countRows(String table, int endId) {
    return commit(
            IntStream.range(0, endId)
                .mapToObj(id -> new Operation.RowGet(table, createKey(id), false))
                .toArray(Operation[]::new))
        .results()
        .stream()
        .filter(result -> !result.equals(Result.NONE))
        .count();
  }
}
