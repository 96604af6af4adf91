package io.twofold.runtime.system;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.MemoryPlan;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One connection for each peer process, and one frame on it for all that the loops have queued
 * since the last flush. The {@link NetworkThread} polls and flushes it.
 */
final class PeerTransport {
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  /** Only transfers over slow links hold the memory for arriving messages longer. */
  private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(3);

  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(2 << 20, 4 << 20);
  private static final RecvByteBufAllocator READ_BUFFERS =
      new AdaptiveRecvByteBufAllocator(4 << 10, 64 << 10, 1 << 20);

  private final SystemRuntime.Options options;
  private final AddressTable addresses;
  private final Executor resolver;

  private final ManualIoEventLoop ioLoop;
  private final Map<Integer, PeerLink> links = new ConcurrentHashMap<>();
  private final Queue<PeerLink> pendingLinks = new ConcurrentLinkedQueue<>();
  private final PeerAdmission admission;
  private final ChannelGroup channels;
  private final FlushScheduler scheduler;
  private final MemoryPlan memory;
  private final IncomingMessages incomingMessages;

  private final Counter frameCounter;
  private final Counter byteCounter;
  private final Counter rejectionCounter;
  private final RejectionLog rejectionLog = new RejectionLog();
  private final byte[] scratch = new byte[1 << 20];
  private volatile Set<Integer> blockedNodeIds = Set.of();
  private volatile Map<Integer, Long> emulatedRoundTripsMs = Map.of();
  private @Nullable LoopThread owner;

  PeerTransport(
      SystemRuntime.Options options, MemoryPlan memory, AddressTable addresses, Executor resolver) {
    this.options = options;
    this.memory = memory;
    this.incomingMessages = new IncomingMessages(memory);
    this.addresses = addresses;
    this.resolver = resolver;
    this.admission = new PeerAdmission(options.clusterId(), options.nodeId());
    this.scheduler = new FlushScheduler(options.getFramesPerSecond(), LoopThread.readClockNs());
    this.frameCounter = options.meters().counter("twofold.network.sent.frames");
    this.byteCounter = options.meters().counter("twofold.network.sent.bytes");
    this.rejectionCounter = options.meters().counter("twofold.network.rejections");
    this.ioLoop = new ManualIoEventLoop(null, NioIoHandler.newFactory());
    this.channels = new DefaultChannelGroup(ioLoop);
  }

  /** Sets the thread that polls and flushes, before that thread starts. */
  void setOwner(LoopThread networkThread) {
    owner = networkThread;
    ioLoop.setOwningThread(networkThread.thread);
  }

