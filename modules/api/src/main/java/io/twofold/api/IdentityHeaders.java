package io.twofold.api;

import io.grpc.Metadata;
import java.util.List;

/**
 * The headers, of gRPC and of HTTP, that keep a client on one history of one cluster (D3). Each
 * response has the node's values. A client repeats the first that it saw, and a node with others
 * refuses its calls.
 */
public final class IdentityHeaders {
  public static final String CLUSTER_ID = "twofold-cluster-id";
  public static final String HISTORY_ID = "twofold-history-id";

  /** The headers that a client repeats. */
  public static final List<String> PINNED_NAMES = List.of(CLUSTER_ID, HISTORY_ID);

  /** In each request, the release of the client or the command, so that a node can refuse one. */
  public static final String CLIENT_VERSION = "twofold-client-version";

  private IdentityHeaders() {}

  public static Metadata.Key<String> toKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
