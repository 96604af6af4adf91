package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.archive.driver.ArchiveDriver;
import io.twofold.archive.format.ArchiveHeader;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.ChainEnd;
import io.twofold.archive.format.LogSegment;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.ShardArchive;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ArchiveService;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveStatus.State;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Endpoint;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.SimulatedObjectStore.Condition;
import io.twofold.snapshot.cut.ShardRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The rules of the archive, each under the fault that it answers. */
class ArchiveTest {
  private static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
  private static final ShardId ROW_SHARD = new ShardId(Role.ROW, 0);
  private static final ShardId COORDINATOR_SHARD = new ShardId(Role.COORDINATOR, 0);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private SimulatedCluster cluster;
  private SimulatedObjectStore store;
  private ArchiveTrial trial;
  private int nodeCount = 3;
  private int pointIntervalMs = 200;
  private boolean runsVersion6;

  /** B1 and B2. */
  @Test
  void eachPointHasExactlyTheOutcomesBeforeItsTime() {
    startArchive("14d");
    // Raises the terms above those that a new cluster reaches by itself.
    for (int count = 0; count < 3; count++) {
      cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
      world.runFor(2_000);
    }
    delayMarks(COORDINATOR_SHARD, 90);
    List<RestorePoint> points = Stream.generate(trial::awaitNextPoint).limit(8).toList();
    finishWorkload();

    for (RestorePoint point : points) {
      assertThat(trial.getWorkload().findTimeViolations(trial.checkRestore(point), point.timeMs()))
          .isEmpty();
      assertThat(findPoint(point.timeMs() + 1)).isEqualTo(point);
    }
    assertThat(findPoint(points.getLast().timeMs() - 1).number())
        .isEqualTo(points.getLast().number() - 1);
    assertThatThrownBy(() -> findPoint(0)).hasMessageContaining("its earliest time is");
  }

  /** R69. No child can store a base, while retention deletes the earlier bases of other shards. */
  @Test
  void pointsBeforeDuringAndAfterSplitsRestore() {
    startArchive("2s");
    trial.checkRestore(trial.awaitNextPoint());
    ShardMap foundingMap = cluster.getShardMap();
    store.failWrites(
        name ->
            name.contains("/bases/")
                && foundingMap.listAllShards().stream()
                    .noneMatch(shard -> name.contains("/" + shard + "/")));
    for (Role role : ALL_ROLES) {
      ClusterChange change = new ClusterChange.SplitRole(role, foundingMap.getShardCount(role) + 1);
      cluster.waitFor(
          "the split is queued", cluster.callGateway(service -> service.changeCluster(change)));
    }
    trial.checkRestore(trial.awaitNextPoint());
    cluster.waitUntilSettled();
    ClusterChange secondSplit =
        new ClusterChange.SplitShard(cluster.getShardMap().listShards(Role.ROW).getLast());
    cluster.waitFor(
        "the split is queued", cluster.callGateway(service -> service.changeCluster(secondSplit)));
    world.runFor(20_000);
    RestorePoint point = trial.awaitNextPoint();
    assertThat(point.shards()).filteredOn(state -> state.fork() != null).hasSize(4);
    trial.checkRestore(point);

    store.failWrites(_ -> false);
    trial.checkArchive();
    assertThat(trial.awaitNextPoint().shards()).allMatch(state -> state.fork() == null);
  }

  @Test
  void splitDuringAnOutageOfTheStoreIsNoGapAfterARestart() {
    startArchive("14d");
    trial.awaitNextPoint();
    store.failWrites(_ -> true);
    ClusterChange split = new ClusterChange.SplitShard(ROW_SHARD);
    cluster.waitFor(
        "the split is queued", cluster.callGateway(service -> service.changeCluster(split)));
    cluster.waitUntilSettled();
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    cluster.waitUntilHealthy();
    restartLeader(ShardId.METADATA);

    for (long endMs = world.nowMs() + 3_000; world.nowMs() < endMs; world.runFor(1)) {
      assertThat(getStatus().state()).isNotEqualTo(State.GAP);
    }

    store.failWrites(_ -> false);
    trial.checkRestore(trial.awaitNextPoint());
    assertThat(world.getCounter("twofold.archive.gaps")).isZero();
  }

  @Test
  void currentArchiveReadsNoEntryFromTheDisk() {
    startArchive("14d");
    // A shard's first upload starts the caching, and its second reads what was evicted before.
    RestorePoint first = trial.awaitNextPoint();
    RestorePoint later;
    do {
      later = trial.awaitNextPoint();
    } while (!Collections.disjoint(later.shards(), first.shards()));
    long readCount = world.getCounter("twofold.log.disk.reads");
    long byteCount = world.getCounter("twofold.archive.log.bytes");

    world.runFor(6_000);

    assertThat(world.getCounter("twofold.archive.log.bytes")).isGreaterThan(byteCount);
    assertThat(world.getCounter("twofold.log.disk.reads")).isEqualTo(readCount);
  }

  @Test
  void cutWhoseHoldLapsesGivesNoPoint() {
    startArchive("14d");
    delayMarks(COORDINATOR_SHARD, 100);
    delayMarks(ROW_SHARD, 100);
    world.runFor(10_000);

    assertThat(getStatus().latestTime()).isNull();
    assertThat(getStatus().problem()).contains("lapsed hold");
  }

