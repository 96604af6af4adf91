package io.twofold.document.store;

import io.twofold.document.json.WriteTimes;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * A document in a logical backup: a zero byte, its write time and its compact text. Before release
 * 0.5.0 it was only the text, which never starts with a zero.
 */
public record BackupDocument(byte[] text, long writeTimeMs) implements Message {
  private static final int WRITE_TIME_MARK = 0;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  public static BackupDocument decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    if (reader.readByte() != WRITE_TIME_MARK) {
      return new BackupDocument(value, WriteTimes.NONE);
    }
    long writeTimeMs = WriteTimes.decodeMs(reader);
    return new BackupDocument(reader.readRaw(reader.remaining()), writeTimeMs);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.reserve(HEADER_BYTES + text.length);
    WriteTimes.encode(writeTimeMs, writer.writeByte(WRITE_TIME_MARK)).writeRaw(text);
  }
}
