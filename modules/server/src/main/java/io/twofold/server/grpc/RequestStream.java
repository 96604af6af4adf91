package io.twofold.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.HeapFootprint;
import io.twofold.server.access.Refusals;
import io.twofold.server.access.Session;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of one batched stream.
 *
 * <p>It reads the next batch only while few requests are unanswered and the client reads its
 * replies, so a slow client slows itself and holds a bounded amount of memory.
 */
final class RequestStream implements StreamObserver<InputStream>, StreamWire.RequestVisitor {
  private static final int MAX_IN_FLIGHT_REQUESTS = 1 << 17;
  private static final int TICK_MS = 50;

  /** What a request counts against the node's budget beyond its encoded size. */
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /** The most that a stream keeps between two batches, which no budget is charged for. */
  private static final int IDLE_BUFFER_BYTES = 1024;

  /** The heap of a queued message beyond its bytes. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Lets a stream answer briefly while the pool of replies is full. */
  private static final int MAX_UNRESERVED_BYTES = 2 << 10;

  /** Reading pauses while more than this awaits the socket. */
  private static final int MAX_UNSENT_BYTES = 32 << 10;

  private final ServerCallStreamObserver<InputStream> sender;
  final Session session;
  final StreamScheduler scheduler;
  private final CallMemory memory = CallMemory.CURRENT.get();

  /**
   * Counts the requests' own bytes on this thread, so that most of them touch no shared counter.
   */
  private final ByteBudget.Account requestMemory =
      memory.reservation.request().getBudget().openAccount();

  private final StreamWindow window = new StreamWindow();
  private final WireWriter batch = new WireWriter(IDLE_BUFFER_BYTES, IDLE_BUFFER_BYTES);
  private @Nullable List<Integer> sentShardIndexes;
  private @Nullable Future<?> ticker;

  private int inFlightCount;
  private int batchRefusalCount;
  private long receivedBatchCount;

  /** Whether a partly received batch has grown since the last report to the client. */
  private boolean hasUploadProgress;

  /** The results in {@link #batch}, for which {@link #memory} is charged. */
  private long batchResultBytes;

  /** The messages since the socket last had none left to write, with their overhead. */
  private long unsentBytes;

  /** The part of {@link #unsentBytes} that {@link #memory} is not charged for. */
  private long unreservedBytes;

  private long batchArrivalNanos;
  private boolean hasUnflushedAnswers;
  private boolean isTicked;
  private boolean isReading;
  private boolean hasClientFinished;
  private boolean isClosed;

  private RequestStream(
      ServerCallStreamObserver<InputStream> sender, Session session, StreamScheduler scheduler) {
    this.sender = sender;
    this.session = session;
    this.scheduler = scheduler;
  }

  static RequestStream open(
      ServerCallStreamObserver<InputStream> sender, Session session, StreamScheduler scheduler) {
    RequestStream stream = new RequestStream(sender, session, scheduler);
    sender.disableAutoRequest();
    // The stream is ready only once all of its messages are written, and their memory is free.
    sender.setOnReadyThreshold(1);
    sender.setOnReadyHandler(stream::onReady);
    sender.setOnCancelHandler(stream::close);
    CallMemory.CURRENT
        .get()
        .observeUpload(receivedBytes -> stream.hasUploadProgress = receivedBytes > 0);
    stream.ticker =
        scheduler.ioThread.scheduleWithFixedDelay(stream::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
    return stream;
  }

  @Override
  public void onNext(InputStream message) {
    isReading = false;
    receivedBatchCount++;
    batchArrivalNanos = System.nanoTime();
    batchRefusalCount = 0;
    try {
      if (StreamWire.visitRequests(message, scheduler.inputBuffer, this) == 0) {
        sendBatch(); // An empty batch is a ping.
      }
    } catch (TwofoldException e) {
      abort(io.grpc.Status.INVALID_ARGUMENT, e.getError().message());
    }
    scheduler.submitBatches();
    flush();
  }

  @Override
  public void onTickChange(boolean isNowTicked) {
    isTicked = isNowTicked;
  }

  /** Returns whether the client sends its transactions at ticks. */
  boolean isTicked() {
    return isTicked;
  }

  @Override
  public void onRequest(
      long tag, @Nullable RequestTemplate template, byte[] requests, int offset, int length) {
    // Reading pauses at the limit, so only an oversize batch gets this far past it.
    if (inFlightCount + batchRefusalCount >= 2 * MAX_IN_FLIGHT_REQUESTS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "a batch has more than " + MAX_IN_FLIGHT_REQUESTS + " requests");
    }
    boolean startsTransaction = RequestWire.startsTransaction(requests, offset, length);
    int requestBytes = length + (template == null ? 0 : template.getByteCount());
    if (Refusals.isTooLarge(requestBytes) || !tryAdmit(requestBytes, startsTransaction)) {
      batchRefusalCount++;
      window.onPassed();
      StreamWire.addReply(batch, tag, createRefusal(requestBytes, !startsTransaction));
      sendBatchIfFull();
      return;
    }
    inFlightCount++;
    byte[] request = Arrays.copyOfRange(requests, offset, offset + length);
    StreamCall call = new StreamCall(this, tag, batchArrivalNanos, request, template);
    if (startsTransaction) {
      window.onQueued();
      scheduler.startTransaction(call);
    } else {
      window.onPassed();
      scheduler.start(call);
    }
  }

