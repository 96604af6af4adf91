package io.twofold.storage;

import io.twofold.runtime.Disk;
import io.twofold.runtime.Errno;
import io.twofold.runtime.Invariants;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open RocksDB. A lock keeps it from being closed during a call, which would crash the JVM. */
final class RocksInstance {
  private static final Logger LOG = LoggerFactory.getLogger(RocksInstance.class);

  /** An opening that fails for lack of space leaves files behind, so none is tried below this. */
  private static final long MIN_OPENING_BYTES = 1 << 20;

  /** A search for small files reads the metadata of all, so it awaits this many new ones. */
  private static final int MIN_NEW_FILE_COUNT = 64;

  /** An opening raises a lower {@code max_open_files} to this. */
  private static final int MIN_INITIAL_OPEN_FILES = 20;

  private static final Pattern FILE_NAME =
      Pattern.compile("CURRENT|(MANIFEST|OPTIONS)-\\d+|\\d+\\.[a-z]+");

  private final Path directory;
  private final RocksOptions options;
  private final RocksDB rocksDb;
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final Set<RocksCheckpoint> checkpoints = ConcurrentHashMap.newKeySet();
  private final RocksRuns runs;
  private int maxOpenFiles;
  private volatile boolean retired;
  private volatile boolean closing;
  private volatile boolean closed;

  /** The size of the files after the last ingestion or {@link #reclaimSpace}. */
  private volatile long sizeBytes;

  private volatile long keyCount;

  /** The files that were ingested since the last {@link #mergeSmallFiles}. */
  private final AtomicInteger newFileCount = new AtomicInteger();

  /** The sequence number up to which {@link #reclaimSpace} has nothing left to do. */
  private volatile long compactedSequence = -1;

  /** A use of native objects. */
  interface NativeCall<T> {
    T call() throws RocksDBException;
  }

  private RocksInstance(Path directory, RocksOptions options) throws IOException {
    this.directory = directory;
    this.options = options;
    this.maxOpenFiles =
        Math.max(MIN_INITIAL_OPEN_FILES, options.getOpenFileBudget().computeInitialLimit());
    try (Options instanceOptions = options.createInstanceOptions(maxOpenFiles)) {
      this.rocksDb = RocksDB.open(instanceOptions, directory.toString());
      skipSequenceZero();
      measureSize();
    } catch (RocksDBException e) {
      throw translateException(e);
    }
    this.runs = new RocksRuns(this, rocksDb);
    options.getOpenFileBudget().addInstance(this);
    options.getScheduler().requestMerges(runs);
  }

  /**
   * Ingesting into an empty database leaves its sequence number at 0, and a compaction merges
   * appends across a snapshot with that number. Deleting an empty range takes a number and stores
   * nothing (journal/flat-storage.md).
   */
  private void skipSequenceZero() throws RocksDBException {
    if (rocksDb.getLatestSequenceNumber() == 0) {
      try (WriteOptions writeOptions = new WriteOptions()) {
        rocksDb.deleteRange(writeOptions.setDisableWAL(true), new byte[1], new byte[1]);
      }
    }
  }

  static RocksInstance create(Path directory, RocksOptions options) throws IOException {
    try {
      Directories.createDurably(directory);
    } catch (FileSystemException e) {
      throw translateFileException(e);
    }
    try {
      return new RocksInstance(directory, options);
    } catch (DiskFullException e) {
      Directories.deleteRecursively(directory);
      throw e;
    }
  }

  /**
   * Creates {@code directory} with hard links to a peer's files. Returns null if they are unusable.
   */
  static @Nullable RocksInstance tryOpenLinks(
      Path directory, Map<String, Path> filesByName, RocksOptions options) throws IOException {
    try {
      Directories.createDurably(directory);
      for (Map.Entry<String, Path> file : filesByName.entrySet()) {
        if (!FILE_NAME.matcher(file.getKey()).matches()) {
          throw new DamagedDataException(
              "a file is named " + file.getKey() + ", expected " + FILE_NAME);
        }
        Files.createLink(directory.resolve(file.getKey()), file.getValue());
      }
      Directories.sync(directory);
      return openExisting(directory, options);
    } catch (IOException e) {
      deleteFiles(directory);
      IOException failure = translateFileException(e);
      if (failure instanceof DiskFullException) {
        throw failure;
      }
      LOG.warn("Cannot open the files of a snapshot in {}: {}", directory, e.toString());
      return null;
    }
  }

