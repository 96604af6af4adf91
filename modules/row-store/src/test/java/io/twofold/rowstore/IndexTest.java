package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.EVENTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.addToDepot;
import static io.twofold.rowstore.TestTables.deleteDepot;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Settings;
import io.twofold.transaction.ParticipantRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The secondary indexes of one shard. */
class IndexTest {
  private static final String NAME = "by_stock";
  private static final SchemaChange ADDITION =
      new SchemaChange.AddIndex("depots", NAME, List.of("stock"));
  private static final SchemaChange DROP = new SchemaChange.DropIndex("depots", NAME);
  private static final Map<String, Value> NONE = Map.of();
  private static final Operation.RowScan ALL =
      new Operation.RowScan("depots", NONE, NONE, NONE, 0, null).withIndex(NAME);

  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS, EVENTS);

  /** R110. */
  @Test
  void entriesFollowEveryKindOfWrite() {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 10), putDepot(2, 20), putDepot(3, 30), putDepot(4, 40));

    shard.commit(putDepot(1, 50), addStock(2, 25), deleteDepot(3));
    shard.commit(new Operation.RowUpdate("depots", toColumns("id", 4), toColumns("stock", 45)));
    shard.begin().prepare(putDepot(4, 0)).abort();

    assertThat(listIds(ALL)).containsExactly(2L, 4L, 1L);
    assertThat(listIds(lookUp(45))).containsExactly(2L, 4L);
    assertThat(countKeys(RowKeys.INDEX_KEYSPACE)).isEqualTo(3);
  }

  @Test
  void lookupSeesOwnWrites() {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5), putDepot(2, 5), putDepot(3, 5));

    Transaction transaction =
        shard
            .begin()
            .execute(
                putDepot(1, 6),
                putDepot(1, 5),
                deleteDepot(2),
                putDepot(4, 5),
                addToDepot(3, "total", 7));
    Result.Rows page = (Result.Rows) transaction.execute(lookUp(5)).getResults().getFirst();

    assertThat(page.rows())
        .map(row -> row.get("id") + "/" + row.get("total").asLong())
        .containsExactly(Value.of(1) + "/0", Value.of(3) + "/7", Value.of(4) + "/0");
  }

  /** The fixture has no cluster version, and an earlier leader would not delete such an entry. */
  @Test
  void zeroByteCountsTwiceBeforeItsClusterVersion() {
    changeSchema(new SchemaChange.AddIndex("events", NAME, List.of("note")));

    assertThat(shard.reject(putEvent("\0".repeat(512))).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  /** R116. */
  @Test
  void lookupFindsEveryValueWhileItsFilterGrows() {
    changeSchema(new SchemaChange.AddIndex("depots", NAME, List.of("total")));
    LongFunction<Operation.RowScan> lookup =
        total ->
            new Operation.RowScan("depots", toColumns("total", total), NONE, NONE, 0, null)
                .withIndex(NAME);
    LongFunction<Operation.RowPut> put =
        id ->
            new Operation.RowPut("depots", toColumns("id", id), toColumns("stock", 0, "total", id));

    for (long id = 0; id < 20_000; id += 1_000) {
      Transaction writer =
          shard
              .begin()
              .prepare(
                  LongStream.range(id, id + 1_000)
                      .mapToObj(put)
                      .toArray(Operation.RowOperation[]::new));
      shard.world.runFor(5_000); // Each put reads its old row.
      writer.commit();
      assertThat(listIds(lookup.apply(id))).containsExactly(id);
      assertThat(listIds(lookup.apply(id / 2))).containsExactly(id / 2);
      assertThat(listIds(lookup.apply(-1))).isEmpty();
    }
    Result ownPage = shard.begin().execute(put.apply(-1), lookup.apply(-1)).getResults().getLast();

    assertThat(((Result.Rows) ownPage).rows()).hasSize(1);
  }

  @Test
  void addsToOtherColumnsStillCommuteAndLockNoEntry() {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5));

    shard.begin().prepare(addToDepot(1, "total", 1)).getReply();
    shard.begin().prepare(addToDepot(1, "total", 1)).getReply();

    assertThat(shard.listPrepareRecords())
        .hasSize(2)
        .allSatisfy(
            record ->
                assertThat(PrepareRecord.decode(record.key(), record.value()).holds()).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesFollowTheIndexWithNullsFirst(boolean reverse) {
    changeSchema(new SchemaChange.AddIndex("depots", NAME, List.of("total", "reserved")));
    Long[] reserves = {3L, null, -1L, 3L, 9L, 300L};
    for (int id = 0; id < reserves.length; id++) {
      shard.commit(
          new Operation.RowPut(
              "depots", toColumns("id", id), toColumns("stock", 0, "reserved", reserves[id])));
    }
    List<Long> expected = List.of(1L, 2L, 0L, 3L, 4L);

    assertThat(
            listIds(
                new Operation.RowScan(
                        "depots",
                        toColumns("total", 0),
                        NONE,
                        toColumns("reserved", 300),
                        2,
                        null,
                        reverse)
                    .withIndex(NAME)))
        .isEqualTo(reverse ? expected.reversed() : expected);
  }

  /** R111, also after a failover. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void lookupBlocksOnlyTheWritesThatChangeItsResult(boolean isRange, boolean failsOver) {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5), putDepot(2, 7), putDepot(3, 7));
    shard.begin().prepare(isRange ? scanRange(4, 6) : lookUp(5), putDepot(9, 90)).getReply();
    if (failsOver) {
      shard.failOver();
    }

    assertThat(shard.begin().prepare(putDepot(4, 5)).isWaiting()).isTrue();
    assertThat(shard.begin().prepare(addStock(2, -2)).isWaiting()).isTrue();
    assertThat(shard.begin().prepare(addToDepot(1, "total", 1)).isWaiting()).isTrue();
    assertThat(shard.begin().prepare(putDepot(3, 6)).isWaiting()).isFalse();
  }

  /** R110, R111. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookupWaitsForAnInheritedEntry(boolean isRange) {
    changeSchema(ADDITION);
    Transaction writer = shard.begin().prepare(putDepot(1, 5));
    shard.failOver();

    Transaction reader = shard.begin().execute(isRange ? scanRange(4, 6) : lookUp(5));
    assertThat(reader.isWaiting()).isTrue();
    writer.commit();

    assertThat(((Result.Rows) reader.getResults().getFirst()).rows()).hasSize(1);
  }

  /** R112, R113. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildWaitsForAWriterThatPrecedesTheIndex(boolean failsOver) {
    shard.commit(putDepot(1, 5));
    Transaction writer = shard.begin().prepare(putDepot(1, 6));
    changeSchema(ADDITION);
    if (failsOver) {
      shard.failOver();
      shard.world.runFor(200);
    }

    assertThat(shard.begin().execute(ALL).getRefusalCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    writer.commit();
    shard.world.runFor(200);

    assertThat(listIds(lookUp(5))).isEmpty();
    assertThat(listIds(lookUp(6))).containsExactly(1L);
  }

  /** R112. Each commit moves a row of every page, at another moment of the build. */
  @Test
  void buildSkipsAnEntryThatACommitDeletesDuringItsRead() {
    int writerCount = 250;
    int pageCount = 20;
    for (int page = 0; page < pageCount; page++) {
      shard.commit(
          IntStream.range(page * writerCount, (page + 1) * writerCount)
              .mapToObj(id -> putDepot(id, 1))
              .toArray(Operation.RowOperation[]::new));
    }
    Transaction earlierWriter = shard.begin().prepare(putDepot(-1, 1));
    changeSchema(ADDITION);
    List<Transaction> writers = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      writers.add(
          shard
              .begin()
              .prepare(
                  IntStream.iterate(index, id -> id + writerCount)
                      .limit(pageCount)
                      .mapToObj(id -> putDepot(id, 2))
                      .toArray(Operation.RowOperation[]::new)));
    }

    earlierWriter.abort();
    for (Transaction writer : writers) {
      shard.sendWithoutWaiting(
          ParticipantRequest.Commit.create(writer.id, writer.getReply().voteToken(), 0, 0));
      shard.world.runFor(1);
    }
    shard.world.runFor(1_000);

    assertThat(listIds(lookUp(1))).isEmpty();
    assertThat(countKeys(RowKeys.INDEX_KEYSPACE)).isEqualTo((long) writerCount * pageCount);
  }

  @Test
  void oversizeValuesAbortAWriteAndBlockABuildUntilTheyChange() {
    Operation.RowScan scan =
        new Operation.RowScan("events", NONE, NONE, NONE, 0, null).withIndex(NAME);
    shard.commit(putEvent("x".repeat(2_000)));
    changeSchema(new SchemaChange.AddIndex("events", NAME, List.of("note")));

    assertThat(shard.reject(scan).message()).contains("sequence=1", "exceed 1024 bytes");
    assertThat(shard.reject(putEvent("y".repeat(1_022))).code()).isEqualTo(ErrorCode.TOO_LARGE);
    shard.commit(putEvent("y".repeat(1_021)));
    shard.world.runFor(200);

    assertThat(((Result.Rows) shard.commit(scan).getFirst()).rows()).hasSize(1);
  }

  /** R114. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void lookupInADroppedIndexStillExcludesPhantoms(boolean isRange, boolean failsOver) {
    changeSchema(ADDITION);
    Transaction reader =
        shard.begin().prepare(isRange ? scanRange(4, 6) : lookUp(5), putEvent("read"));
    changeSchema(DROP);
    if (failsOver) {
      shard.failOver();
    }

    Transaction phantom = shard.begin().prepare(putDepot(1, 5));
    assertThat(phantom.isWaiting()).isTrue();
    reader.commit();

    assertThat(phantom.isWaiting()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerSkipsOnlyItsOwnLocksOfADroppedIndex(boolean isWriterFirst) {
    changeSchema(ADDITION);
    Transaction earlier = shard.begin().execute(lookUp(5), lookUp(6));
    Transaction later = shard.begin().execute(lookUp(7), lookUp(8));
    Transaction writer = isWriterFirst ? earlier : later;
    Transaction reader = (isWriterFirst ? later : earlier).prepare(putEvent("read"));
    changeSchema(DROP);

    assertThat(writer.execute(putDepot(1, 5)).isWaiting()).isTrue();
    reader.commit();

    assertThat(writer.isWaiting()).isFalse();
    assertThat(writer.getResults()).hasSize(1);
  }

  /** R113. */
  @Test
  void successorWaitsForTheCatalogOfABuiltIndex() {
    Catalog earlier = shard.catalog;
    changeSchema(ADDITION);
    Catalog later = shard.catalog;
    shard.catalog = earlier;
    shard.failOver();

    Transaction writer = shard.begin().prepare(putDepot(1, 5));
    assertThat(writer.isWaiting()).isTrue();
    shard.catalog = later;
    shard.world.runFor(50);
    writer.commit();

    assertThat(listIds(lookUp(5))).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropDeletesEvenTheEntriesOfALaterCommit(boolean dropsTable) {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5));
    Transaction writer = shard.begin().prepare(putDepot(2, 5));

    changeSchema(dropsTable ? new SchemaChange.DropTable("depots") : DROP);
    assertThat(countKeys(RowKeys.INDEX_STATE_KEYSPACE)).isZero();
    shard.world.runFor(3_000);
    writer.commit();
    shard.world.runFor(3_000);

    assertThat(countKeys(RowKeys.INDEX_KEYSPACE)).isZero();
  }

  /** R115. */
  @Test
  void attachmentRebuildsTheIndex() {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5), putDepot(2, 6));
    List<byte[]> rowKeys =
        shard.listDataKeys().stream().map(ByteKey::bytes).filter(RowKeys::isRowKey).toList();
    shard.store.put(rowKeys.getFirst(), shard.durableData.get(new ByteKey(rowKeys.getLast())));

    changeSchema(new SchemaChange.AttachTable("depots"));

    assertThat(listIds(lookUp(6))).containsExactly(1L, 2L);
    assertThat(listIds(lookUp(5))).isEmpty();
  }

  @Test
  void indexFollowsARenameAndKeepsItsColumn() {
    changeSchema(ADDITION);
    shard.commit(putDepot(1, 5));

    changeSchema(new SchemaChange.RenameColumn("depots", "stock", "units"));

    assertThat(
            listIds(
                new Operation.RowScan("depots", toColumns("units", 5), NONE, NONE, 0, null)
                    .withIndex(NAME)))
        .containsExactly(1L);
    assertThatThrownBy(() -> listIds(lookUp(5))).hasMessageContaining("[units]");
    assertThatThrownBy(() -> changeSchema(new SchemaChange.DropColumn("depots", "units")))
        .hasMessageContaining("drop that index first");
  }

  private void changeSchema(SchemaChange change) {
    shard.catalog = shard.catalog.apply(change);
    shard.world.runFor(200);
  }

  private long countKeys(byte keyspace) {
    return shard.listDataKeys().stream().filter(key -> key.bytes()[0] == keyspace).count();
  }

  private List<Long> listIds(Operation.RowScan scan) {
    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      Transaction reader = shard.begin().execute(scan.withCursor(cursor));
      shard.world.runFor(100);
      Result.Rows page = (Result.Rows) reader.getResults().getFirst();
      reader.abort();
      page.rows().forEach(row -> ids.add(row.get("id").asLong()));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }

  private static Operation.RowScan lookUp(long stock) {
    return new Operation.RowScan("depots", toColumns("stock", stock), NONE, NONE, 0, null)
        .withIndex(NAME);
  }

  private static Operation.RowScan scanRange(long from, long to) {
    return new Operation.RowScan(
            "depots", NONE, toColumns("stock", from), toColumns("stock", to), 0, null)
        .withIndex(NAME);
  }

  private static Operation.RowPut putEvent(String note) {
    return new Operation.RowPut(
        "events", toColumns("source", "a", "sequence", 1), toColumns("note", note));
  }
}
