package io.twofold.server.access;

import io.twofold.api.wire.FieldView;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.api.wire.RowOperationView.Kind;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;

/** Refuses a write whose outcome would depend on the rows of a table outside a scope (R150). */
final class ForeignKeyCheck {
  private ForeignKeyCheck() {}

  static void requireRelatedTables(Scope scope, RequestView request, Catalog catalog) {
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
    // A trigger or a generated column can set a column that the write does not name.
    if (schema.columns().stream().anyMatch(column -> column.traits().isChecked())) {
      return true;
    }
    if (write.kind() == Kind.INSERT || write.kind() == Kind.PUT) {
      return columnNames.stream().noneMatch(name -> isNull(write, schema.getColumn(name)));
    }
    return write.create()
        || columnNames.stream()
            .anyMatch(
                name ->
                    write.values().find(name) != null
                        || write.expressions().columnExpressions().containsKey(name));
  }

  /** Returns whether an insert or put leaves {@code column} null, so that it references no row. */
  private static boolean isNull(RowOperationView write, Column column) {
    FieldView field = write.values().find(column.name());
    return field == null
        ? column.nullable() && column.defaultValue() == null && !column.traits().isComputed()
        : field.getValue() instanceof Value.Null;
  }
}
