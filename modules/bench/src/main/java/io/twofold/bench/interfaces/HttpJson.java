package io.twofold.bench.interfaces;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The HTTP form of the requests that this workload sends, whose columns are integers or written as
 * strings.
 */
final class HttpJson {
  private HttpJson() {}

  static String getPath(Request request) {
    return switch (request) {
      case Request.Begin _ -> "/v1/transactions/begin";
      case Request.Execute _ -> "/v1/transactions/execute";
      case Request.Commit _ -> "/v1/transactions/commit";
      case Request.OpenSnapshot _ -> "/v1/snapshots";
      case Request.CloseSnapshot _ -> "/v1/snapshots/close";
      default -> "/v1/transactions";
    };
  }

  static ObjectNode encode(Request request) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    switch (request) {
      case Request.OneShot oneShot ->
          addOperations(json.put("id", oneShot.id()), oneShot.operations());
      case Request.OpenSnapshot open -> json.put("lease_ms", open.leaseMs());
      case Request.ReadSnapshot read ->
          addOperations(json.put("snapshot", read.snapshot()), read.operations());
      case Request.CloseSnapshot close -> json.put("snapshot", close.snapshot());
      case Request.Begin begin -> json.put("id", begin.id());
      case Request.Execute step ->
          addOperations(
              json.put("handle", step.handle()).put("step", step.step()), step.operations());
      case Request.Commit step ->
          addOperations(
              json.put("handle", step.handle()).put("step", step.step()), step.operations());
      default -> throw new IllegalArgumentException("the workload never sends " + request);
    }
    return json;
  }

  static Reply decode(JsonNode json) {
    JsonNode error = json.path("error");
    return new Reply(
        json.path("id").textValue(),
        Status.valueOf(json.path("status").asText()),
        json.path("results").valueStream().map(HttpJson::decodeResult).toList(),
        error.isObject()
            ? new TransactionError(
                ErrorCode.valueOf(error.path("code").asText()), error.path("message").asText())
            : null,
        json.path("duplicate").asBoolean(),
        json.path("results_omitted").asBoolean(),
        json.path(json.has("snapshot") ? "snapshot" : "handle").textValue(),
        null);
  }

  private static void addOperations(ObjectNode request, List<Operation> operations) {
    request.putArray("operations").addAll(operations.stream().map(HttpJson::encode).toList());
  }

  private static ObjectNode encode(Operation operation) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (operation instanceof Operation.RowOperation row) {
      addColumns(json.put("table", row.table()), "key", row.key());
    } else if (operation instanceof Operation.DocumentOperation document) {
      json.put("collection", document.collection())
          .put(document instanceof Operation.DocumentScan ? "prefix" : "key", document.key());
    }
    return switch (operation) {
      case Operation.RowGet get -> json.put("op", "row.get").put("for_update", get.forUpdate());
      case Operation.RowScan scan ->
          json.put("op", "row.scan").put("limit", scan.limit()).put("reverse", scan.reverse());
      case Operation.RowAdd add -> addColumns(json.put("op", "row.add"), "deltas", add.deltas());
      case Operation.RowExpressionUpdate update ->
          addColumns(json.put("op", "row.update"), "parameters", update.parameters())
              .putPOJO("expressions", update.expressions())
              .put("condition", update.condition());
      case Operation.DocumentGet get ->
          json.put("op", "document.get").put("path", get.path()).putPOJO("slice", get.slice());
      case Operation.DocumentScan scan ->
          json.put("op", "document.scan").put("limit", scan.limit());
      case Operation.DocumentPut put ->
          json.put("op", "document.put").putRawValue("value", new RawValue(put.json()));
      case Operation.DocumentSet set ->
          json.put("op", "document.set")
              .put("path", set.path())
              .putRawValue("value", new RawValue(set.json()));
      case Operation.DocumentAppend append ->
          json.put("op", "document.append")
              .put("path", append.path())
              .put("create", append.create())
              .putRawValue("value", new RawValue(append.json()));
      default -> throw new IllegalArgumentException("the workload never sends " + operation);
    };
  }

  private static ObjectNode addColumns(ObjectNode json, String field, Map<String, Value> columns) {
    columns.forEach(
        (name, value) ->
            json.withObjectProperty(field)
                .set(
                    name,
                    value instanceof Value.Int64(long number)
                        ? json.numberNode(number)
                        : json.textNode(value.describe())));
    return json;
  }

  private static Result decodeResult(JsonNode json) {
    if (json.has("rows")) {
      return new Result.Rows(
          json.get("rows").valueStream().map(HttpJson::decodeRow).toList(), null);
    }
    if (json.has("documents")) {
      return new Result.Documents(
          json.get("documents")
              .valueStream()
              .map(
                  document ->
                      new Result.ScannedDocument(
                          document.get("key").asText(), document.get("value").toString()))
              .toList(),
          null);
    }
    if (json.has("value")) {
      return new Result.Document(json.get("value").toString());
    }
    return json.isNull() ? Result.NONE : new Result.Row(decodeRow(json));
  }

  private static Map<String, Value> decodeRow(JsonNode json) {
    Map<String, Value> columns = new LinkedHashMap<>();
    json.forEachEntry(
        (name, value) ->
            columns.put(
                name, value.isTextual() ? Value.of(value.asText()) : Value.of(value.asLong())));
    return columns;
  }
}
