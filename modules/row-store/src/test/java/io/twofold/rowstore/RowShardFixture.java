package io.twofold.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RowOperationView;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardRouter;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.Command;
import io.twofold.transaction.CommitAcknowledger;
import io.twofold.transaction.ExecuteBatch;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One row shard on a simulated node, driven by a scripted coordinator on another. */
final class RowShardFixture implements ShardRouter {
  private static final ShardId SHARD = ShardId.of(Role.ROW, 0);
  private static final int SHARD_NODE = 1;
  private static final int COORDINATOR_NODE = 2;
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(1, 1, 1);

  final SimulatedWorld world = new SimulatedWorld(1);
  final NavigableMap<ByteKey, byte[]> durableData = new TreeMap<>();
  final List<ParticipantResponse> responses = new ArrayList<>();
  int responseMessageCount;
  Catalog catalog = Catalog.EMPTY;
  long coordinatorTerm = 1;

  /** Takes effect with the next {@link #failOver}. */
  StoreRestrictions restrictions = StoreRestrictions.NONE;

  /** Likewise. */
  int clusterVersion;

  /** Likewise. */
  UnaryOperator<EventLoop> loopDecorator = UnaryOperator.identity();

  /** Whether each Execute has its send time. */
  boolean areRequestsTimed;

  SimulatedStore store;
  MemoryPlan budgets;
  long heapBytes = MemoryPlan.SIMULATED_HEAP_BYTES;

  /** Takes memory on behalf of the node's other shards before each leader starts. */
  Consumer<MemoryPlan> memoryOccupier = _ -> {};

  private final RowBinder binder = new RowBinder(SHARD_COUNTS);
  private final SimulatedNode shardNode;
  private final EventLoop coordinatorLoop;
  private final ByteWriter batchMembers = new ByteWriter();
  private long lastMemberSequence;
  private long shardTerm;
  private long attemptCount;

  RowShardFixture(Settings settings, TableSchema... tables) {
    for (TableSchema table : tables) {
      catalog = catalog.apply(new SchemaChange.CreateTable(table));
    }
    coordinatorLoop = world.addNode(COORDINATOR_NODE, _ -> {}).loop();
    coordinatorLoop.register(
        Endpoint.COORDINATOR.getAddress(new ShardId(Role.COORDINATOR, 0)),
        (_, reader) -> addResponses(ParticipantResponse.decode(reader)));
    shardNode =
        world.addNode(
            SHARD_NODE,
            runtime -> {
              runtime.setIdentity(
                  new PeerIdentity(
                      Map.of(),
                      Map.of(PeerIdentity.CLUSTER_VERSION_KEY, Integer.toString(clusterVersion))));
              store =
                  new SimulatedStore(
                      SHARD,
                      ++shardTerm,
                      loopDecorator.apply(runtime.loops().getFirst()),
                      durableData);
              ClusterContext context =
                  new ClusterContext(
                      ShardMap.createFounding(SHARD_COUNTS),
                      this,
                      () -> catalog,
                      settings,
                      runtime.meters(),
                      new MemoryPlan(heapBytes, settings));
              budgets = context.budgets();
              memoryOccupier.accept(budgets);
              new RowStore(context).start(store, restrictions);
            });
    world.runFor(5);
  }

  private void addResponses(ParticipantResponse message) {
    responseMessageCount++;
    do {
      responses.add(ParticipantResponse.decode(new ByteReader(message.toBytes())));
    } while (message instanceof Executed executed && executed.advance());
  }

  /** Sends the first steps that {@link Transaction#joinBatch} has encoded, as one message. */
  ParticipantRequest sendBatch() {
    ByteWriter message =
        ExecuteBatch.encodeHeader(0, coordinatorTerm, catalog.version(), 0, 0, new ByteWriter());
    ParticipantRequest batch =
        ParticipantRequest.decode(new ByteReader(message.writeRaw(batchMembers).toByteArray()));
    batchMembers.truncate(0);
    lastMemberSequence = 0;
    send(batch);
    return batch;
  }

  /** Replaces the leader with one that has only the durable writes. */
  void failOver() {
    shardNode.restart(CrashMode.PROCESS_KILL);
    world.runFor(5);
  }

  List<Entry> listPrepareRecords() {
    return TransientLog.decodeRecords(
        RowKeys.PREPARE_KEYSPACE,
        durableData.entrySet().stream()
            .filter(entry -> entry.getKey().bytes()[0] == RowKeys.PREPARE_KEYSPACE)
            .map(entry -> new Entry(entry.getKey().bytes(), entry.getValue()))
            .toList());
  }

  /** Returns all durable keys except that of {@code WrittenCatalogVersion}. */
  List<ByteKey> listDataKeys() {
    return durableData.keySet().stream()
        .filter(key -> key.bytes()[0] != RowKeys.CATALOG_VERSION_KEYSPACE)
        .toList();
  }

  Transaction begin() {
    return new Transaction(new AttemptId(0, coordinatorTerm, ++attemptCount));
  }

  /** Prepares and commits operations, and returns their results. */
  List<Result> commit(Operation.RowOperation... operations) {
    Transaction transaction = begin().prepare(operations);
    List<Result> results = transaction.getResults();
    transaction.commit();
    return results;
  }

