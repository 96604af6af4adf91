package io.twofold.storage;

import io.twofold.storage.MergePicker.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** The sorted runs of one RocksDB instance. Thread-safe. */
final class RocksRuns implements CompactionScheduler.Target {
  /** The mean number of runs that starts a compaction. A read may consult each of them. */
  private static final int READ_RUN_COUNT = 10;

  /** The same while nothing reads, for a third less compaction (journal/flat-storage.md). */
  private static final int UNREAD_RUN_COUNT = 24;

  /** Bounds how long an overwritten or deleted record stays in a file. */
  private static final Duration MAX_FILE_AGE = Duration.ofDays(30);

  private final RocksInstance instance;
  private final RocksDB rocksDb;

  /** Random, or replicas under equal load would all compact at once. */
  private final double triggerFactor = ThreadLocalRandom.current().nextDouble(0.75, 1.25);

  private volatile boolean servesReads;

  RocksRuns(RocksInstance instance, RocksDB rocksDb) {
    this.instance = instance;
    this.rocksDb = rocksDb;
  }

  void setServesReads(boolean isServing) {
    servesReads = isServing;
  }

  @Override
  public int getTrigger() {
    return (int) Math.round(triggerFactor * (servesReads ? READ_RUN_COUNT : UNREAD_RUN_COUNT));
  }

  @Override
  public List<Run> listRuns(Set<String> busyFileNames) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (LevelMetaData level : instance.callNative(rocksDb::getColumnFamilyMetaData).levels()) {
      if (level.level() == 0) {
        level.files().forEach(file -> runs.add(createRun(0, List.of(file), busyFileNames)));
      } else if (!level.files().isEmpty()) {
        runs.add(createRun(level.level(), level.files(), busyFileNames));
      }
    }
    return runs;
  }

  private static Run createRun(int level, List<SstFileMetaData> files, Set<String> busyFileNames) {
    return new Run(
        level,
        files.stream().mapToLong(SstFileMetaData::size).sum(),
        files.stream().map(SstFileMetaData::fileName).toList(),
        files.stream()
            .anyMatch(file -> file.beingCompacted() || busyFileNames.contains(file.fileName())));
  }

  @Override
  public boolean isStale(Run oldestRun) {
    // A name is a slash and an ascending number.
    String name = Collections.min(oldestRun.fileNames()).substring(1);
    long modifiedMs = instance.getDirectory().resolve(name).toFile().lastModified();
    return modifiedMs > 0 && System.currentTimeMillis() - modifiedMs > MAX_FILE_AGE.toMillis();
  }

  @Override
  public boolean tryMerge(MergePicker.Merge merge) throws IOException {
    return instance.callNative(
        () -> tryCompactFiles(rocksDb, merge.listFileNames(), merge.outputLevel()));
  }

  /** Returns false if a compaction or a deletion has taken one of the files meanwhile. */
  static boolean tryCompactFiles(RocksDB rocksDb, List<String> fileNames, int outputLevel)
      throws RocksDBException {
    try (CompactionOptions options = new CompactionOptions()) {
      options
          .setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)
          .setOutputFileSizeLimit(
              outputLevel == 0 ? Long.MAX_VALUE : RocksOptions.TARGET_FILE_BYTES);
      rocksDb.compactFiles(options, fileNames, outputLevel, 0, null);
      return true;
    } catch (RocksDBException e) {
      Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
      if (code != Status.Code.Aborted && code != Status.Code.InvalidArgument) {
        throw e;
      }
      return false;
    }
  }
}
