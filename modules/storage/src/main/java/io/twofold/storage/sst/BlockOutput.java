package io.twofold.storage.sst;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;

/**
 * Frames a file's blocks, and passes them on in chunks. A <em>handle</em> is the offset and the
 * size of a block's contents, as varints.
 *
 * <pre>
 * contents | compression type (1) | checksum of both (4)
 * compressed contents = uncompressed size (varint) | LZ4 block
 * </pre>
 */
final class BlockOutput {
  /** Skips incompressible bytes faster than the default of 1, for a few percent more output. */
  private static final int ACCELERATION = 3;

  private static final int NO_COMPRESSION = 0;
  private static final int LZ4_COMPRESSION = 4;
  private static final int CHECKSUM_TYPE_FACTOR = 0x6B9083D9;
  private static final int CHUNK_BYTES = 64 << 10;

  private final SstBuilder.Sink sink;
  private final ByteWriter chunk = new ByteWriter();
  private final LZ4JNIFastResetCompressor compressor =
      LZ4Factory.nativeInstance().fastResetCompressor(ACCELERATION);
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
    int offset = chunk.writeVarint(size).extend(compressor.maxCompressedLength(size));
    int compressedSize = compressor.compress(contents.array(), 0, size, chunk.array(), offset);
    if (compressedSize > size - size / 8) {
      chunk.truncate(start);
      return write(contents);
    }
    chunk.truncate(offset + compressedSize);
    return endBlock(start, LZ4_COMPRESSION);
  }

  /**
   * Like {@link #write} for {@code contents} with {@code value} inserted at {@code valueOffset},
   * but buffers only a chunk of the block at a time.
   */
  ByteWriter writeStreamed(ByteWriter contents, int valueOffset, ByteBuffer value)
      throws IOException {
    long blockOffset = getOffset();
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    streamBytes(ByteBuffer.wrap(contents.array(), 0, valueOffset), hash);
    streamBytes(value, hash);
    streamBytes(
        ByteBuffer.wrap(contents.array(), valueOffset, contents.size() - valueOffset), hash);
    return writeTrailer(blockOffset, NO_COMPRESSION, hash.getAsLong());
  }

  void finish(ByteWriter footer) throws IOException {
    chunk.writeRaw(footer);
    flushChunk();
  }

  void close() {
    compressor.close();
  }

  private void streamBytes(ByteBuffer bytes, HashStream64 hash) throws IOException {
    while (bytes.hasRemaining()) {
      int length = Math.min(CHUNK_BYTES, bytes.remaining());
      int offset = chunk.extend(length);
      bytes.get(chunk.array(), offset, length);
      hash.putBytes(chunk.array(), offset, length);
      flushChunk();
    }
  }

  private ByteWriter endBlock(int start, int compressionType) throws IOException {
    // RocksJava computes its other checksum, CRC32C, without the processor's instruction.
    long hash = Hashing.xxh3_64().hashBytesToLong(chunk.array(), start, chunk.size() - start);
    return writeTrailer(chunkOffset + start, compressionType, hash);
  }

  private ByteWriter writeTrailer(long blockOffset, int compressionType, long hash)
      throws IOException {
    ByteWriter handle =
        new ByteWriter(32).writeVarint(blockOffset).writeVarint(getOffset() - blockOffset);
    int checksum = (int) hash ^ (compressionType * CHECKSUM_TYPE_FACTOR);
    chunk.writeByte(compressionType).writeInt(Integer.reverseBytes(checksum));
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
