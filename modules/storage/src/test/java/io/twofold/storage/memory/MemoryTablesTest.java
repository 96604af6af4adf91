package io.twofold.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.ReadResult;
import io.twofold.storage.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryTablesTest {
  private static final ByteSlice VALUE = ByteSlice.of(new byte[25]);

  private final SlabPool pool = new SlabPool(Runnable::run);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void overwritesReuseTheirRecord() {
    Memtable memtable = new Memtable(pool, 0);
    memtable.put(createKey(1), VALUE);
    long usedBytes = memtable.getUsedBytes();

    for (int i = 0; i < 1000; i++) {
      memtable.delete(createKey(1));
      memtable.put(createKey(1), VALUE);
    }

    assertThat(memtable.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void transientRecordReachesTheMemtableOnlyIfItIsAliveDuringASpill() {
    Memtable memtable = new Memtable(pool, 0);
    TransientTable transients = new TransientTable(pool, 0);
    for (int i = 0; i < 1000; i++) {
      transients.put(createKey(i), VALUE);
      transients.delete(createKey(i - 3), memtable);
    }

    transients.spillTo(memtable);

    assertThat(memtable.getKeyCount()).isEqualTo(3);
  }

  @Test
  void spillMovesALargeRecordWithoutCopyingIt() {
    Memtable memtable = new Memtable(pool, 0);
    TransientTable transients = new TransientTable(pool, 0);
    byte[] value = new byte[1 << 20];
    random.nextBytes(value);
    transients.put(createKey(1), ByteSlice.of(value));

    transients.spillTo(memtable);
    Lookup spilled = new Lookup(createKey(1));
    memtable.lookUp(spilled);

    assertThat(spilled.getValue()).isEqualTo(value);
    assertThat(pool.getUsedBytes()).isLessThan(2L * value.length);

    transients.delete(createKey(1), memtable);
    Lookup deleted = new Lookup(createKey(1));
    memtable.lookUp(deleted);
    assertThat(deleted.isComplete()).isTrue();
    assertThat(deleted.getValue()).isNull();

    memtable.release();
    transients.release();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void lookupOfAPinnedMemtableOutlastsAnOverwriteAndTheRelease() {
    Memtable memtable = new Memtable(pool, 0);
    byte[] value = new byte[100_000];
    random.nextBytes(value);
    memtable.put(createKey(1), ByteSlice.of(value));
    Lookup lookup = new Lookup(createKey(1));
    memtable.lookUp(lookup);

    memtable.pin();
    memtable.put(createKey(1), VALUE);
    memtable.release();

    assertThat(lookup.getValue()).isEqualTo(value);
    memtable.unpin();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void freedRecordsOfEverySizeAreReusedWithoutDamagingOthers() {
    RecordArena arena = new RecordArena(pool);
    Map<Integer, byte[]> liveValues = new HashMap<>();
    for (int length = 0; length < 80_000; length += 1 + length / 50) {
      byte[] value = new byte[length];
      random.nextBytes(value);
      int address = arena.allocate(createKey(length), 0, ByteSlice.of(value), RecordArena.NONE);
      long reservedBytes = arena.getReservedBytes();
      arena.free(address);
      liveValues.put(
          arena.allocate(createKey(length), 0, ByteSlice.of(value), RecordArena.NONE), value);
      assertThat(arena.getReservedBytes()).isEqualTo(reservedBytes);
      arena.free(arena.allocate(createKey(length), 0, ByteSlice.of(value), RecordArena.NONE));
    }

    liveValues.forEach((address, value) -> assertThat(arena.getValue(address)).isEqualTo(value));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 100})
  void sorterOrdersKeysWithLongSharedPrefixesAndTrailingZeros(int nonzeroByteCount) {
    RecordArena arena = new RecordArena(pool);
    Set<ByteKey> keys = new LinkedHashSet<>();
    while (keys.size() < 5000) {
      byte[] key = new byte[random.nextInt(1, 40)];
      for (int i = 0; i < nonzeroByteCount; i++) {
        key[random.nextInt(key.length)] = (byte) (random.nextInt(16) * 17);
      }
      keys.add(new ByteKey(key));
    }
    int[] addresses =
        keys.stream().mapToInt(key -> arena.allocate(Key.of(key.bytes()), 0, VALUE, 0)).toArray();

    RecordSorter.sortByKey(arena, addresses);

    assertThat(Arrays.stream(addresses).mapToObj(a -> new ByteKey(arena.getKey(a))))
        .isEqualTo(List.copyOf(new TreeSet<>(keys)));
  }

  @Test
  void memtableKeepsItsKeysAndCountsItsSlotsWhileItReservesMore() {
    Memtable memtable = new Memtable(pool, random.nextLong());
    for (int i = 0; i < 20_000; i++) {
      memtable.put(createKey(i), VALUE);
      if (i % 1000 == 0) {
        memtable.reserveKeys(200_000);
      }
    }

    for (int i = 0; i <= 20_000; i++) {
      Lookup lookup = new Lookup(createKey(i));
      memtable.lookUp(lookup);
      assertThat(lookup.isComplete()).isEqualTo(i < 20_000);
    }
    assertThat(memtable.getUsedBytes()).isGreaterThan(200_000L * 12);
    assertThat(memtable.getUsedBytes())
        .isBetween(pool.getUsedBytes() * 9 / 10, pool.getUsedBytes());
    memtable.release();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void cacheStaysWithinAShrinkingCapacityAndKeepsItsHotKey() {
    AtomicLong capacity = new AtomicLong(4 << 20);
    ReadCache cache = new ReadCache(pool, 0, capacity::get);
    byte[] hotValue = {42};
    cache.put(createKey(0), ByteSlice.of(hotValue));
    for (int i = 1; i < 100_000; i++) {
      capacity.addAndGet(-40);
      cache.put(createKey(i), ByteSlice.of(new byte[random.nextInt(200)]));

      ByteWriter output = new ByteWriter();
      cache.read(createKey(0), output);
      assertThat(output.toByteArray()).isEqualTo(hotValue);
      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(capacity.get());
    }
  }

  @Test
  void hintOverwritesOnlyItsOwnCurrentRecord() {
    ReadCache cache = new ReadCache(pool, 0, () -> 1 << 20);
    byte[][] expected = new byte[2_000][];
    long[] hints = new long[expected.length];
    int overwriteCount = 0;
    for (int step = 0; step < 300_000; step++) {
      int number = random.nextInt(expected.length);
      Key key = createKey(number);
      ByteWriter output = new ByteWriter();
      if (step % 4 == 0 && cache.read(key, output) == ReadResult.PRESENT) {
        assertThat(Arrays.mismatch(output.toByteArray(), expected[number])).isEqualTo(-1);
        hints[number] = cache.getLastReadHint();
      }
      // Rising sizes leave freed records behind, which starts compactions.
      expected[number] = new byte[step / 100 + random.nextInt(8)];
      random.nextBytes(expected[number]);
      ByteSlice value = ByteSlice.of(expected[number]);
      long hint = hints[step % 10 == 0 ? random.nextInt(hints.length) : number];
      if (cache.tryOverwrite(hint, ByteSlice.of(key.toByteArray()), value)) {
        overwriteCount++;
      } else {
        cache.put(key, value);
      }
      if (step % 2_000 == 0) {
        cache.removeRange(new KeyRange(new byte[] {100}, new byte[] {101}));
      }
    }

    assertThat(overwriteCount).isGreaterThan(1_000);
  }

  @Test
  void hintDoesNotOverwriteARecordThatACompactionHasMoved() {
    ReadCache cache = new ReadCache(pool, 0, () -> 8 << 20);
    long[] hints = new long[32];
    for (int step = 0; step < 12_000; step++) {
      ByteSlice value = ByteSlice.of(new ByteWriter().writeInt(step).toByteArray());
      for (int number = 0; number < hints.length; number++) {
        Key key = createKey(number);
        if (!cache.tryOverwrite(hints[number], ByteSlice.of(key.toByteArray()), value)) {
          cache.put(key, value);
        }
        ByteWriter output = new ByteWriter();
        cache.read(key, output);
        assertThat(Arrays.mismatch(output.toByteArray(), value.toByteArray())).isEqualTo(-1);
        hints[number] = cache.getLastReadHint();
      }
      // Rising sizes start a compaction, which each of these calls advances.
      byte[] filler = new byte[1_000 + step / 3_000 * 300];
      cache.put(createKey(hints.length + step % 3_000), ByteSlice.of(filler));
    }
  }

  @Test
  void growingValuesStayCurrentAndDisplaceNoSmallOnes() {
    ReadCache cache = new ReadCache(pool, 0, () -> 1 << 20);
    Map<Integer, ByteWriter> expected = new HashMap<>();
    for (int i = 0; i < 5_000; i++) {
      cache.put(createKey(i), VALUE);
    }
    int hitCount = 0;
    for (int step = 0; step < 100_000; step++) {
      int number = random.nextInt(1 + random.nextInt(400));
      Key key = Key.of(new ByteWriter().writeByte(2).writeInt(number).toByteArray());
      byte[] suffix = new byte[random.nextInt(200)];
      random.nextBytes(suffix);
      if (random.nextInt(100) == 0) {
        expected.remove(number);
        cache.put(key, null);
      }
      byte[] value =
          expected.computeIfAbsent(number, _ -> new ByteWriter()).writeRaw(suffix).toByteArray();
      cache.append(key, ByteSlice.of(suffix));

      ByteWriter output = new ByteWriter();
      if (cache.read(key, output) == ReadResult.UNKNOWN) {
        cache.put(key, ByteSlice.of(value));
      } else {
        hitCount++;
        assertThat(Arrays.mismatch(output.toByteArray(), value)).isEqualTo(-1);
      }
      assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(1 << 20);
    }

    assertThat(hitCount).isGreaterThan(10_000);
    for (int i = 0; i < 5_000; i++) {
      assertThat(cache.read(createKey(i), new ByteWriter())).isEqualTo(ReadResult.PRESENT);
    }
    cache.release();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void lastReferenceReturnsAMemtablesMemoryAndEndsAccess() {
    Memtable memtable = new Memtable(pool, 0);
    for (int i = 0; i < 20_000; i++) {
      memtable.put(createKey(i), i % 1000 == 0 ? ByteSlice.of(new byte[100_000]) : VALUE);
    }
    assertThat(memtable.tryRetain()).isTrue();

    memtable.release();
    assertThat(pool.getUsedBytes()).isGreaterThanOrEqualTo(memtable.getUsedBytes() / 2);
    memtable.release();

    assertThat(pool.getUsedBytes()).isZero();
    assertThat(memtable.tryRetain()).isFalse();
    assertThatThrownBy(() -> memtable.lookUp(new Lookup(createKey(1))))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void compactedTableKeepsItsRecordsInLessMemory() {
    RecordTable table = new RecordTable(pool, 0);
    for (int i = 0; i < 10_000; i++) {
      table.store(
          table.findSlot(createKey(i)), createKey(i), 0, ByteSlice.of(createKey(-i).array()), 0);
    }
    for (int i = 1000; i < 10_000; i++) {
      table.remove(table.findSlot(createKey(i)));
    }
    long usedBytes = pool.getUsedBytes();

    do {
      table.limitFreeBytes(0);
    } while (table.getArena().isCompacting());

    assertThat(pool.getUsedBytes()).isLessThan(usedBytes);
    for (int i = 0; i < 1000; i++) {
      int address = table.getAddress(table.findSlot(createKey(i)));
      assertThat(table.getArena().getValue(address)).isEqualTo(createKey(-i).array());
    }
  }

  @Test
  void tableMatchesAMapWhileItsSegmentsSplitAndItsArenaCompacts() {
    RecordTable table = new RecordTable(pool, random.nextLong());
    Map<Integer, byte[]> expected = new HashMap<>();

    for (int step = 0; step < 400_000; step++) {
      int number = random.nextInt(70_000);
      Key key = createKey(number);
      int slot = table.findSlot(key);
      int address = table.getAddress(slot);
      assertThat(address == RecordArena.NONE ? null : table.getArena().getValue(address))
          .isEqualTo(expected.get(number));
      if (random.nextInt(10) < 7) {
        byte[] value = new byte[random.nextInt(step % 5000 == 0 ? 20_000 : 100)];
        random.nextBytes(value);
        table.store(slot, key, 0, ByteSlice.of(value), 0);
        expected.put(number, value);
      } else if (expected.remove(number) != null) {
        table.remove(slot);
      }
      table.limitFreeBytes(0);
    }

    assertThat(Arrays.stream(table.getAddresses()).distinct().count()).isEqualTo(expected.size());
    table.release();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void cacheServesNoValueFromBeforeTheRemovalOfItsRange() {
    ReadCache cache = new ReadCache(pool, 0, () -> 1 << 20);
    for (int i = 0; i < 300; i++) {
      cache.put(createKey(i), VALUE);
      cache.removeRange(new KeyRange(createKey(i).array(), createKey(i + 1).array()));
    }
    cache.put(createKey(299), VALUE);

    for (int i = 0; i < 300; i++) {
      assertThat(cache.read(createKey(i), new ByteWriter()))
          .isEqualTo(i == 299 ? ReadResult.PRESENT : ReadResult.UNKNOWN);
    }
  }

  @Test
  void workerKeepsAReserveOnceThePoolHasOutgrownItsFirstChunk() {
    List<Runnable> tasks = new ArrayList<>();
    SlabPool growing = new SlabPool(tasks::add);
    while (tasks.isEmpty()) {
      growing.acquireSlab();
    }
    assertThat(growing.getUsedBytes()).isGreaterThan(8 << 20);

    tasks.removeFirst().run();

    assertThat(growing.getReservedBytes() - growing.getUsedBytes()).isBetween(32L << 20, 40L << 20);
  }

  private static Key createKey(int number) {
    return Key.of(new ByteWriter().writeByte(1).writeInt(number).toByteArray());
  }
}
