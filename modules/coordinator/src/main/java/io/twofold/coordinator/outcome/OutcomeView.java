package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.transaction.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A coordinator shard's data with each outcome in a record of its own, as backups hold them.
 *
 * @param isOwnId rejects the ids that a split has moved, since both shards keep each block (R212)
 */
public record OutcomeView(ShardView stored, Predicate<String> isOwnId) implements ShardView {
  @Override
  public void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure) {
    byte[] fromKey = query.fromKey();
    if (fromKey.length <= CoordinatorKeys.TIME_PREFIX_BYTES
        || fromKey[0] != CoordinatorKeys.TIMED_OUTCOME) {
      scanAfterBlock(query, List.of(), onPage, onFailure);
    } else {
      stored.scan(
          Query.ofKey(Arrays.copyOf(fromKey, CoordinatorKeys.TIME_PREFIX_BYTES)),
          block -> scanAfterBlock(query, block.entries(), onPage, onFailure),
          onFailure);
    }
  }

  /** Merges the query's records with {@code block}, which holds the one before its first key. */
  private void scanAfterBlock(
      Query query,
      List<ReplicatedStore.Entry> block,
      Consumer<Page> onPage,
      Consumer<String> onFailure) {
    Consumer<Page> onStoredPage =
        page -> {
          // Records beyond the page can lie between the outcomes of its last block.
          byte[] endKey =
              page.hasMore()
                  ? ScanPage.getResumeKey(page.entries().getLast().key(), false)
                  : query.toKey();
          NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
          addRecords(block, records);
          addRecords(page.entries(), records);
          Map<byte[], byte[]> inRange = records.subMap(query.fromKey(), endKey);
          if (inRange.isEmpty() && page.hasMore()) {
            scan(
                new Query(endKey, query.toKey(), false, query.maxCount(), query.maxBytes()),
                onPage,
                onFailure);
          } else {
            onPage.accept(createPage(query, inRange, page.hasMore()));
          }
        };
    stored.scan(query, onStoredPage, onFailure);
  }

  /** A block's outcome comes first, and takes precedence over the id's own record. */
  private void addRecords(List<ReplicatedStore.Entry> source, Map<byte[], byte[]> target) {
    for (ReplicatedStore.Entry record : source) {
      boolean isBlock = OutcomeBlock.isBlockKey(record.key());
      for (ReplicatedStore.Entry entry : OutcomeBlock.expandRecord(record)) {
        if (!isBlock || isOwnId.test(CoordinatorKeys.decodeId(entry.key()))) {
          target.putIfAbsent(entry.key(), entry.value());
        }
      }
    }
  }

  private static Page createPage(Query query, Map<byte[], byte[]> records, boolean hasMore) {
    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<byte[], byte[]> record : records.entrySet()) {
      if (entries.size() == query.maxCount() || byteCount > query.maxBytes()) {
        return new Page(entries, true);
      }
      entries.add(new ReplicatedStore.Entry(record.getKey(), record.getValue()));
      byteCount += record.getKey().length + record.getValue().length;
    }
    return new Page(entries, hasMore);
  }

  @Override
  public Cost getCost() {
    return stored.getCost();
  }

  @Override
  public void close() {
    stored.close();
  }
}
