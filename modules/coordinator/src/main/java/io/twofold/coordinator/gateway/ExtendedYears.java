package io.twofold.coordinator.gateway;

import io.twofold.model.Catalog;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Releases up to 0.2.0 accepted timestamps outside the years 0000 to 9999 as plain text. The resend
 * of such a request binds, to the same fingerprint, only in the spelling that imports use.
 */
record ExtendedYears(TableSchema schema) {
  /** Returns {@code request} in that spelling. */
  static Request.OneShot convertRequest(Request.OneShot request, Catalog catalog) {
    List<Operation> operations =
        request.operations().stream()
            .map(
                operation ->
                    operation instanceof Operation.RowOperation row
                            && catalog.tables().containsKey(row.table())
                        ? new ExtendedYears(catalog.getTable(row.table()).schema())
                            .convertOperation(row)
                        : operation)
            .toList();
    return new Request.OneShot(request.id(), operations, request.timeoutMs());
  }

  private Operation convertOperation(Operation.RowOperation operation) {
    String table = operation.table();
    Map<String, Value> key = convertColumns(operation.key());
    return switch (operation) {
      case Operation.RowGet get -> new Operation.RowGet(table, key, get.forUpdate());
      case Operation.RowScan scan ->
          new Operation.RowScan(
              table,
              key,
              convertColumns(scan.from()),
              convertColumns(scan.to()),
              scan.limit(),
              scan.cursor(),
              scan.reverse(),
              scan.filter(),
              scan.index());
      case Operation.RowInsert insert ->
          new Operation.RowInsert(table, key, convertColumns(insert.values()));
      case Operation.RowPut put -> new Operation.RowPut(table, key, convertColumns(put.values()));
      case Operation.RowUpdate update ->
          new Operation.RowUpdate(table, key, convertColumns(update.values()));
      case Operation.RowAdd add -> new Operation.RowAdd(table, key, add.deltas());
      case Operation.RowDelete _ -> new Operation.RowDelete(table, key);
      case Operation.RowCheck check ->
          new Operation.RowCheck(
              table,
              key,
              check.exists(),
              convertColumns(check.values()),
              convertColumns(check.min()),
              convertColumns(check.max()));
      case Operation.RowExpressionUpdate _, Operation.RowBoundedAdd _ -> operation;
    };
  }

  private Map<String, Value> convertColumns(Map<String, Value> columns) {
    Map<String, Value> converted = new LinkedHashMap<>(columns);
    converted.replaceAll(
        (name, value) ->
            isTimestampColumn(name) && value instanceof Value.Text text
                ? convertTime(text)
                : value);
    return converted;
  }

  private boolean isTimestampColumn(String name) {
    return schema
        .findColumn(name)
        .filter(column -> column.type() == ColumnType.TIMESTAMP)
        .isPresent();
  }

  private static Value convertTime(Value.Text text) {
    try {
      Value time = Value.of(OffsetDateTime.parse(text.value()).toInstant());
      return ColumnType.TIMESTAMP.allowExtendedYear(time) instanceof Value.Text extended
          ? extended
          : text;
    } catch (DateTimeException _) {
      return text;
    }
  }
}
