package io.twofold.rowstore.external;

import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;

/**
 * A server's history. Each promotion raises {@code number}, so a lower one of the same {@code
 * systemId} is a former primary, whose data its operator will discard (R50).
 */
public record ServerTimeline(String systemId, long number) implements Message {
  static final byte[] KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 4};
  private static final int FORMAT_VERSION = 1;

  static ServerTimeline decode(byte[] stored) {
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown server timeline format version " + version);
    }
    return new ServerTimeline(reader.readString(), reader.readVarint());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeString(systemId).writeVarint(number);
  }
}
