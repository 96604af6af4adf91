package io.twofold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Settings;
import io.twofold.storage.CheckpointWriter.RecordType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a RocksDB database, and checkpoints that stay open through its compactions, with maps.
 * The property {@code seedCount} runs more seeds.
 */
class RocksDatabaseModelTest {
  private static final String NAME = "shard";
  private static final int STEP_COUNT = 120;
  private static final int KEY_COUNT = 40;

  /** Its keys ascend and its oldest ones expire, so its files rarely overlap. */
  private static final int ASCENDING_KEYSPACE = 2;

  private final List<Reader> readers = new ArrayList<>();
  private NavigableMap<String, String> expected = new TreeMap<>();
  private SplittableRandom random;
  private Database database;
  private int step;

  private record Reader(Checkpoint checkpoint, NavigableMap<String, String> expected) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void openCheckpointsMatchMaps(int seed, @TempDir Path directory) throws IOException {
    random = new SplittableRandom(seed);
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      database = engine.openDatabase(NAME);
      for (step = 0; step < STEP_COUNT; step++) {
        boolean isReplaced = random.nextInt(40) == 0;
        if (isReplaced) {
          expected = new TreeMap<>();
        }
        writeRecords(isReplaced ? database.beginReplacement(Long.MAX_VALUE) : beginUpdate());
        if (random.nextInt(40) == 0) {
          readers.clear();
          database.close();
          database = engine.openDatabase(NAME);
        }
        checkReaders(isReplaced || random.nextInt(15) == 0);
        if (random.nextInt(20) == 0) {
          database.reclaimSpace();
        }
      }
    }
  }

  private CheckpointWriter beginUpdate() throws IOException {
    List<KeyRange> ranges = new ArrayList<>();
    while (random.nextInt(3) == 0) {
      String from = random.nextBoolean() ? drawKey() : formatKey(ASCENDING_KEYSPACE, 0);
      String to = drawKey();
      if (from.compareTo(to) < 0) {
        ranges.add(createRange(from, to));
        expected.subMap(from, to).clear();
      }
    }
    return database.beginUpdate(ranges, readers.isEmpty());
  }

  /** Ends with a header, as a store does. */
  private void writeRecords(CheckpointWriter writer) throws IOException {
    TreeSet<String> keys = new TreeSet<>();
    IntStream.range(0, random.nextInt(KEY_COUNT)).forEach(_ -> keys.add(drawKey()));
    keys.add(formatKey(ASCENDING_KEYSPACE, KEY_COUNT + step));
    try (writer) {
      for (String key : keys) {
        writeRecord(writer, key);
        if (random.nextInt(15) == 0) {
          writer.finishFile();
        }
      }
      writer.put(new byte[] {(byte) KeyRange.RESERVED_KEYSPACE}, new byte[1]);
      writer.commit();
    }
  }

  private void writeRecord(CheckpointWriter writer, String key) throws IOException {
    String value = random.nextInt(10) == 0 ? "" : step + ";";
    switch (random.nextInt(5)) {
      case 0 -> {
        writer.write(RecordType.DELETE, ByteSlice.of(key.getBytes(UTF_8)), new ByteSlice());
        expected.remove(key);
      }
      case 1 -> {
        writer.put(key.getBytes(UTF_8), value.getBytes(UTF_8));
        expected.put(key, value);
      }
      default -> {
        writer.write(
            RecordType.APPEND,
            ByteSlice.of(key.getBytes(UTF_8)),
            ByteSlice.of(value.getBytes(UTF_8)));
        expected.merge(key, value, String::concat);
      }
    }
  }

  private void checkReaders(boolean keepsNewest) throws IOException {
    readers.add(new Reader(database.openCheckpoint(), new TreeMap<>(expected)));
    for (Reader reader : readers) {
      checkScan(reader, formatKey(0, 0), formatKey(9, 0), ScanOrder.ASCENDING);
      checkScan(reader, drawKey(), drawKey(), ScanOrder.values()[random.nextInt(2)]);
      for (int i = 0; i < 10; i++) {
        String key = drawKey();
        byte[] value = reader.checkpoint.getAll(List.of(key.getBytes(UTF_8))).getFirst();
        assertThat(value == null ? null : new String(value, UTF_8))
            .as("value of %s in step %d", key, step)
            .isEqualTo(reader.expected.get(key));
      }
    }
    if (!keepsNewest) {
      readers.removeLast().checkpoint.close();
    }
    if (!readers.isEmpty() && random.nextInt(8) == 0) {
      readers.remove(random.nextInt(readers.size())).checkpoint.close();
    }
  }

  private void checkScan(Reader reader, String from, String to, ScanOrder order)
      throws IOException {
    if (from.compareTo(to) > 0) {
      checkScan(reader, to, from, order);
      return;
    }
    Page page =
        reader.checkpoint.scan(createRange(from, to), order, Integer.MAX_VALUE, Integer.MAX_VALUE);
    List<Map.Entry<String, String>> entries =
        page.getEntries().stream()
            .map(
                entry ->
                    Map.entry(new String(entry.key(), UTF_8), new String(entry.value(), UTF_8)))
            .toList();
    assertThat(order == ScanOrder.ASCENDING ? entries : entries.reversed())
        .as("%s scan from %s to %s in step %d", order, from, to, step)
        .isEqualTo(List.copyOf(reader.expected.subMap(from, to).entrySet()));
  }

  private String drawKey() {
    int keyspace = random.nextInt(1, 4);
    return formatKey(
        keyspace, random.nextInt(KEY_COUNT) + (keyspace == ASCENDING_KEYSPACE ? step : 0));
  }

  private static String formatKey(int keyspace, int number) {
    return Integer.toString(keyspace * 10_000 + number + 100_000).substring(1);
  }

  private static KeyRange createRange(String from, String to) {
    return new KeyRange(from.getBytes(UTF_8), to.getBytes(UTF_8));
  }
}
