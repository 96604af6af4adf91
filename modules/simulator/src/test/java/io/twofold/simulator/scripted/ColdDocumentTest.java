package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.StoreKind.COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.cold.ColdReader;
import io.twofold.model.Catalog;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.runtime.ByteWriter;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedObjectStore.Condition;
import io.twofold.transaction.ParticipantRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, reads and recalls of cold documents (R270 to R275). */
class ColdDocumentTest extends TieredCluster {
  private static final int TALLY_COUNT = 4;
  private static final Operation.DocumentScan KEY_SCAN =
      new Operation.DocumentScan(COLLECTION, "", "", "", "", 1_000, null);

  enum Damage {
    MISSING,
    TRUNCATED,
    OTHER_SEGMENT,
    UNREACHABLE
  }

  @BeforeEach
  void start() {
    startColdCluster();
  }

  @Test
  void everyReadGivesTheSameAnswerAfterTheMoveAndTheRecall() {
    cluster.changeSchema(ADDITION);
    commit(putTrip(key0, 7), putTrip(key1, 8), first.increment());
    Operation[] reads = {
      getDocument(key0),
      new Operation.DocumentGet(COLLECTION, key0, "/readings", false),
      new Operation.DocumentGet(COLLECTION, key1, "/absent", false),
      new Operation.DocumentCheck(COLLECTION, key1, PATH, true, null, null),
      first.read(),
      KEY_SCAN,
      lookUpDriver(7)
    };
    List<Result> expected = commit(reads).results();

    moveAll(TALLY_COUNT + 2);

    assertThat(commit(reads).results()).isEqualTo(expected);
    assertThat(call(new Request.ReadSnapshot(openSnapshot(), List.of(reads), 0)).results())
        .isEqualTo(expected);
    setTiering(ColdService.NO_TIERING);
    awaitColdCount(0);
    objects.setCondition(Condition.UNREACHABLE);
    restartDocumentNodes();
    assertThat(commit(reads).results()).isEqualTo(expected);
  }

  @Test
  void documentMovesOnlyAfterItsPeriodAndWithinTenSeconds() {
    setTiering("20s");
    commit(first.increment(), second.increment(), kept.increment(), moved.increment());

    world.runFor(19_000);
    assertThat(getColdStatus().countColdDocuments()).isZero();
    awaitColdCount(TALLY_COUNT);
    assertThat(getColdStatus().state()).isEqualTo(ColdStatus.State.CURRENT);
  }

  @Test
  void writeDuringTheUploadIsKept() {
    blockWorker("cold-mover");
    setTiering("0s");
    world.runFor(2_000);

    commit(first.increment());
    unblockWorkers();
    awaitColdCount(TALLY_COUNT);

    assertThat(readCounts(first)).containsExactly(1L);
  }

  @Test
  void documentStaysLocalUntilItsSegmentWasReadBack() {
    objects.damageWrites(name -> name.startsWith("segments/"));
    setTiering("0s");
    world.runFor(3_000);

    assertThat(getColdStatus().countColdDocuments()).isZero();
    assertThat(getColdStatus().problem()).contains("differs from what was just written");
    objects.damageWrites(_ -> false);
    awaitColdCount(TALLY_COUNT);
    assertThat(readCounts(first, second, kept, moved)).containsOnly(0L);
  }

  @Test
  void documentWithAnInheritedIntentDoesNotMove() {
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment(), second.increment());
    restartDocumentNodes();

