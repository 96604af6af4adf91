package io.twofold.client;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.twofold.api.Batcher;
import io.twofold.api.Requests;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes, resends and times out a share of the client's calls on one I/O thread.
 *
 * <p>A call goes to the node that says it leads the call's coordinator shard. If no ready node says
 * so it goes to any ready node, which forwards it.
 */
final class Dispatcher implements Batcher.Sink<Call>, NodeStream.Listener {
  private static final Logger logger = LoggerFactory.getLogger(Dispatcher.class);
  private static final int RECONNECT_TICKS = 250 / NodeStream.TICK_MS;
  private static final TransactionError CLOSED =
      new TransactionError(ErrorCode.UNAVAILABLE, "the client is closed");

  /** A call takes one permit, and one more for each multiple of this size. */
  private static final int BYTES_PER_PERMIT = 2048;

  private static final int MIN_POLLED_STREAMS = 3;
  private static final int HIGH_LOAD_CALL_COUNT = 256;

  private final EventLoop loop;
  private final ClientOptions options;
  private final Batcher<Call> submittedCalls;
  private final int maxPermits;
  private final TransactionError overloadError;
  private final AtomicInteger usedPermits = new AtomicInteger();
  private final AtomicLong retriedRequests = new AtomicLong();
  private final AtomicLong resends = new AtomicLong();
  private volatile List<String> addresses = List.of();
  private volatile boolean isClosed;

  private final Map<String, NodeStream> streams = new HashMap<>();
  private final Set<Call> waitingCalls = new HashSet<>();
  private final @Nullable NodeStream[] leaders;
  private List<NodeStream> readyStreams = List.of();
  private TwofoldException lastFailure =
      TwofoldException.unavailable("no coordinator node has answered");
  private long tickCount;
  private int flushedStreamCount;

  Dispatcher(EventLoop loop, ClientOptions options, int shardCount) {
    this.loop = loop;
    this.options = options;
    submittedCalls = new Batcher<>(loop, this);
    maxPermits = Math.max(1, options.maxInFlight() / options.ioThreads());
    overloadError =
        new TransactionError(
            ErrorCode.OVERLOADED, "the client has reached maxInFlight = " + options.maxInFlight());
    leaders = new NodeStream[shardCount];
  }

