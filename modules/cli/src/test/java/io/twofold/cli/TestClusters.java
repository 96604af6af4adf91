package io.twofold.cli;

import io.twofold.localcluster.LocalLayout;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.util.List;

/** Configurations that are small enough for a machine with two cores. */
public final class TestClusters {
  private TestClusters() {}

  /** Returns three nodes that each have every role. */
  public static ClusterConfig createCombinedConfig() {
    ShardCounts shardCounts = new ShardCounts(3, 3, 3);
    ClusterConfig config =
        new LocalLayout(
                Ports.findRandomFreeRange(), 3, 0, 0, shardCounts, 3, List.of(), Settings.DEFAULTS)
            .createConfig();
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    List<NodeConfig> nodes =
        config.nodes().stream()
            .map(
                node ->
                    new NodeConfig(
                        node.id(),
                        "node-" + node.id(),
                        roles,
                        node.zone(),
                        node.host(),
                        node.peerPort(),
                        node.grpcPort(),
                        node.httpPort()))
            .toList();
    return new ClusterConfig(config.clusterId(), shardCounts, 3, nodes, config.settings());
  }
}
