package io.twofold.replication;

import java.util.List;
import java.util.function.Consumer;

/** A shard's committed data at one moment. Used on the shard's loop, while writes go on. */
public interface ShardView {
  /**
   * The first entries of a range, in key order.
   *
   * @param hasMore whether the range may have entries after the last one; false if there is none
   */
  record Page(List<ReplicatedStore.Entry> entries, boolean hasMore) {}

  /**
   * Reads the first entries from {@code fromKey} up to but excluding {@code toKey}, stopping at the
   * latest once they exceed {@code maxBytes}.
   *
   * @param onFailure gets the reason if the view's external database cannot be read
   */
  void scan(
      byte[] fromKey,
      byte[] toKey,
      int maxBytes,
      Consumer<Page> onPage,
      Consumer<String> onFailure);

  /** Frees what only this view still needs. */
  void close();
}