  /** Keeps room for lock holders to finish while the waiters for their locks fill the stream. */
  private boolean tryAdmit(int requestBytes, boolean startsTransaction) {
    long byteCount = estimateMemoryBytes(requestBytes, 1);
    ByteBudget.Priority priority = ByteBudget.Priority.ofRequestSize(byteCount);
    if (!startsTransaction) {
      return requestMemory.tryReserve(byteCount, priority);
    }
    return inFlightCount < MAX_IN_FLIGHT_REQUESTS / 2
        && requestMemory.tryReserve(
            byteCount,
            priority == ByteBudget.Priority.HIGH ? ByteBudget.Priority.MEDIUM : priority);
  }

  static long estimateMemoryBytes(int messageBytes, int requestCount) {
    return HeapFootprint.estimateBytes(messageBytes + (long) REQUEST_OVERHEAD_BYTES * requestCount);
  }

  /** A refusal under overload must be cheap, so it builds no exception. */
  private Reply createRefusal(int requestBytes, boolean hasHandle) {
    if (Refusals.isTooLarge(requestBytes)) {
      return Session.createFailureReply(null, Refusals.createTooLargeError());
    }
    String shortage =
        memory
            .reservation
            .request()
            .getBudget()
            .describeShortage(requestBytes, ByteBudget.Priority.ofRequestSize(requestBytes));
    return Refusals.createOverloadReply(null, hasHandle, shortage);
  }

  @Override
  public void onError(Throwable failure) {
    close();
  }

  @Override
  public void onCompleted() {
    hasClientFinished = true;
    flush();
  }

  boolean hasUnflushedAnswers() {
    return hasUnflushedAnswers;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Records that a new transaction has left the scheduler's queue. */
  void onDequeued(long waitedNanos) {
    window.onDequeued(waitedNanos);
    if (window.isUpdateDue()) {
      flush();
    }
  }

  void addAnswer(StreamCall call) {
    hasUnflushedAnswers = true;
    inFlightCount--;
    requestMemory.release(estimateMemoryBytes(call.requestBytes, 1));
    if (!isClosed) {
      batchResultBytes += call.encodeReply(batch);
      sendBatchIfFull();
    }
  }

  private void sendBatchIfFull() {
    if (batch.size() >= Batcher.TARGET_MESSAGE_BYTES) {
      sendBatch();
    }
  }

  void flush() {
    hasUnflushedAnswers = false;
    if (window.isUpdateDue()) {
      StreamWire.addRequestLimit(batch, window.takeLimit());
    }
    if (batch.size() > 0) {
      sendBatch();
    }
    if (hasClientFinished && inFlightCount == 0 && !isClosed) {
      close();
      sender.onCompleted();
    }
    resumeReading();
  }

  private void onReady() {
    if (sender.isReady()) {
      releaseSentReplies();
    }
    resumeReading();
  }

  private void releaseSentReplies() {
    memory.reservation.reply().release(unsentBytes - unreservedBytes);
    memory.replyGuard.stopWaiting();
    unsentBytes = 0;
    unreservedBytes = 0;
  }

  private void resumeReading() {
    if (!isReading
        && !isClosed
        && unsentBytes <= MAX_UNSENT_BYTES
        && inFlightCount < MAX_IN_FLIGHT_REQUESTS) {
      isReading = true;
      sender.request(1);
    }
  }

  private void tick() {
    scheduler.tick();
    List<Integer> shardIndexes = scheduler.service.listLedShardIndexes();
    if (unsentBytes > 0) {
      memory.replyGuard.awaitClient();
    }
    if (unsentBytes > MAX_UNSENT_BYTES) {
      return;
    }
    if (!shardIndexes.equals(sentShardIndexes)) {
      sentShardIndexes = shardIndexes;
      StreamWire.addCapabilities(
          batch,
          Proto.Capabilities.newBuilder()
              .setMaxTickMs(scheduler.service.getMaxTickMs())
              .setAcceptsTemplates(true)
              .setAcceptsPriority(true)
              .build());
      StreamWire.addLeadership(
          batch, Proto.Leadership.newBuilder().addAllCoordinatorShards(shardIndexes).build());
      sendBatch();
    } else if (!isReading) {
      // Pings go unread during a pause, which the client must not take for a failure.
      sendBatch();
    } else if (hasUploadProgress) {
      hasUploadProgress = false;
      StreamWire.addArrivingBatchNumber(batch, receivedBatchCount + 1);
      sendBatch();
    }
  }

  private void sendBatch() {
    if (isClosed) {
      return;
    }
    long framingBytes = Math.max(0, batch.size() - batchResultBytes) + MESSAGE_OVERHEAD_BYTES;

    unsentBytes += batchResultBytes + framingBytes;
    unreservedBytes += framingBytes;
    batchResultBytes = 0;
    if (unreservedBytes > MAX_UNRESERVED_BYTES) {
      if (memory.reservation.reply().tryReserve(unreservedBytes, ByteBudget.Priority.HIGH)) {
        unreservedBytes = 0;
      } else {
        close();
        memory.disconnect();
        return;
      }
    }
    batch.sendTo(sender);
  }

  private void abort(io.grpc.Status status, String reason) {
    close();
    sender.onError(status.withDescription(reason).asException());
  }

  private void close() {
    isClosed = true;
    memory.replyGuard.awaitClient();
    if (ticker != null) {
      ticker.cancel(false);
    }
  }
}
