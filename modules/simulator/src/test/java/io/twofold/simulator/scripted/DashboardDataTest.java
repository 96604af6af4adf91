package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Inspection;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.simulation.CrashMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The inspection and status data that the dashboard shows. */
final class DashboardDataTest extends ScriptedCluster {
  @Test
  void lockOfAScanIsListed() {
    startCluster(StoreKind.ROWS);
    beginWith(ID, new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 10, null));
    assertLockTimeout(first.increment());

    List<Inspection.LockedKey> locks = inspectCluster().locks();

    assertSoftly(softly -> softly.assertThat(locks).isNotEmpty());
  }

  @Test
  void intentionLockIsNotListedAsEscrow() {
    startCluster(StoreKind.ROWS);
    beginWith(ID, new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 10, null));
    CompletableFuture<Reply> reply = submit(createId(), first.increment());
    world.runFor(200);
    assertThat(reply).isNotDone();

    assertThat(inspectCluster().locks())
        .flatExtracting(Inspection.LockedKey::waiters)
        .extracting(Inspection.LockRequest::mode)
        .containsExactly("INTENTION");
  }

  @Test
  void lockThatRefusedAWriterIsListedAmongManyOthers() {
    startCluster(StoreKind.ROWS);
    Stream<Operation> inserts =
        LongStream.range(1_000, 1_600).mapToObj(key -> new Tally(first.shard(), key).insert());
    beginWith(ID, inserts.toArray(Operation[]::new));
    assertLockTimeout(new Tally(first.shard(), 1_599).insert());

    List<String> keys = inspectCluster().locks().stream().map(Inspection.LockedKey::key).toList();

    assertSoftly(softly -> softly.assertThat(keys).anyMatch(key -> key.contains("1599")));
  }

  @Test
  void refusalsAreCountedAcrossHoldersUntilTheyPause() {
    startCluster(StoreKind.ROWS);
    for (int holderIndex = 0; holderIndex < 3; holderIndex++) {
      String holder = beginWith(createId(), createPut("k"));
      call(new Request.OneShot(createId(), List.of(createPut("k")), 300));
      call(new Request.Rollback(holder));
    }
    beginWith(ID, createPut("k"));

    assertThat(inspectCluster().locks().getFirst().refusalCount()).isEqualTo(3);
    world.runFor(2_500);
    assertThat(inspectCluster().locks().getFirst().refusalCount()).isZero();
  }

  @Test
  void everyQueuedWriterIsAWaiterOrNamesOne() {
    startCluster(StoreKind.ROWS);
    beginWith(ID, createPut("k"));
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), createPut("k"))).limit(8).toList();
    world.runFor(500);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    Inspection inspection = inspectCluster();

    List<String> waiters =
        inspection.locks().getFirst().waiters().stream()
            .map(Inspection.LockRequest::attempt)
            .toList();
    assertThat(inspection.transactions())
        .filteredOn(open -> open.state() == Inspection.State.RUNNING)
        .hasSize(8)
        .allMatch(
            open -> waiters.contains(open.attempt()) || waiters.contains(open.leaderAttempt()));
  }

  @Test
  void additionOfAnIndexIsNotCountedAsReplies() {
    startCluster(StoreKind.ROWS);
    Supplier<List<Map<String, Long>>> replyCounts =
        () -> inspectCluster().traffic().stream().map(Inspection.Traffic::replies).toList();
    List<Map<String, Long>> earlierCounts = replyCounts.get();

    cluster.changeSchema(
        new SchemaChange.AddCollectionIndex(StoreKind.COLLECTION, "by_a", List.of("/a"), false));

    assertThat(replyCounts.get()).isEqualTo(earlierCounts);
  }

  @Test
  void everyWaiterForADocumentIsCounted() {
    int writerCount = 60;
    startCluster(StoreKind.ROWS);
    beginWith(ID, createPut("k"));
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), createPut("k"))).limit(writerCount).toList();
    world.runFor(2_000);
    assertThat(replies).noneMatch(CompletableFuture::isDone);

    int waiterCount = inspectCluster().locks().getFirst().waiterCount();

    assertSoftly(softly -> softly.assertThat(waiterCount).isEqualTo(writerCount));
  }

  @Test
  void hotKeyCountsAWaitForEveryMemberOfAWriteGroup() {
    int writerCount = 61;
    startCluster(StoreKind.ROWS);
    String holder = beginWith(ID, createPut("k"));
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(createId(), createPut("k"))).limit(writerCount).toList();
    world.runFor(3_000);
    call(new Request.Rollback(holder));
    replies.forEach(this::waitFor);

    assertThat(inspectCluster().hotKeys().getFirst().waitCount()).isEqualTo(writerCount);
  }

  @Test
  void abandonAfterTheLeaseIsNotCountedAsAFailure() {
    startCluster(StoreKind.ROWS);
    String handle = call(new Request.Begin(ID, 100, null)).handle();
    world.runFor(500);

    String code = call(new Request.Abandon(handle)).error().code().name();

    assertThat(inspectCluster().traffic())
        .flatExtracting(traffic -> traffic.replies().keySet())
        .contains("ABORTED/" + code)
        .doesNotContain("RETRY/" + code);
  }

  @Test
  void databaseStaysListedWhileItsShardsHaveNoLeader() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    world.runFor(2_000);
    assertThat(listDatabases()).hasSize(1);
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .limit(2)
        .forEach(host -> host.machine().pause());
    world.runFor(10_000);

    List<ClusterStatus.DatabaseState> databases = listDatabases();

    assertSoftly(softly -> softly.assertThat(databases).hasSize(1));
  }

  @Test
  void flushLagSurvivesARestartOfTheRowNodes() {
    int outageMs = 20_000;
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    assertThat(waitFor(submit(ID, first.increment())).error()).isNull();
    cluster.listRowDatabases().getFirst().failCalls(100);
    world.runFor(outageMs);
    assertThat(listDatabases().getFirst().unflushedCount()).isPositive();
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);

    long lagMs = listDatabases().getFirst().flushLagMs();

    assertSoftly(softly -> softly.assertThat(lagMs).isGreaterThanOrEqualTo(outageMs));
  }

  @Test
  void flushLagSurvivesARestartOfTheDocumentNodes() {
    int outageMs = 20_000;
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    world.runFor(outageMs);
    commit(first.increment());
    cluster.getDocumentDatabase().failCalls(100);
    world.runFor(outageMs);
    assertThat(listDatabases().getFirst().unflushedCount()).isPositive();

    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.DOCUMENT))
        .forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);

    assertThat(listDatabases().getFirst().flushLagMs()).isBetween(24_000L, 26_000L);
  }

  @Test
  void nodeThatStartsWithoutRowLeadersListsTheRowDatabase() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().pause());
    world.runFor(2_000);
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.COORDINATOR))
        .forEach(host -> host.machine().restart(CrashMode.PROCESS_KILL));
    world.runFor(5_000);

    assertThat(listDatabases())
        .extracting(ClusterStatus.DatabaseState::name)
        .containsExactly("row database");
  }

  @Test
  void deadlockNamesBothLongKeys() {
    startCluster(StoreKind.ROWS);
    String leftKey = "l".repeat(128);
    String rightKey = "r".repeat(128);
    String left = beginWith("left", createPut(leftKey));
    String right = beginWith("right", createPut(rightKey));
    waitFor(
        CompletableFuture.allOf(
            submit(createCommit(left, createPut(rightKey))),
            submit(createCommit(right, createPut(leftKey)))));

    String message = inspectCluster().deadlocks().getFirst().message();

    assertThat(message).contains(leftKey, rightKey);
  }

  @Test
  void refusalsAreCountedUntilTheHolderEnds() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, createPut("k"));
    assertLockTimeout(createPut("k"));
    assertLockTimeout(createPut("k"));

    assertThat(inspectCluster().locks())
        .extracting(Inspection.LockedKey::refusalCount)
        .containsExactly(2);

    assertThat(call(createCommit(handle)).error()).isNull();
    beginWith(createId(), createPut("k"));
    assertThat(inspectCluster().locks())
        .extracting(Inspection.LockedKey::refusalCount)
        .containsExactly(0);
  }

  @Test
  void waitersAreCountedBeforeAndAfterTheirGroupStarts() {
    startCluster(StoreKind.ROWS);
    beginWith(ID, createPut("k"));
    for (int index = 0; index < 60; index++) {
      var _ = submit(createOneShot(createId(), 20_000, createPut("k")));
    }

    for (int delayMs : List.of(500, 3_000)) {
      world.runFor(delayMs);
      Inspection.LockedKey lock = inspectCluster().locks().getFirst();
      assertThat(lock.waiterCount()).isEqualTo(60);
      assertThat(lock.waiters()).hasSizeBetween(1, 5);
    }
  }

  @Test
  void inspectionSurvivesTheLossOfItsFirstRequests() {
    startCluster(StoreKind.ROWS);
    world.network().isolate(getGateway().id());
    CompletableFuture<Inspection> inspection = getGateway().node().cluster().inspect();
    world.runFor(50);
    world.network().heal();

    assertThat(waitFor(inspection).unansweredShards()).isEmpty();
  }

  @Test
  void indexIsListedUntilItIsBuilt() {
    startCluster(StoreKind.ROWS);
    // A build waits for the writers that precede its index.
    String writer = beginWith(ID, first.increment());
    SchemaChange addition =
        new SchemaChange.AddIndex(StoreKind.TABLE, "by_count", List.of("count"));
    CompletableFuture<?> added = getGateway().node().cluster().changeSchema(addition);
    world.runFor(500);

    assertThat(inspectCluster().indexBuilds())
        .containsExactly(
            new Inspection.IndexBuild("table " + StoreKind.TABLE, "by_count", false, null));

    call(new Request.Rollback(writer));
    waitFor(added);
    Inspection inspection = inspectCluster();
    assertThat(inspection.indexBuilds()).isEmpty();
    assertThat(inspection.transactions()).isEmpty();
  }

  private void assertLockTimeout(Operation write) {
    assertThat(call(createOneShot(createId(), 50, write)).error().code())
        .isEqualTo(ErrorCode.LOCK_TIMEOUT);
    world.runFor(200);
  }

  private static Operation createPut(String key) {
    return new Operation.DocumentPut(StoreKind.COLLECTION, key, "1");
  }

  private Inspection inspectCluster() {
    Inspection inspection = waitFor(getGateway().node().cluster().inspect());
    assertThat(inspection.unansweredShards()).isEmpty();
    return inspection;
  }

  private List<ClusterStatus.DatabaseState> listDatabases() {
    return waitFor(getGateway().node().cluster().getStatus()).listDatabases();
  }
}
