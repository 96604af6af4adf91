package io.twofold.rowstore;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * What a shard returns for a read.
 *
 * @param columnCount the columns of the table in the shard's catalog at the time of the read, which
 *     include all that a commit has set. A stored result is decoded to as many, so that a resend
 *     shows no column that was added since (R15).
 * @param content a stored row, or a {@link ScanPage}
 */
record RowResult(int columnCount, byte[] content) {
  static RowResult decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new RowResult(reader.readVarintAsInt(), reader.readBytes());
  }

  static int decodeColumnCount(byte[] bytes) {
    return new ByteReader(bytes).readVarintAsInt();
  }

  byte[] toBytes() {
    return new ByteWriter(content.length + 8)
        .writeVarint(columnCount)
        .writeBytes(content)
        .toByteArray();
  }
}
