package io.twofold.topology;

import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import io.twofold.runtime.Settings;
import java.util.List;
import java.util.stream.Stream;

/**
 * The configuration that every node of a cluster starts from.
 *
 * @param replicationFactor the replicas of each shard at the founding. The metadata has the present
 *     count.
 * @param nodes the founding nodes, followed by those that joined later
 * @param foundingNodeCount the length of the prefix of {@code nodes} from which the first placement
 *     is derived. That prefix never changes.
 */
public record ClusterConfig(
    String clusterId,
    ShardCounts shardCounts,
    int replicationFactor,
    List<NodeConfig> nodes,
    int foundingNodeCount,
    Settings settings) {
  public ClusterConfig {
    nodes = List.copyOf(nodes);
  }

  /** Creates the configuration of a new cluster, which all of {@code nodes} found. */
  public ClusterConfig(
      String clusterId,
      ShardCounts shardCounts,
      int replicationFactor,
      List<NodeConfig> nodes,
      Settings settings) {
    this(clusterId, shardCounts, replicationFactor, nodes, nodes.size(), settings);
  }

  public ShardMap createFoundingMap() {
    return ShardMap.createFounding(shardCounts);
  }

  public List<NodeConfig> getFoundingNodes() {
    return nodes.subList(0, foundingNodeCount);
  }

  public ClusterConfig withAddedNodes(List<NodeConfig> addedNodes) {
    List<NodeConfig> allNodes = Stream.concat(nodes.stream(), addedNodes.stream()).toList();
    return new ClusterConfig(
        clusterId, shardCounts, replicationFactor, allNodes, foundingNodeCount, settings);
  }
}
