package io.twofold.storage.state;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The log entry that holds a batch's mutations. The leader compresses it once, for the network and
 * for the logs of all replicas.
 *
 * <pre>
 * format 1 | mutations
 * format 2 | size of the mutations (varint) | the mutations as an LZ4 block
 * </pre>
 */
final class BatchCodec {
  /** Compressing more would occupy the loop for over half a millisecond. */
  static final int MAX_COMPRESSED_BYTES = 256 << 10;

  /** Smaller batches compress poorly, and occur at a load that leaves the disk mostly idle. */
  private static final int MIN_COMPRESSED_BYTES = 512;

  private static final int PLAIN_FORMAT = 1;
  private static final int LZ4_FORMAT = 2;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** One buffer for all shards of a thread stays in the CPU cache. */
  private static final ThreadLocal<ByteWriter> OUTPUT =
      ThreadLocal.withInitial(
          () -> new ByteWriter(COMPRESSOR.maxCompressedLength(MAX_COMPRESSED_BYTES) + Long.BYTES));

  private BatchCodec() {}

  /** Returns the uncompressed size of the mutations in {@code entry}. */
  static int getMutationBytes(byte[] entry) {
    ByteReader reader = new ByteReader(entry);
    return readFormat(reader) == PLAIN_FORMAT ? reader.remaining() : reader.readVarintAsInt();
  }

  static byte[] encode(ByteWriter mutations) {
    int size = mutations.size();
    if (size < MIN_COMPRESSED_BYTES || size > MAX_COMPRESSED_BYTES) {
      return new ByteWriter(1 + size)
          .writeByte(PLAIN_FORMAT)
          .writeRaw(mutations.array(), 0, size)
          .array();
    }
    ByteWriter output = OUTPUT.get();
    output.truncate(0);
    output.writeByte(LZ4_FORMAT).writeVarint(size);
    int blockSize = COMPRESSOR.compress(mutations.array(), 0, size, output.array(), output.size());
    return Arrays.copyOf(output.array(), output.size() + blockSize);
  }

  /**
   * Returns a reader of the mutations in {@code entry}, or of their copy at {@code offset} of
   * {@code buffer}.
   */
  static ByteReader decode(byte[] entry, byte[] buffer, int offset) {
    ByteReader reader = new ByteReader(entry);
    if (readFormat(reader) == PLAIN_FORMAT) {
      return reader;
    }
    int expectedSize = reader.readVarintAsInt();
    int size =
        DECOMPRESSOR.decompress(
            entry, reader.position(), reader.remaining(), buffer, offset, expectedSize);
    if (size != expectedSize) {
      throw new DecodingException(
          "mutation batch has " + size + " bytes, expected " + expectedSize);
    }
    return new ByteReader(buffer, offset, size);
  }

  private static int readFormat(ByteReader reader) {
    int format = reader.readByte();
    if (format != PLAIN_FORMAT && format != LZ4_FORMAT) {
      throw new DecodingException("mutation batch has unsupported format version " + format);
    }
    return format;
  }
}
