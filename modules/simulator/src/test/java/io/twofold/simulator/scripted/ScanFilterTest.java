package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters, which the shards evaluate under locks and on snapshots. */
final class ScanFilterTest extends ScriptedCluster {
  private static final String COLLECTION = StoreKind.COLLECTION;
  private static final String PARTS = "parts";
  private static final Map<String, Value> NONE = Map.of();
  private static final Operation.RowScan ROWS =
      new Operation.RowScan(PARTS, NONE, NONE, NONE, 3, null);
  private static final Operation.DocumentScan DOCUMENTS =
      new Operation.DocumentScan(COLLECTION, "v/", "", "", "/a/n", 3, null);

  private String snapshot;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowFilterSelectsWhatACheckAccepts(boolean isOnSnapshot) {
    createParts(20);
    cluster.changeSchema(
        new SchemaChange.AddColumn(
            PARTS, Column.of("grade", ColumnType.INT64).withDefault(Value.of(5))));
    snapshot = isOnSnapshot ? call(new Request.OpenSnapshot(0)).handle() : null;

    assertThat(listIds(toColumn("size", 2), NONE, NONE)).containsExactly(2L, 6L, 10L, 14L, 18L);
    assertThat(listIds(Map.of("size", Value.NULL), NONE, toColumn("id", 8)))
        .containsExactly(0L, 4L, 8L);
    assertThat(listIds(toColumn("grade", 5), toColumn("id", 13), toColumn("size", 1)))
        .containsExactly(13L, 17L);
    assertThat(listIds(toColumn("grade", 4), NONE, NONE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageExaminesABoundedNumberOfRows(boolean isOnSnapshot) {
    createParts(9_000);
    snapshot = isOnSnapshot ? call(new Request.OpenSnapshot(0)).handle() : null;

    Result.Rows first = (Result.Rows) read(filterRows(toColumn("id", 8_999), NONE, NONE));

    assertThat(first.rows()).isEmpty();
    assertThat(first.cursor()).isNotNull();
    assertThat(listIds(toColumn("id", 8_999), NONE, NONE)).containsExactly(8_999L);
  }

  @Test
  void rejectedRowsStayLocked() {
    createParts(4);
    String handle = beginWith(ID, filterRows(toColumn("size", 7), NONE, NONE));

    CompletableFuture<Reply> phantom =
        submit(createId(), new Operation.RowUpdate(PARTS, toColumn("id", 1), toColumn("size", 7)));
    world.runFor(200);

    assertThat(phantom).isNotDone();
    call(createCommit(handle));
    assertThat(waitFor(phantom).isCommitted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void documentFilterSelectsWhatACheckAccepts(boolean isOnSnapshot) {
    startCluster(StoreKind.DOCUMENTS);
    commit(
        IntStream.range(1_000, 4_000)
            .mapToObj(
                n ->
                    new Operation.DocumentPut(
                        COLLECTION,
                        "v/" + n,
                        n % 700 == 0
                            ? "{\"a\":{\"n\":%d,\"nn\":[1,2]}}".formatted(n)
                            : "{\"a\":{\"n\":%d}}".formatted(n)))
            .toArray(Operation[]::new));
    snapshot = isOnSnapshot ? call(new Request.OpenSnapshot(0)).handle() : null;
    Operation.DocumentFilter last = new Operation.DocumentFilter("/a/n", null, " 3999.0", null);

    assertThat(listValues(new Operation.DocumentFilter("/a/nn", null, null, 2)))
        .containsExactly("1400", "2100", "2800", "3500");
    assertThat(listValues(new Operation.DocumentFilter("/b", false, null, null)))
        .hasSize(3_000)
        .isSorted();
    assertThat(listValues(last)).containsExactly("3999");
    assertThat(((Result.Documents) read(DOCUMENTS.withFilter(last))).documents()).isEmpty();
  }

  @Test
  void invalidFiltersAreRefused() {
    createParts(1);

    assertThat(
            Stream.of(
                    filterRows(toColumn("weight", 1), NONE, NONE),
                    filterRows(Map.of("size", Value.of("large")), NONE, NONE),
                    filterRows(NONE, Map.of("size", Value.NULL), NONE),
                    DOCUMENTS.withFilter(new Operation.DocumentFilter("/a", null, null, null)),
                    DOCUMENTS.withFilter(
                        new Operation.DocumentFilter("", null, "1".repeat(20_000), null)))
                .map(
                    scan ->
                        call(new Request.OneShot(null, List.<Operation>of(scan))).error().code()))
        .containsExactly(
            ErrorCode.UNKNOWN_COLUMN,
            ErrorCode.TYPE_MISMATCH,
            ErrorCode.TYPE_MISMATCH,
            ErrorCode.MALFORMED,
            ErrorCode.TOO_LARGE);
  }

  /** A row's size is its id modulo 4, with null for 0. */
  private void createParts(int rowCount) {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(
                PARTS,
                List.of("id"),
                List.of(),
                List.of(
                    Column.of("id", ColumnType.INT64),
                    Column.of("size", ColumnType.INT64).withNullable()))));
    commit(
        IntStream.range(0, rowCount)
            .mapToObj(
                id ->
                    new Operation.RowPut(
                        PARTS, toColumn("id", id), id % 4 == 0 ? NONE : toColumn("size", id % 4)))
            .toArray(Operation[]::new));
  }

  private List<Long> listIds(
      Map<String, Value> values, Map<String, Value> min, Map<String, Value> max) {
    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      Result.Rows page = (Result.Rows) read(filterRows(values, min, max).withCursor(cursor));
      assertThat(page.rows()).hasSizeLessThanOrEqualTo(ROWS.limit());
      page.rows().forEach(row -> ids.add(row.get("id").asLong()));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }

  private List<String> listValues(Operation.DocumentFilter filter) {
    List<String> values = new ArrayList<>();
    String cursor = null;
    do {
      Result.Documents page =
          (Result.Documents)
              read(
                  new Operation.DocumentScan(
                      COLLECTION, "v/", "", "", "/a/n", 100, cursor, filter));
      page.documents().forEach(document -> values.add(document.json()));
      cursor = page.cursor();
    } while (cursor != null);
    return values;
  }

  private Result read(Operation scan) {
    Reply reply =
        call(
            snapshot == null
                ? new Request.OneShot(null, List.of(scan))
                : new Request.ReadSnapshot(snapshot, List.of(scan), 0));
    assertThat(reply.error()).isNull();
    return reply.results().getFirst();
  }

  private static Operation.RowScan filterRows(
      Map<String, Value> values, Map<String, Value> min, Map<String, Value> max) {
    return ROWS.withFilter(new Operation.RowFilter(values, min, max));
  }

  private static Map<String, Value> toColumn(String name, long value) {
    return Map.of(name, Value.of(value));
  }
}
