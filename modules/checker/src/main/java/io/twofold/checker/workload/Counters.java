package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.Access;
import io.twofold.checker.History;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Rows with a bounded balance. Each add also sets its own bit of a mask, so a counter is replaced
 * by a new row when its bits run out.
 */
final class Counters {
  static final String TABLE = "checker_counters";
  static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          List.of("counter"),
          List.of(),
          List.of(
              Column.of("counter", ColumnType.INT64),
              Column.of("mask", ColumnType.INT64).withDefault(Value.of(0)),
              Column.of("balance", ColumnType.INT64)
                  .withDefault(Value.of(History.INITIAL_BALANCE))
                  .withMin(Value.of(History.MIN_BALANCE))
                  .withMax(Value.of(History.MAX_BALANCE))));
  private static final int BIT_COUNT = 62;

  /** The operations that add to a counter. */
  enum AddForm {
    PLAIN,
    BOUNDED,
    EXPRESSION
  }

  private static final class Row {
    final int index;
    int usedBitCount;
    boolean created;

    Row(int index) {
      this.index = index;
    }
  }

  private final Session session;
  private final List<Row> rows = new ArrayList<>();
  private final List<Row> activeRows = new ArrayList<>();

  Counters(Session session) {
    this.session = session;
  }

  void createRows(int activeCount) {
    for (int slot = 0; slot < activeCount; slot++) {
      activeRows.add(createRow());
    }
  }

  /** Returns whether the row of {@code slot} exists, which actions on it require. */
  boolean isAvailable(int slot) {
    return activeRows.get(slot).created;
  }

  Action add(int slot, long delta, AddForm form) {
    Row row = activeRows.get(slot);
    int bitIndex = row.usedBitCount++;
    if (row.usedBitCount == BIT_COUNT) {
      activeRows.set(slot, createRow());
    }
    Map<String, Value> deltas =
        new TreeMap<>(Map.of("balance", Value.of(delta), "mask", Value.of(1L << bitIndex)));
    Operation operation =
        switch (form) {
          case PLAIN -> new Operation.RowAdd(TABLE, createKey(row), deltas);
          case BOUNDED ->
              new Operation.RowBoundedAdd(
                  TABLE,
                  createKey(row),
                  deltas,
                  bitIndex % 2 == 0,
                  Map.of("balance", Value.of(History.MIN_BALANCE)),
                  Map.of("balance", Value.of(History.MAX_BALANCE)));
          case EXPRESSION ->
              new Operation.RowExpressionUpdate(
                  TABLE,
                  createKey(row),
                  Map.of(),
                  new TreeMap<>(Map.of("balance", "balance + delta", "mask", "mask + bit")),
                  new TreeMap<>(Map.of("delta", Value.of(delta), "bit", Value.of(1L << bitIndex))),
                  "balance + delta >= "
                      + History.MIN_BALANCE
                      + " && balance + delta <= "
                      + History.MAX_BALANCE);
        };
    ErrorCode code = form == AddForm.EXPRESSION ? ErrorCode.CHECK_FAILED : ErrorCode.BOUND_VIOLATED;
    return new Action(
        operation,
        null,
        List.of(),
        List.of(new Access.CounterAdd(getName(row), bitIndex, delta)),
        new Action.Rejection(code, new Access.CounterRejection(getName(row))));
  }

  Action read(int slot, boolean forUpdate) {
    return readRow(activeRows.get(slot), forUpdate);
  }

  Stream<Action> readAll() {
    return rows.stream().map(row -> readRow(row, true));
  }

  private static Action readRow(Row row, boolean forUpdate) {
    return Action.ofRead(
        new Operation.RowGet(TABLE, createKey(row), forUpdate),
        result -> {
          Map<String, Value> columns = ((Result.Row) result).columns();
          long balance = requireNonNull(columns.get("balance")).asLong();
          long mask = requireNonNull(columns.get("mask")).asLong();
          return List.of(new Access.CounterRead(getName(row), balance, mask));
        });
  }

  private Row createRow() {
    Row row = new Row(rows.size());
    rows.add(row);
    Operation insert = new Operation.RowInsert(TABLE, createKey(row), Map.of());
    Request request = new Request.OneShot(session.createId(), List.of(insert), session.timeoutMs());
    session.sendUntilAnswered(
        request,
        reply -> {
          row.created = reply.isCommitted();
          if (!row.created) {
            session.reportReply("expected COMMITTED", request, reply);
          }
        });
    return row;
  }

  private static String getName(Row row) {
    return "counter-" + row.index;
  }

  private static Map<String, Value> createKey(Row row) {
    return Map.of("counter", Value.of(row.index));
  }
}
