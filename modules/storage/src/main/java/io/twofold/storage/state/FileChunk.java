package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.storage.DatabaseExport.ExportedFile;
import java.io.IOException;
import java.util.List;

/**
 * A chunk of a snapshot that consists of files. Its first byte tells it from a {@link
 * SnapshotChunk}, and it ends with the same checksum.
 */
sealed interface FileChunk {
  int OFFER_FORMAT = 2;
  int FRAGMENT_FORMAT = 3;

  byte[] encode();

  /**
   * The first chunk. The response is the bit set of the files to send, with one more bit after
   * them.
   */
  record Offer(List<ExportedFile> files) implements FileChunk {
    @Override
    public byte[] encode() {
      ByteWriter writer = new ByteWriter().writeByte(OFFER_FORMAT);
      writer.writeList(
          files,
          (file, output) ->
              output
                  .writeString(file.name())
                  .writeVarint(file.byteCount())
                  .writeString(file.identity()));
      return writer.writeInt(Checksums.computeCrc(writer.array(), 0, writer.size())).toByteArray();
    }
  }

  /** The next bytes of a file. It has none while the sender verifies the file. */
  record Fragment(int fileIndex, long offset, ByteSlice bytes) implements FileChunk {
    @Override
    public byte[] encode() {
      ByteWriter header =
          new ByteWriter().writeByte(FRAGMENT_FORMAT).writeVarint(fileIndex).writeVarint(offset);
      ByteWriter writer = new ByteWriter(header.size() + bytes.length() + Integer.BYTES);
      writer.writeRaw(header).writeRaw(bytes.array(), bytes.offset(), bytes.length());
      return writer.writeInt(Checksums.computeCrc(writer.array(), 0, writer.size())).array();
    }
  }

  static boolean matchesFormat(byte[] encoded) {
    return encoded.length > 0 && (encoded[0] == OFFER_FORMAT || encoded[0] == FRAGMENT_FORMAT);
  }

  static FileChunk decode(byte[] encoded) throws IOException {
    ByteReader reader = SnapshotChunk.openVerified(encoded);
    if (reader.readByte() == OFFER_FORMAT) {
      return new Offer(
          reader.readList(
              input ->
                  new ExportedFile(input.readString(), input.readVarint(), input.readString())));
    }
    int fileIndex = reader.readVarintAsInt();
    long offset = reader.readVarint();
    int byteCount = reader.remaining();
    return new Fragment(
        fileIndex,
        offset,
        new ByteSlice().wrap(encoded, encoded.length - Integer.BYTES - byteCount, byteCount));
  }
}
