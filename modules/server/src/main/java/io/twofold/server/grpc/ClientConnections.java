package io.twofold.server.grpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open connections. Ending a gRPC call frees no unsent message, but closing its socket does.
 */
final class ClientConnections extends ChannelInboundHandlerAdapter {
  private final Map<SocketAddress, Channel> channelsByClient = new ConcurrentHashMap<>();

  /** Returns a listening channel whose connections this object will know. */
  ServerChannel createListener() {
    ServerChannel listener = new NioServerSocketChannel();
    listener.pipeline().addFirst(this);
    return listener;
  }

  void disconnect(@Nullable SocketAddress client) {
    Channel channel = client == null ? null : channelsByClient.get(client);
    if (channel != null) {
      // From the head of the pipeline, because HTTP/2 would first wait for the open calls.
      channel
          .eventLoop()
          .execute(
              () -> {
                if (channel.isOpen()) {
                  channel.pipeline().firstContext().close();
                }
              });
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    SocketAddress client = channel.remoteAddress();
    channelsByClient.put(client, channel);
    context.fireChannelRead(accepted);
    channel.closeFuture().addListener(_ -> channelsByClient.remove(client, channel));
  }
}
