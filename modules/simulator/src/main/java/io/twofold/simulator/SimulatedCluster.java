package io.twofold.simulator;

import io.twofold.document.external.DocumentDatabases;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.Node;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.TopologySettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** A cluster of production nodes in a {@link SimulatedWorld}. */
public final class SimulatedCluster {
  private static final long TIMEOUT_MS = 30_000;

  private final SimulatedWorld world;
  private final int loopCount;
  private final ExternalDatabases databases;
  private ClusterConfig config;
  private final SimulatedObjectStore objectStore;
  private final List<Host> hosts = new ArrayList<>();
  private final Set<Integer> removalNodeIds = new HashSet<>();
  private final Set<Integer> expelledNodeIds = new HashSet<>();

  /** Starts every node. Node ids must be the indexes of {@code config.nodes()}. */
  public SimulatedCluster(SimulatedWorld world, ClusterConfig config, int loopCount) {
    this(world, config, loopCount, createDatabases(world, config.settings()));
  }

  /** Starts a cluster whose nodes share {@code databases} in place of simulated ones. */
  public SimulatedCluster(
      SimulatedWorld world, ClusterConfig config, int loopCount, ExternalDatabases databases) {
    this.databases = databases;
    config.settings().validate(Node.SETTINGS);
    this.world = world;
    this.objectStore = new SimulatedObjectStore(world.random());
    this.config = config;
    this.loopCount = loopCount;
    config
        .nodes()
        .forEach(
            node -> hosts.add(new Host(world, config, node, loopCount, databases, objectStore)));
  }

  /** Returns a configuration with one node for each element of {@code nodeRoles}. */
  public static ClusterConfig createConfig(
      List<List<Role>> nodeRoles,
      ShardCounts shardCounts,
      int replicationFactor,
      Settings settings) {
    return createConfig(nodeRoles, NodeLayout.ONE_ZONE, shardCounts, replicationFactor, settings);
  }

