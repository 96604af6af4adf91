package io.twofold.archive.restore;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.DamagedArchiveException;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.ShardArchive;
import io.twofold.runtime.MemoryPlan;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.SlabPool;
import java.io.IOException;
import java.util.List;

/** Restores one shard at a time to a temporary database, and hashes its records. Thread-safe. */
public final class StateDigester {
  private static final String DATABASE_NAME =
      "archive-verification" + StorageEngine.TEMPORARY_SUFFIX;
  private static final long MEMTABLE_BYTES = 16 << 20;
  private static final int PAGE_BYTES = 1 << 20;

  /** The copy, its replayed log and its compactions must leave a node its own workspace. */
  private static final int FREE_BYTES_PER_BASE_BYTE = 4;

  private final StorageEngine engine;
  private final BlockingTask<Long> freeBytesReader;
  private final SlabPool pool = new SlabPool(Runnable::run);
  private final MemoryPlan memory;

  /** {@code freeBytesReader} returns the disk space that {@code engine} may use. */
  public StateDigester(
      StorageEngine engine, MemoryPlan memory, BlockingTask<Long> freeBytesReader) {
    this.engine = engine;
    this.memory = memory;
    this.freeBytesReader = freeBytesReader;
  }

  synchronized long computeDigest(Archive archive, RestorePoint.ShardState state)
      throws IOException {
    RestorePoint.ShardState root = state.listLineage().getFirst();
    ShardArchive shard = archive.getShard(root.shard());
    long requiredBytes = FREE_BYTES_PER_BASE_BYTE * shard.readBase(root.baseNumber()).countBytes();
    if (freeBytesReader.run() < requiredBytes) {
      throw new IOException(
          "a deep verification of shard %s needs %d bytes of free disk space"
              .formatted(state.shard(), requiredBytes));
    }
    try {
      new ShardRestorer(archive, pool, memory, MEMTABLE_BYTES, _ -> {})
          .restoreShard(state, engine, DATABASE_NAME, List.of());
      try (Database database = engine.openDatabase(DATABASE_NAME);
          Checkpoint checkpoint = database.openCheckpoint()) {
        return hashRecords(checkpoint);
      }
    } catch (DamagedDataException e) {
      throw DamagedArchiveException.ofDamaged(shard.getBaseName(root.baseNumber()), e.getMessage());
    } finally {
      engine.beginImport(DATABASE_NAME).discard();
      engine.deleteDatabase(DATABASE_NAME);
    }
  }

  private static long hashRecords(Checkpoint checkpoint) throws IOException {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    KeyRange range = KeyRange.USER_KEYS;
    while (true) {
      Page page = checkpoint.scan(range, Integer.MAX_VALUE, PAGE_BYTES);
      page.getEntries()
          .forEach(entry -> hash.putByteArray(entry.key()).putByteArray(entry.value()));
      if (!page.isFull()) {
        return hash.getAsLong();
      }
      range = range.startAfter(page.getLastKey());
    }
  }
}
