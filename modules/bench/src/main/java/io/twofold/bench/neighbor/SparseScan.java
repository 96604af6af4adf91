package io.twofold.bench.neighbor;

import static io.twofold.client.Operations.columns;

import io.twofold.client.Operations;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;

/** Scans for the first row of a large partition of which all but the last row were deleted. */
public final class SparseScan implements Neighbor {
  private static final int DELETED_ROW_COUNT = 500_000;
  private static final int PAUSE_MS = 100;

  @Override
  public void load(NeighborRun run) {
    List<Column> columns =
        List.of(Column.of("queue", ColumnType.INT64), Column.of("id", ColumnType.INT64));
    run.changeSchema(
        new SchemaChange.CreateTable(
            new TableSchema(run.storeName, List.of("queue"), List.of("id"), columns)));
    int deletedCount = run.scale(DELETED_ROW_COUNT);
    run.writeInBulk(deletedCount + 1, id -> Operations.putRow(run.storeName, getKey(id), Map.of()));
    run.writeInBulk(deletedCount, id -> Operations.deleteRow(run.storeName, getKey(id)));
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    List<Map<String, Value>> expectedRows = List.of(getKey(run.scale(DELETED_ROW_COUNT)));
    return run.callInClosedLoop(1, PAUSE_MS, _ -> scanUntilFirstRow(run, expectedRows));
  }

  /** A page may be empty and still have a cursor. */
  private static Reply scanUntilFirstRow(NeighborRun run, List<Map<String, Value>> expectedRows) {
    String cursor = null;
    while (true) {
      Reply reply = run.read(Operations.scanRows(run.storeName, columns("queue", 0), 1, cursor));
      if (!reply.isCommitted()) {
        return reply;
      }
      Result.Rows page = (Result.Rows) reply.results().getFirst();
      cursor = page.cursor();
      if (cursor == null || !page.rows().isEmpty()) {
        run.check(page.rows().equals(expectedRows), "the scan returned " + page.rows());
        return reply;
      }
    }
  }

  private static Map<String, Value> getKey(int id) {
    return columns("queue", 0, "id", id);
  }
}
