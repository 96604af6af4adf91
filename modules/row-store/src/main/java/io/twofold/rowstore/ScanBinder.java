package io.twofold.rowstore;

import io.twofold.api.wire.ColumnsView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.model.ErrorCode;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.PackedEntryList;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;

/**
 * Sends a scan to its partition's shard or to all shards, and merges their pages in key order. A
 * cursor is the stored key at which the next page starts, or below which it does in a reverse scan.
 */
final class ScanBinder {

  private final int maxPageBytes;

  ScanBinder(int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
  }

  void bind(RowOperationView scan, TableLayout layout, ShardMap shardMap, BoundOperation bound) {
    if (scan.reverse() && scan.key().isEmpty()) {
      throw ColumnBinder.createError(
          layout, ErrorCode.MALFORMED, "a reverse scan needs the key of one partition");
    }
    int limit = getLimit(scan, layout);
    int prefixColumnCount = scan.key().isEmpty() ? 0 : layout.getPartitionColumnCount();
    byte[] prefix = ColumnBinder.bindKey(layout, scan.key(), prefixColumnCount);
    byte[] fromKey = bindBound(layout, prefix, prefixColumnCount, "from", scan.lowerBound());
    byte[] toKey =
        scan.upperBound().isEmpty()
            ? KeyCodec.getPrefixEnd(prefix)
            : bindBound(layout, prefix, prefixColumnCount, "to", scan.upperBound());
    if (Arrays.compareUnsigned(toKey, fromKey) < 0) {
      toKey = fromKey;
    }
    String cursor = scan.cursor();
    if (cursor != null && scan.reverse()) {
      toKey = decodeCursor(layout, cursor, fromKey, toKey);
    } else if (cursor != null) {
      fromKey = decodeCursor(layout, cursor, fromKey, toKey);
    }
    List<ShardId> shards =
        scan.key().isEmpty()
            ? shardMap.listShards(Role.ROW)
            : List.of(layout.locateKey(prefix, shardMap));
    int pageRowCount = getPageRowCount(scan, layout);
    int shardLimit =
        layout.isClustered()
            ? estimateClusteredShardRowCount(pageRowCount, shards.size())
            : ScanPage.estimateShardEntryCount(pageRowCount, shards.size());
    RowFilter filter = RowFilter.bind(scan.filter(), layout);
    RowCommand.Scan command =
        new RowCommand.Scan(
            prefix,
            fromKey,
            toKey,
            shardLimit,
            maxPageBytes / shards.size(),
            layout.getColumnCount(),
            scan.reverse(),
            filter);
    RowCommand.Scan fingerprintInput =
        new RowCommand.Scan(prefix, fromKey, toKey, limit, 0, 0, scan.reverse(), filter);
    shards.forEach(bound::addShard);
    command.encode(bound.commandWriter());
    fingerprintInput.encode(bound.fingerprintInputWriter());
  }

  static Result.Rows mergePages(
      RowOperationView scan, TableLayout layout, int columnCount, List<byte[]> shardResults) {
    // The result must not retain this layout, which no other result shares.
    TableLayout limitedLayout = layout.limitColumns(columnCount);
    ScanPage page =
        ScanPage.merge(
            shardResults.stream()
                .map(result -> ScanPage.decode(new ByteReader(RowResult.decode(result).content())))
                .toList(),
            getPageRowCount(scan, limitedLayout),
            scan.reverse());
    List<Entry> rows =
        page.entries().stream()
            .map(row -> new Entry(row.key(), limitedLayout.eraseDroppedColumns(row.value())))
            .toList();
    return new Result.Rows(
        PackedEntryList.packEntries(
            rows, row -> layout.viewColumns(row.key(), row.value(), columnCount)),
        page.formatCursor());
  }

  /**
   * Like {@link ScanPage#estimateShardEntryCount}, for rows that are hashed by partition. One shard
   * may hold a whole page, but asking each for that reads a table once for each shard, so only
   * pages up to the default size are sure to be full.
   */
  private static int estimateClusteredShardRowCount(int limit, int shardCount) {
    return Math.min(limit, Math.max(ScanPage.DEFAULT_LIMIT, 3 * limit / shardCount));
  }

  /** Returns the scan's limit, lowered for a table whose rows grow a lot when they are decoded. */
  private static int getPageRowCount(RowOperationView scan, TableLayout layout) {
    return Math.min(getLimit(scan, layout), ScanPage.MAX_BYTES / layout.getRowOverheadBytes());
  }

  private static int getLimit(RowOperationView scan, TableLayout layout) {
    return ScanPage.bindLimit(
        scan.limit(), problem -> ColumnBinder.createError(layout, ErrorCode.MALFORMED, problem));
  }

  private static byte[] bindBound(
      TableLayout layout, byte[] prefix, int fromIndex, String fieldName, ColumnsView bound) {
    ByteWriter key = new ByteWriter().writeRaw(prefix);
    ColumnBinder.appendKeyColumns(
        layout, fieldName, bound, fromIndex, fromIndex + bound.size(), key);
    return key.toByteArray();
  }

  private static byte[] decodeCursor(
      TableLayout layout, String cursor, byte[] fromKey, byte[] toKey) {
    return ScanPage.parseCursor(
        cursor,
        fromKey,
        toKey,
        problem -> ColumnBinder.createError(layout, ErrorCode.MALFORMED, problem));
  }
}
