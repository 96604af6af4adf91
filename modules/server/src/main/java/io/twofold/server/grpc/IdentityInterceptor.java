package io.twofold.server.grpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.twofold.api.IdentityHeaders;
import io.twofold.model.TwofoldException;
import io.twofold.server.access.IdentityCheck;

/** Applies the {@link IdentityCheck} to each call. */
record IdentityInterceptor(IdentityCheck check) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    try {
      check.checkRequest(
          name -> headers.get(IdentityHeaders.toKey(name)),
          !call.getMethodDescriptor().getType().serverSendsOneMessage());
    } catch (TwofoldException e) {
      return GrpcServer.refuseCall(call, e);
    }
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata responseHeaders) {
            check
                .getResponseHeaders()
                .forEach((name, value) -> responseHeaders.put(IdentityHeaders.toKey(name), value));
            super.sendHeaders(responseHeaders);
          }
        },
        headers);
  }
}
