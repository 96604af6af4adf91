package io.twofold.node;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Scans a table, one short transaction for each page, for a value outside a column's bounds. */
record BoundsCheck(TransactionService transactions, TableSchema schema, Column column) {
  private static final int PAGE_ROWS = 4_000;

  /** Fails with BOUND_VIOLATED at the first such value. */
  CompletableFuture<@Nullable Void> run() {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    checkPage(null, result);
    return result;
  }

  static boolean isViolation(Throwable failure) {
    return failure.getCause() instanceof TwofoldException cause
        && cause.getError().code() == ErrorCode.BOUND_VIOLATED;
  }

  private void checkPage(@Nullable String cursor, CompletableFuture<@Nullable Void> result) {
    Operation scan =
        new Operation.RowScan(schema.name(), Map.of(), Map.of(), Map.of(), PAGE_ROWS, cursor);
    transactions
        .submit(new Request.OneShot(null, List.of(scan)))
        .thenAccept(
            reply -> {
              if (!reply.isCommitted()) {
                throw new TwofoldException(
                    Status.UNKNOWN,
                    new TransactionError(
                        ErrorCode.UNAVAILABLE,
                        "cannot check the rows of table "
                            + schema.name()
                            + ": "
                            + requireNonNull(reply.error()).message()));
              }
              Result.Rows page = (Result.Rows) reply.results().getFirst();
              page.rows().forEach(this::checkRow);
              if (page.cursor() == null) {
                result.complete(null);
              } else {
                checkPage(page.cursor(), result);
              }
            })
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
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
