package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Resolves a host that gRPC's resolver rejects, such as a Docker Compose name with an underscore.
 * It resolves once, since the client replaces a channel after any failure.
 */
final class HostNameResolver extends NameResolver {
  private final String host;
  private final int port;
  private final Executor executor;

  private HostNameResolver(String host, int port, Executor executor) {
    this.host = host;
    this.port = port;
    this.executor = executor;
  }

  /** Returns a factory that resolves every target to {@code host} and {@code port}. */
  static NameResolver.Factory createFactory(String host, int port) {
    return new NameResolver.Factory() {
      @Override
      public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
        return new HostNameResolver(host, port, requireNonNull(arguments.getOffloadExecutor()));
      }

      @Override
      public String getDefaultScheme() {
        return "dns";
      }
    };
  }

  @Override
  public String getServiceAuthority() {
    return host;
  }

  @Override
  public void start(Listener2 listener) {
    executor.execute(() -> resolveHost(listener));
  }

  @Override
  public void shutdown() {}

  private void resolveHost(Listener2 listener) {
    try {
      List<EquivalentAddressGroup> addresses =
          Arrays.stream(InetAddress.getAllByName(host))
              .map(address -> new EquivalentAddressGroup(new InetSocketAddress(address, port)))
              .toList();
      listener.onResult(
          ResolutionResult.newBuilder().setAddressesOrError(StatusOr.fromValue(addresses)).build());
    } catch (UnknownHostException | IllegalArgumentException e) {
      listener.onError(Status.UNAVAILABLE.withCause(e));
    }
  }
}
