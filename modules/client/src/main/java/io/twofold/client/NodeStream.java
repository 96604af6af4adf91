package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ClientResponseObserver;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.ReplyBatchView;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One connection to one node, from its first ping until it fails. Confined to its dispatcher's
 * thread.
 *
 * <p>gRPC would buffer any backlog in order. All calls but steps therefore wait here while the
 * connection is congested, and new transactions also at the node's request limit or its {@linkplain
 * NodeShares share}. Steps pass them, and their timeout can end them unsent.
 *
 * <p>A paused node causes no TCP error, so silence while requests are in flight counts as failure.
 * Silence is counted in ticks, not in time, so that a pause of this process is not taken for one of
 * the node.
 */
final class NodeStream {
  static final int TICK_MS = 50;
  private static final int PING_TICKS = 2;
  static final int CONNECT_TICKS = 5000 / TICK_MS;

  /** A ping queues behind earlier requests. This allows for their upload at 5 MiB/s. */
  private static final int UPLOAD_BYTES_PER_TICK = 256 << 10;

  /** A node reports the progress of an upload only after each whole HTTP/2 frame. */
  private static final int FRAME_BYTES = 16 << 10;

  /** A shorter upload is not worth the new connection that cancelling it needs. */
  private static final int SLOW_UPLOAD_TICKS = 400 / TICK_MS;

  /** The upload of a smaller request explains no silence of seconds. */
  private static final int MIN_SLOW_REQUEST_BYTES = 4 << 10;

  /** The connection counts as congested while gRPC holds this many unwritten bytes. */
  private static final int MAX_BUFFERED_BYTES = 2 * Batcher.TARGET_MESSAGE_BYTES;

  interface Listener {
    /** Returns whether to send the call. If not, the listener has ended it. */
    boolean beginSend(Call call, long nowNanos);

    void onReply(Call call, Reply reply, long nowNanos);

    void onReplyBatchEnd();

    int countLeadingNodes();

    /** The stream became ready, or its node's leadership changed. */
    void onRoutingChange();

    void onFailure(NodeStream stream, TwofoldException cause, List<Call> unansweredCalls);
  }

  final UnsentCalls unsentCalls = new UnsentCalls();

  /** Resolves, snapshot reads and other calls that neither start nor continue a transaction. */
  private final UnsentCalls unsentQueries = new UnsentCalls();

  private final String address;
  private final EventLoop loop;
  private final Listener listener;
  private final ManagedChannel channel;
  private final CallStreamObserver<InputStream> sender;
  private final CallTable calls = new CallTable();
  private final NodeShares.Account share;

  /** The result of {@link NodeShares.Account#computeMaxPermits} for the running flush. */
  private long maxSentPermits;

  private final UploadProgress upload = new UploadProgress();
  private final RoundTripEstimate roundTrip = new RoundTripEstimate();
  private final long openNanos = System.nanoTime();
  private final WireWriter batch = new WireWriter(1024);

  /** The templates in {@link #batch}. */
  private final Map<RequestTemplate, Integer> templateIndexes = new HashMap<>();

  private long earliestDeadlineNanos = System.nanoTime();
  private long sentCount;
  private long sentBatchCount;
  private long requestLimit = Long.MAX_VALUE;
  private int silentTicks;
  private int largestInFlightBytes;
  private final Map<Integer, Long> claimNanosByShard = new HashMap<>();
  private Proto.Capabilities capabilities = Proto.Capabilities.getDefaultInstance();

  /** The last value of {@code is_ticked} that the node was sent. */
  private boolean isTicked;

  private boolean isReady;
  private boolean isClosed;

  NodeStream(
      String address,
      EventLoop loop,
      ClientOptions clientOptions,
      NodeShares shares,
      Listener listener) {
    this.share = shares.openAccount(address);
    this.address = address;
    this.loop = loop;
    this.listener = listener;
    channel = Channels.open(address, loop, clientOptions);
    CallOptions options =
        CallOptions.DEFAULT
            .withStreamTracerFactory(new ProgressTracerFactory())
            .withOnReadyThreshold(MAX_BUFFERED_BYTES);
    sender =
        (CallStreamObserver<InputStream>)
            ClientCalls.asyncBidiStreamingCall(
                channel.newCall(StreamWire.CLIENT_METHOD, options), new Receiver());
    sendPing();
  }

