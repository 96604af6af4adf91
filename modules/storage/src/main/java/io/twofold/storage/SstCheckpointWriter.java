package io.twofold.storage;

import io.twofold.runtime.ByteSlice;
import io.twofold.storage.sst.SstBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stages a checkpoint's records as SST files, within the node's compaction rate. */
abstract class SstCheckpointWriter implements CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SstCheckpointWriter.class);
  private static final String STAGED_SUFFIX = ".staged";

  /** Syncing this often leaves the log's fdatasync no backlog to wait behind. */
  static final int SYNC_BYTES = 1 << 20;

  private final RocksInstance instance;
  private final ReplacementSpace.@Nullable Reservation reservation;
  private final List<String> files = new ArrayList<>();
  private @Nullable OpenFile openFile;

  private final class OpenFile implements Closeable {
    final FileChannel channel;
    final SstBuilder builder;
    int unsyncedBytes;

    OpenFile() throws IOException {
      Path path = instance.getDirectory().resolve(UUID.randomUUID() + STAGED_SUFFIX);
      files.add(path.toString());
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      builder = new SstBuilder(this::writeChunk);
    }

    @Override
    public void close() throws IOException {
      builder.close();
      channel.close();
    }

    void writeChunk(byte[] bytes, int length) throws IOException {
      if (reservation != null) {
        reservation.reserveBytes(length);
      }
      for (int offset = 0; offset < length; ) {
        int count = Math.min(length - offset, SYNC_BYTES - unsyncedBytes);
        instance.awaitWriteQuota(count);
        count = writeBuffered(channel, ByteBuffer.wrap(bytes, offset, count));
        offset += count;
        unsyncedBytes += count;
        if (unsyncedBytes == SYNC_BYTES) {
          channel.force(false);
          unsyncedBytes = 0;
        }
      }
    }
  }

  /** The files must fit {@code reservation}, if there is one. */
  SstCheckpointWriter(RocksInstance instance, ReplacementSpace.@Nullable Reservation reservation) {
    this.instance = instance;
    this.reservation = reservation;
  }

  static void deleteStagedFiles(Path directory) throws IOException {
    for (Path file : Directories.list(directory)) {
      if (file.toString().endsWith(STAGED_SUFFIX)) {
        Files.deleteIfExists(file);
      }
    }
  }

  /**
   * The JDK reports a lack of space only as a localized message, and hardly anything else fails a
   * buffered write. Other faults recur when the next attempt creates or syncs its file.
   */
  static int writeBuffered(FileChannel channel, ByteBuffer bytes) throws DiskFullException {
    try {
      return channel.write(bytes);
    } catch (IOException e) {
      throw new DiskFullException("cannot write a checkpoint file: " + e);
    }
  }

  /** Makes the finished, synced {@code files} part of the database. */
  abstract void install(List<String> files) throws IOException;

  @Override
  public void write(RecordType type, ByteSlice key, ByteSlice value) throws IOException {
    try {
      getOrOpenFile().builder.add(type, key, value);
    } catch (IOException e) {
      throw RocksInstance.translateFileException(e);
    }
    finishFileIfFull();
  }

  @Override
  public void writeStreamed(RecordType type, ByteSlice key, ByteBuffer value) throws IOException {
    try {
      getOrOpenFile().builder.addStreamed(type, key, value);
    } catch (IOException e) {
      throw RocksInstance.translateFileException(e);
    }
    finishFileIfFull();
  }

  private OpenFile getOrOpenFile() throws IOException {
    if (openFile == null) {
      openFile = new OpenFile();
    }
    return openFile;
  }

  private void finishFileIfFull() throws IOException {
    if (openFile != null && openFile.builder.getRecordBytes() >= RocksOptions.TARGET_FILE_BYTES) {
      finishFile();
    }
  }

  @Override
  public void finishFile() throws IOException {
    OpenFile file = openFile;
    if (file != null) {
      openFile = null;
      try (file) {
        file.builder.finish();
        file.channel.force(false);
      } catch (IOException e) {
        throw RocksInstance.translateFileException(e);
      }
    }
  }

  @Override
  public void commit() throws IOException {
    finishFile();
    install(files);
  }

  @Override
  public void close() {
    try {
      if (openFile != null) {
        openFile.close();
        openFile = null;
      }
      for (String file : files) {
        Files.deleteIfExists(Path.of(file));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the staged files {}; the next start retries", files, e);
    }
  }
}
