package io.twofold.checker.workload;

import io.twofold.checker.ExpiryAnalysis;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and rewrites the records of one table or collection around the time at which they expire,
 * while it changes the policy. An {@link ExpiryAnalysis} judges each disappearance. In the end
 * every expired record must disappear on time.
 */
public final class ExpiryWorkload {
  private static final String NAME = "expiring";
  private static final String COLUMN = "ended_at";

  public static final List<StoreName> STORES =
      List.of(StoreName.ofTable(NAME), StoreName.ofCollection(NAME));

  public static final List<SchemaChange> SCHEMA =
      List.of(
          new SchemaChange.CreateTable(
              new TableSchema(
                  NAME,
                  List.of("id"),
                  List.of(),
                  List.of(
                      Column.of("id", ColumnType.INT64),
                      Column.of(COLUMN, ColumnType.TIMESTAMP).withNullable()))),
          new SchemaChange.CreateCollection(NAME));

  private static final int KEY_COUNT = 8;
  private static final long SHORT_PERIOD_MS = 1_000;
  private static final long[] PERIODS_MS = {SHORT_PERIOD_MS, SHORT_PERIOD_MS, 2_000, 3_600_000};
  private static final int MAX_ACCESS_INTERVAL_MS = 600;
  private static final int MEAN_CHANGE_INTERVAL_MS = 3_000;
  private static final int RETRY_DELAY_MS = 100;
  private static final int TIMEOUT_MS = 1_000;
  private static final int CALL_TIMEOUT_MS = 3_000;

  /** The period, the rounding of a write time, and the promised delay. */
  private static final long FINAL_DELETION_TIMEOUT_MS = SHORT_PERIOD_MS + 1_000 + 10_000;

  private final StoreName store;
  private final TransactionService transactions;
  private final DetachmentWorkload.ClusterCaller cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ClockErrors clockErrors;
  private final ExpiryAnalysis analysis = new ExpiryAnalysis();
  private final List<String> violations = new ArrayList<>();
  private final CompletableFuture<Report> report = new CompletableFuture<>();
  private long finalDeadlineMs = ExpiryAnalysis.NEVER;
  private int writeCount;
  private int deletionCount;
  private int finishedKeyCount;
  private volatile boolean isStopped;
  private final CompletableFuture<Boolean> finishSignal = new CompletableFuture<>();

  /** What the nodes' wrong clocks excuse. The defaults are those of right clocks. */
  public interface ClockErrors {
    ClockErrors NONE = new ClockErrors() {};

    /** Returns how early a row with {@code rowTimeMs} may be deleted (R83). */
    default long getCutoffLeadMs(long rowTimeMs) {
      return 0;
    }

    /** Returns whether a document that is written now may get a time in the future (R82). */
    default boolean hasClockBeenAhead() {
      return false;
    }
  }

  public record Report(int deletionCount, List<String> violations) {}

  /**
   * A record that existed at {@code presentMs}, and whose age counts from {@code timeMs} or later.
   *
   * @param mayBeDatedAhead whether it is a document that may count from a wrong clock's time
   * @param deadlineMs that of a record which was written after the final policy, or else 0
   */
  private record Presence(long timeMs, long presentMs, boolean mayBeDatedAhead, long deadlineMs) {
    /** A shard dates a write when it applies the commit, which only the first read proves. */
    Presence withRead(long sentMs, boolean hasClockBeenAhead) {
      boolean isFirstRead = presentMs == timeMs && deadlineMs == 0;
      return new Presence(
          timeMs, sentMs, mayBeDatedAhead || (isFirstRead && hasClockBeenAhead), deadlineMs);
    }
  }

  public ExpiryWorkload(
      StoreName store,
      TransactionService transactions,
      DetachmentWorkload.ClusterCaller cluster,
      Scheduler scheduler,
      long seed,
      ClockErrors clockErrors) {
    this.store = store;
    this.transactions = transactions;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = new SplittableRandom(seed);
    this.clockErrors = clockErrors;
  }

  /** Needs {@link #SCHEMA}. */
  public ExpiryWorkload start() {
    scheduler.schedule(0, () -> setPolicy(SHORT_PERIOD_MS, false, this::scheduleChange));
    IntStream.range(0, KEY_COUNT).forEach(key -> scheduler.schedule(0, () -> writeRecord(key)));
    return this;
  }

  /** Starts no further request until {@link #finish}. */
  public void stop() {
    isStopped = true;
  }

  /** Stops the writes, and has every record expire. The cluster must be healed. */
  public CompletableFuture<Report> finish() {
    stop();
    finishSignal.complete(true);
    return report;
  }

  private void scheduleStep(long delayMs, Runnable task) {
    scheduler.schedule(
        delayMs,
        () -> {
          if (isStopped) {
            var _ = finishSignal.thenRun(() -> scheduler.schedule(0, task));
          } else {
            task.run();
          }
        });
  }

  private void scheduleChange() {
    scheduleStep(
        RETRY_DELAY_MS,
        () -> {
          if (isStopped) {
            // A policy that changes has the shards catch up with the time that they were down.
            Runnable deadlineSetter =
                () -> finalDeadlineMs = scheduler.wallClockMs() + FINAL_DELETION_TIMEOUT_MS;
            setPolicy(
                SHORT_PERIOD_MS, true, () -> setPolicy(SHORT_PERIOD_MS, false, deadlineSetter));
          } else if (random.nextInt(MEAN_CHANGE_INTERVAL_MS) >= RETRY_DELAY_MS) {
            scheduleChange();
          } else if (random.nextInt(8) == 0) {
            changePolicy(
                new SchemaChange.RemoveExpiry(store), ExpiryAnalysis.NEVER, this::scheduleChange);
          } else {
            setPolicy(
                PERIODS_MS[random.nextInt(PERIODS_MS.length)],
                random.nextInt(8) == 0,
                this::scheduleChange);
          }
        });
  }

