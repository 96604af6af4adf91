package io.twofold.checker.workload;

import io.twofold.checker.History;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ImportStep;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionIds;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent clients that run random transactions over both stores and record a {@link History}.
 *
 * {@snippet :
 * // Apply Workload.SCHEMA to an empty cluster first.
 * Workload workload = new Workload(service, scheduler, seed, WorkloadOptions.DEFAULTS);
 * workload.start();
 * // Inject faults, then heal the cluster.
 * History history = workload.finish().get();
 * List<Violation> violations = HistoryChecker.check(history);
 * }
 */
public final class Workload {
  /** The tables and collections that must exist, and be empty, before the start. */
  public static final List<SchemaChange> SCHEMA =
      List.of(
          new SchemaChange.CreateTable(RowRegister.SCHEMA),
          RowRegister.GROUP_INDEX,
          RowRegister.SLOT_INDEX,
          new SchemaChange.CreateTable(Counters.SCHEMA),
          ConstrainedRows.createTable(ConstrainedRows.OWNERS),
          ConstrainedRows.createTable(ConstrainedRows.ITEMS),
          new SchemaChange.CreateCollection(ConstrainedDocuments.BADGES),
          new SchemaChange.CreateCollection(DocumentRegister.COLLECTION),
          new SchemaChange.CreateCollection(Lists.COLLECTION));

  /** A table and a collection that others may change freely, and that the feed's check covers. */
  public static final String CHANGING_NAME = "checker_changing";

  private static final int SNAPSHOT_CLIENT_COUNT = 2;
  private static final int FINAL_READ_BATCH_SIZE = 50;
  private static final int FINAL_READ_TIMEOUT_MS = 3_000;
  private static final int INDEX_POLL_INTERVAL_MS = 50;
  private static final int SLOW_TRANSACTION_MS = 100;
  private static final int MAX_OPEN_TRANSACTIONS_PER_CLIENT = 4;

  private final Scheduler scheduler;
  private final WorkloadOptions options;
  private final Session session;
  private final Counters counters;
  private final ActionGenerator generator;
  private int openTransactionCount;
  private @Nullable FeedClient feedClient;

  public Workload(
      TransactionService service, Scheduler scheduler, long seed, WorkloadOptions options) {
    SplittableRandom random = new SplittableRandom(seed);
    this.scheduler = scheduler;
    this.options = options;
    this.session =
        new Session(
            service,
            scheduler,
            random.split(),
            options.requestTimeoutMs(),
            options.resultExpiryCheck());
    this.counters = new Counters(session);
    this.generator = new ActionGenerator(random.split(), options, counters);
  }

  /** Returns a schema change that may be applied while the workload runs. */
  public static SchemaChange drawColumnAddition(RandomGenerator random) {
    return new SchemaChange.AddColumn(
        random.nextBoolean() ? Counters.TABLE : RowRegister.TABLE,
        Column.of("added_" + random.nextInt(4), ColumnType.INT64).withDefault(Value.of(1)));
  }

  /** Checks the feed too, from a cursor that precedes {@link #start}. */
  public void followFeed(String cursor, Supplier<CompletableFuture<Catalog>> catalogFetcher) {
    scheduler.schedule(0, () -> feedClient = new FeedClient(session, cursor, catalogFetcher));
  }

  /**
   * Imports and checks imports until the end, in a cluster that has had no import.
   *
   * @param storedCommit the outcome that each imported id gets
   */
  public ImportObserver startImports(
      Function<ImportStep, CompletableFuture<ImportStep.Response>> stepRunner,
      byte[] storedCommit) {
    ImportObserver observer = new ImportObserver(session);
    scheduler.schedule(0, observer::scheduleRead);
    scheduler.schedule(
        0, new ImportClient(session, observer, stepRunner, storedCommit)::startRound);
    return observer;
  }

  /**
   * Adds, reads and drops an index until the end.
   *
   * @param changeSender sends a change, which may fail
   * @param maxLifetimeMs bounds the time from an addition to its drop
   */
  public void startIndexChanges(Consumer<SchemaChange> changeSender, int maxLifetimeMs) {
    scheduler.schedule(
        0, IndexClient.ofRows(session, generator, changeSender, maxLifetimeMs)::start);
  }

