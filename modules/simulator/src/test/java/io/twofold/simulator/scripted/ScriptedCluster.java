package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedNetwork;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.NodeLayout;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.transaction.PreparedAttemptGauge;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The base of scripted tests: nine production nodes with one role each, one coordinator shard and
 * two shards of each store, on a network that does only what the script says.
 */
abstract class ScriptedCluster {
  static final ShardId COORDINATOR = new ShardId(Role.COORDINATOR, 0);
  static final String ID = "transaction";
  static final int LONG_TIMEOUT_MS = 120_000;
  static final int SHORT_TIMEOUT_MS = 200;

  /** The time within which the locks of an attempt that no longer runs must be free. */
  static final long CLEANUP_TIMEOUT_MS = 1_500;

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedNetwork network = world.network();
  SimulatedCluster cluster;
  StoreKind store;
  int coordinatorShardCount = 1;
  int documentShardCount = 2;
  int replicationFactor = 3;
  NodeLayout nodeLayout = NodeLayout.ONE_ZONE;
  List<List<Role>> nodeRoles =
      Stream.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)
          .flatMap(role -> Collections.nCopies(3, List.of(role)).stream())
          .toList();

  /** Tallies at 0, on two shards of the store under test. */
  Tally first;

  Tally second;

  private long nextKey;
  private long nextIdNumber;

  /** Starts the cluster. {@code overrides} have the form {@code key=value}. */
  final void startCluster(StoreKind kind, String... overrides) {
    bootCluster(kind, overrides);
    createTallies();
  }

  /** The first half of {@link #startCluster}, after which no shard has a leader yet. */
  final void bootCluster(StoreKind kind, String... overrides) {
    Settings settings = Settings.DEFAULTS.with(DocumentSettings.PLACEMENT.key(), kind.placement);
    settings = settings.with(LogSettings.DISK_RESERVE.key(), "16KiB");
    for (String override : overrides) {
      settings = settings.with(override.split("=", 2)[0], override.split("=", 2)[1]);
    }
    settings = settings.with(LogSettings.RETENTION_SIZE.key(), "256KiB");
    store = kind;
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                nodeRoles,
                nodeLayout,
                new ShardCounts(coordinatorShardCount, 2, documentShardCount),
                replicationFactor,
                settings),
            1);
  }

  final void createTallies() {
    cluster.waitUntilHealthy();
    cluster.changeSchema(new SchemaChange.CreateTable(Tally.SCHEMA));
    cluster.changeSchema(new SchemaChange.CreateCollection(StoreKind.COLLECTION));
    first = createTally(new ShardId(store.role, 0));
    second = createTally(new ShardId(store.role, 1));
  }

  /** Returns an unused key of a shard. */
  final Tally findAbsentTally(ShardId shard) {
    while (true) {
      ClusterService.Target target = Tally.toTarget(shard.role(), ++nextKey);
      if (waitFor(getGateway().node().cluster().locate(target)).shard().equals(shard)) {
        return new Tally(shard, nextKey);
      }
    }
  }

  final Tally createTally(ShardId shard) {
    Tally tally = findAbsentTally(shard);
    commit(tally.insert());
    return tally;
  }

  final Tally createTallyInOtherStore() {
    return createTally(new ShardId(store.getOther().role, 0));
  }

  final CompletableFuture<Reply> submit(Request request) {
    return getGateway().node().transactions().submit(request);
  }

  final CompletableFuture<Reply> submit(String id, Operation... operations) {
    return submit(createOneShot(id, LONG_TIMEOUT_MS, operations));
  }

  final CompletableFuture<Reply> submitToLeader(Request request) {
    return getLeader(COORDINATOR).node().transactions().submit(request);
  }

  static Request createOneShot(String id, int timeoutMs, Operation... operations) {
    return new Request.OneShot(id, List.of(operations), timeoutMs);
  }

  final Reply call(Request request) {
    return waitFor(submit(request));
  }

  final Reply callGateway(Host gateway, Request request) {
    return waitFor(gateway.node().transactions().submit(request));
  }

  /** Starts {@code count} nodes with {@code roles}, adds them and waits for the replica moves. */
  final void addNodes(int count, List<Role> roles) {
    List<ClusterChange.NewNode> nodes =
        Stream.generate(() -> cluster.startJoiningHost(roles).config().toNewNode())
            .limit(count)
            .toList();
    waitFor(getGateway().node().cluster().changeCluster(new ClusterChange.AddNodes(nodes)));
    cluster.waitUntilSettled();
  }

  final <T> T waitFor(CompletableFuture<T> future) {
    return cluster.waitFor("a reply arrives", future);
  }

  final String createId() {
    return "other-" + nextIdNumber++;
  }

  final String createIdOn(ShardId shard) {
    ShardMap shardMap = ShardMap.createFounding(new ShardCounts(coordinatorShardCount, 1, 1));
    return Stream.generate(this::createId)
        .filter(id -> shardMap.locateId(id).equals(shard))
        .findFirst()
        .orElseThrow();
  }

  /** Commits a transaction under a new id, and lets its second phase finish. */
  final Reply commit(Operation... operations) {
    Reply reply = waitFor(submit(createId(), operations));
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    world.runFor(20);
    return reply;
  }

  /** Begins an interactive transaction, runs its first step and returns its handle. */
  final String beginWith(String id, Operation... operations) {
    String handle = call(new Request.Begin(id, LONG_TIMEOUT_MS, null)).handle();
    assertThat(call(createStep(handle, 1, operations)).status()).isEqualTo(Status.ACTIVE);
    return handle;
  }

  static Request createStep(String handle, int step, Operation... operations) {
    return new Request.Execute(handle, step, List.of(operations), LONG_TIMEOUT_MS);
  }

  static Request createCommit(String handle, Operation... operations) {
    return new Request.Commit(handle, 0, List.of(operations), LONG_TIMEOUT_MS);
  }

  /** Reads tallies in one transaction. */
  final List<Long> readCounts(Tally... tallies) {
    Reply reply = commit(Stream.of(tallies).map(Tally::read).toArray(Operation[]::new));
    return reply.results().stream().map(Tally::parseCount).toList();
  }

  /** Counts an attempt once for each participant that has prepared it. */
  final long countPreparedAttempts() {
    return countPreparedAttempts(Role.ROW) + countPreparedAttempts(Role.DOCUMENT);
  }

  /** Sums the gauges of a role's shards. */
  final long countPreparedAttempts(Role role) {
    String prefix = role.name().toLowerCase(Locale.ROOT);
    return cluster.hosts().stream()
        .filter(ScriptedCluster::isActive)
        .flatMap(
            host ->
                host
                    .machine()
                    .runtime()
                    .meters()
                    .find(PreparedAttemptGauge.NAME)
                    .tag(PreparedAttemptGauge.SHARD_TAG, shard -> shard.startsWith(prefix))
                    .gauges()
                    .stream())
        .mapToLong(gauge -> (long) gauge.value())
        .sum();
  }

  final void waitUntilNothingIsPrepared() {
    world.runFor(20);
    cluster.waitUntil(
        "nothing is prepared", CLEANUP_TIMEOUT_MS, () -> countPreparedAttempts() == 0);
  }

  final void waitUntilCaptured(Interceptor... interceptors) {
    waitUntilCaptured(5_000, interceptors);
  }

  final void waitUntilCaptured(long timeoutMs, Interceptor... interceptors) {
    world.runUntil(
        "the messages are captured",
        timeoutMs,
        () -> Stream.of(interceptors).noneMatch(interceptor -> interceptor.messages().isEmpty()));
  }

  /** Returns the first coordinator node that is neither stopped nor paused. */
  final Host getGateway() {
    return cluster.listGateways().stream()
        .filter(ScriptedCluster::isActive)
        .findFirst()
        .orElseThrow();
  }

  final Host findFollowerGateway() {
    Host leader = getLeader(COORDINATOR);
    return cluster.listGateways().stream()
        .filter(host -> !host.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  final Host getLeader(ShardId shard) {
    return cluster.findLeader(getGateway(), shard).orElseThrow();
  }

  /** Returns the shard whose leader runs the participant of {@code shard}. */
  final ShardId getHostShard(ShardId shard) {
    boolean isRemote = store == StoreKind.DOCUMENTS_AT_COORDINATOR && shard.role() == Role.DOCUMENT;
    return isRemote ? COORDINATOR : shard;
  }

  /** Pauses a shard's leader, waits until the other nodes serve all shards, and returns it. */
  final Host pauseLeader(ShardId shard) {
    Host leader = getLeader(shard);
    leader.machine().pause();
    world.runFor(1_000);
    assertThat(getLeader(shard)).isNotEqualTo(leader);
    return leader;
  }

  /** Cuts the power of every node of a role, and waits until their shards serve again. */
  final void restartNodes(Role role) {
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(role))
        .forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(300);
    cluster.waitUntilHealthy();
    world.runFor(20);
  }

  /** Delivers captured messages to {@code receiver}, wherever they were sent. */
  final void deliverTo(Host receiver, Interceptor interceptor) {
    for (Envelope envelope : interceptor.messages()) {
      network.deliver(
          new Envelope(
              envelope.senderNodeId(), receiver.id(), envelope.address(), envelope.payload()));
    }
  }

  private static boolean isActive(Host host) {
    return host.machine().isRunning() && !host.machine().isPaused();
  }

  /** Keeps the coordinator shard's leader from replicating. */
  final Interceptor holdReplication() {
    return network.hold(
        matchEndpoint(Endpoint.RAFT, COORDINATOR).and(matchSender(getLeader(COORDINATOR))));
  }
}
