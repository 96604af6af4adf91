package io.twofold.document.participant;

import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.Operation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import org.jspecify.annotations.Nullable;

/** A read as a participant receives it. A write is only viewed, by a {@link CommandView}. */
sealed interface DocumentCommand {
  int GET = 0;
  int CHECK = 1;
  int WRITE = 2;
  int GET_SLICE = 3;
  int SCAN = 4;
  int CHECK_VERSION = 5;

  ByteKey key();

  String path();

  boolean isExclusive();

  /** A command that inspects the value at a path. */
  sealed interface Read extends DocumentCommand {}

  record Get(ByteKey key, String path, boolean isExclusive, Operation.@Nullable ArraySlice slice)
      implements Read {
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

  /** Requires that no one has written a document since a scan found {@code version} (R80). */
  record VersionCheck(ByteKey key, long version) implements DocumentCommand {
    @Override
    public String path() {
      return "";
    }

    @Override
    public boolean isExclusive() {
      return true;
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

    void encode(ByteWriter writer) {
      writer
          .writeByte(SCAN)
          .writeBytes(key.bytes())
          .writeBytes(toKey.bytes())
          .writeString(path)
          .writeVarint(maxCount)
          .writeVarint(maxBytes);
    }
  }

  /** What a write requires of the document. */
  enum Precondition {
    NONE,
    PRESENT,
    ABSENT
  }

  static DocumentCommand decode(ByteSlice bytes) {
    ByteReader reader = new ByteReader(bytes.array(), bytes.offset(), bytes.length());
    int type = reader.readByte();
    ByteKey key = new ByteKey(reader.readBytes());
    return switch (type) {
      case GET, GET_SLICE ->
          new Get(
              key,
              reader.readString(),
              reader.readBoolean(),
              type == GET
                  ? null
                  : new Operation.ArraySlice(
                      (int) reader.readSignedVarint(), reader.readVarintAsInt()));
      case CHECK ->
          new Check(
              key,
              reader.readString(),
              reader.readOptional(ByteReader::readBoolean),
              reader.readOptional(ByteReader::readBytes),
              reader.readOptional(ByteReader::readVarintAsInt));
      case CHECK_VERSION -> new VersionCheck(key, reader.readLong());
      case SCAN ->
          new Scan(
              key,
              new ByteKey(reader.readBytes()),
              reader.readString(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt());
      default -> throw new DecodingException("unknown document read type " + type);
    };
  }
}