  String getAddress() {
    return address;
  }

  /** Returns whether the node has answered the first ping and has not failed since. */
  boolean isReady() {
    return isReady && !isClosed;
  }

  boolean isIdle() {
    return calls.isEmpty() && unsentCalls.isEmpty() && unsentQueries.isEmpty();
  }

  boolean acceptsTemplates() {
    return capabilities.getAcceptsTemplates();
  }

  int getMaxTickMs() {
    return capabilities.getMaxTickMs();
  }

  Set<Integer> getLedShards() {
    return claimNanosByShard.keySet();
  }

  /** Compares the times at which two nodes began to say that they lead a shard. */
  boolean hasNewerClaim(int shardIndex, NodeStream other) {
    return requireNonNull(claimNanosByShard.get(shardIndex))
            - requireNonNull(other.claimNanosByShard.get(shardIndex))
        > 0;
  }

  /** Takes a call for the next {@link #flush}. */
  void add(Call call) {
    if (call.startsTransaction) {
      unsentCalls.add(call);
    } else if (call.isStep) {
      write(call, System.nanoTime());
    } else {
      unsentQueries.add(call);
    }
  }

  /** Sends the added calls, except for those that must wait. Returns whether any. */
  boolean flush() {
    share.setPermits(calls.getPermitCount());
    maxSentPermits = share.computeMaxPermits(listener.countLeadingNodes());
    boolean hasSent = false;
    while (!isClosed) {
      if (hasSendableCall() && sender.isReady()) {
        long nowNanos = System.nanoTime();
        while (batch.size() < Batcher.TARGET_MESSAGE_BYTES && hasSendableCall()) {
          write(
              (unsentQueries.isEmpty() ? unsentCalls : unsentQueries).removeNext(nowNanos),
              nowNanos);
        }
      }
      if (batch.size() == 0) {
        break;
      }
      sendBatch();
      hasSent = true;
    }
    share.setPermits(calls.getPermitCount());
    return hasSent;
  }

  /** Removes the unsent calls that {@code remover} selects, and passes them to {@code action}. */
  void removeUnsentCalls(Function<UnsentCalls, List<Call>> remover, Consumer<Call> action) {
    remover.apply(unsentQueries).forEach(action);
    remover.apply(unsentCalls).forEach(action);
  }

  /** Removes and returns the calls whose deadline has passed. */
  List<Call> removeExpiredCalls(long nowNanos) {
    if (nowNanos - earliestDeadlineNanos < 0 && largestInFlightBytes < UPLOAD_BYTES_PER_TICK) {
      return List.of();
    }
    earliestDeadlineNanos = nowNanos + TimeUnit.HOURS.toNanos(1);
    largestInFlightBytes = 0;
    return calls.removeIf(
        call -> {
          boolean isExpired = nowNanos - call.getDeadlineNanos() >= 0;
          if (!isExpired) {
            recordInFlight(call);
          }
          return isExpired;
        });
  }

  /**
   * Runs every tick. Fails the stream if it is ready and silent for over {@code silenceTicks}, or
   * if it is occupied by the upload of calls that have ended.
   *
   * @param canFailOver whether calls can be resent to another node. If so, an upload that outlasts
   *     the silence timeout fails the stream too, but only once for each call.
   */
  void checkLiveness(int silenceTicks, boolean canFailOver) {
    upload.countTick();
    if (upload.getDurationTicks() > SLOW_UPLOAD_TICKS
        && !calls.anyMatch(call -> upload.containsCall(call) && !call.isDone())) {
      fail(
          TwofoldException.unavailable(
              "the upload of an ended request to " + address + " was cancelled"));
      return;
    }
    if (isReady && isIdle() && silentTicks < PING_TICKS && !upload.isActive()) {
      silentTicks = 0;
      return;
    }
    int allowedTicks =
        (isReady ? silenceTicks + roundTrip.getSilenceTicks() : CONNECT_TICKS)
            + largestInFlightBytes / UPLOAD_BYTES_PER_TICK;
    boolean isSlow = canFailOver && upload.getDurationTicks() > allowedTicks;
    silentTicks++;
    if ((isSlow || silentTicks > allowedTicks) && hasImmovableUpload(canFailOver)) {
      isSlow = false;
      allowedTicks = Math.max(allowedTicks, CONNECT_TICKS);
    }
    if (isSlow || (silentTicks > allowedTicks && !hasCallThatToleratesSilence())) {
      String symptom = isSlow ? " did not receive a request within " : " was silent for ";
      fail(TwofoldException.unavailable(address + symptom + allowedTicks * TICK_MS + " ms"), true);
    } else if (isReady && silentTicks == PING_TICKS) {
      sendPing();
    }
  }