  /**
   * Adds unique indexes and a foreign key, and races for their values until the end.
   *
   * @param changeSender sends a change, whose future may fail or never complete
   */
  public void startConstraints(Function<SchemaChange, CompletableFuture<?>> changeSender) {
    scheduler.schedule(0, new ConstraintClient(session, changeSender)::start);
  }

  /**
   * Adds two indexes of documents, which all clients then use, and is {@link #startIndexChanges}
   * for a third. Until the cluster version has such indexes, the additions fail and are repeated.
   */
  public void startDocumentIndexes(
      Function<SchemaChange, CompletableFuture<?>> changeSender, int maxLifetimeMs) {
    Consumer<SchemaChange> sendAndForget =
        change -> {
          var _ = changeSender.apply(change);
        };
    scheduler.schedule(
        0,
        () -> {
          IndexClient client =
              IndexClient.ofDocuments(session, generator, sendAndForget, maxLifetimeMs);
          client.startChanges();
          // A node of the previous release refuses a lookup as MALFORMED.
          addDocumentIndexes(changeSender, maxLifetimeMs, client::startReads);
        });
  }

  private void addDocumentIndexes(
      Function<SchemaChange, CompletableFuture<?>> changeSender, int timeoutMs, Runnable onAdded) {
    CompletableFuture<?> additions =
        CompletableFuture.allOf(
            changeSender.apply(DocumentRegister.GROUP_INDEX),
            changeSender.apply(DocumentRegister.VALUE_INDEX));
    pollDocumentIndexes(
        additions, timeoutMs, onAdded, () -> addDocumentIndexes(changeSender, timeoutMs, onAdded));
  }

  private void pollDocumentIndexes(
      CompletableFuture<?> additions, int remainingMs, Runnable onAdded, Runnable retry) {
    if (session.isStopping()) {
      return;
    }
    if (additions.state() == Future.State.SUCCESS) {
      generator.enableDocumentIndexes();
      onAdded.run();
      session.replyCounts().merge("COMMITTED.document_indexes_added", 1L, Long::sum);
    } else if (remainingMs <= 0) {
      retry.run();
    } else {
      session.schedule(
          INDEX_POLL_INTERVAL_MS,
          () ->
              pollDocumentIndexes(additions, remainingMs - INDEX_POLL_INTERVAL_MS, onAdded, retry));
    }
  }

  /** Starts the clients. May be called from any thread. */
  public void start() {
    scheduler.schedule(
        0,
        () -> {
          counters.createRows(options.keyCount());
          for (int i = 0; i < SNAPSHOT_CLIENT_COUNT; i++) {
            new SnapshotClient(session, generator::drawSnapshotReads, "COMMITTED.on_snapshot")
                .scheduleOpen();
          }
          for (int i = 0; i < options.clientCount(); i++) {
            scheduleTransaction();
          }
        });
  }

  /**
   * Stops the clients, drives every open id to its outcome and reads all data. The future completes
   * only once the cluster is available. May be called from any thread.
   */
  public CompletableFuture<History> finish() {
    scheduler.schedule(
        0,
        () -> {
          session.stop();
          session.runWhenIdle(this::readEverything);
        });
    return session.completion();
  }

  /** Combines {@link #startFinishTimeout} and {@link #finish()}. */
  public CompletableFuture<History> finishWithin(long timeoutSeconds) {
    startFinishTimeout(timeoutSeconds);
    return finish();
  }

  /**
   * Fails the result of {@link #finish()} with a {@link TimeoutException} after {@code
   * timeoutSeconds}. Seconds in which the replay of the feed advances do not count, because the
   * feed's length depends on the cluster's other clients.
   */
  public void startFinishTimeout(long timeoutSeconds) {
    scheduler.schedule(0, () -> countDownTimeout(timeoutSeconds));
  }

  /** Returns the transactions without a final reply. Call it on the scheduler's thread. */
  public int getOpenTransactionCount() {
    return openTransactionCount;
  }

  /** Counts replies by status and error code. Call it on the scheduler's thread or at the end. */
  public Map<String, Long> getReplyCounts() {
    return Collections.unmodifiableMap(session.replyCounts());
  }

