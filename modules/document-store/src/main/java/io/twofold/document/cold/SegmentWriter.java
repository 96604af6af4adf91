package io.twofold.document.cold;

import com.github.luben.zstd.Zstd;
import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Builds one segment in memory. After its header come the records of {@link ColdRead.Found}, each
 * with its own frame, so a read needs no other document's bytes.
 */
public final class SegmentWriter {
  /** "TFC" and the format version. */
  private static final int HEADER = 0x54464301;

  private static final int COMPRESSION_LEVEL = 1;

  private final SegmentId id;
  private final ByteWriter bytes = new ByteWriter().writeInt(HEADER);

  public SegmentWriter(SegmentId id) {
    this.id = id;
  }

  public ColdPointer addDocument(ByteKey key, byte[] text) {
    int offset = bytes.size();
    bytes.writeBytes(key.bytes()).writeVarint(text.length);
    int length = bytes.writeBytes(Zstd.compress(text, COMPRESSION_LEVEL)).size() - offset;
    return new ColdPointer(id, offset, length, computeChecksum(bytes.array(), offset, length));
  }

  public int getSize() {
    return bytes.size();
  }

  /** Writes the segment and reads it back. No head may name it before this returns (R270). */
  public void upload(ObjectStore store) throws IOException {
    store.putObject(id.formatName(), bytes);
    byte[] stored = store.readRange(id.formatName(), 0, bytes.size());
    if (!Arrays.equals(stored, 0, stored.length, bytes.array(), 0, bytes.size())) {
      throw new IOException(id.formatName() + " differs from what was just written");
    }
  }

  static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }
}
