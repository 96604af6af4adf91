package io.twofold.topology.identity;

import io.twofold.model.Role;
import io.twofold.model.ServedHistory;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Setting;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.topology.recovery.Epoch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Which cluster a data directory belongs to (R20).
 *
 * @param parameters the values of the configuration file that never change, by key. The replica
 *     count is among them only until the metadata records it (R38).
 * @param foundingId drawn once at each founding; {@link #NONE} or {@link #LEGACY} before that
 * @param backupId the backup from which the cluster was restored, or {@link #NONE}. Data of release
 *     0.1.0 may have a mark here instead, which {@link ClusterIdentityFile} sets.
 * @param clusterVersion the highest that the directory's node has heard of
 * @param requiredVersion the cluster version that a release must support to open the directory or
 *     to be its peer. It exceeds {@code clusterVersion} during a finalization (R76).
 * @param epoch the result of the latest recovery that the directory has joined
 */
public record ClusterIdentity(
    Map<String, String> parameters,
    String foundingId,
    String backupId,
    int clusterVersion,
    int requiredVersion,
    Epoch epoch) {
  public static final String NONE = "none";

  /** Stands for the founding id of data that release 0.1.0 wrote. */
  public static final String LEGACY = "legacy";

  /**
   * Starts the founding id of legacy data until its peers confirm its {@code LegacyHistory}. The
   * node's id follows, so that it matches no peer.
   */
  private static final String UNCONFIRMED_PREFIX = "unconfirmed-";

  private static final String PEER_PROTOCOL_KEY = "peer_protocol";
  private static final String FOUNDING_ID_KEY = "founding id";
  private static final String BACKUP_KEY = "restored backup";
  private static final String UPGRADE_ID_KEY = "upgrade id";
  private static final String UPGRADE_ID_PREFIX = "upgrade id ";
  private static final String NO_UPGRADE_ID = "not set";
  private static final String EPOCH_ID_KEY = "epoch";
  private static final String EPOCH_KEY = "epoch_record";

  static ClusterIdentity createEmpty(ClusterConfig config, SharedSettings sharedSettings) {
    Map<String, String> parameters = new TreeMap<>();
    parameters.put("cluster_id", config.clusterId());
    parameters.put(ReplicaCount.KEY, Integer.toString(config.replicationFactor()));
    for (Role role : List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)) {
      parameters.put(
          "shards." + role.getLabel(), Integer.toString(config.shardCounts().getCount(role)));
    }
    parameters.put("founding_nodes", describeFounders(config.getFoundingNodes()));
    for (Setting<?> setting : sharedSettings.fixed()) {
      parameters.put(setting.key(), config.settings().getText(setting));
    }
    return new ClusterIdentity(
        parameters,
        NONE,
        NONE,
        ProductVersions.NO_CLUSTER,
        ProductVersions.BASE_CLUSTER,
        Epoch.FIRST);
  }

  /** Summarizes what the first placement is derived from. */
  private static String describeFounders(List<NodeConfig> founders) {
    ByteWriter writer = new ByteWriter();
    for (NodeConfig node : founders) {
      writer
          .writeVarint(node.id())
          .writeString(node.name())
          .writeString(node.zone())
          .writeList(new TreeSet<>(node.roles()), (role, output) -> output.writeEnum(role));
    }
    return "%s (ids, names, roles and zones with checksum %s)"
        .formatted(
            founders.size(),
            Integer.toHexString(Checksums.computeCrc(writer.array(), 0, writer.size())));
  }

  public static boolean isFoundingId(String text) {
    return !text.equals(NONE) && !text.equals(LEGACY) && !text.startsWith(UNCONFIRMED_PREFIX);
  }

  public ClusterIdentity withUnconfirmedLegacy(int nodeId) {
    return withFounding(UNCONFIRMED_PREFIX + nodeId, ProductVersions.LEGACY_CLUSTER);
  }

  public boolean isUnconfirmed() {
    return foundingId.startsWith(UNCONFIRMED_PREFIX);
  }

  /** Returns whether the directory holds data of release 0.1.0 and has no founding id yet. */
  boolean isLegacy() {
    return isFounded() && !hasFoundingId();
  }

  /** Returns whether {@code peer} differs from this directory in its founding id at most. */
  public boolean matchesExceptFoundingId(PeerIdentity peer) {
    return withFounding(parsePeerClusterIdentity(peer).foundingId, clusterVersion)
        .toIdentity(Map.of())
        .matches(peer);
  }

  /** Returns whether {@code peer} is empty, or in the same unfinished upgrade as this directory. */
  public boolean sharesUpgrade(PeerIdentity peer) {
    return parsePeerClusterIdentity(peer).clusterVersion <= ProductVersions.LEGACY_CLUSTER
        && (matchesExceptFoundingId(peer) || withFounding(LEGACY, clusterVersion).isJoining(peer));
  }

  /** Returns whether the directory belongs to a cluster, and so may hold replicas. */
  public boolean isFounded() {
    return !foundingId.equals(NONE);
  }

  /** Returns whether {@code restore} wrote a first checkpoint for every replica of the cluster. */
  public boolean isRestored() {
    return !backupId.equals(NONE) && !backupId.equals(LEGACY) && !hasUpgradeId();
  }

  /**
   * Each founding and each restore draws a founding id, so that is the history's id (D3). {@code
   * nodeCount} includes the removed nodes, so within an epoch it never decreases.
   */
  public ServedHistory toServedHistory(String clusterId, int nodeCount, boolean isNodeRemoved) {
    return new ServedHistory(
        clusterId,
        hasFoundingId() ? foundingId : null,
        RestoreSource.parseHistoryId(backupId),
        (epoch.number() << Integer.SIZE) + nodeCount,
        isRestored(),
        isNodeRemoved);
  }

  public boolean hasUpgradeId() {
    return backupId.startsWith(UPGRADE_ID_PREFIX);
  }

  public boolean hasFoundingId() {
    return isFoundingId(foundingId);
  }

  public ClusterIdentity withFounding(String newFoundingId, int newClusterVersion) {
    return new ClusterIdentity(
        parameters,
        newFoundingId,
        backupId,
        Math.max(clusterVersion, newClusterVersion),
        Math.max(requiredVersion, newClusterVersion),
        epoch);
  }

  /** Raises {@link #requiredVersion} to at least {@code version}. */
  ClusterIdentity withRequiredVersion(int version) {
    return new ClusterIdentity(
        parameters,
        foundingId,
        backupId,
        clusterVersion,
        Math.max(requiredVersion, version),
        epoch);
  }

  public ClusterIdentity withBackup(String newBackupId) {
    return new ClusterIdentity(
        parameters, foundingId, newBackupId, clusterVersion, requiredVersion, epoch);
  }

  ClusterIdentity withEpoch(Epoch newEpoch) {
    return new ClusterIdentity(
        parameters, foundingId, backupId, clusterVersion, requiredVersion, newEpoch);
  }

  /**
   * Returns the epoch of {@code peer} if it is later, and of this directory's cluster or an
   * adoptable one.
   */
  Optional<Epoch> findLaterEpoch(PeerIdentity peer) {
    return Optional.of(parseEpoch(peer))
        .filter(
            other ->
                other.number() > epoch.number()
                    && (withEpoch(other).listRequirements().equals(peer.requirements())
                        || findAdoptable(peer).isPresent()));
  }

  /**
   * Returns whether {@code peer} is of this cluster, and its epoch supersedes that of {@code
   * nodeId}.
   */
  boolean isEpochSupersededBy(PeerIdentity peer, int nodeId) {
    Epoch other = parseEpoch(peer);
    return other.supersedes(epoch, nodeId)
        && withEpoch(other).listRequirements().equals(peer.requirements());
  }

  private Epoch parseEpoch(PeerIdentity peer) {
    String text = peer.attributes().get(EPOCH_KEY);
    if (text == null) {
      return Epoch.FIRST;
    }
    return formatEpochId().equals(peer.requirements().get(EPOCH_ID_KEY))
        ? epoch
        : Epoch.parseText(text);
  }

  private String formatEpochId() {
    return epoch.number() + "/" + Long.toHexString(epoch.id());
  }

  public ClusterIdentity withUpgradeId(String upgradeId) {
    return withBackup(UPGRADE_ID_PREFIX + upgradeId);
  }

  private Map<String, String> listRequirements() {
    Map<String, String> requirements = new TreeMap<>(parameters);
    if (isFounded()) {
      requirements.remove(ReplicaCount.KEY);
    }
    requirements.put(PEER_PROTOCOL_KEY, Integer.toString(ProductVersions.PEER_PROTOCOL));
    requirements.put(FOUNDING_ID_KEY, foundingId);
    boolean hasUpgradeId = hasUpgradeId();
    requirements.put(BACKUP_KEY, hasUpgradeId ? NONE : backupId);
    requirements.put(
        UPGRADE_ID_KEY,
        hasUpgradeId ? backupId.substring(UPGRADE_ID_PREFIX.length()) : NO_UPGRADE_ID);
    requirements.put(EPOCH_ID_KEY, formatEpochId());
    return requirements;
  }

  public PeerIdentity toIdentity(Map<String, String> nodeAttributes) {
    Map<String, String> attributes = new TreeMap<>(nodeAttributes);
    if (epoch.number() > 0) {
      attributes.put(EPOCH_KEY, epoch.toText());
    }
    attributes.put(PeerIdentity.CLUSTER_VERSION_KEY, Integer.toString(clusterVersion));
    attributes.put(PeerIdentity.MIN_VERSION_KEY, Integer.toString(requiredVersion));
    return new PeerIdentity(listRequirements(), attributes);
  }

  /**
   * Returns a peer's cluster identity if a directory with this one may take it. An empty directory
   * joins any cluster, a restored one a cluster from the same backup, and a legacy one an
   * unfinished upgrade.
   */
  Optional<ClusterIdentity> findAdoptable(PeerIdentity peer) {
    ClusterIdentity other = parsePeerClusterIdentity(peer);
    boolean isAdoptable =
        switch (foundingId) {
          case NONE ->
              other.isFounded()
                  && !other.isUnconfirmed()
                  && (backupId.equals(NONE) || backupId.equals(other.backupId));
          case LEGACY ->
              other.hasFoundingId()
                  && other.clusterVersion == ProductVersions.LEGACY_CLUSTER
                  && backupId.equals(other.backupId);
          default -> false;
        };
    return isAdoptable && other.toIdentity(Map.of()).matches(peer)
        ? Optional.of(other)
        : Optional.empty();
  }

  /**
   * Returns whether one of this directory and {@code peer} will take the other's cluster identity.
   */
  boolean isJoining(PeerIdentity peer) {
    ClusterIdentity other = parsePeerClusterIdentity(peer);
    return findAdoptable(peer).isPresent()
        || (other.toIdentity(Map.of()).matches(peer)
            && other.findAdoptable(toIdentity(Map.of())).isPresent());
  }

  /** Returns the cluster identity that {@code peer} has if its parameters are this directory's. */
  public ClusterIdentity parsePeerClusterIdentity(PeerIdentity peer) {
    String upgradeId = peer.requirements().getOrDefault(UPGRADE_ID_KEY, NO_UPGRADE_ID);
    Map<String, String> peerParameters = new TreeMap<>(parameters);
    peerParameters.computeIfPresent(ReplicaCount.KEY, peer.requirements()::getOrDefault);
    return new ClusterIdentity(
        peerParameters,
        peer.requirements().getOrDefault(FOUNDING_ID_KEY, NONE),
        upgradeId.equals(NO_UPGRADE_ID)
            ? peer.requirements().getOrDefault(BACKUP_KEY, NONE)
            : UPGRADE_ID_PREFIX + upgradeId,
        peer.getClusterVersion(),
        peer.getVersionRange().min(),
        parseEpoch(peer));
  }

  /** Describes each key that has different values in the two maps, or returns an empty string. */
  static String describeDifferences(
      Map<String, String> first,
      String firstSource,
      Map<String, String> second,
      String secondSource) {
    return first.keySet().stream()
        .filter(key -> second.containsKey(key) && !Objects.equals(first.get(key), second.get(key)))
        .map(
            key ->
                "%s is %s %s but %s %s"
                    .formatted(key, first.get(key), firstSource, second.get(key), secondSource))
        .collect(Collectors.joining("; "));
  }
}