  /**
   * B3. A single node repeats its terms, and passes the archived indexes while the store is down.
   */
  @Test
  void rollbackOfAllDisksEndsTheArchiveAsItIs() {
    nodeCount = 1;
    startArchive("14d");
    trial.awaitNextPoint();
    finishWorkload();
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    List<Host.Image> images = cluster.hosts().stream().map(Host::takeImage).toList();
    cluster.hosts().forEach(host -> host.machine().start());
    commitDocuments("lost", 20);
    trial.awaitNextPoint();
    RestorePoint before = trial.awaitNextPoint();
    store.setCondition(Condition.UNREACHABLE);
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.restoreImage(images.get(host.id()));
    }
    cluster.hosts().forEach(host -> host.machine().start());
    commitDocuments("kept", 100);
    world.runFor(10_000);
    List<String> names = listObjects("");
    store.setCondition(Condition.HEALTHY);
    world.runFor(3_000);
    assertThat(getStatus().state()).isEqualTo(State.DIVERGED);
    stopArchive();
    assertThat(getStatus().latestTime()).isEqualTo(before.getTime());
    assertThat(listObjects("")).isEqualTo(names);
    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, null))
        .hasMessageContaining("another location");
  }

  /** B4. */
  @ParameterizedTest
  @ValueSource(strings = {"row-0/parts", "row-0/bases", "document-1/log", "catalogs"})
  void noPointPrecedesAnObjectThatItNeeds(String directory) {
    startArchive("14d");
    store.failWrites(name -> name.contains(directory));
    world.runFor(5_000);

    assertThat(store.getObjects().keySet()).noneMatch(name -> name.contains("/points/"));
    assertThat(getStatus().state()).isEqualTo(State.STARTING);
    assertThat(getStatus().problem()).contains("the object store is full");
    store.failWrites(_ -> false);
    trial.checkArchive();
  }

  /** B5. The next leader continues from the last point, and so repeats the later segments. */
  @Test
  void entryInTwoSegmentsAppliesOnce() {
    startArchive("14d");
    trial.awaitNextPoint();
    store.failWrites(name -> name.contains("/points/"));
    world.runFor(2_000);
    restartLeader(ShardId.METADATA);
    store.failWrites(_ -> false);

    trial.checkArchive();
    List<String> previousIndexes =
        listObjects("document-0/log").stream()
            .map(name -> name.substring(name.lastIndexOf('-')))
            .toList();
    assertThat(Set.copyOf(previousIndexes)).hasSizeLessThan(previousIndexes.size());
  }

  /** B6. The log grows to many times {@code log_retention_size}, and changes its leader. */
  @ParameterizedTest
  @CsvSource({"8GiB,BEHIND", "16KiB,GAP"})
  void fullStoreDelaysNoCommit(String backlogLimit, State expectedState) {
    startArchive("14d", "archive_backlog_limit", backlogLimit, "log_retention_size", "64KiB");
    RestorePoint before = trial.awaitNextPoint();
    store.setCondition(Condition.FULL);
    commitDocuments("backlog", 1_500);
    restartLeader(COORDINATOR_SHARD);

    assertThat(getStatus().state()).isEqualTo(expectedState);
    assertThat(getStatus().lagMs()).isGreaterThan(5_000);
    assertThat(getStatus().latestTime()).isEqualTo(before.getTime());
    store.setCondition(Condition.HEALTHY);
    assertThat(listChainIds(trial.awaitNextPoint()).equals(listChainIds(before)))
        .isEqualTo(expectedState == State.BEHIND);
    trial.checkArchive();
  }

  @Test
  void currentArchiveKeepsNoLogBeyondItsUsualSize() {
    startArchive("14d", "log_retention_size", "64KiB");
    commitDocuments("traffic", 1_000);

    assertThat(cluster.sumGauge("twofold.log.size.bytes")).isBetween(1L, nodeCount * (128L << 10));
  }

  /** B7. Without the count, all points but the one before the jump would be too old. */
  @Test
  void jumpOfAllClocksDeletesNoRecentPoint() {
    startArchive("1m");
    RestorePoint first = trial.awaitNextPoint();
    world.runFor(2_000);
    cluster
        .hosts()
        .forEach(host -> host.machine().setWallClockOffsetMs(Duration.ofDays(30).toMillis()));
    world.runFor(10_000);

    assertThat(getStatus().latestTime()).isAfter(first.getTime().plus(Duration.ofDays(29)));
    assertThat(getStatus().earliestTime()).isEqualTo(first.getTime());
  }

  @Test
  void oneSlowClockAndOneStoppedNodeDoNotMoveTheTimesOfPoints() {
    startArchive("14d");
    trial.awaitNextPoint();
    List<Host> followers = listMetadataFollowers();
    followers.getFirst().machine().setWallClockOffsetMs(-600_000);
    followers.getLast().machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(10_000);

    assertThat(trial.awaitNextPoint().timeMs()).isBetween(getTimeMs() - 1_000, getTimeMs());
  }

  /** B8. */
  @ParameterizedTest
  @ValueSource(longs = {86_400_000, -86_400_000})
  void pointsFollowTheClocksAfterAnErrorOfAll(long offsetMs) {
    startArchive("14d", "archive_base_interval", "2s");
    RestorePoint before = trial.awaitNextPoint();
    setWallClockOffsetMs(offsetMs);
    world.runFor(6_000);
    setWallClockOffsetMs(0);
    world.runFor(2_000);
    RestorePoint after = trial.awaitNextPoint();
    assertThat(after.timeMs()).isBetween(getTimeMs() - 1_000, getTimeMs());
    int baseCount = listObjects("row-0/bases").size();
    restartLeader(ShardId.METADATA);
    world.runFor(3_000);

    assertThat(findPoint(before.timeMs() + 1)).isEqualTo(before);
    assertThat(findPoint(after.timeMs() + 1)).isEqualTo(after);
    assertThat(listObjects("row-0/bases")).hasSizeGreaterThan(baseCount);
    assertThat(getStatus().state()).isEqualTo(State.CURRENT);
    trial.checkArchive();
  }

  /** B8. */
  @Test
  void archiveWithAPointInTheFutureIsBehindUntilTheUpgradeIsFinalized() {
    runsVersion6 = true;
    startArchive("14d");
    trial.awaitNextPoint();
    setWallClockOffsetMs(86_400_000);
    world.runFor(1_000);
    setWallClockOffsetMs(0);
    world.runFor(20_000);
    assertThat(getStatus().state()).isEqualTo(State.BEHIND);
    assertThat(getStatus().problem()).contains("ahead of the clocks");
    assertThatThrownBy(() -> findPoint(getTimeMs())).hasMessageContaining("--point");

    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.PROCESS_KILL);
      host.machine().installRelease(7);
      host.machine().start();
      world.runFor(1_000);
      cluster.waitUntilSettled();
    }
    cluster.waitFor(
        "the finalization",
        cluster.callGateway(service -> service.changeCluster(new ClusterChange.Finalize())));
    world.runFor(1_000);

    RestorePoint point = trial.awaitNextPoint();
    assertThat(findPoint(getTimeMs())).isEqualTo(point);
    assertThat(getStatus().state()).isEqualTo(State.CURRENT);
    trial.checkArchive();
  }

  @Test
  void lagGrowsWhileTheLatestPointIsInTheFuture() {
    startArchive("14d");
    setWallClockOffsetMs(86_400_000);
    world.runFor(3_000);
    store.setCondition(Condition.UNREACHABLE);
    setWallClockOffsetMs(0);
    world.runFor(8_000);

    assertThat(getStatus().state()).isEqualTo(State.BEHIND);
    assertThat(getStatus().lagMs()).isGreaterThan(7_000);
  }

  @Test
  void retentionPassesPointsOfTheFuture() {
    startArchive("3s");
    trial.awaitNextPoint();
    setWallClockOffsetMs(86_400_000);
    world.runFor(1_000);
    setWallClockOffsetMs(0);
    world.runFor(12_000);

    assertThat(getStatus().earliestTime().toEpochMilli())
        .isBetween(getTimeMs() - 6_000, getTimeMs() - 3_000);
  }

  @Test
  void newLeaderThatCannotReadTheStoreKnowsTheLag() {
    startArchive("14d");
    world.runFor(2_000);
    store.setCondition(Condition.UNREACHABLE);
    world.runFor(20_000);
    restartLeader(ShardId.METADATA);

    assertThat(getStatus().state()).isEqualTo(State.BEHIND);
    assertThat(cluster.sumGauge("twofold.archive.lag.seconds")).isGreaterThan(20);
  }

  @Test
  void verificationReadsThePartsOfANewShardThatEqualThoseOfItsParent() {
    startArchive("14d");
    trial.awaitNextPoint();
    ShardId child = new ShardId(Role.ROW, 1);
    store.failWrites(name -> name.contains(child + "/bases"));
    cluster.waitFor(
        "the split is queued",
        cluster.callGateway(
            service -> service.changeCluster(new ClusterChange.SplitShard(ROW_SHARD))));
    cluster.waitUntilSettled();
    world.runFor(2_000);
    store.failWrites(_ -> false);
    world.runFor(3_000);
    stopArchive();
    // The files of a real child are hard links to those of its parent, and so have the same keys.
    trial.readArchive(
        archive -> {
          Base.Summary summary = archive.getShard(child).readBase(1).summary();
          store.getObjects().remove(archive.getShard(child).getBaseName(1));
          archive
              .getShard(child)
              .putBase(new Base(summary, archive.getShard(ROW_SHARD).readBase(1).files()));
          return summary;
        });
    store.getObjects().keySet().removeAll(listObjects(child + "/parts"));

    assertThat(verifyArchive(false))
        .isNotEmpty()
        .allMatch(problem -> problem.contains(child + "/parts") && problem.endsWith("is missing"));
  }

  @Test
  void archiveKeepsItsRetentionWhileAnotherOneIsUsed() {
    startArchive("90d");
    trial.awaitNextPoint();
    stopArchive();
    runOtherArchive();

    assertThatThrownBy(() -> callStart("/remounted", "2s"))
        .hasMessageContaining("needs a change_token");
    callStart("/remounted", null);
    assertThat(getStatus().retention()).isEqualTo("90d");
  }

  /** Release 0.6.0 may have resumed it with a longer retention, and does not update the record. */
  @Test
  void archiveThatWasLeftBeforeTheFinalizationNeedsItsRetentionAgain() {
    runsVersion6 = true;
    startArchive("60d");
    trial.awaitNextPoint();
    stopArchive();
    runOtherArchive();

    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, null))
        .hasMessageContaining("no record of the retention");
  }

  /** B3. */
  @Test
  void oldDiskWhoseLogIsDiscardedDoesNotContinueTheArchive() {
    rollBackArchivedCluster("archive_backlog_limit", "16KiB", "log_retention_size", "64KiB");
    commitDocuments("kept", 1_500);
    List<String> names = listObjects("");
    store.setCondition(Condition.HEALTHY);
    world.runFor(40_000);

    assertThat(getStatus().state()).isEqualTo(State.DIVERGED);
    assertThat(listObjects("")).isEqualTo(names);
    assertThat(cluster.sumGauge("twofold.archive.lag.seconds")).isGreaterThan(30);
    runOtherArchive();
    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, "14d"))
        .hasMessageContaining("another location");
  }

  /** B10. */
  @Test
  void rebootedClusterWithADivergedArchiveServesNothingUntilTheLossIsAccepted() {
    rollBackArchivedCluster();
    store.setCondition(Condition.HEALTHY);
    world.runFor(5_000);
    cluster.hosts().getFirst().machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);

    assertThat(readRow().error().message()).isEqualTo(ClusterStatus.LOSS_WARNING);
    assertThat(submit(new Request.OpenSnapshot(1_000)).status()).isEqualTo(Status.RETRY);
    assertThat(
            cluster
                .waitFor("the status", cluster.callGateway(ClusterService::getStatus))
                .isHealthy())
        .isFalse();
    stopArchive();
    assertThat(readRow().isCommitted()).isTrue();
    world.runFor(2_000);
    assertThat(getStatus().state()).isEqualTo(State.STOPPED);
    assertThat(getStatus().problem()).contains("cannot be resumed");
    assertThat(cluster.sumGauge("twofold.archive.lag.seconds")).isZero();
  }

  /** B11. The requests arrive before any shard has a leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void clusterOnOldDisksAnswersNoRequestBeforeItHasReadTheStore(int count) {
    rollBackArchivedCluster(count);
    store.setCondition(Condition.HEALTHY);

    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      CallService service = cluster.hosts().get(index % count).node().transactions();
      replies.add(
          service.submit(index % 10 == 0 ? new Request.OpenSnapshot(1_000) : createRowRead()));
      world.runFor(10);
    }

    for (CompletableFuture<Reply> reply : replies) {
      assertThat(cluster.waitFor("a reply", reply).status()).isEqualTo(Status.RETRY);
    }
    assertThat(getStatus().state()).isEqualTo(State.DIVERGED);
  }

  /** B11. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void clusterOnOldDisksServesNoStaleReadWhileTheStoreIsSlow(int count) {
    rollBackArchivedCluster(count);
    store.setCondition(Condition.HEALTHY);
    setStoreBlocked(true);
    world.runFor(3_000);

    for (long endMs = world.nowMs() + 40_000; world.nowMs() < endMs; world.runFor(1_000)) {
      assertThat(readRow().isCommitted()).isFalse();
    }
    setStoreBlocked(false);
    world.runFor(3_000);
    assertThat(readRow().error().message()).isEqualTo(ClusterStatus.LOSS_WARNING);
  }

  /** B11. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedClusterServesOnceAHungStoreHasTimedOutOrItsArchiveIsStopped(boolean isStopped) {
    startArchive("14d");
    trial.awaitNextPoint();
    setStoreBlocked(true);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(10_000);
    assertThat(getStatus().problem()).contains("serves no transaction");

    if (isStopped) {
      stopArchive();
    }
    world.runFor(isStopped ? 1_000 : 55_000);

    assertThat(readRow().isCommitted()).isTrue();
  }

  /** B11. */
  @Test
  void restartWithoutARebootDoesNotWaitForAHungStore() {
    startArchive("14d");
    trial.awaitNextPoint();
    setStoreBlocked(true);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(3_000);

    assertThat(readRow().isCommitted()).isTrue();
  }

  @Test
  void archiveThatHangsBeforeItsFirstPointIsBehind() {
    startArchive("14d");
    setStoreBlocked(true);
    world.runFor(10_000);

    ArchiveStatus status = getStatus();

    assertThat(status.latestTime()).isNull();
    assertThat(status.state()).isEqualTo(State.BEHIND);
    assertThat(status.problem()).contains("does not answer");
  }

  private void setStoreBlocked(boolean isBlocked) {
    for (Host host : cluster.hosts()) {
      host.machine().blockWorkers(name -> isBlocked && name.equals("archive-driver"));
    }
  }

  /** B11. The copy of the latest point has a number that the cluster has not recorded. */
  @Test
  void rebootedClusterThatHasAllEntriesOfAnUnrecordedPointServes() {
    startArchive("14d");
    trial.awaitNextPoint();
    finishWorkload();
    RestorePoint last = trial.awaitNextPoint();
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    trial.readArchive(
        archive ->
            archive.putPoint(
                new RestorePoint(
                    last.number() + 1,
                    last.timeMs() + 1,
                    last.epochId(),
                    last.catalogName(),
                    last.foundingCounts(),
                    last.shards(),
                    last.runStartNumber())));
    cluster.hosts().forEach(host -> host.machine().start());
    world.runFor(5_000);

    assertThat(readRow().isCommitted()).isTrue();
    trial.checkArchive();
  }

  /** B11. */
  @Test
  void rebootedClusterServesWhileTheStoreIsUnreachable() {
    startArchive("14d");
    trial.awaitNextPoint();
    store.setCondition(Condition.UNREACHABLE);
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(3_000);

    assertThat(readRow().isCommitted()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "transfer6-11: without the store, old disks look like those of an ordinary reboot",
      withExceptions = MultipleFailuresError.class)
  void clusterOnOldDisksServesNoStaleReadWhileTheStoreIsUnreachable() {
    rollBackArchivedCluster();
    world.runFor(5_000);

    Reply reply = readRow();

    assertAll(() -> assertThat(reply.isCommitted()).as("%s", reply).isFalse());
  }

  /** B10. The last point is replaced by one that a copy of the cluster could have written. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void clusterThatWasNotRebootedServesAfterItsArchiveHasDiverged(int count) {
    nodeCount = count;
    startArchive("14d");
    RestorePoint last = trial.awaitNextPoint();
    RestorePoint.ShardState state = last.shards().getFirst();
    ChainEnd end = new ChainEnd(state.end().chainId(), new LogPosition(1, 1_000_000), 0, 0);
    trial.readArchive(
        archive ->
            archive.putPoint(
                new RestorePoint(
                    last.number() + 1,
                    last.timeMs() + 1,
                    last.epochId(),
                    last.catalogName(),
                    last.foundingCounts(),
                    List.of(state.withEnd(end)),
                    last.runStartNumber())));
    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);

    assertThat(getStatus().state()).isEqualTo(State.DIVERGED);
    commitDocuments("later", 1);
  }

  /** B6. */
  @Test
  void backlogIsDroppedBeforeTheDiskIsFull() {
    nodeCount = 1;
    startArchive("14d", "log_retention_size", "64KiB", "disk_reserve", "512KiB");
    trial.awaitNextPoint();
    finishWorkload();
    store.setCondition(Condition.UNREACHABLE);
    cluster.hosts().getFirst().machine().disk().setCapacityBytes(3 << 20);
    commitDocuments("backlog", 6_000);

    assertThat(world.getCounter("twofold.storage.disk.full")).isZero();
  }

  /** B4. With {@code lostMs} 0 the store keeps the latest point, and loses only later segments. */
  @ParameterizedTest
  @CsvSource({"3000,false", "0,true"})
  void storeThatHasLostItsLatestWritesGetsThemAgain(int lostMs, boolean refusesPoints) {
    startArchive("14d", "archive_base_interval", "1h");
    trial.awaitNextPoint();
    trial.awaitNextPoint();
    Map<String, byte[]> standby = Map.copyOf(store.getObjects());
    store.failWrites(name -> refusesPoints && name.contains("/points/"));
    world.runFor(lostMs + 1_000);
    store.getObjects().keySet().retainAll(standby.keySet());
    store.failWrites(_ -> false);

    trial.checkArchive();
  }

  @Test
  void storeThatHasLostASegmentOfTheCurrentRoundGetsItAgain() {
    pointIntervalMs = 1_000;
    startArchive("14d", "archive_base_interval", "1h");
    trial.awaitNextPoint();
    trial.awaitNextPoint();
    trial.awaitNextPoint();
    assertThat(verifyArchive(false)).isEmpty();
    trial.awaitNextPoint();
    Map<String, byte[]> standby = Map.copyOf(store.getObjects());
    List<String> segments = listObjects("/log/");
    List<String> points = listObjects("/points/");
    cluster.waitUntil("a segment is stored", 5_000, () -> !listObjects("/log/").equals(segments));
    assertThat(listObjects("/points/")).isEqualTo(points);

    store.getObjects().keySet().retainAll(standby.keySet());
    trial.awaitNextPoint();
    trial.awaitNextPoint();

    assertThat(verifyArchive(false)).isEmpty();
  }

  /** B4. The store loses objects between the check of a point and its publication. */
  @ParameterizedTest
  @CsvSource({"/log/,false", "/log/,true", "/catalogs/,false"})
  void pointsAfterOneThatHasLostAnObjectRestore(String directory, boolean changesLeader) {
    startArchive("14d", "archive_base_interval", "1h");
    trial.awaitNextPoint();
    trial.awaitNextPoint();
    List<String> kept = listObjects(directory);
    List<String> lost = new ArrayList<>();
    store.failWrites(
        name -> {
          if (name.contains("/points/") && lost.isEmpty()) {
            listObjects(directory).stream()
                .filter(other -> !kept.contains(other))
                .forEach(lost::add);
            lost.forEach(store.getObjects()::remove);
          }
          return false;
        });
    if (directory.equals("/catalogs/")) {
      cluster.changeSchema(new SchemaChange.CreateCollection("notes"));
    }
    cluster.waitUntil("an object is lost", 5_000, () -> !lost.isEmpty());
    if (changesLeader) {
      restartLeader(ShardId.METADATA);
    }

    world.runFor(3_000);
    RestorePoint later = trial.awaitNextPoint();
    finishWorkload();
    trial.checkRestore(later);
    if (!changesLeader) {
      assertThat(verifyArchive(false)).as("the incomplete point is deleted").isEmpty();
    }
  }

  /** B4. The store loses a part between the uploader's listing and the base's write. */
  @Test
  void baseThatHasLostAPartIsReplaced() {
    startArchive("14d", "archive_base_interval", "1h");
    store.failWrites(
        name -> {
          if (name.endsWith("row-0/bases/0000000000000001")) {
            listObjects("row-0/parts").forEach(store.getObjects()::remove);
          }
          return false;
        });

    trial.checkArchive();
    assertThat(listObjects("row-0/bases")).hasSize(2);
  }

  /** R40. The images predate either a recovery, or the resumption of their stopped archive. */
  @ParameterizedTest
  @CsvSource({"false,true", "true,true", "true,false"})
  void recoveryOfOldImagesIsRefusedByTheArchive(boolean isStopped, boolean isMountedOnDriver) {
    startArchive("14d");
    trial.awaitNextPoint();
    finishWorkload();
    if (isStopped) {
      stopArchive();
    }
    List<Host> survivors = cluster.hosts().subList(0, 2);
    Host lost = cluster.hosts().getLast();
    ClusterChange recovery = new ClusterChange.Recover(List.of(lost.toString()), false);
    Supplier<CompletableFuture<?>> recover =
        () -> survivors.getFirst().node().cluster().changeCluster(recovery);
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    List<Host.Image> images = survivors.stream().map(Host::takeImage).toList();
    (isStopped ? cluster.hosts() : survivors).forEach(host -> host.machine().start());
    world.runFor(5_000);
    if (isStopped) {
      callStart(ArchiveTrial.URL, null);
    } else {
      cluster.waitFor("the first recovery", recover.get());
    }
    world.runFor(5_000);
    trial.awaitNextPoint();
    cluster.hosts().stream()
        .map(Host::machine)
        .filter(SimulatedNode::isRunning)
        .forEach(machine -> machine.crash(CrashMode.POWER_LOSS));
    survivors.forEach(host -> host.restoreImage(images.get(host.id())));
    if (!isMountedOnDriver) {
      survivors.getFirst().setObjectStore(new SimulatedObjectStore(world.random()));
    }
    survivors.forEach(host -> host.machine().start());
    world.runFor(5_000);

    assertThatThrownBy(() -> cluster.waitFor("the recovery", recover.get()))
        .hasMessageContaining("the archive has recorded");
  }

  /** B9. */
  @Test
  void archiveResumesAfterAnOlderCopyOfItWasUsed() {
    startArchive("14d", "log_retention_size", "64KiB");
    trial.awaitNextPoint();
    finishWorkload();
    Map<String, byte[]> olderCopy = Map.copyOf(store.getObjects());
    world.runFor(10_000);
    stopArchive();
    Map<String, byte[]> original = Map.copyOf(store.getObjects());
    store.getObjects().keySet().retainAll(olderCopy.keySet());
    callStart("/copy", null);
    trial.awaitNextPoint();
    stopArchive();
    commitDocuments("unarchived", 1_000);
    store.getObjects().clear();
    store.getObjects().putAll(original);

    callStart(ArchiveTrial.URL, null);
    world.runFor(5_000);

    assertThat(getStatus().state()).isEqualTo(State.CURRENT);
  }

  /** B7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClocksExpireNoPoint(boolean areAllFast) {
    startArchive("20s");
    world.runFor(25_000);
    List<Host> followers = listMetadataFollowers();
    cluster.hosts().stream()
        .filter(host -> areAllFast || !followers.contains(host))
        .forEach(host -> host.machine().setWallClockOffsetMs(3_600_000));
    followers.getLast().machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(6_000);

    assertThat(getStatus().earliestTime().toEpochMilli()).isLessThan(getTimeMs() - 20_000);
  }

  /** R40. */
  @Test
  void recoveryThatCannotReadTheArchiveSaysSo() {
    startArchive("14d");
    trial.awaitNextPoint();
    store.setCondition(Condition.UNREACHABLE);
    Host lost = cluster.hosts().getLast();
    lost.machine().crash(CrashMode.POWER_LOSS);
    world.runFor(5_000);

    ClusterStatus status =
        cluster.waitFor(
            "the recovery",
            cluster
                .hosts()
                .getFirst()
                .node()
                .cluster()
                .changeCluster(new ClusterChange.Recover(List.of(lost.toString()), false)));

    assertThat(status.nodes().getFirst().warnings()).contains(ClusterStatus.UNREAD_ARCHIVE_WARNING);
  }

  /** B7. */
  @Test
  void fullStoreIsPruned() {
    startArchive("6s", "archive_base_interval", "1s");
    world.runFor(8_000);
    store.setCondition(Condition.FULL);
    world.runFor(200);
    int pointCount = listObjects("/points/").size();
    world.runFor(3_000);

    assertThat(listObjects("/points/")).hasSizeLessThan(pointCount * 3 / 4);
    store.setCondition(Condition.HEALTHY);
    trial.checkArchive();
  }

  /** B7. A request of a deposed leader arrives after its point has been deleted. */
  @Test
  void prunedPointThatIsWrittenAgainIsPrunedAgain() {
    startArchive("2s", "archive_base_interval", "1s");
    RestorePoint first = trial.awaitNextPoint();
    world.runFor(8_000);

    assertThat(trial.<Boolean>readArchive(archive -> archive.putPoint(first))).isTrue();
    world.runFor(1_000);

    assertThat(getStatus().earliestTime()).isAfter(first.getTime().plusSeconds(5));
    trial.checkArchive();
  }

  /** B7. */
  @Test
  void retentionIgnoresForeignNames() {
    startArchive("2s", "archive_base_interval", "1s");
    trial.awaitNextPoint();
    List<String> names =
        Stream.of("/catalogs/", "row-0/parts/")
            .map(directory -> listObjects(directory).getFirst().replaceFirst("[^/]+$", ".index"))
            .toList();
    names.forEach(name -> store.getObjects().put(name, new byte[0]));
    world.runFor(8_000);

    assertThat(store.getObjects()).containsKeys(names.toArray(String[]::new));
  }

  /** B7. */
  @Test
  void retentionKeepsThePointsBeforeADamagedBase() {
    startArchive("3s", "archive_base_interval", "2s");
    cluster.waitUntil(
        "the second base exists", 10_000, () -> listObjects("row-0/bases").size() == 2);
    world.runFor(500);
    store.failWrites(name -> name.contains("row-0/bases"));
    store.getObjects().get(listObjects("row-0/bases").getLast())[3] ^= 1;
    world.runFor(8_000);

    RestorePoint earliest =
        trial.readArchive(archive -> new PointSearch(archive).findEarliestPoint());
    assertThat(getStatus().earliestTime()).isEqualTo(earliest.getTime());
    finishWorkload();
    trial.checkRestore(earliest);
  }

  /** B7. */
  @Test
  void retentionKeepsWhatItsPointsNeedAndNoMore() {
    startArchive("3s", "archive_base_interval", "1s");
    world.runFor(8_000);
    int earlierCount = listObjects("/log/").size();
    world.runFor(16_000);

    ArchiveStatus status = getStatus();
    assertThat(status.state()).isEqualTo(State.CURRENT);
    assertThat(Duration.between(status.earliestTime(), status.latestTime()).toMillis())
        .isBetween(3_000L, 4_000L);
    assertThat(listObjects("/log/")).hasSizeLessThan(earlierCount * 3 / 2);
    assertThat(listObjects("row-0/bases")).hasSizeBetween(3, 6);
    assertThat(listObjects("row-0/parts")).hasSizeLessThan(30);
    trial.checkArchive();
  }

  @Test
  void baseUploadsOnlyNewFiles() {
    startArchive("2s", "archive_base_interval", "1s");
    world.runFor(1_000);
    finishWorkload();
    world.runFor(3_000);
    for (int count = 0; count < 3; count++) {
      restartLeader(ROW_SHARD);
    }

    Base base =
        trial.readArchive(
            archive ->
                archive
                    .getShard(ROW_SHARD)
                    .readBase(archive.getShard(ROW_SHARD).listBaseNumbers().getLast()));
    assertThat(base.listParts()).anyMatch(part -> part.baseNumber() < base.summary().number());
    trial.checkArchive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void archiveContinuesWhileAllReplicasMove(int replicaCount) {
    nodeCount = replicaCount;
    pointIntervalMs = replicaCount == 1 ? 2_000 : pointIntervalMs;
    startArchive("14d", "archive_base_interval", "1s");
    // The new replicas then need a snapshot.
    commitDocuments("early", replicaCount == 1 ? 1_500 : 0);
    RestorePoint before = trial.awaitNextPoint();
    List<String> oldNames = cluster.hosts().stream().map(Host::toString).toList();
    ClusterService service = cluster.hosts().getFirst().node().cluster();
    List<ClusterChange.NewNode> newNodes =
        Stream.generate(() -> cluster.startJoiningHost(ALL_ROLES).config().toNewNode())
            .limit(replicaCount)
            .toList();
    cluster.waitFor("the addition", service.changeCluster(new ClusterChange.AddNodes(newNodes)));
    cluster.waitFor("the drain", service.changeCluster(new ClusterChange.DrainNodes(oldNames)));
    cluster.waitUntilSettled();

    assertThat(listChainIds(trial.awaitNextPoint())).isEqualTo(listChainIds(before));
    trial.checkArchive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/points/", "/catalogs/", "row-0/bases", "row-0/parts", "row-0/log"})
  void verificationNamesADamagedOrMissingObject(String directory) {
    startArchive("14d");
    world.runFor(3_000);
    stopArchive();
    String name = listObjects(directory).get(listObjects(directory).size() / 2);

    store.getObjects().get(name)[3] ^= 1;
    assertThat(verifyArchive(false)).singleElement().asString().contains(name + " is damaged");
    store.getObjects().remove(name);
    assertThat(verifyArchive(false)).singleElement().asString().contains(name + " is missing");
  }

  @Test
  void onlyADeepVerificationFindsABaseThatContradictsTheLog() {
    startArchive("14d", "archive_base_interval", "2s");
    world.runFor(3_500);
    stopArchive();
    trial.readArchive(
        archive -> {
          ShardArchive shard = archive.getShard(ROW_SHARD);
          Base base = shard.readBase(2);
          store.getObjects().remove(shard.getBaseName(2));
          String rowFileName = "keyspace-" + RowKeys.ROW_KEYSPACE;
          shard.putBase(
              new Base(
                  base.summary(),
                  base.files().stream().filter(file -> !file.name().equals(rowFileName)).toList()));
          return base;
        });

    assertThat(verifyArchive(false)).isEmpty();
    assertThat(verifyArchive(true))
        .singleElement()
        .asString()
        .contains("restore different contents");
  }

  /** B3. */
  @Test
  void segmentOfAnotherHistoryWithTheSamePositionsIsRefused() {
    startArchive("14d");
    ChainEnd start = trial.awaitNextPoint().shards().getLast().end();
    world.runFor(1_000);
    RestorePoint.ShardState state = trial.awaitNextPoint().shards().getLast();
    world.runFor(1_000);
    stopArchive();
    store
        .getObjects()
        .keySet()
        .removeIf(
            name ->
                name.contains(state.shard() + "/log")
                    && LongStream.range(start.getIndex(), state.end().getIndex())
                        .anyMatch(index -> name.endsWith("-" + index)));
    LogSegment emptied =
        new LogSegment(
            start.position(),
            start.digest(),
            Collections.nCopies(
                (int) (state.end().getIndex() - start.getIndex()),
                new LogSegment.Entry(start.position().term(), new byte[0])));
    trial.readArchive(
        archive -> archive.getShard(state.shard()).putSegment(start.chainId(), emptied));

    assertThat(verifyArchive(false)).singleElement().asString().contains("does not continue");
  }

  /** B3. */
  @Test
  void segmentsOfAnotherHistoryBesideThoseOfAPointAreIgnored() {
    startArchive("14d");
    ChainEnd start = trial.awaitNextPoint().shards().getLast().end();
    world.runFor(1_000);
    RestorePoint.ShardState state = trial.awaitNextPoint().shards().getLast();
    finishWorkload();
    stopArchive();
    List<String> names = listObjects(state.shard() + "/log");
    for (long index = start.getIndex() + 1; index <= state.end().getIndex(); index++) {
      List<LogSegment.Entry> entries =
          Collections.nCopies(
              (int) (index - start.getIndex()),
              new LogSegment.Entry(start.position().term(), new byte[0]));
      String suffix = "%05d-%d".formatted(index, start.getIndex());
      if (names.stream().noneMatch(name -> name.endsWith(suffix))) {
        LogSegment foreign = new LogSegment(start.position(), start.digest(), entries);
        trial.readArchive(
            archive -> archive.getShard(state.shard()).putSegment(start.chainId(), foreign));
      }
    }

    assertThat(verifyArchive(true)).isEmpty();
    trial.checkRestore(findPoint(Long.MAX_VALUE));
  }

  /** B5. A restore that resumes after the segment could no longer tell that it was foreign. */
  @Test
  void segmentOfAnotherHistoryIsRefusedBeforeItIsApplied() {
    startArchive("14d");
    ChainEnd start = trial.awaitNextPoint().shards().getLast().end();
    world.runFor(1_000);
    RestorePoint.ShardState state = trial.awaitNextPoint().shards().getLast();
    stopArchive();
    String name =
        listObjects(state.shard() + "/log").stream()
            .filter(other -> other.endsWith("-" + start.getIndex()))
            .findAny()
            .orElseThrow();
    store.getObjects().remove(name);
    int lastIndex = Integer.parseInt(name.replaceAll(".*/|-\\d+$", ""));
    LogSegment foreign =
        new LogSegment(
            start.position(),
            start.digest(),
            Collections.nCopies(
                lastIndex - (int) start.getIndex(),
                new LogSegment.Entry(start.position().term(), new byte[1])));
    trial.readArchive(
        archive -> archive.getShard(state.shard()).putSegment(start.chainId(), foreign));
    List<LogPosition> applied = new ArrayList<>();

    assertThatThrownBy(
            () ->
                trial.readArchive(
                    archive -> {
                      archive.readLog(
                          start.position(), state, (position, _) -> applied.add(position));
                      return applied;
                    }))
        .hasMessageContaining("does not continue");
    assertThat(applied).isEmpty();
  }

  /** B3. Disks that were rolled back to the last point do not contradict any point. */
  @Test
  void baseOfAnotherHistoryAfterTheLastPointIsNotUsed() {
    startArchive("14d");
    world.runFor(3_000);
    stopArchive();
    ChainEnd end =
        findPoint(Long.MAX_VALUE).shards().stream()
            .filter(state -> state.shard().equals(ROW_SHARD))
            .findAny()
            .orElseThrow()
            .end();
    trial.readArchive(
        archive -> {
          ShardArchive shard = archive.getShard(ROW_SHARD);
          Base base = shard.readBase(1);
          LogPosition position = new LogPosition(end.position().term(), end.getIndex() + 1);
          Base.Summary summary =
              new Base.Summary(2, end.chainId(), position, base.summary().nodeId(), getTimeMs());
          shard.putBase(new Base(summary, List.of()));
          return base;
        });

    callStart(ArchiveTrial.URL, null);

    trial.checkArchive();
  }

  @Test
  void damagedLatestPointIsAnErrorAndNoOlderRestore() {
    startArchive("14d");
    world.runFor(3_000);
    stopArchive();
    RestorePoint previous = findPoint(findPoint(Long.MAX_VALUE).timeMs() - 1);
    String name = listObjects("/points/").getLast();
    store.getObjects().put(name, new byte[0]);

    assertThatThrownBy(() -> findPoint(Long.MAX_VALUE))
        .hasMessageContainingAll(name, previous.getTime().toString());
    assertThat(findPoint(previous.timeMs())).isEqualTo(previous);
  }

  @Test
  void stoppedArchiveStaysAsItIsUntilItResumes() {
    startArchive("14d");
    RestorePoint first = trial.awaitNextPoint();
    stopArchive();
    List<String> names = listObjects("");
    world.runFor(3_000);

    assertThat(listObjects("")).isEqualTo(names);
    assertThat(getStatus().state()).isEqualTo(State.STOPPED);
    assertThat(
            trial
                .callArchive(archive -> archive.startArchive(ArchiveTrial.URL, null, null))
                .earliestTime())
        .isEqualTo(first.getTime());
    trial.checkArchive();
  }

  @Test
  void unmountedLocationGetsNoPointAndNoNewArchive() {
    startArchive("14d");
    trial.awaitNextPoint();
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    store.getObjects().clear();
    world.runFor(6_000);

    assertThat(getStatus().state()).isEqualTo(State.BEHIND);
    assertThat(getStatus().problem()).contains("holds no archive");
    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, "14d"))
        .hasMessageContaining("not mounted");
    stopArchive();
    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, "14d"))
        .hasMessageContaining("not mounted");
    assertThat(store.getObjects()).isEmpty();
    store.getObjects().putAll(objects);
    trial.callArchive(archive -> archive.startArchive(ArchiveTrial.URL, null, null));
    trial.checkArchive();
  }

  @Test
  void locationThatIsUnmountedBeforeTheFirstPointIsBehind() {
    startArchive("14d");
    store.failWrites(name -> name.contains("/points/"));
    world.runFor(2_000);
    assertThat(getStatus().latestTime()).isNull();

    store.getObjects().clear();
    world.runFor(2_000);

    assertThat(getStatus().state()).isEqualTo(State.BEHIND);
    assertThat(getStatus().problem()).contains("holds no archive");
  }

  @Test
  void unmountedFormerLocationGetsNoNewArchive() {
    startArchive("90d");
    trial.awaitNextPoint();
    stopArchive();
    runOtherArchive();
    store.getObjects().clear();

    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, null)).hasMessageContaining("not mounted");
    assertThat(store.getObjects()).isEmpty();
  }

  @Test
  void unmountedFormerPathOfTheSameArchiveGetsNoNewArchive() {
    startArchive("90d");
    trial.awaitNextPoint();
    stopArchive();
    callStart("/remounted", null);
    stopArchive();
    store.getObjects().clear();

    assertThatThrownBy(() -> callStart(ArchiveTrial.URL, null)).hasMessageContaining("not mounted");
    assertThat(store.getObjects()).isEmpty();
  }

  @Test
  void startRefusesTheArchiveOfAnotherHistory() throws IOException {
    startCluster();
    ArchiveHeader.createIfAbsent(store, "other", 1);

    assertThatThrownBy(() -> callStart("/archive", null)).hasMessageContaining("another cluster");
  }

  @ParameterizedTest
  @ValueSource(strings = {"row_store_servers", "document_store_servers"})
  void startRefusesExternalDatabases(String key) {
    startCluster(key, "1");

    assertThatThrownBy(() -> callStart("/archive", null))
        .hasMessageContaining("PostgreSQL or MongoDB");
    assertThat(store.getObjects()).isEmpty();
  }

  @Test
  void startRefusesBadArguments() {
    startArchive("14d");

    assertThatThrownBy(() -> callStart("/other", null))
        .hasMessageContaining("stop that archive first");
    assertThatThrownBy(() -> callStart("/archive", "1d"))
        .hasMessageContaining("needs a change_token");
    assertThatThrownBy(() -> callStart("/archive", "14")).hasMessageContaining("retention is '14'");
    assertThatThrownBy(() -> callStart("s3://key:secret@bucket/a", null))
        .hasMessageContaining("without credentials")
        .hasMessageNotContaining("secret");
  }

  private void startCluster(String... keysAndValues) {
    Settings settings =
        Settings.DEFAULTS.with("log_retention_size", "256KiB").with("disk_reserve", "16KiB");
    for (int index = 0; index < keysAndValues.length; index += 2) {
      settings = settings.with(keysAndValues[index], keysAndValues[index + 1]);
    }
    world.setLimits(
        limit ->
            limit.equals(ArchiveDriver.POINT_INTERVAL_MS) ? pointIntervalMs : limit.defaultValue());
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                Collections.nCopies(nodeCount, ALL_ROLES),
                new ShardCounts(2, 1, 2),
                nodeCount,
                settings),
            2);
    store = cluster.getObjectStore();
    if (runsVersion6) {
      for (Host host : cluster.hosts()) {
        host.machine().crash(CrashMode.POWER_LOSS);
        host.eraseDisk();
        host.machine().installRelease(6);
        host.requestBootstrap();
        host.machine().start();
      }
    }
    cluster.waitUntilHealthy();
  }

  private void startArchive(String retention, String... keysAndValues) {
    startCluster(keysAndValues);
    trial = new ArchiveTrial(cluster, new Timeline(world, null), retention);
  }

  private void rollBackArchivedCluster(String... keysAndValues) {
    rollBackArchivedCluster(1, keysAndValues);
  }

  /** Restarts all nodes on images that lack 20 archived commits, with the store unreachable. */
  private void rollBackArchivedCluster(int count, String... keysAndValues) {
    nodeCount = count;
    startArchive("14d", keysAndValues);
    trial.awaitNextPoint();
    finishWorkload();
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    List<Host.Image> images = cluster.hosts().stream().map(Host::takeImage).toList();
    cluster.hosts().forEach(host -> host.machine().start());
    commitDocuments("lost", 20);
    trial.awaitNextPoint();
    trial.awaitNextPoint();
    store.setCondition(Condition.UNREACHABLE);
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.restoreImage(images.get(host.id()));
    }
    cluster.hosts().forEach(host -> host.machine().start());
  }

  /** Starts and stops an archive in an empty store, and then puts the former objects back. */
  private void runOtherArchive() {
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    store.getObjects().clear();
    callStart("/other", "30d");
    trial.awaitNextPoint();
    stopArchive();
    store.getObjects().clear();
    store.getObjects().putAll(objects);
  }

  private List<Host> listMetadataFollowers() {
    Host leader = cluster.findLeader(cluster.hosts().getFirst(), ShardId.METADATA).orElseThrow();
    return cluster.hosts().stream().filter(host -> !host.equals(leader)).toList();
  }

  private long getTimeMs() {
    return SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs();
  }

  private void setWallClockOffsetMs(long offsetMs) {
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(offsetMs));
  }

  private Reply readRow() {
    return submit(createRowRead());
  }

  private static Request createRowRead() {
    return new Request.OneShot(
        null, List.of(new Operation.RowGet("transfers", Map.of("id", Value.of(-1)), false)));
  }

  private Reply submit(Request request) {
    return cluster.waitFor(
        "a reply", cluster.hosts().getFirst().node().transactions().submit(request));
  }

  private void callStart(String url, String retention) {
    cluster.waitFor(
        "the start",
        cluster.callGateway(service -> service.getArchive().startArchive(url, retention, null)));
  }

  private void stopArchive() {
    trial.callArchive(archive -> archive.stopArchive(null));
    world.runFor(500);
  }

  private ArchiveStatus getStatus() {
    return trial.callArchive(ArchiveService::getArchiveStatus);
  }

  private List<String> verifyArchive(boolean isDeep) {
    return trial.callArchive(archive -> archive.verifyArchive(isDeep)).problems();
  }

  private RestorePoint findPoint(long timeMs) {
    return trial.readArchive(archive -> new PointSearch(archive).getPointAt(timeMs));
  }

  private List<String> listObjects(String directory) {
    return store.getObjects().keySet().stream().filter(name -> name.contains(directory)).toList();
  }

  private static List<Long> listChainIds(RestorePoint point) {
    return point.shards().stream().map(state -> state.end().chainId()).toList();
  }

  private void finishWorkload() {
    cluster.waitFor("the workload ends", trial.getWorkload().finish());
  }

  private void restartLeader(ShardId shard) {
    Host leader = cluster.findLeader(cluster.hosts().getFirst(), shard).orElseThrow();
    leader.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(2_000);
    leader.machine().start();
    cluster.waitUntilSettled();
  }

  /** Commits transactions that each write a row and a document, and that none may refuse. */
  private void commitDocuments(String prefix, int count) {
    cluster.waitUntilSettled();
    cluster.changeSchema(new SchemaChange.CreateCollection("notes"));
    for (int index = 0; index < count; index++) {
      List<Operation> writes =
          List.of(
              new Operation.DocumentPut(
                  "notes", prefix + index, world.random().longs(20).boxed().toList().toString()),
              new Operation.RowPut(
                  "transfers", Map.of("id", Value.of(-1)), Map.of("client", Value.of(index))));
      Reply reply =
          cluster.waitFor(
              "a commit",
              cluster
                  .hosts()
                  .getFirst()
                  .node()
                  .transactions()
                  .submit(new Request.OneShot(prefix + index, writes)));
      assertThat(reply.isCommitted()).as("%s", reply).isTrue();
      world.runFor(10);
    }
  }

  /** Delays every MARK for {@code shard}. */
  private void delayMarks(ShardId shard, int delayMs) {
    Interceptor[] marks = new Interceptor[1];
    marks[0] =
        world
            .network()
            .hold(
                message -> {
                  if (message.address() != Endpoint.BACKUP.getAddress(shard)) {
                    return false;
                  }
                  ByteReader reader = message.openReader();
                  reader.readVarint();
                  reader.readLong();
                  boolean isMark = ShardRequest.decode(reader).kind() == ShardRequest.Kind.MARK;
                  if (isMark) {
                    world.schedule(delayMs, marks[0]::release);
                    world.schedule(delayMs + 20, () -> delayMarks(shard, delayMs));
                  }
                  return isMark;
                });
  }
}
