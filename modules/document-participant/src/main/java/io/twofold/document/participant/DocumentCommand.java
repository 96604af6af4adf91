package io.twofold.document.participant;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.PathCache;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.Operation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import org.jspecify.annotations.Nullable;

/** A document operation as a participant receives it. */
sealed interface DocumentCommand extends Message {
  int GET = 0;
  int CHECK = 1;
  int WRITE = 2;
  int GET_SLICE = 3;

  ByteKey key();

  String path();

  boolean isExclusive();

  /** A command that inspects the value at a path. */
  sealed interface Read extends DocumentCommand {}

  record Get(ByteKey key, String path, boolean isExclusive, Operation.@Nullable ArraySlice slice)
      implements Read {
    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(slice == null ? 0 : 3)
          .writeBytes(key.bytes())
          .writeString(path)
          .writeBoolean(isExclusive);
      if (slice != null) {
        writer.writeSignedVarint(slice.start()).writeVarint(slice.count());
      }
    }

    String describeMissingArray() {
      return "has no array to slice at path '" + path + "'";
    }
  }

  /** Requires each condition that is not null. {@code value} is compact text. */
  record Check(
      ByteKey key,
      String path,
      @Nullable Boolean exists,
      byte @Nullable [] value,
      @Nullable Integer length)
      implements Read {
    @Override
    public boolean isExclusive() {
      return false;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(1)
          .writeBytes(key.bytes())
          .writeString(path)
          .writeOptional(exists, (flag, output) -> output.writeBoolean(flag))
          .writeOptional(value, (text, output) -> output.writeBytes(text))
          .writeOptional(length, (count, output) -> output.writeVarint(count));
    }

    /** Describes the first condition that {@code actual} violates, or returns null. */
    @Nullable String findViolation(byte @Nullable [] actual, ValueMapping mapping) {
      String violation = compareValue(actual, mapping);
      return violation == null || path.isEmpty()
          ? violation
          : "at path '" + path + "' " + violation;
    }

    private @Nullable String compareValue(byte @Nullable [] actual, ValueMapping mapping) {
      if (actual == null) {
        boolean needsValue = value != null || length != null || Boolean.TRUE.equals(exists);
        return needsValue ? "does not exist" : null;
      }
      if (Boolean.FALSE.equals(exists)) {
        return "exists";
      }
      if (value != null && !mapping.areEqual(value, actual)) {
        return "does not have the expected value";
      }
      if (length == null) {
        return null;
      }
      int actualLength = JsonScanner.countChildren(actual);
      if (actualLength < 0) {
        return "is a scalar, expected an array or object of length " + length;
      }
      return actualLength == length ? null : "has length " + actualLength + ", expected " + length;
    }
  }

  /** Reads one shard's first documents from {@code key} up to but excluding {@code toKey}. */
  record Scan(ByteKey key, ByteKey toKey, String path, int maxCount, int maxBytes)
      implements DocumentCommand {
    @Override
    public boolean isExclusive() {
      return false;
    }

    /**
     * Returns whether a page may grow to {@code pageBytes} with a document. Only the very first key
     * of the range may exceed the limit, since all shards' pages must fit one reply.
     */
    boolean admits(ByteKey documentKey, long pageBytes) {
      return pageBytes <= maxBytes || documentKey.equals(key);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(4)
          .writeBytes(key.bytes())
          .writeBytes(toKey.bytes())
          .writeString(path)
          .writeVarint(maxCount)
          .writeVarint(maxBytes);
    }
  }

  /** What a {@link Write} requires of the document. */
  enum Precondition {
    NONE,
    PRESENT,
    ABSENT;

    private static final Precondition[] VALUES = values();
  }

  record Write(ByteKey key, Precondition precondition, Edit edit) implements DocumentCommand {
    @Override
    public String path() {
      return edit.path();
    }

    @Override
    public boolean isExclusive() {
      return true;
    }

    @Override
    public void encode(ByteWriter writer) {
      edit.encode(writer.writeByte(2).writeBytes(key.bytes()).writeEnum(precondition));
    }
  }

  static ByteKey decodeKey(byte[] bytes) {
    return new ByteKey(new ByteReader(bytes, 1, bytes.length - 1).readBytes());
  }

  static DocumentCommand decode(byte[] bytes, PathCache paths) {
    ByteReader reader = new ByteReader(bytes);
    int type = reader.readByte();
    ByteKey key = new ByteKey(reader.readBytes());
    return switch (type) {
      case 0, 3 ->
          new Get(
              key,
              reader.readString(),
              reader.readBoolean(),
              type == 0
                  ? null
                  : new Operation.ArraySlice(
                      (int) reader.readSignedVarint(), reader.readVarintAsInt()));
      case 1 ->
          new Check(
              key,
              reader.readString(),
              reader.readOptional(ByteReader::readBoolean),
              reader.readOptional(ByteReader::readBytes),
              reader.readOptional(ByteReader::readVarintAsInt));
      case 2 -> new Write(key, reader.readEnum(Precondition.VALUES), Edit.decode(reader, paths));
      case 4 ->
          new Scan(
              key,
              new ByteKey(reader.readBytes()),
              reader.readString(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt());
      default -> throw new DecodingException("unknown document command type " + type);
    };
  }
}
