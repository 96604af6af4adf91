package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blind writes that become one log entry. Each is its type (1 byte), its key, and a value or an end
 * key if it has one.
 */
public final class MutationBatch {
  private static final int MAX_KEY_BYTES = 1 << 20;

  private final ByteWriter writer = new ByteWriter(1 << 10);
  private final @Nullable RecentKeys recentKeys;

  /** The log entry of a large closed batch, which holds the writes in place of {@link #writer}. */
  private byte @Nullable [] sharedEntry;

  public MutationBatch() {
    this(null);
  }

  /** Creates a batch that adds the keys of its writes to {@code recentKeys}, unless transient. */
  MutationBatch(@Nullable RecentKeys recentKeys) {
    this.recentKeys = recentKeys;
  }

  public int getByteCount() {
    return sharedEntry == null ? writer.size() : BatchCodec.getMutationBytes(sharedEntry);
  }

  public void put(ByteSlice key, ByteSlice value) {
    beginWrite(Mutation.Type.PUT, key).writeBytes(value);
  }

  public void delete(ByteSlice key) {
    beginWrite(Mutation.Type.DELETE, key);
  }

  public void append(ByteSlice key, ByteSlice suffix) {
    beginWrite(Mutation.Type.APPEND, key).writeBytes(suffix);
  }

  public void putTransient(ByteSlice key, ByteSlice value) {
    beginWrite(Mutation.Type.PUT_TRANSIENT, key).writeBytes(value);
  }

  public void deleteTransient(ByteSlice key) {
    beginWrite(Mutation.Type.DELETE_TRANSIENT, key);
  }

  /** Deletes a non-empty range of user keys. */
  public void deleteRange(KeyRange range) {
    beginWrite(Mutation.Type.DELETE_RANGE, ByteSlice.of(range.from())).writeBytes(range.to());
  }

  /** Returns the log entry. */
  public byte[] encode() {
    return BatchCodec.encode(writer);
  }

  /**
   * Applies a log entry to the values of {@code keys}, which are not transient. An absent value is
   * empty.
   */
  public static void applyToValues(byte[] entry, List<byte[]> keys, List<byte[]> values) {
    ByteReader reader = BatchCodec.decode(entry, new byte[BatchCodec.getMutationBytes(entry)], 0);
    List<Key> wrappedKeys = keys.stream().map(Key::of).toList();
    Mutation mutation = new Mutation();
    while (reader.hasRemaining()) {
      mutation.decode(reader);
      for (int index = 0; index < keys.size(); index++) {
        boolean isAffected =
            mutation.getType() == Mutation.Type.DELETE_RANGE
                ? mutation.getRange().contains(keys.get(index))
                : mutation.key.contentEquals(wrappedKeys.get(index));
        if (isAffected) {
          values.set(index, mutation.applyTo(values.get(index)));
        }
      }
    }
  }

  /** As {@link #encode}. No write may follow before {@link #clear}. */
  byte[] closeAndEncode() {
    byte[] entry = encode();
    if (writer.size() > BatchCodec.MAX_COMPRESSED_BYTES) {
      sharedEntry = entry;
      writer.clear(0);
    }
    return entry;
  }

  public void clear() {
    sharedEntry = null;
    writer.truncate(0);
  }

  /** Moves {@code reader} to the writes from {@code offset} on. */
  ByteReader read(int offset, ByteReader reader) {
    int length = getByteCount() - offset;
    return sharedEntry == null
        ? reader.wrap(writer.array(), offset, length)
        : reader.wrap(sharedEntry, sharedEntry.length - length, length);
  }

  private ByteWriter beginWrite(Mutation.Type type, ByteSlice key) {
    Invariants.check(
        key.length() > 0
            && key.length() <= MAX_KEY_BYTES
            && key.array()[key.offset()] != (byte) KeyRange.RESERVED_KEYSPACE,
        "a key has 1 byte to 1 MiB and is outside the reserved keyspace");
    if (recentKeys != null) {
      switch (type) {
        case PUT, DELETE, APPEND -> recentKeys.addKey(key);
        case DELETE_RANGE -> recentKeys.addRange();
        case PUT_TRANSIENT, DELETE_TRANSIENT -> {}
      }
    }
    return writer.writeEnum(type).writeBytes(key);
  }
}
