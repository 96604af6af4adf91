package io.twofold.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.HeapFootprint;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.LargeRequests;
import io.twofold.server.access.Refusals;
import io.twofold.server.access.SlowClientGuard;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Pipelined requests run one at a time, in order, and the next starts only
 * when the previous response has been written, so a client that does not read holds little memory.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final Object DRAIN_EVENT = new Object();

  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /**
   * The longest pause within a body, and between the requests of a client that has no token or
   * whose headers hold memory.
   */
  private static final int READ_TIMEOUT_SECONDS = 15;

  private static final int MAX_UNRESERVED_BODY_BYTES = 2 * Limits.MAX_RESULT_BYTES;

  /** A request, from its headers until its response is written. */
  private static final class Exchange {
    final HttpRequest request;
    final long headerBytes;
    final RequestMemory memory;
    final SlowClientGuard uploadGuard;

    /** Has small blocks, because one doubling array can take twice the size of the body. */
    ByteArrayBuilder body = new ByteArrayBuilder();

    boolean keepAlive;
    @Nullable Response refusal;

    Exchange(
        HttpRequest request,
        long headerBytes,
        RequestMemory memory,
        ChannelHandlerContext context) {
      this.headerBytes = headerBytes;
      this.memory = memory;
      this.uploadGuard = new SlowClientGuard(memory.request(), context.executor(), context::close);
      this.request = request;
      keepAlive = HttpUtil.isKeepAlive(request);
    }
  }

  private final Routes routes;
  private final MemoryPlan budgets;
  private final LargeRequests largeRequests;
  private final HeaderMemory headerMemory;
  private final Queue<Exchange> waitingExchanges = new ArrayDeque<>();
  private @Nullable Exchange receiving;
  private boolean isResponding;
  private boolean isDraining;
  private boolean isAuthenticated;
  private boolean hasProgressed;
  private boolean isDiscardingInput;
  private @Nullable Future<?> readTimer;

  HttpConnection(Routes routes, MemoryPlan budgets, HeaderMemory headerMemory) {
    this.headerMemory = headerMemory;
    this.routes = routes;
    this.budgets = budgets;
    this.largeRequests = new LargeRequests(budgets);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    readTimer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> closeIfSilent(context),
                READ_TIMEOUT_SECONDS,
                READ_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  private void closeIfSilent(ChannelHandlerContext context) {
    if (!hasProgressed
        && !isResponding
        && (receiving != null || !isAuthenticated || headerMemory.holdsMemory())) {
      context.close();
    }
    hasProgressed = isResponding;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (isDiscardingInput) {
      return;
    }
    long headerBytes = headerMemory.recordMessage(message);
    if (message instanceof HttpRequest request) {
      Routes.normalizeTarget(request);
      receiving = new Exchange(request, headerBytes, new RequestMemory(budgets), context);
    }
    Exchange exchange = receiving;
    if (exchange == null) {
      return; // The rest of a refused request's body.
    }
    hasProgressed = true;
    if (headerMemory.isExhausted()) {
      isDiscardingInput = true;
      exchange.keepAlive = false;
      exchange.refusal =
          Response.ofFailure(headerMemory.createError(Routes.hasHandle(exchange.request)));
    } else if (message.decoderResult().isFailure()) {
      exchange.keepAlive = false;
      exchange.refusal =
          Response.ofInvalid(
              400, "malformed HTTP: " + message.decoderResult().cause().getMessage());
    } else if (message instanceof HttpContent content) {
      appendBody(exchange, content);
    } else {
      checkHeaders(context, exchange);
    }
    if (exchange.refusal != null || message instanceof LastHttpContent) {
      receiving = null;
      if (exchange.refusal != null) {
        releaseBody(exchange);
      }
      exchange.uploadGuard.stopWaiting();
      waitingExchanges.add(exchange);
      respondToNext(context);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    headerMemory.setAwaitingClient(!isResponding);
    if (receiving != null) {
      receiving.uploadGuard.awaitClient();
    }
  }

  private void checkHeaders(ChannelHandlerContext context, Exchange exchange) {
    boolean expectsContinue = HttpUtil.is100ContinueExpected(exchange.request);
    long contentLength = HttpUtil.getContentLength(exchange.request, 0L);
    try {
      routes.authenticate(exchange.request);
      isAuthenticated = true;
      reserveBody(exchange, contentLength);
    } catch (TwofoldException e) {
      // Some routes need no token, but none of them takes a body.
      if (contentLength > 0 || HttpUtil.isTransferEncodingChunked(exchange.request)) {
        exchange.refusal = routes.refuseRequest(getAddress(context), e);
      }
    }
    if (exchange.refusal != null) {
      // A client that waits for 100 Continue will not send the body that the decoder expects.
      exchange.keepAlive &= !expectsContinue;
    } else if (expectsContinue && !isResponding) {
      context.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private static String getAddress(ChannelHandlerContext context) {
    return String.valueOf(context.channel().remoteAddress());
  }

  private static void appendBody(Exchange exchange, HttpContent content) {
    reserveBody(exchange, (long) exchange.body.size() + content.content().readableBytes());
    if (exchange.refusal == null) {
      exchange.body.write(ByteBufUtil.getBytes(content.content()));
    }
  }

  private static void reserveBody(Exchange exchange, long totalBytes) {
    if (totalBytes > Limits.MAX_REQUEST_BYTES) {
      exchange.refusal = Response.ofFailure(Refusals.createTooLargeError());
    } else if (!exchange
        .memory
        .request()
        .tryGrowTo(
            HeapFootprint.estimateBytes(totalBytes),
            ByteBudget.Priority.ofRequestSize(totalBytes))) {
      exchange.refusal =
          Response.ofFailure(
              Refusals.createOverloadError(
                  Routes.hasHandle(exchange.request),
                  exchange.memory.request().getBudget(),
                  totalBytes));
    }
  }

  private void respondToNext(ChannelHandlerContext context) {
    Exchange exchange = isResponding ? null : waitingExchanges.poll();
    context.channel().config().setAutoRead(waitingExchanges.isEmpty());
    headerMemory.setAwaitingClient(exchange == null && !isResponding);
    if (exchange == null) {
      return;
    }
    isResponding = true;

    byte[] body = exchange.body.toByteArray();
    exchange.body = new ByteArrayBuilder(0);
    CompletableFuture<Response> response =
        exchange.refusal != null
            ? CompletableFuture.completedFuture(exchange.refusal)
            : largeRequests.start(
                body.length,
                () -> routes.handle(exchange.request, getAddress(context), body, exchange.memory));
    response
        .thenAcceptAsync(result -> write(context, exchange, result), context.executor())
        .exceptionally(
            failure -> {
              exchange.memory.close();
              exceptionCaught(context, failure);
              return null;
            });
  }

  private void write(ChannelHandlerContext context, Exchange exchange, Response response) {
    exchange.keepAlive &= !isDraining;
    releaseBody(exchange);
    RequestMemory.Stage replyMemory = exchange.memory.reply();
    SlowClientGuard guard = new SlowClientGuard(replyMemory, context.executor(), context::close);
    ByteBuf body = encodeBody(context, response, replyMemory);
    int bodyBytes = body.readableBytes();
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.statusCode()), body);
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set("x-content-type-options", "nosniff")
        .set(HttpHeaderNames.CONNECTION, exchange.keepAlive ? "keep-alive" : "close");
    response.headers().forEach(message.headers()::set);
    ChannelFuture write =
        context
            .writeAndFlush(message)
            .addListener(
                written -> {
                  guard.stopWaiting();
                  exchange.memory.close();
                  headerMemory.releaseRequest(exchange.headerBytes);
                  if (written.isSuccess() && exchange.keepAlive && !isDraining) {
                    isResponding = false;
                    respondToNext(context);
                  } else {
                    context.close();
                  }
                });
    if (!write.isDone()) {
      // Results are reserved already. This covers schemas, metrics and what JSON adds.
      if (!tryReserveBody(replyMemory, bodyBytes)) {
        context.close();
      }
      guard.awaitClient();
    }
  }

  /**
   * Escapes can make the JSON of one legal reply exceed the budget, so it counts as most of that.
   * Only a reply with results, which are reserved already, may not be repeatable.
   */
  private boolean tryReserveBody(RequestMemory.Stage replyMemory, int byteCount) {
    return replyMemory.tryGrowTo(
        Math.min(byteCount, budgets.replies().getLimitBytes(ByteBudget.Priority.MEDIUM)),
        replyMemory.getByteCount() == 0
            ? ByteBudget.Priority.ofAdmittedSize(byteCount)
            : ByteBudget.Priority.HIGH);
  }

  /** Encodes into the buffer that the socket sends, which lies outside the heap. */
  private ByteBuf encodeBody(
      ChannelHandlerContext context, Response response, RequestMemory.Stage replyMemory) {
    ByteBuf body =
        new CompositeByteBuf(context.alloc(), true, Integer.MAX_VALUE) {
          @Override
          public CompositeByteBuf capacity(int byteCount) {
            if (byteCount > MAX_UNRESERVED_BODY_BYTES && !tryReserveBody(replyMemory, byteCount)) {
              throw new IllegalStateException("unsent replies fill the node's buffer_budget");
            }
            return super.capacity(byteCount);
          }
        };
    try {
      response.body().accept(body);
      return body;
    } catch (RuntimeException e) {
      body.release();
      throw e;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    requireNonNull(readTimer).cancel(false);
    if (receiving != null) {
      releaseBody(receiving);
    }
    waitingExchanges.forEach(this::releaseBody);
    waitingExchanges.clear();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    isDraining |= DRAIN_EVENT.equals(event);
    if (event instanceof IdleStateEvent || (isDraining && !isResponding && receiving == null)) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException) && !context.executor().isShuttingDown()) {
      logger.warn(
          "Closing the HTTP connection from {}: {}",
          context.channel().remoteAddress(),
          failure.toString());
    }
    context.close();
  }

  private void releaseBody(Exchange exchange) {
    exchange.uploadGuard.stopWaiting();
    exchange.memory.request().close();
    exchange.body = new ByteArrayBuilder(0);
  }
}
