package io.twofold.server.grpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.twofold.api.GrpcHeaders;
import io.twofold.model.TwofoldException;

/** Tells each caller the cluster's id, and refuses a call that names another cluster. */
record ClusterIdCheck(String clusterId) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String expectedId = headers.get(GrpcHeaders.CLUSTER_ID);
    if (expectedId != null && !expectedId.equals(clusterId)) {
      return GrpcServer.refuseCall(
          call,
          TwofoldException.unavailable(
              "the node has another cluster_id than the cluster that this client first connected to"));
    }
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata responseHeaders) {
            responseHeaders.put(GrpcHeaders.CLUSTER_ID, clusterId);
            super.sendHeaders(responseHeaders);
          }
        },
        headers);
  }
}
