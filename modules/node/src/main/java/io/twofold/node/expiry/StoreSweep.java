package io.twofold.node.expiry;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.SweepCursor;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.topology.health.ExpiryProgress;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The passes over one shard's part of a table or collection. Each page's expired records are one
 * transaction. If a record makes that fail, each gets a transaction of its own. After any other
 * failure the page is scanned again at half the size.
 */
final class StoreSweep {
  private static final InternalLimit PAGE_SIZE =
      new InternalLimit("expiry_page_record_count", 256, 2);

  /** Of {@link ExpiryPolicy#getMaxDelayMs}. Two passes fit, so a record may be skipped once. */
  private static final InternalLimit PASS_INTERVAL_PERCENT =
      new InternalLimit("expiry_pass_interval_percent", 40, 1);

  /** Lets a busy loop do other work between the pages of a pass that is behind its schedule. */
  private static final long MIN_PAGE_DELAY_MS = 1;

  /**
   * A page with locked records is scanned again, since frequent readers could hide them for ever.
   */
  private static final int MAX_RESCAN_COUNT = 10;

  private static final long RESCAN_DELAY_MS = 20;
  private static final long RETRY_DELAY_MS = 200;
  private static final long FIRST_SCAN_TIMEOUT_MS = 1_000;
  private static final long MAX_SCAN_TIMEOUT_MS = 60_000;

  final int storeId;
  private final ShardSweeper shard;
  private final EventLoop loop;

  /** The shard's write time when it learned of the policy, or 0 on a row shard. */
  private final long firstWriteTimeMs;

  private @Nullable StoreName store;
  private @Nullable ExpiryPolicy policy;
  private SweepCursor cursor = new SweepCursor();
  private long changeTimeMs;
  private long deletedCount;

  /** By how much R86 held back the last cutoff. */
  private long cutoffLagMs;

  private int pageSize;
  private int rescanCount;
  private boolean isBusy;
  private long answeredScanCount;

  StoreSweep(ShardSweeper shard, int storeId, long firstWriteTimeMs) {
    this.firstWriteTimeMs = firstWriteTimeMs;
    this.shard = shard;
    this.storeId = storeId;
    this.loop = shard.store.loop();
    this.pageSize = loop.getLimit(PAGE_SIZE);
  }

  static StoreSweep decode(ShardSweeper shard, ByteReader reader) {
    StoreSweep sweep = new StoreSweep(shard, reader.readVarintAsInt(), reader.readLong());
    sweep.changeTimeMs = reader.readLong();
    sweep.deletedCount = reader.readVarint();
    sweep.cursor = SweepCursor.decode(reader);
    return sweep;
  }

  void encode(ByteWriter writer) {
    writer.writeVarint(storeId).writeLong(firstWriteTimeMs);
    cursor.encode(writer.writeLong(changeTimeMs).writeVarint(deletedCount));
  }

  boolean hasPolicy() {
    return policy != null;
  }

  /** Returns true, and starts a new pass, if an operator has set or resumed the policy. */
  boolean setPolicy(StoreName newStore, ExpiryPolicy newPolicy) {
    store = newStore;
    policy = newPolicy;
    if (newPolicy.changeTimeMs() == changeTimeMs) {
      return false;
    }
    changeTimeMs = newPolicy.changeTimeMs();
    cursor = new SweepCursor();
    return true;
  }

  ExpiryProgress getProgress() {
    return new ExpiryProgress(
        storeId, 1, cursor.getScannedCount(), deletedCount, getSweptUntilMs());
  }

  private long getSweptUntilMs() {
    return Math.max(0, cursor.getCompletedPassStartMs() - cutoffLagMs);
  }

  long getOverdueMs() {
    if (policy == null || policy.isPaused()) {
      return 0;
    }
    long sweptUntilMs = Math.max(changeTimeMs, cursor.getCompletedPassStartMs()) - cutoffLagMs;
    return Math.max(0, shard.clock.getWriteTimeMs() - sweptUntilMs - policy.getMaxDelayMs());
  }

  void continueIfDue(ExpirySource source) {
    ExpiryPolicy current = policy;
    if (isBusy || current == null || current.isPaused()) {
      return;
    }
    long intervalMs = current.getMaxDelayMs() * loop.getLimit(PASS_INTERVAL_PERCENT) / 100;
    long delayMs = cursor.computeDelayMs(intervalMs, shard.clock.getSlewedTimeMs());
    if (delayMs <= 0) {
      scanPage(source, current);
    } else if (delayMs < RETRY_DELAY_MS) {
      // Waiting for the shard's next tick would run the pages in bursts.
      continueAfter(delayMs, source);
    }
  }

