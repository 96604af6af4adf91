package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.addToDepot;
import static io.twofold.rowstore.TestTables.deleteDepot;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.readDepotColumn;
import static io.twofold.rowstore.TestTables.readStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class EscrowTest {
  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS);

  @BeforeEach
  void createDepot() {
    shard.commit(putDepot(1, 10));
  }

  @Test
  void addsWithinBoundsArePreparedTogether() {
    Transaction first = shard.begin().prepare(addStock(1, -4));
    Transaction second = shard.begin().prepare(addStock(1, -6));
    Transaction third = shard.begin().prepare(addStock(1, 90));

    second.commit();
    first.abort();
    third.commit();

    assertThat(readStock(shard, 1)).isEqualTo(94);
  }

  @Test
  void uncertainAddIsGrantedWhenOnePendingAddAborts() {
    Transaction aborting = shard.begin().prepare(addStock(1, -5));
    shard.begin().prepare(addStock(1, -5));
    Transaction uncertain = shard.begin().prepare(addStock(1, -5));
    assertThat(uncertain.isWaiting()).isTrue();

    aborting.abort();

    assertThat(uncertain.getReply().rejection()).isNull();
  }

  @Test
  void uncertainAddIsRejectedWhenThePendingAddCommits() {
    Transaction pending = shard.begin().prepare(addStock(1, -5));
    Transaction uncertain = shard.begin().prepare(addStock(1, -6));

    pending.commit();

    assertThat(uncertain.getReply().rejection().message())
        .isEqualTo(
            "adding -6 to column stock of row (id=1) of table depots would go below its min 0");
  }

  @Test
  void addThatFailsWhicheverCommitIsRejectedWithoutWaiting() {
    shard.begin().prepare(addStock(1, -5));

    assertThat(shard.reject(addStock(1, -11)).code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    assertThat(shard.reject(addStock(1, 96)).code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
  }

  @Test
  void pendingRestockIsAwaitedRatherThanRejected() {
    Transaction restock = shard.begin().prepare(addStock(1, 50));
    Transaction sale = shard.begin().prepare(addStock(1, -20));
    assertThat(sale.isWaiting()).isTrue();

    restock.commit();
    sale.commit();

    assertThat(readStock(shard, 1)).isEqualTo(40);
  }

  @Test
  void heldRejectionDelaysARestockAndLaterRejectionsDoNotStarveIt() {
    Transaction rejected = shard.begin().prepare(addStock(1, -11));
    Transaction restock = shard.begin().prepare(addStock(1, 50));
    Transaction later = shard.begin().prepare(addStock(1, -11));
    assertThat(List.of(restock, later)).allMatch(Transaction::isWaiting);

    rejected.abort();
    restock.commit();
    later.commit();

    assertThat(readStock(shard, 1)).isEqualTo(49);
  }

  @Test
  void restockThatWaitedForARejectionPrecedesQueuedRequests() {
    Transaction rejected = shard.begin().prepare(addStock(1, -11));
    Transaction restock = shard.begin().prepare(addStock(1, 50));
    Transaction reader = shard.begin().execute(getDepot(1));

    rejected.abort();

    assertThat(restock.isWaiting()).isFalse();
    assertThat(reader.isWaiting()).isTrue();
  }

  @Test
  void lowestRunningSumStaysReservedAcrossFailover() {
    Transaction netZero = shard.begin().prepare(addStock(1, -10), addStock(1, 10));
    shard.failOver();

    Transaction sale = shard.begin().prepare(addStock(1, -1));
    assertThat(sale.isWaiting()).isTrue();
    netZero.commit();
    sale.commit();

    assertThat(readStock(shard, 1)).isEqualTo(9);
  }

  @Test
  void preparedAddPrecedesAnOutsideDeletionOfItsRow() {
    Transaction prepared = shard.begin().prepare(addStock(1, -4), putDepot(2, 4));
    shard.durableData.remove(findFirstRowKey());
    shard.failOver();

    prepared.commit();

    assertThat(shard.commit(getDepot(1))).containsExactly(Result.NONE);
    assertThat(readStock(shard, 2)).isEqualTo(4);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(longs = Long.MAX_VALUE)
  void preparedAddPrecedesAnOutsideValueThatCannotTakeIt(Long total) {
    Value outsideValue = total == null ? Value.NULL : Value.of(total);
    Transaction prepared = shard.begin().prepare(addToDepot(1, "stock", -4, "total", 4));
    shard.durableData.put(
        findFirstRowKey(), RowCodec.encode(new Value[] {Value.of(20), outsideValue}));
    shard.failOver();

    prepared.commit();

    assertThat(readStock(shard, 1)).isEqualTo(16);
    assertThat(readDepotColumn(shard, 1, "total")).isEqualTo(outsideValue);
  }

  @Test
  void snapshotSettlesAPreparedAddOnARowThatChangedOutside() {
    shard.begin().prepare(addToDepot(1, "stock", -4, "total", 4));
    Entry record = shard.listPrepareRecords().getFirst();
    PreparedWrite write = PreparedWrite.decodeAll(record.key(), record.value()).getFirst();
    TableLayout layout = new TableLayout(shard.catalog.getTable("depots"));

    assertThat(write.applyTo(null, layout)).isNull();
    for (Value total : List.of(Value.NULL, Value.of(Long.MAX_VALUE))) {
      byte[] settled = write.applyTo(RowCodec.encode(new Value[] {Value.of(20), total}), layout);
      assertThat(layout.decodeValues(settled)).startsWith(Value.of(16), total);
    }
  }

  @Test
  void secondAdderCountsEveryColumnThatTheFirstHasReserved() {
    Transaction first = shard.begin().prepare(addToDepot(1, "stock", -10, "total", 1));
    shard.commit(addToDepot(1, "total", 2));
    Transaction sale = shard.begin().prepare(addStock(1, -1));
    assertThat(sale.isWaiting()).isTrue();

    first.commit();

    assertThat(sale.getReply().rejection().code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
    sale.abort();
    assertThat(readDepotColumn(shard, 1, "total")).isEqualTo(Value.of(3));
  }

  @Test
  void snapshotDoesNotSettleAnAddPastADecimalsPrecision() {
    shard.begin().prepare(addStock(1, 4));
    Entry record = shard.listPrepareRecords().getFirst();
    PreparedWrite write = PreparedWrite.decodeAll(record.key(), record.value()).getFirst();
    List<Column> columns = List.of(DEPOTS.getColumn("id"), Column.ofDecimal("stock", 2, 0));
    TableLayout layout =
        new TableLayout(
            new Catalog.Table(1, new TableSchema("depots", List.of("id"), List.of(), columns)));

    byte[] row = RowCodec.encode(new Value[] {Value.of(96)});
    assertThat(write.applyTo(row, layout)).isEqualTo(row);
  }

  @Test
  void waitingAddReservesNoneOfItsColumns() {
    shard.begin().prepare(addToDepot(1, "total", Long.MAX_VALUE));
    Transaction waiting = shard.begin().prepare(addToDepot(1, "stock", -10, "total", 1));

    assertThat(waiting.isWaiting()).isTrue();
    assertThat(shard.begin().prepare(addStock(1, -10)).getReply().rejection()).isNull();
  }

  @Test
  void waitingAddSeesADeletionThatPrecedesIt() {
    Transaction holder = shard.begin().execute(addStock(1, -10));
    Transaction waiting = shard.begin().prepare(addStock(1, -1));

    holder.prepare(deleteDepot(1)).commit();

    assertThat(waiting.getReply().rejection().code()).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void int64IsExactUpToItsLimits() {
    shard.commit(addToDepot(1, "total", Long.MIN_VALUE));
    assertThat(shard.reject(addToDepot(1, "total", -1)).message()).contains("overflow");

    Operation.RowAdd addMax = addToDepot(1, "total", Long.MAX_VALUE);
    shard.commit(addMax, addMax, addToDepot(1, "total", 1));

    assertThat(readDepotColumn(shard, 1, "total")).isEqualTo(Value.of(Long.MAX_VALUE));
    assertThat(shard.reject(addToDepot(1, "total", 1)).code()).isEqualTo(ErrorCode.BOUND_VIOLATED);
  }

  @Test
  void readAfterOwnAddWaitsForOtherAddersAndSeesBoth() {
    Transaction other = shard.begin().prepare(addStock(1, -1));
    Transaction reader = shard.begin().execute(addStock(1, -2)).execute(getDepot(1));
    assertThat(reader.isWaiting()).isTrue();

    other.commit();

    assertThat(((Result.Row) reader.getResults().getFirst()).columns())
        .containsEntry("stock", Value.of(7));
    reader.prepare(addStock(1, -3)).commit();
    assertThat(readStock(shard, 1)).isEqualTo(4);
  }

  /** Commit order is a serial order, so every vote and held rejection must agree with it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void randomAddsNeverOversellAndNeverRejectStockThatIsThere(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Transaction, long[]> open = new LinkedHashMap<>();
    long stock = 10;
    int rejectionCount = 0;
    for (int step = 0; step < 600; step++) {
      if (open.size() < 6 && random.nextBoolean()) {
        long[] deltas = {random.nextInt(-50, 51), random.nextInt(-20, 21)};
        Transaction transaction =
            shard.begin().prepare(addStock(1, deltas[0]), addStock(1, deltas[1]));
        open.put(transaction, deltas);
      } else if (!open.isEmpty()) {
        Transaction transaction = List.copyOf(open.keySet()).get(random.nextInt(open.size()));
        long[] deltas = open.remove(transaction);
        boolean fits = isInBounds(stock + deltas[0]) && isInBounds(stock + deltas[0] + deltas[1]);
        boolean isAnswered = !transaction.isWaiting();
        if (isAnswered) {
          assertThat(transaction.getReply().rejection() == null).isEqualTo(fits);
          rejectionCount += fits ? 0 : 1;
        }
        if (isAnswered && fits && random.nextInt(4) > 0) {
          transaction.commit();
          stock += deltas[0] + deltas[1];
        } else {
          transaction.abort();
        }
        shard.responses.removeIf(response -> response.attempt().equals(transaction.id));
      }
    }
    open.keySet().forEach(Transaction::abort);

    assertThat(rejectionCount).isPositive();
    assertThat(readStock(shard, 1)).isEqualTo(stock);
  }

  private ByteKey findFirstRowKey() {
    return shard.durableData.ceilingKey(new ByteKey(new byte[] {RowKeys.ROW_KEYSPACE}));
  }

  private static boolean isInBounds(long stock) {
    return stock >= 0 && stock <= 100;
  }
}
