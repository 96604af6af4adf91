package io.twofold.document.participant;

import static java.util.Objects.requireNonNullElse;

import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Operation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.transaction.CommandResults;
import org.jspecify.annotations.Nullable;

/** A command that reads a document. A plain write is only viewed, by a {@link CommandView}. */
sealed interface DocumentCommand
    permits DocumentCommand.Read,
        DocumentCommand.VersionCheck,
        DocumentCommand.Scan,
        DocumentCommand.IndexCommand,
        RuleWrite {
  int GET = 0;
  int CHECK = 1;
  int WRITE = 2;
  int GET_SLICE = 3;
  int SCAN = 4;
  int CHECK_VERSION = 5;
  int RULE_WRITE = 6;
  int LOOKUP = 7;
  int LIST_PROBES = 8;
  int PROBE = 9;
  int ORDERING_LOCK = 10;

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

  record Check(ByteKey key, String path, ValueCondition condition) implements Read {
    @Override
    public boolean isExclusive() {
      return false;
    }

    /** Describes the first condition that {@code actual} violates, or returns null. */
    @Nullable String findViolation(byte @Nullable [] actual, ValueMapping mapping) {
      String violation = condition.findViolation(actual, mapping);
      return violation == null || path.isEmpty()
          ? violation
          : "at path '" + path + "' " + violation;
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
  record Scan(
      ByteKey key,
      ByteKey toKey,
      String path,
      int maxCount,
      int maxBytes,
      @Nullable DocumentFilter filter)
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

    /** Returns how many documents the shard examines for one page. */
    int getExaminedCount() {
      return Math.max(maxCount, filter == null ? 0 : DocumentFilter.EXAMINED_DOCUMENT_COUNT);
    }

    /** Returns the longest path whose value contains both the result and the filter's value. */
    String getReadPath() {
      return filter == null ? path : JsonPointers.findCommonPrefix(filter.path(), path);
    }

    /**
     * Returns the value of a document's entry, or null if the filter rejects the document.
     *
     * @param value the value at {@code valuePath}, which is a prefix of {@link #getReadPath}
     */
    byte @Nullable [] selectValue(byte @Nullable [] value, String valuePath, ValueMapping mapping) {
      if (filter != null
          && filter
                  .condition()
                  .findViolation(
                      project(value, filter.path().substring(valuePath.length())), mapping)
              != null) {
        return null;
      }
      return requireNonNullElse(
          project(value, path.substring(valuePath.length())), CommandResults.EMPTY);
    }

    void encode(ByteWriter writer) {
      writer
          .writeByte(SCAN)
          .writeBytes(key.bytes())
          .writeBytes(toKey.bytes())
          .writeString(path)
          .writeVarint(maxCount)
          .writeVarint(maxBytes);
      // A scan without a filter keeps the fingerprint of earlier releases.
      if (filter != null) {
        filter.encode(writer);
      }
    }
  }

  /** A command that needs the current entries of the attempt's drafts. */
  sealed interface IndexCommand extends DocumentCommand {
    /** It reads whole documents, to check their entries. */
    @Override
    default String path() {
      return "";
    }

    @Override
    default boolean isExclusive() {
      return false;
    }
  }

  /** Asks for the {@link UniqueProbes} of the attempt's writes. Its key is empty. */
  record ListProbes(ByteKey key) implements IndexCommand {}

  /** Requires that no other document has the values of the entry {@code key}. */
  record ValueProbe(ByteKey key) implements IndexCommand {}

  /** Takes the lock on which the retried claims of the value key {@code key} queue (R167). */
  record OrderingLock(ByteKey key) implements IndexCommand {}

  /**
   * A scan of an index, whose keys are those of {@link EntryKeys}.
   *
   * @param valueKey the value key of all entries in the range, or null if they may have several
   */
  record Lookup(Scan scan, byte @Nullable [] valueKey) implements IndexCommand {
    @Override
    public ByteKey key() {
      return scan.key;
    }

    void encode(ByteWriter writer) {
      scan.encode(
          writer
              .writeByte(LOOKUP)
              .writeBytes(key().bytes())
              .writeOptional(valueKey, (key, output) -> output.writeBytes(key)));
    }
  }

  /** What a write requires of the document. */
  enum Precondition {
    NONE,
    PRESENT,
    ABSENT
  }

  /** Returns the value at {@code path} in {@code text}, or null if there is none. */
  static byte @Nullable [] project(byte @Nullable [] text, String path) {
    return text == null || path.isEmpty() ? text : new JsonTree(text).read(path);
  }

  static DocumentCommand decode(ByteSlice bytes) {
    return decode(new ByteReader(bytes.array(), bytes.offset(), bytes.length()));
  }

  private static DocumentCommand decode(ByteReader reader) {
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
      case CHECK -> new Check(key, reader.readString(), ValueCondition.decode(reader));
      case RULE_WRITE -> RuleWrite.decode(key, reader);
      case CHECK_VERSION -> new VersionCheck(key, reader.readLong());
      case SCAN ->
          new Scan(
              key,
              new ByteKey(reader.readBytes()),
              reader.readString(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              reader.hasRemaining() ? DocumentFilter.decode(reader) : null);
      case LIST_PROBES -> new ListProbes(key);
      case PROBE -> new ValueProbe(key);
      case ORDERING_LOCK -> new OrderingLock(key);
      case LOOKUP -> {
        byte[] valueKey = reader.readOptional(ByteReader::readBytes);
        yield new Lookup((Scan) decode(reader), valueKey);
      }
      default -> throw new DecodingException("unknown document read type " + type);
    };
  }
}
