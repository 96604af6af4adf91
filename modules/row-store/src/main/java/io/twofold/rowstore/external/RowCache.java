package io.twofold.rowstore.external;

import io.twofold.replication.ValueCache;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A cache of rows that can be invalidated at once, by changing the suffix of its keys. */
final class RowCache implements ValueCache {
  private final ValueCache delegate;
  private int invalidationCount;

  RowCache(ValueCache delegate) {
    this.delegate = delegate;
  }

  @Override
  public byte @Nullable [] find(byte[] key) {
    return delegate.find(addSuffix(key));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    delegate.put(addSuffix(key), value);
  }

  void invalidate() {
    invalidationCount++;
  }

  /** No row's key is a prefix of another, so the results of different suffixes never collide. */
  private byte[] addSuffix(byte[] key) {
    return invalidationCount == 0
        ? key
        : new ByteWriter(key.length + Integer.BYTES)
            .writeRaw(key)
            .writeInt(invalidationCount)
            .toByteArray();
  }
}
