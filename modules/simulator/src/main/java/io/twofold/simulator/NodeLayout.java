package io.twofold.simulator;

import io.twofold.model.Role;
import io.twofold.topology.NodeConfig;
import java.util.List;
import java.util.stream.Stream;

/** How a simulated cluster's nodes are spread over hosts and zones. */
public enum NodeLayout {
  /** The only layout in which the replica count can fall to 1. */
  ONE_HOST,
  ONE_ZONE,
  /** Consecutive node ids take the zones in turn. */
  THREE_ZONES;

  static NodeLayout inferFrom(NodeConfig node) {
    return Stream.of(values())
        .filter(layout -> layout.createNode(node.id(), node.roles()).equals(node))
        .findFirst()
        .orElseThrow();
  }

  NodeConfig createNode(int id, List<Role> roles) {
    String zone = this == THREE_ZONES ? "zone-" + id % 3 : "zone";
    String host = this == ONE_HOST ? "host" : "host-" + id;
    int port = this == ONE_HOST ? 3 * id + 1 : 1;
    return new NodeConfig(id, "node-" + id, roles, zone, host, port, port + 1, port + 2);
  }
}
