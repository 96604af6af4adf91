package io.twofold.api;

import io.grpc.Metadata;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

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

  /** A client repeats the highest value that it has seen, and a node with a lower one refuses. */
  public static final String MEMBERSHIP_VERSION = "twofold-membership-version";

  /** In each request, the release of the client or the command, so that a node can refuse one. */
  public static final String CLIENT_VERSION = "twofold-client-version";

  private static final Pattern VERSION_FORMAT = Pattern.compile("[0-9]{1,18}");

  private IdentityHeaders() {}

  /** Returns the value of a {@link #MEMBERSHIP_VERSION}, or nothing if it is malformed. */
  public static OptionalLong parseVersion(String text) {
    return VERSION_FORMAT.matcher(text).matches()
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }

  public static Metadata.Key<String> toKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
