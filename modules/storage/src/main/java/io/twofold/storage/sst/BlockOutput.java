package io.twofold.storage.sst;

import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Frames a file's blocks, and passes them on in chunks. A <em>handle</em> is the offset and the
 * size of a block's contents, as varints.
 *
 * <pre>
 * contents | compression type (1) | masked CRC32C of both (4)
 * compressed contents = uncompressed size (varint) | LZ4 block
 * </pre>
 */
final class BlockOutput {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final int NO_COMPRESSION = 0;
  private static final int LZ4_COMPRESSION = 4;
  private static final int CHECKSUM_MASK_DELTA = 0xA282EAD8;
  private static final int CHUNK_BYTES = 64 << 10;

  private final SstBuilder.Sink sink;
  private final ByteWriter chunk = new ByteWriter();
  private final CRC32C checksum = new CRC32C();
  private long chunkOffset;

  BlockOutput(SstBuilder.Sink sink) {
    this.sink = sink;
  }

  long getOffset() {
    return chunkOffset + chunk.size();
  }

  /** Writes a block and returns its handle. */
  ByteWriter write(ByteWriter contents) throws IOException {
    int start = chunk.size();
    chunk.writeRaw(contents);
    return endBlock(start, NO_COMPRESSION);
  }

  /** Like {@link #write}, but compresses the block if that saves an eighth. */
  ByteWriter writeCompressed(ByteWriter contents) throws IOException {
    int start = chunk.size();
    int size = contents.size();
    int offset = chunk.writeVarint(size).extend(COMPRESSOR.maxCompressedLength(size));
    int compressedSize = COMPRESSOR.compress(contents.array(), 0, size, chunk.array(), offset);
    if (compressedSize > size - size / 8) {
      chunk.truncate(start);
      return write(contents);
    }
    chunk.truncate(offset + compressedSize);
    return endBlock(start, LZ4_COMPRESSION);
  }

  void finish(ByteWriter footer) throws IOException {
    chunk.writeRaw(footer);
    flushChunk();
  }

  private ByteWriter endBlock(int start, int compressionType) throws IOException {
    ByteWriter handle =
        new ByteWriter(32).writeVarint(chunkOffset + start).writeVarint(chunk.size() - start);
    chunk.writeByte(compressionType);
    checksum.reset();
    checksum.update(chunk.array(), start, chunk.size() - start);
    int masked = Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    chunk.writeInt(Integer.reverseBytes(masked));
    if (chunk.size() >= CHUNK_BYTES) {
      flushChunk();
    }
    return handle;
  }

  private void flushChunk() throws IOException {
    sink.write(chunk.array(), chunk.size());
    chunkOffset += chunk.size();
    chunk.truncate(0);
  }
}
