package io.twofold.api.wire;

import static io.twofold.api.v1.Proto.Operation.ROW_ADD_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_CHECK_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_DELETE_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_GET_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_INSERT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_PUT_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_SCAN_FIELD_NUMBER;
import static io.twofold.api.v1.Proto.Operation.ROW_UPDATE_FIELD_NUMBER;

import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.util.Map;

/** The row operations, whose messages number their fields alike. */
final class RowOperationWire {
  static final int TABLE = 1;
  static final int KEY = 2;
  static final int VALUES = 3;
  static final int FOR_UPDATE = 4;
  static final int EXISTS = 5;
  static final int LOWER_BOUND = 6;
  static final int UPPER_BOUND = 7;
  static final int LIMIT = 8;
  static final int CURSOR = 9;
  static final int REVERSE = 10;
  static final int CREATE = 11;
  static final int FILTER = 20;
  static final int INDEX = 21;

  private RowOperationWire() {}

  /** Returns whether {@code field} is a repeated {@code Field}. */
  static boolean hasColumns(int field) {
    return field == KEY || field == VALUES || field == LOWER_BOUND || field == UPPER_BOUND;
  }

  /** Writes the fields of an {@code Operation}. */
  static void write(WireWriter writer, Operation.RowOperation operation) {
    int start;
    if (operation instanceof Operation.RowAdd add) {
      start = begin(writer, ROW_ADD_FIELD_NUMBER, add, add.deltas());
    } else if (operation instanceof Operation.RowGet get) {
      start = begin(writer, ROW_GET_FIELD_NUMBER, get, Map.of());
      writer.writeFlag(FOR_UPDATE, get.forUpdate());
    } else if (operation instanceof Operation.RowInsert insert) {
      start = begin(writer, ROW_INSERT_FIELD_NUMBER, insert, insert.values());
    } else if (operation instanceof Operation.RowPut put) {
      start = begin(writer, ROW_PUT_FIELD_NUMBER, put, put.values());
    } else if (operation instanceof Operation.RowUpdate update) {
      start = begin(writer, ROW_UPDATE_FIELD_NUMBER, update, update.values());
    } else if (operation instanceof Operation.RowDelete delete) {
      start = begin(writer, ROW_DELETE_FIELD_NUMBER, delete, Map.of());
    } else if (operation instanceof Operation.RowScan scan) {
      start = begin(writer, ROW_SCAN_FIELD_NUMBER, scan, Map.of());
      ValueWire.writeColumns(writer, LOWER_BOUND, scan.from());
      ValueWire.writeColumns(writer, UPPER_BOUND, scan.to());
      writer.writeUnlessZero(LIMIT, scan.limit());
      writer.writeString(CURSOR, scan.cursor());
      writer.writeFlag(REVERSE, scan.reverse());
      Operation.RowFilter filter = scan.filter();
      if (filter != null) {
        RowFilterView.write(writer, filter);
      }
      writer.writeString(INDEX, scan.index());
    } else if (operation instanceof Operation.RowExpressionUpdate update) {
      start = begin(writer, ROW_UPDATE_FIELD_NUMBER, update, update.values());
      ExpressionFields.writeCondition(writer, update.condition(), update.parameters());
      ExpressionFields.writeColumnExpressions(writer, update.expressions());
    } else if (operation instanceof Operation.RowBoundedAdd add) {
      start = begin(writer, ROW_ADD_FIELD_NUMBER, add, add.deltas());
      ValueWire.writeColumns(writer, LOWER_BOUND, add.min());
      ValueWire.writeColumns(writer, UPPER_BOUND, add.max());
      writer.writeFlag(CREATE, add.create());

    } else {
      Operation.RowCheck check = (Operation.RowCheck) operation;
      start = begin(writer, ROW_CHECK_FIELD_NUMBER, check, check.values());
      writer.writeOptionalBoolean(EXISTS, check.exists());
      ValueWire.writeColumns(writer, LOWER_BOUND, check.min());
      ValueWire.writeColumns(writer, UPPER_BOUND, check.max());
    }
    writer.endMessage(start);
  }

  private static int begin(
      WireWriter writer, int kind, Operation.RowOperation operation, Map<String, Value> values) {
    int start = writer.beginMessage(kind);
    writer.writeString(TABLE, operation.table());
    ValueWire.writeColumns(writer, KEY, operation.key());
    ValueWire.writeColumns(writer, VALUES, values);
    return start;
  }
}
