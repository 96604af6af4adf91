package io.twofold.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The scan of an index on a cluster that can read only so many rows within a timeout. */
final class SnapshotScanTest {
  private static final int ROW_COUNT = 5_000;

  private final List<Map<String, Value>> scannedRows = new ArrayList<>();
  private int maxRowCount;

  @Test
  void pageThatTimesOutIsRepeatedWithFewerRows() {
    assertThat(scanIndex(300)).isCompleted();
    assertThat(scannedRows).isEqualTo(createRows(0, ROW_COUNT));
  }

  @Test
  void scanFailsIfTheSmallestPageTimesOut() {
    assertThat(scanIndex(0)).isCompletedExceptionally();
  }

  @Test
  void failedScanContinuesAtItsCursor() {
    SnapshotScan scan = createScan();
    assertThat(scan.scanStores()).isCompletedExceptionally();

    maxRowCount = ROW_COUNT;

    assertThat(scan.scanStores()).isCompleted();
    assertThat(scannedRows).isEqualTo(createRows(0, ROW_COUNT));
  }

  private CompletableFuture<?> scanIndex(int rowCount) {
    maxRowCount = rowCount;
    return createScan().scanStores();
  }

  /** The first page always succeeds, so that the repetition must keep its cursor. */
  private SnapshotScan createScan() {
    return new SnapshotScan(
            request -> CompletableFuture.completedFuture(createReply(request, maxRowCount)),
            List.of(StoreName.ofTable("cars")),
            4_000,
            (_, page, _) ->
                CompletableFuture.completedFuture(scannedRows.addAll(((Result.Rows) page).rows())))
        .useIndex(
            new TableIndexes.Index(
                0, "by_plate", List.of("plate"), true, null, TableIndexes.Phase.VALIDATING));
  }

  private static Reply createReply(Request.SnapshotRequest request, int maxRowCount) {
    if (!(request instanceof Request.ReadSnapshot read)) {
      return new Reply(null, Status.ACTIVE, List.of(), null, false, false, "snapshot", null);
    }
    Operation.RowScan scan = (Operation.RowScan) read.operations().getFirst();
    if (scan.cursor() != null && scan.limit() > maxRowCount) {
      return Reply.ofError(
          null, Status.RETRY, new TransactionError(ErrorCode.OVERLOADED, "the read timed out"));
    }
    int start = scan.cursor() == null ? 0 : Integer.parseInt(scan.cursor());
    int end = Math.min(ROW_COUNT, start + scan.limit());
    Result page =
        new Result.Rows(createRows(start, end), end == ROW_COUNT ? null : Integer.toString(end));
    return new Reply(null, Status.COMMITTED, List.of(page), null, false, false, null, null);
  }

  private static List<Map<String, Value>> createRows(int start, int end) {
    return IntStream.range(start, end).mapToObj(id -> Map.of("id", Value.of(id))).toList();
  }
}