  private void setPolicy(long periodMs, boolean isPaused, Runnable onAcknowledged) {
    SchemaChange change =
        new SchemaChange.SetExpiry(
            store, store.isTable() ? COLUMN : null, Duration.ofMillis(periodMs), isPaused);
    changePolicy(change, isPaused ? ExpiryAnalysis.NEVER : periodMs, onAcknowledged);
  }

  /** Each send has its own token. The acknowledged one fences the others (R34). */
  private void changePolicy(SchemaChange change, long periodMs, Runnable onAcknowledged) {
    analysis.beginChange(periodMs, scheduler.wallClockMs());
    sendChange(
        change,
        () -> {
          analysis.acknowledgeChange(scheduler.wallClockMs());
          onAcknowledged.run();
        });
  }

  private void sendChange(SchemaChange change, Runnable onAcknowledged) {
    Runnable retry = () -> sendChange(change, onAcknowledged);
    awaitAnswer(
        cluster.call(ClusterService::issueChangeToken),
        retry,
        token ->
            awaitAnswer(
                cluster.call(service -> service.changeSchema(change, (ChangeToken) token)),
                retry,
                _ -> onAcknowledged.run()));
  }

  private void scheduleAccess(int key, @Nullable Presence presence) {
    scheduleStep(
        random.nextInt(MAX_ACCESS_INTERVAL_MS),
        () -> {
          if (isStopped && presence == null) {
            finishKey();
          } else if (presence == null || (!isStopped && random.nextInt(6) == 0)) {
            writeRecord(key);
          } else {
            readRecord(key, presence);
          }
        });
  }

  private void writeRecord(int key) {
    long sentMs = scheduler.wallClockMs();
    boolean isFinal = finalDeadlineMs != ExpiryAnalysis.NEVER;
    boolean isNull = store.isTable() && random.nextInt(8) == 0;
    Operation put =
        store.isTable()
            ? new Operation.RowPut(
                NAME,
                createRowKey(key),
                Map.of(COLUMN, isNull ? Value.NULL : Value.of(Instant.ofEpochMilli(sentMs))))
            : new Operation.DocumentPut(NAME, Integer.toString(key), "{}");
    commitRequest(
        new Request.OneShot(store + "-" + writeCount++, List.of(put), TIMEOUT_MS),
        _ ->
            scheduleAccess(
                key,
                new Presence(
                    isNull ? ExpiryAnalysis.NEVER : sentMs,
                    sentMs,
                    !isFinal && !store.isTable() && clockErrors.hasClockBeenAhead(),
                    isFinal ? scheduler.wallClockMs() + FINAL_DELETION_TIMEOUT_MS : 0)));
  }

  private void readRecord(int key, Presence presence) {
    long sentMs = scheduler.wallClockMs();
    Operation get =
        store.isTable()
            ? new Operation.RowGet(NAME, createRowKey(key), false)
            : new Operation.DocumentGet(NAME, Integer.toString(key), "", false);
    commitRequest(
        new Request.OneShot(null, List.of(get), TIMEOUT_MS),
        reply -> {
          if (reply.results().getFirst().equals(Result.NONE)) {
            checkDeletion(key, presence);
            scheduleAccess(key, null);
          } else if (isStopped && presence.timeMs == ExpiryAnalysis.NEVER) {
            finishKey();
          } else if (presence.mayBeDatedAhead && finalDeadlineMs != ExpiryAnalysis.NEVER) {
            writeRecord(key);
          } else if (sentMs > Math.max(finalDeadlineMs, presence.deadlineMs)) {
            violations.add(
                "key %d of %s was not deleted in time: %s".formatted(key, store, presence));
            finishKey();
          } else {
            scheduleAccess(
                key,
                presence.withRead(sentMs, !store.isTable() && clockErrors.hasClockBeenAhead()));
          }
        });
  }

  private void checkDeletion(int key, Presence presence) {
    deletionCount++;
    long leadMs = store.isTable() ? clockErrors.getCutoffLeadMs(presence.timeMs) : 0;
    long absentMs = scheduler.wallClockMs();
    if (!analysis.allowsDeletion(presence.timeMs - leadMs, presence.presentMs, absentMs)) {
      violations.add(
          "no policy allowed the deletion of key %d of %s before %d: %s, %s"
              .formatted(key, store, absentMs, presence, analysis));
    }
  }

  private void finishKey() {
    if (++finishedKeyCount == KEY_COUNT) {
      report.complete(new Report(deletionCount, violations));
    }
  }

  private void commitRequest(Request request, Consumer<Reply> onCommitted) {
    Runnable retry = () -> commitRequest(request, onCommitted);
    awaitAnswer(
        transactions.submit(request),
        retry,
        reply -> {
          if (reply.isCommitted()) {
            onCommitted.accept(reply);
          } else {
            scheduler.schedule(RETRY_DELAY_MS, retry);
          }
        });
  }

  private <T> void awaitAnswer(
      CompletableFuture<T> call, Runnable onFailure, Consumer<T> onAnswer) {
    CompletableFuture<T> answer = call.copy();
    scheduler.schedule(CALL_TIMEOUT_MS, () -> answer.cancel(false));
    var _ =
        answer.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                scheduler.schedule(0, () -> onAnswer.accept(result));
              } else {
                scheduler.schedule(RETRY_DELAY_MS, onFailure);
              }
            });
  }

  private static Map<String, Value> createRowKey(int key) {
    return Map.of("id", Value.of(key));
  }
}
