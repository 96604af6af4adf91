package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A {@link DocumentStore} that stamps each document with the time of its last edit. */
public interface WriteTimeStore {
  /** One version of a document. {@code writeTimeMs} is 0 if it has none. */
  record Stamp(ByteKey key, long version, long writeTimeMs) {}

  /** Sets the source of Unix times, before the first write. */
  void setWriteClock(LongSupplier clock);

  /**
   * Lists up to {@code limit} documents of one collection from {@code fromKey} on, in ascending
   * order and possibly stale. An empty page ends the scan.
   */
  void scanWriteTimes(ByteKey fromKey, int limit, Consumer<List<Stamp>> callback);
}
