package io.twofold.server.grpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteBudget.Priority;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.system.ConnectionLimit;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open connections and their calls, which count toward the pool of connections. */
final class ClientConnections extends ChannelInboundHandlerAdapter {
  /** The heap of an idle connection with TLS. */
  static final int BYTES_PER_CONNECTION = 8 << 10;

  /** Above the memory of an open call without its messages. */
  static final int BYTES_PER_CALL = 4 << 10;

  private final Map<SocketAddress, ClientConnection> connectionsByClient = new HashMap<>();
  private final ByteBudget budget;
  private final ByteBudget uploads;

  ClientConnections(MemoryPlan plan) {
    budget = plan.getBudget(MemoryPool.CONNECTIONS);
    uploads = plan.getBudget(MemoryPool.UPLOADS);
  }

  /** Returns a listening channel whose connections this object will know. */
  ServerChannel createListener() {
    ServerChannel listener = new NioServerSocketChannel();
    listener.pipeline().addFirst(this);
    return listener;
  }

  /** Counts an open call. If it does not fit, disconnects the client that has the most. */
  synchronized void addCall(SocketAddress client) {
    ClientConnection connection = connectionsByClient.get(client);
    if (connection == null) {
      return;
    }
    connection.callCount.incrementAndGet();
    if (!budget.tryReserve(BYTES_PER_CALL, Priority.MEDIUM)) {
      budget.forceReserve(BYTES_PER_CALL);
      disconnect(
          Collections.max(
                  connectionsByClient.entrySet(),
                  Comparator.comparingInt(entry -> entry.getValue().callCount.get()))
              .getKey());
    }
  }

  synchronized void removeCall(SocketAddress client) {
    ClientConnection connection = connectionsByClient.get(client);
    if (connection != null && connection.callCount.get() > 0) {
      connection.callCount.decrementAndGet();
      budget.release(BYTES_PER_CALL);
    }
  }

  /** Returns the client's connection if it has exactly one open call. */
  synchronized @Nullable Channel findUnshared(SocketAddress client) {
    ClientConnection connection = connectionsByClient.get(client);
    return connection != null && connection.callCount.get() == 1 ? connection.channel : null;
  }

  synchronized void disconnect(@Nullable SocketAddress client) {
    ClientConnection connection = connectionsByClient.get(client);
    if (client != null && connection != null) {
      removeConnection(client, connection);
      connection.disconnect();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    SocketAddress client = channel.remoteAddress();
    ClientConnection connection = new ClientConnection(channel, uploads);
    if (!tryAddConnection(client, connection)) {
      channel.unsafe().closeForcibly();
      return;
    }
    channel.pipeline().addFirst(connection);
    context.fireChannelRead(accepted);
    channel.closeFuture().addListener(_ -> removeConnection(client, connection));
  }

  /** A connection outranks a call, so that a client with many calls cannot lock out the others. */
  private synchronized boolean tryAddConnection(SocketAddress client, ClientConnection connection) {
    // gRPC has a relocated copy of Netty, which cannot use ConnectionLimit as a handler.
    if (connectionsByClient.size() >= ConnectionLimit.MAX_CONNECTIONS_PER_PORT
        || connectionsByClient.containsKey(client)
        || !budget.tryReserve(BYTES_PER_CONNECTION, Priority.HIGH)) {
      return false;
    }
    connectionsByClient.put(client, connection);
    return true;
  }

  private synchronized void removeConnection(SocketAddress client, ClientConnection connection) {
    if (connectionsByClient.remove(client, connection)) {
      budget.release(BYTES_PER_CONNECTION + (long) BYTES_PER_CALL * connection.callCount.get());
    }
  }
}
