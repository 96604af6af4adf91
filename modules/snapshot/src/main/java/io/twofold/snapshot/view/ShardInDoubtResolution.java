package io.twofold.snapshot.view;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the stored records of one store shard's view into committed values, by applying those of
 * its prepared attempts that the cut's commit records name. Thread-safe after {@link #addPrepared}.
 */
interface ShardInDoubtResolution {
  byte getPreparedKeyspace();

  /** Takes all records of {@link #getPreparedKeyspace}. */
  void addPrepared(List<ReplicatedStore.Entry> records, Map<AttemptId, byte[]> committedVotes);

  /** Returns the keys that committed attempts have still to change, whether stored or not. */
  NavigableSet<ByteKey> getChangedKeys();

  /** Returns the committed value of a key, or null if it has none. */
  byte @Nullable [] settleValue(byte[] key, byte @Nullable [] storedValue);

  /** Is {@link #settleValue} in the format of a backup. */
  default byte @Nullable [] settleBackupValue(byte[] key, byte @Nullable [] storedValue) {
    return settleValue(key, storedValue);
  }

  SnapshotRead decodeRead(byte[] command);

  /** Returns the committed entries of the part of a query's range that {@code stored} covers. */
  default ScanPage settlePage(ShardView.Query query, ShardView.Page stored, boolean isForBackup) {
    byte[] resumeKey = findResumeKey(query, stored);
    NavigableSet<ByteKey> unstoredKeys =
        new TreeSet<>(
            getChangedKeys().subSet(new ByteKey(query.fromKey()), new ByteKey(query.toKey())));
    unstoredKeys.removeIf(key -> !ScanPage.isExamined(key.bytes(), resumeKey, query.isReversed()));
    List<ReplicatedStore.Entry> entries = new ArrayList<>(stored.entries().size());
    BiConsumer<byte[], byte @Nullable []> settler =
        (key, storedValue) -> {
          byte[] value =
              isForBackup ? settleBackupValue(key, storedValue) : settleValue(key, storedValue);
          if (value != null) {
            entries.add(new ReplicatedStore.Entry(key, value));
          }
        };
    for (ReplicatedStore.Entry entry : stored.entries()) {
      unstoredKeys.remove(new ByteKey(entry.key()));
      settler.accept(entry.key(), entry.value());
    }
    unstoredKeys.forEach(key -> settler.accept(key.bytes(), null));
    entries.sort(
        Comparator.comparing(ReplicatedStore.Entry::key, ScanPage.getOrder(query.isReversed())));
    return new ScanPage(entries, resumeKey);
  }

  static byte @Nullable [] findResumeKey(ShardView.Query query, ShardView.Page page) {
    return page.hasMore()
        ? ScanPage.getResumeKey(page.entries().getLast().key(), query.isReversed())
        : null;
  }
}
