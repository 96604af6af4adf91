package io.twofold.bench.maintenance;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.BulkRunner;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Enables the change feed, follows it on a thread, and counts its check-ins. */
final class FeedCounter {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A commit reaches the feed within this time of its reply, on a settled cluster. */
  private static final long QUIET_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TransactionService service;
  private final Ledger ledger;
  private final CompletableFuture<Long> checkInCount;
  private volatile boolean isFinishing;

  FeedCounter(TransactionService service, Ledger ledger) {
    this.service = service;
    this.ledger = ledger;
    String cursor = readPage(new Request.EnableFeed(null)).cursor();
    checkInCount =
        CompletableFuture.supplyAsync(
            () -> followFeed(cursor), Thread.ofPlatform().daemon()::start);
  }

  /** Reads to the end of the feed, after the last check-in has been answered. */
  long finishCount() {
    isFinishing = true;
    return checkInCount.join();
  }

  private long followFeed(String firstCursor) {
    String cursor = firstCursor;
    String position = "";
    long count = 0;
    long lastCheckInNanos = System.nanoTime();
    while (!isFinishing || System.nanoTime() - lastCheckInNanos < QUIET_PERIOD_NANOS) {
      Result.Feed page = readPage(new Request.ReadFeed(cursor, Limits.MAX_FEED_PAGE_TRANSACTIONS));
      long previousCount = count;
      for (FeedTransaction entry : page.transactions()) {
        if (entry.position().compareTo(position) <= 0) {
          ledger.addViolation("the feed has " + entry.position() + " after " + position);
        }
        position = entry.position();
        count += entry.operations().stream().anyMatch(Operation.RowAdd.class::isInstance) ? 1 : 0;
      }
      cursor = page.cursor();
      if (count > previousCount || !isFinishing) {
        lastCheckInNanos = System.nanoTime();
      }
      if (page.transactions().isEmpty()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
    return count;
  }

  private Result.Feed readPage(Request request) {
    Reply reply = BulkRunner.submitUntilFinal(service, request);
    return requireNonNull(reply.findFeedPage(), () -> "the feed answered " + reply);
  }
}
