package io.twofold.topology.metadata;

import io.twofold.model.UpgradeStatus;

/**
 * The cluster version that every node's release must support. It leads the cluster version while a
 * finalization runs (R76).
 */
public final class RequiredVersion {
  private RequiredVersion() {}

  public static int getValue(ClusterState state) {
    return Math.max(
        state.clusterVersion(), UpgradeStatus.parseRequiredVersion(state.settings().overrides()));
  }

  public static ClusterMetadata raiseValue(ClusterMetadata metadata, int version) {
    return version <= getValue(metadata.state())
        ? metadata
        : metadata.withState(
            metadata
                .state()
                .withSetting(UpgradeStatus.REQUIRED_VERSION_KEY, Integer.toString(version)));
  }
}
