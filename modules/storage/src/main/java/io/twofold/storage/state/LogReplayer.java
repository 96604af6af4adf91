package io.twofold.storage.state;

import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import io.twofold.storage.memory.TransientTable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Applies mutation batches to a database that no {@link LocalStore} uses. Blocks, and is for one
 * thread.
 */
public final class LogReplayer implements AutoCloseable {
  /** Small batches apply faster together, because their cache misses overlap. */
  private static final int CHUNK_BYTES = 128 << 10;

  private static final long COMPACTION_POLL_INTERVAL_NS = 20_000_000;

  private final Database database;
  private final SlabPool pool;
  private final ByteWindow largeValueWindow;
  private final long hashSeed;
  private final TransientTable transients;
  private final ActiveTables tables;
  private Memtable memtable;
  private CheckpointHeader header;

  public LogReplayer(Database database, SlabPool pool, MemoryPlan memory, long hashSeed)
      throws IOException {
    this.database = database;
    this.pool = pool;
    this.largeValueWindow = memory.getWindow(MemoryPool.CHECKPOINTS);
    this.hashSeed = hashSeed;
    List<byte[]> transientKeys;
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      header = CheckpointHeader.read(checkpoint);
      transientKeys = new SharedCheckpoint(checkpoint, header).loadTransientKeys();
    }
    memtable = new Memtable(pool, hashSeed);
    transients = new TransientTable(pool, hashSeed);
    transientKeys.forEach(key -> transients.addSpilled(Key.of(key)));
    tables = new ActiveTables(memtable, transients, Runnable::run, new LongAdder());
  }

  /** Returns the metadata of a database's newest checkpoint, or null if it has none. */
  public static byte @Nullable [] readCheckpointMetadata(Database database) throws IOException {
    try (Checkpoint checkpoint = database.openCheckpoint()) {
      return CheckpointHeader.read(checkpoint).metadata();
    }
  }

  /** Applies a log entry of {@link MutationBatch#encode}. */
  public void applyBatch(byte[] batch) {
    tables.add(batch, BatchCodec.getMutationBytes(batch), CHUNK_BYTES);
  }

  /** Returns the memory of the writes that await {@link #writeCheckpoint}. */
  public long getUsedBytes() {
    return tables.getUsedBytes();
  }

  /** Makes everything applied so far durable, atomically with {@code metadata}. */
  public void writeCheckpoint(byte[] metadata) throws IOException {
    while (database.isCompactionBehind()) {
      LockSupport.parkNanos(COMPACTION_POLL_INTERVAL_NS);
    }
    tables.getTransients().spillTo(memtable);
    try (HeaderWriter writer =
        new HeaderWriter(database.beginUpdate(memtable.getDeletedRanges(), true), header)) {
      memtable.writeTo(writer, header.highestKeys(), largeValueWindow);
      header = writer.writeHeader(metadata, transients.getKeyspaces());
      writer.commit();
    }
    Memtable written = memtable;
    memtable = new Memtable(pool, hashSeed);
    tables.replaceMemtable(memtable);
    written.release();
  }

  @Override
  public void close() {
    tables.release();
    memtable.release();
  }
}
