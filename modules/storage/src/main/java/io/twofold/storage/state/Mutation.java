package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.KeyRange;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;

/** A reusable view of one write in an encoded {@link MutationBatch}. */
final class Mutation {
  /** Ordinals are stored. */
  enum Type {
    PUT,
    DELETE,
    APPEND,
    PUT_TRANSIENT,
    DELETE_TRANSIENT,
    DELETE_RANGE
  }

  private static final Type[] TYPES = Type.values();
  private static final byte[] NO_BYTES = {};

  final Key key = new Key();

  /** For a range deletion, its end key. */
  final ByteSlice value = new ByteSlice();

  private byte typeOrdinal;

  void decode(ByteReader reader) {
    Type type = reader.readEnum(TYPES);
    typeOrdinal = (byte) type.ordinal();
    int keyLength = reader.readVarintAsInt();
    key.wrap(reader.array(), reader.skip(keyLength), keyLength);
    boolean hasValue = type != Type.DELETE && type != Type.DELETE_TRANSIENT;
    int valueLength = hasValue ? reader.readVarintAsInt() : 0;
    value.wrap(reader.array(), reader.skip(valueLength), valueLength);
  }

  /** Lets go of the batch, which may be large. */
  void clear() {
    key.wrap(NO_BYTES, 0, 0);
    value.wrap(NO_BYTES, 0, 0);
  }

  Type getType() {
    return TYPES[typeOrdinal];
  }

  boolean isTransient() {
    return getType() == Type.PUT_TRANSIENT || getType() == Type.DELETE_TRANSIENT;
  }

  /** Contributes this write to a lookup if it has the same key. */
  void contributeTo(Lookup lookup) {
    if (key.contentEquals(lookup.getKey())) {
      switch (getType()) {
        case PUT -> lookup.complete(value.toByteArray());
        case APPEND -> lookup.addEarlierSuffix(value.toByteArray());
        case DELETE, DELETE_RANGE -> lookup.complete(null);
        case PUT_TRANSIENT, DELETE_TRANSIENT -> {}
      }
    }
  }

  /** Returns the value of an affected key after this write. An absent value is empty. */
  byte[] applyTo(byte[] previous) {
    return switch (getType()) {
      case PUT, PUT_TRANSIENT -> value.toByteArray();
      case APPEND ->
          new ByteWriter().writeRaw(previous).writeRaw(value.toByteArray()).toByteArray();
      case DELETE, DELETE_TRANSIENT, DELETE_RANGE -> new byte[0];
    };
  }

  KeyRange getRange() {
    return new KeyRange(key.toByteArray(), value.toByteArray());
  }
}
