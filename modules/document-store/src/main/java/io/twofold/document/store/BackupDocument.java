package io.twofold.document.store;

import io.twofold.document.json.WriteTimes;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * A document in a logical backup: a zero byte, its write time and its compact text. Before release
 * 0.5.0 it was only the text, which never starts with a zero. From cluster version 7 on, the first
 * byte is 1 if {@code hasLongId}.
 */
public record BackupDocument(byte[] text, long writeTimeMs, boolean hasLongId) implements Message {
  private static final int WRITE_TIME_MARK = 0;
  private static final int LONG_ID_MARK = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  public static BackupDocument decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    int mark = reader.readByte();
    if (mark != WRITE_TIME_MARK && mark != LONG_ID_MARK) {
      return new BackupDocument(value, WriteTimes.NONE, false);
    }
    long writeTimeMs = WriteTimes.decodeMs(reader);
    return new BackupDocument(
        reader.readRaw(reader.remaining()), writeTimeMs, mark == LONG_ID_MARK);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.reserve(HEADER_BYTES + text.length);
    writer.writeByte(hasLongId ? LONG_ID_MARK : WRITE_TIME_MARK);
    WriteTimes.encode(writeTimeMs, writer).writeRaw(text);
  }
}
