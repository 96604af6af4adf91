package io.twofold.simulator;

import io.twofold.checker.workload.DryRunWorkload;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.runtime.ByteKey;
import java.util.Arrays;
import java.util.List;

/** What PostgreSQL does with the table of {@link DryRunWorkload#DDL}. */
final class IntervalTable {
  private static final int LOW = 0;
  private static final int HIGH = 1;
  private static final int WIDTH = 2;
  private static final int REVISION = 3;

  static final TableSchema SCHEMA =
      new TableSchema(
          DryRunWorkload.TABLE,
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64).withTraits(SqlTraits.NONE.withUpdateTrigger()),
              createCounter("low").withTraits(SqlTraits.NONE.withCheck()),
              createCounter("high").withTraits(SqlTraits.NONE.withCheck()),
              Column.of("width", ColumnType.INT64)
                  .withNullable()
                  .withTraits(SqlTraits.NONE.withGeneration()),
              createCounter("revision")));

  private IntervalTable() {}

  static RowDryRun.Outcome tryWrite(RowDryRun dryRun) {
    Value[] values = decodeRow(dryRun.newRow().bytes());
    if (computeWidth(values) < 0) {
      return new RowDryRun.Rejected(ErrorCode.BOUND_VIOLATED, "low exceeds high");
    }
    ByteKey oldRow = dryRun.oldRow();
    values[WIDTH] = Value.of(computeWidth(values));
    values[REVISION] =
        Value.of(oldRow == null ? 1 : decodeRow(oldRow.bytes())[REVISION].asLong() + 1);
    return new RowDryRun.Accepted(new ByteKey(RowCodec.encode(values)));
  }

  /** Fails the simulation if PostgreSQL would reject a committed row, or store other values. */
  static void requireFlushable(byte[] row) {
    Value[] values = decodeRow(row);
    if (computeWidth(values) < 0 || !values[WIDTH].equals(Value.of(computeWidth(values)))) {
      throw new AssertionError("a flush has the invalid row " + Arrays.toString(values) + " (R9)");
    }
  }

  private static long computeWidth(Value[] values) {
    return values[HIGH].asLong() - values[LOW].asLong();
  }

  private static Value[] decodeRow(byte[] row) {
    return RowCodec.decode(row, new Value[0]);
  }

  private static Column createCounter(String name) {
    return Column.of(name, ColumnType.INT64).withDefault(Value.of(0));
  }
}
