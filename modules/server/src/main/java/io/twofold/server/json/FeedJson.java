package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.model.ChangeToken;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the change feed's requests and writes its pages. */
public final class FeedJson {
  private FeedJson() {}

  public static Request readRequest(JsonInput input) {
    JsonFields fields =
        input.asObject().allowOnly("cursor", "limit", "partition", "partition_count");
    return new Request.ReadFeed(
        fields.getString("cursor"),
        fields.getIntOrZero("limit"),
        fields.getIntOrZero("partition"),
        fields.getIntOrZero("partition_count"));
  }

  public static Request readChange(JsonInput input, boolean enables, @Nullable ChangeToken token) {
    input.asObject().allowOnly();
    return enables ? new Request.EnableFeed(token) : new Request.DisableFeed(token);
  }

  public static JsonOutput encodeCursor(Result.Feed page) {
    return JsonOutput.ofObject(json -> json.writeStringField("cursor", page.cursor()));
  }

  public static JsonOutput encodePage(Result.Feed page) {
    return JsonOutput.ofObject(
        json -> {
          JsonOutput.writeArrayField(
              json,
              "transactions",
              page.transactions(),
              transaction -> encodeTransaction(transaction, null));
          json.writeStringField("cursor", page.cursor());
        });
  }

  /**
   * Encodes a transaction on one line, with the {@code cursor} that follows it if that is known.
   */
  public static JsonOutput encodeTransaction(FeedTransaction transaction, @Nullable String cursor) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("id", transaction.id());
          json.writeStringField("commit_time", transaction.commitTime().toString());
          json.writeStringField("position", transaction.position());
          json.writeNumberField("catalog_version", transaction.catalogVersion());
          JsonOutput.writeArrayField(
              json, "operations", transaction.operations(), FeedJson::encodeWrite);
          if (transaction.schemaChange() != null) {
            json.writeFieldName("schema_change");
            SchemaJson.encodeChange(transaction.schemaChange()).writeTo(json);
          }
          if (cursor != null) {
            json.writeStringField("cursor", cursor);
          }
        });
  }

  public static JsonOutput encodeWrite(Operation write) {
    return JsonOutput.ofObject(
        json -> {
          switch (write) {
            case Operation.RowInsert insert ->
                writeRow(json, "row.insert", insert, "values", insert.values());
            case Operation.RowPut put -> writeRow(json, "row.put", put, "values", put.values());
            case Operation.RowUpdate update ->
                writeRow(json, "row.update", update, "values", update.values());
            case Operation.RowAdd add -> writeRow(json, "row.add", add, "deltas", add.deltas());
            case Operation.RowDelete delete -> writeRowKey(json, "row.delete", delete);
            case Operation.DocumentInsert insert ->
                writeDocument(json, "document.insert", insert, null, insert.json());
            case Operation.DocumentPut put ->
                writeDocument(json, "document.put", put, null, put.json());
            case Operation.DocumentSet set -> {
              writeDocument(json, "document.set", set, set.path(), set.json());
              writeCreate(json, set.create());
            }
            case Operation.DocumentAppend append -> {
              writeDocument(json, "document.append", append, append.path(), append.json());
              writeCreate(json, append.create());
            }
            case Operation.DocumentUnset unset ->
                writeDocument(json, "document.unset", unset, unset.path(), null);
            case Operation.DocumentDelete delete ->
                writeDocument(json, "document.delete", delete, null, null);
            default -> throw new IllegalArgumentException("not a write: " + write);
          }
        });
  }

  private static void writeRow(
      JsonGenerator json,
      String op,
      Operation.RowOperation write,
      String fieldName,
      Map<String, Value> columns)
      throws IOException {
    writeRowKey(json, op, write);
    json.writeFieldName(fieldName);
    ReplyJson.encodeRow(columns).writeTo(json);
  }

  private static void writeRowKey(JsonGenerator json, String op, Operation.RowOperation write)
      throws IOException {
    json.writeStringField("op", op);
    json.writeStringField("table", write.table());
    json.writeFieldName("key");
    ReplyJson.encodeRow(write.key()).writeTo(json);
  }

  private static void writeDocument(
      JsonGenerator json,
      String op,
      Operation.DocumentOperation write,
      @Nullable String path,
      @Nullable String value)
      throws IOException {
    json.writeStringField("op", op);
    json.writeStringField("collection", write.collection());
    json.writeStringField("key", write.key());
    if (path != null) {
      json.writeStringField("path", path);
    }
    if (value != null) {
      json.writeFieldName("value");
      // In valid JSON a line break can only be white space.
      json.writeRawValue(value.replace('\n', ' ').replace('\r', ' '));
    }
  }

  private static void writeCreate(JsonGenerator json, boolean create) throws IOException {
    if (create) {
      json.writeBooleanField("create", true);
    }
  }
}
