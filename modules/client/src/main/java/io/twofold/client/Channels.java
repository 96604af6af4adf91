package io.twofold.client;

import io.grpc.ChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.stub.MetadataUtils;
import io.twofold.api.Batcher;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/** Opens every connection of the client. */
final class Channels {
  private Channels() {}

  /** Returns a channel to {@code host:port} whose I/O and callbacks run on {@code loop}. */
  static ManagedChannel open(String address, EventLoop loop, ClientOptions options) {
    return createBuilder(address, options.credentials())
        .intercept(
            MetadataUtils.newAttachHeadersInterceptor(options.headers()),
            options.identityInterceptor())
        .eventLoopGroup(loop)
        .channelType(NioSocketChannel.class)
        .directExecutor()
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(Batcher.FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(Batcher.MAX_MESSAGE_BYTES)
        .build();
  }

  static List<String> listCoordinatorAddresses(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.roles().contains(Role.COORDINATOR))
        .map(
            node ->
                (node.host().contains(":") ? "[" + node.host() + "]" : node.host())
                    + ":"
                    + node.grpcPort())
        .toList();
  }

  @SuppressWarnings("deprecation") // The replacement of nameResolverFactory affects the whole JVM.
  private static NettyChannelBuilder createBuilder(String address, ChannelCredentials credentials) {
    try {
      new URI("//" + address).parseServerAuthority();
      // The brackets of an IPv6 address must be escaped in the target's path.
      return NettyChannelBuilder.forTarget(
          new URI("dns", "", "/" + address, null, null).toString(), credentials);
    } catch (URISyntaxException invalidHost) {
      int colonIndex = address.lastIndexOf(':');
      String host = address.substring(0, colonIndex);
      int port = Integer.parseInt(address.substring(colonIndex + 1));
      return NettyChannelBuilder.forTarget(
              "dns:///unused", ExactHostVerifier.createCredentials(credentials, host))
          .nameResolverFactory(HostNameResolver.createFactory(host, port));
    }
  }
}
