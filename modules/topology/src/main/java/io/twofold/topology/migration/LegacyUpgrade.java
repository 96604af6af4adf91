package io.twofold.topology.migration;

import io.twofold.raft.log.SharedLog;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A running node's part in the upgrade of a cluster from release 0.1.0 (R20). Thread-safe. */
public final class LegacyUpgrade {
  private final NodeRuntime runtime;
  private final @Nullable ClusterMetadata storedMetadata;
  private final LegacyConfirmation confirmation;

  public LegacyUpgrade(
      NodeRuntime runtime, ClusterConfig config, @Nullable ClusterMetadata storedMetadata) {
    this.runtime = runtime;
    this.storedMetadata = storedMetadata;
    this.confirmation =
        new LegacyConfirmation(
            runtime.nodeId(),
            storedMetadata == null
                ? config.nodes().stream().map(NodeConfig::id).toList()
                : storedMetadata.listCurrentMemberIds(),
            config.replicationFactor());
  }

  /**
   * Returns what the node presents to its peers during the upgrade. Blocks, and needs a closed log.
   */
  public Map<String, String> readAttributes(ClusterIdentity identity) throws IOException {
    return identity.clusterVersion() != ProductVersions.LEGACY_CLUSTER
        ? Map.of()
        : Map.of(
            LegacyConfirmation.HISTORY_KEY,
                LegacyHistory.create(SharedLog.readSamples(runtime), storedMetadata).toText(),
            LegacyConfirmation.SYNC_MARKER_KEY,
                Boolean.toString(SharedLog.isProvenIntact(runtime)));
  }

  /** Returns why an unconfirmed directory, which presents {@code attributes}, must wait. */
  public Optional<String> findWaitReason(
      ClusterIdentity unconfirmed, Map<String, String> attributes) {
    Map<Integer, PeerIdentity> identities = new TreeMap<>(runtime.getPeerIdentities());
    identities.put(runtime.nodeId(), unconfirmed.toIdentity(attributes));
    return confirmation.findWaitReason(unconfirmed, identities);
  }

  /** Returns the next cluster identity of an unconfirmed directory, unless it must wait. */
  public Optional<ClusterIdentity> tryConfirm(
      ClusterIdentity unconfirmed, Map<String, String> attributes) {
    return findWaitReason(unconfirmed, attributes).isPresent()
        ? Optional.empty()
        : Optional.of(
            unconfirmed.withFounding(ClusterIdentity.LEGACY, ProductVersions.LEGACY_CLUSTER));
  }

  /** Returns whether {@code identity} and {@code peer} differ only in that one is unconfirmed. */
  public static boolean awaitsConfirmation(ClusterIdentity identity, PeerIdentity peer) {
    return identity.matchesExceptFoundingId(peer)
        && (identity.isUnconfirmed() || identity.parsePeerClusterIdentity(peer).isUnconfirmed());
  }

  /** Returns the warning about a peer for which {@link #awaitsConfirmation} holds, or null. */
  public static @Nullable String describePeerWait(ClusterIdentity identity) {
    return identity.isUnconfirmed()
        ? null
        : "waiting for a peer whose data of release 0.1.0 has the same history. If all peers"
            + " run, this data directory is another cluster's or far behind: see docs/operations/upgrading-from-0.4.md";
  }
}
