package io.twofold.topology;

import io.twofold.model.Release;

/** What this build is and can work with. */
public final class ProductVersions {
  public static final String RELEASE = Release.VERSION;

  /** Nodes with different values refuse each other. */
  public static final int PEER_PROTOCOL = 5;

  /** The cluster version until the metadata shard has recorded the founding. */
  public static final int NO_CLUSTER = 0;

  /** The cluster version of release 0.1.0, whose data directories have no cluster identity. */
  public static final int LEGACY_CLUSTER = 1;

  /**
   * The highest cluster version of this build. A cluster moves to a version once all its members
   * support it. A data directory requires it from the moment that this build opens it.
   */
  public static final int MAX_CLUSTER = 5;

  private ProductVersions() {}

  /** The first cluster version in which every shard logs its dependencies (R39). */
  public static final int FIRST_CLUSTER_WITH_DEPENDENCIES = 5;
}
