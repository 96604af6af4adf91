package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The dirty rows that the database has rejected (R9). They stay dirty, and are retried in batches
 * of their own, so that they fail no other row's flush. A new leader finds them by its first flush.
 */
final class RejectedRows {
  private static final int RETRY_DELAY_MS = 1_000;

  private final Map<Integer, Rejection> rejectionsByTableId = new TreeMap<>();

  /** {@code keys} is never empty. */
  private record Rejection(String message, Set<ByteKey> keys, long retryTimeMs) {}

  /** Records the rejection of {@code keys}, which belong to one table and to {@code batch}. */
  void addRejection(List<Entry> batch, List<byte[]> keys, String message, long nowMs) {
    int tableId = RowKeys.decodeTableId(keys.getFirst());
    batch.stream()
        .map(Entry::key)
        .filter(key -> RowKeys.decodeTableId(key) == tableId)
        .forEach(this::removeKey);
    Rejection previous = rejectionsByTableId.get(tableId);
    Set<ByteKey> rejectedKeys = previous == null ? new HashSet<>() : previous.keys();
    keys.forEach(key -> rejectedKeys.add(new ByteKey(key)));
    rejectionsByTableId.put(tableId, new Rejection(message, rejectedKeys, nowMs + RETRY_DELAY_MS));
  }

  /** Call once the row with {@code key} has been flushed or has a new value. */
  void removeKey(byte[] key) {
    Rejection rejection = findRejection(key);
    if (rejection != null
        && rejection.keys().remove(new ByteKey(key))
        && rejection.keys().isEmpty()) {
      rejectionsByTableId.remove(RowKeys.decodeTableId(key));
    }
  }

  boolean containsKey(byte[] key) {
    Rejection rejection = findRejection(key);
    return rejection != null && rejection.keys().contains(new ByteKey(key));
  }

  /** Returns the table whose retry has been due for longest, among those of {@code filter}. */
  @Nullable Integer findDueTableId(long nowMs, IntPredicate filter) {
    return rejectionsByTableId.entrySet().stream()
        .filter(entry -> entry.getValue().retryTimeMs() <= nowMs && filter.test(entry.getKey()))
        .min(Comparator.comparingLong(entry -> entry.getValue().retryTimeMs()))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  @Nullable String findProblem(int tableId) {
    Rejection rejection = rejectionsByTableId.isEmpty() ? null : rejectionsByTableId.get(tableId);
    return rejection == null ? null : rejection.message();
  }

  @Nullable String findAnyProblem() {
    return rejectionsByTableId.values().stream().map(Rejection::message).findFirst().orElse(null);
  }

  private @Nullable Rejection findRejection(byte[] key) {
    return rejectionsByTableId.isEmpty()
        ? null
        : rejectionsByTableId.get(RowKeys.decodeTableId(key));
  }
}
