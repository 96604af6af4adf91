package io.twofold.document.store;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import io.twofold.document.json.PathCache;
import io.twofold.document.json.WriteTimes;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records of a document shard. The key of each is a keyspace byte and a {@link DocumentKeys}
 * key.
 *
 * <ul>
 *   <li>A {@link Head} exists exactly for the documents that have a body.
 *   <li>The body record is a sequence of edits that, applied to an absent body, give the body. A
 *       large one alternates between two keyspaces; see {@link BodyRecords}. A cold document has
 *       none.
 *   <li>An {@link Attachment} is a record of {@link Attachments}. Its version overrides the head's,
 *       so attaching writes no head.
 * </ul>
 */
public final class DocumentFormat {
  public static final byte HEAD_KEYSPACE = 1;
  public static final byte BODY_KEYSPACE = 2;
  public static final byte ATTACHMENT_KEYSPACE = 3;

  static final byte RELOCATED_BODY_KEYSPACE = 6;

  /** The keyspaces with one record for a document, in ascending order. */
  public static final List<Byte> DOCUMENT_KEYSPACES =
      List.of(HEAD_KEYSPACE, BODY_KEYSPACE, RELOCATED_BODY_KEYSPACE);

  /** The key of the shard's format version and latest epoch. */
  static final byte[] EPOCH_KEY = {0};

  /** With an external database, holds the fence that the database must have reached. */
  public static final byte FENCE_KEYSPACE = 4;

  /** Holds no records, only cache entries of an external database's. */
  public static final byte EXTERNAL_CACHE_KEYSPACE = 5;

  /** With an external database, holds the changes that it may lack. */
  public static final byte UNFLUSHED_KEYSPACE = 7;

  /** Holds the entries of secondary indexes, under keys of {@code EntryKeys}. */
  public static final byte INDEX_KEYSPACE = 16;

  /** Holds how far each index is built. */
  public static final byte INDEX_STATE_KEYSPACE = 17;

  /** Holds the catalog version of the latest change of an index that the shard has followed. */
  public static final byte CATALOG_VERSION_KEYSPACE = 18;

  /** With an external database, holds the changes that were flushed within the replay window. */
  public static final byte RETAINED_KEYSPACE = 19;

  /** Holds the shard's generation of the cold tier, and the state of its passes. */
  public static final byte COLD_KEYSPACE = 24;

  /** Version 3 adds write times to heads and edits. */
  private static final int FORMAT_VERSION = 3;

  /** Starts the header that {@link BodyRecords} puts before some body records. */
  static final byte RELOCATION_MARK = (byte) 0x81;

  /** In a body record, an append to the same path as the append before it. */
  static final int REPEATED_APPEND = 0x80;

  /** Starts the header of {@link #prependViewHeader}, which is never stored. */
  private static final byte SIZE_MARK = (byte) 0x82;

  /** Starts the record of {@link #encodeUnreadableViewRecord}, which is never stored. */
  private static final byte UNREADABLE_MARK = (byte) 0x83;

  private static final int SIZE_HEADER_BYTES = 1 + 2 * Integer.BYTES;

  /** A document's attachment and current version. */
  public record Attachment(long version, byte[] bytes) implements Message {
    public static Attachment decode(byte[] record) {
      ByteReader reader = new ByteReader(record);
      return new Attachment(Versions.decode(reader), reader.readRaw(reader.remaining()));
    }

    @Override
    public void encode(ByteWriter writer) {
      Versions.encode(version, writer).writeRaw(bytes);
    }
  }

  private DocumentFormat() {}

  public static byte[] toRecordKey(byte keyspace, ByteKey key) {
    byte[] recordKey = new byte[key.bytes().length + 1];
    recordKey[0] = keyspace;
    System.arraycopy(key.bytes(), 0, recordKey, 1, key.bytes().length);
    return recordKey;
  }

  public static ByteKey toDocumentKey(byte[] recordKey) {
    return new ByteKey(Arrays.copyOfRange(recordKey, 1, recordKey.length));
  }

  /** Returns the records that hold a document with the compact text {@code body} in a new shard. */
  public static List<ReplicatedStore.Entry> encodeDocument(
      ByteKey key, byte[] body, long writeTimeMs) {
    return encodeDocument(key, body, writeTimeMs, false);
  }

  public static List<ReplicatedStore.Entry> encodeDocument(
      ByteKey key, byte[] body, long writeTimeMs, boolean hasLongId) {
    Head head = new Head();
    head.writeTimeMs = writeTimeMs;
    head.hasLongId = hasLongId;
    head.version = 1;
    head.size = body.length;
    head.arrays = Outline.ofText(body).arrays();
    return List.of(
        new ReplicatedStore.Entry(
            toRecordKey(HEAD_KEYSPACE, key),
            head.encode(new ByteWriter(), new PathCache()).toByteArray()),
        new ReplicatedStore.Entry(
            toRecordKey(BODY_KEYSPACE, key),
            new Edit.Replace(body, writeTimeMs, hasLongId).toBytes()));
  }