  void start() {
    loop.scheduleWithFixedDelay(this::tick, 0, NodeStream.TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** Sets the addresses of the coordinator nodes. Thread-safe. */
  void setAddresses(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Thread-safe. */
  ClientStatistics getStatistics() {
    return new ClientStatistics(retriedRequests.get(), resends.get());
  }

  /** Sends a request, or throws an INVALID {@link TwofoldException}. Thread-safe. */
  CompletableFuture<Reply> submit(Request request, @Nullable String id, int shardIndex) {
    // A lock holder must be able to finish while the waiters for its lock fill the limit.
    long limit = Requests.startsTransaction(request) ? maxPermits : 2L * maxPermits;
    if (usedPermits.get() >= limit) {
      return CompletableFuture.completedFuture(Reply.ofError(id, Status.RETRY, overloadError));
    }
    Call call = new Call(request, id, shardIndex, options.timeout());
    usedPermits.addAndGet(countPermits(call));
    submittedCalls.add(call);
    if (isClosed) {
      failSubmittedCalls();
    }
    return call.future;
  }

  /** Completes every call, as UNKNOWN if it may have committed. Thread-safe. */
  void close() {
    isClosed = true;
    failSubmittedCalls();
    loop.execute(
        () -> {
          List.copyOf(streams.values())
              .forEach(stream -> stream.fail(new TwofoldException(Status.RETRY, CLOSED)));
          waitingCalls.forEach(call -> failUnsent(call, CLOSED));
          waitingCalls.clear();
        });
  }

  @Override
  public void accept(Call call) {
    if (isClosed) {
      failUnsent(call, CLOSED);
      return;
    }
    NodeStream stream = chooseStream(call);
    if (stream != null) {
      if (++call.sendCount > 1) {
        resends.incrementAndGet();
        retriedRequests.addAndGet(call.sendCount == 2 ? 1 : 0);
      }
      stream.add(call);
    } else if (lastFailure.getStatus() == Status.INVALID) {
      call.recordUnsent(lastFailure.getError());
      complete(
          call, call.toFinalReply(Reply.ofError(null, Status.INVALID, lastFailure.getError())));
    } else {
      call.recordUnsent(lastFailure.getError());
      sendLater(call);
    }
  }

  @Override
  public void flush() {
    flushedStreamCount = 0;
    for (NodeStream stream : readyStreams) {
      flushedStreamCount += stream.flush() ? 1 : 0;
    }
  }

  /** Waits longer as more calls are in flight, because the wait is then less of their latency. */
  @Override
  public int getPollIntervalUs() {
    int inFlightCount = usedPermits.get();
    if (inFlightCount < Batcher.POLLING_THRESHOLD) {
      return 0;
    }
    int intervalUs =
        Batcher.computePollIntervalUs(Math.max(flushedStreamCount, MIN_POLLED_STREAMS));
    return inFlightCount < HIGH_LOAD_CALL_COUNT ? intervalUs / 3 : intervalUs;
  }

  @Override
  public void onReply(Call call, Reply reply) {
    if (call.recordReply(reply) && options.resend()) {
      sendLater(call);
    } else {
      complete(call, call.toFinalReply(reply));
    }
  }

  @Override
  public void onRoutingChange() {
    readyStreams = streams.values().stream().filter(NodeStream::isReady).toList();
    Arrays.fill(leaders, null);
    for (NodeStream stream : readyStreams) {
      stream.getLedShards().forEach(shardIndex -> leaders[shardIndex] = stream);
    }
  }

  @Override
  public void onFailure(NodeStream stream, TwofoldException cause, List<Call> unansweredCalls) {
    if (!isClosed && !unansweredCalls.isEmpty()) {
      logger.warn("{}; {} requests were in flight", cause.getMessage(), unansweredCalls.size());
    }
    lastFailure = cause;
    streams.remove(stream.getAddress());
    onRoutingChange();
    for (Call call : unansweredCalls) {
      call.recordLostReply(cause.getError());
      if (options.resend() && !isClosed) {
        submittedCalls.add(call);
      } else {
        complete(call, call.toFailureReply());
      }
    }
  }

  private @Nullable NodeStream chooseStream(Call call) {
    NodeStream leader = leaders[call.shardIndex];
    if (leader != null || readyStreams.isEmpty()) {
      return leader;
    }
    return readyStreams.get(ThreadLocalRandom.current().nextInt(readyStreams.size()));
  }

  private void sendLater(Call call) {
    long backoffNanos = call.computeBackoffNanos();
    if (isClosed || System.nanoTime() + backoffNanos - call.deadlineNanos >= 0) {
      complete(call, call.toFailureReply());
      return;
    }
    waitingCalls.add(call);
    loop.schedule(
        () -> {
          if (waitingCalls.remove(call)) {
            submittedCalls.add(call);
          }
        },
        backoffNanos,
        TimeUnit.NANOSECONDS);
  }

  private void tick() {
    if (tickCount++ % RECONNECT_TICKS == 0 && !isClosed) {
      for (String address : addresses) {
        streams.computeIfAbsent(address, unused -> new NodeStream(address, loop, options, this));
      }
    }
    long nowNanos = System.nanoTime();
    for (NodeStream stream : List.copyOf(streams.values())) {
      for (Call call : stream.removeExpiredCalls(nowNanos)) {
        call.recordLostReply(
            new TransactionError(
                ErrorCode.UNAVAILABLE,
                "no reply from " + stream.getAddress() + " within the timeout"));
        complete(call, call.toFailureReply());
      }
      stream.checkLiveness(readyStreams.size() > 1);
    }
  }

  private void failSubmittedCalls() {
    for (Call call; (call = submittedCalls.poll()) != null; ) {
      failUnsent(call, CLOSED);
    }
  }

  private void failUnsent(Call call, TransactionError cause) {
    call.recordUnsent(cause);
    complete(call, call.toFailureReply());
  }

  private void complete(Call call, Reply reply) {
    usedPermits.addAndGet(-countPermits(call));
    call.future.complete(reply);
  }

  private static int countPermits(Call call) {
    return 1 + call.encodedRequest.length / BYTES_PER_PERMIT;
  }
}
