package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchRequests;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.transaction.ParticipantRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The feed's order and completeness, with three coordinator shards whose clocks disagree. */
final class FeedTest extends ScriptedCluster {
  private static final ShardId AHEAD = new ShardId(Role.COORDINATOR, 1);
  private static final ShardId BEHIND = new ShardId(Role.COORDINATOR, 2);
  private static final SchemaChange RENAME =
      new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total");

  private String start;

  @ParameterizedTest
  @EnumSource
  void overwriteAndReaderFollowTheWriter(StoreKind kind) {
    startFeed(kind);
    String writer = commitOn(AHEAD, first.increment());
    String reader = commitOn(BEHIND, first.read(), second.increment());
    String overwriter = commitOn(COORDINATOR, second.delete());

    assertThat(readIds(start)).containsExactly(writer, reader, overwriter);
  }

  @ParameterizedTest
  @EnumSource
  void orderSurvivesTheParticipantsFailover(StoreKind kind) {
    startFeed(kind);
    String writer = commitOn(AHEAD, first.increment());
    pauseLeader(getHostShard(first.shard()));
    String overwriter = commitOn(BEHIND, first.delete());

    assertThat(readIds(start)).containsExactly(writer, overwriter);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void waiterFollowsTheHolderOfItsLock(StoreKind kind) {
    startFeed(kind);
    String holder = createIdOn(AHEAD);
    String waiter = createIdOn(BEHIND);
    String handle = beginWith(holder, first.increment());
    CompletableFuture<Reply> reply = submit(waiter, first.delete());
    world.runFor(50);
    call(createCommit(handle));
    waitFor(reply);

    assertThat(readIds(start)).containsExactly(holder, waiter);
  }

  /** Such a participant may have a successor, which knows only what its host has logged (R8). */
  @Test
  void remoteParticipantWithoutItsQuorumNeitherCommitsNorVotes() {
    startFeed(StoreKind.DOCUMENTS_AT_COORDINATOR);
    Tally other = createTally(first.shard());
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commitOn(AHEAD, first.increment());
    Interceptor replication = holdReplication();

    commits.release();
    world.runFor(40);
    assertThat(countPreparedAttempts()).isEqualTo(1);
    CompletableFuture<Reply> reply = submit(createIdOn(BEHIND), other.increment());
    world.runFor(40);
    assertThat(reply).isNotDone();

    replication.release();
    assertThat(waitFor(reply).isCommitted()).isTrue();
  }

  @Test
  void commitThatIsDecidedAfterAReadFollowsItsCursor() {
    startFeed(StoreKind.ROWS);
    String early = createIdOn(BEHIND);
    String handle = beginWith(early, second.increment());
    commitOn(AHEAD, first.increment());
    String cursor = readPage(new Request.ReadFeed(start, 0)).cursor();

    call(createCommit(handle));

    assertThat(readIds(cursor)).containsExactly(early);
  }

  @Test
  void watermarkOfAnIdleShardSurvivesItsFailover() {
    startFeed(StoreKind.ROWS);
    commitOn(AHEAD, first.increment());
    String cursor = readPage(new Request.ReadFeed(start, 0)).cursor();
    getLeader(AHEAD).machine().setWallClockOffsetMs(0);
    pauseLeader(BEHIND);

    String late = commitOn(BEHIND, second.increment());

    assertThat(readIds(cursor)).containsExactly(late);
  }

  @Test
  void snapshotsCursorSeparatesWhatItHoldsFromWhatItLacks() {
    startFeed(StoreKind.ROWS);
    commitOn(AHEAD, first.increment());
    String cursor = readPage(new Request.OpenSnapshot(0)).cursor();

    String late = commitOn(BEHIND, second.increment());

    assertThat(readIds(cursor)).containsExactly(late);
  }

  @Test
  void eachMemberOfAWriteGroupHasItsOwnEntryInOrder() {
    startFeed(StoreKind.DOCUMENTS);
    IntStream.range(0, 200)
        .mapToObj(
            index ->
                submit(
                    createId(),
                    new Operation.DocumentAppend(
                        StoreKind.COLLECTION, "" + first.key(), "", "" + index, false)))
        .toList()
        .forEach(this::waitFor);

    String replayed =
        readAll(start, 0, 0).stream()
            .map(
                transaction ->
                    ((Operation.DocumentAppend) transaction.operations().getFirst()).json())
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(world.getCounter("twofold.coordinator.grouped.transactions")).isPositive();
    assertThat(commit(first.read()).results()).containsExactly(new Result.Document(replayed));
  }

  @Test
  void writeGroupLogsAtMostFourMebibytesOfEntries() {
    startFeed(StoreKind.ROWS);
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    Map<String, Value> values = new LinkedHashMap<>();
    for (int index = 0; index < 512; index++) {
      columns.add(Column.of("c%063d".formatted(index), ColumnType.INT64));
      values.put(columns.getLast().name(), Value.of(0));
    }
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("wide", List.of("id"), List.of(), columns)));
    Map<String, Value> key = Map.of("id", Value.of(1));
    commit(new Operation.RowPut("wide", key, values));
    TransactionService gateway = getLeader(COORDINATOR).node().transactions();
    List<Operation> update = List.of(new Operation.RowUpdate("wide", key, values));

    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 200)
            .mapToObj(
                _ -> gateway.submit(new Request.OneShot(createIdOn(COORDINATOR), update, 5_000)))
            .toList();

    assertThat(replies).map(this::waitFor).allMatch(Reply::isCommitted);
    Map<Instant, Long> memberCounts =
        readAll(start, 0, 0).stream()
            .collect(Collectors.groupingBy(FeedTransaction::commitTime, Collectors.counting()));
    // The members of a group share their commit time, and each entry has over 32 KiB of names.
    assertThat(Collections.max(memberCounts.values())).isBetween(2L, 128L);
  }

  @Test
  void partitionsMergeByPositionToTheWholeFeed() {
    startFeed(StoreKind.ROWS);
    for (int count = 0; count < 30; count++) {
      commit(first.increment());
    }

    assertThat(
            Stream.of(0, 1)
                .flatMap(partition -> readAll(start, partition, 2).stream())
                .sorted(Comparator.comparing(FeedTransaction::position)))
        .hasSize(30)
        .isEqualTo(readAll(start, 0, 0));
    String narrowed = readPage(new Request.ReadFeed(start, 1, 0, 2)).cursor();
    for (Request invalid :
        List.of(
            new Request.ReadFeed(narrowed, 0, 1, 2),
            new Request.ReadFeed(start, 0, 0, 4),
            new Request.ReadFeed(start, 0, 1, 0),
            new Request.ReadFeed(start, -1),
            new Request.ReadFeed(start.replace("ffff", "fffe"), 0))) {
      assertThat(call(invalid).status()).isEqualTo(Status.INVALID);
    }
  }

  @Test
  void latestCursorSeparatesEarlierFromLaterCommitsOnAllShards() {
    startFeed(StoreKind.ROWS);
    commitOn(AHEAD, first.increment());

    Result.Feed page = readPage(new Request.ReadFeed(Request.ReadFeed.LATEST_CURSOR, 0));
    String later = commitOn(BEHIND, second.increment());

    assertThat(page.transactions()).isEmpty();
    assertThat(readIds(page.cursor())).containsExactly(later);
  }

  @Test
  void writesFromBeforeTheFeedMustRunAgain() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    start = readPage(new Request.EnableFeed(null)).cursor();

    assertThat(call(createCommit(handle, second.increment())).status()).isEqualTo(Status.RETRY);
    call(createCommit(beginWith(ID, first.read(), first.increment()), second.increment()));

    assertThat(readAll(start, 0, 0))
        .map(FeedTransaction::operations)
        .containsExactly(List.of(first.increment(), second.increment()));
  }

  @Test
  void cursorExpiresOnlyOnceItMissesATransaction() {
    startFeed(StoreKind.ROWS, "feed_retention=1s");
    commitOn(AHEAD, first.increment());
    String current = readPage(new Request.ReadFeed(start, 0)).cursor();

    world.runFor(5_000);

    assertThat(call(new Request.ReadFeed(start, 0)).status()).isEqualTo(Status.EXPIRED);
    assertThat(readIds(current)).isEmpty();
    assertThat(readIds(readPage(new Request.EnableFeed(null)).cursor())).isEmpty();
  }

  @Test
  void entriesExpireWhenEachLeadershipIsShorterThanTheDeleteInterval() {
    startFeed(StoreKind.ROWS, "feed_retention=16s");
    commit(first.increment());

    for (int termIndex = 0; termIndex < 20; termIndex++) {
      world.runFor(1_000);
      restartNodes(Role.COORDINATOR);
    }

    assertThat(call(new Request.ReadFeed(start, 0)).status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void wrongClockDeletesNoEntryEarly() {
    startFeed(StoreKind.ROWS, "feed_retention=30s");
    String id = commitOn(AHEAD, first.increment());

    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(86_400_000));
    world.runFor(10_000);

    assertThat(readIds(start)).containsExactly(id);
  }

  @Test
  void disablingExpiresCursorsAndItsDelayedCopySparesTheNextFeed() {
    startFeed(StoreKind.ROWS);
    commit(first.increment());
    assertThat(readPage(new Request.EnableFeed(null)).cursor()).isEqualTo(start);
    Request disable =
        new Request.DisableFeed(waitFor(getGateway().node().cluster().issueChangeToken()));
    call(disable);
    commit(first.increment());
    String restart = readPage(new Request.EnableFeed(null)).cursor();

    assertThat(call(disable).error().code()).isEqualTo(ErrorCode.CHANGE_UNDONE);

    String id = commitOn(BEHIND, second.increment());
    assertThat(call(new Request.ReadFeed(start, 0)).status()).isEqualTo(Status.EXPIRED);
    assertThat(readIds(restart)).containsExactly(id);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "DOCUMENTS"})
  void dropAndCreationSeparateTheOldWritesFromTheNew(StoreKind kind) {
    startFeed(kind);
    commitOn(AHEAD, first.increment());
    cluster.changeSchema(kind.getDrop());
    cluster.changeSchema(kind.getCreation());
    commitOn(BEHIND, first.insert());

    assertThat(readContents())
        .containsExactly(first.increment(), kind.getDrop(), kind.getCreation(), first.insert());
  }

  @Test
  void openWriterIsNotFedUnderTheOldNameOfAColumn() {
    startFeed(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    cluster.changeSchema(RENAME);

    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readContents()).containsExactly(RENAME);
  }

  @Test
  void openWriterOfAnotherStoreContinuesAfterAChange() {
    startFeed(StoreKind.DOCUMENTS);
    String handle = beginWith(ID, first.increment());
    cluster.changeSchema(RENAME);

    assertThat(call(createCommit(handle)).error()).isNull();
    assertThat(readContents()).containsExactly(RENAME, first.increment());
  }

  @Test
  void openWriterDoesNotCarryAnOldNameIntoTheNextFeed() {
    startFeed(StoreKind.ROWS);
    String handle = beginWith(ID, first.increment());
    call(new Request.DisableFeed(waitFor(getGateway().node().cluster().issueChangeToken())));
    cluster.changeSchema(RENAME);
    start = readPage(new Request.EnableFeed(null)).cursor();

    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
    assertThat(readContents()).isEmpty();
  }

  @Test
  void changeWhoseNodeCrashesStillPrecedesTheWritesThatUseIt() {
    startFeed(StoreKind.ROWS);
    Host changer = getLeader(AHEAD);
    var service = changer.node().cluster();
    var _ = service.changeSchema(RENAME, waitFor(service.issueChangeToken()));
    var observer = getLeader(COORDINATOR).node().cluster();
    assertThat(
            Stream.generate(() -> waitFor(observer.getCatalog()))
                .limit(100)
                .anyMatch(catalog -> !catalog.pendingChanges().isEmpty()))
        .isTrue();
    changer.machine().crash(CrashMode.PROCESS_KILL);
    Operation write =
        new Operation.RowAdd(
            StoreKind.TABLE, Map.of("key", Value.of(first.key())), Map.of("total", Value.of(1)));
    String id = createIdOn(BEHIND);

    cluster.waitUntil("the write commits", 10_000, () -> waitFor(submit(id, write)).isCommitted());

    assertThat(readContents()).containsExactly(RENAME, write);
  }

  @Test
  void writeWaitsItsWholeTimeoutForAPendingChangeWhileAnotherArrives() {
    startFeed(StoreKind.ROWS);
    Interceptor completion = holdCompletionOfChanges();
    Host gateway = getLeader(COORDINATOR);
    var _ = gateway.node().cluster().changeSchema(RENAME);
    waitUntilCaptured(completion);
    long startTimeMs = world.nowMs();
    CompletableFuture<Reply> reply =
        gateway.node().transactions().submit(createOneShot(ID, 400, first.delete()));
    world.runFor(150);
    var _ = gateway.node().cluster().changeSchema(new SchemaChange.CreateCollection("other"));

    assertThat(waitFor(reply).error().message()).contains("not in the feed yet");
    assertThat(world.nowMs() - startTimeMs).isBetween(400L, 450L);
  }

  @Test
  void noSnapshotOpensWhileAChangeIsPending() {
    startFeed(StoreKind.ROWS);
    Interceptor completion = holdCompletionOfChanges();
    CompletableFuture<Catalog> change = getGateway().node().cluster().changeSchema(RENAME);
    waitUntilCaptured(completion);

    Reply refusal = call(new Request.OpenSnapshot(0));
    completion.release();

    assertThat(refusal.status()).isEqualTo(Status.RETRY);
    assertThat(refusal.error().message()).contains("a schema changed");
    waitFor(change);
    start = readPage(new Request.OpenSnapshot(0)).cursor();
    assertThat(readContents()).isEmpty();
  }

  @Test
  void recordedChangeWhoseCompletionFailsIsUnknown() {
    startFeed(StoreKind.ROWS);
    Host changer = getGateway();
    CompletableFuture<Catalog> change = changer.node().cluster().changeSchema(RENAME);
    network.drop(
        Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
            .and(Messages.matchSender(changer))
            .and(
                new Predicate<>() {
                  private boolean hasProposed;

                  @Override
                  public boolean test(Envelope envelope) {
                    boolean isDropped = hasProposed;
                    hasProposed |= readProposal(envelope) != null;
                    return isDropped;
                  }
                }));

    Throwable failure = waitFor(change.handle((_, thrown) -> thrown.getCause()));

    assertThat(((TwofoldException) failure).getStatus()).isEqualTo(Status.UNKNOWN);
    cluster.waitUntil("the feed has the change", 5_000, () -> readContents().contains(RENAME));
  }

  @Test
  void cursorThatIsAheadOfARolledBackClusterExpires() {
    startFeed(StoreKind.ROWS);
    String kept = commitOn(AHEAD, first.increment());
    List<Host.Image> images = cluster.hosts().stream().map(Host::takeImage).toList();
    commitOn(AHEAD, first.increment());
    List<String> lostCursors =
        List.of(
            readPage(new Request.ReadFeed(start, 0)).cursor(),
            readPage(new Request.ReadFeed(start, 0, 1, 2)).cursor(),
            readPage(new Request.OpenSnapshot(0)).cursor());

    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    cluster.hosts().forEach(host -> host.restoreImage(images.get(host.id())));
    cluster.hosts().forEach(host -> host.machine().start());
    cluster.waitUntilSettled();

    assertExpired(lostCursors);
    cluster.hosts().forEach(host -> host.machine().setWallClockOffsetMs(120_000));
    world.runFor(2_000);
    String later = commitOn(AHEAD, second.increment());
    assertThat(readIds(start)).containsExactly(kept, later);
    assertExpired(lostCursors);
  }

  private void assertExpired(List<String> cursors) {
    assertThat(cursors)
        .map(cursor -> call(new Request.ReadFeed(cursor, 0)).status())
        .containsOnly(Status.EXPIRED);
  }

  /** Returns the feed's schema changes and writes. */
  private List<Object> readContents() {
    return readAll(start, 0, 0).stream()
        .flatMap(
            entry ->
                Stream.<Object>concat(
                    Stream.ofNullable(entry.schemaChange()), entry.operations().stream()))
        .toList();
  }

  private void startFeed(StoreKind kind, String... overrides) {
    coordinatorShardCount = 3;
    startCluster(kind, overrides);
    cluster.waitUntilSettled();
    assertThat(Stream.of(COORDINATOR, AHEAD, BEHIND).map(this::getLeader)).doesNotHaveDuplicates();
    getLeader(AHEAD).machine().setWallClockOffsetMs(60_000);
    getLeader(BEHIND).machine().setWallClockOffsetMs(-60_000);
    start = readPage(new Request.EnableFeed(null)).cursor();
  }

  /** Holds the metadata updates that would leave no schema change pending. */
  private Interceptor holdCompletionOfChanges() {
    return network.hold(
        Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
            .and(
                envelope -> {
                  ClusterMetadata proposal = readProposal(envelope);
                  return proposal != null && proposal.catalog().pendingChanges().isEmpty();
                }));
  }

  /** Returns the metadata that a request proposes, or null for a read. */
  private static ClusterMetadata readProposal(Envelope envelope) {
    ByteReader reader = envelope.openReader();
    reader.readVarint(); // The response address.
    reader.readLong(); // The call id.
    return reader.readOptional(ClusterMetadata::decode);
  }

  private String commitOn(ShardId shard, Operation... operations) {
    String id = createIdOn(shard);
    assertThat(waitFor(submit(id, operations)).error()).isNull();
    world.runFor(50);
    return id;
  }

  private Result.Feed readPage(Request request) {
    Reply reply = call(request);
    assertThat(reply.error()).isNull();
    return reply.findFeedPage();
  }

  private List<String> readIds(String cursor) {
    return readAll(cursor, 0, 0).stream().map(FeedTransaction::id).toList();
  }

  private List<FeedTransaction> readAll(String cursor, int partition, int partitionCount) {
    List<FeedTransaction> transactions = new ArrayList<>();
    Result.Feed page = readPage(new Request.ReadFeed(cursor, 7, partition, partitionCount));
    while (transactions.addAll(page.transactions())) {
      page = readPage(new Request.ReadFeed(page.cursor(), 7));
    }
    return transactions;
  }
}
