package io.twofold.topology.health;

import io.twofold.model.Role;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The graph of the impaired links that transactions need. Once the nodes of a vertex cover lead
 * nothing, no transaction crosses such a link.
 */
final class ImpairedLinks {

  private static final class Vertex {
    final NodeConfig node;
    final long linkCount;
    final BitSet impairedPeerIds = new BitSet();

    /** During {@link #findCover}, the impaired links that have no end in the cover. */
    int uncoveredCount;

    /** The nodes of any role that find this one silent, which tells a dead end from a live one. */
    int silenceReportCount;

    Vertex(NodeConfig node, long linkCount) {
      this.node = node;
      this.linkCount = linkCount;
    }
  }

  private static final Comparator<Vertex> COVER_PRIORITY =
      Comparator.comparingDouble(
              (Vertex vertex) -> (double) vertex.uncoveredCount / vertex.linkCount)
          .thenComparingInt(vertex -> vertex.silenceReportCount)
          .thenComparing(vertex -> vertex.node.canHold(Role.COORDINATOR))
          .thenComparingInt(vertex -> vertex.node.id());

  private final Map<Integer, NodeConfig> nodes;
  private final Map<Integer, Vertex> vertices = new TreeMap<>();

  ImpairedLinks(Map<Integer, NodeConfig> nodes) {
    this.nodes = nodes;
  }

  /** Returns whether one node can be a coordinator and the other its participant. */
  static boolean carriesTransactions(NodeConfig first, NodeConfig second) {
    return first.id() != second.id()
        && (canCoordinate(first, second) || canCoordinate(second, first));
  }

  private static boolean canCoordinate(NodeConfig node, NodeConfig participant) {
    return node.canHold(Role.COORDINATOR)
        && (participant.canHold(Role.ROW) || participant.canHold(Role.DOCUMENT));
  }

  /** Adds a link, unless one of its ends is not a member. */
  void addLink(int firstNodeId, int secondNodeId) {
    NodeConfig first = nodes.get(firstNodeId);
    NodeConfig second = nodes.get(secondNodeId);
    if (first != null && second != null) {
      getVertex(first).impairedPeerIds.set(secondNodeId);
      getVertex(second).impairedPeerIds.set(firstNodeId);
    }
  }

  /** Counts one node's report of silent peers, once all links are added. */
  void countSilentPeers(List<Integer> peerIds) {
    for (int peerId : peerIds) {
      Vertex vertex = vertices.get(peerId);
      if (vertex != null) {
        vertex.silenceReportCount++;
      }
    }
  }

  /**
   * Returns nodes that include an end of every impaired link: those of {@code suspectIds} that have
   * one, and then greedily the node with the largest share of its links uncovered.
   */
  Set<Integer> findCover(Set<Integer> suspectIds) {
    Set<Integer> cover = new TreeSet<>(suspectIds);
    cover.retainAll(vertices.keySet());
    vertices
        .values()
        .forEach(vertex -> vertex.uncoveredCount = vertex.impairedPeerIds.cardinality());
    List<Vertex> remaining = new ArrayList<>(vertices.values());
    cover.forEach(nodeId -> coverLinksOf(nodeId, remaining));
    while (!remaining.isEmpty()) {
      int nodeId = Collections.max(remaining, COVER_PRIORITY).node.id();
      cover.add(nodeId);
      coverLinksOf(nodeId, remaining);
    }
    return cover;
  }

  private static void coverLinksOf(int nodeId, List<Vertex> remaining) {
    for (Vertex vertex : remaining) {
      vertex.uncoveredCount -= vertex.impairedPeerIds.get(nodeId) ? 1 : 0;
    }
    remaining.removeIf(vertex -> vertex.node.id() == nodeId || vertex.uncoveredCount == 0);
  }

  private Vertex getVertex(NodeConfig node) {
    return vertices.computeIfAbsent(
        node.id(),
        _ ->
            new Vertex(
                node,
                nodes.values().stream().filter(peer -> carriesTransactions(node, peer)).count()));
  }
}
