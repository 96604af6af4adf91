package io.twofold.document.store.index;

import io.twofold.document.json.Patch;
import io.twofold.document.store.RangeLister;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A {@link DocumentStore} that keeps index entries beside its documents. */
public interface IndexedStore {
  /**
   * A {@link DocumentStore#compareAndSetFor} that also applies {@code update}, atomically. With an
   * attachment, it is a conflict unless {@code update} has the store's index version (R181). Any
   * other compare-and-set has {@link IndexUpdate#NONE}.
   */
  void compareAndSetIndexed(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate update,
      LongConsumer callback);

  /**
   * Is {@link RangeLister#listRange} for the entries of one index. The listing is incomplete while
   * that index is not built, and after it was dropped. For the entries of one value, removals of
   * other values do not make a later listing incomplete while {@code isNeeded} holds.
   */
  void listEntries(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<RangeLister.Listing> callback);
}