  /** Listens, and returns the bound port. The owner must be running. */
  int listen() throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new ConnectionLimit())
            .childHandler(
                createInitializer(
                    /* isDialing= */ false, channel -> PeerConnection.install(this, channel, null)))
            .bind(options.bindHost(), options.peerPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on %s:%d: %s"
              .formatted(options.bindHost(), options.peerPort(), binding.cause().getMessage()),
          binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Handles the socket events that have occurred. */
  void poll() {
    ioLoop.runNow();
  }

  /** Like {@link #poll}, but first waits for an event or {@link #interruptPoll}. */
  void awaitAndPoll(long timeoutNs) {
    ioLoop.run(timeoutNs);
  }

  void interruptPoll() {
    ioLoop.wakeup();
  }

  /** Sends the waiting frames that {@code frames_per_second} allows. */
  void flush(long nowNs) {
    for (PeerLink link = pendingLinks.poll(); link != null; link = pendingLinks.poll()) {
      scheduler.add(link, nowNs);
    }
    scheduler.flush(nowNs);
  }

  /** Returns whether the last flush has left a frame waiting. */
  boolean hasDelayedFrame() {
    return !scheduler.isEmpty();
  }

  /** Returns the time from which {@link #flush} has work. */
  long findNextFlushNs() {
    return pendingLinks.isEmpty() && scheduler.isEmpty()
        ? Long.MAX_VALUE
        : scheduler.getNextFrameNs();
  }

  /** Closes all sockets. */
  void close() {
    ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!ioLoop.isTerminated()) {
      poll();
    }
    links.values().forEach(PeerLink::discardFrame);
  }

  void setPeerAddress(int nodeId, String host, int port) {
    getOrCreateLink(nodeId).setAddress(InetSocketAddress.createUnresolved(host, port));
  }

  void setBlockedPeers(Set<Integer> nodeIds) {
    blockedNodeIds = Set.copyOf(nodeIds);
  }

  void setEmulatedRoundTripsMs(Map<Integer, Long> roundTripsMs) {
    emulatedRoundTripsMs = Map.copyOf(roundTripsMs);
  }

  long getEmulatedRoundTripMs(int nodeId) {
    return emulatedRoundTripsMs.getOrDefault(nodeId, 0L);
  }

  /** Queues runs, or returns false if the peer is unknown or too much awaits it. */
  boolean enqueue(int nodeId, List<Outbox.Run> runs) {
    PeerLink link = links.get(nodeId);
    return link != null && !blockedNodeIds.contains(nodeId) && link.enqueue(runs);
  }

  boolean enqueue(int nodeId, Fragments message) {
    PeerLink link = links.get(nodeId);
    return link != null && !blockedNodeIds.contains(nodeId) && link.enqueue(message);
  }

  /** Wakes the network thread if it has run out of work and a frame is waiting. */
  void requestFlush() {
    if (!pendingLinks.isEmpty()) {
      requireNonNull(owner).wakeUp();
    }
  }

  void markPending(PeerLink link) {
    pendingLinks.add(link);
  }

  @Nullable InetSocketAddress findAddress(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link == null ? null : link.getAddress();
  }

  Handshake createHandshake(int targetNodeId, boolean isProbe) {
    return admission.createHandshake(targetNodeId, this::findAddress, isProbe);
  }

  /**
   * Connects after resolving {@code address} on another thread, because a resolver may block.
   *
   * @param listener runs on the network thread when the connection has failed or closed
   */
  void dial(InetSocketAddress address, Consumer<Channel> handlerInstaller, DialListener listener) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(ioLoop)
            .channel(NioSocketChannel.class)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(createInitializer(/* isDialing= */ true, handlerInstaller));
    resolver.execute(
        () ->
            bootstrap
                .connect(new InetSocketAddress(address.getHostString(), address.getPort()))
                .addListener((ChannelFuture attempt) -> onDialCompleted(attempt, listener)));
  }

  /** Is called when a dialed connection has failed or, however much later, closed. */
  interface DialListener {
    void onDialEnded(boolean isRefused);
  }

  private void onDialCompleted(ChannelFuture attempt, DialListener listener) {
    if (attempt.isSuccess()) {
      attempt
          .channel()
          .closeFuture()
          .addListener(_ -> listener.onDialEnded(/* isRefused= */ false));
    } else if (!ioLoop.isShuttingDown()) {
      boolean isRefused =
          attempt.cause() instanceof ConnectException
              && !(attempt.cause() instanceof ConnectTimeoutException);
      // A failure to create the socket is reported on one of Netty's global threads.
      ioLoop.execute(() -> listener.onDialEnded(isRefused));
    }
  }

  PeerAdmission getAdmission() {
    return admission;
  }

  /** Returns whether a TLS peer has the name of a removed node, or a retired authority. */
  boolean isCertificateRevoked(SSLSession session) {
    return getAdmission().isRevoked(NodeCertificate.getPeerName(session))
        || !requireNonNull(options.certificate()).isPeerTrusted(session);
  }

  /** Closes the connections that {@link #getAdmission} or the authorities no longer admit. */
  void closeRefusedConnections() {
    channels.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(PeerConnection.ADMISSION_CHANGED));
  }

  /** Returns the body of a received frame, which is valid until the next call. */
  ByteReader readBody(ByteBuf frame) {
    return Frames.readBody(frame, scratch);
  }

  FragmentAssembler createAssembler() {
    return new FragmentAssembler(incomingMessages, LoopThread::readClockNs, MAX_PAUSE_NS);
  }

  void dispatchLarge(int senderNodeId, Fragments message) {
    addresses.dispatchLarge(senderNodeId, message);
  }

  /** Delivers a batch, and returns whether it has fragments. */
  boolean dispatchBatch(int senderNodeId, ByteReader batch, FragmentAssembler assembler) {
    return addresses.dispatch(senderNodeId, batch, assembler);
  }

  void countSentFrame(int size) {
    frameCounter.increment();
    byteCounter.increment(size);
  }

  RejectionLog getRejectionLog() {
    return rejectionLog;
  }

  void countRejection() {
    rejectionCounter.increment();
  }

  boolean isConnected(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isConnected();
  }

  boolean isPeerDown(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isPeerDown();
  }

  boolean isSaturated(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isSaturated();
  }

  boolean isReceivingFragments(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.isReceivingFragments();
  }

  long getOverloadDurationMs(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link == null ? 0 : link.getOverloadDurationMs();
  }

  boolean hasBulkBacklog(int nodeId) {
    PeerLink link = links.get(nodeId);
    return link != null && link.hasBulkBacklog();
  }

  PeerLink getOrCreateLink(int nodeId) {
    return links.computeIfAbsent(
        nodeId, _ -> new PeerLink(this, options.nodeId(), nodeId, new FragmentQueue(memory)));
  }

  private ChannelInitializer<Channel> createInitializer(
      boolean isDialing, Consumer<Channel> handlerInstaller) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(WATER_MARK).setRecvByteBufAllocator(READ_BUFFERS);
        channels.add(channel);
        NodeCertificate certificate = options.certificate();
        if (certificate != null) {
          SslContext tls =
              isDialing ? certificate.getPeerClientContext() : certificate.getPeerServerContext();
          SslHandler handler = tls.newHandler(channel.alloc());
          // A silent peer never takes the closing alert, and the link must move on without it.
          handler.setCloseNotifyFlushTimeoutMillis(1);
          channel.pipeline().addLast(handler);
        }
        handlerInstaller.accept(channel);
      }
    };
  }
}
