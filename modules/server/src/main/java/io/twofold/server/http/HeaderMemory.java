package io.twofold.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.Refusals;
import io.twofold.server.access.SlowClientGuard;
import org.jspecify.annotations.Nullable;

/**
 * Charges one connection's request lines, headers and trailers to the pool of connections while
 * they are decoded (R31). It precedes the decoder in the pipeline, and runs on the connection's
 * thread.
 */
final class HeaderMemory extends ChannelInboundHandlerAdapter {
  /** Enough for an ordinary request. The limit on connections bounds the sum. */
  private static final int UNRESERVED_BYTES = 8 << 10;

  private static final int BYTES_PER_HEADER = 160;
  private static final int BYTES_PER_REQUEST = 768;

  private final RequestMemory.Stage memory;
  private @Nullable SlowClientGuard guard;
  private long reservedBytes;

  /** The bytes outside bodies since the last read from which the decoder produced a message. */
  private long inputBytes;

  /** The peak of {@link #inputBytes}, since the decoder's line buffer never shrinks. */
  private long maxInputBytes;

  /** The memory of the headers that the decoder has not yet passed on. */
  private long pendingHeaderBytes;

  /** The memory of the decoded requests that are not yet answered, without their bodies. */
  private long requestBytes;

  private boolean hasDecodedMessage;
  private boolean isExhausted;

  HeaderMemory(ByteBudget budget) {
    memory = new RequestMemory.Stage(budget);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    guard = new SlowClientGuard(memory, context.executor(), context::close);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(guard).stopWaiting();
    memory.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    inputBytes += ((ByteBuf) input).readableBytes();
    hasDecodedMessage = false;
    context.fireChannelRead(input);
    maxInputBytes = Math.max(maxInputBytes, inputBytes);
    if (hasDecodedMessage) {
      inputBytes = 0;
    }
    if (!isExhausted && !tryUpdateReservation()) {
      context.close();
    }
  }

  /** Returns a factory whose headers make the decoder fail when they do not fit the budget. */
  HttpHeadersFactory addAccounting(DefaultHttpHeadersFactory factory) {
    return factory
        .withNameValidator(
            name -> {
              factory.getNameValidator().validateName(name);
              reserveHeader(BYTES_PER_HEADER + name.length());
            })
        .withValueValidator(
            value -> {
              factory.getValueValidator().validate(value);
              reserveHeader(value.length());
            });
  }

  /**
   * Accounts for a decoded message. For a request, returns the argument of {@link #releaseRequest}.
   */
  long recordMessage(HttpObject message) {
    long byteCount =
        message instanceof HttpRequest request
            ? pendingHeaderBytes + BYTES_PER_REQUEST + request.uri().length()
            : 0;
    if (message instanceof HttpContent content) {
      inputBytes -= content.content().readableBytes();
    }
    hasDecodedMessage = true;
    pendingHeaderBytes = 0;
    requestBytes += byteCount;
    tryUpdateReservation();
    return byteCount;
  }

  void releaseRequest(long byteCount) {
    requestBytes -= byteCount;
    tryUpdateReservation();
  }

  /** Returns whether a reservation has failed, after which the connection accepts no request. */
  boolean isExhausted() {
    return isExhausted;
  }

  /** Returns whether large headers have grown buffers that only closing the connection frees. */
  boolean holdsMemory() {
    return reservedBytes > 0;
  }

  /** Sets whether only the client can free the memory. */
  void setAwaitingClient(boolean isAwaiting) {
    if (holdsMemory() && isAwaiting) {
      requireNonNull(guard).awaitClient();
    } else {
      requireNonNull(guard).stopWaiting();
    }
  }

  TwofoldException createError(boolean hasHandle) {
    return Refusals.createOverloadError(hasHandle, memory.getBudget().describeShortage());
  }

  private void reserveHeader(int byteCount) {
    pendingHeaderBytes += byteCount;
    if (!tryUpdateReservation()) {
      throw createError(false);
    }
  }

  private boolean tryUpdateReservation() {
    // A line is held both as input and in the line buffer.
    long totalBytes =
        Math.max(0, 2 * maxInputBytes + pendingHeaderBytes + requestBytes - UNRESERVED_BYTES);
    if (totalBytes < reservedBytes) {
      memory.release(reservedBytes - totalBytes);
      requireNonNull(guard).stopWaiting();
    } else if (totalBytes > reservedBytes
        && (isExhausted || !memory.tryGrowTo(totalBytes, ByteBudget.Priority.MEDIUM))) {
      isExhausted = true;
      return false;
    }
    reservedBytes = totalBytes;
    return true;
  }
}
