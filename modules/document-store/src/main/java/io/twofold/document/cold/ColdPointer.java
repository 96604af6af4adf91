package io.twofold.document.cold;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * The position of a document's record in a segment.
 *
 * @param checksum the CRC-32C of the record, which has the document's key and text (R273)
 */
public record ColdPointer(SegmentId segment, int offset, int length, int checksum) {
  public static ColdPointer decode(ByteReader reader) {
    return new ColdPointer(
        new SegmentId(reader.readVarint(), reader.readLong()),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readInt());
  }

  public void encode(ByteWriter writer) {
    writer.writeVarint(segment.generation()).writeLong(segment.number());
    writer.writeVarint(offset).writeVarint(length).writeInt(checksum);
  }
}
