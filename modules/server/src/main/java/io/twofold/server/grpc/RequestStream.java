package io.twofold.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.Requests;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.server.access.Session;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The node's end of one batched stream.
 *
 * <p>It reads the next batch only while few requests are unanswered and the client reads its
 * replies, so a slow client slows itself and holds a bounded amount of memory.
 */
final class RequestStream implements StreamObserver<byte[]>, Batcher.Sink<RequestStream.Answer> {
  private static final int MAX_IN_FLIGHT_REQUESTS = 1 << 17;
  private static final long MAX_IN_FLIGHT_BYTES = 128L << 20;

  /** Small reads can have large replies, so pausing the requests does not bound those. */
  private static final long MAX_UNREAD_REPLY_BYTES = 256L << 20;

  /** Event loops reply in bursts. With few streams, each burst is a large enough batch. */
  private static final int MAX_UNPOLLED_STREAMS = 4;

  record Answer(long tag, int requestBytes, Reply reply) {}

  private final ServerCallStreamObserver<byte[]> sender;
  private final Session session;
  private final LeadershipWatcher leadership;
  private final AtomicInteger busyStreamCount;
  private final Batcher<Answer> answers;
  private final WireWriter batch = new WireWriter(1024);
  private Proto.@Nullable Leadership sentLeadership;
  private @Nullable Future<?> ticker;

  private int inFlightCount;
  private long inFlightBytes;
  private long unreadReplyBytes;
  private boolean isBusy;
  private boolean isReading;
  private boolean hasClientFinished;
  private boolean isClosed;

  private RequestStream(
      ServerCallStreamObserver<byte[]> sender,
      Session session,
      ScheduledExecutorService ioThread,
      LeadershipWatcher leadership,
      AtomicInteger busyStreamCount) {
    this.sender = sender;
    this.session = session;
    this.leadership = leadership;
    this.busyStreamCount = busyStreamCount;
    answers = new Batcher<>(ioThread, this);
  }

  static RequestStream open(
      ServerCallStreamObserver<byte[]> sender,
      Session session,
      ScheduledExecutorService ioThread,
      LeadershipWatcher leadership,
      AtomicInteger busyStreamCount) {
    RequestStream stream =
        new RequestStream(sender, session, ioThread, leadership, busyStreamCount);
    sender.disableAutoRequest();
    sender.setOnReadyHandler(stream::onReady);
    sender.setOnCancelHandler(stream::close);
    stream.ticker =
        ioThread.scheduleWithFixedDelay(
            stream::tick, 0, LeadershipWatcher.POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return stream;
  }

  @Override
  public void onNext(byte[] requests) {
    isReading = false;
    if (requests.length == 0) {
      sendBatch();
    }
    try {
      StreamWire.visitRequests(requests, this::submit);
    } catch (TwofoldException e) {
      abort(io.grpc.Status.INVALID_ARGUMENT, e.getError().message());
    }
    resumeReading();
  }

  private void submit(long tag, byte[] requests, int offset, int length) {
    // Reading pauses at the limit, so only an oversize batch gets this far past it.
    if (++inFlightCount > 2 * MAX_IN_FLIGHT_REQUESTS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "a batch has more than " + MAX_IN_FLIGHT_REQUESTS + " requests");
    }
    inFlightBytes += length;
    session
        .submit(null, () -> admit(RequestWire.decode(requests, offset, length)))
        .thenAccept(reply -> answers.add(new Answer(tag, length, reply)));
  }

  /** Keeps room for lock holders to finish while the waiters for their locks fill the stream. */
  private Request admit(Request request) {
    if (Requests.startsTransaction(request)
        && (inFlightCount > MAX_IN_FLIGHT_REQUESTS / 2
            || inFlightBytes > MAX_IN_FLIGHT_BYTES / 2)) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED, "the stream has too many unanswered requests"));
    }
    return request;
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

  @Override
  public void accept(Answer answer) {
    inFlightCount--;
    inFlightBytes -= answer.requestBytes;
    if (isClosed) {
      return;
    }
    StreamWire.addReply(batch, answer.tag, answer.reply);
    if (batch.size() >= Batcher.TARGET_MESSAGE_BYTES) {
      sendBatch();
    }
  }

  @Override
  public void flush() {
    if (batch.size() > 0) {
      sendBatch();
    }
    if (hasClientFinished && inFlightCount == 0 && !isClosed) {
      close();
      sender.onCompleted();
    }
    resumeReading();
  }

  @Override
  public int getPollIntervalUs() {
    int streamCount = busyStreamCount.get();
    return isBusy && streamCount > MAX_UNPOLLED_STREAMS
        ? Batcher.computePollIntervalUs(streamCount)
        : 0;
  }

  private void setBusy(boolean busy) {
    if (busy != isBusy) {
      isBusy = busy;
      busyStreamCount.addAndGet(busy ? 1 : -1);
    }
  }

  private void onReady() {
    unreadReplyBytes = 0;
    resumeReading();
  }

  private void resumeReading() {
    if (!isReading
        && !isClosed
        && sender.isReady()
        && inFlightCount < MAX_IN_FLIGHT_REQUESTS
        && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      isReading = true;
      sender.request(1);
    }
  }

  private void tick() {
    setBusy(inFlightCount >= Batcher.POLLING_THRESHOLD);
    Proto.Leadership current = leadership.getLeadership();
    if (!sender.isReady()) {
      return;
    }
    if (!current.equals(sentLeadership)) {
      sentLeadership = current;
      StreamWire.addLeadership(batch, current);
      sendBatch();
    } else if (!isReading) {
      // Pings go unread during a pause, and the client must not take that for a failure.
      sendBatch();
    }
  }

  private void sendBatch() {
    if (isClosed) {
      return;
    }
    unreadReplyBytes = sender.isReady() ? 0 : unreadReplyBytes + batch.size();
    if (unreadReplyBytes > MAX_UNREAD_REPLY_BYTES) {
      abort(
          io.grpc.Status.RESOURCE_EXHAUSTED,
          "the client has left more than " + MAX_UNREAD_REPLY_BYTES + " bytes of replies unread");
      return;
    }
    sender.onNext(batch.takeBytes());
  }

  private void abort(io.grpc.Status status, String reason) {
    close();
    sender.onError(status.withDescription(reason).asException());
  }

  private void close() {
    isClosed = true;
    setBusy(false);
    if (ticker != null) {
      ticker.cancel(false);
    }
  }
}
