package io.twofold.replication;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A shard's committed data at one moment. Used on the shard's loop, while writes go on. */
public interface ShardView {
  /**
   * Asks for the first entries from {@code fromKey} up to but excluding {@code toKey}, or for the
   * last ones in descending order. A page ends at the latest after {@code maxCount} entries or once
   * they exceed {@code maxBytes}.
   *
   * @param isReversed may be set for rows only
   * @param minTimeoutMs unless 0, the least timeout of each query of a document database
   */
  record Query(
      byte[] fromKey,
      byte[] toKey,
      boolean isReversed,
      int maxCount,
      int maxBytes,
      long minTimeoutMs) {
    public Query(byte[] fromKey, byte[] toKey, boolean isReversed, int maxCount, int maxBytes) {
      this(fromKey, toKey, isReversed, maxCount, maxBytes, 0);
    }

    public static Query ofKey(byte[] key) {
      return new Query(key, Arrays.copyOf(key, key.length + 1), false, 1, Integer.MAX_VALUE);
    }
  }

  /**
   * The answer to a {@link Query}.
   *
   * @param hasMore whether the range may have entries after the last one; false if there is none
   */
  record Page(List<ReplicatedStore.Entry> entries, boolean hasMore) {}

  /**
   * What an open view costs its node.
   *
   * @param pinnedBytes the memory that the view keeps from being freed
   * @param writtenBytes the shard's writes since the view, which bound the growth of its files
   */
  record Cost(long pinnedBytes, long writtenBytes) {}

  /**
   * Reads a page.
   *
   * @param onFailure gets the reason if the view has ended, before or during the read, or if its
   *     external database cannot be read
   */
  void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure);

  /** A scan that may fail once {@code isNeeded} returns false. The view stays usable. */
  default void scanIfNeeded(
      Query query, BooleanSupplier isNeeded, Consumer<Page> onPage, Consumer<String> onFailure) {
    scan(query, onPage, onFailure);
  }

  /** Reads a page in ascending order, with any number of entries. */
  default void scan(
      byte[] fromKey,
      byte[] toKey,
      int maxBytes,
      Consumer<Page> onPage,
      Consumer<String> onFailure) {
    scan(new Query(fromKey, toKey, false, Integer.MAX_VALUE, maxBytes), onPage, onFailure);
  }

  /**
   * Completes once the view has opened in its external database, or has failed to. The result is
   * false if a concurrent schema change prevented that, so that a new view would succeed. Fails if
   * the database has no connection left for it.
   */
  default CompletableFuture<Boolean> confirmCatalog() {
    return CompletableFuture.completedFuture(true);
  }

  default Cost getCost() {
    return new Cost(0, 0);
  }

  /** Frees what only this view still needs. */
  void close();
}
