package io.twofold.node;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Result;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Scans a table for a value outside a column's bounds. */
record BoundsCheck(TransactionService transactions, TableSchema schema, Column column) {
  private static final int PAGE_ROWS = 4_000;

  /** Fails with BOUND_VIOLATED at the first such value. */
  CompletableFuture<?> run() {
    SnapshotScan.PageHandler pageChecker =
        (_, page, _) -> {
          ((Result.Rows) page).rows().forEach(this::checkRow);
          return CompletableFuture.allOf();
        };
    return new SnapshotScan(
            transactions::submit, List.of(StoreName.ofTable(schema.name())), PAGE_ROWS, pageChecker)
        .scanStores();
  }

  static boolean isViolation(Throwable failure) {
    return failure.getCause() instanceof TwofoldException cause
        && cause.getError().code() == ErrorCode.BOUND_VIOLATED;
  }

  private void checkRow(Map<String, Value> row) {
    Value value = row.get(column.name());
    if (value == null) {
      throw TwofoldException.invalid(
          ErrorCode.UNKNOWN_COLUMN,
          "column " + column.name() + " was renamed or dropped while its rows were checked");
    }
    if (!column.isWithinBounds(value)) {
      String key =
          row.entrySet().stream()
              .filter(entry -> schema.isKeyColumn(entry.getKey()))
              .map(entry -> entry.getKey() + "=" + entry.getValue().describe())
              .collect(Collectors.joining(", "));
      throw TwofoldException.invalid(
          ErrorCode.BOUND_VIOLATED,
          "column %s of row (%s) of table %s is %s, outside the new bounds"
              .formatted(column.name(), key, schema.name(), value.describe()));
    }
  }
}
