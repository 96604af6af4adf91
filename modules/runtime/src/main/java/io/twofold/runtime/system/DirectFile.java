package io.twofold.runtime.system;

import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A log file whose writes bypass the page cache, which makes a sync cheaper and leaves that cache
 * to the data. Such writes cover whole blocks, so each repeats the start of its first block and
 * pads its last with zeros.
 */
final class DirectFile implements DiskFile {
  static final int BLOCK_BYTES = 4096;

  private static final int CHUNK_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(CHUNK_BYTES + BLOCK_BYTES)
                  .alignedSlice(BLOCK_BYTES)
                  .slice(0, CHUNK_BYTES));

  private final DiskFile buffered;
  private final FileChannel direct;
  private final Set<Long> prefetchedChunks = ConcurrentHashMap.newKeySet();

  /** The bytes between the last block boundary and {@link #endPosition}. */
  private final byte[] tail = new byte[BLOCK_BYTES];

  /** Where the last write ended. */
  private long endPosition;

  /** Where the last write started, and the {@link #tail} then. A frame overwrites a seal there. */
  private long startPosition;

  private final byte[] startTail = new byte[BLOCK_BYTES];

  DirectFile(DiskFile buffered, Path path) throws IOException {
    this.buffered = buffered;
    this.direct = FileChannel.open(path, StandardOpenOption.WRITE, findDirectOption());
  }

  /**
   * The JDK exports this option, but naming it causes a compiler warning that cannot be suppressed.
   */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("module jdk.unsupported is missing", e);
    }
  }

  @Override
  public long size() throws IOException {
    return buffered.size();
  }

  /**
   * One group's entries are too far apart for the kernel's read-ahead, so this loads their chunk.
   */
  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long chunk = position / CHUNK_BYTES;
    if (prefetchedChunks.add(chunk)) {
      buffered.read(chunk * CHUNK_BYTES, BUFFER.get().clear());
    }
    buffered.read(position, target);
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    int tailBytes = (int) (position % BLOCK_BYTES);
    if (position == startPosition) {
      System.arraycopy(startTail, 0, tail, 0, tailBytes);
    } else if (position != endPosition) {
      Arrays.fill(tail, (byte) 0);
      buffered.read(position - tailBytes, ByteBuffer.wrap(tail, 0, tailBytes));
    }
    System.arraycopy(tail, 0, startTail, 0, tailBytes);
    startPosition = position;
    endPosition = position;
    while (source.hasRemaining()) {
      appendChunk(source);
    }
  }

  private void appendChunk(ByteBuffer source) throws IOException {
    int tailBytes = (int) (endPosition % BLOCK_BYTES);
    int count = Math.min(source.remaining(), CHUNK_BYTES - tailBytes);
    int size = tailBytes + count;
    ByteBuffer buffer = BUFFER.get().clear();
    buffer.put(tail, 0, tailBytes).put(source.slice(source.position(), count));
    buffer.put(ZEROS, 0, Math.floorMod(-size, BLOCK_BYTES)).flip();
    while (buffer.hasRemaining()) {
      direct.write(buffer, endPosition - tailBytes + buffer.position());
    }
    buffer.get(size - size % BLOCK_BYTES, tail, 0, size % BLOCK_BYTES);
    source.position(source.position() + count);
    endPosition += count;
  }

  @Override
  public void sync() throws IOException {
    direct.force(false);
  }

  @Override
  public void close() throws IOException {
    try (buffered) {
      direct.close();
    }
  }
}
