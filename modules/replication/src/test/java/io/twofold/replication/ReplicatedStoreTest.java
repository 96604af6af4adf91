package io.twofold.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.raft.StateMachine;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicatedStoreTest {
  private static final byte[] KEY = encode("key");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final MemoryStorageEngine engine = new MemoryStorageEngine();
  private final ScriptedReplica replica =
      new ScriptedReplica(world, 0, engine, Settings.DEFAULTS.with("memtable_memory", "64KiB"));
  private final ReplicatedStore store = replica.getStore();
  private final List<String> events = new ArrayList<>();

  @Test
  void writesOfOneIterationFormOneEntry() {
    replica.run(
        () -> {
          store.put(KEY, encode("a"));
          store.append(KEY, encode("b"));
          store.putTransient(encode("transient"), encode("c"));
        });

    assertThat(replica.getLogLength()).isEqualTo(1);
    assertThat(replica.get(KEY)).isEqualTo(encode("ab"));
  }

  @Test
  void deferredWritesShareTheEntryOfTheNextAwaitedWrite() {
    replica.runWithoutAwaiting(() -> store.put(KEY, encode("a")));
    replica.runWithoutAwaiting(
        () -> {
          store.append(KEY, encode("b"));
          store.whenDurableDeferred(() -> events.add("deferred"));
        });
    assertThat(replica.getLogLength()).isZero();

    replica.runWithoutAwaiting(
        () -> {
          store.append(KEY, encode("c"));
          store.whenDurable(() -> events.add("awaited"));
        });

    assertThat(replica.getLogLength()).isEqualTo(1);
    assertThat(events).isEmpty();
    replica.applyAll();
    assertThat(events).containsExactly("deferred", "awaited");
  }

  @Test
  void deferredWritesAreProposedAfterTheMaximumDeferral() {
    for (int entryCount = 1; entryCount <= 2; entryCount++) {
      replica.runWithoutAwaiting(() -> store.put(KEY, encode("a")));

      world.runFor(LeaderStore.MAX_DEFERRAL_MS + 1);

      assertThat(replica.getLogLength()).isEqualTo(entryCount);
    }
  }

  @Test
  void largeBatchIsNotDeferred() {
    replica.runWithoutAwaiting(() -> store.put(KEY, encode("a")));
    replica.runWithoutAwaiting(() -> store.put(KEY, new byte[20 << 10]));

    assertThat(replica.getLogLength()).isEqualTo(1);
  }

  @Test
  void handoverProposesDeferredWrites() {
    replica.runWithoutAwaiting(() -> store.put(KEY, encode("a")));
    replica.runWithoutAwaiting(() -> replica.getStateMachine().prepareHandover());

    assertThat(replica.getLogLength()).isEqualTo(1);
  }

  @Test
  void confirmationProposesDeferredWrites() {
    replica.runWithoutAwaiting(() -> store.put(KEY, encode("a")));
    replica.runWithoutAwaiting(() -> store.confirmLeadership(() -> events.add("confirmed")));
    assertThat(events).isEmpty();

    replica.applyAll();

    assertThat(events).containsExactly("confirmed");
  }

  @Test
  void durabilityCallbacksWaitForTheirWritesAndKeepCallOrder() {
    replica.run(
        () -> {
          store.whenDurable(() -> events.add("nothing written"));
          store.put(KEY, encode("a"));
          store.whenDurable(() -> store.whenDurable(() -> events.add("nested")));
          store.whenDurable(() -> events.add("written"));
        });
    assertThat(events).containsExactly("nothing written");

    replica.applyAll();

    assertThat(events).containsExactly("nothing written", "written", "nested");
  }

  @Test
  void commitOfAnEntrySentEarlierDoesNotConfirmLeadership() {
    replica.run(() -> store.put(KEY, encode("a")));
    replica.run(() -> store.confirmLeadership(() -> events.add("confirmed")));

    replica.applyAll();
    assertThat(events).isEmpty();

    replica.confirmAll();
    assertThat(events).containsExactly("confirmed");
  }

  @Test
  void confirmationWaitsForEarlierWrites() {
    replica.run(() -> store.put(KEY, encode("a")));
    replica.run(() -> store.confirmLeadership(() -> events.add("confirmed")));

    replica.confirmAll();
    assertThat(events).isEmpty();

    replica.applyAll();
    assertThat(events).containsExactly("confirmed");
  }

  @Test
  void endOfLeadershipDropsCallbacksTimersAndWrites() {
    replica.run(
        () -> {
          store.put(KEY, encode("a"));
          store.whenDurable(() -> events.add("durable"));
          store.loop().schedule(10, () -> events.add("timer"));
          store.loop().register(7, (_, _) -> events.add("message"));
          store.onClose(() -> events.add("closed"));
        });

    replica.loseLeadership();
    replica.run(() -> store.put(KEY, encode("b")));
    replica.run(() -> world.getNode(0).loop().send(0, 7, writer -> writer.writeByte(0)));
    replica.applyAll();
    world.runFor(100);

    assertThat(events).containsExactly("closed");
    assertThat(replica.getLogLength()).isEqualTo(1);
  }

  /** The crash falls before, during and after the commit of the checkpoint and its index. */
  @Test
  void appendAppliesOnceWhereverACrashInterruptsItsCheckpoint() {
    for (int delayMs = 0; delayMs < 30; delayMs++) {
      replica.run(() -> replica.getStore().append(KEY, encode("x")));
      replica.applyAll();
      replica.startCheckpoint();
      world.runFor(delayMs);
      replica.restart();

      assertThat(replica.get(KEY)).isEqualTo(encode("x".repeat(delayMs + 1)));
    }
    assertThat(world.getCounter("twofold.storage.checkpoints")).isBetween(1L, 29L);
  }

  @Test
  void rangeDeletionThatOutlivesItsFailedCheckpointIsHarmless() {
    replica.run(() -> store.put(KEY, encode("old")));
    replica.checkpointAll();
    replica.run(() -> store.append(KEY, encode("deleted")));
    replica.run(() -> store.deleteRange(encode("k"), encode("l")));
    replica.run(() -> store.append(KEY, encode("new")));
    replica.applyAll();
    engine.setDiskFull(true);
    replica.startCheckpoint();
    world.runFor(100);

    replica.restart();

    assertThat(replica.get(KEY)).isEqualTo(encode("new"));
  }

  @Test
  void transientRecordRewrittenAfterARestartIsStillDeletedFromDisk() {
    replica.run(() -> store.putTransient(KEY, encode("first")));
    replica.checkpointAll();
    replica.restart();

    replica.run(() -> replica.getStore().putTransient(KEY, encode("second")));
    replica.run(() -> replica.getStore().deleteTransient(KEY));

    assertThat(replica.scanAll()).isEmpty();
  }

  @Test
  void getAboveTheHighestStoredKeyNeedsNoDiskRead() {
    replica.run(() -> store.put(encode("k5"), encode("a")));
    replica.checkpointAll();

    assertThat(replica.get(encode("k6"))).isNull();
    assertThat(world.getCounter("twofold.storage.disk.reads")).isZero();

    assertThat(replica.get(encode("k4"))).isNull();
    assertThat(replica.get(encode("k4"))).isNull();
    assertThat(world.getCounter("twofold.storage.disk.reads")).isEqualTo(1);
  }

  @Test
  void fullDiskCongestsTheStoreUntilSpaceReturns() {
    replica.run(() -> store.append(KEY, encode("a")));
    replica.applyAll();
    engine.setDiskFull(true);
    replica.startCheckpoint();
    world.runFor(5000);
    assertThat(replica.isCheckpointInProgress()).isTrue();
    assertThat(store.isCongested()).isTrue();

    engine.setDiskFull(false);
    replica.awaitCheckpoint();

    assertThat(store.isCongested()).isFalse();
    assertThat(replica.get(KEY)).isEqualTo(encode("a"));
  }

  @Test
  void oneLargeUnappliedWriteIsNoCongestionButABacklogIs() {
    replica.run(() -> store.put(KEY, new byte[17 << 20]));
    assertThat(store.isCongested()).isFalse();
    replica.run(() -> store.put(KEY, encode("a")));
    replica.run(() -> store.put(KEY, encode("b")));
    assertThat(store.isCongested()).isTrue();
  }

  @Test
  void writesOfALargeUnappliedBatchAreRead() {
    replica.run(
        () -> {
          store.put(encode("large"), new byte[1 << 20]);
          store.put(KEY, encode("a"));
          store.get(KEY, _ -> {});
          store.append(KEY, encode("b"));
          store.append(KEY, encode("c"));
        });

    assertThat(replica.get(KEY)).isEqualTo(encode("abc"));
  }

  @Test
  void writeBacklogLastsFromTheOpenBatchUntilItIsApplied() {
    replica.run(
        () -> {
          store.put(KEY, new byte[9 << 20]);
          assertThat(store.hasWriteBacklog()).isTrue();
        });
    assertThat(store.hasWriteBacklog()).isTrue();
    replica.applyAll();
    assertThat(store.hasWriteBacklog()).isFalse();
  }

  @Test
  void growingMemtableAsksForACheckpointThenRefusesWorkThenPausesApplying() {
    StateMachine stateMachine = replica.getStateMachine();
    Set<String> stages = new LinkedHashSet<>();
    for (int i = 0; i < 100; i++) {
      replica.run(() -> store.append(KEY, new byte[1000]));
      replica.applyAll();
      boolean isDirty = stateMachine.needsCheckpoint();
      stages.add(
          !stateMachine.canApply()
              ? "paused"
              : store.isCongested() ? "congested" : isDirty ? "dirty" : "clean");
    }
    assertThat(stages).containsExactly("clean", "dirty", "congested", "paused");

    replica.checkpointAll();

    assertThat(stateMachine.canApply()).isTrue();
    assertThat(store.isCongested()).isFalse();
  }

  @Test
  void snapshotThatFindsTheDiskFullLeavesAWorkingStore() {
    replica.checkpointAll();
    List<byte[]> emptySnapshot = replica.readSnapshot();
    replica.run(() -> store.append(KEY, encode("a")));
    replica.checkpointAll();
    engine.setDiskFull(true);

    assertThat(replica.finishSnapshot(replica.writeSnapshotChunks(emptySnapshot), KEY)).isFalse();

    assertThat(replica.get(KEY)).isEqualTo(encode("a"));
    assertThat(store.isCongested()).isFalse();
  }

  @Test
  void failedCheckpointStopsTheNode() {
    engine.failNextCommit();

    assertThatThrownBy(replica::checkpointAll).hasRootCauseMessage("injected fsync failure");
  }

  @Test
  void damagedDataIsReportedAndNotServed() {
    replica.run(() -> store.append(KEY, encode("a")));
    replica.checkpointAll();
    engine.damageDatabases();

    assertThatThrownBy(() -> replica.get(KEY)).hasMessageContaining("the call has returned");
    assertThat(replica.getDamages()).hasSize(1);
  }

  @Test
  void scanContinuesPastPagesThatTheMemtableHasDeleted() {
    replica.run(() -> IntStream.range(100, 200).forEach(i -> store.put(encode("k" + i), KEY)));
    replica.checkpointAll();
    replica.run(() -> store.deleteRange(encode("k"), encode("k199")));
    replica.applyAll();

    List<Entry> entries =
        replica.await(callback -> store.scan(encode("k"), encode("l"), 1, 100, callback));

    assertThat(entries).extracting(Entry::key).containsExactly(encode("k199"));
  }

  private static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }
}
