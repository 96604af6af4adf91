package io.twofold.document.cold;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A node's reads of cold documents, with their own threads, queue and cache (R275). Every read ends
 * within a bounded time, even if its request hangs. Thread-safe.
 */
public final class ColdReader implements ColdSource {
  public static final int THREAD_COUNT = 32;
  public static final int TIMEOUT_MS = 2_000;

  private static final InternalLimit MAX_QUEUED_COUNT =
      new InternalLimit("queued_cold_request_count", 4_096, 8);
  private static final InternalLimit CACHE_BYTES =
      InternalLimit.ofPlan(
          "cold_cache_bytes", plan -> plan.getCapacityBytes(MemoryPool.DOCUMENT_BODIES), 32 << 10);

  /** The heap that a cached record needs beside its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** Extends {@link #TIMEOUT_MS} for a large range. */
  private static final int MIN_BYTES_PER_MS = 1_000;

  /** A restarted transaction, which has not waited for its read, still finds the failure. */
  private static final int FAILURE_RETENTION_MS = 250;

  private final EventLoop loop;
  private final Executor worker;
  private final ColdConnection connection;
  private final Counter requestCounter;
  private final Counter failureCounter;

  /** In the order of their last use. */
  private final SequencedMap<ColdPointer, ColdRead.Found> cache = new LinkedHashMap<>();

  /** The reads that are unfinished, or have just failed. */
  private final Map<ColdPointer, CompletableFuture<ColdRead>> recentReads = new HashMap<>();

  private final SequencedSet<RangeRequest> queue = new LinkedHashSet<>();
  private long cachedBytes;
  private int runningCount;

  /** While the store is considered down: a range whose request has timed out. */
  private @Nullable List<ColdPointer> probedRange;

  private static final class RangeRequest {
    final List<ColdPointer> range;
    boolean isCompleted;

    RangeRequest(List<ColdPointer> range) {
      this.range = range;
    }
  }

  /** {@code worker} has {@link #THREAD_COUNT} threads, and {@code loop} runs the timers. */
  public ColdReader(
      EventLoop loop, Executor worker, ColdConnection connection, MeterRegistry meters) {
    this.loop = loop;
    this.worker = worker;
    this.connection = connection;
    this.requestCounter = Counter.builder("twofold.cold.read.requests").register(meters);
    this.failureCounter = Counter.builder("twofold.cold.failed.reads").register(meters);
  }

  @Override
  public synchronized List<CompletableFuture<ColdRead>> readRecords(List<ColdPointer> pointers) {
    List<CompletableFuture<ColdRead>> results = new ArrayList<>();
    List<ColdPointer> missing = new ArrayList<>();
    for (ColdPointer pointer : pointers) {
      ColdRead.Found cached = cache.get(pointer);
      if (cached != null) {
        cache.putLast(pointer, cached);
        results.add(CompletableFuture.completedFuture(cached));
      } else {
        if (!recentReads.containsKey(pointer)) {
          missing.add(pointer);
        }
        results.add(recentReads.computeIfAbsent(pointer, _ -> new CompletableFuture<>()));
      }
    }
    SegmentReader.groupIntoRanges(missing).forEach(range -> submit(new RangeRequest(range)));
    return results;
  }

  private void submit(RangeRequest request) {
    if (probedRange != null) {
      fail(request, "the store has not answered since a request timed out");
    } else if (runningCount < THREAD_COUNT) {
      start(request);
    } else if (queue.size() >= loop.getLimit(MAX_QUEUED_COUNT)) {
      fail(request, queue.size() + " requests wait for the store");
    } else {
      queue.add(request);
      runLater(
          TIMEOUT_MS,
          () -> {
            if (queue.remove(request)) {
              fail(request, "its request waited " + TIMEOUT_MS + " ms behind others");
            }
          });
    }
  }

  private void start(RangeRequest request) {
    runningCount++;
    requestCounter.increment();
    int timeoutMs = TIMEOUT_MS + SegmentReader.measureRange(request.range) / MIN_BYTES_PER_MS;
    runLater(timeoutMs, () -> onTimeout(request, timeoutMs));
    worker.execute(() -> onAnswered(request, readRange(request.range)));
  }

  private List<ColdRead> readRange(List<ColdPointer> range) {
    try {
      return new SegmentReader(connection.getStore()).readRange(range);
    } catch (IOException e) {
      return SegmentReader.failRange(range, ObjectStore.describeException(e));
    } catch (RuntimeException e) {
      // No answer of the store may stop the node.
      return SegmentReader.failRange(range, e.toString());
    }
  }

  private synchronized void onAnswered(RangeRequest request, List<ColdRead> reads) {
    runningCount--;
    if (!request.isCompleted) {
      probedRange = null;
      complete(request, reads);
    }
    if (!queue.isEmpty()) {
      start(queue.removeFirst());
    }
  }

  private void onTimeout(RangeRequest request, int timeoutMs) {
    if (request.isCompleted) {
      return;
    }
    fail(request, "the store did not answer within " + timeoutMs + " ms");
    if (probedRange == null) {
      probedRange = List.of(request.range.getFirst());
      while (!queue.isEmpty()) {
        submit(queue.removeFirst());
      }
      probeUntilAnswered(probedRange);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each outage has its own list.
  private void probeUntilAnswered(List<ColdPointer> range) {
    if (probedRange == range) {
      if (runningCount < THREAD_COUNT) {
        start(new RangeRequest(range));
      }
      runLater(TIMEOUT_MS, () -> probeUntilAnswered(range));
    }
  }

  private void fail(RangeRequest request, String problem) {
    complete(request, SegmentReader.failRange(request.range, problem));
  }

  private void complete(RangeRequest request, List<ColdRead> reads) {
    request.isCompleted = true;
    for (int index = 0; index < reads.size(); index++) {
      ColdPointer pointer = request.range.get(index);
      CompletableFuture<ColdRead> result = recentReads.get(pointer);
      if (reads.get(index) instanceof ColdRead.Found found) {
        recentReads.remove(pointer);
        addToCache(pointer, found);
      } else if (result != null) {
        failureCounter.increment();
        runLater(FAILURE_RETENTION_MS, () -> recentReads.remove(pointer, result));
      }
      if (result != null) {
        result.complete(reads.get(index));
      }
    }
  }

  /** The newest record always stays, so a restarted transaction finds even a large one. */
  private void addToCache(ColdPointer pointer, ColdRead.Found found) {
    if (cache.putLast(pointer, found) == null) {
      cachedBytes += pointer.length() + ENTRY_OVERHEAD_BYTES;
    }
    while (cachedBytes > loop.getLimit(CACHE_BYTES) && cache.size() > 1) {
      cachedBytes -= cache.pollFirstEntry().getKey().length() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private void runLater(long delayMs, Runnable task) {
    loop.execute(() -> loop.schedule(delayMs, () -> runLocked(task)));
  }

  private synchronized void runLocked(Runnable task) {
    task.run();
  }
}
