package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The key scan of a {@link DocumentStore} that can also show that a range has gained no key. */
public interface RangeLister {
  long NO_VERSION = 0;

  /**
   * The lowest keys of a range, in ascending order.
   *
   * @param version names the moment of the call among the shard's deletions
   * @param isComplete false if the store no longer knows all deletions since the given version
   */
  record Listing(List<ByteKey> keys, long version, boolean isComplete) implements Message {
    static Listing decode(ByteReader reader) {
      return new Listing(
          reader.readList(input -> new ByteKey(input.readBytes())),
          Versions.decode(reader),
          reader.readBoolean());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeList(keys, (key, output) -> output.writeBytes(key.bytes()));
      Versions.encode(version, writer).writeBoolean(isComplete);
    }
  }

  /**
   * Lists up to {@code limit} keys with a body or an attachment, from {@code fromKey} up to but
   * excluding {@code toKey}.
   *
   * @param sinceVersion {@link #NO_VERSION} for a possibly stale listing. With the version of an
   *     earlier listing the result is linearizable, and also has the keys that were deleted since.
   * @param isNeeded once it returns false, the listing may end without a callback
   */
  void listRange(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<Listing> callback);
}
