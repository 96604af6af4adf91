package io.twofold.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Connection;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.SlowClientGuard;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of one connection. It charges the received bytes that no call has asked for
 * yet, of which HTTP/2 buffers a flow control window for each call, and lets the connection be
 * paused.
 */
final class ClientConnection extends ChannelDuplexHandler {
  /** The limit on connections bounds the sum of these. */
  private static final int UNRESERVED_BYTES = 4 << 10;

  /** Bounds the cost of visiting the calls. The memory that a call is charged covers it. */
  private static final int UNMEASURED_BYTES_PER_CALL = 256;

  final Channel channel;

  /** Changes under the lock of {@link ClientConnections}. */
  final AtomicInteger callCount = new AtomicInteger();

  private final RequestMemory.Stage unreadInput;
  private @Nullable SlowClientGuard guard;

  /** The bytes that have arrived since the calls were last visited. */
  private long unmeasuredBytes;

  ClientConnection(Channel channel, ByteBudget uploads) {
    this.channel = channel;
    this.unreadInput = new RequestMemory.Stage(uploads);
  }

  /** Closes the socket from the head of the pipeline, since HTTP/2 would await the open calls. */
  void disconnect() {
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isOpen()) {
                channel.pipeline().firstContext().close();
              }
            });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    guard =
        new SlowClientGuard(
            unreadInput,
            context.executor(),
            () -> {
              reserveUnreadInput(); // The calls may have consumed it since the last read.
              if (unreadInput.hasBlockedOthers()) {
                disconnect();
              }
            });
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(guard).stopWaiting();
    unreadInput.close();
  }

  /** HTTP/2 would otherwise keep reading without auto-read. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (channel.config().isAutoRead()) {
      context.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    unmeasuredBytes += ((ByteBuf) input).readableBytes();
    context.fireChannelRead(input);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    if (unreadInput.getByteCount() > 0
        || unmeasuredBytes > (long) UNMEASURED_BYTES_PER_CALL * callCount.get()) {
      reserveUnreadInput();
    }
  }

  private static long sumUnconsumedBytes(Http2Connection http2) {
    LongSummaryStatistics byteCounts = new LongSummaryStatistics();
    try {
      http2.forEachActiveStream(
          stream -> {
            byteCounts.accept(http2.local().flowController().unconsumedBytes(stream));
            return true;
          });
    } catch (Http2Exception e) {
      throw new IllegalStateException("the visitor of the streams threw", e);
    }
    return byteCounts.getSum();
  }

  private void reserveUnreadInput() {
    Http2ConnectionHandler handler = channel.pipeline().get(Http2ConnectionHandler.class);
    if (handler == null) {
      return; // The handshake has not ended, or the connection has.
    }
    unmeasuredBytes = 0;
    long byteCount = sumUnconsumedBytes(handler.connection());
    if (!unreadInput.tryResize(
        Math.max(0, byteCount - UNRESERVED_BYTES), ByteBudget.Priority.MEDIUM)) {
      disconnect();
    } else if (byteCount > UNRESERVED_BYTES) {
      requireNonNull(guard).awaitClient();
    } else {
      requireNonNull(guard).stopWaiting();
    }
  }
}
