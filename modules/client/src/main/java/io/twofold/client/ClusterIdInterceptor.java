package io.twofold.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.twofold.api.GrpcHeaders;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client on the cluster that answered first, since another may take over a node's address.
 * Thread-safe.
 *
 * <p>A node refuses a request for another cluster. Releases up to 0.3.0 do not, so responses are
 * checked too: a stream carries no request before its first response.
 */
final class ClusterIdInterceptor implements ClientInterceptor {
  /** The id of a node that sends none. */
  private static final String NO_ID = "";

  private final AtomicReference<@Nullable String> expectedId = new AtomicReference<>();

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        String id = expectedId.get();
        if (id != null && !id.equals(NO_ID)) {
          headers.put(GrpcHeaders.CLUSTER_ID, id);
        }
        super.start(new ResponseCheck<>(listener, this), headers);
      }
    };
  }

  private final class ResponseCheck<R> extends SimpleForwardingClientCallListener<R> {
    private final ClientCall<?, R> call;
    private boolean isForeign;

    ResponseCheck(ClientCall.Listener<R> listener, ClientCall<?, R> call) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onHeaders(Metadata headers) {
      String actual = Objects.requireNonNullElse(headers.get(GrpcHeaders.CLUSTER_ID), NO_ID);
      String expected = expectedId.compareAndExchange(null, actual);
      isForeign = expected != null && !expected.equals(NO_ID) && !expected.equals(actual);
      if (isForeign) {
        call.cancel(describeMismatch(), null);
      } else {
        super.onHeaders(headers);
      }
    }

    @Override
    public void onMessage(R message) {
      if (!isForeign) {
        super.onMessage(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      // A unary call may have ended normally before its cancellation.
      super.onClose(
          isForeign && status.isOk()
              ? Status.UNAVAILABLE.withDescription(describeMismatch())
              : status,
          trailers);
    }

    private String describeMismatch() {
      return "the node does not have the cluster_id " + expectedId.get();
    }
  }
}
