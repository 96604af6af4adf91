package io.twofold.rowstore;

import static io.twofold.rowstore.TestTables.DEPOTS;
import static io.twofold.rowstore.TestTables.EVENTS;
import static io.twofold.rowstore.TestTables.addStock;
import static io.twofold.rowstore.TestTables.deleteDepot;
import static io.twofold.rowstore.TestTables.getDepot;
import static io.twofold.rowstore.TestTables.insertEvent;
import static io.twofold.rowstore.TestTables.putDepot;
import static io.twofold.rowstore.TestTables.scanEvents;
import static io.twofold.rowstore.TestTables.scanTable;
import static io.twofold.rowstore.TestTables.toColumns;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.RowShardFixture.Transaction;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Settings;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.ScannedRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowScanTest {
  private final RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, DEPOTS, EVENTS);

  @Test
  void partitionScanIsOrderedAndBounded() {
    for (long sequence : new long[] {300, -2, 0, 7, -300}) {
      shard.commit(insertEvent("a", sequence), insertEvent("ab", sequence));
    }

    assertThat(listSequences(scan(scanEvents("a", 0, null))))
        .containsExactly(-300L, -2L, 0L, 7L, 300L);
    assertThat(listSequences(scan(scanRange(-2, 300)))).containsExactly(-2L, 0L, 7L);
    assertThat(scan(scanRange(7, 0))).isEqualTo(new Result.Rows(List.of(), null));
  }

  @Test
  void lastFullPageHasNoCursor() {
    shard.commit(
        insertEvent("a", 1), insertEvent("a", 2), insertEvent("a", 3), insertEvent("a", 4));

    Result.Rows first = scan(scanEvents("a", 2, null));
    Result.Rows second = scan(scanEvents("a", 2, first.cursor()));

    assertThat(listSequences(first)).containsExactly(1L, 2L);
    assertThat(listSequences(second)).containsExactly(3L, 4L);
    assertThat(second.cursor()).isNull();
  }

  @Test
  void scanSeesOwnInsertsDeletesAndAdds() {
    shard.commit(putDepot(1, 1), putDepot(2, 2), putDepot(4, 4), putDepot(5, 5));

    Transaction transaction =
        shard.begin().execute(deleteDepot(1), addStock(2, 10), putDepot(3, 3), putDepot(9, 9));
    Result.Rows page =
        (Result.Rows) transaction.execute(scanTable("depots", 3, null)).getResults().getFirst();

    assertThat(page.rows()).map(row -> row.get("stock").asLong()).containsExactly(12L, 3L, 4L);
    assertThat(page.cursor()).isNotNull();
  }

  @Test
  void ownWritesDoNotEnlargeAPageBeyondItsLimit() {
    Transaction transaction = beginWithLargeEvents();

    transaction.execute(
        scanEvents("a", 1, null), scanEvents("a", 1, null), scanEvents("a", 1, null));

    assertThat(transaction.getResults())
        .map(page -> listSequences((Result.Rows) page))
        .containsExactly(List.of(0L), List.of(0L), List.of(0L));
  }

  @Test
  void pagesOfOwnWritesAreCutByBytes() {
    Transaction transaction = beginWithLargeEvents();

    Result.Rows first =
        (Result.Rows) transaction.execute(scanEvents("a", 0, null)).getResults().getFirst();
    Result.Rows second =
        (Result.Rows)
            transaction.execute(scanEvents("a", 0, first.cursor())).getResults().getFirst();

    assertThat(listSequences(first)).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
    assertThat(listSequences(second)).containsExactly(9L, 10L, 11L);
    assertThat(second.cursor()).isNull();
  }

  private Transaction beginWithLargeEvents() {
    Transaction transaction = shard.begin();
    for (int sequence = 0; sequence < 12; sequence++) {
      transaction.execute(
          new Operation.RowPut(
              "events",
              toColumns("source", "a", "sequence", sequence),
              toColumns("note", "x".repeat(1_000_000))));
    }
    return transaction;
  }

  @Test
  void partitionScanBlocksInsertsIntoThatPartitionOnly() {
    shard.begin().execute(scanEvents("a", 0, null));

    assertThat(shard.begin().prepare(insertEvent("a", 1)).isWaiting()).isTrue();
    assertThat(shard.begin().prepare(insertEvent("b", 1)).isWaiting()).isFalse();
  }

  @Test
  void tableScanWaitsForAPreparedInsertAcrossFailoverAndThenBlocksWriters() {
    Transaction writer = shard.begin().prepare(insertEvent("a", 1));
    shard.failOver();
    Transaction scanner = shard.begin().execute(scanTable("events", 0, null));
    assertThat(scanner.isWaiting()).isTrue();

    writer.commit();

    assertThat(listSequences((Result.Rows) scanner.getResults().getFirst())).containsExactly(1L);
    assertThat(shard.begin().prepare(insertEvent("b", 1)).isWaiting()).isTrue();
    assertThat(shard.begin().prepare(putDepot(1, 1)).isWaiting()).isFalse();
  }

  @Test
  void tableScanConflictsOnlyWithWritesInsideItsPage() {
    commitDepots(10, 20, 30, 40, 50);
    Transaction laterWriter = shard.begin().prepare(addStock(50, 1));

    Transaction scanner = shard.begin().execute(scanTable("depots", 2, null));

    assertThat(listIds(scanner)).containsExactly(10L, 20L);
    assertThat(shard.begin().prepare(putDepot(45, 1)).isWaiting()).isFalse();
    assertThat(scanner.execute(putDepot(5, 1)).isWaiting()).isFalse();
    laterWriter.commit();
    Transaction phantom = shard.begin().prepare(putDepot(15, 1));
    assertThat(phantom.isWaiting()).isTrue();
    scanner.abort();
    assertThat(phantom.isWaiting()).isFalse();
  }

  @Test
  void pageThatLosesItsRowsWhileItWaitsEndsWhereItsLockEnds() {
    commitDepots(10, 20, 30, 40);
    Transaction writer = shard.begin().prepare(deleteDepot(10), deleteDepot(20), deleteDepot(30));
    Transaction scanner = shard.begin().execute(scanTable("depots", 2, null));
    assertThat(scanner.isWaiting()).isTrue();

    writer.commit();

    assertThat(listIds(scanner)).isEmpty();
    String cursor = ((Result.Rows) scanner.getResults().getFirst()).cursor();
    assertThat(listIds(scanner.execute(scanTable("depots", 2, cursor)))).containsExactly(40L);
  }

  @Test
  void rangeOfAPreparedScanStaysLockedAcrossFailover() {
    commitDepots(10, 20, 30, 40);
    Transaction scanner = shard.begin().prepare(scanTable("depots", 2, null), putDepot(90, 1));
    shard.failOver();

    Transaction phantom = shard.begin().prepare(putDepot(15, 1));

    assertThat(phantom.isWaiting()).isTrue();
    assertThat(shard.begin().prepare(putDepot(35, 1)).isWaiting()).isFalse();
    scanner.commit();
    assertThat(phantom.isWaiting()).isFalse();
  }

  @Test
  void laterScansDoNotStarveAWaitingWriter() {
    Transaction firstScanner = shard.begin().execute(scanTable("depots", 0, null));
    Transaction writer = shard.begin().prepare(putDepot(1, 1));
    Transaction secondScanner = shard.begin().execute(scanTable("depots", 0, null));

    firstScanner.abort();
    writer.commit();

    assertThat(listIds(secondScanner)).containsExactly(1L);
  }

  @Test
  void overlappingPageDoesNotWaitForAWriterThatWaitsForItsScanner() {
    commitDepots(10, 20, 30, 40);
    Transaction scanner = shard.begin().execute(scanTable("depots", 1, null));
    Transaction writer = shard.begin().prepare(putDepot(5, 1));

    assertThat(scanner.execute(scanTable("depots", 2, null)).isWaiting()).isFalse();

    assertThat(listIds(scanner)).containsExactly(10L, 20L);
    assertThat(writer.isWaiting()).isTrue();
    scanner.abort();
    assertThat(writer.isWaiting()).isFalse();
  }

  @Test
  void scanPastTheLimitOfRangesLocksItsTable() {
    commitDepots(10, 20, 30, 40);
    fillScannedRanges();

    assertThat(listIds(shard.begin().execute(scanTable("depots", 1, null)))).containsExactly(10L);
    assertThat(shard.begin().prepare(putDepot(40, 1)).isWaiting()).isTrue();
  }

  @Test
  void scanOfAWholeTableWaitsForWritersThatPrecededItsLock() {
    commitDepots(10);
    Transaction inherited = shard.begin().prepare(putDepot(20, 1));
    fillScannedRanges();
    shard.begin().execute(scanTable("depots", 9, null)).abort();
    Transaction inheritedWithLock = shard.begin().prepare(putDepot(30, 1));
    shard.failOver();
    fillScannedRanges();

    Transaction scanner = shard.begin().execute(scanTable("depots", 9, null));
    inheritedWithLock.commit();
    assertThat(scanner.isWaiting()).isTrue();
    inherited.commit();

    assertThat(listIds(scanner)).containsExactly(10L, 20L, 30L);
  }

  @Test
  void writerThatLocksItsWholeTableExcludesOtherScans() {
    fillScannedRanges();
    Transaction writer =
        shard.begin().execute(putDepot(10, 1)).execute(scanTable("depots", 9, null));

    assertThat(listIds(writer)).containsExactly(10L);
    assertThat(shard.begin().execute(scanTable("depots", 9, null)).isWaiting()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commonRangeOutlastsItsFirstScannerAndAFailover(boolean writesInRange) {
    shard.clusterVersion = Feature.COMMON_RANGES.getVersion();
    shard.failOver();
    commitDepots(10, 20, 30, 40);
    shard.world.setLimits(
        limit -> limit.equals(ScannedRanges.MAX_RANGE_COUNT) ? 0 : limit.defaultValue());
    Transaction firstScanner = shard.begin().execute(scanTable("depots", 1, null));
    Transaction scanner = shard.begin().execute(scanTable("depots", 1, null));
    firstScanner.abort();
    scanner.prepare(putDepot(writesInRange ? 5 : 50, 1));
    assertThat(shard.begin().execute(putDepot(6, 1)).isWaiting()).isTrue();

    shard.failOver();

    assertThat(shard.begin().prepare(putDepot(40, 1)).isWaiting()).isFalse();
    Transaction phantom = shard.begin().prepare(putDepot(7, 1));
    assertThat(phantom.isWaiting()).isTrue();
    scanner.commit();
    assertThat(phantom.isWaiting()).isFalse();
  }

  /** Puts every further scan past both limits of overlapping ranges. */
  private void fillScannedRanges() {
    Set<InternalLimit> limits =
        Set.of(ScannedRanges.MAX_RANGE_COUNT, ScannedRanges.MAX_COMMON_RANGE_COUNT);
    shard.world.setLimits(limit -> limits.contains(limit) ? 0 : limit.defaultValue());
  }

  private void commitDepots(long... ids) {
    Arrays.stream(ids).forEach(id -> shard.commit(putDepot(id, 1)));
  }

  private static List<Long> listIds(Transaction scanner) {
    Result.Rows page = (Result.Rows) scanner.getResults().getFirst();
    return page.rows().stream().map(row -> row.get("id").asLong()).toList();
  }

  @Test
  void pagesOfLargeRowsAreCutByBytes() {
    for (int sequence = 0; sequence < 12; sequence++) {
      shard.commit(
          new Operation.RowPut(
              "events",
              toColumns("source", "a", "sequence", sequence),
              toColumns("note", "x".repeat(1_000_000))));
    }

    Result.Rows first = scan(scanEvents("a", 0, null));
    Result.Rows second = scan(scanEvents("a", 0, first.cursor()));

    assertThat(first.rows()).hasSize(9);
    assertThat(listSequences(second)).containsExactly(9L, 10L, 11L);
  }

  @Test
  void mergeOfUnevenShardPagesReturnsEveryRowOnceInOrder() {
    ShardCounts shardCounts = new ShardCounts(1, 5, 1);
    RowBinder binder = new RowBinder(shardCounts);
    SplittableRandom random = new SplittableRandom(3);
    Map<ShardId, NavigableMap<byte[], byte[]>> shards = new TreeMap<>();
    for (long id = 0; id < 500; id++) {
      BoundOperation get = binder.bind(getDepot(id), shard.catalog);
      shards
          .computeIfAbsent(get.shards().getFirst(), _ -> new TreeMap<>(Arrays::compareUnsigned))
          .put(decodeCommand(get).getKey().toByteArray(), RowCodec.encode(new Value[0]));
    }

    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      Operation.RowScan operation = scanTable("depots", 1 + random.nextInt(60), cursor);
      RowCommand.Scan scan = decodeCommand(binder.bind(operation, shard.catalog)).decodeScan();
      List<byte[]> pages =
          shards.values().stream()
              .map(rows -> readPage(rows.tailMap(scan.fromKey(), true), 1 + random.nextInt(20)))
              .toList();
      Result.Rows page =
          (Result.Rows) binder.decodeResult(RowOperationView.of(operation), shard.catalog, pages);
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(operation.limit());
      page.rows().forEach(row -> ids.add(row.get("id").asLong()));
      cursor = page.cursor();
    } while (cursor != null);

    assertThat(ids).isEqualTo(IntStream.range(0, 500).asLongStream().boxed().toList());
  }

  private static byte[] readPage(NavigableMap<byte[], byte[]> rows, int maxCount) {
    List<ReplicatedStore.Entry> entries =
        rows.entrySet().stream()
            .limit(maxCount)
            .map(row -> new ReplicatedStore.Entry(row.getKey(), row.getValue()))
            .toList();
    byte[] resumeKey =
        entries.size() == maxCount ? KeyCodec.getSuccessor(entries.getLast().key()) : null;
    return new RowResult(DEPOTS.columns().size(), new ScanPage(entries, resumeKey).toBytes())
        .toBytes();
  }

  private static RowCommand decodeCommand(BoundOperation operation) {
    return new RowCommand().wrap(operation.command());
  }

  private static Operation.RowScan scanRange(long from, long to) {
    return new Operation.RowScan(
        "events",
        toColumns("source", "a"),
        toColumns("sequence", from),
        toColumns("sequence", to),
        0,
        null);
  }

  private Result.Rows scan(Operation.RowScan operation) {
    Transaction transaction = shard.begin().execute(operation);
    shard.world.runUntil("the scan is answered", 1000, () -> !transaction.isWaiting());
    Result.Rows page = (Result.Rows) transaction.getResults().getFirst();
    transaction.abort();
    return page;
  }

  private static List<Long> listSequences(Result.Rows page) {
    return page.rows().stream().map(row -> row.get("sequence").asLong()).toList();
  }
}