  static IOException translateFileException(IOException exception) {
    if (exception instanceof NoSuchFileException) {
      return new DamagedDataException("a database is damaged: " + exception);
    }
    return Disk.isNoSpaceError(exception) ? new DiskFullException(exception.toString()) : exception;
  }

  static RocksInstance openExisting(Path directory, RocksOptions options) throws IOException {
    if (!Files.exists(directory.resolve("CURRENT"))) {
      throw new DamagedDataException(
          "database " + directory + " is damaged: file CURRENT is missing");
    }
    ManifestFile.verifyRecords(directory, true);
    SstCheckpointWriter.deleteStagedFiles(directory);
    if (Files.getFileStore(directory).getUsableSpace() < MIN_OPENING_BYTES) {
      throw new DiskFullException(
          "opening database %s needs %d free bytes".formatted(directory, MIN_OPENING_BYTES));
    }
    return new RocksInstance(directory, options);
  }

  Path getDirectory() {
    return directory;
  }

  Checkpoint openCheckpoint() throws IOException {
    return callNative(
        () -> {
          RocksCheckpoint checkpoint = new RocksCheckpoint(rocksDb.getSnapshot());
          checkpoints.add(checkpoint);
          return checkpoint;
        });
  }

  /** Creates {@code target} as a verified copy of this instance that shares its table files. */
  void linkFiles(Path target) throws IOException {
    callNative(
        () -> {
          try (org.rocksdb.Checkpoint copier = org.rocksdb.Checkpoint.create(rocksDb)) {
            copier.createCheckpoint(target.toString());
          }
          return true;
        });
    ManifestFile.verifyRecords(target, false);
  }

  void awaitWriteQuota(long byteCount) throws IOException {
    callNative(
        () -> {
          options.awaitWriteQuota(byteCount);
          return true;
        });
  }

  /** Deletes ranges durably. RocksJava cannot put a range tombstone into an SST file. */
  void deleteRanges(List<KeyRange> ranges) throws IOException {
    if (ranges.isEmpty()) {
      return;
    }
    callNative(
        () -> {
          try (WriteOptions writeOptions = new WriteOptions();
              FlushOptions flushOptions = new FlushOptions()) {
            writeOptions.setDisableWAL(true);
            for (KeyRange range : ranges) {
              rocksDb.deleteRange(writeOptions, range.from(), range.to());
            }
            rocksDb.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
          }
          return true;
        });
  }

  /** Frees the files that lie wholly in deleted ranges, which no compaction may visit for weeks. */
  void dropFilesWithin(List<KeyRange> ranges) throws IOException {
    List<byte[]> bounds =
        ranges.stream().flatMap(range -> Stream.of(range.from(), range.to())).toList();
    if (!bounds.isEmpty()) {
      callNative(
          () -> {
            rocksDb.deleteFilesInRanges(rocksDb.getDefaultColumnFamily(), bounds, false);
            return true;
          });
    }
  }

  /** Adds SST files in one synced manifest record. */
  void ingest(List<String> files) throws IOException {
    callNative(
        () -> {
          try (IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
            rocksDb.ingestExternalFile(files, ingestOptions.setMoveFiles(true));
          }
          newFileCount.addAndGet(files.size());
          measureSize();
          return true;
        });
    options.getScheduler().requestMerges(runs);
  }

  void setServesReads(boolean servesReads) {
    runs.setServesReads(servesReads);
    options.getScheduler().requestMerges(runs);
  }

