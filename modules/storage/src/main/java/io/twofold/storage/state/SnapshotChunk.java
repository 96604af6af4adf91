package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.storage.KeyValue;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Consecutive entries of a snapshot, with a format version and a checksum.
 *
 * @param index the chunk's position in its snapshot, from 0
 */
public record SnapshotChunk(
    int index, boolean isLast, BitSet transientKeyspaces, List<KeyValue> entries) {
  /**
   * The size of the entries at which a chunk ends. A buffer that doubles to hold it stays under 2
   * MiB, from which G1 would give it a region of its own.
   */
  public static final int TARGET_BYTES = 768 << 10;

  private static final int FORMAT_VERSION = 1;

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION).writeVarint(index).writeBoolean(isLast);
    writer.writeBytes(transientKeyspaces.toByteArray());
    writer.writeVarint(entries.size());
    // Only the last value can be large, so it is copied straight to an array of the final size.
    byte[] lastValue = {};
    for (KeyValue entry : entries) {
      writer.writeRaw(lastValue).writeBytes(entry.key()).writeVarint(entry.value().length);
      lastValue = entry.value();
    }
    ByteWriter chunk = new ByteWriter(writer.size() + lastValue.length + Integer.BYTES);
    chunk.writeRaw(writer).writeRaw(lastValue);
    return chunk.writeInt(Checksums.computeCrc(chunk.array(), 0, chunk.size())).array();
  }

  /** Returns a reader of the bytes before the checksum. */
  static ByteReader openVerified(byte[] encoded) throws IOException {
    int length = encoded.length - Integer.BYTES;
    if (length < 1
        || new ByteReader(encoded, length, Integer.BYTES).readInt()
            != Checksums.computeCrc(encoded, 0, length)) {
      throw new IOException("snapshot chunk has a checksum mismatch");
    }
    return new ByteReader(encoded, 0, length);
  }

  public static SnapshotChunk decode(byte[] encoded) throws IOException {
    ByteReader reader = openVerified(encoded);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("snapshot chunk has unsupported format version " + version);
    }
    return new SnapshotChunk(
        reader.readVarintAsInt(),
        reader.readBoolean(),
        BitSet.valueOf(reader.readBytes()),
        reader.readList(in -> new KeyValue(in.readBytes(), in.readBytes())));
  }
}
