package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.Command;
import io.twofold.transaction.CommitAcknowledger;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.MemberIndex;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Participants of one shard over one store, with the test in the role of the coordinator. */
abstract class ParticipantFixture {
  static final String TRIPS = "trips";
  private static final ShardId SHARD = new ShardId(Role.DOCUMENT, 0);
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(1, 1, 1);
  private static final int COORDINATOR_NODE_ID = 0;

  private static final ShardRouter ROUTER =
      new ShardRouter() {
        @Override
        public int getLeaderNodeId(Endpoint endpoint, ShardId shard) {
          return COORDINATOR_NODE_ID;
        }

        @Override
        public long getLeaderTerm(Endpoint endpoint, ShardId shard) {
          return 1;
        }

        @Override
        public Availability getAvailability(ShardId shard) {
          return Availability.AVAILABLE;
        }
      };

  final SimulatedWorld world = new SimulatedWorld(1);
  final MemoryDocumentStore store;
  final DocumentBinder binder = new DocumentBinder(SHARD_COUNTS);
  final List<ParticipantResponse> responses = new ArrayList<>();
  final MemoryPlan budgets = MemoryPlan.createSimulated(Settings.DEFAULTS);
  Catalog catalog = Catalog.EMPTY.apply(new SchemaChange.CreateCollection(TRIPS));

  /** The node of the participant to which requests go. */
  int participantNodeId;

  DocumentParticipant participant;

  private final EventLoop coordinatorLoop = world.addNode(COORDINATOR_NODE_ID, _ -> {}).loop();
  private long nextSequence;

  ParticipantFixture() {
    this(new MemoryDocumentStore());
  }

  ParticipantFixture(MemoryDocumentStore store) {
    this.store = store;
    coordinatorLoop.register(
        Endpoint.COORDINATOR.getAddress(new ShardId(Role.COORDINATOR, 0)),
        (_, reader) -> responses.add(ParticipantResponse.decode(reader)));
    startParticipant();
  }

  /** Starts another participant and sends later requests there. The earlier ones keep running. */
  final void startParticipant() {
    participantNodeId = world.nodes().size();
    world.addNode(
        participantNodeId,
        runtime ->
            participant =
                DocumentParticipant.start(
                    runtime.loops().getFirst(),
                    SHARD,
                    runtime.nodeId(),
                    new ClusterContext(
                        ShardMap.createFounding(SHARD_COUNTS),
                        ROUTER,
                        () -> catalog,
                        Settings.DEFAULTS,
                        runtime.meters(),
                        budgets),
                    new ParticipantStamp(
                        new SimulatedStore(
                            SHARD, runtime.nodeId(), runtime.loops().getFirst(), new TreeMap<>()),
                        SHARD,
                        false),
                    store,
                    new BodyWorker(runtime.loops().getFirst(), Runnable::run, 16)));
  }

  final AttemptId createAttemptId() {
    return new AttemptId(0, 1, nextSequence++);
  }

  /** Returns the first request of a new attempt. */
  final ParticipantRequest.Execute createRequest(
      Mode mode, Operation.DocumentOperation... operations) {
    return createRequest(createAttemptId(), 1, LockToken.NONE, mode, operations);
  }

  /** Returns the request of a write group in which each member has one operation. */
  final ParticipantRequest.Execute createGroupRequest(Operation.DocumentOperation... members) {
    List<Command> commands = new ArrayList<>();
    for (Operation.DocumentOperation member : members) {
      commands.add(
          new Command(
              MemberIndex.encodeIndex(commands.size(), 0), binder.bind(member, catalog).command()));
    }
    return createRequest(createAttemptId(), 1, LockToken.NONE, Mode.PREPARE, commands)
        .setGroup(true);
  }

  final ParticipantRequest.Execute createRequest(
      AttemptId attempt,
      int requestNumber,
      long lockToken,
      Mode mode,
      Operation.DocumentOperation... operations) {
    List<Command> commands = new ArrayList<>();
    for (Operation.DocumentOperation operation : operations) {
      commands.add(new Command(commands.size(), binder.bind(operation, catalog).command()));
    }
    return createRequest(attempt, requestNumber, lockToken, mode, commands);
  }

  private ParticipantRequest.Execute createRequest(
      AttemptId attempt, int requestNumber, long lockToken, Mode mode, List<Command> commands) {
    return new ParticipantRequest.Execute()
        .set(
            attempt,
            requestNumber,
            lockToken,
            mode,
            0,
            0,
            catalog.version(),
            5_000,
            false,
            false,
            Command.encodeList(commands));
  }

  final void sendWithoutWaiting(ParticipantRequest request) {
    coordinatorLoop.send(participantNodeId, Endpoint.PARTICIPANT.getAddress(SHARD), request);
  }

  final void send(ParticipantRequest request) {
    sendWithoutWaiting(request);
    world.runFor(
        request instanceof ParticipantRequest.Commit ? 5 + CommitAcknowledger.DELAY_MS : 5);
  }

  final <T extends ParticipantResponse> T call(ParticipantRequest request, Class<T> expectedType) {
    send(request);
    return takeResponse(request.attempt(), expectedType);
  }

  final <T extends ParticipantResponse> T takeResponse(AttemptId attempt, Class<T> expectedType) {
    Predicate<ParticipantResponse> isExpected =
        response -> response.attempt().equals(attempt) && expectedType.isInstance(response);
    assertThat(responses).anyMatch(isExpected);
    ParticipantResponse found = responses.stream().filter(isExpected).findFirst().orElseThrow();
    responses.removeIf(isExpected);
    return expectedType.cast(found);
  }

  final Executed prepare(Operation.DocumentOperation... operations) {
    return call(createRequest(Mode.PREPARE, operations), Executed.class);
  }

  final void commit(Executed vote) {
    call(
        ParticipantRequest.Commit.create(vote.attempt(), vote.voteToken(), 0, 0),
        ParticipantResponse.Committed.class);
  }

  /** Prepares and commits, and returns the results, of which an absent one is empty. */
  final List<String> runTransaction(Operation.DocumentOperation... operations) {
    Executed vote = prepare(operations);
    assertThat(vote.rejection()).isNull();
    commit(vote);
    return vote.results().stream().map(result -> new String(result, UTF_8)).toList();
  }

  final String readBody(String key) {
    return store.readBody(DocumentKeys.encode(1, key));
  }

  final byte[] readIntent(String key) {
    return store.readAttachment(DocumentKeys.encode(1, key));
  }

  static Operation.DocumentOperation get(String key, String path) {
    return new Operation.DocumentGet(TRIPS, key, path, false);
  }

  static Operation.DocumentOperation put(String key, String json) {
    return new Operation.DocumentPut(TRIPS, key, json);
  }

  static Operation.DocumentOperation append(String key, String json) {
    return new Operation.DocumentAppend(TRIPS, key, "", json, true);
  }
}
