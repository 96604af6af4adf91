package io.twofold.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks which process runs at a node's address (R42). A copy of a node presents all that the
 * original does, its certificate included, but cannot answer at the original's address.
 */
final class AddressProbe extends SimpleChannelInboundHandler<ByteBuf> {
  private final PeerTransport transport;
  private final int nodeId;
  private OptionalLong processId = OptionalLong.empty();

  /** Passes the process id to {@code callback} on the network thread; empty without an answer. */
  static void fetchProcessId(
      PeerTransport transport,
      int nodeId,
      InetSocketAddress address,
      Consumer<OptionalLong> callback) {
    AddressProbe probe = new AddressProbe(transport, nodeId);
    transport.dial(
        address,
        channel ->
            channel
                .pipeline()
                .addLast(
                    new ReadTimeoutHandler(
                        PeerConnection.SILENCE_TIMEOUT_MS, TimeUnit.MILLISECONDS),
                    Frames.createDecoder(),
                    probe),
        _ -> callback.accept(probe.processId));
  }

  static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  private AddressProbe(PeerTransport transport, int nodeId) {
    this.transport = transport;
    this.nodeId = nodeId;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Handshake handshake = transport.createHandshake(nodeId, /* isProbe= */ true);
    context.writeAndFlush(Frames.finish(Frames.begin(0).writeBytes(handshake.toBytes())));
  }

  /** A node answers only a handshake that names it and its cluster. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (processId.isEmpty()) {
      processId = OptionalLong.of(Handshake.decode(transport.readBody(frame)).processId());
    }
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
