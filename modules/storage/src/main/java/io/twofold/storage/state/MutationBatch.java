package io.twofold.storage.state;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.storage.KeyRange;

/**
 * Blind writes that become one log entry. Each is its type (1 byte), its key, and a value or an end
 * key if it has one.
 */
public final class MutationBatch {

  private static final int MAX_KEY_BYTES = 1 << 20;
  private static final int MAX_RETAINED_BUFFER_BYTES = 1 << 20;

  private ByteWriter writer = new ByteWriter();

  public boolean isEmpty() {
    return writer.size() == 0;
  }

  public int getByteCount() {
    return writer.size();
  }

  public void put(byte[] key, byte[] value) {
    beginWrite(Mutation.Type.PUT, key).writeBytes(value);
  }

  public void delete(byte[] key) {
    beginWrite(Mutation.Type.DELETE, key);
  }

  public void append(byte[] key, byte[] suffix) {
    beginWrite(Mutation.Type.APPEND, key).writeBytes(suffix);
  }

  public void putTransient(byte[] key, byte[] value) {
    beginWrite(Mutation.Type.PUT_TRANSIENT, key).writeBytes(value);
  }

  public void deleteTransient(byte[] key) {
    beginWrite(Mutation.Type.DELETE_TRANSIENT, key);
  }

  /** Deletes a non-empty range of user keys. */
  public void deleteRange(KeyRange range) {
    beginWrite(Mutation.Type.DELETE_RANGE, range.from()).writeBytes(range.to());
  }

  /** Returns the encoded writes and empties the batch. */
  public byte[] drain() {
    byte[] encoded = BatchCodec.encode(writer);
    if (encoded.length > MAX_RETAINED_BUFFER_BYTES) {
      writer = new ByteWriter();
    } else {
      writer.truncate(0);
    }
    return encoded;
  }

  private ByteWriter beginWrite(Mutation.Type type, byte[] key) {
    Invariants.check(
        key.length > 0
            && key.length <= MAX_KEY_BYTES
            && key[0] != (byte) KeyRange.RESERVED_KEYSPACE,
        "a key has 1 byte to 1 MiB and is outside the reserved keyspace");

    return writer.writeEnum(type).writeBytes(key);
  }
}
