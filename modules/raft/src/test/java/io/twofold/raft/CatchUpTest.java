package io.twofold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.log.LogSettings;
import io.twofold.runtime.Settings;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 needs a snapshot while node 1 keeps writing. The log's retention size is 32 KiB. */
class CatchUpTest {
  private RaftCluster cluster;
  private boolean wasCongested;

  @Test
  void throttleBelowTheWriteRateDoesNotKeepAFollowerBehind() {
    startWithLaggingFollower(RaftCluster.SETTINGS.with(RaftSettings.CATCH_UP_RATE.key(), "4KiB"));
    cluster.network.heal();
    writeFor(3_000);
    assertThat(cluster.getStatus(1).caughtUpNodeIds()).contains(3);
    assertThat(cluster.getCounter("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void logOutgrowsItsLimitForASlowSnapshotAndShrinksAfterIt() {
    startWithLaggingFollower(RaftCluster.SETTINGS);
    cluster.getNode(3).setMaxWorkerDelayMs(1_000);
    cluster.network.heal();
    writeFor(3_000);
    assertThat(cluster.getCounter("snapshots.installed")).isZero();
    assertThat(countRetainedEntries()).isGreaterThan(2_500);

    cluster.getNode(3).setMaxWorkerDelayMs(1);
    writeFor(3_000);
    assertThat(cluster.getStatus(1).caughtUpNodeIds()).contains(3);
    assertThat(cluster.getCounter("snapshots.installed")).isEqualTo(1);
    assertThat(countRetainedEntries()).isLessThan(1_000);
    assertThat(wasCongested).isFalse();
  }

  @Test
  void followerThatAnswersButMakesNoProgressDoesNotHoldTheLogBack() {
    startWithLaggingFollower(RaftCluster.SETTINGS);
    cluster.network.drop(RaftCluster.matchMessages(SnapshotChunk.class));
    cluster.network.heal();
    writeFor(12_000);
    assertThat(countRetainedEntries()).isLessThan(1_000);
    assertThat(wasCongested).isFalse();
  }

  @Test
  void chunkThatTakesHalfAMinuteOnASaturatedLinkIsSentOnce() {
    startWithLaggingFollower(RaftCluster.SETTINGS);
    cluster.network.setSaturated(true);
    Interceptor firstChunks = cluster.network.record(matchChunks(0));
    Interceptor secondChunks = cluster.network.hold(matchChunks(1));
    cluster.network.heal();
    cluster.world.runFor(30_000);
    secondChunks.release();
    cluster.awaitConvergence();

    assertThat(firstChunks.messages()).hasSize(1);
    assertThat(secondChunks.messages()).hasSize(1);
  }

  private static Predicate<Envelope> matchChunks(long sequence) {
    return envelope ->
        RaftMessage.decode(envelope.openReader()) instanceof SnapshotChunk chunk
            && chunk.sequence() == sequence;
  }

  @Test
  void backlogIsSentAtAShareOfTheNodesCatchUpRate() {
    cluster =
        new RaftCluster(
            1,
            3,
            RaftCluster.SETTINGS
                .with(LogSettings.RETENTION_SIZE.key(), "4MiB")
                .with(LogSettings.CACHE_SIZE.key(), "4MiB")
                .with(RaftSettings.CATCH_UP_RATE.key(), "1MiB"));
    cluster.commit(5);
    cluster.network.isolate(3);
    writeFor(4_000);
    cluster.catchUpBandwidth.addConsumers(3);
    cluster.network.heal();
    // The backlog is 512 KB, and the share is 256 KiB a second.
    cluster.world.runFor(1_000);
    assertThat(cluster.getStatus(3).commitIndex()).isBetween(1_500L, 3_000L);
    cluster.awaitConvergence();
    cluster.world.runFor(200);

    assertThat(cluster.catchUpBandwidth.getShare(12)).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void snapshotTransferContinuesAfterThePeerWasSilent(long seed) {
    startWithLaggingFollower(seed, RaftCluster.SETTINGS);
    cluster.getNode(3).setMaxWorkerDelayMs(200);
    cluster.network.heal();
    writeFor(300);
    assertThat(cluster.getStatus(1).isTransferring()).isTrue();
    assertThat(cluster.getCounter("snapshots.installed")).isZero();

    // Each silence outlasts the retention, so one after the catch-up would need a new snapshot.
    for (int i = 0; i < 30 && cluster.getStatus(1).isTransferring(); i++) {
      cluster.network.isolate(3);
      writeFor(700);
      cluster.network.heal();
      writeFor(1_000);
    }
    cluster.getNode(3).setMaxWorkerDelayMs(1);
    assertThat(cluster.getCounter("snapshots.installed")).isEqualTo(1);

    writeFor(20_000);
    assertThat(cluster.getStatus(1).caughtUpNodeIds()).contains(3);
    assertThat(cluster.getCounter("snapshots.installed")).isEqualTo(1);
  }

  @Test
  void followerGainsOnTheLogAlthoughEveryReadOfItTakesSeveralTicks() {
    startWithBacklog("4MiB", 20_000);
    cluster.getNode(1).setMaxWorkerDelayMs(200);
    cluster.network.heal();

    writeFor(4_000);

    assertThat(cluster.getStatus(1).commitIndex() - cluster.getStatus(3).commitIndex())
        .isLessThan(1_000);
  }

  @Test
  void followerGetsHalfOfTheCatchUpRateWhileCommitsAreSlow() {
    startWithBacklog("1MiB", 60_000);
    cluster.network.heal();
    cluster.network.setSendDelayMs(2, 120);

    // The backlog is over 7 MB. A sixteenth of the rate and the log's growth would need 40 s.
    writeFor(15_000);

    assertThat(cluster.getStatus(1).caughtUpNodeIds()).contains(3);
  }

  @Test
  void snapshotWaitsWhileThePeerReceivesThreeOthers() {
    startWithLaggingFollower(RaftCluster.SETTINGS);
    for (int i = 0; i < 3; i++) {
      assertThat(cluster.catchUpBandwidth.tryBeginTransfer(3, 3)).isTrue();
      assertThat(cluster.catchUpBandwidth.tryBeginTransfer(2, 3)).isTrue();
    }
    cluster.network.heal();
    writeFor(3_000);
    assertThat(cluster.getCounter("snapshots.installed")).isZero();
    assertThat(countRetainedEntries()).isLessThan(1_000);

    cluster.catchUpBandwidth.endTransfer(3);
    writeFor(3_000);
    assertThat(cluster.getStatus(1).caughtUpNodeIds()).contains(3);
    assertThat(cluster.catchUpBandwidth.tryBeginTransfer(3, 3)).isTrue();
  }

  private void startWithBacklog(String catchUpRate, int commandCount) {
    cluster =
        new RaftCluster(
            1,
            3,
            RaftCluster.SETTINGS
                .with(LogSettings.RETENTION_SIZE.key(), "64MiB")
                .with(RaftSettings.CATCH_UP_RATE.key(), catchUpRate));
    cluster.commit(5);
    cluster.getStateMachine(1).stopRequestingCheckpoints();
    cluster.getStateMachine(2).stopRequestingCheckpoints();
    cluster.getStateMachine(3).stopRequestingCheckpoints();
    cluster.network.isolate(3);
    writeFor(commandCount);
  }

  private void startWithLaggingFollower(Settings settings) {
    startWithLaggingFollower(1, settings);
  }

  private void startWithLaggingFollower(long seed, Settings settings) {
    cluster = new RaftCluster(seed, 3, settings);
    cluster.commit(5);
    cluster.network.isolate(3);
    writeFor(2_000);
  }

  /** Proposes 1,000 commands a second, which is about three times the retention size. */
  private void writeFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      for (int i = 0; i < 10; i++) {
        cluster.propose(1);
      }
      cluster.world.runFor(10);
      wasCongested |= cluster.getLog(1).isCongested();
    }
  }

  private long countRetainedEntries() {
    return cluster.getLog(1).getLastIndex() - cluster.getLog(1).getBaseIndex();
  }
}
