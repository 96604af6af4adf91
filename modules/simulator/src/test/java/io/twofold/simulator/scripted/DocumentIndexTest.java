package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static io.twofold.simulator.scripted.StoreKind.COLLECTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Indexes on document paths (R180 to R185). */
final class DocumentIndexTest extends IndexedCollectionCluster {
  private static final List<String> TRIP_KEYS =
      IntStream.range(100, 160).mapToObj(number -> "t" + number).toList();

  @ParameterizedTest
  @EnumSource
  void entriesFollowEachKindOfWriteAndSurviveASplit(Deployment deployment) {
    startWithTrips(deployment);
    cluster.changeSchema(ADDITION);
    assertThat(listKeys(ALL, null)).isEqualTo(TRIP_KEYS.reversed());
    if (deployment != Deployment.AT_COORDINATOR) {
      splitShard(first.shard());
    }
    assertThat(listKeys(ALL, openSnapshot())).isEqualTo(TRIP_KEYS.reversed());

    commit(
        setDriver("t100", "\"a\""),
        putTrip("t101", "1.0"),
        new Operation.DocumentSet(COLLECTION, "t102", "/driver", "{\"id\":10e-1}", false),
        new Operation.DocumentExpressionSet(COLLECTION, "t103", PATH, "1", false, Map.of(), null),
        new Operation.DocumentUnset(COLLECTION, "t104", "/driver"),
        setDriver("t105", "[1]"),
        setDriver("t106", "null"),
        deleteTrip("t107"),
        new Operation.DocumentAppend(COLLECTION, "t101", "/readings", "5", false));

    for (String snapshot : Arrays.asList(null, openSnapshot())) {
      assertThat(listKeys(lookUpDriver(1), snapshot)).containsExactly("t101", "t102", "t103");
      assertThat(listKeys(ALL, snapshot)).hasSize(57).startsWith("t106").endsWith("t108", "t100");
      assertThat(listKeys(createScan(Map.of(), Map.of(PATH, "2"), Map.of(PATH, "743")), snapshot))
          .containsExactly("t159", "t158");
      assertThat(
              listKeys(
                  ALL.withFilter(new Operation.DocumentFilter("/readings", null, null, 1)),
                  snapshot))
          .containsExactly("t101");
    }
  }

  /** R180: an obsolete entry would make a lookup of its value lock the document. */
  @ParameterizedTest
  @EnumSource
  void commitAndAbortRemoveTheirObsoleteEntries(Deployment deployment) {
    startCluster(deployment);
    cluster.changeSchema(ADDITION);
    commit(putTrip(key0, 1));
    commit(setDriver(key0, 2));
    Reply aborted = waitFor(submit(createId(), setDriver(key0, 3), setDriver(key1, 3)));
    assertThat(aborted.status()).isEqualTo(Status.ABORTED);
    waitUntilNothingIsPrepared();

    beginWith(ID, setDriver(key0, 4));

    assertThat(
            getKeys(call(createOneShot(null, SHORT_TIMEOUT_MS, lookUpDriver(1), lookUpDriver(3)))))
        .isEmpty();
  }

  /** R183. */
  @ParameterizedTest
  @CsvSource({"BUILT_IN, true", "AT_COORDINATOR, false"})
  void lookupSeesOwnWritesAndDelaysOnlyItsPhantoms(Deployment deployment, boolean isWholeValue) {
    startCluster(deployment);
    cluster.changeSchema(ADDITION);
    commit(putTrip("a", 1), putTrip("b", 1), putTrip("c", 5));
    Operation lookup =
        isWholeValue ? lookUpDriver(1) : createScan(Map.of(), Map.of(PATH, "1"), Map.of(PATH, "2"));
    String handle = beginWith(ID, putTrip("d", 1), setDriver("a", 7), lookup);

    CompletableFuture<Reply> phantom = submit(createId(), setDriver("c", 1));
    commit(putTrip("e", 2));
    world.runFor(200);

    assertThat(phantom).isNotDone();
    assertThat(getKeys(call(createCommit(handle, lookup, putTrip("f", 1), lookup))))
        .containsExactly("b", "d", "f");
    assertThat(waitFor(phantom).isCommitted()).isTrue();
  }