    setTiering("0s");
    world.runFor(3_000);
    assertThat(getColdStatus().countColdDocuments()).isEqualTo(TALLY_COUNT - 1);
    commits.cancel();

    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void lockedDocumentDoesNotMove() {
    String handle = beginWith(ID, first.read());

    moveAll(TALLY_COUNT - 1);

    assertThat(call(createCommit(handle, first.increment())).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void preparedAppendCommitsOnANewLeaderWithoutTheStore() {
    moveAll(TALLY_COUNT);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.read(), first.increment(), second.increment());

    objects.setCondition(Condition.UNREACHABLE);
    restartDocumentNodes();
    commits.cancel();

    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void putAndDeleteMaintainTheIndexWithoutTheStore() {
    cluster.changeSchema(ADDITION);
    commit(putTrip(key0, 7), putTrip(key1, 7));
    moveAll(TALLY_COUNT + 2);
    objects.setCondition(Condition.UNREACHABLE);

    commit(putTrip(key0, 8), deleteTrip(key1));

    assertThat(listKeys(lookUpDriver(7), null)).isEmpty();
    assertThat(listKeys(lookUpDriver(8), null)).containsExactly(key0);
  }

  @Test
  void indexIsBuiltFromColdDocumentsAfterAnOutage() {
    commit(putTrip(key0, 7), putTrip(key1, 7));
    moveAll(TALLY_COUNT + 2);
    objects.setCondition(Condition.UNREACHABLE);

    CompletableFuture<Catalog> addition = getService().changeSchema(ADDITION);
    world.runFor(2_000);
    assertThat(addition).isNotDone();
    objects.setCondition(Condition.HEALTHY);
    cluster.changeSchema(ADDITION);

    assertThat(listKeys(lookUpDriver(7), null)).containsExactlyInAnyOrder(key0, key1);
    // The head of key1 has the entries of an earlier version of the indexes.
    objects.setCondition(Condition.UNREACHABLE);
    restartDocumentNodes();
    assertThat(call(createOneShot(ID, 3_000, deleteTrip(key1))).status()).isEqualTo(Status.RETRY);
    objects.setCondition(Condition.HEALTHY);
    world.runFor(1_000);
    commit(deleteTrip(key1));
    assertThat(listKeys(lookUpDriver(7), null)).containsExactly(key0);
  }

  @ParameterizedTest
  @EnumSource
  void failedReadIsRetryWithItsCauseAndLosesNothing(Damage damage) throws IOException {
    commit(first.increment());
    moveAll(TALLY_COUNT);
    Map<String, byte[]> intact = new TreeMap<>(getSegments());
    Host leader = getLeader(first.shard());
    damageSegments(damage);

    List<Reply> replies =
        List.of(
            call(createOneShot(null, 3_000, first.read())),
            call(createOneShot(null, 3_000, KEY_SCAN)),
            call(createOneShot(createId(), 3_000, first.increment())),
            call(new Request.ReadSnapshot(openSnapshot(), List.of(first.read()), 0)));

    for (Reply reply : replies) {
      assertThat(reply.status()).as("%s", reply).isEqualTo(Status.RETRY);
      assertThat(reply.error().code()).as("%s", reply).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(reply.error().message()).contains("cannot read segments/");
    }
    assertThatThrownBy(() -> takeBackup("failed")).hasMessageContaining("cannot read segments/");
    assertThat(getLeader(first.shard())).isEqualTo(leader);
    getSegments().putAll(intact);
    objects.setCondition(Condition.HEALTHY);
    world.runFor(1_000);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  private void damageSegments(Damage damage) {
    switch (damage) {
      case MISSING -> getSegments().clear();
      case TRUNCATED -> getSegments().replaceAll((_, bytes) -> Arrays.copyOf(bytes, 6));
      case OTHER_SEGMENT -> {
        // Each object gets the valid records of the other shard.
        List<byte[]> others = new ArrayList<>(getSegments().values());
        getSegments()
            .replaceAll(
                (_, _) -> {
                  byte[] other = others.removeLast();
                  return new ByteWriter().writeRaw(other).writeRaw(new byte[1_000]).toByteArray();
                });
      }
      case UNREACHABLE -> objects.setCondition(Condition.UNREACHABLE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneShotWriteHoldsNoLockWhileItsReadHangs(boolean editsDocument) {
    Tally depot = createTallyInOtherStore();
    moveAll(TALLY_COUNT);
    blockWorker("cold-reader");

    CompletableFuture<Reply> correction =
        submit(
            ID,
            depot.readForUpdate(),
            depot.increment(),
            editsDocument ? first.increment() : first.read());
    for (int index = 0; index < 20; index++) {
      assertThat(call(createOneShot(createId(), 100, depot.increment())).status())
          .isEqualTo(Status.COMMITTED);
    }
    assertThat(correction).isNotDone();
    unblockWorkers();

    assertThat(waitFor(correction).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(first, depot)).containsExactly(editsDocument ? 1L : 0L, 21L);
  }

  @Test
  void refusedTransactionFetchesAllOfItsDocumentsBeforeItsRestart() {
    List<String> keys = IntStream.range(0, 1_200).mapToObj(index -> "t" + index).toList();
    commit(keys.stream().map(key -> putTrip(key, 7)).toArray(Operation[]::new));
    moveAll(TALLY_COUNT + keys.size());
    Operation[] reads = keys.stream().map(TieredCluster::getDocument).toArray(Operation[]::new);
    blockWorker("cold-reader");

    assertThat(call(createOneShot(null, 100, reads)).status()).isEqualTo(Status.RETRY);
    unblockWorkers();
    world.runFor(100);
    objects.setCondition(Condition.UNREACHABLE);

    assertThat(commit(reads).results()).hasSize(keys.size());
  }

  @Test
  void interactiveCommitWaitsForItsRecall() {
    Tally depot = createTallyInOtherStore();
    moveAll(TALLY_COUNT);
    String handle = beginWith(ID, depot.increment());

    assertThat(call(createCommit(handle, first.increment())).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void interactiveStepStopsWaitingAndItsReadStillFillsTheCache() {
    moveAll(TALLY_COUNT);
    blockWorker("cold-reader");
    String handle = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();

    assertThat(call(createStep(handle, 1, first.read())).error().code())
        .isEqualTo(ErrorCode.LOCK_LOST);
    unblockWorkers();
    world.runFor(100);

    objects.setCondition(Condition.UNREACHABLE);
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void readsAreRefusedAtOnceAfterATimeoutUntilAProbeSucceeds() {
    moveAll(TALLY_COUNT);
    blockWorker("cold-reader");

    assertThat(call(createOneShot(null, 10_000, first.read())).error().message())
        .contains("the store did not answer");
    assertThat(call(createOneShot(null, 100, kept.read())).error().message())
        .contains("has not answered since a request timed out");
    commit(putTrip(key0, 7));
    world.runFor(3_000);
    unblockWorkers();
    world.runFor(2L * ColdReader.TIMEOUT_MS);

    assertThat(readCounts(first, kept)).containsOnly(0L);
  }

  @Test
  void scanAndBackupReadNeighboursWithFewRequests() throws IOException {
    commit(
        IntStream.range(0, 200)
            .mapToObj(index -> putTrip("t" + index, index))
            .toArray(Operation[]::new));
    List<Result> expected = commit(KEY_SCAN).results();
    moveAll(TALLY_COUNT + 200);
    long requestCount = objects.getRangeReadCount();

    assertThat(commit(KEY_SCAN).results()).isEqualTo(expected);
    restartDocumentNodes();
    takeBackup("tiered");

    assertThat(objects.getRangeReadCount() - requestCount).isBetween(4L, 6L);
    objects.getObjects().clear();
    restoreWholeCluster();
    assertThat(getColdStatus()).isEqualTo(ColdStatus.OFF);
    assertThat(commit(KEY_SCAN).results()).isEqualTo(expected);
  }

  @Test
  void scanOnASlowStoreReturnsShortPagesThatCoverAllDocuments() {
    IntStream.range(0, 8).forEach(index -> commit(putTrip("t" + index, index)));
    moveAll(TALLY_COUNT + 8);
    blockWorker("cold-reader");
    world.schedule(150, this::unblockWorkers);

    Reply reply = call(createOneShot(null, 3_000, KEY_SCAN));

    assertThat(getKeys(reply)).hasSizeLessThan(TALLY_COUNT + 8);
    assertThat(listKeys(KEY_SCAN, null)).hasSize(TALLY_COUNT + 8).doesNotHaveDuplicates();
  }

  @Test
  void expiryCountsFromTheWriteBeforeAMoveAndARecall() {
    cluster.changeSchema(SchemaChange.SetExpiry.ofCollection(COLLECTION, Duration.ofSeconds(30)));
    moveAll(TALLY_COUNT);
    world.runFor(20_000);
    String handle = beginWith(ID, first.increment());
    call(new Request.Rollback(handle));
    objects.setCondition(Condition.UNREACHABLE);

    world.runFor(22_000);

    assertThat(readCounts(first, second, kept, moved)).containsOnly(-1L);
  }

  @Test
  void bothHalvesOfASplitServeAndCountTheirColdDocuments() {
    commit(kept.increment(), moved.increment());
    moveAll(TALLY_COUNT);

    splitShard(parent);
    commit(moved.increment());
    setTiering("2d");

    awaitColdCount(TALLY_COUNT - 1);
    assertThat(readCounts(kept, moved)).containsExactly(1L, 2L);
  }
}
