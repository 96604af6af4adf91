package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Value;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.lock.LockTable;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds the rows whose column has reached the cutoff. A date counts from the end of its UTC day.
 */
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
    Column column =
        query
            .catalog()
            .getTable(layout.getName())
            .schema()
            .getColumn(requireNonNull(query.policy().column()));
    Instant cutoff = Instant.ofEpochMilli(query.cutoffMs());
    Value maxValue =
        column.type() == ColumnType.DATE
            ? Value.of(LocalDate.ofInstant(cutoff, ZoneOffset.UTC).minusDays(1))
            : Value.of(cutoff);
    Value storedMaxValue = column.toStored(maxValue);
    List<ExpirySource.Candidate> candidates = new ArrayList<>();
    int lockedCount = 0;
    for (ReplicatedStore.Entry row : rows) {
      Value value =
          requireNonNull(
              layout
                  .viewColumns(row.key(), row.value(), layout.getColumnCount())
                  .get(column.name()));
      if (!(value instanceof Value.Null)
          && KeyCodec.compareValues(column.toStored(value), storedMaxValue) <= 0
          && layout.locateKey(row.key(), query.shardMap()).equals(store.shard())) {
        if (lockTable.isLocked(row.key())) {
          lockedCount++;
          continue;
        }
        candidates.add(createCandidate(layout, row.key(), column.name(), maxValue));
      }
    }
    return new ExpirySource.Page(
        rows.size(),
        lockedCount,
        candidates,
        rows.isEmpty() ? null : new ByteKey(ScanPage.getResumeKey(rows.getLast().key(), false)));
  }

  private static ExpirySource.Candidate createCandidate(
      TableLayout layout, byte[] rowKey, String columnName, Value maxValue) {
    List<Value> keyValues = layout.decodeKey(rowKey);
    Map<String, Value> key = new LinkedHashMap<>();
    for (Column column : layout.getKeyColumns()) {
      key.put(
          column.name(),
          column.type().allowExtendedYear(column.fromStored(keyValues.get(key.size()))));
    }
    // No write changes a key column.
    Map<String, Value> max = key.containsKey(columnName) ? Map.of() : Map.of(columnName, maxValue);
    return new ExpirySource.Candidate(
        new Operation.RowCheck(layout.getName(), key, true, Map.of(), Map.of(), max),
        0,
        new Operation.RowDelete(layout.getName(), key));
  }
}
