package io.twofold.raft.log;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.DecodingException;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One change to the log. Each has its own checksum, so that it can be read without its frame. */
sealed interface LogRecord {
  int APPEND = 1;
  int STATE = 2;
  int REMOVE = 3;
  int START = 4;
  int COPY = 5;
  int ADOPT_COPIES = 6;

  /** A longer entry is written from its payload's array, and read into that array. */
  int MAX_COPIED_BYTES = 2 << 20;

  /** At least the length that {@link EntryRecord#encodePrefix} writes. */
  int MAX_PREFIX_BYTES = 64;

  /** A record from which an entry can be read. */
  sealed interface EntryRecord extends LogRecord {
    int groupId();

    LogEntry entry();

    /** Writes what precedes the payload's bytes. */
    default ByteWriter encodePrefix(ByteWriter writer) {
      return writer
          .writeByte(this instanceof Append ? APPEND : COPY)
          .writeVarint(groupId())
          .writeVarint(entry().index())
          .writeVarint(entry().term())
          .writeByte(entry().type())
          .writeVarint(entry().payload().length);
    }
  }

  /** Writes an entry, discarding those at or after its index. */
  record Append(int groupId, LogEntry entry) implements EntryRecord {}

  /**
   * Like {@link Append}, but for a second list of entries that has no effect until it is adopted.
   */
  record Copy(int groupId, LogEntry entry) implements EntryRecord {}

  /** Replaces a group's entries with its copies. A {@link State} follows in the same frame. */
  record AdoptCopies(int groupId) implements LogRecord {}

  /**
   * Replaces all of a group's state other than its entries, and discards the entries outside {@code
   * baseIndex + 1} to {@code lastIndex}.
   *
   * @param recovered whether the replica has regained all that an unproven disk may have lost
   * @param retainedPosition the log position before which the group needs nothing once this record
   *     is durable; not stored, because positions last for one process run
   */
  record State(
      int groupId,
      byte @Nullable [] hardState,
      boolean recovered,
      long baseIndex,
      long baseTerm,
      long lastIndex,
      long retainedPosition)
      implements LogRecord {}

  /** Discards a group. */
  record Remove(int groupId) implements LogRecord {}

  /**
   * Begins a process run. Without the sync marker's proof, no group counts as recovered any more.
   */
  record Start(boolean provenIntact) implements LogRecord {}

  /** Returns about how many bytes {@link #encode} writes. */
  default int estimateSize() {
    return 32 + (this instanceof EntryRecord written ? written.entry().payload().length : 0);
  }

  default void encode(ByteWriter writer) {
    int start = writer.size();
    switch (this) {
      case EntryRecord written -> written.encodePrefix(writer).writeRaw(written.entry().payload());
      case AdoptCopies(int groupId) -> writer.writeByte(ADOPT_COPIES).writeVarint(groupId);
      case State state ->
          writer
              .writeByte(STATE)
              .writeVarint(state.groupId)
              .writeOptional(state.hardState, (bytes, target) -> target.writeBytes(bytes))
              .writeBoolean(state.recovered)
              .writeVarint(state.baseIndex)
              .writeVarint(state.baseTerm)
              .writeVarint(state.lastIndex);
      case Remove(int groupId) -> writer.writeByte(REMOVE).writeVarint(groupId);
      case Start(boolean provenIntact) -> writer.writeByte(START).writeBoolean(provenIntact);
    }
    writer.writeInt(Checksums.computeCrc(writer.array(), start, writer.size() - start));
  }

  /** Returns the checksum of an {@link EntryRecord} whose prefix is a part of {@code array}. */
  static int computeCrc(byte[] array, int prefixOffset, int prefixLength, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(array, prefixOffset, prefixLength);
    crc.update(payload);
    return (int) crc.getValue();
  }

  /** Reads the record of {@code size} bytes at {@code offset}. */
  static LogRecord read(Segment segment, long offset, int size) throws IOException {
    if (size <= MAX_COPIED_BYTES) {
      return decode(new ByteReader(segment.read(offset, size)));
    }
    ByteReader prefix = new ByteReader(segment.read(offset, MAX_PREFIX_BYTES));
    int kind = prefix.readByte();
    int groupId = prefix.readVarintAsInt();
    long index = prefix.readVarint();
    long term = prefix.readVarint();
    int type = prefix.readByte();
    int payloadLength = prefix.readVarintAsInt();
    int crcOffset = size - Integer.BYTES;
    if ((kind != APPEND && kind != COPY) || payloadLength != crcOffset - prefix.position()) {
      throw new DecodingException(
          "a record of %d bytes has kind %d and a payload of %d bytes"
              .formatted(size, kind, payloadLength));
    }
    byte[] payload = segment.read(offset + prefix.position(), payloadLength);
    int storedCrc = new ByteReader(segment.read(offset + crcOffset, Integer.BYTES)).readInt();
    if (storedCrc != computeCrc(prefix.array(), 0, prefix.position(), payload)) {
      throw new DecodingException("record checksum mismatch");
    }
    LogEntry entry = new LogEntry(index, term, type, payload);
    return kind == APPEND ? new Append(groupId, entry) : new Copy(groupId, entry);
  }

  static LogRecord decode(ByteReader reader) {
    return decode(reader, true);
  }

  /** Omits the payload of an entry of type 0, which an {@link EntryIndex} does not keep. */
  static LogRecord decodeForIndex(ByteReader reader) {
    return decode(reader, false);
  }

  private static LogEntry decodeEntry(ByteReader reader, boolean keepsPayload) {
    long index = reader.readVarint();
    long term = reader.readVarint();
    int type = reader.readByte();
    if (keepsPayload || type != 0) {
      return new LogEntry(index, term, type, reader.readBytes());
    }
    reader.skip(reader.readVarintAsInt());
    return new LogEntry(index, term, type, new byte[0]);
  }

  private static LogRecord decode(ByteReader reader, boolean keepsPayload) {
    int start = reader.position();
    int kind = reader.readByte();
    LogRecord decoded =
        switch (kind) {
          case APPEND -> new Append(reader.readVarintAsInt(), decodeEntry(reader, keepsPayload));
          case STATE ->
              new State(
                  reader.readVarintAsInt(),
                  reader.readOptional(ByteReader::readBytes),
                  reader.readBoolean(),
                  reader.readVarint(),
                  reader.readVarint(),
                  reader.readVarint(),
                  0);
          case COPY -> new Copy(reader.readVarintAsInt(), decodeEntry(reader, keepsPayload));
          case ADOPT_COPIES -> new AdoptCopies(reader.readVarintAsInt());
          case REMOVE -> new Remove(reader.readVarintAsInt());
          case START -> new Start(reader.readBoolean());
          default -> throw new DecodingException("unknown record kind " + kind);
        };
    int crc = Checksums.computeCrc(reader.array(), start, reader.position() - start);
    if (reader.readInt() != crc) {
      throw new DecodingException("record checksum mismatch");
    }
    return decoded;
  }
}
