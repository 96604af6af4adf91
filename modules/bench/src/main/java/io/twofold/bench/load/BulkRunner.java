package io.twofold.bench.load;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs the untimed work around a measurement, such as loading and auditing, in parallel. */
public final class BulkRunner {
  private static final int THREAD_COUNT =
      Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 48);
  private static final long TIMEOUT_NANOS = 120_000_000_000L;

  private BulkRunner() {}

  /** Processes the indexes from {@code start} (inclusive) to {@code end} (exclusive). */
  public interface RangeTask {
    void run(int start, int end);
  }

  /** Splits the indexes below {@code count} into ranges, and rethrows the first task's failure. */
  public static void forEachRange(int count, int rangeLength, RangeTask task) {
    AtomicLong nextStart = new AtomicLong();
    Runnable worker =
        () -> {
          try {
            for (long start; (start = nextStart.getAndAdd(rangeLength)) < count; ) {
              task.run((int) start, (int) Math.min(count, start + rangeLength));
            }
          } finally {
            nextStart.set(count);
          }
        };
    CompletableFuture<?>[] workers = new CompletableFuture<?>[THREAD_COUNT];
    Arrays.setAll(
        workers,
        i -> CompletableFuture.runAsync(worker, Thread.ofPlatform().name("bulk-" + i)::start));
    try {
      CompletableFuture.allOf(workers).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Resends a request until its status is neither RETRY nor UNKNOWN, or throws after 120 s. */
  public static Reply submitUntilFinal(TransactionService service, Request request) {
    long startNanos = System.nanoTime();
    while (true) {
      Reply reply = service.submit(request).join();
      if (reply.status() != Status.RETRY && reply.status() != Status.UNKNOWN) {
        return reply;
      }
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
      }
      LockSupport.parkNanos(50_000_000);
    }
  }

  /** Resolves {@code ids} concurrently, and returns their outcomes in the same order. */
  public static List<Reply> resolveAll(TransactionService service, List<String> ids) {
    List<CompletableFuture<Reply>> replies =
        ids.stream().map(id -> service.submit(new Request.Resolve(id))).toList();
    List<Reply> outcomes = new ArrayList<>();
    for (int i = 0; i < replies.size(); i++) {
      Reply reply = replies.get(i).join();
      boolean isDecided = reply.isCommitted() || reply.status() == Status.ABORTED;
      outcomes.add(isDecided ? reply : submitUntilFinal(service, new Request.Resolve(ids.get(i))));
    }
    return outcomes;
  }

  /** Commits a transaction and returns its results, or throws {@link TwofoldException}. */
  public static List<Result> commit(
      TransactionService service, @Nullable String id, List<Operation> operations) {
    Reply reply = submitUntilFinal(service, new Request.OneShot(id, operations));
    if (!reply.isCommitted()) {
      throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
    }
    return reply.results();
  }
}
