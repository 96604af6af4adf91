package io.twofold.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.api.Batcher;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Schedules the requests and replies of one I/O thread's streams.
 *
 * <p>While the node is saturated, new transactions wait here undecoded. A backlog then adds little
 * to a collector pause, and refusing a request costs a fraction of running it.
 */
final class StreamScheduler implements Batcher.Sink<StreamCall> {
  /** Covers a collector pause, and fits in the time that clients allow beyond a timeout. */
  private static final long MAX_WAIT_NANOS = 150_000_000;

  private static final Reply OVERLOADED =
      Reply.ofError(
          null,
          Status.RETRY,
          new TransactionError(
              ErrorCode.OVERLOADED,
              "the node is saturated, and the request did not start within 150 ms"));

  private record WaitingCall(StreamCall call, byte[] batch, int offset, int length) {}

  final EventExecutor ioThread;
  private final BooleanSupplier isSaturated;
  private final Batcher<StreamCall> answeredCalls;
  private final Queue<WaitingCall> waitingCalls = new ArrayDeque<>();

  StreamScheduler(EventExecutor ioThread, BooleanSupplier isSaturated) {
    this.ioThread = ioThread;
    this.isSaturated = isSaturated;
    answeredCalls = new Batcher<>(ioThread, this);
  }

  /** Runs a new transaction now, or in its turn. The node's budget bounds those that wait. */
  void startTransaction(StreamCall call, byte[] batch, int offset, int length) {
    if (waitingCalls.isEmpty() && !isSaturated.getAsBoolean()) {
      call.stream.run(call, batch, offset, length);
    } else {
      waitingCalls.add(new WaitingCall(call, batch, offset, length));
    }
  }

  /** Runs the waiting calls that the node has room for, and refuses the late and the abandoned. */
  void startWaitingCalls() {
    long nowNanos = System.nanoTime();
    for (WaitingCall waiting; (waiting = waitingCalls.peek()) != null; waitingCalls.remove()) {
      StreamCall call = waiting.call;
      if (call.stream.isClosed() || nowNanos - call.arrivalNanos > MAX_WAIT_NANOS) {
        answer(call, OVERLOADED);
      } else if (isSaturated.getAsBoolean()) {
        return;
      } else {
        call.stream.run(call, waiting.batch, waiting.offset, waiting.length);
      }
    }
  }

  /** Thread-safe. */
  void answer(StreamCall call, Reply reply) {
    call.reply = reply;
    answeredCalls.add(call);
  }

  @Override
  public int accept(List<StreamCall> calls) {
    long nowNanos = System.nanoTime();
    List<RequestStream> answeredStreams = new ArrayList<>();
    for (StreamCall call : calls) {
      answeredCalls.recordLatency(nowNanos - call.arrivalNanos);
      if (!call.stream.hasUnflushedAnswers()) {
        answeredStreams.add(call.stream);
      }
      call.stream.addAnswer(call, requireNonNull(call.reply));
    }
    answeredStreams.forEach(RequestStream::flush);
    startWaitingCalls();
    return answeredStreams.size();
  }
}
