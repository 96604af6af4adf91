package io.twofold.simulator.scripted;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.PreparedAttemptGauge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What clients see before, during and after a split. */
final class SplitTest extends SplittableCluster {
  private static final int MAX_PAUSE_MS = 250;

  @ParameterizedTest
  @EnumSource(names = {"ROW", "DOCUMENT", "COORDINATOR"})
  void everyWriteCommitsOnceAndWithinThePause(Role role) {
    startWithParent(role == Role.DOCUMENT ? StoreKind.DOCUMENTS : StoreKind.ROWS);
    assertSplitsPauseBriefly(role);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void splitOnAnExternalDatabaseAwaitsNoResend(StoreKind kind) {
    startWithParent(kind, "row_store_servers=1", "document_store_servers=1");
    cluster.hosts().forEach(host -> host.machine().setMaxWorkerDelayMs(5));
    assertSplitsPauseBriefly(kind.role);
  }

  private void assertSplitsPauseBriefly(Role role) {
    changeCluster(new ClusterChange.SplitRole(role, 5));
    long count = 0;
    for (; countSplits() < 3 || !getStatus(getGateway()).isSettled(); count++) {
      CompletableFuture<Reply> reply =
          submit(createId(), kept.increment(), moved.increment(), second.increment());
      world.runUntil("the write is answered", MAX_PAUSE_MS, reply::isDone);
      assertThat(reply.join().status()).isEqualTo(Status.COMMITTED);
      assertThat(count).isLessThan(2_000);
      world.runFor(5);
    }
    assertThat(cluster.getShardMap().getShardCount(role)).isEqualTo(5);
    assertThat(readCounts(kept, moved, second)).containsOnly(count);
    assertThat(world.getCounter(SplitFaultTest.SNAPSHOT_COUNTER)).isZero();
  }

  /** R62. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void preparedAttemptDelaysTheSeal(StoreKind kind) {
    startWithParent(kind);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, parent));
    commit(moved.increment());
    requestSplit(parent);
    world.runFor(2_000);
    assertThat(countSeals()).isZero();
    commit(kept.increment());

    commits.release();
    awaitSplits(1);
    assertThat(readCounts(kept, moved)).containsOnly(1L);
  }

  /** R62. A new leader has no branch for an inherited intent until its first sweep. */
  @Test
  void intentOfAnEarlierTermDelaysTheSeal() {
    startWithParent(StoreKind.DOCUMENTS);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, parent));
    commit(moved.increment());
    waitFor(getLeader(parent).node().handOverLeadership());
    requestSplit(parent);
    world.runFor(2_000);
    assertThat(countSeals()).isZero();

