package io.twofold.document.store;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;

/** Builds what {@link DocumentFormat#toRecordKey} returns, in a reused buffer. */
final class RecordKey {
  private final ByteWriter bytes = new ByteWriter();
  private final ByteSlice view = new ByteSlice();

  /** Returns a view that is valid until the next call. */
  ByteSlice encode(byte keyspace, ByteKey key) {
    bytes.truncate(0);
    return view.wrap(bytes.writeByte(keyspace).writeRaw(key.bytes()));
  }

  ByteSlice encode(byte keyspace, ByteSlice key) {
    bytes.truncate(0);
    return view.wrap(bytes.writeByte(keyspace).writeRaw(key.array(), key.offset(), key.length()));
  }
}
