package io.twofold.topology.health;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Role;
import io.twofold.topology.NodeConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The relay for each coordinator node from which the local coordinator node is cut. A cut link to
 * any other node is avoided by moving leaders.
 */
final class RelayRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(RelayRoutes.class);

  private volatile Map<Integer, Integer> relayIdsByPeerId = Map.of();
  private volatile List<Integer> saturatedPeerIds = List.of();

  /** Returns the relay for {@code nodeId}, or else that node. Thread-safe. */
  int getNextHopId(int nodeId) {
    Map<Integer, Integer> relayIds = relayIdsByPeerId;
    return relayIds.isEmpty() ? nodeId : relayIds.getOrDefault(nodeId, nodeId);
  }

  /** Returns whether {@code nodeId} has a relay whose link to it is saturated. Thread-safe. */
  boolean isSecondHopSaturated(int nodeId) {
    return saturatedPeerIds.contains(nodeId);
  }

  /** {@code links} has all of {@code nodes} except the local one. A working relay is kept. */
  void selectRelays(int localNodeId, Collection<NodeConfig> nodes, Map<Integer, Link> links) {
    List<Integer> coordinatorIds =
        nodes.stream().filter(node -> node.canHold(Role.COORDINATOR)).map(NodeConfig::id).toList();
    Collection<Integer> candidateIds = coordinatorIds.size() > 2 ? coordinatorIds : links.keySet();
    Map<Integer, Integer> relayIds = new TreeMap<>();
    links.forEach(
        (peerId, link) -> {
          if (link.needsRelay() && coordinatorIds.containsAll(List.of(localNodeId, peerId))) {
            candidateIds.stream()
                .filter(id -> id != localNodeId && requireNonNull(links.get(id)).canRelayTo(peerId))
                .min(Comparator.comparing(id -> id != getNextHopId(peerId)))
                .ifPresent(relayId -> relayIds.put(peerId, relayId));
          }
        });
    saturatedPeerIds =
        relayIds.entrySet().stream()
            .filter(
                route ->
                    requireNonNull(links.get(route.getValue())).reportsSaturation(route.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    if (!relayIds.equals(relayIdsByPeerId)) {
      LOG.info(
          "node {} bypasses cut links through these relays, by peer: {}", localNodeId, relayIds);
      relayIdsByPeerId = relayIds;
    }
  }
}
