package io.twofold.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.twofold.model.Limits;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.system.ConnectionLimit;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.ServerOptions;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.IdentityCheck;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The HTTP port. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_IO_THREADS = 4;
  private static final int MAX_HEADER_BYTES = 16 << 10;

  /** The heap of an idle connection with TLS. */
  private static final int BYTES_PER_CONNECTION = 4 << 10;

  /** Reading pauses while a pipelined request waits, so this bounds the decoded requests too. */
  private static final int MAX_READ_BYTES = 16 << 10;

  /** Netty also counts a connection as idle while its request waits for a lock. */
  private static final int IDLE_TIMEOUT_SECONDS = Limits.MAX_TIMEOUT_MS / 1000 + 60;

  private final EventLoopGroup ioThreads;
  private final ChannelFuture binding;
  private final Set<SocketChannel> channels = ConcurrentHashMap.newKeySet();
  private final MemoryPlan budgets;
  private final Routes routes;
  private final @Nullable NodeCertificate certificate;

  private HttpServer(ServerOptions options, Routes routes, MemoryPlan budgets) throws IOException {
    this.budgets = budgets;
    this.routes = routes;
    this.certificate = options.certificate();
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_IO_THREADS);
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    binding =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(NioServerSocketChannel.class)
            .handler(new ConnectionLimit())
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(
                    AdaptiveRecvByteBufAllocator.DEFAULT_MINIMUM,
                    AdaptiveRecvByteBufAllocator.DEFAULT_INITIAL,
                    MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel);
                  }
                })
            .bind(options.bindHost(), options.httpPort());
  }

  public static HttpServer start(
      ServerOptions options, GuardedServices services, PrometheusMeterRegistry meters)
      throws IOException {
    OriginGuard guard =
        new OriginGuard(
            options.bindHost(), InetAddress.getByName(options.bindHost()).isLoopbackAddress());
    HttpServer server =
        new HttpServer(
            options,
            new Routes(guard, new IdentityCheck(options.history()), services, meters),
            services.budgets());
    Throwable failure = server.binding.awaitUninterruptibly().cause();
    if (failure != null) {
      server.close();
      throw new IOException(
          "cannot listen for HTTP on "
              + options.bindHost()
              + ":"
              + options.httpPort()
              + ": "
              + failure.getMessage(),
          failure);
    }
    return server;
  }

  public int getPort() {
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Stops listening, and closes each connection after the response that it owes. */
  public void startDrain() {
    binding.channel().close().awaitUninterruptibly();
    channels.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(HttpConnection.DRAIN_EVENT));
  }

  public boolean isDrained() {
    return channels.isEmpty();
  }

  @Override
  public void close() {
    ioThreads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void accept(SocketChannel channel) {
    ByteBudget connections = budgets.getBudget(MemoryPool.CONNECTIONS);
    if (!connections.tryReserve(BYTES_PER_CONNECTION, ByteBudget.Priority.MEDIUM)) {
      channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> connections.release(BYTES_PER_CONNECTION));
    if (certificate != null) {
      channel.pipeline().addLast(certificate.getHttpContext().newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(createHandlers(routes, budgets));
    channels.add(channel);
    channel.closeFuture().addListener(_ -> channels.remove(channel));
  }

  /** Returns the handlers of one connection that follow TLS. */
  static ChannelHandler[] createHandlers(Routes routes, MemoryPlan budgets) {
    HeaderMemory headerMemory = new HeaderMemory(budgets.getBudget(MemoryPool.CONNECTIONS));
    return new ChannelHandler[] {
      new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
      headerMemory,
      new HttpServerCodec(
          new HttpDecoderConfig()
              .setHeadersFactory(
                  headerMemory.addAccounting(DefaultHttpHeadersFactory.headersFactory()))
              .setTrailersFactory(
                  headerMemory.addAccounting(DefaultHttpHeadersFactory.trailersFactory()))
              .setMaxInitialLineLength(MAX_HEADER_BYTES)
              .setMaxHeaderSize(MAX_HEADER_BYTES),
          /* maxPipelineDepth= */ MAX_READ_BYTES),
      new HttpConnection(routes, budgets, headerMemory)
    };
  }
}
