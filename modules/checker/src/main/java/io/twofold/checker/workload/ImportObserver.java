package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.Violation;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ImportRecord;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that no read, snapshot, lookup or backup shows a part of an import, or one that is not
 * published (R55). The import of round N gives every record the value N.
 */
public final class ImportObserver {
  /** That of the table and of the collection. */
  public static final String STORE_NAME = "checker_import";

  public static final String VALUE_COLUMN = "value";

  /** The stores, which must exist before {@link Workload#startImports}. */
  public static final List<SchemaChange> SCHEMA =
      List.of(
          new SchemaChange.CreateTable(
              new TableSchema(
                  STORE_NAME,
                  List.of("id"),
                  List.of(),
                  List.of(
                      Column.of("id", ColumnType.INT64),
                      Column.of(VALUE_COLUMN, ColumnType.INT64)))),
          new SchemaChange.CreateCollection(STORE_NAME));

  static final List<StoreName> STORES =
      List.of(StoreName.ofTable(STORE_NAME), StoreName.ofCollection(STORE_NAME));

  /** The value that stands for an absent record. */
  static final int ABSENT = 0;

  private static final int KEY_COUNT = 4;
  private static final int MAX_PAUSE_MS = 150;
  private static final int SNAPSHOT_LEASE_MS = 1_000;
  private static final String ID_PREFIX = "imported-";
  private static final List<Operation> READS =
      listOperations(
          key -> new Operation.RowGet(STORE_NAME, key, false),
          key -> new Operation.DocumentGet(STORE_NAME, key, "", false));

  private final Session session;

  /** The rounds whose publication has been requested. */
  private final Set<Integer> allowedRounds = new TreeSet<>();

  ImportObserver(Session session) {
    this.session = session;
  }

  static List<String> listIds(int round) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> ID_PREFIX + round + "/" + index)
        .toList();
  }

  static boolean isImportedId(String id) {
    return id.startsWith(ID_PREFIX);
  }

  static List<Operation> listWrites(int value) {
    return value == ABSENT
        ? listOperations(
            key -> new Operation.RowDelete(STORE_NAME, key),
            key -> new Operation.DocumentDelete(STORE_NAME, key))
        : listOperations(
            key -> new Operation.RowPut(STORE_NAME, key, Map.of(VALUE_COLUMN, Value.of(value))),
            key -> new Operation.DocumentPut(STORE_NAME, key, Integer.toString(value)));
  }

  /**
   * Checks a backup. Call it on the scheduler's thread.
   *
   * @param values those of its rows and documents in {@link #STORE_NAME}
   * @param ids all that have an outcome in it
   */
  public void checkBackup(List<Integer> values, Set<String> ids) {
    Set<String> unexplainedIds = new TreeSet<>(ids);
    unexplainedIds.removeIf(id -> !isImportedId(id) && !ImportRecord.isBatchId(id));
    allowedRounds.stream()
        .map(ImportObserver::listIds)
        .filter(ids::containsAll)
        .flatMap(List::stream)
        .forEach(unexplainedIds::remove);
    boolean isDataValid =
        values.isEmpty()
            || (isWhole(values)
                && (values.getFirst() < 0 || ids.containsAll(listIds(values.getFirst()))));
    if (!isDataValid || !unexplainedIds.isEmpty()) {
      session
          .history()
          .replyViolations()
          .add(
              new Violation(
                  Violation.Kind.DIRTY_READ,
                  "a backup has a part of an import: values "
                      + values
                      + ", ids "
                      + unexplainedIds));
    }
  }

  void allowRound(int round) {
    allowedRounds.add(round);
  }

  /** Reads at random times until the workload stops. */
  void scheduleRead() {
    if (!session.isStopping()) {
      List<Runnable> reads =
          List.of(this::readLiveData, this::readLiveData, this::lookUpId, this::readSnapshot);
      session.schedule(session.drawInt(MAX_PAUSE_MS), reads.get(session.drawInt(reads.size())));
    }
  }

  void requireValue(int expected, Runnable onDone) {
    Request read = new Request.OneShot(null, READS, session.timeoutMs());
    session.sendUntilAnswered(
        read,
        reply -> {
          if (!listValues(reply).equals(Collections.nCopies(READS.size(), expected))) {
            session.reportReply("every imported record has the value " + expected, read, reply);
          }
          onDone.run();
        });
  }

  private void readLiveData() {
    checkRead(new Request.OneShot(null, READS, session.timeoutMs()), this::scheduleRead);
  }

  private void readSnapshot() {
    session.send(
        new Request.OpenSnapshot(SNAPSHOT_LEASE_MS),
        opened -> {
          String name = opened.handle();
          if (name == null) {
            scheduleRead();
          } else {
            checkRead(
                new Request.ReadSnapshot(name, READS, session.timeoutMs()),
                () -> session.send(new Request.CloseSnapshot(name), _ -> scheduleRead()));
          }
        });
  }

  /** Looks up an id of the first round that may not be published yet, or of the next one. */
  private void lookUpId() {
    int round = allowedRounds.stream().reduce(0, Math::max) + 1 + session.drawInt(2);
    Request lookup = new Request.GetOutcome(listIds(round).get(session.drawInt(KEY_COUNT)));
    session.send(
        lookup,
        reply -> {
          if (reply.isCommitted() && !allowedRounds.contains(round)) {
            session.reportReply("an unpublished import decides no id", lookup, reply);
          }
          scheduleRead();
        });
  }

  private void checkRead(Request read, Runnable onDone) {
    session.send(
        read,
        reply -> {
          if (reply.isCommitted() && !isWhole(listValues(reply))) {
            session.reportReply("a read shows no unpublished or partial import", read, reply);
          }
          onDone.run();
        });
  }

  private boolean isWhole(List<Integer> values) {
    int first = values.getFirst();
    return values.equals(Collections.nCopies(READS.size(), first))
        && (first <= ABSENT || allowedRounds.contains(first));
  }

  private static List<Integer> listValues(Reply reply) {
    return reply.results().stream()
        .map(
            result ->
                switch (result) {
                  case Result.Row row ->
                      (int) requireNonNull(row.columns().get(VALUE_COLUMN)).asLong();
                  case Result.Document(String json) -> Integer.parseInt(json);
                  default -> ABSENT;
                })
        .toList();
  }

  private static List<Operation> listOperations(
      Function<Map<String, Value>, Operation> rowFactory,
      Function<String, Operation> documentFactory) {
    return Stream.concat(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> rowFactory.apply(Map.of("id", Value.of(key)))),
            IntStream.range(0, KEY_COUNT)
                .mapToObj(key -> documentFactory.apply(Integer.toString(key))))
        .toList();
  }
}
