package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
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
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.ParticipantRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Secondary indexes across shards, through snapshots, splits and restores. */
final class SecondaryIndexTest extends SplittableCluster {
  private static final String CARS = "cars";
  private static final int ROW_COUNT = 60;
  private static final Map<String, Value> NONE = Map.of();
  private static final SchemaChange ADDITION =
      new SchemaChange.AddIndex(CARS, "by_plate", List.of("plate"));
  private static final Operation.RowScan ALL =
      new Operation.RowScan(CARS, NONE, NONE, NONE, 7, null).withIndex("by_plate");

  /** The ids in the order of the index. */
  private static final List<Long> EXPECTED_IDS =
      LongStream.range(0, ROW_COUNT).boxed().toList().reversed();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void indexSurvivesASplit(int databaseCount) {
    createCars("row_store_servers=" + databaseCount);
    cluster.changeSchema(ADDITION);

    splitShard(first.shard());

    assertThat(listIds(null)).isEqualTo(EXPECTED_IDS);
    assertThat(listIds(openSnapshot())).isEqualTo(EXPECTED_IDS);
    commit(
        LongStream.range(10, ROW_COUNT)
            .mapToObj(id -> new Operation.RowDelete(CARS, Map.of("id", Value.of(id))))
            .toArray(Operation[]::new));
    assertThat(listIds(null)).isEqualTo(EXPECTED_IDS.subList(ROW_COUNT - 10, ROW_COUNT));
  }

  /** R115. */
  @Test
  void restoreRebuildsTheIndex() throws IOException {
    createCars();
    cluster.changeSchema(ADDITION);
    takeBackup("cars");

    restoreWholeCluster();
    cluster.changeSchema(ADDITION);

    assertThat(listIds(null)).isEqualTo(EXPECTED_IDS);
  }

  @Test
  void snapshotHasTheEntriesOfAnUndeliveredCommitAndOutlastsADrop() {
    createCars();
    cluster.changeSchema(ADDITION);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> putCar(id, "Z" + (100 + id)))
            .toArray(Operation[]::new));
    String snapshot = openSnapshot();
    commits.release();

    cluster.changeSchema(new SchemaChange.DropIndex(CARS, "by_plate"));
    world.runFor(3_000);

    assertThat(listIds(snapshot)).isEqualTo(EXPECTED_IDS.reversed());
    assertThat(call(new Request.OneShot(null, List.of(ALL))).error().code())
        .isEqualTo(ErrorCode.UNKNOWN_INDEX);
  }

  /** R113. */
  @Test
  void unfinishedIndexServesNeitherATransactionNorASnapshot() {
    createCars();
    String writer = beginWith(ID, putCar(0, "Z"));
    CompletableFuture<Catalog> addition = getService().changeSchema(ADDITION);
    world.runFor(1_000);
    String snapshot = openSnapshot();

    assertThat(addition).isNotDone();
    assertThat(call(new Request.OneShot(null, List.of(ALL))).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(writer)).isCommitted()).isTrue();
    waitFor(addition);

    assertThat(listIds(null)).isEqualTo(EXPECTED_IDS);
    Reply refusal = call(new Request.ReadSnapshot(snapshot, List.of(ALL), 0));
    assertThat(refusal.status()).isEqualTo(Status.RETRY);
    assertThat(refusal.error().code()).isEqualTo(ErrorCode.SNAPSHOT_LOST);
  }

  @Test
  void oversizeRowUndoesTheAddition() {
    createCars();
    commit(putCar(7, "x".repeat(2_000)));

    assertThatThrownBy(() -> waitFor(getService().changeSchema(ADDITION)))
        .hasStackTraceContaining("row (id=7)")
        .hasStackTraceContaining("has been dropped");
    assertThat(waitFor(getService().getCatalog()).getTable(CARS).indexes().definitions()).isEmpty();
  }

  /** R15. */
  @Test
  void resendRepeatsItsRowsAfterTheIndexIsReplaced() {
    createCars();
    cluster.changeSchema(ADDITION);
    Reply original = waitFor(submit(ID, ALL, putCar(ROW_COUNT, "A")));

    cluster.changeSchema(new SchemaChange.DropIndex(CARS, "by_plate"));
    assertThat(waitFor(submit(ID, ALL, putCar(ROW_COUNT, "A"))).status())
        .isIn(Status.COMMITTED, Status.ID_CONFLICT);
    cluster.changeSchema(ADDITION);

    assertThat(waitFor(submit(ID, ALL, putCar(ROW_COUNT, "A"))).results())
        .isEqualTo(original.results());
  }

  @Test
  void lookupWithThePartitionKeyNeedsOnlyItsShard() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(
        new SchemaChange.AddIndex(StoreKind.TABLE, "by_count", List.of("key", "count")));
    var _ = network.hold(Messages.matchRequests(ParticipantRequest.Execute.class, second.shard()));

    Reply reply =
        commit(
            new Operation.RowScan(
                    StoreKind.TABLE, Map.of("key", Value.of(first.key())), NONE, NONE, 0, null)
                .withIndex("by_count"));

    assertThat(((Result.Rows) reply.results().getFirst()).rows()).hasSize(1);
  }

  private void createCars(String... overrides) {
    startCluster(StoreKind.ROWS, overrides);
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                CARS,
                List.of("id"),
                List.of(),
                List.of(
                    Column.of("id", ColumnType.INT64), Column.of("plate", ColumnType.STRING)))));
    commit(
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> putCar(id, "P" + (900 - id)))
            .toArray(Operation[]::new));
  }

  private String openSnapshot() {
    return call(new Request.OpenSnapshot(0)).handle();
  }

  /** Reads all pages, under locks if {@code snapshot} is null. */
  private List<Long> listIds(String snapshot) {
    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      List<Operation> scan = List.of(ALL.withCursor(cursor));
      Reply reply =
          call(
              snapshot == null
                  ? new Request.OneShot(null, scan)
                  : new Request.ReadSnapshot(snapshot, scan, 0));
      assertThat(reply.error()).isNull();
      Result.Rows page = (Result.Rows) reply.results().getFirst();
      page.rows().forEach(row -> ids.add(row.get("id").asLong()));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }

  private static Operation putCar(long id, String plate) {
    return new Operation.RowPut(CARS, Map.of("id", Value.of(id)), Map.of("plate", Value.of(plate)));
  }
}
