package io.twofold.topology.identity;

import java.io.IOException;

/** A data directory does not belong to the node or the cluster that the configuration describes. */
public final class ClusterIdentityException extends IOException {
  private static final long serialVersionUID = 1;

  public ClusterIdentityException(String message) {
    super(message);
  }
}
