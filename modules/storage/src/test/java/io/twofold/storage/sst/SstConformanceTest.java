package io.twofold.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Settings;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.CheckpointWriter.RecordType;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;
import org.rocksdb.TableProperties;

/**
 * Reads files of extreme records with a node's RocksDB options, so that it fails if a new RocksDB
 * reads them differently. The property {@code seedCount} runs more seeds.
 */
class SstConformanceTest {
  private static final String NAME = "shard";
  private static final byte[] EDGE_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFE, (byte) 0xFF};
  private static final KeyRange ALL_KEYS = KeyRange.ofKeyspace(1);

  @TempDir Path directory;
  private SplittableRandom random = new SplittableRandom(1);

  /** Keys are a common prefix and up to eight {@link #EDGE_BYTES}. */
  record Workload(int seed, int keyCount, int prefixBytes, int maxValueBytes) {}

  private record Write(RecordType type, byte[] key, byte[] value) {}

  static Stream<Workload> listWorkloads() {
    return Stream.iterate(0, seed -> seed + 1)
        .limit(Integer.getInteger("seedCount", 1))
        .flatMap(
            seed ->
                Stream.of(
                    new Workload(seed, 1, 0, 0),
                    new Workload(seed, 20_000, 0, 8),
                    new Workload(seed, 1_000, 5_000, 300),
                    new Workload(seed, 8, 1_000_000, 8),
                    new Workload(seed, 150, 0, 200_000),
                    new Workload(seed, 3, 0, 8 << 20)));
  }

  @ParameterizedTest
  @MethodSource("listWorkloads")
  void readsMatchAMapAfterIngestionReopeningAndCompaction(Workload workload) throws IOException {
    random = new SplittableRandom(workload.seed);
    List<byte[]> keys = createKeys(workload);
    NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase(NAME);
      ingestWrites(database, createWrites(keys, workload), expected);
      try (Checkpoint first = database.openCheckpoint()) {
        NavigableMap<byte[], byte[]> expectedInFirst = new TreeMap<>(expected);
        ingestWrites(database, createWrites(keys, workload), expected);
        ingestWrites(database, createWrites(keys, workload), expected);
        checkReads(first, keys, expectedInFirst);
      }
    }
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase(NAME);
      try (Checkpoint reopened = database.openCheckpoint()) {
        checkReads(reopened, keys, expected);
      }
      database.reclaimSpace();
      try (Checkpoint compacted = database.openCheckpoint()) {
        checkReads(compacted, keys, expected);
      }
    }
  }

  @Test
  void streamedValuesAreReadBetweenBufferedOnes() throws IOException {
    int[] valueSizes = {(16 << 20) + 1, 10, 17 << 20, (17 << 20) + 777, 100_000, 10};
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < valueSizes.length; i++) {
      byte[] value = new byte[valueSizes[i]];
      random.nextBytes(value);
      writes.add(new Write(RecordType.PUT, new byte[] {1, 7, (byte) i}, value));
    }
    NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase(NAME);
      ingestWrites(database, writes, expected);

      try (Checkpoint checkpoint = database.openCheckpoint()) {
        checkReads(checkpoint, List.copyOf(expected.keySet()), expected);
      }
    }
  }

  @Test
  void countsEqualThoseOfRocksDbsWriter() throws IOException, RocksDBException {
    RocksStorageEngine.open(directory, Settings.DEFAULTS).close(); // Loads the native library.
    Workload workload = new Workload(1, 20_000, 10, 100);
    Path actualFile = directory.resolve("actual.sst");
    Path expectedFile = directory.resolve("expected.sst");
    try (Options options = new Options();
        EnvOptions fileOptions = new EnvOptions();
        SstFileWriter reference = new SstFileWriter(fileOptions, options);
        OutputStream output = Files.newOutputStream(actualFile);
        SstBuilder builder = new SstBuilder((bytes, length) -> output.write(bytes, 0, length))) {
      reference.open(expectedFile.toString());
      for (Write write : createWrites(createKeys(workload), workload)) {
        builder.add(write.type, createSlice(write.key), createSlice(write.value));
        switch (write.type) {
          case PUT -> reference.put(write.key, write.value);
          case APPEND -> reference.merge(write.key, write.value);
          case DELETE -> reference.delete(write.key);
        }
      }
      builder.finish();
      reference.finish();

      assertThat(readCounts(actualFile, options)).isEqualTo(readCounts(expectedFile, options));
    }
  }

  private static List<Long> readCounts(Path file, Options options) throws RocksDBException {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
      TableProperties properties = reader.getTableProperties();
      return List.of(
          properties.getNumEntries(),
          properties.getNumDeletions(),
          properties.getNumMergeOperands(),
          properties.getNumRangeDeletions(),
          properties.getRawKeySize(),
          properties.getRawValueSize(),
          properties.getColumnFamilyId());
    }
  }

  private List<byte[]> createKeys(Workload workload) {
    byte[] prefix = new byte[workload.prefixBytes];
    Arrays.fill(prefix, (byte) 0xFF);
    TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    while (keys.size() < workload.keyCount) {
      ByteWriter key = new ByteWriter().writeByte(1).writeRaw(prefix);
      for (int count = random.nextInt(9); count > 0; count--) {
        key.writeByte(EDGE_BYTES[random.nextInt(EDGE_BYTES.length)]);
      }
      keys.add(key.toByteArray());
    }
    return List.copyOf(keys);
  }

  /** Writes the first key and about three quarters of the others. */
  private List<Write> createWrites(List<byte[]> keys, Workload workload) {
    List<Write> writes = new ArrayList<>();
    for (byte[] key : keys) {
      if (writes.isEmpty() || random.nextInt(4) > 0) {
        RecordType type = RecordType.values()[random.nextInt(RecordType.values().length)];
        boolean isEmpty = type == RecordType.DELETE || random.nextInt(8) == 0;
        byte[] value = new byte[isEmpty ? 0 : random.nextInt(workload.maxValueBytes + 1)];
        if (random.nextBoolean()) {
          random.nextBytes(value);
        }
        writes.add(new Write(type, key, value));
      }
    }
    return writes;
  }

  private static void ingestWrites(
      Database database, List<Write> writes, Map<byte[], byte[]> expected) throws IOException {
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      for (Write write : writes) {
        writer.write(write.type, createSlice(write.key), createSlice(write.value));
        switch (write.type) {
          case PUT -> expected.put(write.key, write.value);
          case APPEND -> expected.merge(write.key, write.value, SstConformanceTest::concatenate);
          case DELETE -> expected.remove(write.key);
        }
      }
      writer.commit();
    }
  }

  /** Reads every key by itself, and seeks to some in both directions. */
  private void checkReads(
      Checkpoint checkpoint, List<byte[]> keys, NavigableMap<byte[], byte[]> expected)
      throws IOException {
    List<byte[]> values = checkpoint.getAll(keys);
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      assertThat(Arrays.equals(values.get(i), expected.get(key))).as("value %d", i).isTrue();
      if (random.nextInt(keys.size()) < 200) {
        checkScan(checkpoint, new KeyRange(key, ALL_KEYS.to()), ScanOrder.ASCENDING, 2, expected);
        checkScan(
            checkpoint, new KeyRange(ALL_KEYS.from(), key), ScanOrder.DESCENDING, 2, expected);
      }
    }
    for (ScanOrder order : ScanOrder.values()) {
      checkScan(checkpoint, ALL_KEYS, order, Integer.MAX_VALUE, expected);
    }
  }

  private static void checkScan(
      Checkpoint checkpoint,
      KeyRange range,
      ScanOrder order,
      int maxCount,
      NavigableMap<byte[], byte[]> expected)
      throws IOException {
    NavigableMap<byte[], byte[]> inRange = expected.subMap(range.from(), true, range.to(), false);
    List<byte[]> expectedBytes = new ArrayList<>();
    for (var entry : (order == ScanOrder.ASCENDING ? inRange : inRange.reversed()).entrySet()) {
      if (expectedBytes.size() / 2 == maxCount) {
        break;
      }
      expectedBytes.addAll(List.of(entry.getKey(), entry.getValue()));
    }
    List<byte[]> actualBytes = new ArrayList<>();
    for (KeyValue entry : checkpoint.scan(range, order, maxCount, Integer.MAX_VALUE).getEntries()) {
      actualBytes.addAll(List.of(entry.key(), entry.value()));
    }
    assertThat(Arrays.deepEquals(actualBytes.toArray(), expectedBytes.toArray()))
        .as("%s scan of up to %d entries", order, maxCount)
        .isTrue();
  }

  /** Returns a slice with a nonzero offset. */
  private static ByteSlice createSlice(byte[] bytes) {
    return new ByteSlice().wrap(concatenate(EDGE_BYTES, bytes), EDGE_BYTES.length, bytes.length);
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    return new ByteWriter().writeRaw(first).writeRaw(second).toByteArray();
  }
}
