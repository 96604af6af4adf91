package io.twofold.bench.neighbor;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Outcome;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Enables the change feed, and measures how far one reader lags behind the commits. */
public final class FeedConsumer implements Neighbor {
  private static final int POLL_INTERVAL_MS = 10;

  private final LatencyStatistics lags = new LatencyStatistics();
  private CompletableFuture<?> reader = new CompletableFuture<>();
  private boolean wasEnabled;
  private volatile long windowStartMs = Long.MAX_VALUE;
  private volatile long windowEndMs = Long.MAX_VALUE;

  @Override
  public void load(NeighborRun run) {
    wasEnabled = run.benchmark.getTarget().cluster().getCatalog().join().hasFeed();
    run.callOrThrow(new Request.EnableFeed(null));
    Reply snapshot = run.callOrThrow(new Request.OpenSnapshot(0));
    run.callOrThrow(new Request.CloseSnapshot(requireNonNull(snapshot.handle())));
    Result.Feed start = requireNonNull(snapshot.findFeedPage());
    reader = CompletableFuture.runAsync(() -> readFeed(run, start), NeighborRun.THREADS);
  }

  @Override
  public Map<String, Object> measure(NeighborRun run) {
    windowStartMs = System.currentTimeMillis();
    windowEndMs =
        windowStartMs + TimeUnit.SECONDS.toMillis(run.benchmark.getOptions().durationSeconds());
    try {
      reader.join();
    } finally {
      if (!wasEnabled) {
        run.callOrThrow(
            new Request.DisableFeed(run.benchmark.getTarget().cluster().issueChangeToken().join()));
      }
    }
    return lags.summarize();
  }

  private void readFeed(NeighborRun run, Result.Feed start) {
    Result.Feed page = start;
    String position = "";
    while (System.currentTimeMillis() < windowEndMs) {
      Request read = new Request.ReadFeed(page.cursor(), Limits.MAX_FEED_PAGE_TRANSACTIONS);
      page = requireNonNull(run.callOrThrow(read).findFeedPage());
      long nowMs = System.currentTimeMillis();
      for (FeedTransaction transaction : page.transactions()) {
        run.check(transaction.position().compareTo(position) > 0, "feed positions do not ascend");
        position = transaction.position();
        long commitTimeMs = transaction.commitTime().toEpochMilli();
        if (commitTimeMs >= windowStartMs) {
          lags.record(
              Outcome.COMMITTED, TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMs - commitTimeMs)));
        }
      }
      if (page.transactions().isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
      }
    }
  }
}
