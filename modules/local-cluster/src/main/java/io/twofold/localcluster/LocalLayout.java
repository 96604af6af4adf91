package io.twofold.localcluster;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The shape of a new local cluster, in which each node has one role and three ports.
 *
 * @param zones those that the nodes of each role take in turn, or empty to give each node its own
 */
public record LocalLayout(
    int basePort,
    int coordinatorNodes,
    int rowNodes,
    int documentNodes,
    ShardCounts shardCounts,
    int replicas,
    List<String> zones,
    Settings settings) {
  private static final int PORTS_PER_NODE = 3;
  private static final int MAX_NODES = Ports.RANGE_LENGTH / PORTS_PER_NODE;

  public LocalLayout {
    requireNodeCount((long) coordinatorNodes + rowNodes + documentNodes);
  }

  /** Returns the configuration of a cluster with this layout and a new id. */
  public ClusterConfig createConfig() {
    return createConfig(UUID.randomUUID().toString());
  }

  /** Like {@link #createConfig()}, for a cluster whose external data the next one may drop. */
  public ClusterConfig createTemporaryConfig() {
    return createConfig(DatabaseSetup.createTemporaryId());
  }

  private ClusterConfig createConfig(String clusterId) {
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, basePort, zones, Role.COORDINATOR, coordinatorNodes);
    addNodes(nodes, basePort, zones, Role.ROW, rowNodes);
    addNodes(nodes, basePort, zones, Role.DOCUMENT, documentNodes);
    return new ClusterConfig(clusterId, shardCounts, replicas, nodes, settings);
  }

  /** Returns {@code config} with more nodes, whose ids, names and ports continue the sequence. */
  public static ClusterConfig extend(
      ClusterConfig config, int coordinatorNodes, int rowNodes, int documentNodes) {
    requireNodeCount((long) config.nodes().size() + coordinatorNodes + rowNodes + documentNodes);
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    int basePort = nodes.getFirst().peerPort();
    List<String> zones = listSharedZones(config);
    addNodes(nodes, basePort, zones, Role.COORDINATOR, coordinatorNodes);
    addNodes(nodes, basePort, zones, Role.ROW, rowNodes);
    addNodes(nodes, basePort, zones, Role.DOCUMENT, documentNodes);
    return config.withAddedNodes(nodes.subList(config.nodes().size(), nodes.size()));
  }

  /** Returns the {@link #zones} of an existing cluster. */
  public static List<String> listSharedZones(ClusterConfig config) {
    return config.nodes().stream()
        .filter(node -> !node.zone().equals(node.name()))
        .map(NodeConfig::zone)
        .distinct()
        .toList();
  }

  private static void requireNodeCount(long nodeCount) {
    if (nodeCount > MAX_NODES) {
      throw new IllegalArgumentException("a local cluster has at most " + MAX_NODES + " nodes");
    }
  }

  private static void addNodes(
      List<NodeConfig> nodes, int basePort, List<String> zones, Role role, int count) {
    long firstIndex = nodes.stream().filter(node -> node.canHold(role)).count();
    for (long index = firstIndex; index < firstIndex + count; index++) {
      int id = nodes.size();
      int port = basePort + id * PORTS_PER_NODE;
      String name = role.getLabel() + "-node-" + index;
      String zone = zones.isEmpty() ? name : zones.get((int) (index % zones.size()));
      nodes.add(
          new NodeConfig(id, name, List.of(role), zone, Ports.LOOPBACK, port, port + 1, port + 2));
    }
  }
}
