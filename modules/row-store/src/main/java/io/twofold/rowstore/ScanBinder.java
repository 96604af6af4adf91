package io.twofold.rowstore;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.transaction.BoundOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends a scan to its partition's shard or to all shards, and merges their pages in key order. A
 * cursor is the stored key at which the next page starts, or below which it does in a reverse scan.
 */
final class ScanBinder {
  private static final int DEFAULT_LIMIT = 1000;
  private static final int MAX_PAGE_BYTES = 8 << 20;

  /** Above the longest stored key, with the framing of the most key columns. */
  private static final int MAX_CURSOR_BYTES = 4 * Limits.MAX_KEY_BYTES;

  private final ShardCounts shardCounts;
  private final List<ShardId> allShards;

  ScanBinder(ShardCounts shardCounts) {
    this.shardCounts = shardCounts;
    this.allShards = shardCounts.listShards(Role.ROW);
  }

  BoundOperation bind(Operation.RowScan scan, TableLayout layout) {
    if (scan.reverse() && scan.key().isEmpty()) {
      throw ColumnBinder.createError(
          layout, ErrorCode.MALFORMED, "a reverse scan needs the key of one partition");
    }
    int limit = getLimit(scan, layout);
    int prefixColumnCount = scan.key().isEmpty() ? 0 : layout.getPartitionColumnCount();
    byte[] prefix = ColumnBinder.bindKey(layout, scan.key(), prefixColumnCount);
    byte[] fromKey = bindBound(layout, prefix, prefixColumnCount, "from", scan.from());
    byte[] toKey =
        scan.to().isEmpty()
            ? KeyCodec.getPrefixEnd(prefix)
            : bindBound(layout, prefix, prefixColumnCount, "to", scan.to());
    if (isBelow(toKey, fromKey)) {
      toKey = fromKey;
    }
    if (scan.cursor() != null && scan.reverse()) {
      toKey = decodeCursor(layout, scan.cursor(), fromKey, toKey);
    } else if (scan.cursor() != null) {
      fromKey = decodeCursor(layout, scan.cursor(), fromKey, toKey);
    }
    List<ShardId> shards =
        scan.key().isEmpty() ? allShards : List.of(layout.locateKey(prefix, shardCounts));
    int pageRowCount = getPageRowCount(scan, layout);
    int shardLimit =
        layout.isClustered()
            ? estimateClusteredShardRowCount(pageRowCount, shards.size())
            : estimateShardRowCount(pageRowCount, shards.size());
    RowCommand command =
        new RowCommand.Scan(
            prefix,
            fromKey,
            toKey,
            shardLimit,
            MAX_PAGE_BYTES / shards.size(),
            layout.getColumnCount(),
            scan.reverse());
    RowCommand meaning = new RowCommand.Scan(prefix, fromKey, toKey, limit, 0, 0, scan.reverse());
    return new BoundOperation(shards, false, command.toBytes(), meaning.toBytes());
  }

  /** Returns the first rows that precede the first key that some shard did not examine. */
  static Result.Rows mergePages(
      Operation.RowScan scan, TableLayout layout, List<byte[]> shardResults) {
    Comparator<byte[]> order = RowScanner.getOrder(scan.reverse());
    List<Entry> entries = new ArrayList<>();
    byte[] resumeKey = null;
    for (byte[] result : shardResults) {
      ScanPage page = ScanPage.decode(new ByteReader(RowResult.decode(result).content()));
      entries.addAll(page.rows());
      if (page.resumeKey() != null && isBelow(page.resumeKey(), resumeKey)) {
        resumeKey = page.resumeKey();
      }
    }
    entries.sort(Comparator.comparing(Entry::key, order));
    int limit = getPageRowCount(scan, layout);
    List<Map<String, Value>> rows = new ArrayList<>();
    for (Entry entry : entries) {
      if (!RowScanner.isExamined(entry.key(), resumeKey, scan.reverse())) {
        break;
      }
      if (rows.size() == limit) {
        resumeKey = RowScanner.getResumeKey(entries.get(limit - 1).key(), scan.reverse());
        break;
      }
      rows.add(layout.decodeColumns(entry.key(), entry.value()));
    }
    return new Result.Rows(
        rows,
        resumeKey == null
            ? null
            : Base64.getUrlEncoder().withoutPadding().encodeToString(resumeKey));
  }

  /**
   * Returns how many of a table's next {@code limit} rows one shard may hold, if each row is hashed
   * by itself: the mean plus six standard deviations. An underestimate only shortens the page.
   */
  private static int estimateShardRowCount(int limit, int shardCount) {
    double mean = (double) limit / shardCount;
    return Math.min(limit, (int) (mean + 6 * Math.sqrt(mean)) + 8);
  }

  /**
   * Like {@link #estimateShardRowCount}, for rows that are hashed by partition. One shard may hold
   * a whole page, but asking each for that reads a table once for each shard, so only pages up to
   * the default size are sure to be full.
   */
  private static int estimateClusteredShardRowCount(int limit, int shardCount) {
    return Math.min(limit, Math.max(DEFAULT_LIMIT, 3 * limit / shardCount));
  }

  /** Returns the scan's limit, lowered for a table whose rows grow a lot when they are decoded. */
  private static int getPageRowCount(Operation.RowScan scan, TableLayout layout) {
    return Math.min(getLimit(scan, layout), MAX_PAGE_BYTES / layout.getRowOverheadBytes());
  }

  private static int getLimit(Operation.RowScan scan, TableLayout layout) {
    if (scan.limit() < 0 || scan.limit() > Limits.MAX_SCAN_ROWS) {
      throw ColumnBinder.createError(
          layout,
          ErrorCode.MALFORMED,
          "limit must be from 1 to " + Limits.MAX_SCAN_ROWS + ", got " + scan.limit());
    }
    return scan.limit() == 0 ? DEFAULT_LIMIT : scan.limit();
  }

  private static byte[] bindBound(
      TableLayout layout,
      byte[] prefix,
      int fromIndex,
      String fieldName,
      Map<String, Value> bound) {
    return ColumnBinder.appendKeyColumns(
        layout, prefix, fieldName, bound, fromIndex, fromIndex + bound.size());
  }

  private static byte[] decodeCursor(
      TableLayout layout, String cursor, byte[] fromKey, byte[] toKey) {
    byte[] key;
    try {
      key = Base64.getUrlDecoder().decode(cursor);
    } catch (IllegalArgumentException _) {
      throw ColumnBinder.createError(layout, ErrorCode.MALFORMED, "cursor is not valid base64url");
    }
    if (key.length > MAX_CURSOR_BYTES || isBelow(key, fromKey) || isBelow(toKey, key)) {
      throw ColumnBinder.createError(
          layout, ErrorCode.MALFORMED, "cursor belongs to a scan of another table or range");
    }
    return key;
  }

  private static boolean isBelow(byte[] key, byte @Nullable [] bound) {
    return bound == null || Arrays.compareUnsigned(key, bound) < 0;
  }
}
