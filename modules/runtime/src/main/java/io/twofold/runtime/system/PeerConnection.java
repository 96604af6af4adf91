package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.twofold.runtime.ByteReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection between two nodes. The dialer sends a {@link Handshake}, the other end
 * answers with its own, and then both send batches if {@link PeerAdmission} allows it. An empty
 * frame is a heartbeat, and one of a single byte pauses or resumes the large messages.
 *
 * <p>The answering end believes nothing until an {@link AddressProbe} has found the dialer's
 * process at its node's address (R42).
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final String DECODER_NAME = "frames";
  private static final long HEARTBEAT_INTERVAL_MS = 1_000;

  /** TCP's own retransmission timer can grow to minutes during a partition. */
  static final long SILENCE_TIMEOUT_MS = 4_000;

  /** Limits the rate at which a refused dialer causes probes. */
  private static final long REFUSAL_DELAY_MS = 500;

  private static final long MEMORY_POLL_INTERVAL_MS = 5;

  /** The channel event after which a connection repeats its admission check. */
  static final Object ADMISSION_CHANGED = new Object();

  private final PeerTransport transport;
  private final Channel channel;
  private final @Nullable PeerLink dialingLink;
  private final FragmentWindow fragmentWindow = new FragmentWindow();
  private final FragmentAssembler fragmentAssembler;

  /** Those that were read before reading paused for the probe. */
  private final Queue<ByteBuf> unverifiedFrames = new ArrayDeque<>();

  private @Nullable PeerLink link;
  private @Nullable Handshake peerHandshake;
  private boolean isPeerPaused;

  /** Installs the handlers of a connection that {@code dialingLink} opened, or else the peer. */
  static void install(PeerTransport transport, Channel channel, @Nullable PeerLink dialingLink) {
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                SILENCE_TIMEOUT_MS, HEARTBEAT_INTERVAL_MS, 0, TimeUnit.MILLISECONDS))
        .addLast(DECODER_NAME, Frames.createDecoder())
        .addLast(new PeerConnection(transport, channel, dialingLink));
  }

  private PeerConnection(PeerTransport transport, Channel channel, @Nullable PeerLink dialingLink) {
    this.transport = transport;
    this.channel = channel;
    this.dialingLink = dialingLink;
    this.fragmentAssembler = transport.createAssembler();
  }

  boolean isDialedLocally() {
    return dialingLink != null;
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  FragmentWindow getFragmentWindow() {
    return fragmentWindow;
  }

  /** Finishes and sends a frame. */
  void send(ByteBuf frame) {
    channel.writeAndFlush(Frames.finish(frame), channel.voidPromise());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialingLink != null) {
      sendHandshake(dialingLink.getPeerNodeId());
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!channel.isOpen()) {
      return;
    }
    if (link != null) {
      onFrameReceived(link, transport.readBody(frame));
      return;
    }
    if (peerHandshake != null) {
      unverifiedFrames.add(frame.retain());
      return;
    }
    if (hasRevokedCertificate()) {
      transport.countRejection();
      if (dialingLink == null) {
        // A removed node learns of its removal only from a handshake that it has dialed for (R42).
        sendHandshake(Handshake.decode(transport.readBody(frame)).senderNodeId());
      }
      context.close();
      return;
    }
    peerHandshake = Handshake.decode(transport.readBody(frame));
    transport
        .getAdmission()
        .requireOwnNode(peerHandshake, transport.isConnected(peerHandshake.senderNodeId()));
    if (dialingLink != null) {
      reportDifferentAddress(peerHandshake);
      onPeerVerified(peerHandshake);
      return;
    }
    // A refused peer gets the answer too, from which it learns what differs.
    sendHandshake(peerHandshake.senderNodeId());
    if (peerHandshake.isProbe()) {
      context.close();
    } else {
      verifyDialer(peerHandshake);
    }
  }

  private void verifyDialer(Handshake handshake) {
    PeerLink dialerLink = transport.getOrCreateLink(handshake.senderNodeId());
    // A node that was added during this one's absence knows its own address, and so does its copy.
    InetSocketAddress storedAddress = dialerLink.getAddress();
    InetSocketAddress address = storedAddress != null ? storedAddress : handshake.senderAddress();
    if (address == null || dialerLink.isVerified(handshake.processId())) {
      onPeerVerified(handshake);
      return;
    }
    channel.config().setAutoRead(false);
    AddressProbe.fetchProcessId(
        transport,
        handshake.senderNodeId(),
        address,
        processId -> onProbeEnded(handshake, address, processId));
  }

  private void onProbeEnded(
      Handshake handshake, InetSocketAddress address, OptionalLong processId) {
    if (!processId.equals(OptionalLong.of(handshake.processId()))) {
      logRejection(
          "it claims to be node %d, but %s at that node's address %s"
              .formatted(
                  handshake.senderNodeId(),
                  processId.isPresent() ? "another process runs" : "does not answer",
                  AddressProbe.formatAddress(address)));
      channel.eventLoop().schedule(() -> channel.close(), REFUSAL_DELAY_MS, TimeUnit.MILLISECONDS);
      return;
    }
    onPeerVerified(handshake);
    while (link != null && !unverifiedFrames.isEmpty()) {
      // Through the pipeline, which releases the frame and reports a failure.
      channel.pipeline().context(DECODER_NAME).fireChannelRead(unverifiedFrames.remove());
    }
    channel.config().setAutoRead(true);
  }

  private void onPeerVerified(Handshake handshake) {
    PeerLink peerLink = transport.getOrCreateLink(handshake.senderNodeId());
    peerLink.setVerifiedProcessId(handshake.processId());
    transport.getAdmission().recordIdentity(handshake, peerLink.isConnected());
    if (channel.isOpen() && transport.getAdmission().admits(handshake)) {
      long roundTripMs = transport.getEmulatedRoundTripMs(handshake.senderNodeId());
      if (roundTripMs > 0) {
        channel.pipeline().addAfter(DECODER_NAME, null, new EmulatedDelay(roundTripMs));
      }
      link = peerLink;
      peerLink.addConnection(this);
    } else {
      channel.close();
    }
  }

  private void reportDifferentAddress(Handshake answer) {
    InetSocketAddress expectedAddress = answer.targetAddress();
    InetSocketAddress ownAddress = transport.findAddress(answer.targetNodeId());
    if (expectedAddress != null && ownAddress != null && !expectedAddress.equals(ownAddress)) {
      logRejection(
          "node %d expects this node at %s, but its file has %s"
              .formatted(
                  answer.senderNodeId(),
                  AddressProbe.formatAddress(expectedAddress),
                  AddressProbe.formatAddress(ownAddress)));
    }
  }

  private void logRejection(String cause) {
    transport.countRejection();
    transport.getRejectionLog().logRejection(channel.remoteAddress(), cause, System.nanoTime());
  }

  private void onFrameReceived(PeerLink source, ByteReader body) {
    if (FragmentWindow.isAcknowledgement(body)) {
      fragmentWindow.onAcknowledgement(body.readLong(), LoopThread.readClockNs());
      source.scheduleFragments();
      return;
    }
    if (body.remaining() == 1) {
      fragmentWindow.areLargeMessagesPaused = body.readBoolean();
      source.scheduleFragments();
      return;
    }
    if (transport.dispatchBatch(source.getPeerNodeId(), body, fragmentAssembler)) {
      if (fragmentAssembler.isPaused() && !isPeerPaused) {
        retryDeferredFragments(source.getPeerNodeId());
      }
      send(FragmentWindow.createAcknowledgement(LoopThread.readClockNs()));
      source.onFragmentReceived();
      if (fragmentAssembler.isSenderSaturated()) {
        source.markSaturated();
      }
    }
  }

  /** Keeps the peer's large messages paused until the node has memory for the next one. */
  private void retryDeferredFragments(int peerNodeId) {
    fragmentAssembler
        .retryDeferred()
        .forEach(message -> transport.dispatchLarge(peerNodeId, message));
    if (isPeerPaused != fragmentAssembler.isPaused() && channel.isOpen()) {
      isPeerPaused = fragmentAssembler.isPaused();
      send(Frames.begin(1).writeBoolean(isPeerPaused));
    }
    if (fragmentAssembler.isPaused()) {
      channel
          .eventLoop()
          .schedule(
              () -> retryDeferredFragments(peerNodeId),
              MEMORY_POLL_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (link != null && channel.isWritable()) {
      transport.markPending(link);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fragmentAssembler.close();
    unverifiedFrames.forEach(ByteBuf::release);
    unverifiedFrames.clear();
    if (link != null) {
      link.removeConnection(this);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == ADMISSION_CHANGED
        && peerHandshake != null
        && (hasRevokedCertificate() || !transport.getAdmission().admits(peerHandshake))) {
      context.close();
    } else if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        exceptionCaught(context, new IOException("silent for " + SILENCE_TIMEOUT_MS + " ms"));
      } else if (link != null && channel.isWritable()) {
        send(Frames.begin(0));
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Netty closes the channel before it reports a failed TLS handshake.
    if (!channel.isOpen() && !(cause.getCause() instanceof SSLException)) {
      return;
    }
    if (!(cause instanceof IOException)) {
      logRejection(cause.toString());
    } else if (link != null && !(cause instanceof SslClosedEngineException)) {
      // That exception follows an orderly close, which a removed node gets for each of its dials.
      LOG.info("Lost the connection with node {}: {}", link.getPeerNodeId(), cause.getMessage());
    }
    context.close();
  }

  private boolean hasRevokedCertificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls != null && transport.isCertificateRevoked(tls.engine().getSession());
  }

  private void sendHandshake(int peerNodeId) {
    send(
        Frames.begin(0)
            .writeBytes(transport.createHandshake(peerNodeId, /* isProbe= */ false).toBytes()));
  }
}
