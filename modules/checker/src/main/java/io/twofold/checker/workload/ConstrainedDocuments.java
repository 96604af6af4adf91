package io.twofold.checker.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores the table {@link #BADGES} of {@link ConstrainedRows} as a collection, so that one model
 * covers the constraints of both stores.
 */
final class ConstrainedDocuments {
  static final String BADGES = "checker_badges";

  private ConstrainedDocuments() {}

  static SchemaChange translateAddition(SchemaChange.AddIndex add) {
    return add.table().equals(BADGES)
        ? new SchemaChange.AddCollectionIndex(
            BADGES, add.name(), add.columns().stream().map(name -> "/" + name).toList(), true)
        : add;
  }

  static List<Operation> translateOperations(List<Operation> operations) {
    return operations.stream()
        .map(Operation.RowOperation.class::cast)
        .map(row -> row.table().equals(BADGES) ? translateOperation(row) : row)
        .toList();
  }

  static Map<String, Value> decodeColumns(Result.Document document) {
    Map<String, Value> columns = new HashMap<>();
    for (String name : List.of("code", "owner")) {
      JsonNode value = Payloads.parseDocument(document).path(name);
      columns.put(name, value.isNumber() ? Value.of(value.asLong()) : Value.NULL);
    }
    return columns;
  }

  private static Operation translateOperation(Operation.RowOperation operation) {
    String key = encodeColumn(operation.key(), "id");
    return switch (operation) {
      case Operation.RowGet _ -> new Operation.DocumentGet(BADGES, key, "", false);
      case Operation.RowDelete _ -> new Operation.DocumentDelete(BADGES, key);
      case Operation.RowAdd _ -> new Operation.DocumentAppend(BADGES, key, "/counts", "1", false);
      case Operation.RowUpdate update ->
          new Operation.DocumentSet(
              BADGES, key, "/owner", encodeColumn(update.values(), "owner"), false);
      case Operation.RowExpressionUpdate update ->
          new Operation.DocumentExpressionSet(
              BADGES,
              key,
              "/code",
              requireNonNull(update.expressions().get("code")).replace("code", "document.code"),
              false,
              Map.of(),
              null);
      case Operation.RowPut put ->
          new Operation.DocumentPut(
              BADGES,
              key,
              "{\"code\":%s,\"owner\":%s}"
                  .formatted(
                      encodeColumn(put.values(), "code"), encodeColumn(put.values(), "owner")));
      default -> throw new IllegalArgumentException("no such operation is drawn: " + operation);
    };
  }

  private static String encodeColumn(Map<String, Value> columns, String name) {
    return columns.get(name) instanceof Value.Int64(long number) ? Long.toString(number) : "null";
  }
}