  public static ClusterConfig createConfig(
      List<List<Role>> nodeRoles,
      NodeLayout layout,
      ShardCounts shardCounts,
      int replicationFactor,
      Settings settings) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (List<Role> roles : nodeRoles) {
      nodes.add(layout.createNode(nodes.size(), roles));
    }
    return new ClusterConfig("simulated", shardCounts, replicationFactor, nodes, settings);
  }

  private static ExternalDatabases createDatabases(SimulatedWorld world, Settings settings) {
    DocumentDatabases documents = new SimulatedDocumentDatabase(world);
    return new ExternalDatabases(
        Stream.<RowDatabase>generate(() -> new SimulatedRowDatabase(world))
            .limit(settings.get(TopologySettings.ROW_STORE_SERVERS))
            .toList(),
        settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) == 0 ? null : _ -> documents);
  }

  /** Appends a node to the configuration and starts it. It is not a member until it is added. */
  public Host startJoiningHost(List<Role> roles) {
    NodeConfig node =
        NodeLayout.inferFrom(config.nodes().getFirst()).createNode(hosts.size(), roles);
    config = config.withAddedNodes(List.of(node));
    hosts.add(new Host(world, config, node, loopCount, databases, objectStore));
    return hosts.getLast();
  }

  public SimulatedWorld world() {
    return world;
  }

  public ClusterConfig config() {
    return config;
  }

  /** Returns the simulated row databases, of which the built-in row store has none. */
  public List<SimulatedRowDatabase> listRowDatabases() {
    return databases.rows().stream().map(SimulatedRowDatabase.class::cast).toList();
  }

  /** Returns the simulated document database; with the built-in store, one that no node uses. */
  public SimulatedDocumentDatabase getDocumentDatabase() {
    return databases.documents() == null
        ? new SimulatedDocumentDatabase(world)
        : (SimulatedDocumentDatabase) databases.documents().apply(config::clusterId);
  }

  public SimulatedObjectStore getObjectStore() {
    return objectStore;
  }

  /** Returns the hosts, indexed by node id. */
  public List<Host> hosts() {
    return Collections.unmodifiableList(hosts);
  }

  /** Returns the hosts that accept requests: running coordinator nodes, paused or not. */
  public List<Host> listGateways() {
    return hosts.stream()
        .filter(host -> host.config().canHold(Role.COORDINATOR) && shouldServe(host))
        .toList();
  }

  /** Returns the leader of a shard as {@code observer} knows it. */
  public Optional<Host> findLeader(Host observer, ShardId shard) {
    return getStatus(observer).shards().stream()
        .filter(status -> status.shard().equals(shard))
        .flatMap(status -> hosts.stream().filter(host -> host.toString().equals(status.leader())))
        .findFirst();
  }

  /** Returns the newest shard map that a node has. */
  public ShardMap getShardMap() {
    return hosts.stream()
        .filter(host -> !isExcluded(host))
        .map(SimulatedCluster::getStatus)
        .filter(status -> status.shardCounts().equals(config.shardCounts()))
        .map(ClusterStatus::createShardMap)
        .max(Comparator.comparingLong(ShardMap::getVersion))
        .orElseGet(config::createFoundingMap);
  }

  /** Returns the hosts of each shard's replicas. */
  public List<List<Host>> listReplicaSets() {
    Host observer = hosts.stream().filter(host -> !isExcluded(host)).findFirst().orElseThrow();
    return getStatus(observer).shards().stream()
        .map(
            shard ->
                hosts.stream().filter(host -> shard.replicas().contains(host.toString())).toList())
        .toList();
  }

  /** Runs until every running node knows a leader of every shard. */
  public void waitUntilHealthy() {
    waitUntil(
        "every shard has a leader",
        TIMEOUT_MS,
        () -> hosts.stream().allMatch(host -> !shouldServe(host) || getStatus(host).isHealthy()));
  }

  /** Runs until every running node sees all replicas and leaders current and in place. */
  public void waitUntilSettled() {
    long deadlineMs = world.nowMs() + TIMEOUT_MS;
    for (Optional<String> shard = findUnsettledShard();
        shard.isPresent();
        shard = findUnsettledShard()) {
      if (world.nowMs() >= deadlineMs) {
        throw new AssertionError("timed out after " + TIMEOUT_MS + " ms while " + shard.get());
      }
      world.runFor(50);
    }
  }

  private Optional<String> findUnsettledShard() {
    return hosts.stream()
        .filter(this::shouldServe)
        .flatMap(
            host -> describeUnsettledShards(getStatus(host)).map(shard -> host + " sees " + shard))
        .findFirst();
  }

  private static Stream<String> describeUnsettledShards(ClusterStatus status) {
    return Stream.concat(
        status.shards().stream().filter(shard -> !shard.isSettled()).map(String::valueOf),
        status.splits().pending().stream().map(shard -> "a pending split of " + shard));
  }

  /** Like {@link SimulatedWorld#runUntil}, for a condition too costly to test after every event. */
  public void waitUntil(String description, long timeoutMs, BooleanSupplier condition) {
    long deadlineMs = world.nowMs() + timeoutMs;
    while (!condition.getAsBoolean()) {
      if (world.nowMs() >= deadlineMs) {
        throw new AssertionError(
            "timed out after " + timeoutMs + " ms waiting until " + description);
      }
      world.runFor(10);
    }
  }

  /** Runs until {@code future} completes, and returns its value. */
  public <T> T waitFor(String description, CompletableFuture<T> future) {
    world.runUntil(description, TIMEOUT_MS, future::isDone);
    return future.join();
  }

  /** Applies a change through the first gateway, repeating it until it succeeds. */
  public void changeSchema(SchemaChange change) {
    waitUntil(
        change + " succeeds",
        TIMEOUT_MS,
        () -> {
          List<Host> gateways = listGateways();
          if (gateways.isEmpty()) {
            return false;
          }
          CompletableFuture<Catalog> future =
              gateways.getFirst().node().cluster().changeSchema(change);
          return world.tryRunUntil(TIMEOUT_MS / 4, future::isDone)
              && !future.isCompletedExceptionally();
        });
  }

  /** Returns the sum of a gauge over all running nodes. */
  public long sumGauge(String name) {
    return hosts.stream()
        .filter(host -> host.machine().isRunning())
        .flatMap(host -> host.machine().runtime().meters().find(name).gauges().stream())
        .mapToLong(gauge -> (long) gauge.value())
        .sum();
  }

  void recordRemovalRequest(Host host) {
    removalNodeIds.add(host.id());
  }

  /** Stops using {@code host} as a gateway or an observer. */
  public void recordExpulsion(Host host) {
    expelledNodeIds.add(host.id());
  }

  boolean isExcluded(Host host) {
    return expelledNodeIds.contains(host.id()) || isRemovedAndEmpty(host);
  }

  private boolean shouldServe(Host host) {
    return host.machine().isRunning() && !isExcluded(host);
  }

  /**
   * A removed node that has lost its data directory never takes the cluster's cluster identity
   * again.
   */
  private boolean isRemovedAndEmpty(Host host) {
    return removalNodeIds.contains(host.id())
        && getStatus(host).clusterVersion() == 0
        && hosts.stream()
            .map(SimulatedCluster::getStatus)
            .anyMatch(
                status ->
                    status.clusterVersion() > 0
                        && status.nodes().stream().noneMatch(node -> node.id() == host.id()));
  }

  private static ClusterStatus getStatus(Host observer) {
    return observer.node().cluster().getStatus().join();
  }

  /** Calls a random gateway. Without one, the result never completes. */
  <T> CompletableFuture<T> callGateway(Function<ClusterService, CompletableFuture<T>> call) {
    List<Host> gateways = listGateways();
    return gateways.isEmpty()
        ? new CompletableFuture<>()
        : call.apply(new Choices(world.random()).pick(gateways).node().cluster());
  }
}
