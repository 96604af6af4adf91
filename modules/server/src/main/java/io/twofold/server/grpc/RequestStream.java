package io.twofold.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.HeapFootprint;
import io.twofold.server.access.ClientBuffer;
import io.twofold.server.access.LargeRequests;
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
final class RequestStream implements StreamObserver<InputStream> {
  private static final int MAX_IN_FLIGHT_REQUESTS = 1 << 17;
  private static final int TICK_MS = 50;

  /** What a request counts against the node's budget beyond its encoded size. */
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /** The most that a stream keeps between two batches, which no budget is charged for. */
  private static final int IDLE_BUFFER_BYTES = 1024;

  private static final Reply TRANSACTION_REFUSAL = createRefusal(false);
  private static final Reply STEP_REFUSAL = createRefusal(true);

  private final ServerCallStreamObserver<InputStream> sender;
  final Session session;
  final StreamScheduler scheduler;
  private final ByteBudget.Account requestMemory;
  private final ClientBuffer replyBuffer = CallMemory.REPLY_BUFFER.get();
  private final StreamWindow window = new StreamWindow();
  private final WireWriter batch = new WireWriter(IDLE_BUFFER_BYTES, IDLE_BUFFER_BYTES);
  private @Nullable List<Integer> sentShardIndexes;
  private @Nullable Future<?> ticker;

  private int inFlightCount;
  private int batchRefusalCount;
  private long receivedBatchCount;

  /** Whether a partly received batch has grown since the last report to the client. */
  private boolean hasUploadProgress;

  /** The results in {@link #batch}, for which {@link #replyBuffer} is charged. */
  private long batchResultBytes;

  private long unreadReplyBytes;
  private long batchArrivalNanos;
  private boolean hasUnflushedAnswers;
  private boolean isReading;
  private boolean hasClientFinished;
  private boolean isClosed;

  private RequestStream(
      ServerCallStreamObserver<InputStream> sender,
      Session session,
      StreamScheduler scheduler,
      ByteBudget requestBudget) {
    this.sender = sender;
    this.session = session;
    this.scheduler = scheduler;
    requestMemory = requestBudget.openAccount();
  }

  static RequestStream open(
      ServerCallStreamObserver<InputStream> sender,
      Session session,
      StreamScheduler scheduler,
      ByteBudget requestBudget) {
    RequestStream stream = new RequestStream(sender, session, scheduler, requestBudget);
    sender.disableAutoRequest();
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
      if (StreamWire.visitRequests(message, scheduler.inputBuffer, this::submit) == 0) {
        sendBatch(); // An empty batch is a ping.
      }
    } catch (TwofoldException e) {
      abort(io.grpc.Status.INVALID_ARGUMENT, e.getError().message());
    }
    flush();
  }

  private void submit(long tag, byte[] requests, int offset, int length) {
    // Reading pauses at the limit, so only an oversize batch gets this far past it.
    if (inFlightCount + batchRefusalCount >= 2 * MAX_IN_FLIGHT_REQUESTS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "a batch has more than " + MAX_IN_FLIGHT_REQUESTS + " requests");
    }
    boolean startsTransaction = RequestWire.startsTransaction(requests, offset, length);
    if (!tryAdmit(length, startsTransaction)) {
      batchRefusalCount++;
      window.onPassed();
      StreamWire.addReply(batch, tag, startsTransaction ? TRANSACTION_REFUSAL : STEP_REFUSAL);
      sendBatchIfFull();
      return;
    }
    inFlightCount++;
    byte[] request = Arrays.copyOfRange(requests, offset, offset + length);
    StreamCall call = new StreamCall(this, tag, batchArrivalNanos, request);
    if (startsTransaction) {
      window.onQueued();
      scheduler.startTransaction(call);
    } else {
      window.onPassed();
      LargeRequests.start(call);
    }
  }

  /** Keeps room for lock holders to finish while the waiters for their locks fill the stream. */
  private boolean tryAdmit(int requestBytes, boolean startsTransaction) {
    long byteCount = estimateMemoryBytes(requestBytes);
    ByteBudget.Priority priority = ByteBudget.Priority.ofRequestSize(byteCount);
    if (!startsTransaction) {
      return requestMemory.tryReserve(byteCount, priority);
    }
    return inFlightCount < MAX_IN_FLIGHT_REQUESTS / 2
        && requestMemory.tryReserve(
            byteCount,
            priority == ByteBudget.Priority.HIGH ? ByteBudget.Priority.MEDIUM : priority);
  }

  static long estimateMemoryBytes(int requestBytes) {
    return HeapFootprint.estimateBytes((long) requestBytes + REQUEST_OVERHEAD_BYTES);
  }

  private static Reply createRefusal(boolean hasHandle) {
    TwofoldException cause = Session.createOverloadError(hasHandle);
    return Reply.ofError(null, cause.getStatus(), cause.getError());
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
    requestMemory.release(estimateMemoryBytes(call.requestBytes));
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
    releaseSentReplies();
    resumeReading();
  }

  private void releaseSentReplies() {
    replyBuffer.release(unreadReplyBytes);
    unreadReplyBytes = 0;
  }

  private void resumeReading() {
    if (!isReading && !isClosed && sender.isReady() && inFlightCount < MAX_IN_FLIGHT_REQUESTS) {
      isReading = true;
      sender.request(1);
    }
  }

  private void tick() {
    scheduler.tick();
    List<Integer> shardIndexes = scheduler.service.listLedShardIndexes();
    if (!sender.isReady()) {
      return;
    }
    if (!shardIndexes.equals(sentShardIndexes)) {
      sentShardIndexes = shardIndexes;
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
    long framingBytes = Math.max(0, batch.size() - batchResultBytes);
    unreadReplyBytes += batchResultBytes;
    batchResultBytes = 0;
    batch.sendTo(sender);
    if (sender.isReady()) {
      releaseSentReplies();
      return;
    }
    if (replyBuffer.tryReserve(framingBytes, ByteBudget.Priority.HIGH)) {
      unreadReplyBytes += framingBytes;
    } else {
      abort(io.grpc.Status.RESOURCE_EXHAUSTED, "unsent replies fill the node's buffer_budget");
    }
    replyBuffer.awaitClient();
  }

  private void abort(io.grpc.Status status, String reason) {
    close();
    sender.onError(status.withDescription(reason).asException());
  }

  private void close() {
    isClosed = true;
    if (ticker != null) {
      ticker.cancel(false);
    }
  }
}