  static boolean isTimedId(@Nullable String id) {
    return id != null && id.contains("@");
  }

  private void countDownTimeout(long remainingSeconds) {
    if (remainingSeconds == 0) {
      session
          .completion()
          .completeExceptionally(
              new TimeoutException("timed out waiting until every key can be locked and read"));
    } else if (!session.completion().isDone()) {
      long replayedCount = getReplayedCount();
      scheduler.schedule(
          1_000,
          () -> countDownTimeout(remainingSeconds - (getReplayedCount() > replayedCount ? 0 : 1)));
    }
  }

  private long getReplayedCount() {
    return feedClient == null ? 0 : feedClient.getReplayedCount();
  }

  private void scheduleTransaction() {
    session.schedule(session.drawInt(options.maxThinkTimeMs() + 1), this::startTransaction);
  }

  private void startTransaction() {
    if (session.isStopping()) {
      return;
    }
    Runnable next = openClientTransaction();
    String id = session.createId();
    int percentile = session.drawInt(100);
    if (percentile < 2) {
      startRowBurst(id, next);
    } else if (percentile < 35) {
      new OneShotRun(session, id, generator.drawActions(false), false, next).start();
    } else if (percentile < 55) {
      new OneShotRun(session, null, generator.drawActions(true), false, next).start();
    } else if (percentile < 62) {
      String timedId = id + "@" + scheduler.wallClockMs();
      new OneShotRun(session, timedId, generator.drawAppends(), false, next).start();
    } else if (percentile < 66) {
      reuseId(id, next);
    } else if (percentile < 92) {
      new InteractiveRun(session, id, () -> generator.drawActions(false), next).start();
    } else {
      new InteractiveRun(session, null, () -> generator.drawActions(true), next).start();
    }
  }

  /** Sends writes of one row to one coordinator shard at once, so that they form a write group. */
  private void startRowBurst(String id, Runnable next) {
    List<List<Action>> burst = generator.drawRowBurst();
    for (int index = 0; index < burst.size(); index++) {
      String saltedId = TransactionIds.saltId(id + "." + index, id);
      Runnable onFinished = index == 0 ? next : openTransaction(() -> {});
      new OneShotRun(session, saltedId, burst.get(index), false, onFinished).start();
    }
  }

  /** Sends two different requests under one id, of which at most one may apply. */
  private void reuseId(String id, Runnable next) {
    Runnable closeSecond = openTransaction(() -> {});
    OneShotRun second = new OneShotRun(session, id, generator.drawAppends(), true, closeSecond);
    new OneShotRun(session, id, generator.drawActions(false), true, next).start();
    session.schedule(session.drawInt(20), second::start);
  }

  /**
   * Returns the completion callback of a client's transaction. The client also moves on from a slow
   * transaction, because faults would otherwise stop all traffic just when it matters.
   */
  private Runnable openClientTransaction() {
    AtomicBoolean hasMovedOn = new AtomicBoolean();
    Runnable moveOn =
        () -> {
          if (!hasMovedOn.getAndSet(true)) {
            scheduleTransaction();
          }
        };
    scheduler.schedule(
        SLOW_TRANSACTION_MS,
        () -> {
          if (openTransactionCount < MAX_OPEN_TRANSACTIONS_PER_CLIENT * options.clientCount()) {
            moveOn.run();
          }
        });
    return openTransaction(moveOn);
  }

  private Runnable openTransaction(Runnable onClosed) {
    openTransactionCount++;
    return () -> {
      openTransactionCount--;
      onClosed.run();
    };
  }

  private void readEverything() {
    session.setTimeoutMs(FINAL_READ_TIMEOUT_MS);
    Runnable readKeys = () -> readFrom(generator.readEverything(), 0);
    if (feedClient == null) {
      readKeys.run();
    } else {
      feedClient.checkReplicas(readKeys);
    }
  }

  private void readFrom(List<Action> reads, int start) {
    int end = Math.min(reads.size(), start + FINAL_READ_BATCH_SIZE);
    if (start == end) {
      session.completion().complete(session.history());
    } else {
      new OneShotRun(session, null, reads.subList(start, end), false, () -> readFrom(reads, end))
          .start();
    }
  }
}
