package io.twofold.server.json;

import io.twofold.api.ComputedList;
import io.twofold.api.Requests;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads requests. */
public final class RequestJson {
  private RequestJson() {}

  public static Request readOneShot(JsonInput input) {
    JsonFields fields =
        input.asObject().allowOnly("id", "snapshot", "operations", "timeout_ms", "priority");
    return Requests.createTransaction(
        fields.getStringOrNull("id"),
        fields.getStringOrNull("snapshot"),
        readOperations(fields.get("operations")),
        fields.getIntOrZero("timeout_ms"),
        readPriority(fields.getStringOrNull("priority")));
  }

  private static Priority readPriority(@Nullable String text) {
    return switch (text) {
      case null -> Priority.NORMAL;
      case "normal" -> Priority.NORMAL;
      case "background" -> Priority.BACKGROUND;
      default ->
          throw JsonInput.malformed(
              "priority must be normal or background, got " + JsonInput.abbreviate(text));
    };
  }

  /** Returns the transactions of a batch, unread, so that each can be INVALID by itself. */
  public static List<JsonInput> splitBatch(JsonInput input) {
    return input.asObject().allowOnly("transactions").get("transactions").asList();
  }

  public static Request readBegin(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("id", "lease_ms", "fingerprint");
    return new Request.Begin(
        fields.getStringOrNull("id"),
        fields.getIntOrZero("lease_ms"),
        fields.getStringOrNull("fingerprint"));
  }

  public static Request readExecute(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("handle", "step", "operations", "timeout_ms");
    return new Request.Execute(
        fields.getString("handle"),
        fields.get("step").asNonNegativeInt(),
        readOperations(fields.get("operations")),
        fields.getIntOrZero("timeout_ms"));
  }

  public static Request readCommit(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("handle", "step", "operations", "timeout_ms");
    return new Request.Commit(
        fields.getString("handle"),
        fields.getIntOrZero("step"),
        fields.find("operations").map(RequestJson::readOperations).orElse(List.of()),
        fields.getIntOrZero("timeout_ms"));
  }

  public static Request readRollback(JsonInput input) {
    return new Request.Rollback(input.asObject().allowOnly("handle").getString("handle"));
  }

  public static Request readAbandon(JsonInput input) {
    return new Request.Abandon(input.asObject().allowOnly("handle").getString("handle"));
  }

  public static Request readResolve(JsonInput input) {
    return new Request.Resolve(input.asObject().allowOnly("id").getString("id"));
  }

  public static Request readOpenSnapshot(JsonInput input) {
    return new Request.OpenSnapshot(
        input.asObject().allowOnly("lease_ms").getIntOrZero("lease_ms"));
  }

  public static Request readCloseSnapshot(JsonInput input) {
    return new Request.CloseSnapshot(input.asObject().allowOnly("snapshot").getString("snapshot"));
  }

  /**
   * The operations of a large request are read, and may be INVALID, only when they are accessed.
   */
  private static List<Operation> readOperations(JsonInput input) {
    List<JsonInput> elements = input.asList();
    List<Operation> operations =
        new ComputedList<>(
            elements.size(),
            index -> {
              try {
                return readOperation(elements.get(index));
              } catch (TwofoldException e) {
                throw e.withOperationIndex(index);
              }
            });
    return input.isLarge() ? operations : new ArrayList<>(operations);
  }

  private static Operation readOperation(JsonInput input) {
    String op = input.asObject().getString("op");
    JsonFields fields = input.asObject().withName(op);
    if (op.equals("row.scan")) {
      return ScanJson.readRowScan(fields);
    }
    if (op.equals("document.scan")) {
      return ScanJson.readDocumentScan(fields);
    }
    fields.allowOnly(listFieldNames(op));
    return op.startsWith("row.") ? readRowOperation(op, fields) : readDocumentOperation(op, fields);
  }

  private static String[] listFieldNames(String op) {
    return switch (op) {
      case "row.get" -> new String[] {"op", "table", "key", "for_update"};
      case "row.insert", "row.put" -> new String[] {"op", "table", "key", "values"};
      case "row.update" ->
          new String[] {"op", "table", "key", "values", "expressions", "parameters", "condition"};
      case "row.add" -> new String[] {"op", "table", "key", "deltas", "create", "min", "max"};
      case "row.delete" -> new String[] {"op", "table", "key"};
      case "row.check" -> new String[] {"op", "table", "key", "exists", "values", "min", "max"};
      case "document.get" ->
          new String[] {"op", "collection", "key", "path", "for_update", "slice"};
      case "document.insert", "document.put" ->
          new String[] {"op", "collection", "key", "value", "parameters", "condition"};
      case "document.set" ->
          new String[] {
            "op",
            "collection",
            "key",
            "path",
            "value",
            "create",
            "expression",
            "parameters",
            "condition"
          };
      case "document.append" ->
          new String[] {
            "op", "collection", "key", "path", "value", "create", "parameters", "condition"
          };
      case "document.unset" ->
          new String[] {"op", "collection", "key", "path", "parameters", "condition"};
      case "document.delete" -> new String[] {"op", "collection", "key", "parameters", "condition"};
      case "document.check" ->
          new String[] {"op", "collection", "key", "path", "exists", "value", "length"};
      default -> throw createUnknownOpException(op);
    };
  }

