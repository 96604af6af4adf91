package io.twofold.server;

import io.twofold.model.ServedHistory;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.access.Authenticator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens. Port 0 picks a free port.
 *
 * @param certificate the identity for TLS, or null for plain text
 */
public record ServerOptions(
    Supplier<ServedHistory> history,
    String bindHost,
    int grpcPort,
    int httpPort,
    Authenticator authenticator,
    @Nullable NodeCertificate certificate) {
  /** Returns options for plain text. */
  public ServerOptions(
      Supplier<ServedHistory> history,
      String bindHost,
      int grpcPort,
      int httpPort,
      Authenticator authenticator) {
    this(history, bindHost, grpcPort, httpPort, authenticator, null);
  }

  /** Returns options that grant every caller every permission, which suits loopback only. */
  public ServerOptions(
      Supplier<ServedHistory> history, String bindHost, int grpcPort, int httpPort) {
    this(history, bindHost, grpcPort, httpPort, Authenticator.TRUST_ALL);
  }
}
