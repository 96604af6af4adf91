package io.twofold.checker.workload;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Writes each key to a table and to a collection in one transaction, while it detaches and attaches
 * them in turn. In the end each key must be in both or neither, and each acknowledged one in both.
 */
public final class DetachmentWorkload {
  private static final String NAME = "detachable";

  public static final List<SchemaChange> SCHEMA =
      List.of(
          new SchemaChange.CreateTable(
              new TableSchema(
                  NAME, List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)))),
          new SchemaChange.CreateCollection(NAME));

  /** A database with a compound index on both members must reject the last one before its vote. */
  private static final List<String> BODIES =
      List.of("{}", "{\"left\":[1]}", "{\"left\":[1],\"right\":[2]}");

  private static final int MAX_WRITE_INTERVAL_MS = 100;
  private static final int MAX_CHANGE_INTERVAL_MS = 2_000;
  private static final int RETRY_DELAY_MS = 100;
  private static final int TIMEOUT_MS = 1_000;
  private static final int CALL_TIMEOUT_MS = 5_000;
  private static final int KEYS_PER_READ = 10;

  private final TransactionService transactions;
  private final ClusterCaller cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Semaphore permit;
  private final List<SchemaChange> cycle = new ArrayList<>();
  private final BitSet acknowledgedKeys = new BitSet();
  private final List<String> violations = new ArrayList<>();
  private final CompletableFuture<Report> report = new CompletableFuture<>();
  private int keyCount;
  private int changeCount;
  private volatile boolean isStopped;

  /** Makes a call on some node. Its future may never complete. */
  public interface ClusterCaller {
    CompletableFuture<?> call(Function<ClusterService, CompletableFuture<?>> call);
  }

  public record Report(int detachmentCount, int commitCount, List<String> violations) {}

  /** Holds {@code permit} during each detachment and each attachment. */
  public DetachmentWorkload(
      TransactionService transactions,
      ClusterCaller cluster,
      Scheduler scheduler,
      long seed,
      Semaphore permit) {
    this.permit = permit;
    this.transactions = transactions;
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = new SplittableRandom(seed);
  }

  /**
   * Needs {@link #SCHEMA}. Only a store with exactly one server can attach, so only that is
   * detached.
   */
  public void start(int rowServerCount, int documentServerCount) {
    if (rowServerCount == 1) {
      cycle.addAll(List.of(new SchemaChange.DetachTable(NAME), new SchemaChange.AttachTable(NAME)));
    }
    if (documentServerCount == 1) {
      cycle.addAll(
          List.of(
              new SchemaChange.DetachCollection(NAME), new SchemaChange.AttachCollection(NAME)));
    }
    isStopped = cycle.isEmpty();
    scheduler.schedule(0, this::writeKey);
    scheduler.schedule(0, this::scheduleChange);
  }

  /** Attaches what is detached, and then reads every key. */
  public CompletableFuture<Report> finish() {
    isStopped = true;
    return report;
  }

  private void writeKey() {
    if (isStopped) {
      return;
    }
    int key = keyCount++;
    List<Operation> writes =
        List.of(
            new Operation.RowPut(NAME, createRowKey(key), Map.of()),
            new Operation.DocumentPut(
                NAME, Integer.toString(key), BODIES.get(key % BODIES.size())));
    var _ =
        transactions
            .submit(new Request.OneShot(NAME + "-" + key, writes, TIMEOUT_MS))
            .thenAccept(
                reply ->
                    scheduler.schedule(0, () -> acknowledgedKeys.set(key, reply.isCommitted())));
    scheduler.schedule(1 + random.nextInt(MAX_WRITE_INTERVAL_MS), this::writeKey);
  }

  private void scheduleChange() {
    if (changeCount % 2 != 0) {
      scheduler.schedule(random.nextInt(MAX_WRITE_INTERVAL_MS), this::startCycle);
    } else if (isStopped) {
      checkKeys(0);
    } else {
      scheduler.schedule(random.nextInt(MAX_CHANGE_INTERVAL_MS), this::startCycle);
    }
  }

  private void startCycle() {
    if (permit.tryAcquire()) {
      startChange();
    } else {
      scheduleChange();
    }
  }

  private void startChange() {
    SchemaChange change = cycle.get(changeCount % cycle.size());
    callUntilAnswered(
        () -> cluster.call(ClusterService::issueChangeToken),
        token ->
            callUntilAnswered(
                () -> cluster.call(service -> service.changeSchema(change, (ChangeToken) token)),
                _ -> finishChange()));
  }

  private void finishChange() {
    changeCount++;
    permit.release();
    scheduleChange();
  }

  /**
   * A change with an expired token may have applied, and a finished detachment cannot be repeated.
   */
  private void resolveExpiredChange() {
    callUntilAnswered(
        () -> cluster.call(ClusterService::getCatalog),
        answer -> {
          Catalog catalog = (Catalog) answer;
          boolean isAttached =
              catalog.tables().containsKey(NAME) && catalog.collections().containsKey(NAME);
          if (changeCount % 2 == 0 && !isAttached) {
            finishChange();
          } else {
            startChange();
          }
        });
  }

  private void checkKeys(int firstKey) {
    int endKey = Math.min(keyCount, firstKey + KEYS_PER_READ);
    if (firstKey == endKey) {
      report.complete(new Report(changeCount / 2, acknowledgedKeys.cardinality(), violations));
      return;
    }
    List<Operation> reads = new ArrayList<>();
    for (int key = firstKey; key < endKey; key++) {
      reads.add(new Operation.RowGet(NAME, createRowKey(key), false));
      reads.add(new Operation.DocumentGet(NAME, Integer.toString(key), "", false));
    }
    BitSet expectedKeys = (BitSet) acknowledgedKeys.clone();
    callUntilAnswered(
        () -> transactions.submit(new Request.OneShot(null, reads, TIMEOUT_MS)),
        reply -> {
          for (int key = firstKey; reply.isCommitted() && key < endKey; key++) {
            boolean hasRow = !reply.results().get(2 * (key - firstKey)).equals(Result.NONE);
            boolean hasDocument =
                !reply.results().get(2 * (key - firstKey) + 1).equals(Result.NONE);
            if (hasRow != hasDocument || (expectedKeys.get(key) && !hasRow)) {
              violations.add(
                  "key %d of %s: acknowledged %b, row %b, document %b"
                      .formatted(key, NAME, expectedKeys.get(key), hasRow, hasDocument));
            }
          }
          scheduler.schedule(
              reply.isCommitted() ? 0 : RETRY_DELAY_MS,
              () -> checkKeys(reply.isCommitted() ? endKey : firstKey));
        });
  }

  private <T> void callUntilAnswered(
      Supplier<? extends CompletableFuture<? extends T>> call, Consumer<T> onAnswer) {
    CompletableFuture<? extends T> answer = call.get().copy();
    scheduler.schedule(CALL_TIMEOUT_MS, () -> answer.cancel(false));
    var _ =
        answer.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                scheduler.schedule(0, () -> onAnswer.accept(result));
              } else if (failure.getCause() instanceof TwofoldException expiry
                  && expiry.getError().code() == ErrorCode.EXPIRED) {
                scheduler.schedule(0, this::resolveExpiredChange);
              } else if (!(failure.getCause() instanceof TwofoldException cause)
                  || cause.getStatus() != Status.INVALID) {
                scheduler.schedule(RETRY_DELAY_MS, () -> callUntilAnswered(call, onAnswer));
              } else if (cause.getError().code() == ErrorCode.STALE_CHANGE) {
                scheduler.schedule(0, this::startChange);
              } else {
                report.completeExceptionally(cause);
              }
            });
  }

  private static Map<String, Value> createRowKey(int key) {
    return Map.of("id", Value.of(key));
  }
}
