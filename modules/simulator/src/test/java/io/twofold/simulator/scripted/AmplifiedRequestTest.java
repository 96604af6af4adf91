package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a small request builds on a shard counts toward a limit while it grows (R31). */
final class AmplifiedRequestTest extends ScriptedCluster {
  private static final String TABLE = "notes";
  private static final int ROW_COUNT = 200;
  private static final int TEXT_BYTES = 1_000;
  private static final Map<String, Value> NONE = Map.of();
  private static final Operation.RowScan SCAN =
      new Operation.RowScan(TABLE, NONE, NONE, NONE, 10_000, null);

  @BeforeEach
  void startCluster() {
    startCluster(StoreKind.ROWS);
  }

  @Test
  void lookupThatWaitsForARowIsChargedForItsEntries() {
    createIndexedRows();
    for (int id = 0; id < 8; id++) {
      beginWith(createId(), new Operation.RowGet(TABLE, createKey(id), true));
    }

    var _ = submit(new Request.OneShot(null, List.of(SCAN.withIndex("by_text"))));
    world.runFor(500);

    assertThat(sumUsedBytes()).isGreaterThan(ROW_COUNT * TEXT_BYTES);
  }

  /** The filter leaves empty results, so only the listed entries count. */
  @Test
  void lookupInASnapshotIsChargedWhileItReadsRows() {
    createIndexedRows();
    Operation.RowFilter filter = new Operation.RowFilter(Map.of("text", Value.of("")), NONE, NONE);

    assertSnapshotReadIsCharged(SCAN.withIndex("by_text").withFilter(filter));
  }

  @Test
  void documentLookupInASnapshotIsChargedWhileItReadsDocuments() {
    cluster.changeSchema(new SchemaChange.CreateCollection(TABLE));
    cluster.changeSchema(
        new SchemaChange.AddCollectionIndex(TABLE, "by_text", List.of("/text"), false));
    commitAll(
        id -> new Operation.DocumentPut(TABLE, "k" + id, "{\"text\": \"" + createText(id) + "\"}"));
    Operation.DocumentFilter filter = new Operation.DocumentFilter("/text", false, null, null);

    assertSnapshotReadIsCharged(
        new Operation.DocumentScan(TABLE, "", "", "", "", 10_000, null, filter)
            .withIndex(new Operation.DocumentIndexRange("by_text", Map.of())));
  }

  @Test
  void pageOfALongFilterExaminesFewerRows() {
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    Map<String, Value> zeros = new HashMap<>();
    for (int index = 0; index < 999; index++) {
      columns.add(Column.of("c" + index, ColumnType.INT64).withDefault(Value.of(0)));
      zeros.put("c" + index, Value.of(0));
    }
    createTable(TABLE, columns);
    commitAll(id -> new Operation.RowPut(TABLE, createKey(id), NONE));
    commitAll(id -> new Operation.RowPut(TABLE, createKey(ROW_COUNT + id), NONE));
    Operation.RowScan scan = SCAN.withFilter(new Operation.RowFilter(zeros, zeros, zeros));

    Result.Rows page = (Result.Rows) commit(scan).results().getFirst();
    Result.Rows nextPage =
        (Result.Rows) commit(scan.withCursor(page.cursor())).results().getFirst();

    assertThat(page.rows().size()).isLessThan(2 * ROW_COUNT);
    assertThat(page.rows().size() + nextPage.rows().size()).isEqualTo(2 * ROW_COUNT);
  }

  private void assertSnapshotReadIsCharged(Operation lookup) {
    String snapshot = call(new Request.OpenSnapshot(0)).handle();
    CompletableFuture<Reply> read = submit(new Request.ReadSnapshot(snapshot, List.of(lookup), 0));

    assertThat(measurePeakBytes(read)).isGreaterThan(ROW_COUNT * TEXT_BYTES / 2);
    assertThat(read.join().isCommitted()).isTrue();
    assertThat(sumUsedBytes()).isZero();
  }

  private long measurePeakBytes(CompletableFuture<Reply> reply) {
    long[] peakBytes = {0};
    world.runUntil(
        "the reply arrives",
        30_000,
        () -> {
          peakBytes[0] = Math.max(peakBytes[0], sumUsedBytes());
          return reply.isDone();
        });
    return peakBytes[0];
  }

  private long sumUsedBytes() {
    return cluster.hosts().stream()
        .mapToLong(host -> host.node().budgets().participants().getUsedBytes())
        .sum();
  }

  private void createIndexedRows() {
    createTable(
        TABLE, List.of(Column.of("id", ColumnType.INT64), Column.of("text", ColumnType.STRING)));
    cluster.changeSchema(new SchemaChange.AddIndex(TABLE, "by_text", List.of("text")));
    commitAll(
        id -> new Operation.RowPut(TABLE, createKey(id), Map.of("text", Value.of(createText(id)))));
  }

  private void createTable(String name, List<Column> columns) {
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(name, List.of("id"), List.of(), columns)));
  }

  private void commitAll(IntFunction<Operation> write) {
    commit(IntStream.range(0, ROW_COUNT).mapToObj(write).toArray(Operation[]::new));
    world.runFor(1_000);
  }

  private static Map<String, Value> createKey(int id) {
    return Map.of("id", Value.of(id));
  }

  private static String createText(int id) {
    return "%04d".formatted(id) + "x".repeat(TEXT_BYTES - 4);
  }
}