  /**
   * R180 and R184: the commit has reached no shard, and a new participant has none of its locks.
   */
  @ParameterizedTest
  @EnumSource
  void lookupsFindAnUndeliveredCommit(Deployment deployment) {
    startCluster(deployment);
    cluster.changeSchema(ADDITION);
    commit(putTrip(key0, 1));
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(setDriver(key0, 2));
    String snapshot = openSnapshot();
    assertThat(listKeys(lookUpDriver(1), snapshot)).isEmpty();
    assertThat(listKeys(ALL, snapshot)).containsExactly(key0);
    pauseLeader(getHostShard(first.shard()));

    CompletableFuture<Reply> lookup = submit(null, lookUpDriver(2));
    world.runFor(100);
    commits.release();

    assertThat(getKeys(waitFor(lookup))).containsExactly(key0);
  }

  /** R182: the prepare has added no entry, and its document has no body yet. */
  @ParameterizedTest
  @EnumSource
  void buildWaitsForAnEarlierIntent(Deployment deployment) {
    startCluster(deployment);
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(putTrip(key0, 1));
    CompletableFuture<Catalog> addition = getService().changeSchema(ADDITION);
    world.runFor(1_000);
    String snapshot = openSnapshot();
    assertThat(addition).isNotDone();
    assertThat(call(new Request.OneShot(null, List.of(ALL))).status()).isEqualTo(Status.RETRY);

    commits.release();
    waitFor(addition);

    assertThat(listKeys(ALL, null)).containsExactly(key0);
    assertThat(call(new Request.ReadSnapshot(snapshot, List.of(ALL), 0)).error().code())
        .isEqualTo(ErrorCode.SNAPSHOT_LOST);
  }

  @Test
  void transactionThatWroteBeforeTheAdditionMaintainsTheIndex() {
    startCluster(Deployment.BUILT_IN);
    String reader = beginWith(ID, putTrip(key0, 1));
    String writer = beginWith(createId(), putTrip(key1, 2));
    cluster.changeSchema(ADDITION);

    assertThat(getKeys(call(createCommit(reader, lookUpDriver(1))))).containsExactly(key0);
    assertThat(call(createCommit(writer)).isCommitted()).isTrue();
    assertThat(listKeys(ALL, null)).containsExactly(key0, key1);
  }

  /** R181: the participant has sent its prepare before the index was added. */
  @Test
  void storeRefusesALatePrepareThatLacksItsEntries() {
    startCluster(Deployment.AT_COORDINATOR);
    String writer = beginWith(ID, putTrip(key0, 1));
    int storeAddress = Endpoint.DOCUMENT_STORE.getAddress(first.shard());
    // The type of a store request follows the call's number, and 1 is a compare-and-set.
    Interceptor prepares =
        network.hold(
            message -> message.address() == storeAddress && message.payload()[Long.BYTES] == 1);
    CompletableFuture<Reply> reply = submit(createCommit(writer));
    waitUntilCaptured(prepares);
    cluster.changeSchema(ADDITION);

    prepares.release();

    assertThat(waitFor(reply).status()).isEqualTo(Status.RETRY);
    assertThat(listKeys(ALL, null)).isEmpty();
  }

  /** R185: the successor's participant knows nothing of the lookup's lock. */
  @ParameterizedTest
  @CsvSource({"1, false, false", "1, true, false", "2, false, true"})
  void staleParticipantConfirmsNoLookupThatGainedAnEntry(
      int driver, boolean isDeletedAgain, boolean isConfirmed) {
    startCluster(Deployment.AT_COORDINATOR);
    cluster.changeSchema(ADDITION);
    Host staleHost = getLeader(COORDINATOR);
    String reader = beginWith(ID, lookUpDriver(1));
    Interceptor steps =
        network.hold(
            matchRequests(ParticipantRequest.Execute.class, first.shard())
                .and(matchSender(staleHost)));
    var _ = staleHost.node().transactions().submit(createStep(reader, 2, first.read()));
    waitUntilCaptured(steps);
    cluster.listGateways().stream()
        .filter(host -> !host.equals(staleHost))
        .forEach(host -> network.drop(matchSender(host).and(matchReceiver(staleHost))));
    pauseLeader(COORDINATOR);
    commit(putTrip(key0, driver));
    if (isDeletedAgain) {
      commit(deleteTrip(key0));
    }

    staleHost.machine().resume();
    steps.release();
    world.runFor(50);

    assertThat(world.getCounter("twofold.document.version.conflicts") == 0).isEqualTo(isConfirmed);
  }

  /** R185: a write that follows the drop neither takes the lookup's lock nor adds an entry. */
  @Test
  void dropEndsATransactionThatHasReadTheIndex() {
    startCluster(Deployment.BUILT_IN);
    cluster.changeSchema(ADDITION);
    String reader = beginWith(ID, lookUpDriver(1));
    cluster.changeSchema(DROP);
    commit(putTrip(key0, 1));

    assertThat(call(createCommit(reader, first.read())).status()).isEqualTo(Status.RETRY);
    assertThat(call(new Request.OneShot(null, List.of(ALL))).error().code())
        .isEqualTo(ErrorCode.UNKNOWN_INDEX);
  }

