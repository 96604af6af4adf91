package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Settings;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.KeyRange;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RangeScanTest {
  private static final int KEY_COUNT = 50_000;

  private final Memtable memtable = new Memtable(new SlabPool(Runnable::run), 1);

  @TempDir Path directory;

  @BeforeEach
  void fillMemtable() {
    for (int i = 0; i <= KEY_COUNT; i++) {
      memtable.put(Key.of(createKey(i)), new ByteSlice());
    }
  }

  @Test
  void tombstonesAreSkippedInFewBoundedSteps() throws IOException {
    for (int i = 0; i < KEY_COUNT; i++) {
      memtable.delete(Key.of(createKey(i)));
    }
    RangeScan scan =
        new RangeScan(
            KeyRange.USER_KEYS,
            ScanOrder.ASCENDING,
            1,
            1,
            RangeScan.ALL_KEYS,
            InternalLimit::defaultValue);

    assertThat(listStepSizes(scan)).hasSizeLessThan(60).allMatch(size -> size <= 1024);
    assertThat(scan.getPage().getLastKey()).isEqualTo(createKey(KEY_COUNT));
  }

  @Test
  void scanWithinADeletedRangeVisitsNoKey() throws IOException {
    Memtable newer = new Memtable(new SlabPool(Runnable::run), 1);
    newer.deleteRange(KeyRange.ofKeyspace(1));
    RangeScan scan =
        new RangeScan(
            KeyRange.ofKeyspace(1),
            ScanOrder.DESCENDING,
            1,
            1,
            RangeScan.ALL_KEYS,
            InternalLimit::defaultValue);

    assertThat(listStepSizes(scan, newer)).containsExactly(0);
  }

  private List<Integer> listStepSizes(RangeScan scan, Memtable... newerMemtables)
      throws IOException {
    try (StorageEngine engine = RocksStorageEngine.open(directory, Settings.DEFAULTS);
        Checkpoint checkpoint = engine.openDatabase("row-0").openCheckpoint()) {
      List<Memtable> memtables =
          Stream.concat(Stream.of(memtable), Stream.of(newerMemtables)).toList();
      List<Integer> sizes = new ArrayList<>();
      RangeScan.Step step;
      do {
        step = scan.prepareStep(checkpoint, memtables).run();
        sizes.add(step.candidates().size());
      } while (!scan.finishStep(step, memtables));
      return sizes;
    }
  }

  private static byte[] createKey(int number) {
    return new ByteWriter().writeByte(1).writeInt(number).toByteArray();
  }
}
