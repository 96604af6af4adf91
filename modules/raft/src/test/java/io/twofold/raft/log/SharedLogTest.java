package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedLogTest {
  private final LogFixture fixture = new LogFixture(1);
  private final SimulatedWorld world = fixture.world;
  private final SimulatedNode node = fixture.node;

  @Test
  void coversManyGroupsWithOneSync() {
    IntStream.range(0, 20).forEach(fixture::getGroup);
    world.runFor(10);
    long syncCount = world.getCounter("twofold.log.syncs");

    IntStream.range(0, 10).forEach(i -> fixture.append(2 * i, 10));
    fixture.awaitSync(18);

    assertThat(world.getCounter("twofold.log.syncs")).isEqualTo(syncCount + 1);
  }

  @Test
  void recoversAnEntryLargerThanTheWholeLog() {
    fixture.appendAndSync(1, 1, 64 << 20);

    node.restart(CrashMode.PROCESS_KILL);

    byte[] payload = fixture.readAll(1).getFirst().payload();
    assertThat(Arrays.equals(payload, LogFixture.createPayload(1, 64 << 20))).isTrue();
  }

  @Test
  void keepsAnIdleGroupsStateWhileSegmentsAreReclaimed() {
    GroupLog idle = fixture.getGroup(2);
    idle.saveHardState(new byte[] {7});
    idle.reset(40, 3);

    writeAndRelease(1, 2_000);
    node.restart(CrashMode.POWER_LOSS);

    assertThat(node.disk().getUsedBytes()).isLessThan(2 * LogFixture.RETENTION_SIZE);
    assertThat(fixture.getGroup(1).getBaseIndex()).isPositive();
    assertThat(fixture.getGroup(2).getHardState()).containsExactly(7);
    assertThat(fixture.getGroup(2).getBaseIndex()).isEqualTo(40);
    assertThat(fixture.getGroup(2).getTerm(40)).isEqualTo(3);
  }

  @Test
  void copiesForwardAGroupThatCannotCheckpoint() {
    fixture.appendAndSync(2, 3, 50);

    writeAndRelease(1, 2_000);

    assertThat(fixture.getGroup(1).isCongested()).isFalse();
    assertThat(node.disk().getUsedBytes()).isLessThan(3 * LogFixture.RETENTION_SIZE);
    node.restart(CrashMode.POWER_LOSS);
    assertThat(fixture.readAll(2)).extracting(LogEntry::index).containsExactly(1L, 2L, 3L);
  }

  @Test
  void asksForACheckpointWhenUnreleasedEntriesGetOld() {
    fixture.appendAndSync(2, 1, 50);
    assertThat(fixture.getGroup(2).needsCheckpoint()).isFalse();

    writeAndRelease(1, 150);
    assertThat(fixture.getGroup(2).needsCheckpoint()).isTrue();

    fixture.getGroup(2).release(1);
    assertThat(fixture.getGroup(2).needsCheckpoint()).isFalse();
  }

  @Test
  void boundsTheCacheAndReadsOlderEntriesFromDisk() {
    fixture.appendAndSync(1, 50, 200);

    assertThat(fixture.getGroup(1).getCachedEntry(1)).isNull();
    assertThat(fixture.getGroup(1).getCachedEntry(50)).isNotNull();
    assertThat(fixture.readAll(1))
        .hasSize(50)
        .allMatch(
            entry -> Arrays.equals(entry.payload(), LogFixture.createPayload(entry.index(), 200)));
  }

  @Test
  void returnsNothingForAReadWhoseEntriesAreOverwritten() {
    fixture.appendAndSync(1, 50, 200);
    AtomicReference<List<LogEntry>> result = new AtomicReference<>();

    fixture.getGroup(1).read(1, 1_000, result::set);
    fixture.getGroup(1).append(new LogEntry(2, 2, 0, new byte[1]));
    world.runFor(10);

    assertThat(result.get()).isEmpty();
  }

  @Test
  void forgetsARemovedGroupAndStartsItAfresh() {
    fixture.appendAndSync(1, 5, 10);
    fixture.appendAndSync(2, 5, 10);
    fixture.append(1, 10);

    fixture.log.removeGroup(1);
    fixture.log.removeGroup(2);
    fixture.appendAndSync(1, 1, 10);
    node.restart(CrashMode.POWER_LOSS);

    assertThat(fixture.log.listGroups()).containsExactly(1);
    assertThat(fixture.getGroup(1).getLastIndex()).isEqualTo(1);
  }

  @Test
  void haltsAfterAFailedSyncWithoutReportingIt() {
    fixture.appendAndSync(1, 1, 10);
    world.runFor(10);
    AtomicBoolean synced = new AtomicBoolean();

    node.disk().failNextSync();
    fixture.append(1, 10);
    fixture.getGroup(1).whenSynced(() -> synced.set(true));
    world.runFor(100);

    assertThat(node.isRunning()).isFalse();
    assertThat(synced).isFalse();
  }

  @Test
  void shrinksWithoutNewWritesOnceTheDiskIsNearlyFull() {
    writeAndRelease(1, 400);
    world.runFor(1_000);
    long usedBytes = node.disk().getUsedBytes();

    node.disk().setCapacityBytes(usedBytes + (12 << 10));
    world.runFor(2_000);

    assertThat(node.disk().getUsedBytes()).isLessThan(usedBytes - LogFixture.RETENTION_SIZE / 2);
    assertThat(fixture.log.hasReached(DiskLevel.FULL)).isFalse();
    writeAndRelease(1, 400);
    node.restart(CrashMode.POWER_LOSS);
    assertThat(fixture.getGroup(1).getLastIndex()).isEqualTo(800);
  }

  @Test
  void isCongestedBeforeTheDiskIsFull() {
    node.disk().setCapacityBytes(node.disk().getUsedBytes() + (12 << 10));
    world.runFor(500);
    assertThat(fixture.log.hasReached(DiskLevel.FULL)).isTrue();
    assertThat(fixture.getGroup(1).isCongested()).isFalse();

    node.disk().setCapacityBytes(node.disk().getUsedBytes() + (6 << 10));
    world.runFor(500);

    assertThat(fixture.getGroup(1).isCongested()).isTrue();
    fixture.appendAndSync(1, 3, 100);
  }

  @Test
  void finishesAWriteToAFullDiskOnceSpaceReturns() {
    fixture.appendAndSync(1, 1, 10);
    AtomicBoolean synced = new AtomicBoolean();
    node.disk().setCapacityBytes(node.disk().getUsedBytes());

    fixture.append(1, 20_000);
    fixture.getGroup(1).whenSynced(() -> synced.set(true));
    world.runFor(2_000);
    assertThat(synced).isFalse();
    assertThat(fixture.getGroup(1).isCongested()).isTrue();

    node.disk().clearFaults();
    world.runFor(500);
    assertThat(synced).isTrue();
    assertThat(fixture.getGroup(1).isCongested()).isFalse();
    node.restart(CrashMode.POWER_LOSS);
    assertThat(fixture.readAll(1)).hasSize(2);
  }

  private void writeAndRelease(int groupId, int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      fixture.appendAndSync(groupId, 1, 200);
      fixture.getGroup(groupId).release(fixture.getGroup(groupId).getLastIndex());
    }
  }
}
