package io.twofold.api;

import io.grpc.Metadata;

/** The headers that clients and nodes exchange. */
public final class GrpcHeaders {
  /** A response has the node's {@code cluster_id}. A node refuses a request with another one. */
  public static final Metadata.Key<String> CLUSTER_ID =
      Metadata.Key.of("twofold-cluster-id", Metadata.ASCII_STRING_MARSHALLER);

  private GrpcHeaders() {}
}
