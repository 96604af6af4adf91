package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.ReadResult;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.storage.KeyRange;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the store with a {@link TreeMap} under random writes and reads, which race with
 * applying, checkpoints, restarts and snapshot installations.
 */
class ReplicatedStoreModelTest {
  private static final Settings SETTINGS = Settings.DEFAULTS.with("read_cache_memory", "1KiB");
  private static final int STEP_COUNT = 1500;
  private static final int[] KEYSPACES = {0, 1, 0x80, 0xFE};
  private static final int TRANSIENT_KEYSPACE = 2;
  private static final byte[] KEY_BYTES = {0, 1, (byte) 0xFF};

  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<byte[], Long> cacheHints = new TreeMap<>(Arrays::compareUnsigned);
  private SplittableRandom random;
  private SimulatedWorld world;
  private ScriptedReplica replica;
  private int pendingGetCount;
  private boolean defersWrites;
  private boolean copiesFiles;

  /** The model without the writes since the log had {@link #proposedLogLength} entries. */
  private Map<byte[], byte[]> proposedModel = Map.of();

  private int proposedLogLength;
  private int lostBatchCount;
  private long receivedFileBytes;
  private ShardView view;
  private List<Entry> expectedViewEntries;

  @ParameterizedTest
  @CsvSource({
    "MEMORY, 40, false, false",
    "ROCKSDB, 2, false, false",
    "MEMORY, 20, true, false",
    "MEMORY, 20, true, true",
    "ROCKSDB, 2, true, true"
  })
  void storeMatchesSortedMap(
      EngineKind kind,
      int seedCount,
      boolean defersWrites,
      boolean copiesFiles,
      @TempDir Path directory)
      throws IOException {
    this.defersWrites = defersWrites;
    this.copiesFiles = copiesFiles;
    for (int seed = 0; seed < seedCount; seed++) {
      try (StorageEngine engine = kind.open(directory.resolve("seed-" + seed))) {
        runSeed(seed, engine);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(receivedFileBytes > 0).isEqualTo(copiesFiles);
    if (defersWrites && kind == EngineKind.MEMORY) {
      assertThat(lostBatchCount).isPositive();
    }
  }

  /** The random writes append in every keyspace, where a hint is then ignored. */
  @Test
  void overwriteReplacesAnEarlierWriteOfItsBatch(@TempDir Path directory) throws IOException {
    try (StorageEngine engine = EngineKind.MEMORY.open(directory)) {
      replica = new ScriptedReplica(new SimulatedWorld(1), 0, engine, SETTINGS);
      ReplicatedStore store = replica.getStore();
      ByteSlice key = ByteSlice.of(new byte[] {1, 1});
      ByteWriter output = new ByteWriter();

      replica.run(
          () -> {
            store.put(key, ByteSlice.of(new byte[] {1}));
            store.readFromMemory(key, output);
            store.put(key, ByteSlice.of(new byte[] {2}));
            store.overwrite(key, ByteSlice.of(new byte[] {3}), store.getCacheHint());
            store.readFromMemory(key, output);
          });

      assertThat(output.toByteArray()).containsExactly(1, 3);
    }
  }

  private void runSeed(int seed, StorageEngine engine) {
    model.clear();
    cacheHints.clear();
    view = null;
    random = new SplittableRandom(seed);
    world = new SimulatedWorld(seed);
    if (seed % 2 == 1) {
      world.setLimits(InternalLimit::smallValue);
    }
    replica = new ScriptedReplica(world, 0, engine, SETTINGS);
    proposedLogLength = -1;
    if (defersWrites) {
      replica.deferWrites();
    }
    replica.checkpointAll();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }
    awaitGets();
    assertThat(describe(replica.scanAll())).isEqualTo(describe(scanModel(KeyRange.USER_KEYS)));
    assertThat(world.getCounter("twofold.storage.disk.reads")).isPositive();
    assertThat(world.getCounter("twofold.storage.filters.built")).isPositive();
    receivedFileBytes += world.getCounter("twofold.storage.received.file.bytes");
    if (view != null) {
      replica.run(view::close);
    }
    replica.startCheckpoint();
    assertThat(replica.closeAndCountLeakedBytes()).isZero();
  }

  private void runStep() {
    int choice = random.nextInt(200);
    if (choice < 70) {
      replica.run(this::writeBatch);
    } else if (choice < 110) {
      replica.run(() -> IntStream.range(0, 4).forEach(_ -> startGet()));
    } else if (choice < 175) {
      replica.applyNext();
    } else if (choice < 185) {
      world.runFor(random.nextInt(4));
    } else if (choice < 187) {
      checkAndReplaceView();
    } else if (choice < 191) {
      checkScan();
    } else if (choice < 198) {
      replica.startCheckpoint();
    } else if (choice < 199) {
      pendingGetCount = 0;
      view = null;
      discardDeferredWrites();
      replica.restart();
      cacheHints.clear();
    } else {
      awaitGets();
      if (copiesFiles) {
        replica.copyFilesFrom(replica);
      } else {
        replica.copyFrom(replica);
      }
      cacheHints.clear();
    }
  }

  private void writeBatch() {
    if (defersWrites && proposedLogLength != replica.getLogLength()) {
      proposedLogLength = replica.getLogLength();
      proposedModel = new TreeMap<>(model);
    }
    IntStream.range(0, random.nextInt(1, 8)).forEach(_ -> writeRandomly());
  }

  /** A crash loses exactly the writes that no entry holds. */
  private void discardDeferredWrites() {
    if (proposedLogLength == replica.getLogLength()) {
      model.clear();
      model.putAll(proposedModel);
      lostBatchCount++;
    }
  }

  private void writeRandomly() {
    ReplicatedStore store = replica.getStore();
    if (random.nextInt(500) == 0) {
      store.excludeFromCache((byte) KEYSPACES[1]);
    }
    byte[] key = createKey();
    byte[] transientKey = createKey(TRANSIENT_KEYSPACE, 2);
    byte[] value = createValue();
    int choice = random.nextInt(200);
    if (choice < 30) {
      long cacheHint = cacheHints.getOrDefault(key, 0L);
      store.overwrite(ByteSlice.of(key), ByteSlice.of(value), cacheHint);
      model.put(key, value);
    } else if (choice < 60) {
      store.put(key, value);
      model.put(key, value);
    } else if (choice < 120) {
      store.append(key, value);
      model.merge(
          key, value, (old, _) -> new ByteWriter().writeRaw(old).writeRaw(value).toByteArray());
    } else if (choice < 140) {
      store.delete(key);
      model.remove(key);
    } else if (choice < 168) {
      store.putTransient(transientKey, value);
      model.put(transientKey, value);
    } else if (choice < 199) {
      store.deleteTransient(transientKey);
      model.remove(transientKey);
    } else {
      KeyRange range = new KeyRange(key, createKey());
      store.deleteRange(range.from(), range.to());
      model.keySet().removeIf(range::contains);
    }
  }

  private void startGet() {
    byte[] key = createKey();
    if (random.nextBoolean()) {
      checkReadFromMemory(key);
    }
    pendingGetCount++;
    replica
        .getStore()
        .get(
            key,
            value -> {
              pendingGetCount--;
              assertThat(value).as("value of %s", new ByteKey(key)).isEqualTo(model.get(key));
            });
  }

  private void checkReadFromMemory(byte[] key) {
    byte[] paddedKey = new ByteWriter().writeByte(7).writeRaw(key).writeByte(7).toByteArray();
    ByteWriter output = new ByteWriter().writeByte(7);
    ReadResult readResult =
        replica.getStore().readFromMemory(new ByteSlice().wrap(paddedKey, 1, key.length), output);
    cacheHints.put(key, replica.getStore().getCacheHint());
    if (readResult != ReadResult.UNKNOWN) {
      assertThat(readResult == ReadResult.PRESENT).isEqualTo(model.containsKey(key));
    }
    byte[] expected = readResult == ReadResult.PRESENT ? model.get(key) : new byte[0];
    assertThat(output.toByteArray())
        .isEqualTo(new ByteWriter().writeByte(7).writeRaw(expected).toByteArray());
  }

  private void awaitGets() {
    world.runUntil("all gets have returned", 1000, () -> pendingGetCount == 0);
  }

  private void checkScan() {
    KeyRange range = new KeyRange(createKey(), createKey());
    int maxCount = random.nextInt(1, 60);
    int maxBytes = random.nextInt(3000);
    List<List<Entry>> pages = new ArrayList<>();
    boolean isReverse = random.nextBoolean();
    ReplicatedStore store = replica.getStore();
    replica.run(
        isReverse
            ? () -> store.scanReverse(range.from(), range.to(), maxCount, maxBytes, pages::add)
            : () -> store.scan(range.from(), range.to(), maxCount, maxBytes, pages::add));
    replica.applyAll();
    world.runUntil("the scan has returned", 10_000, () -> !pages.isEmpty());

    List<Entry> expected = new ArrayList<>();
    long byteCount = 0;
    for (Entry entry : isReverse ? scanModel(range).reversed() : scanModel(range)) {
      if (expected.size() < maxCount && byteCount <= maxBytes) {
        expected.add(entry);
        byteCount += entry.key().length + entry.value().length;
      }
    }
    assertThat(describe(pages.getFirst())).isEqualTo(describe(expected));
  }

  private void checkAndReplaceView() {
    if (view != null) {
      KeyRange keys = KeyRange.USER_KEYS;
      ShardView.Page page =
          replica.await(
              callback -> view.scan(keys.from(), keys.to(), 1 << 30, callback, Assertions::fail));
      assertThat(describe(page.entries())).isEqualTo(describe(expectedViewEntries));
      replica.run(view::close);
    }
    replica.applyAll();
    replica.run(() -> view = replica.getStore().openView());
    expectedViewEntries = scanModel(KeyRange.USER_KEYS);
  }

  private List<Entry> scanModel(KeyRange range) {
    return model.entrySet().stream()
        .filter(entry -> range.contains(entry.getKey()))
        .map(entry -> new Entry(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static List<String> describe(List<Entry> entries) {
    return entries.stream()
        .map(entry -> new ByteKey(entry.key()) + "=" + Arrays.hashCode(entry.value()))
        .toList();
  }

  private byte[] createKey() {
    return createKey(KEYSPACES[random.nextInt(KEYSPACES.length)], 6);
  }

  /** Returns a key from a small set in which many keys are prefixes of others. */
  private byte[] createKey(int keyspace, int maxSuffixLength) {
    byte[] key = new byte[1 + random.nextInt(maxSuffixLength + 1)];
    key[0] = (byte) keyspace;
    for (int i = Math.max(1, key.length - 2); i < key.length; i++) {
      key[i] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private byte[] createValue() {
    byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 100_000 : 40)];
    random.nextBytes(value);
    return value;
  }
}
