package io.twofold.experiments;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.Database;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.MutationBatch;
import io.twofold.storage.state.StorageResources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures the time that a row node spends on the three mutations of a row update, for 16 replicas
 * whose memtables exceed the CPU caches.
 */
public final class ApplyBenchmark {
  private static final int SHARD_COUNT = 16;
  private static final int ROWS_PER_SHARD = 250_000;
  private static final int UPDATES_PER_BATCH = 16;
  private static final int BATCH_COUNT = 200_000;

  private ApplyBenchmark() {}

  public static void main(String[] arguments) {
    new SimulatedWorld(1).addNode(0, runtime -> run(runtime));
  }

  private static void run(NodeRuntime runtime) {
    StorageResources resources = new StorageResources(runtime, Settings.DEFAULTS);
    List<LocalStore> stores = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      try {
        Database database = new MemoryStorageEngine().openDatabase("row");
        stores.add(
            new LocalStore("row", database, runtime.loops().getFirst(), resources, runtime::halt));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    List<byte[]> batches = createBatches();
    for (int round = 0; round < 4; round++) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < BATCH_COUNT; i++) {
        LocalStore store = stores.get(i % SHARD_COUNT);
        store.apply(batches.get(i));
      }
      long nanos = (System.nanoTime() - startNanos) / BATCH_COUNT / UPDATES_PER_BATCH;
      System.out.println("round " + round + ": " + nanos + " ns for each update");
    }
  }

  private static List<byte[]> createBatches() {
    SplittableRandom random = new SplittableRandom(1);
    MutationBatch batch = new MutationBatch();
    List<byte[]> batches = new ArrayList<>();
    for (int i = 0; i < BATCH_COUNT; i++) {
      for (int j = 0; j < UPDATES_PER_BATCH; j++) {
        long attempt = (long) i / SHARD_COUNT * UPDATES_PER_BATCH + j;
        int row =
            random.nextBoolean()
                ? 33 * random.nextInt(ROWS_PER_SHARD / 33)
                : random.nextInt(ROWS_PER_SHARD);
        batch.putTransient(createKey(2, attempt), ByteSlice.of(new byte[45]));
        batch.deleteTransient(createKey(2, attempt - 5 * UPDATES_PER_BATCH));
        batch.put(createKey(1, row), ByteSlice.of(new byte[25]));
      }
      batches.add(batch.encode());
      batch.clear();
    }
    return batches;
  }

  private static ByteSlice createKey(int keyspace, long number) {
    return new ByteSlice().wrap(new ByteWriter(9).writeByte(keyspace).writeLong(number));
  }
}
