package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.transaction.ParticipantRequest.Commit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row in memory counts toward {@code buffer_budget} once, whichever attempts hold its lock. */
class LockedRowMemoryTest {
  private static final int NOTE_BYTES = 1_000_000;
  private static final TableSchema DEPOTS =
      new TableSchema(
          "depots",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("stock", ColumnType.INT64),
              Column.of("note", ColumnType.STRING)));

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS);

  @BeforeEach
  void putRows() {
    shard.commit(putDepot(0, NOTE_BYTES), putDepot(1, NOTE_BYTES), putDepot(2, 1_000));
  }

  @Test
  void rowStaysChargedUntilItsLastAddEnds() {
    Transaction loader = shard.begin().prepare(addStock(0, 1));
    Transaction second = shard.begin().prepare(addStock(0, 1));
    loader.commit();
    assertThat(countChargedRows()).isOne();

    Transaction third = shard.begin().execute(addStock(0, 1));
    second.commit();
    assertThat(countChargedRows()).isOne();

    third.abort();
    assertThat(getBudget().getUsedBytes()).isZero();
  }

  @Test
  void rowIsChargedOnceWhileItsLoaderIsOpen() {
    shard.begin().execute(addStock(0, 1));
    shard.begin().execute(addStock(0, 1));

    shard.commit(addStock(0, 1));

    assertThat(countChargedRows()).isOne();
  }

  @Test
  void rowOfAnAbortedLoaderRefusesLargeRowsAndNoSmallOnes() {
    getBudget().openAccount().forceReserve(getBudget().getCapacityBytes() / 2 - 3 * NOTE_BYTES / 2);
    Transaction loader = shard.begin().execute(addStock(0, 1));
    shard.begin().execute(addStock(0, 1));
    loader.abort();

    assertThat(shard.begin().execute(addStock(1, 1)).getRefusalCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    List<Transaction> smallAdds =
        Stream.generate(() -> shard.begin().prepare(addStock(2, 1))).limit(20).toList();
    smallAdds.forEach(Transaction::commit);
  }

  @Test
  void writtenRowStaysChargedForAWaitingAdd() {
    Transaction writer = shard.begin().prepare(putDepot(0, NOTE_BYTES));
    shard.begin().execute(addStock(0, 1));

    writer.commit();

    assertThat(countChargedRows()).isOne();
  }

  @Test
  void unloadingAnotherAttemptsRowDoesNotOffsetALaterLoad() {
    Transaction writer = shard.begin().prepare(putDepot(0, NOTE_BYTES));
    Transaction reader = shard.begin().execute(getDepot(0));
    writer.commit();

    reader.execute(addStock(1, 1));

    assertThat(countChargedRows()).isOne();
  }

  /** A transaction that kept them could page through only as many rows as the budget holds. */
  @Test
  void lookupUnloadsItsLargeRows() {
    shard.catalog =
        shard.catalog.apply(new SchemaChange.AddIndex("depots", "by_id", List.of("id")));
    shard.world.runFor(1_000);
    Transaction reader = shard.begin();

    for (long id = 0; id < 2; id++) {
      reader.execute(
          new Operation.RowScan("depots", toColumns("id", id), Map.of(), Map.of(), 0, null)
              .withIndex("by_id"));
      shard.world.runFor(100);
      assertThat(reader.getResults()).hasSize(1);
    }
    reader.execute(getDepot(2));

    assertThat(countChargedRows()).isOne();
  }

  @Test
  void rowOfARejectedCommandIsCharged() {
    Transaction rejected = shard.begin().prepare(addStock(0, Long.MAX_VALUE));

    assertThat(rejected.getReply().rejection()).isNotNull();
    assertThat(countChargedRows()).isOne();
  }

  @Test
  void inheritedPreparesAreChargedAndCommitThroughTheWriteWindow() {
    List<Transaction> inherited =
        List.of(
            shard.begin().prepare(addStock(0, 1)),
            shard.begin().prepare(addStock(0, 1)),
            shard.begin().prepare(putDepot(1, NOTE_BYTES)));
    shard.failOver();
    assertThat(shard.budgets.getBudget(MemoryPool.INHERITED).getUsedBytes() / NOTE_BYTES)
        .isEqualTo(2);
    ByteWindow.Share otherShard = fillWriteWindow();

    inherited.forEach(
        voted -> shard.send(Commit.create(voted.id, voted.getReply().voteToken(), 0, 0)));
    assertThat(shard.listPrepareRecords()).hasSize(3);

    otherShard.close();
    shard.world.runFor(100);
    assertThat(shard.listPrepareRecords()).isEmpty();
    assertThat(getBudget().getUsedBytes()).isZero();
  }

  @Test
  void onlyAPrepareThatPinsALargeRowWaitsForTheWriteWindow() {
    shard.restrictions =
        new StoreRestrictions() {
          @Override
          public boolean mayAcceptForeignRows() {
            return true;
          }
        };
    shard.failOver();
    ByteWindow.Share otherShard = fillWriteWindow();

    Transaction firstPin = shard.begin().prepare(addStock(1, 1));
    assertThat(shard.begin().prepare(addStock(2, 1)).isWaiting()).isFalse();
    assertThat(firstPin.isWaiting()).isTrue();

    otherShard.close();
    shard.world.runFor(100);
    firstPin.commit();
  }

  private ByteWindow.Share fillWriteWindow() {
    ByteWindow.Share share = shard.budgets.largeWrites().openShare(Runnable::run, 1);
    assertThat(share.tryReserve(shard.budgets.getCapacityBytes(MemoryPool.LARGE_WRITES))).isTrue();
    return share;
  }

  private ByteBudget getBudget() {
    return shard.budgets.participants();
  }

  private long countChargedRows() {
    return getBudget().getUsedBytes() / NOTE_BYTES;
  }

  private static Operation.RowPut putDepot(int id, int noteBytes) {
    return new Operation.RowPut(
        "depots", toColumns("id", id), toColumns("stock", 1, "note", "x".repeat(noteBytes)));
  }
}