  /** R33: the delays cover each step of the build. */
  @Test
  void buildListsNoKeysFromAnOldCopyOfTheDatabase() {
    startCluster(Deployment.EXTERNAL);
    world.runFor(2_000);
    for (int delayMs = 0; delayMs < 400; delayMs += 20) {
      commit(putTrip("t" + delayMs, delayMs));
      world.runFor(2_000);
      CompletableFuture<Catalog> addition = getService().changeSchema(ADDITION);
      world.runFor(delayMs);
      Runnable repair = cluster.getDocumentDatabase().rollBack();
      world.runFor(500);
      repair.run();
      waitFor(addition);
      world.runFor(2_000);

      assertThat(listKeys(ALL, null)).as("after %d ms", delayMs).hasSize(1 + delayMs / 20);
      cluster.changeSchema(DROP);
    }
  }

  @Test
  void buildReadsDocumentsOfEverySize() {
    startCluster(Deployment.BUILT_IN);
    List<String> keys = new ArrayList<>();
    for (int size : new int[] {10, 200_000, 200_000, 10, 400_000, 10, 10, 400_000}) {
      String key = "t" + keys.size();
      commit(
          putTrip(key, keys.size()),
          new Operation.DocumentAppend(
              COLLECTION, key, "/readings", '"' + "x".repeat(size) + '"', false));
      keys.add(key);
    }

    cluster.changeSchema(ADDITION);

    assertThat(listKeys(ALL, null)).isEqualTo(keys);
  }

  @Test
  void expiredDocumentReleasesItsEntry() {
    startCluster(Deployment.BUILT_IN);
    cluster.changeSchema(ADDITION);
    commit(putTrip(key0, 1));
    cluster.changeSchema(SchemaChange.SetExpiry.ofCollection(COLLECTION, Duration.ofSeconds(5)));
    cluster.waitUntil(
        "the document expires", 120_000, () -> world.getCounter("twofold.expiry.deleted") >= 3);
    world.runFor(100);

    beginWith(ID, putTrip(key0, 2));

    assertThat(getKeys(call(createOneShot(null, SHORT_TIMEOUT_MS, lookUpDriver(1))))).isEmpty();
  }

  /** R115. */
  @Test
  void restoreRebuildsTheIndex() throws IOException {
    startWithTrips(Deployment.BUILT_IN);
    cluster.changeSchema(ADDITION);
    takeBackup("trips");

    restoreWholeCluster();
    assertThat(waitFor(getService().getCatalog()).getCollection(COLLECTION).indexes().definitions())
        .hasSize(1);
    cluster.changeSchema(ADDITION);

    assertThat(listKeys(ALL, null)).isEqualTo(TRIP_KEYS.reversed());
  }

  @Test
  void longValuesAreFoundAndInvalidRangesAreRefused() {
    startCluster(Deployment.BUILT_IN);
    String prefix = "\"" + "x".repeat(5_000);
    commit(putTrip("a", prefix + "1\""), putTrip("b", prefix + "2\""));
    cluster.changeSchema(ADDITION);

    assertThat(listKeys(lookUpDriver(prefix + "2\""), null)).containsExactly("b");
    assertThat(listKeys(createScan(Map.of(), Map.of(PATH, "\"xx\""), Map.of(PATH, "\"y\"")), null))
        .containsExactlyInAnyOrder("a", "b");
    assertThat(
            Stream.of(
                createScan(Map.of(), Map.of(PATH, prefix + "\""), Map.of()),
                createScan(Map.of("/other", "1"), Map.of(), Map.of()),
                createScan(Map.of(PATH, "1"), Map.of(PATH, "1"), Map.of()),
                lookUpDriver("[1]"),
                lookUpDriver("1 2")))
        .map(scan -> call(new Request.OneShot(null, List.of(scan))).status())
        .containsOnly(Status.INVALID);
    assertThatThrownBy(
            () ->
                waitFor(
                    getService()
                        .changeSchema(
                            new SchemaChange.AddCollectionIndex(
                                COLLECTION, "other", List.of("driver")))))
        .hasStackTraceContaining("JSON Pointer");
  }

  private void startWithTrips(Deployment deployment) {
    startCluster(deployment);
    commit(
        TRIP_KEYS.stream()
            .map(key -> putTrip(key, 900 - Integer.parseInt(key.substring(1))))
            .toArray(Operation[]::new));
  }
}
