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
import io.twofold.api.IdentityHeaders;
import io.twofold.model.Release;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the {@link IdentityHeaders}: keeps it on the cluster and the history that
 * answered first. Thread-safe.
 *
 * <p>Responses are checked too, since whatever takes a node's address may ignore the headers. A
 * stream carries no request before its first response.
 */
final class IdentityInterceptor implements ClientInterceptor {
  private final Map<String, String> pinnedValues = new ConcurrentHashMap<>();
  private long membershipVersion;

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(ClientCall.Listener<R> listener, Metadata headers) {
        headers.put(IdentityHeaders.toKey(IdentityHeaders.CLIENT_VERSION), Release.VERSION);
        pinnedValues.forEach((name, value) -> headers.put(IdentityHeaders.toKey(name), value));
        super.start(new ResponseCheck<>(listener, this), headers);
      }
    };
  }

  /** Pins the values of a response, unless it contradicts a pinned one. Returns how, or null. */
  private synchronized @Nullable String pinValues(Metadata headers) {
    for (String name : IdentityHeaders.PINNED_NAMES) {
      String pinned = pinnedValues.get(name);
      if (pinned != null && !pinned.equals(headers.get(IdentityHeaders.toKey(name)))) {
        return "the node does not have the " + name + " " + pinned;
      }
    }
    for (String name : IdentityHeaders.PINNED_NAMES) {
      String value = headers.get(IdentityHeaders.toKey(name));
      if (value != null) {
        pinnedValues.put(name, value);
      }
    }
    String version = headers.get(IdentityHeaders.toKey(IdentityHeaders.MEMBERSHIP_VERSION));
    if (version != null) {
      membershipVersion =
          Math.max(membershipVersion, IdentityHeaders.parseVersion(version).orElse(0));
      pinnedValues.put(IdentityHeaders.MEMBERSHIP_VERSION, Long.toString(membershipVersion));
    }
    return null;
  }

  private final class ResponseCheck<R> extends SimpleForwardingClientCallListener<R> {
    private final ClientCall<?, R> call;
    private @Nullable String mismatch;

    ResponseCheck(ClientCall.Listener<R> listener, ClientCall<?, R> call) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onHeaders(Metadata headers) {
      mismatch = pinValues(headers);
      if (mismatch != null) {
        call.cancel(mismatch, null);
      } else {
        super.onHeaders(headers);
      }
    }

    @Override
    public void onMessage(R message) {
      if (mismatch == null) {
        super.onMessage(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      // A unary call may have ended normally before its cancellation.
      super.onClose(
          mismatch != null && status.isOk() ? Status.UNAVAILABLE.withDescription(mismatch) : status,
          trailers);
    }
  }
}
