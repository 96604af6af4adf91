package io.twofold.storage;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Settings;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import io.twofold.storage.memory.Slice;
import io.twofold.storage.memory.TransientTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Measures the CPU time and disk writes that one replica spends on storage, compaction included.
 * Linux only. Arguments: workload, method, checkpoint count, seed and an empty directory.
 */
public final class CheckpointBenchmark {
  private static final int OPERATIONS_PER_CHECKPOINT = 50_000;
  private static final int LIVE_TRANSIENT_COUNT = 100;
  private static final int ROW_COUNT = 250_000;
  private static final int DOCUMENT_COUNT = 62_500;

  private enum Workload {
    ROWS,
    OUTCOMES,
    APPENDS,
    /** The appends, each stored as a put of the whole document. */
    REWRITES
  }

  private enum Method {
    INGESTION,
    WRITE_BATCH
  }

  private interface Sink {
    void put(byte[] key, byte[] value);

    void append(byte[] key, byte[] suffix);

    void replaceTransient(byte[] oldKey, byte[] key, byte[] value);

    void writeCheckpoint() throws IOException;
  }

  private final SplittableRandom random;
  private final byte[][] documents = new byte[DOCUMENT_COUNT][0];
  private long operationCount;

  private CheckpointBenchmark(long seed) {
    random = new SplittableRandom(seed);
  }

  public static void main(String[] arguments) throws Exception {
    Workload workload = Workload.valueOf(arguments[0]);
    Method method = Method.valueOf(arguments[1]);
    CheckpointBenchmark benchmark = new CheckpointBenchmark(Long.parseLong(arguments[3]));
    Path directory = Path.of(arguments[4]);
    StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS);
    Sink sink =
        method == Method.INGESTION
            ? new IngestionSink(engine.openDatabase("shard"))
            : new WriteBatchSink(directory);
    long startCpuNanos = readCpuNanos();
    long startBytes = readWrittenBytes();
    for (int remaining = Integer.parseInt(arguments[2]); remaining > 0; remaining--) {
      for (int i = 0; i < OPERATIONS_PER_CHECKPOINT; i++) {
        benchmark.runOperation(workload, sink);
      }
      sink.writeCheckpoint();
    }
    awaitCompaction();
    System.out.printf(
        "%s %s: %.2f us of CPU and %d bytes written for each operation%n",
        workload,
        method,
        (readCpuNanos() - startCpuNanos) / 1e3 / benchmark.operationCount,
        (readWrittenBytes() - startBytes) / benchmark.operationCount);
    engine.close();
  }

  private void runOperation(Workload workload, Sink sink) {
    byte[] transientValue = createValue(workload == Workload.ROWS ? 45 : 150);
    operationCount++;
    sink.replaceTransient(
        createKey(0, operationCount),
        createKey(0, operationCount + LIVE_TRANSIENT_COUNT),
        transientValue);
    int document = pickSkewed(DOCUMENT_COUNT);
    switch (workload) {
      case ROWS -> sink.put(createKey(1, pickSkewed(ROW_COUNT)), createValue(25));
      case OUTCOMES -> sink.put(createKey(1, operationCount), createValue(70));
      case APPENDS -> sink.append(createKey(1, document), createValue(110));
      case REWRITES -> {
        documents[document] =
            new ByteWriter().writeRaw(documents[document]).writeRaw(createValue(110)).toByteArray();
        sink.put(createKey(1, document), documents[document]);
      }
    }
  }

  /** Gives half of the operations to 3% of the keys. */
  private int pickSkewed(int keyCount) {
    return random.nextBoolean() ? 33 * random.nextInt(keyCount / 33) : random.nextInt(keyCount);
  }

  private static byte[] createKey(int keyspace, long number) {
    return new ByteWriter(13).writeByte(keyspace).writeInt(7).writeLong(number).toByteArray();
  }

  /** Returns a value that compresses to about half its size. */
  private byte[] createValue(int length) {
    byte[] randomHalf = new byte[length / 2];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, length);
  }

  private static void awaitCompaction() throws IOException, InterruptedException {
    long writtenBytes;
    do {
      writtenBytes = readWrittenBytes();
      Thread.sleep(1000);
    } while (readWrittenBytes() != writtenBytes);
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readWrittenBytes() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).substring(7));
  }

  private static final class IngestionSink implements Sink {
    private final Database database;
    private final SlabPool pool = new SlabPool();
    private final TransientTable transients = new TransientTable(pool);
    private Memtable memtable = new Memtable(pool, 0);
    private Checkpoint checkpoint;

    IngestionSink(Database database) throws IOException {
      this.database = database;
      this.checkpoint = database.openCheckpoint();
    }

    @Override
    public void put(byte[] key, byte[] value) {
      memtable.put(Key.of(key), Slice.of(value));
    }

    @Override
    public void append(byte[] key, byte[] suffix) {
      memtable.append(Key.of(key), Slice.of(suffix));
    }

    @Override
    public void replaceTransient(byte[] oldKey, byte[] key, byte[] value) {
      transients.put(Key.of(key), Slice.of(value));
      transients.delete(Key.of(oldKey), memtable);
    }

    @Override
    public void writeCheckpoint() throws IOException {
      transients.spillTo(memtable);
      try (CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
        memtable.writeTo(writer);
        writer.put(new byte[] {(byte) KeyRange.RESERVED_KEYSPACE}, new byte[300]);
        writer.commit();
      }
      Checkpoint previous = checkpoint;
      checkpoint = database.openCheckpoint();
      previous.close();
      memtable.release();
      memtable = new Memtable(pool, memtable.getKeyCount());
    }
  }

  /** Writes batches of 100 without RocksDB's log, and flushes for a checkpoint. */
  private static final class WriteBatchSink implements Sink {
    private final RocksOptions options = new RocksOptions(Settings.DEFAULTS);
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final WriteBatch batch = new WriteBatch();
    private final RocksDB rocksDb;
    private int batchedCount;

    private interface Step {
      void run() throws RocksDBException;
    }

    WriteBatchSink(Path directory) throws RocksDBException {
      rocksDb = RocksDB.open(options.getDatabaseOptions(), directory.toString());
    }

    @Override
    public void put(byte[] key, byte[] value) {
      runStep(() -> batch.put(key, value));
    }

    @Override
    public void append(byte[] key, byte[] suffix) {
      runStep(() -> batch.merge(key, suffix));
    }

    @Override
    public void replaceTransient(byte[] oldKey, byte[] key, byte[] value) {
      put(key, value);
      runStep(() -> batch.singleDelete(oldKey));
    }

    @Override
    public void writeCheckpoint() {
      put(new byte[] {(byte) KeyRange.RESERVED_KEYSPACE}, new byte[300]);
      try (FlushOptions flushOptions = new FlushOptions()) {
        runStep(this::writeBatch);
        runStep(() -> rocksDb.flush(flushOptions));
      }
    }

    private void runStep(Step step) {
      try {
        step.run();
        if (++batchedCount % 100 == 0) {
          writeBatch();
        }
      } catch (RocksDBException e) {
        throw new IllegalStateException(e);
      }
    }

    private void writeBatch() throws RocksDBException {
      rocksDb.write(writeOptions, batch);
      batch.clear();
    }
  }
}
