package io.twofold.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Finds the damage in a MANIFEST that RocksDB takes for a torn last write. It would then open an
 * earlier state, and delete the later table files.
 *
 * <p>The file is a sequence of blocks, and each of those one of records:
 *
 * <pre>
 * record = masked CRC32C of type and payload (4), payload length (2), type (1), payload
 * </pre>
 */
final class ManifestFile {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int MAX_RECORD_TYPE = 4;
  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

  private enum BlockState {
    INTACT,
    TORN,
    DAMAGED
  }

  private ManifestFile() {}

  /**
   * Throws {@link DamagedDataException} if a manifest in {@code directory} is damaged.
   *
   * @param mayBeTorn whether a crash may have interrupted a write, which leaves a last record that
   *     is short or consists of zeros
   */
  static void verifyRecords(Path directory, boolean mayBeTorn) throws IOException {
    for (Path file : Directories.list(directory)) {
      if (isManifest(file)) {
        try (InputStream input = Files.newInputStream(file)) {
          if (isDamaged(input, mayBeTorn)) {
            throw new DamagedDataException(
                "a record of " + file + " has a wrong length, type or checksum");
          }
        }
      }
    }
  }

  static boolean isManifest(Path file) {
    return String.valueOf(file.getFileName()).startsWith("MANIFEST-");
  }

  /** Only zeros may follow a torn record. RocksDB would skip it, and apply the later edits. */
  private static boolean isDamaged(InputStream input, boolean mayBeTorn) throws IOException {
    boolean hasEnded = false;
    for (byte[] block = input.readNBytes(BLOCK_BYTES);
        block.length > 0;
        block = input.readNBytes(BLOCK_BYTES)) {
      BlockState state = hasEnded ? classifyTail(block, 0) : classifyBlock(block);
      hasEnded = state == BlockState.TORN;
      if (state == BlockState.DAMAGED || (hasEnded && !mayBeTorn)) {
        return true;
      }
    }
    return false;
  }

  private static BlockState classifyTail(byte[] block, int offset) {
    return IntStream.range(offset, block.length).allMatch(index -> block[index] == 0)
        ? BlockState.TORN
        : BlockState.DAMAGED;
  }

  private static BlockState classifyBlock(byte[] block) {
    ByteBuffer fields = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
    int offset = 0;
    while (block.length - offset >= HEADER_BYTES) {
      int checksum = fields.getInt(offset);
      int start = offset + HEADER_BYTES;
      int end = start + Short.toUnsignedInt(fields.getShort(offset + LENGTH_OFFSET));
      if (end > block.length || !hasChecksum(block, start, end, end, checksum)) {
        return classifyBadRecord(block, offset, end, checksum);
      }
      offset = end;
    }
    return offset < block.length && block.length < BLOCK_BYTES
        ? BlockState.TORN
        : BlockState.INTACT;
  }

  /** RocksDB's reader never returns from a record of an unexpected type. */
  private static BlockState classifyBadRecord(byte[] block, int offset, int end, int checksum) {
    int start = offset + HEADER_BYTES;
    if (end <= block.length) {
      return classifyTail(block, offset);
    }
    // The checksum does not cover the length, so a complete record matches at another one.
    return Byte.toUnsignedInt(block[start - 1]) <= MAX_RECORD_TYPE
            && !hasChecksum(block, start, start, block.length, checksum)
        ? BlockState.TORN
        : BlockState.DAMAGED;
  }

  /**
   * Returns whether a payload from {@code start} to an end within the bounds has {@code expected}.
   */
  private static boolean hasChecksum(
      byte[] block, int start, int minEnd, int maxEnd, int expected) {
    CRC32C checksum = new CRC32C();
    checksum.update(block, start - 1, minEnd - start + 1);
    for (int end = minEnd;
        Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA != expected;
        end++) {
      if (end == maxEnd) {
        return false;
      }
      checksum.update(block[end]);
    }
    return true;
  }
}
