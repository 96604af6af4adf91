package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.EVENTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.addToDepot;
import static io.twofold.rowstore.TestTables.deleteDepot;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.insertEvent;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.readDepotColumn;
import static io.twofold.rowstore.TestTables.readStock;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RowOperationTest {
  private static final Map<String, Value> DEPOT_KEY = toColumns("id", 1);

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS, EVENTS);

  @Test
  void operationsSeeEarlierWritesOfTheirTransaction() {
    List<Result> results =
        shard.commit(
            getDepot(1),
            putDepot(1, 5),
            addToDepot(1, "stock", 2, "weight", 1.5),
            new Operation.RowUpdate("depots", DEPOT_KEY, toColumns("reserved", 3)),
            getDepot(1),
            deleteDepot(1),
            getDepot(1));

    assertThat(results.get(0)).isEqualTo(Result.NONE);
    assertThat(((Result.Row) results.get(4)).columns())
        .containsExactlyEntriesOf(
            toColumns("id", 1, "stock", 7, "total", 0, "weight", 1.5, "reserved", 3));
    assertThat(results.get(6)).isEqualTo(Result.NONE);
    assertThat(shard.listDataKeys()).isEmpty();
  }

  @Test
  void rejectionNamesOperationTableKeyAndCause() {
    assertThat(shard.reject(putDepot(1, 5), putDepot(2, 101)))
        .isEqualTo(
            new TransactionError(
                ErrorCode.BOUND_VIOLATED,
                "column stock of row (id=2) of table depots would be 101, above its max 100",
                1));
    assertThat(shard.listDataKeys()).isEmpty();
  }

  @Test
  void writesAreRejectedByTheStateOfTheRow() {
    shard.commit(putDepot(1, 5), insertEvent("a", 1));

    assertThat(shard.reject(insertEvent("a", 1)).code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
    assertThat(shard.reject(insertEvent("a", -1001)).code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    assertThat(shard.reject(addStock(2, 1)).code()).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(shard.reject(new Operation.RowUpdate("depots", toColumns("id", 2), Map.of())).code())
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(shard.reject(addToDepot(1, "reserved", 1)).code())
        .isEqualTo(ErrorCode.TYPE_MISMATCH);
    Operation.RowAdd largeWeight = addToDepot(1, "weight", Double.MAX_VALUE);
    assertThat(shard.reject(largeWeight, largeWeight).message()).contains("overflow");
    Operation.RowAdd largeTotal = addToDepot(1, "total", Long.MAX_VALUE);
    assertThat(shard.reject(putDepot(1, 5), largeTotal, largeTotal).message()).contains("overflow");
  }

  @Test
  void checkComparesExistenceValuesAndBounds() {
    shard.commit(putDepot(1, 5));
    Map<String, Value> none = Map.of();
    Map<String, Value> five = toColumns("stock", 5);
    Map<String, Value> absentKey = toColumns("id", 2);

    shard.commit(
        new Operation.RowCheck("depots", DEPOT_KEY, true, toColumns("reserved", null), five, five),
        new Operation.RowCheck("depots", absentKey, false, none, none, none));
    assertThat(
            List.of(
                new Operation.RowCheck("depots", DEPOT_KEY, false, none, none, none),
                new Operation.RowCheck("depots", absentKey, null, five, none, none),
                new Operation.RowCheck("depots", absentKey, null, absentKey, none, none),
                new Operation.RowCheck(
                    "depots", DEPOT_KEY, null, toColumns("stock", 4), none, none),
                new Operation.RowCheck(
                    "depots", DEPOT_KEY, null, none, toColumns("stock", 6), none),
                new Operation.RowCheck(
                    "depots", DEPOT_KEY, null, none, none, toColumns("stock", 4)),
                new Operation.RowCheck(
                    "depots", DEPOT_KEY, null, none, toColumns("reserved", 0), none)))
        .allMatch(check -> shard.reject(check).code() == ErrorCode.CHECK_FAILED);
  }

  @Test
  void readOfAnAbsentRowBlocksItsInsertion() {
    RowShardFixture.Transaction reader = shard.begin().execute(getDepot(1));
    RowShardFixture.Transaction writer = shard.begin().prepare(putDepot(1, 5));
    assertThat(writer.isWaiting()).isTrue();

    reader.abort();

    assertThat(writer.isWaiting()).isFalse();
  }

  @Test
  void requestsThatReadAndThenWriteARowDoNotDeadlock() {
    shard.commit(putDepot(1, 5));
    RowShardFixture.Transaction holder = shard.begin().prepare(putDepot(1, 9));
    RowShardFixture.Transaction first = shard.begin().prepare(getDepot(1), addStock(1, -1));
    RowShardFixture.Transaction second = shard.begin().prepare(getDepot(1), addStock(1, -1));

    holder.commit();
    first.commit();
    second.commit();

    assertThat(readStock(shard, 1)).isEqualTo(7);
  }

  @Test
  void existingRowsTakeTheDefaultOfAnAddedColumn() {
    shard.commit(putDepot(1, 5));
    RowShardFixture.Transaction earlier = shard.begin().prepare(addStock(1, 1));
    Column column = Column.of("visits", ColumnType.INT64).withDefault(Value.of(10));
    shard.catalog = shard.catalog.apply(new SchemaChange.AddColumn("depots", column));
    RowShardFixture.Transaction later = shard.begin().prepare(addToDepot(1, "visits", 1));

    shard.failOver();
    earlier.commit();
    later.commit();

    assertThat(readDepotColumn(shard, 1, "visits")).isEqualTo(Value.of(11));
    assertThat(readStock(shard, 1)).isEqualTo(6);
  }

  @Test
  void preparedAddCommitsAfterItsColumnIsDropped() {
    shard.commit(putDepot(1, 5));
    RowShardFixture.Transaction earlier = shard.begin().prepare(addStock(1, 1));
    Column column = Column.of("stock", ColumnType.INT64).withDefault(Value.of(10));
    shard.catalog =
        shard
            .catalog
            .apply(new SchemaChange.DropColumn("depots", "stock"))
            .apply(new SchemaChange.AddColumn("depots", column));
    shard.commit(addStock(1, 2));

    shard.failOver();
    earlier.commit();

    assertThat(readStock(shard, 1)).isEqualTo(12);
  }

  @Test
  void leaderWithAStaleCatalogDoesNotServeARowThatLostAColumn() {
    Catalog stale = shard.catalog;
    Operation.RowOperation put = putDepot(1, 5);
    shard.commit(put);
    shard.catalog = stale.apply(new SchemaChange.DropColumn("depots", "stock"));
    shard.commit(new Operation.RowUpdate("depots", put.key(), Map.of()));
    shard.catalog = stale;
    shard.failOver();
    shard.responses.clear();

    shard.begin().prepare(addStock(1, 1));

    assertThat(shard.responses).isEmpty();
  }

  @Test
  void rowsOfADroppedTableAreDeletedAfterItsLastCommit() {
    shard.commit(putDepot(1, 5), insertEvent("a", 1));
    RowShardFixture.Transaction prepared = shard.begin().prepare(addStock(1, 1));
    shard.catalog = shard.catalog.apply(new SchemaChange.DropTable("depots"));
    shard.world.runFor(5000);
    shard.failOver();

    prepared.commit();
    shard.world.runFor(5000);

    assertThat(shard.listDataKeys()).hasSize(1);
    assertThat(shard.reject(insertEvent("a", 1)).code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
  }

  @Test
  void oversizedResultsAreRejected() {
    Map<String, Value> key = toColumns("source", "a", "sequence", 1);
    shard.commit(new Operation.RowPut("events", key, toColumns("note", "x".repeat(1_000_000))));
    Operation.RowGet[] reads = new Operation.RowGet[40];
    Arrays.fill(reads, new Operation.RowGet("events", key, false));

    assertThat(shard.reject(reads).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }
}
