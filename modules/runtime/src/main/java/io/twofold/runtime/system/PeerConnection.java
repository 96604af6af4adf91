package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.twofold.runtime.ByteReader;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection between two nodes. The dialer sends a {@link Handshake}, the other end
 * answers with its own, and then both send batches if {@link PeerAdmission} allows it. An empty
 * frame is a heartbeat.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final long HEARTBEAT_INTERVAL_MS = 1_000;

  /** TCP's own retransmission timer can grow to minutes during a partition. */
  private static final long SILENCE_TIMEOUT_MS = 4_000;

  /** The channel event after which a connection repeats its admission check. */
  static final Object ADMISSION_CHANGED = new Object();

  private final PeerTransport transport;
  private final Channel channel;
  private final @Nullable PeerLink dialingLink;
  private final FragmentWindow fragmentWindow = new FragmentWindow();
  private final FragmentAssembler fragmentAssembler;
  private @Nullable PeerLink link;
  private @Nullable Handshake peerHandshake;

  /** Installs the handlers of a connection that {@code dialingLink} opened, or else the peer. */
  static void install(PeerTransport transport, Channel channel, @Nullable PeerLink dialingLink) {
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(
                SILENCE_TIMEOUT_MS, HEARTBEAT_INTERVAL_MS, 0, TimeUnit.MILLISECONDS),
            Frames.createDecoder(),
            new PeerConnection(transport, channel, dialingLink));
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
    if (hasRevokedCertificate()) {
      transport.countRejection();
      context.close();
      return;
    }
    peerHandshake = Handshake.decode(transport.readBody(frame));
    transport
        .getAdmission()
        .onHandshake(peerHandshake, transport.isConnected(peerHandshake.senderNodeId()));
    if (dialingLink == null) {
      // A refused peer gets the answer too, from which it learns what differs.
      sendHandshake(peerHandshake.senderNodeId());
    }
    if (transport.getAdmission().admits(peerHandshake)) {
      link = transport.getOrCreateLink(peerHandshake.senderNodeId());
      link.addConnection(this);
    } else {
      context.close();
    }
  }

  private void onFrameReceived(PeerLink source, ByteReader body) {
    if (FragmentWindow.isAcknowledgement(body)) {
      fragmentWindow.onAcknowledgement(body.readLong(), LoopThread.readClockNs());
      source.scheduleFragments();
      return;
    }
    if (transport.dispatchBatch(source.getPeerNodeId(), body, fragmentAssembler)) {
      send(FragmentWindow.createAcknowledgement(LoopThread.readClockNs()));
      if (fragmentAssembler.isSenderSaturated()) {
        source.markSaturated();
      }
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
      transport.countRejection();
      transport
          .getRejectionLog()
          .logRejection(channel.remoteAddress(), cause.toString(), System.nanoTime());
    } else if (link != null) {
      LOG.info("Lost the connection with node {}: {}", link.getPeerNodeId(), cause.getMessage());
    }
    context.close();
  }

  private boolean hasRevokedCertificate() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls != null
        && transport
            .getAdmission()
            .isRevoked(NodeCertificate.getPeerName(tls.engine().getSession()));
  }

  private void sendHandshake(int peerNodeId) {
    send(
        Frames.begin(0).writeBytes(transport.getAdmission().createHandshake(peerNodeId).toBytes()));
  }
}