  private boolean hasCallThatToleratesSilence() {
    return calls.anyMatch(call -> silentTicks <= call.minSilenceTicks && !call.isDone());
  }

  /** A node reports only whole HTTP/2 frames of 16 KiB, which can outlast any fixed timeout. */
  private void recordFailover(Call call) {
    call.hasFailedOver = true;
    if (silentTicks >= CONNECT_TICKS / 2 && call.getRequestSize() >= MIN_SLOW_REQUEST_BYTES) {
      call.minSilenceTicks = 2 * silentTicks;
    }
  }

  /** A call moves only once, since the previous node was no faster and each move restarts it. */
  private boolean hasImmovableUpload(boolean canFailOver) {
    return canFailOver
        ? upload.isActive() && calls.anyMatch(call -> call.hasFailedOver)
        : calls.anyMatch(call -> call.getRequestSize() > FRAME_BYTES);
  }

  /** Closes the connection and reports the unanswered calls. */
  void fail(TwofoldException cause) {
    fail(cause, false);
  }

  private void fail(TwofoldException cause, boolean isSilentOrSlow) {
    if (!isClosed) {
      isClosed = true;
      channel.shutdownNow();
      List<Call> unansweredCalls = calls.removeIf(call -> true);
      share.setPermits(0);
      if (isSilentOrSlow) {
        unansweredCalls.forEach(this::recordFailover);
      }
      listener.onFailure(this, cause, unansweredCalls);
    }
  }

  private boolean hasSendableCall() {
    return !unsentQueries.isEmpty()
        || (!unsentCalls.isEmpty()
            && sentCount < requestLimit
            && calls.getPermitCount() < maxSentPermits);
  }

  private void write(Call call, long nowNanos) {
    if (listener.beginSend(call, nowNanos)) {
      // Many large steps in one pass must not exceed the size limit of a message.
      // A large call has its own batch, so that its upload can be cancelled when it ends.
      if (templateIndexes.size() == RequestTemplate.MAX_COUNT_PER_BATCH
          || (batch.size() > 0
              && Math.max(batch.size(), call.getRequestSize()) >= Batcher.TARGET_MESSAGE_BYTES)) {
        sendBatch();
      }
      if (!acceptsTemplates()) {
        call.expandTemplate();
      }
      if (call.mayAwaitTick && isTicked != (call.tickMs > 0) && getMaxTickMs() > 0) {
        isTicked = !isTicked;
        StreamWire.addTickChange(batch, isTicked);
      }
      recordInFlight(call);
      sentCount++;
      call.batchNumber = sentBatchCount + 1;
      byte[] request = call.encodeForSend(nowNanos, capabilities.getAcceptsPriority());
      RequestTemplate template = call.getTemplate();
      if (template == null) {
        StreamWire.addRequest(batch, calls.add(call), request);
      } else {
        StreamWire.addTemplatedRequest(
            batch, calls.add(call), getOrAddTemplateIndex(template), request);
      }
    }
  }

  private int getOrAddTemplateIndex(RequestTemplate template) {
    Integer index = templateIndexes.get(template);
    if (index == null) {
      index = templateIndexes.size();
      templateIndexes.put(template, index);
      StreamWire.addTemplate(batch, template);
    }
    return index;
  }

