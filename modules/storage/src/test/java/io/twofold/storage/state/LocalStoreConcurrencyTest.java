package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares a store with a map while real workers apply its batches, which the single-threaded
 * simulator cannot do.
 */
class LocalStoreConcurrencyTest {

  /** About half of them have a cold cache at each takeover, and appends in every keyspace. */
  private static final int ROUND_COUNT = 120;

  private static final int KEY_COUNT = 2_000;
  private static final int TRANSIENT_KEYSPACE = 3;
  private static final int APPENDED_KEYSPACE = 2;
  private static final WarmKeyspaces WARM_KEYSPACES =
      new WarmKeyspaces(List.of((byte) 1, (byte) 2), List.of((byte) 1, (byte) 2));
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with("memtable_memory", "256KiB").with("read_cache_memory", "64KiB");

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsMatchAMapDuringCheckpointsSnapshotsPromotionsAndRestarts(
      int seed, @TempDir Path directory) throws Exception {
    String clusterId = UUID.randomUUID().toString();
    SystemRuntime.Options options =
        new SystemRuntime.Options(
            clusterId, 0, "127.0.0.1", 0, directory, 1, new SimpleMeterRegistry(), SETTINGS);
    try (StorageEngine engine = RocksStorageEngine.open(directory.resolve("stores"), SETTINGS);
        SystemRuntime runtime = SystemRuntime.start(options, completion::completeExceptionally)) {
      EventLoop loop = runtime.loops().getFirst();
      Replica replica =
          new Replica(
              seed, loop, engine.openDatabase("shard"), new StorageResources(runtime, SETTINGS));
      loop.execute(replica::runIteration);
      completion.get(5, TimeUnit.MINUTES);
    } finally {
      SystemRuntime.deleteSyncMarkers(clusterId, SETTINGS);
    }
  }

  /** Writes in every loop iteration, and runs one asynchronous operation in each round. */
  private final class Replica {
    final SplittableRandom random;
    final EventLoop loop;
    final Database database;
    final StorageResources resources;
    final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
    NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    NavigableMap<byte[], byte[]> checkpointed = new TreeMap<>(expected);
    LocalStore store;
    @Nullable LeaderState leader;
    @Nullable StoreView view;
    NavigableMap<byte[], byte[]> expectedInView = new TreeMap<>(expected);
    int roundCount;
    boolean isRoundRunning;
    boolean isWarm = true;

    /** While a scan reads keyspaces 2 and 3, only keyspace 1 is written. */
    boolean isScanRunning;

    Replica(int seed, EventLoop loop, Database database, StorageResources resources) {
      this.random = new SplittableRandom(seed);
      this.loop = loop;
      this.database = database;
      this.resources = resources;
      this.store = openStore();
    }

