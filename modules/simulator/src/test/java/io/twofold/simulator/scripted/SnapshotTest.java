package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.document.store.DocumentFormat;
import io.twofold.model.ClusterService;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedRowDatabase;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** What a snapshot shows, and when it ends. */
final class SnapshotTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void showsAcknowledgedCommitsThatAreUnappliedAndWaitsForNoLock(StoreKind kind) {
    startCluster(kind);
    Tally inserted = findAbsentTally(first.shard());
    Tally deleted = createTally(first.shard());
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment(), inserted.insert(), deleted.delete());
    String undecided = beginWith(ID, second.increment());

    String snapshot = openSnapshot(0);

    assertThat(readCounts(snapshot, first, inserted, deleted, second))
        .containsExactly(1L, 0L, -1L, 0L);
    commits.release();
    assertThat(call(createCommit(undecided, first.increment())).isCommitted()).isTrue();
    assertThat(readCounts(snapshot, first, second)).containsExactly(1L, 0L);
    assertThat(readCounts(openSnapshot(0), first, second)).containsExactly(2L, 1L);
  }

  /** Otherwise the snapshot would show the overwrite without the reader that precedes it. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void readWhoseConfirmWasSentBeforeACutIsConfirmedAgain(StoreKind kind) {
    startCluster(kind);
    Interceptor confirmation =
        network.hold(matchResponses(ParticipantResponse.Confirmed.class, first.shard()));
    CompletableFuture<Reply> reader = submit(ID, first.read(), second.increment());
    waitUntilCaptured(confirmation);
    Cancellable resends =
        network.drop(matchRequests(ParticipantRequest.Confirm.class, first.shard()));
    pauseLeader(first.shard());
    commit(first.increment());
    assertThat(readCounts(openSnapshot(0), first, second)).containsExactly(1L, 0L);

    confirmation.release();
    resends.cancel();

    assertThat(Tally.parseCount(waitFor(reader).results().getFirst())).isEqualTo(1);
  }

  @Test
  void readOfOneShardRenewsTheLeaseOfAll() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(1_000);
    for (int count = 0; count < 4; count++) {
      world.runFor(990);
      assertThat(readCounts(snapshot, first)).containsExactly(0L);
    }
    assertThat(readCounts(snapshot, second)).containsExactly(0L);

    world.runFor(1_500);

    assertLost(snapshot);
  }

  @Test
  void concurrentRequestsShareACutAndCloseItOneByOne() {
    startCluster(StoreKind.ROWS);
    List<CompletableFuture<Reply>> replies =
        Stream.generate(() -> submit(new Request.OpenSnapshot(0))).limit(100).toList();
    List<String> snapshots = replies.stream().map(reply -> waitFor(reply).handle()).toList();

    call(new Request.CloseSnapshot(snapshots.get(98)));

    assertThat(snapshots).doesNotContainNull();
    assertLost(snapshots.get(98));
    assertThat(readCounts(snapshots.get(99), first)).containsExactly(0L);
  }

  @Test
  void cutThatEndsAfterItsRequestTimedOutIsClosed() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    Interceptor requests =
        network.hold(envelope -> envelope.address() == Endpoint.BACKUP_NODE_ADDRESS + 1);
    Reply reply = callGateway(findFollowerGateway(), new Request.OpenSnapshot(LONG_TIMEOUT_MS));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    SimulatedRowDatabase database = cluster.listRowDatabases().getFirst();
    int earlierSnapshotCount = database.getSnapshotCount(0);

    requests.release();
    world.runFor(CLEANUP_TIMEOUT_MS);

    assertThat(database.getSnapshotCount(0)).isGreaterThan(earlierSnapshotCount);
    assertThat(database.getOpenSnapshotCount()).isZero();
  }

  @Test
  void isLostWithTheNodeOfAView() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    Host host = pauseLeader(first.shard());
    assertLost(snapshot);
    host.machine().restart(CrashMode.PROCESS_KILL);
    assertLost(snapshot);
  }

  @Test
  @ExpectedToFail(
      value = "only one replica of a shard holds a snapshot's view",
      withExceptions = MultipleFailuresError.class)
  void survivesTheStopOfOneNode() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    pauseLeader(first.shard());

    Reply reply = read(snapshot, first.read());

    assertAll(() -> assertThat(reply.error()).isNull());
  }

  @Test
  @ExpectedToFail(
      value = "only links between coordinator nodes are relayed",
      withExceptions = MultipleFailuresError.class)
  void isReadThroughANodeThatIsCutFromOneView() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    network.partition(List.of(getGateway().id()), List.of(getLeader(first.shard()).id()));
    world.runFor(2_000);

    Reply reply = read(snapshot, first.read());

    assertAll(() -> assertThat(reply.error()).isNull());
  }

  @Test
  void firstReadThatExceedsAShortTimeoutDoesNotCallTheSnapshotLost() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    Cut cut = Cut.decode(new ByteReader(Base64.getUrlDecoder().decode(snapshot.substring(1))));
    Host catalogHost = pauseLeader(cut.views().getFirst().shard());

    Reply reply = call(new Request.ReadSnapshot(snapshot, List.of(first.read()), SHORT_TIMEOUT_MS));

    assertThat(reply.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
    catalogHost.machine().resume();
    assertThat(readCounts(snapshot, first)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_100, 5_000})
  void readsThatTimeOutInAQueueAreOverloadedAndLeaveTheSnapshotIntact(int timeoutMs) {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    String snapshot = openSnapshot(0);
    cluster.getDocumentDatabase().setSnapshotReadDurationMs(700);
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read()), timeoutMs);

    List<CompletableFuture<Reply>> replies = Stream.generate(() -> submit(read)).limit(20).toList();

    assertThat(replies)
        .map(this::waitFor)
        .filteredOn(reply -> !reply.isCommitted())
        .map(reply -> reply.error().code())
        .containsOnly(ErrorCode.OVERLOADED);
    world.runFor(5_000);
    assertThat(readCounts(snapshot, first)).containsExactly(0L);
  }

  /** The database serves five requests a second. */
  @Test
  void readsAtTwiceTheCapacityStillComplete() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    Request read =
        new Request.ReadSnapshot(openSnapshot(0), Collections.nCopies(8, first.read()), 2_000);
    cluster.getDocumentDatabase().setSnapshotReadDurationMs(25);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();

    for (int index = 0; index < 150; index++) {
      replies.add(submit(read));
      world.runFor(100);
    }

    assertThat(replies.subList(50, 150))
        .map(this::waitFor)
        .filteredOn(Reply::isCommitted)
        .hasSizeGreaterThan(20);
  }

  @Test
  void resendOfAReadHasOnlyTheRestOfItsTimeout() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    Interceptor sends =
        network.hold(Messages.matchViewRequests(ShardRequest.Kind.EXECUTE, first.shard()));

    call(new Request.ReadSnapshot(snapshot, List.of(first.read()), 5_000));

    assertThat(sends.messages())
        .map(
            send ->
                ShardRequest.Reads.decode(new ByteReader(Messages.decodeViewRequest(send).body()))
                        .timeoutMs()
                    / 1_000)
        .containsExactly(4L, 3L, 1L);
  }

  @Test
  void checksOfTheNodeFindASnapshotAlthoughClientsHoldAll() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    openSnapshot(LONG_TIMEOUT_MS);
    openSnapshot(LONG_TIMEOUT_MS);
    ClusterService service = getGateway().node().cluster();

    waitFor(
        service.changeSchema(
            new SchemaChange.SetBounds(StoreKind.TABLE, "count", null, Value.of(9))));
    commit(first.increment());
    waitFor(
        service.changeSchema(
            SchemaChange.AddIndex.ofUnique(StoreKind.TABLE, "by_count", List.of("count"))));

    assertThat(call(new Request.OpenSnapshot(0)).error().code()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void openingWhoseViewFailsIsRepeated() {
    startCluster(StoreKind.ROWS);
    call(new Request.CloseSnapshot(openSnapshot(0)));
    world.runFor(1_000);
    getLeader(COORDINATOR).engine().damageDatabases();

    TransactionError error = call(new Request.OpenSnapshot(0)).error();

    assertThat(Optional.ofNullable(error).map(TransactionError::code))
        .isNotEqualTo(Optional.of(ErrorCode.SNAPSHOT_LOST));
  }

  @Test
  void resendsOfQueuedReadsDoNotDelayLaterReads() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    String snapshot = openSnapshot(0);
    cluster.getDocumentDatabase().setSnapshotReadDurationMs(700);
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read()), LONG_TIMEOUT_MS);
    List<CompletableFuture<Reply>> replies = Stream.generate(() -> submit(read)).limit(20).toList();
    assertThat(replies).map(this::waitFor).allMatch(Reply::isCommitted);

    Reply reply = call(new Request.ReadSnapshot(snapshot, List.of(first.read()), 2_000));

    assertThat(reply.error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentFirstReadsShareOneCatalogFetch(boolean isFetchLost) {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    Cut cut = Cut.decode(new ByteReader(Base64.getUrlDecoder().decode(snapshot.substring(1))));
    Interceptor fetches =
        network.hold(
            Messages.matchViewRequests(
                ShardRequest.Kind.GET_CATALOG, cut.views().getFirst().shard()));
    CompletableFuture<Reply> firstReply =
        submit(new Request.ReadSnapshot(snapshot, List.of(first.read()), 800));
    world.runFor(50);
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read()), LONG_TIMEOUT_MS);
    List<CompletableFuture<Reply>> replies = Stream.generate(() -> submit(read)).limit(20).toList();
    CompletableFuture<Reply> expiredReply =
        submit(new Request.ReadSnapshot(snapshot, List.of(first.read()), 200));

    world.runFor(400);

    assertThat(fetches.messages()).hasSize(1);
    assertThat(expiredReply).isCompletedWithValueMatching(reply -> reply.status() == Status.RETRY);
    if (isFetchLost) {
      fetches.cancel();
    } else {
      fetches.release();
    }
    assertThat(waitFor(firstReply).isCommitted()).isEqualTo(!isFetchLost);
    assertThat(replies).map(this::waitFor).allMatch(Reply::isCommitted);
  }

  @Test
  void readsWhoseResponsesAllArriveLateAreOverloaded() {
    startCluster(StoreKind.ROWS);
    String snapshot = openSnapshot(0);
    Request read = new Request.ReadSnapshot(snapshot, List.of(first.read()), 2_000);
    Predicate<Envelope> isResponse =
        matchSender(getLeader(first.shard()))
            .and(envelope -> envelope.address() == Endpoint.BACKUP_NODE_ADDRESS);
    Interceptor earlierResponses = world.network().hold(isResponse);
    call(read);
    earlierResponses.cancel();
    Interceptor laterResponses = world.network().hold(isResponse);

    CompletableFuture<Reply> reply = submit(read);
    world.runFor(1_500);
    earlierResponses.replay();

    assertThat(waitFor(reply).error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(call(read).error().code()).as("a silent node").isEqualTo(ErrorCode.SNAPSHOT_LOST);
    laterResponses.release();
    assertThat(readCounts(snapshot, first)).containsExactly(0L);
  }

  @Test
  void readsThatFindDamagedDataAreLostBeforeTheirTimeout() {
    startCluster(StoreKind.ROWS);
    Request read = new Request.ReadSnapshot(openSnapshot(0), List.of(first.read()), 0);
    getLeader(first.shard()).machine().setMaxWorkerDelayMs(20);
    getLeader(first.shard()).engine().damageDatabases();

    List<CompletableFuture<Reply>> replies = Stream.generate(() -> submit(read)).limit(20).toList();
    world.runFor(500);

    assertThat(replies)
        .allMatch(CompletableFuture::isDone)
        .map(reply -> reply.join().error().code())
        .containsOnly(ErrorCode.SNAPSHOT_LOST);
  }

  @Test
  void databaseSnapshotIsClosedIfItsReplicaStoppedWhileItOpened() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    call(new Request.CloseSnapshot(openSnapshot(0)));
    world.runFor(1_000);
    Host leader = getLeader(first.shard());
    leader.engine().damageDatabases();

    call(new Request.OpenSnapshot(1_000));
    world.runFor(3_000);

    assertThat(world.getCounter("twofold.replicas.quarantined")).isPositive();
    assertThat(cluster.listRowDatabases().getFirst().getOpenSnapshotCount()).isZero();
  }

  @Test
  void memoryLimitRefusesSnapshotsAndWriteLimitEndsThem() {
    startCluster(StoreKind.ROWS, "snapshot_memory=1B", "snapshot_write_limit=4KiB");
    String snapshot = openSnapshot(0);
    assertThat(call(new Request.OpenSnapshot(0)).error().message()).contains("snapshot_memory");

    commit(
        Stream.generate(() -> findAbsentTally(first.shard()).insert())
            .limit(1_000)
            .toArray(Operation[]::new));
    world.runFor(1_500);

    assertLost(snapshot);
    call(new Request.CloseSnapshot(snapshot));
    assertThat(readCounts(openSnapshot(0), first)).containsExactly(0L);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void keepsWhatIsDroppedLaterAndRefusesWrites(StoreKind kind) {
    startCluster(kind);
    String snapshot = openSnapshot(0);
    cluster.changeSchema(new SchemaChange.DropTable(StoreKind.TABLE));
    cluster.changeSchema(new SchemaChange.DropCollection(StoreKind.COLLECTION));
    world.runFor(5_000);

    assertThat(readCounts(snapshot, first)).containsExactly(0L);
    assertThat(read(snapshot, first.increment()).status()).isEqualTo(Status.INVALID);
    assertThat(read(snapshot, first.readForUpdate()).status()).isEqualTo(Status.INVALID);
    for (int length = 0; length < snapshot.length(); length++) {
      assertThat(read(snapshot.substring(0, length), first.read()).status())
          .isEqualTo(Status.INVALID);
    }
  }

  /** A document that is replicated in pieces takes two scans of the view. */
  @Test
  void readThatOverlapsTheCloseSucceedsOrFindsTheSnapshotLost() {
    startCluster(StoreKind.DOCUMENTS, "document_inline_size=64B");
    List<Operation> reads = new ArrayList<>();
    for (int key = 0; key < 32; key++) {
      String json = '"' + "x".repeat(1_000) + '"';
      commit(new Operation.DocumentPut(StoreKind.COLLECTION, "large-" + key, json));
      reads.add(new Operation.DocumentGet(StoreKind.COLLECTION, "large-" + key, "", false));
    }

    List<Reply> replies = new ArrayList<>();
    for (int delayMs = 0; delayMs < 20; delayMs++) {
      String snapshot = openSnapshot(0);
      CompletableFuture<Reply> reply = submit(new Request.ReadSnapshot(snapshot, reads, 0));
      world.runFor(delayMs);
      call(new Request.CloseSnapshot(snapshot));
      replies.add(waitFor(reply));
    }

    assertThat(replies)
        .filteredOn(reply -> !reply.isCommitted())
        .isNotEmpty()
        .allMatch(reply -> reply.error().code() == ErrorCode.SNAPSHOT_LOST);
  }

  @Test
  void malformedBackupRequestsAreRefused() {
    startCluster(StoreKind.DOCUMENTS);
    ClusterService service = getGateway().node().cluster();
    Cut cut =
        Cut.decode(
            new ByteReader(
                waitFor(service.exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()))));
    byte[] fromKey = {DocumentFormat.ATTACHMENT_KEYSPACE, 1};
    ShardRequest read =
        cut.createRequest(
            ShardRequest.Kind.READ,
            writer -> writer.writeBytes(fromKey).writeBytes(new byte[] {0}));

    byte[] response =
        waitFor(
            service.exchangeBackupMessage(
                new DriverRequest.Call(cut.views().getLast(), read).toBytes()));

    assertThatThrownBy(() -> ShardResponse.decodeBody(new ByteReader(response)))
        .hasMessageContaining("one keyspace");
    assertThat(
            service.exchangeBackupMessage(
                new DriverRequest.Broadcast(cut.views(), cut.createRequest(ShardRequest.Kind.OPEN))
                    .toBytes()))
        .isCompletedExceptionally();
  }

  private String openSnapshot(int leaseMs) {
    Reply reply = call(new Request.OpenSnapshot(leaseMs));
    assertThat(reply.error()).isNull();
    return reply.handle();
  }

  private Reply read(String snapshot, Operation... operations) {
    return call(new Request.ReadSnapshot(snapshot, List.of(operations), 0));
  }

  private List<Long> readCounts(String snapshot, Tally... tallies) {
    Reply reply = read(snapshot, Stream.of(tallies).map(Tally::read).toArray(Operation[]::new));
    assertThat(reply.error()).isNull();
    return reply.results().stream().map(Tally::parseCount).toList();
  }

  private void assertLost(String snapshot) {
    Reply reply = read(snapshot, first.read());
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.SNAPSHOT_LOST);
  }
}
