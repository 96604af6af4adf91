package io.twofold.storage;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/**
 * Adjacent small files of one keyspace and level. Each checkpoint of ascending keys adds one that
 * overlaps no other, so no universal compaction would ever merge them (journal/stored-bytes.md).
 */
record SmallFiles(int level, List<String> names) {
  private static final long MAX_FILE_BYTES = RocksOptions.TARGET_FILE_BYTES / 4;
  private static final int MIN_FILE_COUNT = 8;

  /** These bound the free space, the open files and the time of one merge. */
  private static final long MAX_TOTAL_BYTES = 4 * RocksOptions.TARGET_FILE_BYTES;

  private static final int MAX_FILE_COUNT = 512;

  static List<SmallFiles> listGroups(RocksDB rocksDb) {
    List<SmallFiles> groups = new ArrayList<>();
    for (LevelMetaData level : rocksDb.getColumnFamilyMetaData().levels()) {
      List<String> names = new ArrayList<>();
      long totalBytes = 0;
      int keyspace = -1;
      for (SstFileMetaData file : level.level() == 0 ? List.<SstFileMetaData>of() : level.files()) {
        boolean isSmall = file.size() < MAX_FILE_BYTES && !file.beingCompacted();
        if (!isSmall
            || getKeyspace(file) != keyspace
            || totalBytes >= MAX_TOTAL_BYTES
            || names.size() == MAX_FILE_COUNT) {
          names = new ArrayList<>();
          totalBytes = 0;
          keyspace = getKeyspace(file);
          groups.add(new SmallFiles(level.level(), names));
        }
        if (isSmall) {
          names.add(file.fileName());
          totalBytes += file.size();
        }
      }
    }
    return groups.stream().filter(group -> group.names.size() >= MIN_FILE_COUNT).toList();
  }

  /** A file that begins with a deleted range may have an empty smallest key. */
  private static int getKeyspace(SstFileMetaData file) {
    return file.smallestKey().length == 0 ? 0 : Byte.toUnsignedInt(file.smallestKey()[0]);
  }
}
