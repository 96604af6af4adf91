package io.twofold.topology;

import io.twofold.model.Release;
import io.twofold.runtime.Feature;
import io.twofold.runtime.VersionRange;

/** What this build is and can work with. */
public final class ProductVersions {
  public static final String RELEASE = Release.VERSION;

  /**
   * Separates releases with rolling upgrades from earlier ones. A new message needs a {@code
   * Feature}, and never changes this.
   */
  public static final int PEER_PROTOCOL = 5;

  /** The cluster version until the metadata shard has recorded the founding. */
  public static final int NO_CLUSTER = 0;

  /** The cluster version of release 0.1.0, whose data directories have no cluster identity. */
  public static final int LEGACY_CLUSTER = 1;

  /**
   * The cluster version to which data of 0.4.0 and earlier rises without finalization. Every data
   * directory that this build opens requires it.
   */
  public static final int BASE_CLUSTER = Feature.ROLLING_UPGRADE.getVersion();

  /**
   * The highest cluster version of this build. A node uses {@code
   * NodeRuntime.getSupportedVersions}.
   */
  public static final int MAX_CLUSTER = VersionRange.OF_BUILD.max();

  private ProductVersions() {}
}
