package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.KeyRange;
import io.twofold.storage.SideLog;
import io.twofold.storage.state.MutationBatch;
import io.twofold.storage.state.Pressure;
import io.twofold.storage.state.WarmKeyspaces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What spares a leader its disk reads: key filters and the warming of its cache. */
class DiskReadAvoidanceTest {
  private static final int KEYS_PER_CHECKPOINT = 4000;
  private static final WarmKeyspaces WARM_KEYSPACES =
      new WarmKeyspaces(List.of((byte) 1), List.of((byte) 1));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final MemoryStorageEngine engine = new MemoryStorageEngine();
  private final ScriptedReplica replica =
      new ScriptedReplica(world, 0, engine, Settings.DEFAULTS.with("read_cache_memory", "2MiB"));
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

  @Test
  void warmFollowerLeadsWithoutDiskReadsAndHasTheWritesOfItsPredecessor() {
    storeKeys();
    replica.loseLeadership();
    replica.pollWarmth(WARM_KEYSPACES);
    follow(batch -> batch.delete(ByteSlice.of(createKey(2 * (storedCount - 1)))));
    world.runFor(1000);
    follow(batch -> batch.deleteRange(new KeyRange(createKey(0), createKey(1))));
    follow(batch -> batch.put(ByteSlice.of(createKey(2)), ByteSlice.of(new byte[] {7})));
    follow(batch -> batch.put(ByteSlice.of(createKey(3)), ByteSlice.of(new byte[] {8})));
    replica.startCheckpoint();
    replica.awaitCheckpoint();
    replica.acquireLeadership();

    assertThat(replica.get(createKey(2))).containsExactly(7);
    assertThat(readKeys(0, storedCount)).isEqualTo(storedCount - 2);
    // The first key's cached value lies in the deleted range, and the filter still has it.
    assertThat(world.getCounter("twofold.storage.disk.reads")).isOne();
    assertThat(readKeys(1, storedCount)).isOne();
    assertThat(world.getCounter("twofold.storage.disk.reads")).isLessThan(storedCount / 20);
    assertThat(replica.closeAndCountLeakedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"BUSY, true", "TAKEOVER, false", "SLOW, false"})
  void pressureDelaysWarmingUpButDropsNoCache(Pressure pressure, boolean becomesWarm) {
    storeKeys();
    replica.loseLeadership();

    assertThat(isWarmUnder(pressure)).isEqualTo(becomesWarm);
    assertThat(isWarmUnder(Pressure.NONE)).isTrue();
    assertThat(isWarmUnder(pressure)).isTrue();
  }

  private boolean isWarmUnder(Pressure pressure) {
    replica.getResources().setPressure(pressure);
    replica.pollWarmth(WARM_KEYSPACES);
    world.runFor(1000);
    replica.pollWarmth(WARM_KEYSPACES);
    return replica.readGauge("twofold.storage.standby.bytes") > 80 * storedCount;
  }

  @Test
  void restartedLeaderHasItsFilterWithTheKeysOfLaterCheckpoints() {
    buildStoredFilter();
    storeKeys();
    long buildCount = world.getCounter("twofold.storage.filters.built");

    replica.restart();
    world.runFor(100);
    long diskReadCount = world.getCounter("twofold.storage.disk.reads");

    assertThat(readKeys(1, 1000)).isZero();
    assertThat(world.getCounter("twofold.storage.disk.reads") - diskReadCount).isLessThan(200);
    assertThat(world.getCounter("twofold.storage.filters.built")).isLessThanOrEqualTo(buildCount);
    assertThat(readKeys(0, storedCount)).isEqualTo(storedCount);
  }

  /** As after a release that knows no stored filters has written a checkpoint. */
  @Test
  void filterOfAnEarlierCheckpointIsIgnored() throws IOException {
    buildStoredFilter();
    SideLog log = engine.openDatabase("node-0").openSideLog();
    List<byte[]> earlierRecords = new ArrayList<>();
    log.readRecords(earlierRecords::add);
    storeKeys();
    log.clear();
    for (byte[] sideRecord : earlierRecords) {
      log.appendRecord(sideRecord);
    }

    replica.restart();
    world.runFor(100);

    assertThat(earlierRecords).isNotEmpty();
    assertThat(readKeys(0, storedCount)).isEqualTo(storedCount);
  }

  private void buildStoredFilter() {
    world.setLimits(
        limit -> limit.name().equals("stored_filter_key_count") ? 1 : limit.defaultValue());
    replica.restart();
    storeKeys();
    storeKeys();
    readKeys(1, 100);
    world.runFor(1000);
    storeKeys();
  }

  private void follow(Consumer<MutationBatch> writer) {
    MutationBatch batch = new MutationBatch();
    writer.accept(batch);
    replica.follow(batch);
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
