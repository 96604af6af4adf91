package io.twofold.bench.neighbor;

import io.twofold.client.Operations;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Several callers each scan a large table in pages of the largest size, again and again. */
public final class BulkRead implements Neighbor {
  private static final int ROW_COUNT = 1_000_000;
  private static final int CALLER_COUNT = 4;

  @Override
  public void load(NeighborRun run) {
    run.loadTable(run.scale(ROW_COUNT));
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    List<TableScan> scans = Stream.generate(TableScan::new).limit(CALLER_COUNT).toList();
    return run.callInClosedLoop(CALLER_COUNT, 0, index -> scans.get(index).readPage(run));
  }

  private static final class TableScan {
    private @Nullable String cursor;
    private int rowCount;

    Reply readPage(NeighborRun run) {
      Reply reply =
          run.read(Operations.scanRows(run.storeName, Map.of(), Limits.MAX_SCAN_ROWS, cursor));
      if (reply.isCommitted()) {
        Result.Rows page = (Result.Rows) reply.results().getFirst();
        rowCount += page.rows().size();
        cursor = page.cursor();
        if (cursor == null) {
          run.check(
              rowCount == run.scale(ROW_COUNT), "a whole scan returned " + rowCount + " rows");
          rowCount = 0;
        }
      }
      return reply;
    }
  }
}
