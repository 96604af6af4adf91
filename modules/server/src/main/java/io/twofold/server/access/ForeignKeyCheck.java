package io.twofold.server.access;

import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.api.wire.RowOperationView.Kind;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Refuses a write whose outcome would depend on the rows of a table outside a scope (R150). */
final class ForeignKeyCheck {
  private ForeignKeyCheck() {}

  static void requireRelatedTables(Scope scope, RequestView request, Catalog catalog) {
    if (!ScopePlans.hasOutsideRelation(scope, catalog)) {
      return;
    }
    for (int index = 0; index < request.getOperationCount(); index++) {
      if (request.readOperation(index) instanceof RowOperationView row
          && row.isWrite()
          && probesOtherTable(scope, row, catalog.getTable(row.table().toString()))) {
        throw TwofoldException.invalid(
                ErrorCode.PERMISSION_DENIED,
                "a foreign key checks this write of table %s against a table outside the token's scope"
                    .formatted(row.table()))
            .withOperationIndex(index);
      }
    }
  }

  /**
   * Returns the parent tables outside {@code scope} of each write that may fire a trigger, whose
   * values only a shard sees.
   */
  static Map<Integer, List<String>> listForbiddenParents(
      Scope scope, RequestView request, Catalog catalog) {
    if (!ScopePlans.hasOutsideRelation(scope, catalog)) {
      return Map.of();
    }
    Map<Integer, List<String>> parentsByIndex = new HashMap<>();
    for (int index = 0; index < request.getOperationCount(); index++) {
      if (request.readOperation(index) instanceof RowOperationView row && row.isWrite()) {
        List<String> parents =
            Stream.ofNullable(catalog.tables().get(row.table().toString()))
                .filter(table -> mayFireTrigger(row, table.schema()))
                .flatMap(table -> table.indexes().definitions().stream())
                .flatMap(definition -> Stream.ofNullable(definition.parentTable()))
                .filter(parent -> !scope.hasTable(parent))
                .distinct()
                .toList();
        if (!parents.isEmpty()) {
          parentsByIndex.put(index, parents);
        }
      }
    }
    return parentsByIndex;
  }

  /** An attachment records a table's triggers in the traits of each key column. */
  private static boolean mayFireTrigger(RowOperationView write, TableSchema schema) {
    SqlTraits traits = schema.getColumn(schema.partitionKey().getFirst()).traits();
    return write.kind() != Kind.DELETE
        && (traits.hasUpdateTrigger() || (traits.isChecked() && mayCreateRow(write)));
  }

  private static boolean mayCreateRow(RowOperationView write) {
    return write.kind() == Kind.INSERT || write.kind() == Kind.PUT || write.create();
  }

  private static boolean probesOtherTable(
      Scope scope, RowOperationView write, Catalog.Table table) {
    if (write.kind() == Kind.DELETE) {
      return !table.indexes().childTables().stream().allMatch(scope::hasTable);
    }
    for (TableIndexes.Index index : table.indexes().definitions()) {
      if (index.parentTable() != null
          && !scope.hasTable(index.parentTable())
          && maySetReference(write, table.schema(), index.columns())) {
        return true;
      }
    }
    return false;
  }

  private static boolean maySetReference(
      RowOperationView write, TableSchema schema, List<String> columnNames) {
    List<Column> columns = columnNames.stream().map(schema::getColumn).toList();
    // A reference with a null column is not checked.
    if (columns.stream().anyMatch(column -> isSetToNull(write, column))) {
      return false;
    }
    if (mayCreateRow(write)) {
      if (columns.stream().allMatch(column -> isWritten(write, column) || hasDefault(column))) {
        return true;
      }
    }
    return (write.kind() == Kind.UPDATE || write.kind() == Kind.ADD)
        && columns.stream()
            .anyMatch(
                column ->
                    column.traits().isGenerated()
                        ? hasDryRun(write, schema)
                        : isWritten(write, column));
  }

  /** Only a dry run computes a generated column again (R170). */
  private static boolean hasDryRun(RowOperationView update, TableSchema schema) {
    return schema.columns().stream()
        .anyMatch(
            column ->
                column.traits().hasUpdateTrigger()
                    || (column.traits().isChecked() && isWritten(update, column)));
  }

  private static boolean isSetToNull(RowOperationView write, Column column) {
    FieldView field = write.values().find(column.name());
    return field != null && field.getValue() instanceof Value.Null;
  }

  private static boolean isWritten(RowOperationView write, Column column) {
    return write.values().find(column.name()) != null
        || write.expressions().columnExpressions().containsKey(column.name());
  }

  /** Returns whether a new row has a value in {@code column} even if its write names none. */
  private static boolean hasDefault(Column column) {
    return !column.nullable()
        || column.defaultValue() != null
        || column.traits().isComputed()
        || column.traits().isGenerated();
  }
}
