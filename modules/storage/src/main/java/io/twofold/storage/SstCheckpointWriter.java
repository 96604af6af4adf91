package io.twofold.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stages a checkpoint's records as SST files, within the node's compaction rate. */
abstract class SstCheckpointWriter implements CheckpointWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SstCheckpointWriter.class);
  private static final String STAGED_SUFFIX = ".staged";

  private final RocksInstance instance;
  private final long maxGrowthBytes;
  private final List<String> files = new ArrayList<>();
  private @Nullable SstFileWriter fileWriter;
  private long fileBytes;

  /** The size of the records since the last wait for the rate limit. */
  private long unpacedBytes;

  /** The size of the open file at that wait. */
  private long pacedFileSize;

  /** The size of the finished files, less that of the data that they replace. */
  private long growthBytes;

  /** Files that exceed {@code replacedBytes} by more than {@code maxGrowthBytes} fill the disk. */
  SstCheckpointWriter(RocksInstance instance, long replacedBytes, long maxGrowthBytes) {
    this.instance = instance;
    this.growthBytes = -replacedBytes;
    this.maxGrowthBytes = maxGrowthBytes;
  }

  static void deleteStagedFiles(Path directory) throws IOException {
    for (Path file : Directories.list(directory)) {
      if (file.toString().endsWith(STAGED_SUFFIX)) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Makes the finished, synced {@code files} part of the database. */
  abstract void install(List<String> files) throws IOException;

  @Override
  public void put(byte[] key, byte[] value) throws IOException {
    try {
      selectFile(key, value.length).put(key, value);
    } catch (RocksDBException e) {
      throw instance.translateException(e);
    }
  }

  @Override
  public void append(byte[] key, byte[] suffix) throws IOException {
    try {
      selectFile(key, suffix.length).merge(key, suffix);
    } catch (RocksDBException e) {
      throw instance.translateException(e);
    }
  }

  @Override
  public void delete(byte[] key) throws IOException {
    try {
      selectFile(key, 0).delete(key);
    } catch (RocksDBException e) {
      throw instance.translateException(e);
    }
  }

  @Override
  public void commit() throws IOException {
    finishFile();
    install(files);
  }

  @Override
  public void close() {
    if (fileWriter != null) {
      fileWriter.close();
      fileWriter = null;
    }
    try {
      for (String file : files) {
        Files.deleteIfExists(Path.of(file));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the staged files {}; the next start retries", files, e);
    }
  }

  private SstFileWriter selectFile(byte[] key, int valueLength)
      throws IOException, RocksDBException {
    if (fileWriter == null || fileBytes >= RocksOptions.TARGET_FILE_BYTES) {
      finishFile();
      files.add(instance.getDirectory().resolve(UUID.randomUUID() + STAGED_SUFFIX).toString());
      fileWriter = instance.createFileWriter();
      fileWriter.open(files.getLast());
      fileBytes = 0;
      pacedFileSize = 0;
    }
    if (unpacedBytes >= RocksOptions.WRITE_BACK_BYTES) {
      instance.awaitWriteQuota(fileWriter.fileSize() - pacedFileSize);
      pacedFileSize = fileWriter.fileSize();
      checkFileSize(pacedFileSize);
      unpacedBytes = 0;
    }
    unpacedBytes += key.length + valueLength;
    fileBytes += key.length + valueLength;
    return fileWriter;
  }

  private void checkFileSize(long byteCount) throws DiskFullException {
    if (growthBytes + byteCount > maxGrowthBytes) {
      throw new DiskFullException(
          "%s exceeds the data that it replaces by more than %d bytes"
              .formatted(instance.getDirectory(), maxGrowthBytes));
    }
  }

  @Override
  public void finishFile() throws IOException {
    if (fileWriter != null) {
      try {
        fileWriter.finish();
        checkFileSize(fileWriter.fileSize());
        growthBytes += fileWriter.fileSize();
      } catch (RocksDBException e) {
        throw instance.translateException(e);
      }
      fileWriter.close();
      fileWriter = null;
    }
  }
}
