package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.checker.Access;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A register in the row store, one of {@link #SLOT_COUNT} in its partition. Its {@link #GROUP}
 * never changes, so a scan that selects a group shows which of its registers are absent.
 */
record RowRegister(Payloads payloads, int partition, int slot) implements Register {
  static final int SLOT_COUNT = 3;
  static final String TABLE = "checker_registers";
  static final String GROUP = "group_number";
  static final int GROUP_COUNT = 4;

  /** Changes with each write that gives its value. */
  static final String SERIAL = "serial_number";

  static final SchemaChange.AddIndex GROUP_INDEX =
      new SchemaChange.AddIndex(TABLE, "by_group", List.of(GROUP));
  static final SchemaChange.AddIndex SLOT_INDEX =
      new SchemaChange.AddIndex(TABLE, "by_slot", List.of("slot", SERIAL));

  static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          List.of("partition"),
          List.of("slot"),
          List.of(
              Column.of("partition", ColumnType.INT64),
              Column.of("slot", ColumnType.INT64),
              Column.of("value", ColumnType.STRING),
              Column.of(GROUP, ColumnType.INT64).withNullable(),
              Column.of(SERIAL, ColumnType.INT64)));

  /** Returns the register that a scanned row belongs to. */
  static RowRegister ofRow(Payloads payloads, Map<String, Value> row) {
    return new RowRegister(
        payloads,
        Math.toIntExact(requireNonNull(row.get("partition")).asLong()),
        Math.toIntExact(requireNonNull(row.get("slot")).asLong()));
  }

  /** Returns the value of {@link #GROUP}, which is null for group 0. */
  static Value encodeGroup(int group) {
    return group == 0 ? Value.NULL : Value.of(group);
  }

  int getGroup() {
    return (partition + slot) % GROUP_COUNT;
  }

  @Override
  public String key() {
    return "row-" + partition + "/" + slot;
  }

  @Override
  public Operation createGet(boolean forUpdate) {
    return new Operation.RowGet(TABLE, createKey(), forUpdate);
  }

  @Override
  public long decodeValue(Result result) {
    return result instanceof Result.None
        ? Access.ABSENT
        : payloads.decode(requireNonNull(((Result.Row) result).columns().get("value")).asString());
  }

  @Override
  public Operation createCheck(long expectedValue) {
    boolean exists = expectedValue != Access.ABSENT;
    Map<String, Value> values = exists ? createValues(expectedValue) : Map.of();
    return new Operation.RowCheck(TABLE, createKey(), exists, values, Map.of(), Map.of());
  }

  @Override
  public Operation createInsert(long value) {
    return new Operation.RowInsert(TABLE, createKey(), createValues(value));
  }

  @Override
  public Operation createPut(long value) {
    return new Operation.RowPut(TABLE, createKey(), createValues(value));
  }

  @Override
  public Operation createUpdate(long value) {
    return new Operation.RowUpdate(TABLE, createKey(), createValues(value));
  }

  @Override
  public Operation createDelete() {
    return new Operation.RowDelete(TABLE, createKey());
  }

  @Override
  public Operation createComputedUpdate(long value) {
    return new Operation.RowExpressionUpdate(
        TABLE,
        createKey(),
        Map.of(SERIAL, Value.of(value)),
        Map.of("value", "size(value) > 0 ? next : value"),
        Map.of("next", Value.of(payloads.encode(value))),
        "value != next");
  }

  private Map<String, Value> createKey() {
    return new TreeMap<>(Map.of("partition", Value.of(partition), "slot", Value.of(slot)));
  }

  private Map<String, Value> createValues(long value) {
    return new TreeMap<>(
        Map.of(
            "value",
            Value.of(payloads.encode(value)),
            GROUP,
            encodeGroup(getGroup()),
            SERIAL,
            Value.of(value)));
  }
}