  /**
   * Replays a body record, or returns null unless that gives a body of {@code expectedSize}, the
   * size in its head. Releases 0.1.0 and 0.2.0 could copy a replica without the start of a record.
   */
  static @Nullable JsonTree decodeIntactBody(byte @Nullable [] record, int expectedSize) {
    try {
      JsonTree body = decodeBody(record);
      return body.getSize() == expectedSize ? body : null;
    } catch (EditException | DecodingException _) {
      return null;
    }
  }

  /** Returns a body record of a view, which carries the size and the write time in its head. */
  static byte[] prependViewHeader(byte[] record, int expectedSize, long writeTimeMs) {
    ByteWriter writer = new ByteWriter(SIZE_HEADER_BYTES + record.length);
    writer.writeByte(SIZE_MARK).writeInt(expectedSize);
    return WriteTimes.encode(writeTimeMs, writer).writeRaw(record).toByteArray();
  }

  /** Is {@link #prependViewHeader}, but the header cannot show a long id, so an edit does. */
  static byte[] encodeViewRecord(byte[] record, Head head) {
    JsonTree body = head.hasLongId ? decodeIntactBody(record, head.size) : null;
    byte[] text = body == null ? null : body.read("");
    return text == null
        ? prependViewHeader(record, head.size, head.writeTimeMs)
        : new Edit.Replace(text, head.writeTimeMs, true).toBytes();
  }

  /** Returns the body record of a view for a cold document whose read has failed. */
  static byte[] encodeUnreadableViewRecord(String cause) {
    return new ByteWriter().writeByte(UNREADABLE_MARK).writeString(cause).toByteArray();
  }

  /** Returns {@link Edit#hasLongId} for a body record of a view. */
  public static boolean hasLongId(byte[] viewRecord) {
    return viewRecord[0] == Edit.Type.LONG_ID_IMPORT.ordinal();
  }

  /** A view of an external database has no header, and one edit with the write time. */
  public static long decodeViewWriteTimeMs(byte[] record) {
    if (record[0] == SIZE_MARK) {
      return WriteTimes.decodeMs(new ByteReader(record, 1 + Integer.BYTES, Integer.BYTES));
    }
    EditCursor edit = new EditCursor().wrap(record, 0, record.length);
    edit.advance();
    return edit.getWriteTimeMs();
  }

  /**
   * Replays a body record of a view, or returns null if it does not match its head. Throws an
   * UNAVAILABLE {@link TwofoldException} for a cold body that could not be read (R273).
   */
  public static @Nullable JsonTree decodeViewBody(byte @Nullable [] record) {
    if (record != null && record.length > 0 && record[0] == UNREADABLE_MARK) {
      throw TwofoldException.unavailable(new ByteReader(record, 1, record.length - 1).readString());
    }
    return record != null && record.length > 0 && record[0] == SIZE_MARK
        ? decodeIntactBody(record, new ByteReader(record, 1, Integer.BYTES).readInt())
        : decodeBody(record);
  }

  /** Replays a body record, which is null for an absent body. */
  public static JsonTree decodeBody(byte @Nullable [] record) {
    JsonTree body = new JsonTree(null);
    PathCache paths = new PathCache();
    ByteReader reader = new ByteReader(record == null ? new byte[0] : record);
    if (isAtMark(reader, SIZE_MARK)) {
      reader.skip(SIZE_HEADER_BYTES);
    }
    if (isAtMark(reader, RELOCATION_MARK)) {
      reader.skip(BodyRecords.HEADER_BYTES);
    }
    while (reader.hasRemaining()) {
      if (isAtRepeatedAppend(reader)) {
        replayRepeatedAppends(reader, body);
      } else {
        body.apply(Edit.decode(reader, paths));
      }
    }
    return body;
  }

  /** Joins the values of consecutive appends, so that a long array costs no object for each. */
  private static void replayRepeatedAppends(ByteReader reader, JsonTree body) {
    ByteWriter elements = new ByteWriter(Math.min(reader.remaining(), JsonTree.MAX_RUN_BYTES));
    int elementCount = 0;
    for (;
        isAtRepeatedAppend(reader) && elements.size() < JsonTree.MAX_RUN_BYTES * 7 / 8;
        elementCount++) {
      reader.skip(1);
      int length = reader.readVarintAsInt();
      (elementCount > 0 ? elements.writeByte(',') : elements)
          .writeRaw(reader.array(), reader.skip(length), length);
    }
    body.continueAppend(elements.array(), elements.size(), elementCount);
  }

  private static boolean isAtRepeatedAppend(ByteReader reader) {
    return isAtMark(reader, (byte) REPEATED_APPEND);
  }

  private static boolean isAtMark(ByteReader reader, byte mark) {
    return reader.hasRemaining() && reader.array()[reader.position()] == mark;
  }

  /** Encodes an epoch or a fence, with the format version. */
  public static byte[] encodeEpoch(long epoch) {
    return new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(epoch).toByteArray();
  }

  public static long decodeEpoch(byte @Nullable [] record) {
    if (record == null) {
      return 0;
    }
    ByteReader reader = new ByteReader(record);
    int formatVersion = reader.readByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new DecodingException(
          "document shard has format version "
              + formatVersion
              + ", expected 1 to "
              + FORMAT_VERSION);
    }
    return reader.readVarint();
  }
}
