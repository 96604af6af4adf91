package io.twofold.node.expiry;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.SweepCursor;
import io.twofold.rowstore.RowCutoff;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.topology.health.ExpiryProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The passes over one shard's part of a table or collection. Each page's expired records are one
 * transaction. If foreign keys make that fail, a {@link ReferenceSearch} chooses the rows, and
 * precedes the next page's transaction. If a record does, each gets a transaction of its own. After
 * any other failure the page is scanned again at half the size.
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

  /** A search that has run out of rows is repeated from this fraction of its candidates. */
  private static final int SEARCH_REDUCTION_FACTOR = 16;

  private static final long RESCAN_DELAY_MS = 20;
  private static final long RETRY_DELAY_MS = 200;
  private static final long FIRST_SCAN_TIMEOUT_MS = 1_000;
  private static final long MAX_SCAN_TIMEOUT_MS = 60_000;

  final int storeId;
  private final ShardSweeper shard;
  private final EventLoop loop;

  /** Starts when an operator last set or resumed the policy, and so may be ahead of the shard's. */
  private final ExpiryClock clock;

  /** The shard's write time when it learned of the policy, or 0 on a row shard. */
  private final long firstWriteTimeMs;

  private @Nullable StoreName store;
  private @Nullable ExpiryPolicy policy;
  private SweepCursor cursor;
  private long changeTimeMs;
  private long deletedCount;

  /** By how much R86 held back the last cutoff. */
  private long cutoffLagMs;

  private int pageSize;
  private int rescanCount;
  private boolean isBusy;

  /** Whether the last search kept a row, so that the next page's deletion would probably abort. */
  private boolean searchesFirst;

  private long answeredScanCount;

  /** What a shard stores of a sweep. */
  record Stored(
      int storeId,
      long firstWriteTimeMs,
      long changeTimeMs,
      long deletedCount,
      SweepCursor cursor) {
    static Stored decode(ByteReader reader) {
      return new Stored(
          reader.readVarintAsInt(),
          reader.readLong(),
          reader.readLong(),
          reader.readVarint(),
          SweepCursor.decode(reader));
    }

    Stored withoutCount() {
      return new Stored(storeId, firstWriteTimeMs, changeTimeMs, 0, cursor);
    }

    void encode(ByteWriter writer) {
      writer.writeVarint(storeId).writeLong(firstWriteTimeMs);
      cursor.encode(writer.writeLong(changeTimeMs).writeVarint(deletedCount));
    }
  }

  StoreSweep(ShardSweeper shard, Stored stored) {
    this.shard = shard;
    this.storeId = stored.storeId;
    this.firstWriteTimeMs = stored.firstWriteTimeMs;
    this.changeTimeMs = stored.changeTimeMs;
    this.deletedCount = stored.deletedCount;
    this.cursor = stored.cursor;
    this.loop = shard.store.loop();
    this.pageSize = loop.getLimit(PAGE_SIZE);
    this.clock = new ExpiryClock(loop, shard.service.medians);
    clock.setSlewedTimeMs(Math.max(changeTimeMs, cursor.getPassStartMs()));
  }

  Stored toStored() {
    return new Stored(storeId, firstWriteTimeMs, changeTimeMs, deletedCount, cursor);
  }

  void slewTime() {
    if (changeTimeMs != 0) {
      clock.slewTime();
    }
  }

  boolean isRunning(ExpiryPolicy current) {
    return current.equals(policy) && !current.isPaused();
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
    clock.setSlewedTimeMs(changeTimeMs);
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
    long delayMs =
        cursor.computeDelayMs(
            intervalMs, Math.max(shard.clock.getSlewedTimeMs(), clock.getSlewedTimeMs()));
    if (delayMs <= 0) {
      scanPage(source, current);
    } else if (delayMs < RETRY_DELAY_MS) {
      // Waiting for the shard's next tick would run the pages in bursts.
      continueAfter(delayMs, source);
    }
  }

  private long getEarliestTimeMs() {
    return Math.max(shard.clock.getEarliestTimeMs(), clock.getEarliestTimeMs());
  }

  private void scanPage(ExpirySource source, ExpiryPolicy current) {
    ClusterContext context = shard.service.context;
    Catalog catalog = context.catalog().get();
    long timeMs = getEarliestTimeMs();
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
          Runnable onCompleted = () -> completePage(source, pageCursor, page);
          if (searchesFirst) {
            deleteUnreferenced(source, query.catalog(), current, page.candidates(), onCompleted);
            return;
          }
          deleteRecords(
              page.candidates(),
              List.of(this),
              List.of(current),
              reply -> {
                if (reply.isCommitted()) {
                  onCompleted.run();
                } else if (isReferenceAtFault(reply, query)) {
                  deleteUnreferenced(
                      source, query.catalog(), current, page.candidates(), onCompleted);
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

  private static boolean isReferenceAtFault(Reply reply, ExpirySource.Query query) {
    return reply.status() == Status.ABORTED
        && query.store().isTable()
        && !query.catalog().getTable(query.store().name()).indexes().childTables().isEmpty();
  }

  /** Deletes those of {@code candidates} that only expired rows of their cycle reference. */
  private void deleteUnreferenced(
      ExpirySource source,
      Catalog catalog,
      ExpiryPolicy current,
      List<ExpirySource.Candidate> candidates,
      Runnable onCompleted) {
    Map<String, StoreSweep> sweeps = shard.mapRunningSweeps(catalog);
    if (!sweeps.containsValue(this)) {
      continueAfter(RETRY_DELAY_MS, source);
      return;
    }
    Map<String, RowCutoff> cutoffs = new TreeMap<>();
    List<ExpiryPolicy> policies = new ArrayList<>();
    sweeps.forEach(
        (table, sweep) -> {
          ExpiryPolicy running = requireNonNull(sweep.policy);
          policies.add(running);
          long cutoffMs = shard.computeCutoffMs(sweep.getEarliestTimeMs(), running.afterMs());
          cutoffs.put(table, new RowCutoff(catalog.getTable(table).schema(), running, cutoffMs));
        });
    BiConsumer<ReferenceSearch.Deletion, Reply> onDeleted =
        (deletion, reply) -> {
          if (reply.isCommitted() && !deletion.isTruncated()) {
            onCompleted.run();
          } else if (reply.isCommitted() || rescanCount++ < MAX_RESCAN_COUNT) {
            // The leader of another shard may have deleted some of the same cycles.
            continueAfter(RESCAN_DELAY_MS, source);
          } else {
            deleteSeparately(candidates, current, onCompleted);
          }
        };
    var _ =
        searchReferences(catalog, cutoffs, candidates)
            .whenComplete(
                (deletion, failure) ->
                    loop.execute(
                        () -> {
                          searchesFirst =
                              failure == null && deletion.rows().size() < candidates.size();
                          if (failure != null) {
                            deleteSeparately(candidates, current, onCompleted);
                          } else if (deletion.rows().isEmpty()) {
                            if (deletion.isUndecided()) {
                              cursor.markIncomplete();
                            }
                            onCompleted.run();
                          } else {
                            deleteRecords(
                                deletion.rows(),
                                List.copyOf(sweeps.values()),
                                policies,
                                reply -> onDeleted.accept(deletion, reply));
                          }
                        }));
  }

  private CompletableFuture<ReferenceSearch.Deletion> searchReferences(
      Catalog catalog, Map<String, RowCutoff> cutoffs, List<ExpirySource.Candidate> candidates) {
    return new ReferenceSearch(
            catalog,
            cutoffs,
            reads -> shard.service.readRecords(reads).whenCompleteAsync((_, _) -> {}, loop),
            loop.getLimit(ReferenceSearch.MAX_ROW_COUNT))
        .findDeletion(candidates)
        .thenCompose(
            deletion -> {
              if (!deletion.isTruncated() || !deletion.rows().isEmpty() || candidates.size() == 1) {
                return CompletableFuture.completedFuture(deletion);
              }
              int count = Math.ceilDiv(candidates.size(), SEARCH_REDUCTION_FACTOR);
              int start = loop.random().nextInt(candidates.size() - count + 1);
              return searchReferences(catalog, cutoffs, candidates.subList(start, start + count))
                  .thenApply(
                      part -> new ReferenceSearch.Deletion(part.rows(), true, part.isUndecided()));
            });
  }

  /** Leaves each record whose transaction fails to the next pass. */
  private void deleteSeparately(
      List<ExpirySource.Candidate> candidates, ExpiryPolicy current, Runnable onCompleted) {
    Countdown.runAll(
        candidates,
        (candidate, onReplied) ->
            deleteRecords(
                List.of(candidate), List.of(this), List.of(current), _ -> onReplied.run()),
        onCompleted);
  }

  private void deleteRecords(
      List<ExpirySource.Candidate> candidates,
      List<StoreSweep> sweeps,
      List<ExpiryPolicy> policies,
      Consumer<Reply> onReply) {
    String id =
        String.format(
            Locale.ROOT,
            "%s%s/%016x@%013d",
            ExpiryPolicy.ID_PREFIX,
            shard.store.shard(),
            loop.random().nextLong(),
            shard.clock.getWriteTimeMs());
    var _ =
        shard
            .service
            .deleteRecords(id, candidates, policies)
            .thenAccept(
                reply ->
                    loop.execute(
                        () -> {
                          if (reply.isCommitted()) {
                            sweeps.forEach(sweep -> sweep.countDeletions(candidates));
                          }
                          onReply.accept(reply);
                        }));
  }

  private void countDeletions(List<ExpirySource.Candidate> candidates) {
    String name = requireNonNull(store).name();
    deletedCount +=
        candidates.stream()
            .filter(
                candidate ->
                    !(candidate.deletion() instanceof Operation.RowDelete row)
                        || row.table().equals(name))
            .count();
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
