package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves both ends of a few intervals in an attached table, where only the database knows that
 * {@code low <= high}, computes {@code width} and counts the writes in {@code revision}. Each
 * commit must read a valid row, and have a revision of its own that differs from the previous one
 * by its deltas (R170).
 */
public final class DryRunWorkload {
  public static final String TABLE = "intervals";

  public static final String DDL =
      """
      CREATE TABLE intervals (id int8 PRIMARY KEY, low int8 NOT NULL DEFAULT 0, high int8 NOT NULL DEFAULT 0,
        width int8 GENERATED ALWAYS AS (high - low) STORED, revision int8 NOT NULL DEFAULT 0, CHECK (low <= high));
      CREATE FUNCTION count_revision() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.revision = coalesce(OLD.revision, 0) + 1; RETURN NEW; END';
      CREATE TRIGGER count_revision BEFORE INSERT OR UPDATE ON intervals FOR EACH ROW EXECUTE FUNCTION count_revision()
      """;

  private static final int KEY_COUNT = 4;
  private static final int MAX_DELTA = 3;
  private static final int MAX_WRITE_INTERVAL_MS = 40;
  private static final int RETRY_DELAY_MS = 100;
  private static final int TIMEOUT_MS = 1_000;
  private static final int CALL_TIMEOUT_MS = 5_000;

  private final TransactionService transactions;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<KeyHistory> histories =
      Stream.generate(KeyHistory::new).limit(KEY_COUNT).toList();
  private final List<String> violations = new ArrayList<>();
  private final CompletableFuture<Report> report = new CompletableFuture<>();
  private int requestCount;
  private int rejectionCount;
  private volatile boolean isStopped;

  public record Report(int commitCount, int rejectionCount, List<String> violations) {}

  /** A row after a commit, and the deltas of that commit. */
  private record Revision(long low, long high, long lowDelta, long highDelta) {}

  private static final class KeyHistory {
    final NavigableMap<Long, Revision> revisions = new TreeMap<>();

    /** The requests that are not known to have aborted. */
    int maxCommitCount;
  }

  /** The table of {@link #DDL} must be attached. */
  public DryRunWorkload(TransactionService transactions, Scheduler scheduler, long seed) {
    this.transactions = transactions;
    this.scheduler = scheduler;
    this.random = new SplittableRandom(seed);
    scheduler.schedule(0, this::moveInterval);
  }

  /** Stops writing, and compares the final rows with the replies. */
  public CompletableFuture<Report> finish() {
    isStopped = true;
    return report;
  }

  private void moveInterval() {
    if (isStopped) {
      readFinalRows();
      return;
    }
    int id = random.nextInt(KEY_COUNT);
    boolean movesLow = random.nextBoolean();
    // Most moves narrow the interval, so that it stays near the constraint.
    long delta = (movesLow ? 1 : -1) * random.nextLong(1 - MAX_DELTA, MAX_DELTA + 1);
    Map<String, Value> deltas = Map.of(movesLow ? "low" : "high", Value.of(delta));
    Operation add =
        random.nextInt(4) == 0
            ? new Operation.RowBoundedAdd(TABLE, createKey(id), deltas, true, Map.of(), Map.of())
            : new Operation.RowAdd(TABLE, createKey(id), deltas);
    List<Operation> operations = List.of(add, new Operation.RowGet(TABLE, createKey(id), false));
    histories.get(id).maxCommitCount++;
    var _ =
        transactions
            .submit(new Request.OneShot(TABLE + "-" + requestCount++, operations, TIMEOUT_MS))
            .thenAccept(
                reply ->
                    scheduler.schedule(
                        0,
                        () -> recordReply(id, movesLow ? delta : 0, movesLow ? 0 : delta, reply)));
    scheduler.schedule(random.nextInt(MAX_WRITE_INTERVAL_MS), this::moveInterval);
  }

  private void recordReply(int id, long lowDelta, long highDelta, Reply reply) {
    KeyHistory history = histories.get(id);
    if (reply.status() == Status.ABORTED) {
      history.maxCommitCount--;
      rejectionCount += requireNonNull(reply.error()).code() == ErrorCode.BOUND_VIOLATED ? 1 : 0;
    } else if (reply.isCommitted() && !reply.resultsOmitted()) {
      Map<String, Value> row = checkRow(reply.results().getLast());
      Revision revision =
          new Revision(getLong(row, "low"), getLong(row, "high"), lowDelta, highDelta);
      if (history.revisions.put(getLong(row, "revision"), revision) != null) {
        violations.add("two commits to %s made the revision of %s".formatted(TABLE, row));
      }
    }
  }

  private Map<String, Value> checkRow(Result result) {
    Map<String, Value> row = ((Result.Row) result).columns();
    long width = getLong(row, "high") - getLong(row, "low");
    if (width < 0 || !Value.of(width).equals(row.get("width"))) {
      violations.add("table %s has the invalid row %s".formatted(TABLE, row));
    }
    return row;
  }

  private void readFinalRows() {
    List<Operation> reads =
        IntStream.range(0, KEY_COUNT)
            .<Operation>mapToObj(id -> new Operation.RowGet(TABLE, createKey(id), false))
            .toList();
    List<Long> minRevisions =
        histories.stream()
            .map(history -> history.revisions.isEmpty() ? 0 : history.revisions.lastKey())
            .toList();
    CompletableFuture<Reply> answer =
        transactions.submit(new Request.OneShot(null, reads, TIMEOUT_MS)).copy();
    scheduler.schedule(CALL_TIMEOUT_MS, () -> answer.cancel(false));
    var _ =
        answer.whenComplete(
            (reply, failure) -> {
              if (failure == null && reply.isCommitted()) {
                scheduler.schedule(0, () -> checkHistories(reply.results(), minRevisions));
              } else {
                scheduler.schedule(RETRY_DELAY_MS, this::readFinalRows);
              }
            });
  }

  private void checkHistories(List<Result> finalRows, List<Long> minRevisions) {
    for (int id = 0; id < KEY_COUNT; id++) {
      KeyHistory history = histories.get(id);
      long finalRevision =
          finalRows.get(id) instanceof Result.Row row ? getLong(checkRow(row), "revision") : 0;
      if (finalRevision < minRevisions.get(id) || finalRevision > history.maxCommitCount) {
        violations.add(
            "row %d of %s has revision %d, expected %d to %d"
                .formatted(id, TABLE, finalRevision, minRevisions.get(id), history.maxCommitCount));
      }
      history.revisions.forEach(
          (number, revision) -> {
            Revision previous = history.revisions.get(number - 1);
            if (previous != null
                && (previous.low + revision.lowDelta != revision.low
                    || previous.high + revision.highDelta != revision.high)) {
              violations.add("in table %s, %s follows %s".formatted(TABLE, revision, previous));
            }
          });
    }
    report.complete(
        new Report(
            histories.stream().mapToInt(history -> history.revisions.size()).sum(),
            rejectionCount,
            List.copyOf(violations)));
  }

  private static long getLong(Map<String, Value> row, String column) {
    return requireNonNull(row.get(column)).asLong();
  }

  private static Map<String, Value> createKey(int id) {
    return Map.of("id", Value.of(id));
  }
}
