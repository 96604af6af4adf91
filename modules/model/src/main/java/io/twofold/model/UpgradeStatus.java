package io.twofold.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An unfinished rolling upgrade.
 *
 * @param targetVersion the cluster version of the latest release that a member runs
 * @param isFinalizing whether finalization has begun, so that no node can be rolled back
 * @param pendingNodes the names of the members that are unreachable or run an earlier release
 */
public record UpgradeStatus(int targetVersion, boolean isFinalizing, List<String> pendingNodes) {
  /** The cluster-wide value that the first step of a finalization records. */
  public static final String REQUIRED_VERSION_KEY = "required_cluster_version";

  /** An earlier cluster version rises to this one by itself, and allows no rollback. */
  private static final int FIRST_ROLLING_VERSION = 5;

  /** Returns the value of {@link #REQUIRED_VERSION_KEY}, or 0 before the first finalization. */
  public static int parseRequiredVersion(Map<String, String> settings) {
    return Integer.parseInt(settings.getOrDefault(REQUIRED_VERSION_KEY, "0"));
  }

  /** Returns the upgrade that {@code status} shows, if one is unfinished. */
  public static Optional<UpgradeStatus> findUpgrade(ClusterStatus status) {
    int requiredVersion = parseRequiredVersion(status.settings());
    boolean isFinalizing = requiredVersion > status.clusterVersion();
    int targetVersion =
        isFinalizing
            ? requiredVersion
            : status.nodes().stream()
                .mapToInt(ClusterStatus.NodeStatus::maxClusterVersion)
                .max()
                .orElse(0);
    if (status.clusterVersion() == 0 || targetVersion <= status.clusterVersion()) {
      return Optional.empty();
    }
    List<String> pendingNodes =
        status.nodes().stream()
            .filter(node -> !node.reachable() || node.maxClusterVersion() < targetVersion)
            .map(ClusterStatus.NodeStatus::name)
            .toList();
    return Optional.of(new UpgradeStatus(targetVersion, isFinalizing, pendingNodes));
  }

  /** Describes the state and the operator's next step, for the current {@code clusterVersion}. */
  public String describeNextStep(int clusterVersion) {
    if (clusterVersion < FIRST_ROLLING_VERSION) {
      return "no node can be rolled back; wait for cluster version %d, then run `twofold cluster finalize`"
          .formatted(FIRST_ROLLING_VERSION);
    }
    String names = String.join(", ", pendingNodes);
    if (isFinalizing) {
      return "finalizing cluster version "
          + targetVersion
          + (names.isEmpty()
              ? ""
              : "; start the new release on " + names + ", or use `twofold cluster remove`");
    }
    return "cluster version %d is not finalized, so nodes can be rolled back; %srun `twofold cluster finalize`"
        .formatted(
            targetVersion, names.isEmpty() ? "" : "start the new release on " + names + ", then ");
  }
}
