package io.twofold.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.twofold.runtime.Checksums;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The {@link SideLog} in an instance's directory. Each record follows its length and checksum. */
final class SideLogFile implements SideLog {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final RocksInstance instance;
  private final Path path;
  private long unsyncedBytes;

  SideLogFile(RocksInstance instance) {
    this.instance = instance;
    this.path = instance.getDirectory().resolve("SIDE-LOG");
  }

  @Override
  public void appendRecord(byte[] sideRecord) throws IOException {
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + sideRecord.length)
            .putInt(sideRecord.length)
            .putInt(Checksums.computeCrc(sideRecord, 0, sideRecord.length))
            .put(sideRecord)
            .flip();
    instance.awaitWriteQuota(frame.limit());
    try (FileChannel file = FileChannel.open(path, CREATE, APPEND)) {
      while (frame.hasRemaining()) {
        file.write(frame);
      }
    }
    unsyncedBytes += frame.limit();
    if (unsyncedBytes >= SstCheckpointWriter.SYNC_BYTES) {
      sync();
    }
  }

  /** The directory is synced by the ingestion that follows. */
  @Override
  public void sync() throws IOException {
    unsyncedBytes = 0;
    try (FileChannel file = FileChannel.open(path, APPEND)) {
      file.force(false);
    }
  }

  @Override
  public boolean readRecords(Consumer<byte[]> visitor) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(path))) {
      while (true) {
        ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
        int length = header.limit() < HEADER_BYTES ? 0 : header.getInt();
        if (length <= 0 || length > MAX_RECORD_BYTES) {
          return header.limit() == 0;
        }
        byte[] sideRecord = input.readNBytes(length);
        if (sideRecord.length < length
            || header.getInt() != Checksums.computeCrc(sideRecord, 0, length)) {
          return false;
        }
        visitor.accept(sideRecord);
      }
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  @Override
  public void clear() throws IOException {
    Files.deleteIfExists(path);
  }
}