    LocalStore openStore() {
      try {
        return new LocalStore(
            "shard", database, loop, resources, completion::completeExceptionally);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void runIteration() {
      if (store.canApply() || !isRoundRunning) {
        for (int count = random.nextInt(20); count > 0; count--) {
          writeBatch();
        }
      }
      // Every other store has a warm cache whenever it follows.
      store.pollWarmth(isWarm ? WARM_KEYSPACES : null);
      if (!isRoundRunning && roundCount++ == ROUND_COUNT) {
        store.stop();
        completion.complete(true);
        return;
      }
      if (!isRoundRunning) {
        startRound();
      }
      loop.execute(this::runIteration);
    }

    void writeBatch() {
      MutationBatch batch = new MutationBatch();
      for (int count = random.nextInt(1, 30); count > 0; count--) {
        byte[] key = drawKey(isScanRunning ? 1 : random.nextInt(1, 4));
        byte[] value = new byte[random.nextInt(500) == 0 ? 30_000 : random.nextInt(60)];
        random.nextBytes(value);
        writeMutation(key, value, batch);
      }
      if (leader == null) {
        store.apply(batch.encode());
        return;
      }
      proposals.add(leader.closeBatch());
      commitProposals(random.nextInt(5));
      if (random.nextInt(10) == 0) {
        byte[] key = drawKey(random.nextInt(1, 3));
        leader.get(key, value -> assertThat(value).isEqualTo(expected.get(key)));
        byte[] largeKey = drawKey(random.nextInt(1, 3));
        byte[] expectedValue = expected.get(largeKey);
        leader.getLarge(largeKey, value -> assertThat(value).isEqualTo(expectedValue));
      }
    }

    void writeMutation(byte[] key, byte[] value, MutationBatch batch) {
      ByteSlice keySlice = ByteSlice.of(key);
      int choice = random.nextInt(1000);
      if (choice == 0) {
        KeyRange range = new KeyRange(key, new byte[] {key[0], key[1], (byte) 0xFF, 0});
        expected.subMap(range.from(), range.to()).clear();
        batch.deleteRange(range);
        if (leader != null) {
          leader.deleteRange(range);
        }
      } else if (key[0] == TRANSIENT_KEYSPACE && choice < 500) {
        expected.remove(key);
        batch.deleteTransient(keySlice);
        if (leader != null) {
          leader.deleteTransient(keySlice);
        }
      } else if (key[0] == TRANSIENT_KEYSPACE) {
        expected.put(key, value);
        batch.putTransient(keySlice, ByteSlice.of(value));
        if (leader != null) {
          leader.putTransient(keySlice, ByteSlice.of(value));
        }
      } else if (choice < 200) {
        expected.remove(key);
        batch.delete(keySlice);
        if (leader != null) {
          leader.delete(keySlice);
        }
      } else if (choice < 500 && (key[0] == APPENDED_KEYSPACE || !isWarm)) {
        byte[] oldValue = expected.getOrDefault(key, new byte[0]);
        expected.put(key, new ByteWriter().writeRaw(oldValue).writeRaw(value).toByteArray());
        batch.append(keySlice, ByteSlice.of(value));
        if (leader != null) {
          leader.append(keySlice, ByteSlice.of(value));
        }
      } else {
        expected.put(key, value);
        batch.put(keySlice, ByteSlice.of(value));
        if (leader != null) {
          leader.put(keySlice, ByteSlice.of(value));
        }
      }
    }

    byte[] drawKey(int keyspace) {
      int number = random.nextInt(KEY_COUNT);
      return new byte[] {(byte) keyspace, (byte) (number >> 8), (byte) number};
    }

    void commitProposals(int remainingCount) {
      while (proposals.size() > remainingCount) {
        store.apply(proposals.remove());
        requireNonNull(leader).onBatchApplied();
      }
    }

    void startRound() {
      commitProposals(0);
      isRoundRunning = true;
      switch (random.nextInt(8)) {
        case 0 -> checkScan();
        case 1 -> checkView();
        case 2 -> installSnapshot();
        case 3 -> restartStore();
        case 4, 5 -> {
          if (leader == null) {
            leader = store.beginLeadership();
            for (int count = 0; isWarm && count < KEY_COUNT; count++) {
              byte[] key = drawKey(random.nextInt(1, 3));
              leader.get(key, value -> assertThat(value).isEqualTo(expected.get(key)));
            }
          } else {
            endLeadership();
          }
          checkScan();
        }
        default -> writeCheckpoint(this::finishRound);
      }
    }

    void finishRound() {
      isRoundRunning = false;
      isScanRunning = false;
    }

    void endLeadership() {
      commitProposals(0);
      store.endLeadership();
      leader = null;
    }

    void checkScan() {
      isScanRunning = true;
      KeyRange range = new KeyRange(new byte[] {2}, KeyRange.USER_KEYS.to());
      store.scan(
          range,
          ScanOrder.ASCENDING,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          page -> {
            checkPage(page, expected.tailMap(range.from()));
            finishRound();
          });
    }

    /** Reads a view after a checkpoint has retired its memtables. It may stay for later rounds. */
    void checkView() {
      if (view == null) {
        view = store.openView();
        expectedInView = new TreeMap<>(expected);
      }
      writeCheckpoint(
          () ->
              requireNonNull(view)
                  .scan(
                      KeyRange.USER_KEYS,
                      ScanOrder.ASCENDING,
                      Integer.MAX_VALUE,
                      Integer.MAX_VALUE,
                      page -> {
                        checkPage(page, expectedInView);
                        if (random.nextBoolean()) {
                          closeView();
                        }
                        finishRound();
                      },
                      () -> fail("the store stopped during the scan")));
    }

    void closeView() {
      if (view != null) {
        view.close();
        view = null;
      }
    }

    void checkPage(Page page, Map<byte[], byte[]> entries) {
      assertThat(page.getEntries().size()).isEqualTo(entries.size());
      page.getEntries()
          .forEach(entry -> assertThat(entry.value()).isEqualTo(entries.get(entry.key())));
    }

    void writeCheckpoint(Runnable onDurable) {
      checkpointed = new TreeMap<>(expected);
      store.writeCheckpoint(new byte[1], onDurable);
    }

    /** Replaces the state with the store's own checkpoint, while batches keep arriving. */
    void installSnapshot() {
      endLeadership();
      writeCheckpoint(
          () -> copyChunk(store.openSnapshot(), store.installSnapshot(Long.MAX_VALUE), true));
    }

    void copyChunk(SnapshotReader reader, SnapshotInstaller installer, boolean isFirst) {
      reader.readChunk(
          chunk -> {
            if (chunk != null) {
              installer.writeChunk(
                  chunk,
                  () -> {
                    // Without a response the reader sends entries.
                    if (isFirst && random.nextBoolean()) {
                      reader.setResponse(installer.getResponse());
                    }
                    copyChunk(reader, installer, false);
                  });
              return;
            }
            reader.close();
            installer.finish(
                new byte[1],
                this::checkRollback,
                () -> completion.completeExceptionally(new IOException("the disk is full")));
          });
    }

    void restartStore() {
      endLeadership();
      closeView();
      store.stop();
      isWarm = !isWarm;
      store = openStore();
      checkRollback();
    }

    void checkRollback() {
      expected = new TreeMap<>(checkpointed);
      checkScan();
    }
  }
}
