package io.twofold.experiments;

import io.twofold.experiments.CheckinRecords.Workload;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.Database;
import io.twofold.storage.Directories;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures what one replica spends on checkpoints, compaction and disk reads as its data grows,
 * with the keys and values of the check-in. Linux only. Arguments: workload, vehicles in the shard,
 * operations for each checkpoint, checkpoint count, seed and an empty directory.
 */
public final class CheckpointBenchmark {
  private static final int LIVE_TRANSIENT_COUNT = 100;
  private static final int READS_PER_CHECKPOINT = 1000;
  private static final int REPORT_COUNT = 4;

  private final Workload workload;
  private final SplittableRandom random;
  private final Database database;
  private final CheckinRecords records;
  private final SlabPool pool = new SlabPool(Runnable::run);

  /** Evicts the CPU's caches between reads, as a node's other work does. */
  private final long[] evictionBuffer = new long[256 << 10];

  private Memtable memtable = new Memtable(pool, 0);
  private final List<byte[]> highestKeys = new ArrayList<>(Collections.nCopies(256, new byte[0]));
  private Checkpoint checkpoint;
  private long operationCount;
  private long checkpointNanos;
  private final long[] readNanos = new long[2];

  private CheckpointBenchmark(Workload workload, int vehicleCount, long seed, Database database)
      throws IOException {
    this.workload = workload;
    this.random = new SplittableRandom(seed);
    this.database = database;
    this.records = new CheckinRecords(workload, vehicleCount, 20, random);
    this.checkpoint = database.openCheckpoint();
    database.setServesReads(true);
  }

  public static void main(String[] arguments) throws Exception {
    Settings settings =
        Settings.DEFAULTS.with("block_cache_memory", "32MiB").with("compaction_rate", "4GiB");
    try (StorageEngine engine = RocksStorageEngine.open(Path.of(arguments[5]), settings)) {
      CheckpointBenchmark benchmark =
          new CheckpointBenchmark(
              Workload.valueOf(arguments[0]),
              Integer.parseInt(arguments[1]),
              Long.parseLong(arguments[4]),
              engine.openDatabase("shard"));
      for (int i = 0; i < REPORT_COUNT; i++) {
        benchmark.runPeriod(
            Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]) / REPORT_COUNT);
      }
    }
  }

  private void runPeriod(int operationsPerCheckpoint, int checkpointCount) throws Exception {
    long startCompactionNanos = readCompactionNanos();
    long startBytes = readWrittenBytes();
    checkpointNanos = 0;
    Arrays.fill(readNanos, 0);
    for (int i = 0; i < checkpointCount; i++) {
      for (int j = 0; j < operationsPerCheckpoint; j++) {
        operationCount++;
        records.write(
            records.chooseVehicle(),
            (key, value) -> memtable.put(Key.of(key), value),
            (key, suffix) -> memtable.append(Key.of(key), suffix));
      }
      writeCheckpoint();
      awaitCompaction();
      measureReads();
    }
    double count = (double) operationsPerCheckpoint * checkpointCount;
    double readCount = (double) READS_PER_CHECKPOINT * checkpointCount;
    System.out.printf(
        "%s after %d: checkpoint %.2f us, compaction %.2f us, %.0f bytes; read %.1f us, body read %.1f us%n",
        workload,
        operationCount,
        checkpointNanos / 1e3 / count,
        (readCompactionNanos() - startCompactionNanos) / 1e3 / count,
        (readWrittenBytes() - startBytes) / count,
        readNanos[0] / 1e3 / readCount,
        readNanos[1] / 1e3 / readCount);
  }

  private void writeCheckpoint() throws IOException {
    for (int i = 0; i < LIVE_TRANSIENT_COUNT; i++) {
      memtable.put(createTransientKey(operationCount, i), records.createValue(40, 80));
    }
    checkpointNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
      memtable.writeTo(
          writer,
          highestKeys,
          MemoryPlan.createSimulated(Settings.DEFAULTS).getWindow(MemoryPool.CHECKPOINTS));
      writer.put(new byte[] {(byte) KeyRange.RESERVED_KEYSPACE}, new byte[300]);
      writer.commit();
    }
    Checkpoint previous = checkpoint;
    checkpoint = database.openCheckpoint();
    previous.close();
    checkpointNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int keyspace = 1; keyspace <= 3; keyspace++) {
      for (KeyValue last :
          checkpoint.scan(KeyRange.ofKeyspace(keyspace), ScanOrder.DESCENDING, 1, 1).getEntries()) {
        highestKeys.set(keyspace, last.key());
      }
    }
    memtable.release();
    memtable = new Memtable(pool, random.nextLong());
    for (int i = 0; i < LIVE_TRANSIENT_COUNT; i++) {
      memtable.delete(createTransientKey(operationCount, i));
    }
  }

  /** Reads what the next check-in of a vehicle would. Busy vehicles' small records are cached. */
  private void measureReads() throws IOException {
    for (int i = 0; i < READS_PER_CHECKPOINT; i++) {
      readNanos[0] += measureRead(records.createKey(1, random.nextInt(records.getVehicleCount())));
      if (workload == Workload.DOCUMENTS) {
        readNanos[1] += measureRead(records.createKey(2, records.chooseVehicle()));
      }
      if (i % 2 == 0) {
        Arrays.fill(evictionBuffer, i);
      }
    }
  }

  private long measureRead(byte[] key) throws IOException {
    long startNanos = System.nanoTime();
    checkpoint.getAll(List.of(key));
    return System.nanoTime() - startNanos;
  }

  private static Key createTransientKey(long checkpointNumber, int index) {
    return Key.of(
        new ByteWriter().writeByte(3).writeLong(checkpointNumber).writeInt(index).toByteArray());
  }

  /** Lets compaction keep up, as it does when a shard receives only its part of the load. */
  private static void awaitCompaction() throws IOException, InterruptedException {
    long nanos;
    do {
      nanos = readCompactionNanos();
      Thread.sleep(30);
    } while (readCompactionNanos() != nanos);
  }

  private static long readCompactionNanos() throws IOException {
    long nanos = 0;
    for (Path thread : Directories.list(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(thread.resolve("comm")).startsWith("rocksdb:")) {
          nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        }
      } catch (IOException _) {
        // A compiler thread has ended.
      }
    }
    return nanos;
  }

  static long readWrittenBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).substring(7));
  }
}