  private void scanPage(ExpirySource source, ExpiryPolicy current) {
    ClusterContext context = shard.service.context;
    Catalog catalog = context.catalog().get();
    long timeMs = shard.clock.getEarliestTimeMs();
    if (timeMs <= 0 || !catalog.expiryPolicies().contains(current)) {
      return;
    }
    isBusy = true;
    long cutoffMs = shard.computeCutoffMs(timeMs, current.afterMs());
    cutoffLagMs = timeMs - current.afterMs() - cutoffMs;
    // A change of the policy replaces the field while the page is in progress.
    SweepCursor pageCursor = cursor;
    ExpirySource.Query query =
        new ExpirySource.Query(
            catalog,
            catalog.getShardMap(context.foundingMap()),
            requireNonNull(store),
            current.withStartTimeMs(Math.max(current.startTimeMs(), firstWriteTimeMs)),
            cutoffMs,
            pageCursor.beginPage(timeMs),
            pageSize);
    scanUntilAnswered(
        source,
        query,
        FIRST_SCAN_TIMEOUT_MS,
        page -> {
          if (page.candidates().isEmpty()) {
            completePage(source, pageCursor, page);
            return;
          }
          deleteRecords(
              page.candidates(),
              current,
              reply -> {
                Runnable onCompleted = () -> completePage(source, pageCursor, page);
                if (reply.isCommitted()) {
                  onCompleted.run();
                } else if (isRecordAtFault(reply)) {
                  deleteSeparately(page.candidates(), current, onCompleted);
                } else {
                  pageSize = Math.max(1, page.scannedCount() / 2);
                  continueAfter(RETRY_DELAY_MS, source);
                }
              });
        });
  }

  /** Repeats a scan after each timeout, and passes on the first page that any copy returns. */
  private void scanUntilAnswered(
      ExpirySource source,
      ExpirySource.Query query,
      long timeoutMs,
      Consumer<ExpirySource.Page> onPage) {
    long scanNumber = answeredScanCount;
    long maxTimeoutMs = Math.min(MAX_SCAN_TIMEOUT_MS, query.policy().getMaxDelayMs() / 4);
    Cancellable timeout =
        loop.schedule(
            timeoutMs,
            () -> {
              if (scanNumber == answeredScanCount) {
                scanUntilAnswered(source, query, Math.min(2 * timeoutMs, maxTimeoutMs), onPage);
              }
            });
    source.scanExpired(
        query,
        page -> {
          timeout.cancel();
          if (scanNumber == answeredScanCount) {
            answeredScanCount++;
            onPage.accept(page);
          }
        });
  }

  private static boolean isRecordAtFault(Reply reply) {
    return reply.status() == Status.ABORTED
        || reply.status() == Status.INVALID
        || requireNonNull(reply.error()).code() == ErrorCode.LOCK_TIMEOUT;
  }

  /** Leaves each record whose transaction fails to the next pass. */
  private void deleteSeparately(
      List<ExpirySource.Candidate> candidates, ExpiryPolicy current, Runnable onCompleted) {
    Countdown.runAll(
        candidates,
        (candidate, onReplied) -> deleteRecords(List.of(candidate), current, _ -> onReplied.run()),
        onCompleted);
  }

  private void deleteRecords(
      List<ExpirySource.Candidate> candidates, ExpiryPolicy current, Consumer<Reply> onReply) {
    String id =
        String.format(
            Locale.ROOT,
            "%s%s/%016x@%013d",
            ExpiryService.ID_PREFIX,
            shard.store.shard(),
            loop.random().nextLong(),
            shard.clock.getWriteTimeMs());
    var _ =
        shard
            .service
            .deleteRecords(id, candidates, current)
            .thenAccept(
                reply ->
                    loop.execute(
                        () -> {
                          deletedCount += reply.isCommitted() ? candidates.size() : 0;
                          onReply.accept(reply);
                        }));
  }

  private void completePage(ExpirySource source, SweepCursor pageCursor, ExpirySource.Page page) {
    shard.service.scannedCounter.increment(page.scannedCount());
    if (page.lockedCount() > 0 && rescanCount++ < MAX_RESCAN_COUNT) {
      continueAfter(RESCAN_DELAY_MS, source);
      return;
    }
    rescanCount = 0;
    pageCursor.completePage(page.scannedCount(), page.nextKey());
    pageSize = Math.min(2 * pageSize, loop.getLimit(PAGE_SIZE));
    continueAfter(MIN_PAGE_DELAY_MS, source);
  }

  private void continueAfter(long delayMs, ExpirySource source) {
    isBusy = true;
    loop.schedule(
        delayMs,
        () -> {
          isBusy = false;
          continueIfDue(source);
        });
  }
}
