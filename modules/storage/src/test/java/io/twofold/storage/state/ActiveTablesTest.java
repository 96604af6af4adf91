package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.memory.Key;
import io.twofold.storage.memory.Lookup;
import io.twofold.storage.memory.Memtable;
import io.twofold.storage.memory.SlabPool;
import io.twofold.storage.memory.TransientTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class ActiveTablesTest {
  private static final byte[] KEY = {1};
  private static final int CHUNK_BYTES = 32;

  private final SlabPool pool = new SlabPool(Runnable::run);
  private final Memtable memtable = new Memtable(pool, 0);
  private final ByteWriter expectedValue = new ByteWriter();
  private final List<Runnable> workerTasks = new ArrayList<>();

  @Test
  void flushSeesEachAppendOnceAndInOrderWhileTwoWorkersRaceWithIt() {
    SplittableRandom random = new SplittableRandom(1);
    try (ExecutorService workers = Executors.newFixedThreadPool(2)) {
      ActiveTables tables = createTables(workers);
      for (int round = 0; round < 300; round++) {
        addAppends(tables, random.nextInt(1, 40));
        tables.flush();
        assertThat(readValue()).isEqualTo(expectedValue.toByteArray());
      }
    }
  }

  @Test
  void stalledWorkerLeavesABoundedBacklog() {
    ActiveTables tables = createTables(workerTasks::add);

    addAppends(tables, 1000);

    assertThat(expectedValue.size() - readValue().length).isBetween(1, 5 * CHUNK_BYTES);
  }

  @Test
  void workerAppliesNothingAfterTheRelease() {
    ActiveTables tables = createTables(workerTasks::add);
    addAppends(tables, 10);
    assertThat(workerTasks).isNotEmpty();

    tables.release();
    workerTasks.forEach(Runnable::run);

    assertThat(memtable.getKeyCount()).isZero();
  }

  private ActiveTables createTables(Executor worker) {
    return new ActiveTables(memtable, new TransientTable(pool, 0), worker, new LongAdder());
  }

  private void addAppends(ActiveTables tables, int count) {
    for (int i = 0; i < count; i++) {
      byte[] suffix = new ByteWriter().writeInt(expectedValue.size()).toByteArray();
      expectedValue.writeRaw(suffix);
      MutationBatch batch = new MutationBatch();
      batch.append(ByteSlice.of(KEY), ByteSlice.of(suffix));
      tables.add(batch.encode(), batch.getByteCount(), CHUNK_BYTES);
    }
  }

  private byte[] readValue() {
    Lookup lookup = new Lookup(Key.of(KEY));
    memtable.lookUp(lookup);
    return lookup.getValue();
  }
}