  /** Called by one thread. */
  void setMaxOpenFiles(int count) {
    if (count == maxOpenFiles) {
      return;
    }
    maxOpenFiles = count;
    try {
      callNative(
          () -> {
            rocksDb.setDBOptions(MutableDBOptions.builder().setMaxOpenFiles(count).build());
            return true;
          });
    } catch (IOException e) {
      // The limit takes effect before RocksDB stores it.
      LOG.debug("Cannot store max_open_files of {}", directory, e);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private void measureSize() throws RocksDBException {
    sizeBytes = rocksDb.getLongProperty("rocksdb.live-sst-files-size");
    keyCount = rocksDb.getLongProperty("rocksdb.estimate-num-keys");
  }

  Database.Usage getUsage() {
    return new Database.Usage(sizeBytes, keyCount);
  }

  void mergeSmallFiles() throws IOException {
    if (newFileCount.get() < MIN_NEW_FILE_COUNT) {
      return;
    }
    newFileCount.set(0);
    try {
      for (SmallFiles group : callNative(() -> SmallFiles.listGroups(rocksDb))) {
        callNative(() -> RocksRuns.tryCompactFiles(rocksDb, group.names(), group.level()));
      }
    } catch (IOException e) {
      if (!closing) {
        throw e;
      }
    }
  }

  boolean compactDeletions() throws IOException {
    try {
      return callNative(
          () -> {
            compactAllFiles();
            measureSize();
            return !hasTombstones();
          });
    } catch (IOException e) {
      if (!closing) {
        throw e;
      }
      return true;
    }
  }

  /**
   * Compacts all files if any has a tombstone, or if most data may be overwritten. Neither starts a
   * universal compaction below its number of runs. The files show both, also after a restart.
   */
  void reclaimSpace() throws IOException {
    try {
      callNative(
          () -> {
            long sequence = rocksDb.getLatestSequenceNumber();
            if (sequence != compactedSequence
                && checkpoints.stream().allMatch(checkpoint -> checkpoint.sequence >= sequence)) {
              if (hasTombstones() || isMostDataOutsideLargestRun()) {
                compactAllFiles();
              }
              compactedSequence = sequence;
            }
            // A background compaction may have shrunk the files since the last ingestion.
            measureSize();
            return true;
          });
    } catch (IOException e) {
      if (!closing) {
        throw e;
      }
    }
  }

  private boolean hasTombstones() throws RocksDBException {
    return rocksDb.getPropertiesOfAllTables().values().stream()
        .anyMatch(file -> file.getNumDeletions() + file.getNumRangeDeletions() > 0);
  }

  /** A sorted run is one file of level 0, or all files of another level. */
  private boolean isMostDataOutsideLargestRun() {
    ColumnFamilyMetaData metadata = rocksDb.getColumnFamilyMetaData();
    return metadata.levels().stream()
        .flatMap(
            level ->
                level.level() == 0
                    ? level.files().stream().map(SstFileMetaData::size)
                    : Stream.of(level.size()))
        .allMatch(runBytes -> 2 * runBytes < metadata.size());
  }

  private void compactAllFiles() throws RocksDBException {
    try (CompactRangeOptions compactOptions = new CompactRangeOptions()) {
      compactOptions.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
      rocksDb.compactRange(rocksDb.getDefaultColumnFamily(), null, null, compactOptions);
    }
  }

  int countLevel0Files() throws IOException {
    return Integer.parseInt(callNative(() -> rocksDb.getProperty("rocksdb.num-files-at-level0")));
  }

  /** Closes and deletes this instance once its last checkpoint is closed. */
  void retire() {
    retired = true;
    deleteIfUnused();
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns false if the instance was closed already. */
  boolean close() {
    cancelCompactions();
    closeLock.writeLock().lock();
    try {
      if (closed) {
        return false;
      }
      closed = true;
      checkpoints.forEach(RocksCheckpoint::releaseSnapshot);
      rocksDb.close();
      options.getOpenFileBudget().removeInstance(this);
      return true;
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /** A manual compaction would otherwise hold the lock for minutes. */
  private void cancelCompactions() {
    closeLock.readLock().lock();
    try {
      closing = true;
      if (!closed) {
        rocksDb.cancelAllBackgroundWork(false);
      }
    } finally {
      closeLock.readLock().unlock();
    }
  }

  IOException translateException(RocksDBException exception) {
    Status status = exception.getStatus();
    String message = "database " + directory + ": " + exception.getMessage();
    if (status != null && (status.getCode() == Status.Code.Corruption || isMissingFile(status))) {
      return new DamagedDataException(message);
    }
    return status != null && isDiskFull(status)
        ? new DiskFullException(message)
        : new IOException(message, exception);
  }

  /**
   * RocksDB drops the subcode when it wraps an error. RocksJava has no constant for {@code
   * kCompactionTooLarge}, and reports it as undefined.
   */
  private static boolean isDiskFull(Status status) {
    return status.getSubCode() == Status.SubCode.NoSpace
        || Errno.ENOSPC.matchesMessage(status.getState())
        || Errno.EDQUOT.matchesMessage(status.getState())
        || status.getCode() == Status.Code.Undefined;
  }

  /** RocksJava has no constant for the subcode {@code kPathNotFound}. */
  private static boolean isMissingFile(Status status) {
    return status.getCode() == Status.Code.IOError
        && Errno.ENOENT.matchesMessage(status.getState());
  }

  private void deleteIfUnused() {
    if (retired && checkpoints.isEmpty() && close()) {
      deleteFiles(directory);
    }
  }

  static void deleteFiles(Path directory) {
    try {
      Directories.deleteRecursively(directory);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}; the next start retries", directory, e);
    }
  }

  <T> T callNative(NativeCall<T> call) throws IOException {
    closeLock.readLock().lock();
    try {
      if (closed) {
        throw new IOException("database " + directory + " is closed");
      }
      return call.call();
    } catch (RocksDBException e) {
      // RocksDB clears a background error after ENOSPC, but never after EDQUOT.
      throw Errno.EDQUOT.matchesMessage(e.getMessage())
          ? new ReopenRequiredException("database " + directory + ": " + e.getMessage())
          : translateException(e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private final class RocksCheckpoint implements Checkpoint {
    private final Snapshot snapshot;
    private final long sequence;
    private final ReadOptions pointReadOptions;

    RocksCheckpoint(Snapshot snapshot) {
      this.snapshot = snapshot;
      this.sequence = snapshot.getSequenceNumber();
      Invariants.check(sequence > 0, "a RocksDB snapshot has a positive sequence number");
      this.pointReadOptions = new ReadOptions().setSnapshot(snapshot);
    }

    /**
     * Reads key by key. RocksJava's multiGetAsList returns null for a key whose read failed, which
     * would pass a checksum mismatch off as absence.
     */
    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) throws IOException {
      List<byte @Nullable []> values = new ArrayList<>(keys.size());
      callNative(
          () -> {
            for (byte[] key : keys) {
              values.add(rocksDb.get(pointReadOptions, key));
            }
            return true;
          });
      return values;
    }

    @Override
    public Page scan(KeyRange range, ScanOrder order, int maxCount, int maxBytes)
        throws IOException {
      Page page = new Page(maxCount, maxBytes);
      return range.isEmpty() ? page : callNative(() -> fillPage(range, order, page));
    }

    private Page fillPage(KeyRange range, ScanOrder order, Page page) throws RocksDBException {
      try (Slice lowerBound = new Slice(range.from());
          Slice upperBound = new Slice(range.to());
          ReadOptions readOptions = new ReadOptions();
          RocksIterator iterator =
              rocksDb.newIterator(
                  readOptions
                      .setSnapshot(snapshot)
                      .setIterateLowerBound(lowerBound)
                      .setIterateUpperBound(upperBound))) {
        Runnable start =
            order == ScanOrder.ASCENDING ? iterator::seekToFirst : iterator::seekToLast;
        Runnable advance = order == ScanOrder.ASCENDING ? iterator::next : iterator::prev;
        for (start.run(); !page.isFull() && iterator.isValid(); ) {
          page.add(iterator.key(), iterator.value());
          if (!page.isFull()) {
            advance.run();
          }
        }
        iterator.status();
        return page;
      }
    }

    @Override
    public void close() {
      closeLock.readLock().lock();
      try {
        if (!closed && checkpoints.remove(this)) {
          releaseSnapshot();
        }
      } finally {
        closeLock.readLock().unlock();
      }
      deleteIfUnused();
    }

    private void releaseSnapshot() {
      pointReadOptions.close();
      rocksDb.releaseSnapshot(snapshot);
    }
  }
}