  /** Runs operations that must be rejected, and aborts them. */
  TransactionError reject(Operation.RowOperation... operations) {
    Transaction transaction = begin().prepare(operations);
    TransactionError rejection = transaction.getReply().rejection();
    assertThat(rejection).isNotNull();
    assertThat(transaction.getReply().needsConfirmation()).isTrue();
    transaction.abort();
    return rejection;
  }

  void sendWithoutWaiting(ParticipantRequest request) {
    coordinatorLoop.send(SHARD_NODE, Endpoint.PARTICIPANT.getAddress(SHARD), request);
  }

  /** Sends a request and leaves time for any reply that needs no other transaction. */
  void send(ParticipantRequest request) {
    sendWithoutWaiting(request);
    world.runFor(
        request instanceof ParticipantRequest.Commit ? 10 + CommitAcknowledger.DELAY_MS : 10);
  }

  @Override
  public int getLeaderNodeId(Endpoint endpoint, ShardId shard) {
    return COORDINATOR_NODE;
  }

  @Override
  public long getLeaderTerm(Endpoint endpoint, ShardId shard) {
    return coordinatorTerm;
  }

  @Override
  public Availability getAvailability(ShardId shard) {
    return Availability.AVAILABLE;
  }

  /** The coordinator's side of one attempt. */
  final class Transaction {
    final AttemptId id;
    ParticipantRequest lastRequest;
    private Operation.RowOperation[] operations = {};
    private int requestNumber;

    Transaction(AttemptId id) {
      this.id = id;
    }

    Transaction execute(Operation.RowOperation... stepOperations) {
      return sendExecute(Mode.LOCK, stepOperations);
    }

    Transaction prepare(Operation.RowOperation... stepOperations) {
      return sendExecute(Mode.PREPARE, stepOperations);
    }

    Transaction listProbes() {
      return sendCommands(Mode.LOCK, List.of(new Command(0, ProbeLister.COMMAND)));
    }

    Transaction confirm() {
      send(new ParticipantRequest.Confirm(id, ++requestNumber, getLockToken(), false, false));
      return this;
    }

    void commit() {
      send(ParticipantRequest.Commit.create(id, getReply().voteToken(), 0, 0));
      assertThat(listResponses(ParticipantResponse.Committed.class)).isNotEmpty();
    }

    void abort() {
      send(new ParticipantRequest.Abort(id));
    }

    <T extends ParticipantResponse> List<T> listResponses(Class<T> type) {
      return responses.stream()
          .filter(response -> response.attempt().equals(id) && type.isInstance(response))
          .map(type::cast)
          .toList();
    }

    boolean isWaiting() {
      return listResponses(ParticipantResponse.Refused.class).isEmpty()
          && listResponses(Executed.class).stream()
              .noneMatch(reply -> reply.requestNumber() == requestNumber);
    }

    Executed getReply() {
      assertThat(listResponses(ParticipantResponse.Refused.class)).isEmpty();
      assertThat(isWaiting()).isFalse();
      return listResponses(Executed.class).getLast();
    }

    ErrorCode getRefusalCode() {
      return listResponses(ParticipantResponse.Refused.class).getLast().error().code();
    }

    List<byte[]> getEncodedResults() {
      Executed reply = getReply();
      assertThat(reply.rejection()).isNull();
      return reply.deferredBytes() == 0 ? reply.results() : fetchResults();
    }

    List<Result> getResults() {
      List<byte[]> results = getEncodedResults();
      return IntStream.range(0, operations.length)
          .mapToObj(
              index ->
                  binder.decodeResult(
                      RowOperationView.of(operations[index]), catalog, List.of(results.get(index))))
          .toList();
    }

    private List<byte[]> fetchResults() {
      send(new ParticipantRequest.Confirm(id, ++requestNumber, getLockToken(), true, false));
      return listResponses(ParticipantResponse.Confirmed.class).getLast().results();
    }

    Transaction joinBatch(Mode mode, Operation.RowOperation... stepOperations) {
      requestNumber = 1;
      ExecuteBatch.encodeMember(
          id.sequence() - lastMemberSequence,
          mode,
          false,
          false,
          60_000,
          -id.sequence(),
          0,
          batchMembers);
      batchMembers.writeBytes(Command.encodeList(bindCommands(stepOperations)));
      lastMemberSequence = id.sequence();
      return this;
    }

    private Transaction sendExecute(Mode mode, Operation.RowOperation[] stepOperations) {
      return sendCommands(mode, bindCommands(stepOperations));
    }

    private List<Command> bindCommands(Operation.RowOperation[] stepOperations) {
      operations = stepOperations;
      return IntStream.range(0, operations.length)
          .mapToObj(index -> new Command(index, binder.bind(operations[index], catalog).command()))
          .toList();
    }

    private Transaction sendCommands(Mode mode, List<Command> commands) {
      ParticipantRequest.Execute execute =
          new ParticipantRequest.Execute()
              .set(
                  id,
                  ++requestNumber,
                  getLockToken(),
                  mode,
                  id.sequence(),
                  id.sequence(),
                  catalog.version(),
                  60_000,
                  false,
                  false,
                  Command.encodeList(commands));
      lastRequest = areRequestsTimed ? execute.setSendTime(coordinatorLoop.nowMs()) : execute;
      send(lastRequest);
      return this;
    }

    private long getLockToken() {
      List<Executed> replies = listResponses(Executed.class);
      return replies.isEmpty() ? LockToken.NONE : replies.getFirst().lockToken();
    }
  }
}