  private static Operation readRowOperation(String op, JsonFields fields) {
    String table = fields.getString("table");
    Map<String, Value> key = fields.get("key").asColumns();
    return switch (op) {
      case "row.get" -> new Operation.RowGet(table, key, fields.getBooleanOrFalse("for_update"));
      case "row.insert" -> new Operation.RowInsert(table, key, fields.getColumnsOrEmpty("values"));
      case "row.put" -> new Operation.RowPut(table, key, fields.getColumnsOrEmpty("values"));
      case "row.update" -> readRowUpdate(table, key, fields);
      case "row.add" -> readRowAdd(table, key, fields);
      case "row.delete" -> new Operation.RowDelete(table, key);
      case "row.check" ->
          new Operation.RowCheck(
              table,
              key,
              fields.find("exists").map(JsonInput::asBoolean).orElse(null),
              fields.getColumnsOrEmpty("values"),
              fields.getColumnsOrEmpty("min"),
              fields.getColumnsOrEmpty("max"));
      default -> throw createUnknownOpException(op);
    };
  }

  private static Operation readRowUpdate(String table, Map<String, Value> key, JsonFields fields) {
    Map<String, String> expressions = new LinkedHashMap<>();
    fields
        .getColumnsOrEmpty("expressions")
        .forEach(
            (column, source) -> {
              if (!(source instanceof Value.Text)) {
                throw JsonInput.malformed(
                    "the expression of column "
                        + JsonInput.abbreviate(column)
                        + " must be a string");
              }
              expressions.put(column, source.asString());
            });
    Map<String, Value> values =
        expressions.isEmpty()
            ? fields.get("values").asColumns()
            : fields.getColumnsOrEmpty("values");
    String condition = fields.getStringOrNull("condition");
    return expressions.isEmpty() && condition == null
        ? new Operation.RowUpdate(table, key, values)
        : new Operation.RowExpressionUpdate(
            table, key, values, expressions, fields.getParameters(), condition);
  }

  private static Operation readRowAdd(String table, Map<String, Value> key, JsonFields fields) {
    Map<String, Value> deltas = fields.get("deltas").asColumns();
    boolean create = fields.getBooleanOrFalse("create");
    Map<String, Value> min = fields.getColumnsOrEmpty("min");
    Map<String, Value> max = fields.getColumnsOrEmpty("max");
    return !create && min.isEmpty() && max.isEmpty()
        ? new Operation.RowAdd(table, key, deltas)
        : new Operation.RowBoundedAdd(table, key, deltas, create, min, max);
  }

  private static Operation readDocumentOperation(String op, JsonFields fields) {
    String expression = fields.getStringOrNull("expression");
    String condition = fields.getStringOrNull("condition");
    Map<String, Value> parameters = fields.getParameters();
    if (expression == null) {
      Operation.DocumentOperation operation = readPlainDocumentOperation(op, fields);
      return condition == null
          ? operation
          : new Operation.DocumentConditionalWrite(operation, parameters, condition);
    }
    if (fields.findAllowingNull("value").isPresent()) {
      throw JsonInput.malformed("document.set takes either value or expression, not both");
    }
    return new Operation.DocumentExpressionSet(
        fields.getString("collection"),
        fields.getString("key"),
        fields.getString("path"),
        expression,
        fields.getBooleanOrFalse("create"),
        parameters,
        condition);
  }

  private static Operation.DocumentOperation readPlainDocumentOperation(
      String op, JsonFields fields) {
    String collection = fields.getString("collection");
    String key = fields.getString("key");
    String optionalPath = fields.getStringOrEmpty("path");
    boolean create = fields.getBooleanOrFalse("create");
    return switch (op) {
      case "document.get" ->
          new Operation.DocumentGet(
              collection,
              key,
              optionalPath,
              fields.getBooleanOrFalse("for_update"),
              fields.find("slice").map(RequestJson::readSlice).orElse(null));
      case "document.insert" -> new Operation.DocumentInsert(collection, key, readDocument(fields));
      case "document.put" -> new Operation.DocumentPut(collection, key, readDocument(fields));
      case "document.set" ->
          new Operation.DocumentSet(
              collection, key, fields.getString("path"), readDocument(fields), create);
      case "document.append" ->
          new Operation.DocumentAppend(
              collection, key, fields.getString("path"), readDocument(fields), create);
      case "document.unset" ->
          new Operation.DocumentUnset(collection, key, fields.getString("path"));
      case "document.delete" -> new Operation.DocumentDelete(collection, key);
      case "document.check" ->
          new Operation.DocumentCheck(
              collection,
              key,
              optionalPath,
              fields.find("exists").map(JsonInput::asBoolean).orElse(null),
              fields.findAllowingNull("value").map(JsonInput::getSourceText).orElse(null),
              fields.find("length").map(JsonInput::asNonNegativeInt).orElse(null));
      default -> throw createUnknownOpException(op);
    };
  }

  private static String readDocument(JsonFields fields) {
    return fields.get("value").getSourceText();
  }

  private static TwofoldException createUnknownOpException(String op) {
    return JsonInput.malformed(
        "unknown op "
            + JsonInput.abbreviate(op)
            + "; expected row.{get,scan,insert,put,update,add,delete,check}"
            + " or document.{get,scan,insert,put,set,append,unset,delete,check}");
  }

  private static Operation.ArraySlice readSlice(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("start", "count");
    return new Operation.ArraySlice(
        fields.find("start").map(JsonInput::asInt).orElse(0),
        fields.find("count").map(JsonInput::asNonNegativeInt).orElse(Integer.MAX_VALUE));
  }
}
