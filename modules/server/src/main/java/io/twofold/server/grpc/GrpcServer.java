package io.twofold.server.grpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Error;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.TraceParents;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.ServerOptions;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.IdentityCheck;
import io.twofold.server.access.Session;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The gRPC port. */
public final class GrpcServer implements AutoCloseable {
  static final Context.Key<Session> SESSION = Context.key("session");

  private static final Metadata.Key<String> TRACE_PARENT =
      Metadata.Key.of(TraceParents.HEADER, Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final int MAX_IO_THREADS = 8;
  private static final int MAX_CALLS_PER_CONNECTION = 4096;

  /** Referenced here because java.util.logging drops an unreferenced logger with its filter. */
  private static final Logger TRANSPORT_LOGGER =
      Logger.getLogger(NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  static {
    TRANSPORT_LOGGER.setFilter(logRecord -> !isCausedByDisconnect(logRecord.getThrown()));
  }

  private final EventLoopGroup ioThreads;
  private final Server server;
  private final UnaryCallTracker unaryCalls = new UnaryCallTracker();

  private GrpcServer(ServerOptions options, GuardedServices services) throws IOException {
    ServerCredentials credentials = createCredentials(options.certificate());
    // These threads also validate and encode each request, so they are several.
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_IO_THREADS);
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("grpc", true), NioIoHandler.newFactory());
    ClientConnections connections = new ClientConnections(services.budgets());
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(options.bindHost(), options.grpcPort()), credentials)
            .bossEventLoopGroup(ioThreads)
            .workerEventLoopGroup(ioThreads)
            .channelFactory(connections::createListener)
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                    return new CallMemory(
                        connections, services.budgets(), GrpcService.findCurrentThread(ioThreads));
                  }
                })
            .addStreamTracerFactory(unaryCalls)
            .directExecutor()
            .flowControlWindow(Batcher.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(Batcher.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxConnectionIdle(1, TimeUnit.MINUTES)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(new GrpcService(ioThreads, services.transactions()).createDefinition())
            .intercept(new UploadAdmission())
            .intercept(new SessionInterceptor(services))
            .intercept(new IdentityInterceptor(new IdentityCheck(options.history())))
            .build();
  }

  public static GrpcServer start(ServerOptions options, GuardedServices services)
      throws IOException {
    GrpcServer grpc = new GrpcServer(options, services);
    try {
      grpc.server.start();
      return grpc;
    } catch (IOException e) {
      grpc.close();
      throw new IOException(
          "cannot listen for gRPC on "
              + options.bindHost()
              + ":"
              + options.grpcPort()
              + ": "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }

  public int getPort() {
    return server.getPort();
  }

  /** Refuses new calls. Request streams stay open until {@link #close}. */
  public void startDrain() {
    server.shutdown();
  }

  public boolean isDrained() {
    return unaryCalls.isIdle();
  }

  @Override
  public void close() {
    server.shutdownNow();
    ioThreads.shutdownGracefully(50, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
  }

  /** gRPC warns when a client leaves while replies are unsent, which is no fault of either side. */
  private static boolean isCausedByDisconnect(@Nullable Throwable failure) {
    return failure instanceof Http2Exception http2
        && (http2.error() == Http2Error.STREAM_CLOSED || http2.getCause() instanceof IOException);
  }

  private static ServerCredentials createCredentials(@Nullable NodeCertificate certificate)
      throws IOException {
    if (certificate == null) {
      return InsecureServerCredentials.create();
    }
    AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
    certificate.addListener(
        loaded -> {
          try (InputStream pem = Files.newInputStream(certificate.nodeFile())) {
            keyManager.updateIdentityCredentials(
                new X509Certificate[] {loaded}, CertificateUtils.getPrivateKey(pem));
          } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the key in " + certificate.nodeFile(), e);
          }
        });
    return TlsServerCredentials.newBuilder().keyManager(keyManager).build();
  }

  static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, TwofoldException cause) {
    StatusRuntimeException refusal = GrpcErrors.toGrpc(cause);
    call.close(refusal.getStatus(), refusal.getTrailers());
    return new ServerCall.Listener<>() {};
  }

  private record SessionInterceptor(GuardedServices services) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      Session session;
      try {
        session =
            services.openSession(
                headers.get(AUTHORIZATION),
                // A stream outlives any trace, so only its requests' own fields count.
                call.getMethodDescriptor().getType().clientSendsOneMessage()
                    ? headers.get(TRACE_PARENT)
                    : null,
                String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)),
                CallMemory.CURRENT.get().reservation);
      } catch (TwofoldException e) {
        return refuseCall(call, e);
      }
      return Contexts.interceptCall(
          Context.current().withValue(SESSION, session), call, headers, next);
    }
  }
}
