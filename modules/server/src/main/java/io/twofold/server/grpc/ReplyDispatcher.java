package io.twofold.server.grpc;

import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.api.Batcher;
import io.twofold.model.Reply;
import java.util.ArrayList;
import java.util.List;

/** Takes replies from the node's event loops to the streams of one I/O thread, in batches. */
final class ReplyDispatcher implements Batcher.Sink<ReplyDispatcher.Answer> {
  /** {@code requestBytes} is what the request holds of the node's budget. */
  record Answer(RequestStream stream, long tag, long arrivalNanos, int requestBytes, Reply reply) {}

  final EventExecutor ioThread;
  private final Batcher<Answer> answers;
  private final List<RequestStream> answeredStreams = new ArrayList<>();
  private long batchStartNanos;

  ReplyDispatcher(EventExecutor ioThread) {
    this.ioThread = ioThread;
    answers = new Batcher<>(ioThread, this);
  }

  /** Thread-safe. */
  void add(Answer answer) {
    answers.add(answer);
  }

  @Override
  public void accept(Answer answer) {
    if (answeredStreams.isEmpty()) {
      batchStartNanos = System.nanoTime();
    }
    answers.recordLatency(batchStartNanos - answer.arrivalNanos);
    if (!answer.stream.hasUnflushedAnswers()) {
      answeredStreams.add(answer.stream);
    }
    answer.stream.addAnswer(answer);
  }

  @Override
  public void flush() {
    answeredStreams.forEach(RequestStream::flush);
    answeredStreams.clear();
  }
}
