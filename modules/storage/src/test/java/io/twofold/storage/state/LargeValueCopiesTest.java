package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.KeyValue;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The heap that the prepare record of a large transaction takes on its way through a store. */
class LargeValueCopiesTest {
  private static final byte[] KEY = {1, 1};
  private static final int VALUE_BYTES = 17 << 20;

  private final byte[] value = new byte[VALUE_BYTES];

  @Test
  void checkpointDoesNotCopyTheValueToTheHeap(@TempDir Path directory) throws IOException {
    new SplittableRandom(1).nextBytes(value);
    Memtable memtable = new Memtable(new SlabPool(Runnable::run), 0);
    memtable.put(Key.of(new byte[] {1}), ByteSlice.of(KEY));
    memtable.put(Key.of(KEY), ByteSlice.of(value));
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS)) {
      Database database = engine.openDatabase("shard");
      try (HeaderWriter writer = HeaderWriter.beginFirstCheckpoint(database)) {
        long initialBytes = getAllocatedBytes();
        memtable.writeTo(
            writer,
            CheckpointHeader.EMPTY.highestKeys(),
            MemoryPlan.createSimulated(Settings.DEFAULTS).getWindow(MemoryPool.CHECKPOINTS));
        assertThat(getAllocatedBytes() - initialBytes).isLessThan(VALUE_BYTES);
        writer.commitWithMetadata(new byte[1]);
      }

      try (Checkpoint checkpoint = database.openCheckpoint()) {
        assertThat(Arrays.mismatch(checkpoint.getAll(List.of(KEY)).getFirst(), value))
            .isEqualTo(-1);
        assertThat(CheckpointHeader.read(checkpoint).mayContain(Key.of(KEY))).isTrue();
      }
    } finally {
      memtable.release();
    }
  }

  @Test
  void snapshotChunkCopiesTheValueOnce() throws IOException {
    SnapshotChunk chunk =
        new SnapshotChunk(0, true, new BitSet(), List.of(new KeyValue(KEY, value)));
    long initialBytes = getAllocatedBytes();

    byte[] encoded = chunk.encode();

    assertThat(getAllocatedBytes() - initialBytes).isLessThan(VALUE_BYTES * 3L / 2);
    assertThat(SnapshotChunk.decode(encoded).entries().getFirst().value()).hasSize(VALUE_BYTES);
  }

  private static long getAllocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getCurrentThreadAllocatedBytes();
  }
}
