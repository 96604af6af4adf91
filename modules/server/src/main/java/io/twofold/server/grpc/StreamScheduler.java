package io.twofold.server.grpc;

import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.api.Batcher;
import io.twofold.coordinator.gateway.CallBatch;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Schedules the requests and replies of one I/O thread's streams.
 *
 * <p>While the node is saturated, new transactions wait here undecoded. A backlog then adds little
 * to a collector pause, and refusing a request costs a fraction of running it.
 */
final class StreamScheduler implements Batcher.Sink<StreamCall> {
  /** Covers a collector pause, and fits in the time that clients allow beyond a timeout. */
  private static final long MAX_SATURATED_WAIT_NANOS = 150_000_000;

  /** Applies when only this thread is slow, as with a large batch or cold code. */
  private static final long MAX_WAIT_NANOS = 2_000_000_000;

  /** Binding a whole backlog at once would delay replies until clients take the node for dead. */
  private static final long MAX_SLICE_NANOS = 2_000_000;

  private static final int PRELOADED_CALLS = 32;

  private static final Reply OVERLOADED =
      Reply.ofError(
          null,
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED, "the node is saturated, so the request did not start"));

  final EventExecutor ioThread;

  /** Holds the batch that one of the streams is reading. */
  final byte[] inputBuffer = new byte[2 * Batcher.TARGET_MESSAGE_BYTES];

  final CallService service;
  private final Batcher<StreamCall> answeredCalls;
  private final Queue<StreamCall> waitingCalls = new ArrayDeque<>();

  /** The transactions of clients that await ticks by themselves, and those of other clients. */
  private final CallBatch tickedBatch = new CallBatch();

  private final CallBatch batch = new CallBatch();

  // The batch of answers that is being encoded.
  private final List<RequestStream> answeredStreams = new ArrayList<>();
  private long batchNanos;
  private boolean isAccepting;

  /** Keeps the compiler from removing the reads of {@link #preloadIds}. */
  @SuppressWarnings("UnusedVariable")
  private int preloadedSum;

  StreamScheduler(EventExecutor ioThread, CallService service) {
    this.ioThread = ioThread;
    this.service = service;
    answeredCalls = new Batcher<>(ioThread, this);
  }

  /** Queues a new transaction. The node's budget bounds the queue. */
  void startTransaction(StreamCall call) {
    waitingCalls.add(call);
    answeredCalls.requestDrain();
  }

  /** Lets waiting calls start or time out while no request or reply arrives. */
  void tick() {
    if (!waitingCalls.isEmpty()) {
      answeredCalls.requestDrain();
    }
  }

  /** Has a call's reply sent. Thread-safe. */
  void answer(StreamCall call) {
    if (ioThread.inEventLoop() && isAccepting) {
      addAnswer(call);
    } else {
      enqueue(call);
    }
  }

  /** Steps go first, since their transactions hold locks. Thread-safe. */
  void enqueue(StreamCall call) {
    if (call.startsTransaction) {
      answeredCalls.add(call);
    } else {
      answeredCalls.addUrgent(call);
    }
  }

  @Override
  public int accept(List<StreamCall> calls) {
    batchNanos = System.nanoTime();
    answeredStreams.clear();
    isAccepting = true;
    for (int index = 0; index < calls.size(); index++) {
      if (index % PRELOADED_CALLS == 0) {
        preloadIds(calls, index);
      }
      if (!calls.get(index).tryRunDecoder()) {
        addAnswer(calls.get(index));
      }
    }
    isAccepting = false;
    answeredStreams.forEach(RequestStream::flush);
    startWaitingCalls();
    submitBatches();
    return answeredStreams.size();
  }

  @Override
  public boolean isBehind() {
    return !waitingCalls.isEmpty() && !service.isSaturated();
  }

  /** Lets the cache misses on the next calls and their ids overlap. */
  private void preloadIds(List<StreamCall> calls, int startIndex) {
    int endIndex = Math.min(startIndex + PRELOADED_CALLS, calls.size());
    for (int index = startIndex; index < endIndex; index++) {
      preloadedSum += calls.get(index).requestBytes + calls.get(index).getOperationCount();
    }
    for (int index = startIndex; index < endIndex; index++) {
      String id = calls.get(index).isTemplated() ? null : calls.get(index).getId();
      preloadedSum += id == null || id.isEmpty() ? 0 : id.charAt(id.length() - 1);
    }
  }

  private void addAnswer(StreamCall call) {
    answeredCalls.recordLatency(batchNanos - call.arrivalNanos);
    if (!call.stream.hasUnflushedAnswers()) {
      answeredStreams.add(call.stream);
    }
    call.stream.addAnswer(call);
  }

  /** Runs the waiting calls that the node has room for, and refuses the late and the abandoned. */
  private void startWaitingCalls() {
    long startNanos = System.nanoTime();
    for (StreamCall call; (call = waitingCalls.peek()) != null; waitingCalls.remove()) {
      boolean mustWait = service.isSaturated();
      long waitedNanos = startNanos - call.arrivalNanos;
      if (call.stream.isClosed()
          || waitedNanos > (mustWait ? MAX_SATURATED_WAIT_NANOS : MAX_WAIT_NANOS)) {
        call.stream.onDequeued(waitedNanos);
        call.complete(OVERLOADED);
      } else if (mustWait || System.nanoTime() - startNanos > MAX_SLICE_NANOS) {
        return;
      } else {
        call.stream.onDequeued(waitedNanos);
        call.setQueuedMs((int) TimeUnit.NANOSECONDS.toMillis(waitedNanos));
        start(call);
      }
    }
  }

  /** The caller then calls {@link #submitBatches}. */
  void start(StreamCall call) {
    RequestStream stream = call.stream;
    stream.session.getLargeRequests().start(call, stream.isTicked() ? tickedBatch : batch);
  }

  void submitBatches() {
    service.submitBatch(tickedBatch, /* skipsTick= */ true);
    service.submitBatch(batch, /* skipsTick= */ false);
  }
}
