package io.twofold.bench.interfaces;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Combines the one-shot transactions of concurrent callers into a few HTTP batch requests. */
final class HttpBatchCaller implements Caller {
  private static final int MAX_CONCURRENT_BATCHES = 4;
  private static final int MAX_BATCH_SIZE = 100;

  private final HttpCaller http;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_BATCHES);
  private final Queue<Pending> queue = new ConcurrentLinkedQueue<>();

  private record Pending(Request request, CompletableFuture<Reply> reply) {}

  HttpBatchCaller(HttpCaller http) {
    this.http = http;
  }

  @Override
  public Reply call(Request request) {
    if (!(request instanceof Request.OneShot || request instanceof Request.ReadSnapshot)) {
      return http.call(request);
    }
    Pending pending = new Pending(request, new CompletableFuture<>());
    queue.add(pending);
    startBatchIfPossible();
    Reply reply = pending.reply.join();
    // The results of a batch have a limit, beyond which the API asks for a separate call.
    TransactionError error = reply.error();
    return error != null && error.code() == ErrorCode.TOO_LARGE ? http.call(request) : reply;
  }

  private void startBatchIfPossible() {
    if (!queue.isEmpty() && permits.tryAcquire()) {
      Thread.startVirtualThread(this::sendBatch);
    }
  }

  private void sendBatch() {
    List<Pending> batch = new ArrayList<>();
    for (Pending next; batch.size() < MAX_BATCH_SIZE && (next = queue.poll()) != null; ) {
      batch.add(next);
    }
    try {
      if (!batch.isEmpty()) {
        Iterator<Reply> replies =
            http.callBatch(batch.stream().map(Pending::request).toList()).iterator();
        batch.forEach(pending -> pending.reply.complete(replies.next()));
      }
    } catch (RuntimeException e) {
      batch.forEach(pending -> pending.reply.completeExceptionally(e));
    } finally {
      permits.release();
      startBatchIfPossible();
    }
  }
}