  /** Widens the bounds that let most ticks skip the scan of the calls in flight. */
  private void recordInFlight(Call call) {
    largestInFlightBytes = Math.max(largestInFlightBytes, call.getRequestSize());
    if (call.getDeadlineNanos() - earliestDeadlineNanos < 0) {
      earliestDeadlineNanos = call.getDeadlineNanos();
    }
  }

  private void executeUnlessStopping(Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.execute(task);
    }
  }

  private void sendPing() {
    send(new WireWriter(0));
  }

  private void sendBatch() {
    templateIndexes.clear();
    send(batch);
  }

  private void send(WireWriter requests) {
    sentBatchCount++;
    requests.sendTo(sender);
  }

  private final class Receiver implements ClientResponseObserver<InputStream, byte[]> {
    private final ReplyBatchView replies = new ReplyBatchView();

    /** Keeps the compiler from removing the reads of {@link #preloadCalls}. */
    @SuppressWarnings("UnusedVariable")
    private int preloadedSum;

    @Override
    public void beforeStart(ClientCallStreamObserver<InputStream> requests) {
      requests.setOnReadyHandler(() -> executeUnlessStopping(NodeStream.this::flush));
    }

    @Override
    public void onNext(byte[] batch) {
      if (!loop.inEventLoop()) {
        loop.execute(() -> onNext(batch));
        return;
      }
      // The answer to a ping has no bytes, so the progress tracer does not see it.
      silentTicks = 0;
      long nowNanos = System.nanoTime();
      try {
        replies.wrap(batch);
        if (upload.recordReport(replies.getArrivingBatchNumber()) && !isClosed) {
          sendPing(); // Its answer shows that the upload has ended.
        }
        if (replies.getCapabilities() != null) {
          capabilities = replies.getCapabilities();
        }
        Proto.Leadership leadership = replies.getLeadership();
        if (leadership != null) {
          updateClaims(leadership.getCoordinatorShardsList(), nowNanos);
        }
        if (replies.getRequestLimit() != 0) {
          requestLimit = replies.getRequestLimit();
          executeUnlessStopping(NodeStream.this::flush);
        }
        preloadCalls();
        for (int i = 0; i < replies.getReplyCount(); i++) {
          deliverReply(i, nowNanos);
        }
      } finally {
        replies.clear();
        share.setPermits(calls.getPermitCount());
        if (!unsentCalls.isEmpty()) {
          executeUnlessStopping(NodeStream.this::flush);
        }
        listener.onReplyBatchEnd();
      }
    }

    /** Lets the cache misses on the calls and their callbacks overlap (journal/flat-client.md). */
    private void preloadCalls() {
      for (int i = 0; i < replies.getReplyCount(); i++) {
        Call call = calls.get(replies.getTag(i));
        preloadedSum += call == null ? 0 : call.sendCount + call.getNumberOfDependents();
      }
    }

    private void deliverReply(int index, long nowNanos) {
      Call call = calls.get(replies.getTag(index));
      // If decoding throws, the call stays in the table, and fails with the stream.
      Reply reply = call == null ? null : replies.decodeReply(index, call.id, call.getTemplate());
      calls.freeTag(replies.getTag(index));
      if (call != null) {
        roundTrip.addSample(nowNanos - call.sendNanos);
        listener.onReply(call, requireNonNull(reply), nowNanos);
      }
    }

    private void updateClaims(List<Integer> ledShards, long nowNanos) {
      isReady = true;
      roundTrip.addSample(nowNanos - openNanos);
      claimNanosByShard.keySet().retainAll(ledShards);
      ledShards.forEach(shardIndex -> claimNanosByShard.putIfAbsent(shardIndex, nowNanos));
      listener.onRoutingChange();
    }

    @Override
    public void onError(Throwable failure) {
      executeUnlessStopping(() -> fail(GrpcErrors.fromGrpc(failure, address)));
    }

    @Override
    public void onCompleted() {
      onError(
          io.grpc.Status.UNAVAILABLE.withDescription("the node ended the stream").asException());
    }
  }

  /** Counts any received bytes as a sign of life, since a large reply can outlast the timeout. */
  private final class ProgressTracerFactory extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          if (bytes > 0) {
            silentTicks = 0;
          }
        }
      };
    }
  }
}
