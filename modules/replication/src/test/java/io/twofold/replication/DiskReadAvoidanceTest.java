package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import org.junit.jupiter.api.Test;

/** What spares a leader its disk reads: key filters and the warming of its cache. */
class DiskReadAvoidanceTest {
  private static final int KEYS_PER_CHECKPOINT = 4000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final ScriptedReplica replica =
      new ScriptedReplica(
          world, 0, new MemoryStorageEngine(), Settings.DEFAULTS.with("read_cache_memory", "1MiB"));
  private int storedCount;
  private int foundCount;

  @Test
  void growingKeyspaceKeepsEveryKeyAndNeedsFewDiskReadsForAbsentOnes() {
    replica.run(() -> replica.getStore().excludeFromCache((byte) 1));
    for (int round = 0; round < 5; round++) {
      storeKeys();
      // These reads start a build, which the next checkpoint overlaps.
      readKeys(1, 1000);
    }
    world.runFor(1000);
    long diskReadCount = world.getCounter("twofold.storage.disk.reads");

    assertThat(readKeys(1, storedCount)).isZero();

    assertThat(world.getCounter("twofold.storage.disk.reads") - diskReadCount)
        .isLessThan(storedCount / 20);
    assertThat(world.getCounter("twofold.storage.filters.built")).isGreaterThan(1);
    assertThat(readKeys(0, storedCount)).isEqualTo(storedCount);
  }

  @Test
  void newLeaderFillsItsCacheByScanningAndKeepsLaterWrites() {
    storeKeys();
    replica.run(() -> replica.getStore().delete(createKey(2 * (storedCount - 1))));
    replica.applyAll();
    replica.loseLeadership();
    replica.acquireLeadership();
    readKeys(0, 100);
    world.runFor(1000);

    assertThat(readKeys(0, storedCount)).isEqualTo(storedCount - 1);
    assertThat(world.getCounter("twofold.storage.disk.reads")).isEqualTo(100);
  }

  /** Stores the next even numbers. */
  private void storeKeys() {
    replica.run(
        () -> {
          for (int i = 0; i < KEYS_PER_CHECKPOINT; i++) {
            replica.getStore().put(createKey(2 * storedCount++), new byte[80]);
          }
        });
    replica.checkpointAll();
  }

  /** Reads the first even or odd numbers, and returns how many are present. */
  private int readKeys(int parity, int count) {
    foundCount = 0;
    replica.await(
        callback -> {
          Runnable onRead = new Countdown(count, () -> callback.accept(true));
          for (int i = 0; i < count; i++) {
            replica
                .getStore()
                .get(
                    createKey(2 * i + parity),
                    value -> {
                      foundCount += value == null ? 0 : 1;
                      onRead.run();
                    });
          }
        });
    return foundCount;
  }

  private static byte[] createKey(int number) {
    return new ByteWriter().writeByte(1).writeInt(number).toByteArray();
  }
}
