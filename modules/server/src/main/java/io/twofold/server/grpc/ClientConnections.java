package io.twofold.server.grpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.twofold.runtime.system.ConnectionLimit;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open connections. Ending a gRPC call frees no unsent message, but closing its socket does.
 */
final class ClientConnections extends ChannelInboundHandlerAdapter {
  /** Above the memory of an open call without its messages. */
  private static final int BYTES_PER_CALL = 4 << 10;

  private final Map<SocketAddress, Channel> channelsByClient = new ConcurrentHashMap<>();
  private final Map<SocketAddress, Integer> callCountsByClient = new ConcurrentHashMap<>();

  private final long maxCallCount;
  private int callCount;

  /** {@code callMemoryBytes} limits the open calls of all connections together. */
  ClientConnections(long callMemoryBytes) {
    this.maxCallCount = callMemoryBytes / BYTES_PER_CALL;
  }

  /** Returns a listening channel whose connections this object will know. */
  ServerChannel createListener() {
    ServerChannel listener = new NioServerSocketChannel();
    listener.pipeline().addFirst(this);
    return listener;
  }

  /** Counts an open call. Past the limit, disconnects the client that has the most. */
  synchronized void addCall(SocketAddress client) {
    callCountsByClient.merge(client, 1, Integer::sum);
    if (++callCount > maxCallCount) {
      Map.Entry<SocketAddress, Integer> largest =
          Collections.max(callCountsByClient.entrySet(), Map.Entry.comparingByValue());
      callCount -= largest.getValue();
      callCountsByClient.remove(largest.getKey());
      disconnect(largest.getKey());
    }
  }

  synchronized void removeCall(SocketAddress client) {
    if (callCountsByClient.containsKey(client)) {
      callCount--;
      callCountsByClient.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Returns the client's connection if it has exactly one open call. */
  @Nullable Channel findUnshared(SocketAddress client) {
    return callCountsByClient.getOrDefault(client, 0) == 1 ? channelsByClient.get(client) : null;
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
    // gRPC has a relocated copy of Netty, which cannot use ConnectionLimit as a handler.
    if (channelsByClient.size() >= ConnectionLimit.MAX_CONNECTIONS_PER_PORT) {
      channel.unsafe().closeForcibly();
      return;
    }
    SocketAddress client = channel.remoteAddress();
    channelsByClient.put(client, channel);
    channel.pipeline().addFirst(new ReadGate());
    context.fireChannelRead(accepted);
    channel.closeFuture().addListener(_ -> channelsByClient.remove(client, channel));
  }

  /** Lets a connection be paused. HTTP/2 would otherwise keep reading without auto-read. */
  private static final class ReadGate extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
      if (context.channel().config().isAutoRead()) {
        context.read();
      }
    }
  }
}
