package io.twofold.rowstore;

import io.twofold.model.Value;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds the rows whose column has reached the cutoff. */
record RowExpirySource(ReplicatedStore store, TableLayouts layouts, LockTable lockTable)
    implements ExpirySource {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  @Override
  public void scanExpired(ExpirySource.Query query, Consumer<ExpirySource.Page> callback) {
    TableLayout layout = layouts.getLayout(query.catalog(), query.store().name());
    byte[] prefix = layout.getPrefix().bytes();
    byte[] fromKey = query.fromKey().bytes();
    store.scan(
        fromKey.length == 0 ? prefix : fromKey,
        KeyCodec.getPrefixEnd(prefix),
        query.maxCount(),
        MAX_PAGE_BYTES,
        rows -> callback.accept(selectExpired(query, layout, rows)));
  }

  private ExpirySource.Page selectExpired(
      ExpirySource.Query query, TableLayout layout, List<ReplicatedStore.Entry> rows) {
    RowCutoff cutoff =
        new RowCutoff(
            query.catalog().getTable(layout.getName()).schema(), query.policy(), query.cutoffMs());
    List<ExpirySource.Candidate> candidates = new ArrayList<>();
    int lockedCount = 0;
    for (ReplicatedStore.Entry row : rows) {
      Map<String, Value> columns =
          layout.viewColumns(row.key(), row.value(), layout.getColumnCount());
      if (cutoff.isExpired(columns)
          && layout.locateKey(row.key(), query.shardMap()).equals(store.shard())) {
        if (lockTable.isLocked(row.key())) {
          lockedCount++;
          continue;
        }
        candidates.add(cutoff.createCandidate(columns));
      }
    }
    return new ExpirySource.Page(
        rows.size(),
        lockedCount,
        candidates,
        rows.isEmpty() ? null : new ByteKey(ScanPage.getResumeKey(rows.getLast().key(), false)));
  }
}