    commits.release();
    cluster.waitUntil("the shard is split", 5_000, () -> countSplits() == 1);
    assertThat(readCounts(moved)).containsOnly(1L);
  }

  /** R62. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void attemptThatWaitsForAnotherShardDoesNotDelayTheSplit(StoreKind kind) {
    startWithParent(kind);
    String holder = beginWith(ID, second.readForUpdate());
    CompletableFuture<Reply> waiter = submit(createId(), moved.increment(), second.increment());
    world.runFor(50);
    splitShard(parent);

    assertThat(call(createCommit(holder)).status()).isEqualTo(Status.COMMITTED);
    assertThat(waitFor(waiter).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(moved, second)).containsOnly(1L);
  }

  /** R63. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void readLockEndsWithTheSplit(StoreKind kind) {
    startWithParent(kind);
    String reader = beginWith(ID, moved.read());
    splitShard(parent);
    commit(moved.increment());

    assertThat(call(createCommit(reader, second.increment())).status()).isEqualTo(Status.RETRY);
  }

  /** R63 and R67. */
  @Test
  void movedIdsKeepTheirOutcomesAndLoseTheirAttempts() {
    startWithParent(StoreKind.ROWS);
    String committedId = createIdForSplit(COORDINATOR_CHILD);
    String abortedId = createIdForSplit(COORDINATOR_CHILD);
    String openId = createIdForSplit(COORDINATOR_CHILD);
    waitFor(submit(committedId, kept.increment()));
    call(new Request.Resolve(abortedId));
    String handle = beginWith(openId, moved.increment());
    splitShard(COORDINATOR);
    world.runFor(2_000);

    assertThat(waitFor(submit(committedId, kept.increment())).duplicate()).isTrue();
    assertThat(waitFor(submit(abortedId, kept.increment())).status()).isEqualTo(Status.ABORTED);
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(waitFor(submit(openId, moved.increment())).status()).isEqualTo(Status.COMMITTED);
    assertThat(readCounts(kept, moved)).containsOnly(1L);
  }

  @Test
  void commitWithTheParentsHandleIsAnsweredWhileTheMetadataShardHasNoLeader() {
    startWithParent(StoreKind.ROWS);
    String handle = beginWith(createIdForSplit(COORDINATOR_CHILD), moved.increment());
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.COMMITTED);
    splitShard(COORDINATOR);
    network.drop(Messages.matchEndpoint(Endpoint.RAFT, ShardId.METADATA));
    world.runFor(1_000);
    getGateway().machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(5_000);

    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void escrowBoundHoldsAcrossASplit() {
    startWithParent(StoreKind.ROWS);
    commit(moved.add(150));
    requestSplit(parent);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      replies.add(submit(createId(), moved.add(-1)));
      world.runFor(5);
    }
    assertThat(countSplits()).isEqualTo(1);
    assertThat(replies.stream().map(this::waitFor).filter(Reply::isCommitted)).hasSize(150);
    assertThat(readCounts(moved)).containsOnly(0L);
  }

  /** R66. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void scansAndSnapshotsShowEachKeyOnce(StoreKind kind) {
    startWithParent(kind);
    for (int count = 0; count < 10; count++) {
      createTally(parent);
    }
    List<Object> expected = scanFrom(null, null);
    Result firstPage = commit(createScan(null)).results().getFirst();
    String earlierSnapshot = call(new Request.OpenSnapshot(0)).handle();
    // The split cannot finish, so both shards keep all keys.
    Host follower =
        listFollowers(parent).stream()
            .filter(host -> !host.equals(getLeader(second.shard())))
            .findFirst()
            .orElseThrow();
    runUntilSeal(parent);
    Interceptor metadata = holdMetadata(follower);
    world.runFor(3_000);
    assertThat(countSplits()).isEqualTo(1);
    assertThat(world.getCounter("twofold.split.deleted.keys")).isZero();
    assertThat(scanFrom(null, null)).hasSize(14).isEqualTo(expected);
    assertThat(scanFrom(call(new Request.OpenSnapshot(0)).handle(), null)).isEqualTo(expected);

    metadata.release();
    awaitSplits(1);
    world.runFor(2_000);
    assertThat(world.getCounter("twofold.split.deleted.keys"))
        .isEqualTo(kind == StoreKind.ROWS ? 13 : 26);
    assertThat(scanFrom(earlierSnapshot, null)).isEqualTo(expected);
    assertThat(scanFrom(null, getCursor(firstPage)))
        .isEqualTo(expected.subList(listEntries(firstPage).size(), expected.size()));
  }

  /** R67. */
  @Test
  void childKeepsNoCommitRecordOfItsParent() {
    startWithParent(StoreKind.ROWS);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, parent));
    waitFor(submit(createIdForSplit(COORDINATOR_CHILD), moved.increment()));
    splitShard(COORDINATOR);
    commits.release();
    world.runFor(2_000);

    assertThat(cluster.sumGauge(PreparedAttemptGauge.NAME)).isZero();
    assertThat(readCounts(moved)).containsOnly(1L);
  }

  /** R67. The clock of the first write's coordinator is ahead. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void feedOrdersTheWritesOfAMovedKey(StoreKind kind) {
    coordinatorShardCount = 2;
    startWithParent(kind);
    String cursor = getFeedPage(new Request.EnableFeed(null)).cursor();
    List<String> ids = List.of(createIdOn(COORDINATOR), createIdOn(COORDINATOR_CHILD));
    getLeader(COORDINATOR).machine().setWallClockOffsetMs(2_000);
    world.runFor(300);
    waitFor(submit(ids.getFirst(), moved.readForUpdate(), moved.increment()));
    runUntilSeal(parent);
    waitFor(submit(ids.getLast(), moved.readForUpdate(), moved.increment()));

    assertThat(
            getFeedPage(new Request.ReadFeed(cursor, 0)).transactions().stream()
                .map(FeedTransaction::id))
        .isEqualTo(ids);
  }

  /** R67 and R68. */
  @Test
  void cursorOfAPartitionContinuesAfterASplit() {
    coordinatorShardCount = 2;
    startWithParent(StoreKind.ROWS);
    ShardId shard = ShardId.of(Role.COORDINATOR, 1);
    String start = getFeedPage(new Request.EnableFeed(null)).cursor();
    List<String> ids = Stream.generate(() -> createIdOn(shard)).limit(16).toList();
    ids.subList(0, 8).forEach(id -> waitFor(submit(id, kept.readForUpdate(), kept.increment())));
    String cursor = getFeedPage(new Request.ReadFeed(start, 3, 1, 2)).cursor();
    splitShard(shard);
    ids.subList(8, 16).forEach(id -> waitFor(submit(id, kept.readForUpdate(), kept.increment())));

    assertThat(
            getFeedPage(new Request.ReadFeed(cursor, 0)).transactions().stream()
                .map(FeedTransaction::id))
        .isEqualTo(ids.subList(3, 16));
    assertThat(call(new Request.ReadFeed(start, 0, 2, 3)).status()).isEqualTo(Status.INVALID);
  }

  @Test
  void invalidRequestsAreRefused() {
    startCluster(StoreKind.DOCUMENTS_AT_COORDINATOR);
    assertThatThrownBy(() -> requestSplit(ShardId.METADATA)).hasMessageContaining("metadata shard");
    assertThatThrownBy(() -> requestSplit(ShardId.of(Role.ROW, 2)))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> requestSplit(first.shard()))
        .hasMessageContaining("document_participant_placement");
    assertThatThrownBy(() -> requestSplit(COORDINATOR))
        .hasMessageContaining("document_participant_placement");
    for (int count : List.of(1, 4097)) {
      assertThatThrownBy(() -> changeCluster(new ClusterChange.SplitRole(Role.ROW, count)))
          .hasMessageContaining("expected 2 to 4096");
    }
  }

  @Test
  void resentRequestSplitsOnce() {
    startWithParent(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    ChangeToken token = waitFor(service.issueChangeToken());
    for (int count = 0; count < 2; count++) {
      waitFor(service.changeCluster(new ClusterChange.SplitShard(parent), token));
      awaitSplits(1);
    }
  }

  private Result.Feed getFeedPage(Request request) {
    Reply reply = call(request);
    return requireNonNull(reply.findFeedPage(), reply::toString);
  }

  private List<Object> scanFrom(@Nullable String snapshot, @Nullable String cursor) {
    List<Operation> scan = List.of(createScan(cursor));
    Reply reply =
        call(
            snapshot == null
                ? new Request.OneShot(null, scan)
                : new Request.ReadSnapshot(snapshot, scan, 0));
    assertThat(reply.error()).isNull();
    Result page = reply.results().getFirst();
    List<Object> entries = new ArrayList<>(listEntries(page));
    if (getCursor(page) != null) {
      entries.addAll(scanFrom(snapshot, getCursor(page)));
    }
    return entries;
  }

  private Operation createScan(@Nullable String cursor) {
    return store == StoreKind.ROWS
        ? new Operation.RowScan(StoreKind.TABLE, Map.of(), Map.of(), Map.of(), 3, cursor)
        : new Operation.DocumentScan(StoreKind.COLLECTION, "", "", "", "", 3, cursor);
  }

  private static List<?> listEntries(Result page) {
    return page instanceof Result.Rows rows ? rows.rows() : ((Result.Documents) page).documents();
  }

  private static @Nullable String getCursor(Result page) {
    return page instanceof Result.Rows rows ? rows.cursor() : ((Result.Documents) page).cursor();
  }

  /** R62. Each commit reaches the parent after 250 ms, and a new attempt starts every 50 ms. */
  @Test
  void shardWhoseAttemptsOutlastTheFirstDrainTimeoutIsSplit() {
    startWithParent(StoreKind.ROWS);
    Interceptor commits =
        network.hold(Messages.matchRequests(ParticipantRequest.Commit.class, parent));
    requestSplit(parent);
    List<Integer> heldCounts = new ArrayList<>(Collections.nCopies(6, 0));
    for (int step = 0; step < 120 && countSeals() == 0; step++) {
      var _ = submit(createId(), findAbsentTally(parent).insert());
      world.runFor(50);
      heldCounts.add(commits.messages().size());
      commits
          .messages()
          .subList(heldCounts.get(step), heldCounts.get(step + 1))
          .forEach(network::deliver);
    }

    assertThat(world.getCounter("twofold.split.drain.timeouts")).isPositive();
    assertThat(countSeals()).isEqualTo(1);
  }

  /** R62. The shard stages one intent at a time, so 16 writers keep a backlog of about 1 s. */
  @Test
  void saturatedShardIsSealedInItsSecondDrain() {
    startWithParent(StoreKind.DOCUMENTS, "document_inline_size=64B");
    List<Tally> tallies = Stream.generate(() -> findAbsentTally(parent)).limit(16).toList();
    network.setLatencyUs(4_000, 4_000);
    tallies.forEach(this::writeLargeDocumentUntilSeal);
    world.runFor(1_000);

    runUntilSeal(parent);

    assertThat(world.getCounter("twofold.split.drain.timeouts")).isOne();
    awaitSplits(1);
  }

  private void writeLargeDocumentUntilSeal(Tally tally) {
    if (countSeals() == 0) {
      Operation put =
          new Operation.DocumentPut(
              StoreKind.COLLECTION, Long.toString(tally.key()), '"' + "x".repeat(400) + '"');
      var _ =
          submit(createId(), put)
              .thenRun(() -> world.schedule(1, () -> writeLargeDocumentUntilSeal(tally)));
    }
  }
}
