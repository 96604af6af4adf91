package io.twofold.rowstore;

import io.twofold.api.wire.RowOperationView;
import io.twofold.model.ErrorCode;
import io.twofold.model.Result;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.PackedEntryList;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Sends a scan to its partition's shard or to all shards, and merges their pages in key or index
 * order. A cursor is the stored key at which the next page starts, or below which it does in a
 * reverse scan.
 */
final class ScanBinder {

  /** Differs from the first byte of every other operation's fingerprint input. */
  private static final int INDEX_FINGERPRINT_TAG = 0xC0;

  private final int maxPageBytes;

  ScanBinder(int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
  }

  void bind(RowOperationView scan, TableLayout layout, ShardMap shardMap, BoundOperation bound) {
    int limit = getLimit(scan, layout);
    String indexName = scan.index();
    IndexLayout index = indexName == null ? null : layout.getIndexes().getIndex(indexName);
    ScanRange givenRange =
        index == null
            ? ScanRange.bindTable(scan, layout, shardMap)
            : ScanRange.bindIndex(scan, index, shardMap);
    ScanRange range = index == null ? givenRange : givenRange.selectStoredSpellings(scan, index);
    byte[] fromKey = range.fromKey();
    byte[] toKey = range.toKey();
    String cursor = scan.cursor();
    if (cursor != null && scan.reverse()) {
      toKey = decodeCursor(layout, cursor, fromKey, toKey);
    } else if (cursor != null) {
      fromKey = decodeCursor(layout, cursor, fromKey, toKey);
    }
    List<ShardId> shards = range.shards();
    int pageRowCount = getPageRowCount(scan, layout);
    int shardLimit =
        layout.isClustered()
            ? estimateClusteredShardRowCount(pageRowCount, shards.size())
            : ScanPage.estimateShardEntryCount(pageRowCount, shards.size());
    RowFilter filter = RowFilter.bind(scan.filter(), layout);
    RowCommand.Scan command =
        new RowCommand.Scan(
            range.key(),
            fromKey,
            toKey,
            shardLimit,
            maxPageBytes / shards.size(),
            layout.getColumnCount(),
            scan.reverse(),
            filter);
    shards.forEach(bound::addShard);
    command.encode(bound.commandWriter());
    ByteWriter fingerprintInput = bound.fingerprintInputWriter();
    // A rebuild or an import gives an index another id, and so another prefix.
    int omittedLength = index == null ? 0 : index.getPrefix().length;
    if (indexName != null) {
      fingerprintInput
          .writeByte(INDEX_FINGERPRINT_TAG)
          .writeBytes(layout.getPrefix().bytes())
          .writeString(indexName);
    }
    UnaryOperator<byte[]> trimmer = key -> Arrays.copyOfRange(key, omittedLength, key.length);
    new RowCommand.Scan(
            trimmer.apply(givenRange.key()),
            trimmer.apply(cursor == null || scan.reverse() ? givenRange.fromKey() : fromKey),
            trimmer.apply(cursor == null || !scan.reverse() ? givenRange.toKey() : toKey),
            limit,
            0,
            0,
            scan.reverse(),
            filter)
        .encode(fingerprintInput);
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
            .map(
                row ->
                    new Entry(
                        scan.index() == null ? row.key() : IndexKeys.toRowKey(row.key()),
                        limitedLayout.eraseDroppedColumns(row.value())))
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

  private static byte[] decodeCursor(
      TableLayout layout, String cursor, byte[] fromKey, byte[] toKey) {
    return ScanPage.parseCursor(
        cursor,
        fromKey,
        toKey,
        problem -> ColumnBinder.createError(layout, ErrorCode.MALFORMED, problem));
  }
}
