package io.twofold.server;

import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.access.Authenticator;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens. Port 0 picks a free port.
 *
 * @param certificate the identity for TLS, or null for plain text
 */
public record ServerOptions(
    String clusterId,
    String bindHost,
    int grpcPort,
    int httpPort,
    Authenticator authenticator,
    @Nullable NodeCertificate certificate) {
  /** Returns options for plain text. */
  public ServerOptions(
      String clusterId, String bindHost, int grpcPort, int httpPort, Authenticator authenticator) {
    this(clusterId, bindHost, grpcPort, httpPort, authenticator, null);
  }

  /** Returns options that grant every caller every permission, which suits loopback only. */
  public ServerOptions(String clusterId, String bindHost, int grpcPort, int httpPort) {
    this(clusterId, bindHost, grpcPort, httpPort, Authenticator.TRUST_ALL);
  }
}
