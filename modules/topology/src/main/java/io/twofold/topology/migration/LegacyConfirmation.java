package io.twofold.topology.migration;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.ClusterIdentity;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides whether a data directory of release 0.1.0 may join its peers (R20). No directory does
 * until all members fit together, because the foreign directories may be the majority.
 *
 * @param memberIds the current members, as this directory knows them
 */
public record LegacyConfirmation(int nodeId, List<Integer> memberIds, int replicaCount) {
  /** The attribute of a {@link PeerIdentity} that holds its {@link LegacyHistory}. */
  public static final String HISTORY_KEY = "legacy_history";

  /** The attribute that says whether the node's sync marker shows the directory to be its own. */
  public static final String SYNC_MARKER_KEY = "legacy_witness";

  /**
   * Returns why the unconfirmed {@code cluster identity} must wait, or nothing if it is confirmed.
   *
   * @param identities by node id, this node's included
   */
  public Optional<String> findWaitReason(
      ClusterIdentity clusterIdentity, Map<Integer, PeerIdentity> identities) {
    List<Integer> missingIds =
        memberIds.stream()
            .filter(
                id ->
                    !identities.containsKey(id)
                        || !clusterIdentity.sharesUpgrade(identities.get(id)))
            .toList();
    if (!missingIds.isEmpty()) {
      return describeWait(
          "nodes %s must run release %s with a matching or an empty data directory"
              .formatted(missingIds, ProductVersions.RELEASE));
    }
    Map<Integer, LegacyHistory> histories = new TreeMap<>();
    identities.forEach(
        (id, identity) -> {
          String text = identity.attributes().get(HISTORY_KEY);
          if (text != null && (id == nodeId || memberIds.contains(id))) {
            histories.put(id, LegacyHistory.parseText(text));
          }
        });
    Set<Integer> linkedIds = LegacyHistory.findLinkedNodeIds(nodeId, histories);
    List<Integer> otherIds =
        histories.keySet().stream().filter(id -> !linkedIds.contains(id)).toList();
    if (!otherIds.isEmpty()) {
      return describeConflict(otherIds, "nodes " + linkedIds);
    }
    List<Integer> unconfirmedIds =
        histories.keySet().stream().filter(id -> !isConfirmed(id, histories)).toList();
    if (!unconfirmedIds.isEmpty()) {
      return describeConflict(unconfirmedIds, "the other replicas");
    }
    return clusterIdentity.hasUpgradeId()
        ? Optional.empty()
        : findUnrelatedNodes(histories, identities);
  }

  /** Equal catalogs are no evidence of one cluster. Common shards are, and so are sync markers. */
  private static Optional<String> findUnrelatedNodes(
      Map<Integer, LegacyHistory> histories, Map<Integer, PeerIdentity> identities) {
    return histories.keySet().stream()
        .map(id -> LegacyHistory.findNodeIdsLinkedByShards(id, histories))
        .filter(linkedIds -> linkedIds.size() < histories.size())
        .filter(
            linkedIds ->
                linkedIds.stream()
                    .noneMatch(
                        id ->
                            Boolean.parseBoolean(
                                requireNonNull(identities.get(id))
                                    .attributes()
                                    .get(SYNC_MARKER_KEY))))
        .findFirst()
        .flatMap(
            linkedIds ->
                describeWait(
                    ("nothing shows that the data of release 0.1.0 on nodes %s and on the other nodes is of one cluster."
                            + " Check every node's volume, write the same word to the file 'upgrade-id' in each data directory, and restart the nodes")
                        .formatted(linkedIds)));
  }

  private boolean isConfirmed(int memberId, Map<Integer, LegacyHistory> histories) {
    Map<Integer, LegacyHistory> peers = new TreeMap<>(histories);
    return requireNonNull(peers.remove(memberId))
        .isConfirmedBy(List.copyOf(peers.values()), replicaCount, memberIds.size());
  }

  private static Optional<String> describeConflict(List<Integer> nodeIds, String otherSide) {
    return describeWait(
        ("data of release 0.1.0 on nodes %s has another history than on %s. Either side, even the"
                + " larger, may be another cluster's or far behind")
            .formatted(nodeIds, otherSide));
  }

  private static Optional<String> describeWait(String reason) {
    return Optional.of(
        "the upgrade waits: %s (see docs/operations/upgrading-from-0.4.md)".formatted(reason));
  }
}
