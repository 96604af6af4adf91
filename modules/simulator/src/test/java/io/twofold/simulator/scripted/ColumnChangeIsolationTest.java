package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that outlives a change of columns reads whole commits, and overwrites none. */
final class ColumnChangeIsolationTest extends ScriptedCluster {
  private static final int METADATA_COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;

  private static final Map<String, Value> RESERVATION =
      Map.of("count", Value.of(75), "reserved", Value.of(25));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepThatWaitsAcrossAnAdditionReadsTheNewColumn(boolean isScan) {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), second.readForUpdate(), second.increment());
    String waiter = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    CompletableFuture<Reply> read =
        submit(createStep(waiter, 1, isScan ? Tally.scanTable() : second.readForUpdate()));
    world.runFor(20);

    cluster.changeSchema(createAddition("reserved"));
    assertThat(call(createCommit(holder, createPut(second, RESERVATION))).isCommitted()).isTrue();

    Map<String, Value> values = findValues(waitFor(read), second);
    assertThat(values).isEqualTo(RESERVATION);
    assertThat(call(createCommit(waiter, createPut(second, values))).isCommitted()).isTrue();
  }

  @Test
  void commitThatWaitsAcrossAnAdditionReadsTheNewColumnAndIsNoDuplicate() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), second.readForUpdate());
    CompletableFuture<Reply> commit =
        submit(createCommit(beginWith(ID, first.increment()), second.read()));
    world.runFor(20);

    cluster.changeSchema(createAddition("reserved"));
    assertThat(call(createCommit(holder, createPut(second, RESERVATION))).isCommitted()).isTrue();

    assertThat(findValues(waitFor(commit), second)).isEqualTo(RESERVATION);
    assertThat(waitFor(commit).duplicate()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatLacksAnAdditionReadsItsCommittedValue(boolean isScan) {
    coordinatorShardCount = 3;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    ShardId laggingShard = new ShardId(Role.COORDINATOR, 1);
    Host lagging = getLeader(laggingShard);
    Host current = getLeader(ShardId.METADATA);
    holdMetadataCopies(lagging);
    holdMetadataCopies(getLeader(first.shard()));
    var _ = current.node().cluster().changeSchema(createAddition("reserved"));
    Request put =
        createOneShot(createIdOn(COORDINATOR), LONG_TIMEOUT_MS, createPut(second, RESERVATION));
    cluster.waitUntil("the put commits", 2_000, () -> callGateway(current, put).isCommitted());

    Operation read = isScan ? Tally.scanTable() : second.read();
    Reply reply =
        callGateway(lagging, createOneShot(createIdOn(laggingShard), LONG_TIMEOUT_MS, read));

    assertThat(findValues(reply, second)).isEqualTo(RESERVATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderThatLacksAnAdditionReadsItsCommittedValue(boolean isAdd) {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(second.shard());
    List<Interceptor> copies =
        cluster.hosts().stream()
            .filter(host -> host.config().canHold(Role.ROW) && !host.equals(leader))
            .map(this::holdMetadataCopies)
            .toList();
    String reader = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    long oldVersion = waitFor(getGateway().node().cluster().getCatalog()).version();
    Cancellable outage =
        network.drop(
            Messages.matchEndpoint(Endpoint.PARTICIPANT, second.shard())
                .and(
                    envelope ->
                        ParticipantRequest.decode(envelope.openReader())
                                instanceof ParticipantRequest.Execute execute
                            && execute.catalogVersion() == oldVersion));
    CompletableFuture<Reply> read = submit(createStep(reader, 1, second.read()));
    world.runFor(20);
    waitFor(getGateway().node().cluster().changeSchema(createAddition("reserved")));
    commit(
        isAdd
            ? new Operation.RowAdd(StoreKind.TABLE, toKey(second), RESERVATION)
            : createPut(second, RESERVATION));

    leader.machine().pause();
    outage.cancel();
    world.runFor(1_000);
    copies.forEach(Interceptor::release);

    assertThat(findValues(waitFor(read), second)).isEqualTo(RESERVATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionEndsOnceAColumnNameMeansAnotherColumn(boolean isAddition) {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createAddition("reserved"));
    cluster.changeSchema(createAddition("spare"));
    commit(createPut(first, RESERVATION));
    String handle = beginWith(ID, first.readForUpdate());

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "reserved", "former"));
    assertThat(call(createStep(handle, 2, second.read())).status()).isEqualTo(Status.ACTIVE);
    cluster.changeSchema(
        isAddition
            ? createAddition("reserved")
            : new SchemaChange.RenameColumn(StoreKind.TABLE, "spare", "reserved"));
    Reply reply = call(createCommit(handle, createPut(first, RESERVATION)));

    assertThat(findValues(commit(first.read()), first)).containsEntry("former", Value.of(25));
    assertThat(reply.status()).isEqualTo(Status.RETRY);
  }

  @Test
  void transactionEndsOnceANameFromARepeatedStepMeansAnotherColumn() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createAddition("balance"));
    String handle = beginWith(ID, first.readForUpdate());
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "balance", "total"));
    Map<String, Value> values =
        findValues(call(createStep(handle, 1, first.readForUpdate())), first);
    assertThat(values).containsOnlyKeys("count", "total");

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "total", "former"));
    cluster.changeSchema(createAddition("total"));

    assertThat(call(createCommit(handle, createPut(first, values))).status())
        .isEqualTo(Status.RETRY);
  }

  @Test
  void commitThatWaitsAcrossAnAdditionAndARenameKeepsItsResults() {
    startCluster(StoreKind.ROWS);
    String holder = beginWith(createId(), second.readForUpdate());
    CompletableFuture<Reply> commit =
        submit(createCommit(beginWith(ID, first.read()), second.read(), first.increment()));
    world.runFor(20);

    cluster.changeSchema(createAddition("reserved"));
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    call(createCommit(holder));

    assertThat(waitFor(commit).resultsOmitted()).isFalse();
    assertThat(findValues(waitFor(commit), second)).containsOnlyKeys("count", "reserved");
  }

  @ParameterizedTest
  @CsvSource({"transaction, true", "transaction, false", ", true", ", false"})
  void forwardedStepThatIsResentAfterARenameKeepsItsResults(String id, boolean isCommit) {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    String holder = beginWith(createId(), second.readForUpdate());
    String handle = beginWith(id, first.read());
    Operation[] operations = {second.read(), id == null ? createCountCheck() : first.increment()};
    Request request =
        isCommit ? createCommit(handle, operations) : createStep(handle, 2, operations);
    CompletableFuture<Reply> step = findFollowerGateway().node().transactions().submit(request);
    world.runFor(20);

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));
    world.runFor(2_000);
    call(new Request.Rollback(holder));

    Reply reply = waitFor(step);
    assertThat(reply.status()).isEqualTo(isCommit ? Status.COMMITTED : Status.ACTIVE);
    assertThat(reply.results()).hasSize(2);
  }

  @Test
  void forwardedStepWhoseReplyIsLostBeforeARenameKeepsItsResults() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host gateway = findFollowerGateway();
    String handle = beginWith(ID, first.read());
    Cancellable loss =
        network.drop(
            Messages.matchReceiver(gateway).and(Messages.matchSender(getLeader(COORDINATOR))));
    CompletableFuture<Reply> step =
        gateway
            .node()
            .transactions()
            .submit(createStep(handle, 2, second.read(), first.increment()));
    world.runFor(20);
    loss.cancel();

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    assertThat(step).isNotDone();
    assertThat(findValues(waitFor(step), second)).containsOnlyKeys("count");
    assertThat(findValues(call(createCommit(handle, first.read())), first))
        .containsEntry("total", Value.of(1));
  }

  @Test
  void forwardedStepThatTimesOutAfterARenameGetsItsRefusal() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    beginWith(createId(), second.readForUpdate());
    Request request =
        new Request.Execute(beginWith(ID, first.read()), 2, List.of(second.increment()), 1_000);
    CompletableFuture<Reply> step = findFollowerGateway().node().transactions().submit(request);
    world.runFor(20);

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    assertThat(waitFor(step).error().code()).isEqualTo(ErrorCode.LOCK_TIMEOUT);
  }

  @Test
  void stepWithoutAnIdThatIsRepeatedAfterARenameEndsItsTransaction() {
    startCluster(StoreKind.ROWS);
    String handle = beginWith(null, createCountCheck());

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total"));

    assertThat(call(createStep(handle, 2, createCountCheck())).status()).isEqualTo(Status.INVALID);
    assertThat(call(createStep(handle, 1, createCountCheck())).status()).isEqualTo(Status.RETRY);
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
  }

  @Test
  void transactionEndsOnceANameFromALateReplyMeansAnotherColumn() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createAddition("balance"));
    Host gateway = findFollowerGateway();
    ClusterService changer = getLeader(ShardId.METADATA).node().cluster();
    String holder = beginWith(createId(), first.readForUpdate());
    String handle = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    CompletableFuture<Reply> read =
        gateway.node().transactions().submit(createStep(handle, 1, first.readForUpdate()));
    world.runFor(20);
    waitFor(changer.changeSchema(createAddition("reserved")));
    gateway.machine().pause();
    callGateway(getLeader(COORDINATOR), createCommit(holder));
    world.runFor(20);
    waitFor(
        changer.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "balance", "total")));
    gateway.machine().resume();
    Map<String, Value> values = findValues(waitFor(read), first);
    assertThat(values).containsKey("total");

    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "total", "former"));
    cluster.changeSchema(createAddition("total"));

    assertThat(call(createCommit(handle, createPut(first, values))).status())
        .isEqualTo(Status.RETRY);
  }

  @Test
  void stepThatHasRunEndsItsTransactionIfItsLateReplyMeetsAReusedName() {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createAddition("fee"));
    Host gateway = findFollowerGateway();
    ClusterService changer = getLeader(ShardId.METADATA).node().cluster();
    String holder = beginWith(createId(), first.readForUpdate());
    String handle = call(new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle();
    CompletableFuture<Reply> step =
        gateway.node().transactions().submit(createStep(handle, 1, first.add(25), first.read()));
    world.runFor(20);
    waitFor(changer.changeSchema(createAddition("reserved")));
    gateway.machine().pause();
    callGateway(getLeader(COORDINATOR), createCommit(holder));
    world.runFor(20);
    waitFor(changer.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "total")));
    waitFor(changer.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "fee", "count")));
    gateway.machine().resume();

    assertThat(waitFor(step).status()).isEqualTo(Status.RETRY);
    cluster.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "count", "fee"));
    assertThat(call(createCommit(handle)).status()).isEqualTo(Status.RETRY);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resendThroughANodeWithAStaleCatalogGetsTheOriginalResults(
      boolean isInteractive, boolean namesColumn) {
    startCluster(StoreKind.ROWS);
    cluster.changeSchema(createAddition("reserved"));
    commit(createPut(first, RESERVATION));
    cluster.waitUntilSettled();
    Host leader = getLeader(COORDINATOR);
    Host metadataLeader = getLeader(ShardId.METADATA);
    Host staleGateway =
        cluster.listGateways().stream()
            .filter(host -> !host.equals(leader) && !host.equals(metadataLeader))
            .findFirst()
            .orElseThrow();
    holdMetadataCopies(staleGateway);
    network.hold(
        Messages.matchReceiver(staleGateway)
            .and(Messages.matchEndpoint(Endpoint.RAFT, ShardId.METADATA)));
    ClusterService changer = metadataLeader.node().cluster();
    waitFor(changer.changeSchema(new SchemaChange.DropColumn(StoreKind.TABLE, "count")));
    waitFor(
        changer.changeSchema(new SchemaChange.RenameColumn(StoreKind.TABLE, "reserved", "count")));
    Operation[] operations = {first.read(), namesColumn ? second.increment() : second.delete()};
    Request request =
        isInteractive
            ? createCommit(
                callGateway(leader, new Request.Begin(ID, LONG_TIMEOUT_MS, null)).handle(),
                operations)
            : createOneShot(ID, LONG_TIMEOUT_MS, operations);
    Reply original = callGateway(leader, request);
    assertThat(findValues(original, first)).isEqualTo(Map.of("count", Value.of(25)));

    Reply resend = callGateway(staleGateway, request);

    assertThat(resend.status()).isEqualTo(Status.COMMITTED);
    assertThat(resend.results()).isEqualTo(original.results());
  }

  private Interceptor holdMetadataCopies(Host host) {
    return network.hold(
        Messages.matchReceiver(host).and(envelope -> envelope.address() == METADATA_COPY_ADDRESS));
  }

  /** Returns a read that names the column {@code count}. */
  private Operation createCountCheck() {
    return new Operation.RowCheck(
        StoreKind.TABLE, toKey(first), null, Map.of("count", Value.of(0)), Map.of(), Map.of());
  }

  private static SchemaChange createAddition(String name) {
    return new SchemaChange.AddColumn(
        StoreKind.TABLE, Column.of(name, ColumnType.INT64).withDefault(Value.of(0)));
  }

  private static Operation createPut(Tally tally, Map<String, Value> values) {
    return new Operation.RowPut(StoreKind.TABLE, toKey(tally), values);
  }

  private static Map<String, Value> toKey(Tally tally) {
    return Map.of("key", Value.of(tally.key()));
  }

  /** Returns the columns outside the key of a row in the first result of {@code reply}. */
  private static Map<String, Value> findValues(Reply reply, Tally tally) {
    assertThat(reply.error()).isNull();
    Result result = reply.results().getFirst();
    List<Map<String, Value>> rows =
        result instanceof Result.Rows page ? page.rows() : List.of(((Result.Row) result).columns());
    return rows.stream()
        .map(HashMap::new)
        .filter(row -> row.remove("key", Value.of(tally.key())))
        .findAny()
        .orElseThrow();
  }
}
