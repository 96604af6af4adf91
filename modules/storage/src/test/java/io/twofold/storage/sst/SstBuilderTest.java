package io.twofold.storage.sst;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Settings;
import io.twofold.storage.CheckpointWriter.RecordType;
import io.twofold.storage.RocksStorageEngine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

/** RocksDB is the reference for the format. */
class SstBuilderTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 9, 9", "30000, 12, 20", "3000, 3000, 300", "60, 20, 200000"})
  void rocksDbFindsEveryRecordAndFiltersAbsentKeys(int count, int maxKeyBytes, int maxValueBytes)
      throws IOException, RocksDBException {
    NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
    while (records.size() < count) {
      records.put(
          createBytes(1 + random.nextInt(maxKeyBytes)), createBytes(random.nextInt(maxValueBytes)));
    }
    RocksStorageEngine.open(directory, Settings.DEFAULTS).close(); // Loads the native library.

    try (Statistics statistics = new Statistics();
        BloomFilter filter = new BloomFilter();
        Options options = new Options().setCreateIfMissing(true).setStatistics(statistics);
        RocksDB database =
            RocksDB.open(
                options.setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter)),
                directory.resolve("database").toString());
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
      database.ingestExternalFile(List.of(writeFile(records).toString()), ingestOptions);
      database.verifyChecksum();

      try (RocksIterator iterator = database.newIterator()) {
        iterator.seekToLast();
        for (Map.Entry<byte[], byte[]> record : records.descendingMap().entrySet()) {
          assertThat(iterator.key()).isEqualTo(record.getKey());
          assertThat(database.get(record.getKey())).isEqualTo(record.getValue());
          iterator.prev();
        }
        assertThat(iterator.isValid()).isFalse();
      }
      for (byte[] key : records.keySet()) {
        assertThat(database.get(Arrays.copyOf(key, maxKeyBytes + 1))).isNull();
      }
      assertThat(statistics.getTickerCount(TickerType.BLOOM_FILTER_USEFUL))
          .isGreaterThanOrEqualTo((count - 1) * 95 / 100);
    }
  }

  @Test
  void scanOfASmallRecordReadsNoLargeNeighbor() throws IOException, RocksDBException {
    NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
    records.put(new byte[] {1}, createBytes(1 << 20));
    records.put(new byte[] {2}, createBytes(10));
    records.put(new byte[] {3}, createBytes(1 << 20));
    RocksStorageEngine.open(directory, Settings.DEFAULTS).close(); // Loads the native library.

    try (Statistics statistics = new Statistics();
        Options options = new Options().setCreateIfMissing(true).setStatistics(statistics);
        RocksDB database = RocksDB.open(options, directory.resolve("database").toString());
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions();
        Slice upperBound = new Slice(new byte[] {2, 0});
        ReadOptions readOptions = new ReadOptions().setIterateUpperBound(upperBound)) {
      database.ingestExternalFile(List.of(writeFile(records).toString()), ingestOptions);
      statistics.reset();
      try (RocksIterator iterator = database.newIterator(readOptions)) {
        iterator.seek(new byte[] {2});
        assertThat(iterator.key()).containsExactly(2);
        iterator.next();
        assertThat(iterator.isValid()).isFalse();
      }

      assertThat(statistics.getTickerCount(TickerType.BLOCK_CACHE_DATA_MISS)).isOne();
      assertThat(statistics.getTickerCount(TickerType.BLOCK_CACHE_DATA_BYTES_INSERT))
          .isLessThan(1 << 10);
    }
  }

  @Test
  void valueOfALargestTransactionIsNotBuffered() throws IOException {
    List<Integer> bufferSizes = new ArrayList<>();
    try (SstBuilder builder = new SstBuilder((bytes, _) -> bufferSizes.add(bytes.length))) {
      builder.add(RecordType.PUT, ByteSlice.of(new byte[] {1}), ByteSlice.of(new byte[32 << 20]));
      builder.finish();
    }

    assertThat(Collections.max(bufferSizes)).isLessThan(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "bb", "ba"})
  void keyThatDoesNotAscendIsRefused(String key) throws IOException {
    try (SstBuilder builder = new SstBuilder((_, _) -> {})) {
      builder.add(RecordType.PUT, ByteSlice.of("bb".getBytes(UTF_8)), new ByteSlice());

      ByteSlice keyBytes = ByteSlice.of(key.getBytes(UTF_8));
      assertThatThrownBy(() -> builder.add(RecordType.PUT, keyBytes, new ByteSlice()))
          .hasMessageContaining("ascend");
    }
  }

  private Path writeFile(NavigableMap<byte[], byte[]> records) throws IOException {
    Path file = directory.resolve("records.sst");
    try (OutputStream output = Files.newOutputStream(file);
        SstBuilder builder = new SstBuilder((bytes, length) -> output.write(bytes, 0, length))) {
      for (Map.Entry<byte[], byte[]> record : records.entrySet()) {
        builder.add(RecordType.PUT, ByteSlice.of(record.getKey()), ByteSlice.of(record.getValue()));
      }
      builder.finish();
    }
    return file;
  }

  /** Returns bytes that are either random or repetitive. */
  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    if (random.nextBoolean()) {
      Arrays.fill(bytes, 0, random.nextInt(length + 1), (byte) random.nextInt(-1, 2));
    }
    return bytes;
  }
}
