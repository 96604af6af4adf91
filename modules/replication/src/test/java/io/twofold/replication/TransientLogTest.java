package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransientLogTest {
  private static final byte KEYSPACE = 2;

  private final ScriptedReplica replica =
      new ScriptedReplica(new SimulatedWorld(1), 0, new MemoryStorageEngine(), Settings.DEFAULTS);
  private final NavigableMap<Long, Long> handles = new TreeMap<>();
  private TransientLog log = new TransientLog(replica.getStore(), KEYSPACE);
  private long nextKey;

  @Test
  void storesTheRecordsOfAnEntryTogetherAndLeavesNothingBehind() {
    replica.run(() -> IntStream.range(0, 50).forEach(_ -> addRecord()));
    assertThat(replica.scanAll()).hasSize(1);

    replica.run(() -> handles.values().forEach(log::remove));
    assertThat(replica.scanAll()).isEmpty();
  }

  @Test
  void entryMayHaveMoreRecordsThanASegment() {
    int recordCount = (1 << 20) + 2;
    long[] newHandles = new long[recordCount];
    replica.run(
        () ->
            Arrays.setAll(newHandles, key -> log.add(writer -> writer.writeVarint(key), _ -> {})));
    assertThat(TransientLog.decodeRecords(KEYSPACE, replica.scanAll()).size())
        .isEqualTo(recordCount);

    replica.run(() -> Arrays.stream(newHandles).forEach(log::remove));
    assertThat(replica.scanAll()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void holdsExactlyThePresentRecordsAfterEveryEntry(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 900; step++) {
      // The oldest records linger through the middle of the run, as those of an in-doubt attempt
      // do.
      int lingeringCount = step > 100 && step < 800 ? 3 : 0;
      replica.run(
          () -> {
            for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
              List<Long> keys = List.copyOf(handles.keySet());
              if (keys.size() <= lingeringCount || random.nextInt(5) < 2) {
                addRecord();
              } else {
                log.remove(handles.remove(keys.get(random.nextInt(lingeringCount, keys.size()))));
              }
            }
          });
      Set<Long> expected = Set.copyOf(handles.keySet());
      List<ReplicatedStore.Entry> stored = replica.scanAll();

      assertThat(TransientLog.decodeRecords(KEYSPACE, stored))
          .map(TransientLogTest::checkRecord)
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(stored).hasSizeLessThan(300);
      if (random.nextInt(50) == 0) {
        recoverLog();
        assertThat(handles.keySet()).isEqualTo(expected);
      }
    }
  }

  private void addRecord() {
    long key = nextKey++;
    handles.put(
        key,
        log.add(writer -> writer.writeVarint(key), writer -> writer.writeRaw(createValue(key))));
  }

  private void recoverLog() {
    handles.clear();
    log = new TransientLog(replica.getStore(), KEYSPACE);
    replica.await(
        callback ->
            log.recover(
                (record, handle) -> handles.put(checkRecord(record), handle),
                () -> callback.accept(true)));
  }

  /** Returns the key of a record after checking its value. */
  private static long checkRecord(ReplicatedStore.Entry record) {
    long key = new ByteReader(record.key(), 1, record.key().length - 1).readVarint();
    assertThat(record.value()).isEqualTo(createValue(key));
    return key;
  }

  private static byte[] createValue(long key) {
    byte[] value = new byte[key % 61 == 60 ? 2_000 : (int) (key % 20)];
    new SplittableRandom(key).nextBytes(value);
    return value;
  }
}
