package io.twofold.rowstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Sends extreme values through every conversion, expression, filter and index key (R27). The
 * simulated loop fails on any exception, also one that the shard catches.
 */
class ExtremeValueTest {
  private static final String TABLE = "samples";
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final Map<String, Value> NONE = Map.of();
  private static final List<String> COLUMN_NAMES =
      Stream.of(ColumnType.values()).map(type -> "c_" + type.getLabel()).toList();
  private static final List<Value> VALUES = listExtremeValues();
  private static final List<String> SOURCES =
      List.of(
          "p;p;p;-p;!p;p + q;p - q;p * q;p / q;p % q;p == q;p < q;p in [q, C];C + p;C * p;C / p;C >= p;p ? q : C;true ? p : q;size(p);p.startsWith(q);p.endsWith(q);int(p);double(p);decimal(p);string(p);timestamp(p);math.least(p, q, C);math.greatest(p, q);math.abs(p);math.round(p, q);math.round(p);math.floor(p, 18);math.ceil(p);p[q];has(p.a)"
              .split(";", -1));

  private final SplittableRandom random = new SplittableRandom(27);
  private final RowBinder binder = new RowBinder(new ShardCounts(1, 1, 1));

  @Test
  void everyOperationEndsWithADeclaredResult() {
    RowShardFixture shard = new RowShardFixture(Settings.DEFAULTS, createSchema());
    for (String name : COLUMN_NAMES) {
      shard.catalog = shard.catalog.apply(new SchemaChange.AddIndex(TABLE, name, List.of(name)));
    }
    shard.commit(new Operation.RowPut(TABLE, KEY, NONE));
    shard.world.runFor(5_000);
    int commitCount = 0;
    for (int iteration = 0; iteration < 30_000; iteration++) {
      Operation.RowOperation operation = generateOperation();
      try {
        binder.bind(operation, shard.catalog);
      } catch (TwofoldException e) {
        assertThat(e.getStatus()).isEqualTo(Status.INVALID);
        continue;
      }
      shard.responses.clear();
      RowShardFixture.Transaction transaction = shard.begin().prepare(operation);
      TransactionError rejection = transaction.getReply().rejection();
      if (rejection == null) {
        transaction.getResults();
        transaction.commit();
        commitCount++;
      } else {
        assertThat(rejection.code())
            .isIn(
                ErrorCode.TYPE_MISMATCH,
                ErrorCode.BOUND_VIOLATED,
                ErrorCode.CHECK_FAILED,
                ErrorCode.TOO_LARGE);
        transaction.abort();
      }
    }
    assertThat(commitCount).isGreaterThan(1_000);
  }

  private Operation.RowOperation generateOperation() {
    String column = pickElement(COLUMN_NAMES);
    Map<String, Value> values = Map.of(column, pickElement(VALUES));
    Operation.RowScan scan = new Operation.RowScan(TABLE, NONE, NONE, NONE, 0, null);
    return switch (random.nextInt(12)) {
      case 0 -> new Operation.RowUpdate(TABLE, KEY, values);
      case 1 -> new Operation.RowAdd(TABLE, KEY, values);
      case 2 -> new Operation.RowBoundedAdd(TABLE, KEY, values, true, values, NONE);
      case 3 -> new Operation.RowCheck(TABLE, KEY, null, NONE, values, values);
      case 4 -> scan.withFilter(new Operation.RowFilter(values, values, values));
      case 5 -> new Operation.RowScan(TABLE, NONE, values, NONE, 0, null).withIndex(column);
      case 6 -> new Operation.RowScan(TABLE, values, NONE, NONE, 0, null).withIndex(column);
      default ->
          new Operation.RowExpressionUpdate(
              TABLE,
              KEY,
              NONE,
              Map.of(column, pickElement(SOURCES).replace("C", pickElement(COLUMN_NAMES))),
              Map.of("p", pickElement(VALUES), "q", pickElement(VALUES)),
              null);
    };
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static TableSchema createSchema() {
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    for (ColumnType type : ColumnType.values()) {
      String name = COLUMN_NAMES.get(type.ordinal());
      columns.add(
          (type == ColumnType.DECIMAL ? Column.ofDecimal(name, 18, 2) : Column.of(name, type))
              .withNullable());
    }
    return new TableSchema(TABLE, List.of("id"), List.of(), columns);
  }

  private static List<Value> listExtremeValues() {
    List<Value> values = new ArrayList<>(List.of(Value.NULL, Value.of(true)));
    Stream.of(0L, -1L, 18L, Long.MIN_VALUE, Long.MAX_VALUE).map(Value::of).forEach(values::add);
    Stream.of(-0.0, Double.MIN_VALUE, Double.MAX_VALUE, Double.NaN, 0x1p63)
        .map(Value::of)
        .forEach(values::add);
    for (String number :
        List.of(
            "100e2147483647",
            "0e2147483647",
            "0e-2147483647",
            "1e-2147483647",
            "1e400",
            "-1e-400",
            "9999999999999999.99",
            "9".repeat(100),
            "1." + "0".repeat(900))) {
      values.addAll(List.of(Value.of(new BigDecimal(number)), Value.of(number)));
    }
    for (Instant time : List.of(Instant.MIN, Instant.MAX, Instant.EPOCH)) {
      values.addAll(List.of(Value.of(time), Value.of(time.toString())));
      values.add(Value.of(time + "[extended-year]"));
    }
    for (LocalDate date : List.of(LocalDate.MIN, LocalDate.MAX, LocalDate.EPOCH)) {
      values.addAll(List.of(Value.of(date), Value.of(date.toString())));
    }
    Stream.of("", "\0".repeat(1_021), "\ud83d\ude00".repeat(600), "9999-12-31T23:59:59-18:00")
        .map(Value::of)
        .forEach(values::add);
    values.addAll(List.of(Value.of(new byte[0]), Value.of(new byte[2_000])));
    values.add(Value.of(new UUID(-1, -1)));
    return values;
  }
}
