package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.bson.BsonArray;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the latest-state reads of a node's shards, since an aggregation costs the server as much
 * as 20 keys in it. An aggregation starts after all of its requests. A collection has one at a
 * time, and more only while so many keys wait that one server thread would delay them. Thread-safe.
 */
final class SharedReads {
  /** The callers hold a reply without a permit (R31), so a larger one is discarded. */
  static final int MAX_REPLY_BYTES = 1 << 20;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The server reads about this many keys in {@link #MIN_INTERVAL_NANOS}. */
  private static final int KEYS_PER_SENDER = 100;

  private static final int MAX_SENDER_COUNT = 4;

  /** Reads the records with some ids, and the fences with others. Null if they are too large. */
  interface Fetcher extends BiFunction<BsonArray, BsonArray, @Nullable FetchedRecords> {}

  private record Request(
      BsonArray ids,
      BsonValue fenceId,
      long expectedBytes,
      Fetcher fetcher,
      CompletableFuture<@Nullable FetchedRecords> result) {}

  private static final class RequestQueue {
    final Deque<Request> requests = new ArrayDeque<>();
    int keyCount;
    int senderCount;
  }

  private final Executor executor;

  /** Has an entry for each collection whose requests a thread is sending. */
  private final Map<ManagedCollection, RequestQueue> queues = new HashMap<>();

  SharedReads(Executor executor) {
    this.executor = executor;
  }

  /** Returns a superset of the requested records, or null if the caller must read them alone. */
  @Nullable FetchedRecords fetch(
      ManagedCollection collection,
      BsonArray ids,
      BsonValue fenceId,
      long expectedBytes,
      Fetcher fetcher) {
    Request request = new Request(ids, fenceId, expectedBytes, fetcher, new CompletableFuture<>());
    synchronized (this) {
      RequestQueue queue = queues.computeIfAbsent(collection, _ -> new RequestQueue());
      if (queue.senderCount < MAX_SENDER_COUNT
          && queue.keyCount >= queue.senderCount * KEYS_PER_SENDER) {
        executor.execute(() -> sendRequests(collection));
        queue.senderCount++;
      }
      queue.requests.add(request);
      queue.keyCount += ids.size();
    }
    try {
      return request.result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void sendRequests(ManagedCollection collection) {
    for (List<Request> batch = takeBatch(collection);
        !batch.isEmpty();
        batch = takeBatch(collection)) {
      long startNanos = System.nanoTime();
      sendBatch(batch);
      if (batch.size() > 1) {
        LockSupport.parkNanos(startNanos + MIN_INTERVAL_NANOS - System.nanoTime());
      }
    }
  }

  private static void sendBatch(List<Request> batch) {
    BsonArray ids = new BsonArray();
    BsonArray fenceIds = new BsonArray();
    for (Request request : batch) {
      ids.addAll(request.ids);
      fenceIds.add(request.fenceId);
    }
    // The future also passes on an Error, so that no caller waits for ever.
    var _ =
        CompletableFuture.<@Nullable FetchedRecords>supplyAsync(
                () -> batch.getFirst().fetcher.apply(ids, fenceIds), Runnable::run)
            .whenComplete(
                (records, failure) -> {
                  for (Request request : batch) {
                    if (failure == null) {
                      request.result.complete(records);
                    } else {
                      request.result.completeExceptionally(failure);
                    }
                  }
                });
  }

  private synchronized List<Request> takeBatch(ManagedCollection collection) {
    RequestQueue queue = requireNonNull(queues.get(collection));
    List<Request> batch = new ArrayList<>();
    long byteCount = 0;
    while (!queue.requests.isEmpty() && byteCount < MAX_REPLY_BYTES / 2) {
      Request request = queue.requests.removeFirst();
      byteCount += request.expectedBytes;
      queue.keyCount -= request.ids.size();
      batch.add(request);
    }
    if (batch.isEmpty() && --queue.senderCount == 0) {
      queues.remove(collection);
    }
    return batch;
  }
}
