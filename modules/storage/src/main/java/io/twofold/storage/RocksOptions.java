package io.twofold.storage;

import io.twofold.runtime.Settings;
import io.twofold.runtime.system.ConnectionLimit;
import io.twofold.storage.sst.SstBuilder;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MergeOperator;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.StringAppendOperator;

/** The RocksDB configuration, and the native objects that a node's instances share. */
class RocksOptions implements AutoCloseable {
  static final long TARGET_FILE_BYTES = 64L << 20;

  static final int LEVEL0_MAX_FILE_COUNT = 64;

  /** Small, frequent write-backs leave the log's fdatasync no backlog to wait behind. */
  private static final long WRITE_BACK_BYTES = 256 << 10;

  /** Where the file system discards freed blocks, freeing more at once stalls every fdatasync. */
  private static final long DELETE_CHUNK_BYTES = 2 << 20;

  /**
   * Once obsolete files exceed this multiple of their instance's live ones, they are deleted at
   * once.
   */
  private static final double MAX_TRASH_RATIO = 8;

  /** A data block is rarely read twice, so it should not evict an index or a filter. */
  private static final double METADATA_CACHE_FRACTION = 0.8;

  /**
   * RocksDB's minimum; memtables hold only range deletions. Clearing a no-space error needs this
   * much free space.
   */
  private static final long WRITE_BUFFER_BYTES = 64 << 10;

  private static final long RATE_LIMIT_PERIOD_MICROS = 2_000;

  /**
   * The levels above 0 hold the six oldest runs, and the last element applies to all of them.
   * Zstandard halves documents, for twice the CPU time of writing them (journal/stored-bytes.md).
   */
  private static final List<CompressionType> COMPRESSION_BY_LEVEL =
      List.of(CompressionType.LZ4_COMPRESSION, CompressionType.ZSTD_COMPRESSION);

  private final Filter filter = new BloomFilter(10);
  private final MergeOperator appendOperator = new StringAppendOperator("");
  private final SstPartitionerFactory keyspacePartitioner = new SstPartitionerFixedPrefixFactory(1);
  private final Cache blockCache;
  private final RateLimiter rateLimiter;
  private final CompactionScheduler scheduler;
  private final OpenFileBudget openFiles;

  private final Options databaseOptions;

  RocksOptions(Settings settings) {
    this(settings, ConnectionLimit.MAX_OPEN_FILE_COUNT);
  }

  RocksOptions(Settings settings, long processFileLimit) {
    blockCache =
        new LRUCache(
            settings.get(StorageSettings.BLOCK_CACHE_MEMORY), -1, false, METADATA_CACHE_FRACTION);
    long bytesPerSecond = Math.max(1 << 20, settings.get(StorageSettings.COMPACTION_RATE));
    rateLimiter = new RateLimiter(bytesPerSecond, RATE_LIMIT_PERIOD_MICROS);
    scheduler = new CompactionScheduler(bytesPerSecond);
    openFiles = new OpenFileBudget(processFileLimit, scheduler::execute);

    databaseOptions =
        createBaseOptions()
            .setMergeOperator(appendOperator)
            .setTableFormatConfig(createTableConfig())
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setCompressionPerLevel(COMPRESSION_BY_LEVEL)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setSstPartitionerFactory(keyspacePartitioner)
            .setTargetFileSizeBase(TARGET_FILE_BYTES)
            // The scheduler starts them, and the checkpoint writer applies back pressure.
            .setDisableAutoCompactions(true)
            .setNumLevels(MergePicker.LAST_LEVEL + 1)
            .setRateLimiter(rateLimiter)
            .setBytesPerSync(WRITE_BACK_BYTES)
            .setWritableFileMaxBufferSize(WRITE_BACK_BYTES)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setAllowFAllocate(false)
            .setMaxFileOpeningThreads(1)
            // Each shard of the table cache rounds its capacity up.
            .setTableCacheNumshardbits(2)
            .setMaxManifestFileSize(4L << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(1L << 20)
            .setKeepLogFileNum(2)
            .setCreateIfMissing(true);
  }

  /** Sets the options for which RocksJava has no setters. */
  private static Options createBaseOptions() {
    Properties properties = new Properties();
    // Otherwise RocksDB rewrites each file of the last level just to clear its sequence numbers,
    // which doubles the writes of an ascending keyspace.
    properties.setProperty("bottommost_file_compaction_delay", "31536000");
    // Zstandard's default level of 3 is slower, and made documents 4% larger.
    properties.setProperty("compression_opts", "{level=1}");
    try (DBOptions defaults = new DBOptions();
        ColumnFamilyOptions columnFamilyOptions =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(defaults, columnFamilyOptions);
    }
  }

  /** Partitioned indexes and filters live in the cache, so memory does not grow with the data. */
  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setBlockSize(SstBuilder.DATA_BLOCK_BYTES)
        // Starts a new block for any record that would overflow this one, such as a large value.
        .setBlockSizeDeviation(99)
        .setFilterPolicy(filter)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true);
  }

  CompactionScheduler getScheduler() {
    return scheduler;
  }

  OpenFileBudget getOpenFileBudget() {
    return openFiles;
  }

  Options createInstanceOptions(int maxOpenFiles) throws RocksDBException {
    Options options = new Options(databaseOptions).setMaxOpenFiles(maxOpenFiles);
    setFileManager(options);
    return options;
  }

  /**
   * Gives an instance a file manager of its own, which paces its deletions and clears its no-space
   * errors. A shared one deadlocks if an instance gets such an error soon after another has closed
   * with one.
   */
  void setFileManager(Options options) throws RocksDBException {
    // The options share the ownership of the native object.
    try (SstFileManager fileManager =
        new SstFileManager(
            Env.getDefault(),
            null,
            rateLimiter.getBytesPerSecond(),
            MAX_TRASH_RATIO,
            DELETE_CHUNK_BYTES)) {
      options.setSstFileManager(fileManager);
    }
  }

  /** Blocks until the node's compaction rate allows {@code byteCount} more bytes. */
  void awaitWriteQuota(long byteCount) {
    long burstBytes = rateLimiter.getSingleBurstBytes();
    for (long remaining = byteCount; remaining > 0; remaining -= burstBytes) {
      rateLimiter.request(Math.min(remaining, burstBytes));
    }
  }

  @Override
  public void close() {
    scheduler.close();
    databaseOptions.close();
    rateLimiter.close();
    blockCache.close();
    appendOperator.close();
    keyspacePartitioner.close();
    filter.close();
  }
}
