package io.twofold.topology.migration;

import static io.twofold.topology.identity.ClusterIdentityFile.requireEqual;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.twofold.model.Role;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.identity.ClusterIdentityException;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads and checks a data directory without a stored cluster identity. Every method blocks. */
public record LegacyDirectory(Disk disk, ClusterConfig config, int nodeId) {

  /** Written by the operator while release 0.1.0 still runs on the directory. */
  private static final String UPGRADE_ID_PATH = "upgrade-id";

  private static final int MAX_UPGRADE_ID_LENGTH = 64;

  /**
   * Release 0.1.0 wrote no cluster identity. Its nodes left a log, and its restores only
   * checkpoints.
   */
  public ClusterIdentity inferClusterIdentity(ClusterIdentity emptyClusterIdentity)
      throws IOException {
    if (hasEntry("log") || hasEntry("metadata")) {
      return applyUpgradeId(emptyClusterIdentity.withUnconfirmedLegacy(nodeId));
    }
    return hasEntry("checkpoints")
        ? emptyClusterIdentity.withBackup(ClusterIdentity.LEGACY)
        : emptyClusterIdentity;
  }

  /** A new volume may hold hidden entries, such as {@code .snapshot}. No release writes one. */
  private boolean hasEntry(String directory) throws IOException {
    return disk.list(directory).stream().anyMatch(name -> !name.startsWith("."));
  }

  /** Checks what needs no peer. {@link LegacyHistory} tells similar clusters apart. */
  public void checkMetadata(ClusterMetadata metadata) throws ClusterIdentityException {
    requireEqual("replicas", metadata.getReplicaCount(), config.replicationFactor());
    for (Role role : Role.values()) {
      long shardCount =
          metadata.placement().keySet().stream().filter(shard -> shard.role() == role).count();
      requireEqual("shards." + role.getLabel(), shardCount, config.shardCounts().getCount(role));
    }
    requireEqual(describePeers(metadata.listNodes()), describePeers(config.nodes()));
  }

  /** Directories match only if the operator gave them the same upgrade id, or all of them none. */
  private ClusterIdentity applyUpgradeId(ClusterIdentity legacy) throws IOException {
    if (!disk.list("").contains(UPGRADE_ID_PATH)) {
      return legacy;
    }
    ByteBuffer contents = ByteBuffer.allocate(2 * MAX_UPGRADE_ID_LENGTH);
    try (DiskFile idFile = disk.open(UPGRADE_ID_PATH)) {
      idFile.read(0, contents);
    }
    String upgradeId = US_ASCII.decode(contents.flip()).toString().strip();
    if (!upgradeId.matches("[\\w.-]{1," + MAX_UPGRADE_ID_LENGTH + "}")) {
      throw new ClusterIdentityException(
          "the data directory's file '%s' must hold 1 to %d letters, digits, '.', '_' or '-'"
              .formatted(UPGRADE_ID_PATH, MAX_UPGRADE_ID_LENGTH));
    }
    return legacy.withUpgradeId(upgradeId);
  }

  private Map<String, String> describePeers(List<NodeConfig> nodes) {
    Map<String, String> addresses = new TreeMap<>();
    nodes.stream()
        .filter(node -> node.id() != nodeId)
        .forEach(
            node ->
                addresses.put(
                    "the address of node " + node.id(), node.host() + ":" + node.peerPort()));
    return addresses;
  }
}
