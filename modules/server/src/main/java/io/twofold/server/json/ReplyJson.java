package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes replies. */
public final class ReplyJson {
  private ReplyJson() {}

  public static JsonOutput encodeReply(Reply reply) {
    return JsonOutput.ofObject(json -> writeFields(json, reply));
  }

  public static JsonOutput encodeBatch(List<Reply> replies) {
    return JsonOutput.ofObject(
        json -> JsonOutput.writeArrayField(json, "replies", replies, ReplyJson::encodeReply));
  }

  /** Encodes the reply that has opened a snapshot. */
  public static JsonOutput encodeSnapshot(Reply reply) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("status", reply.status().name());
          json.writeStringField("snapshot", reply.handle());
          Result.Feed page = reply.findFeedPage();
          json.writeStringField("feed_cursor", page == null ? null : page.cursor());
        });
  }

  /** Returns a row as an object of column names and values. */
  public static JsonOutput encodeRow(Map<String, Value> columns) {
    return JsonOutput.ofObject(
        json -> {
          for (Map.Entry<String, Value> column : columns.entrySet()) {
            writeValueField(json, column.getKey(), column.getValue());
          }
        });
  }

  /** Writes nothing if {@code value} is absent. */
  static void writeValueField(JsonGenerator json, String name, @Nullable Value value)
      throws IOException {
    if (value != null) {
      json.writeFieldName(name);
      encodeValue(value).writeTo(json);
    }
  }

  public static JsonOutput encodeValue(Value value) {
    return switch (value) {
      case Value.Null _ -> JsonGenerator::writeNull;
      case Value.Int64 integer -> json -> json.writeNumber(integer.value());
      case Value.Float64 number -> json -> json.writeNumber(number.value());
      case Value.Text text -> json -> json.writeString(text.value());
      case Value.Bool bool -> json -> json.writeBoolean(bool.value());
      case Value.Bytes bytes -> json -> json.writeBinary(bytes.value());
      case Value.Decimal decimal -> json -> json.writeString(decimal.format());
      case Value.Date date -> json -> json.writeString(date.value().toString());
      case Value.Uuid uuid -> json -> json.writeString(uuid.value().toString());
      case Value.Timestamp timestamp -> json -> json.writeString(timestamp.value().toString());
    };
  }

  private static void writeFields(JsonGenerator json, Reply reply) throws IOException {
    if (reply.id() != null) {
      json.writeStringField("id", reply.id());
    }
    json.writeStringField("status", reply.status().name());
    if (reply.handle() != null) {
      json.writeStringField("handle", reply.handle());
    } else if (reply.resultsOmitted()) {
      json.writeBooleanField("results_omitted", true);
    } else if (reply.isCommitted() || reply.status() == Status.ACTIVE) {
      JsonOutput.writeArrayField(json, "results", reply.results(), ReplyJson::encodeResult);
    }
    if (reply.duplicate()) {
      json.writeBooleanField("duplicate", true);
    }
    if (reply.outcome() != null) {
      json.writeStringField("outcome", reply.outcome().name());
    }
    if (reply.commitTime() != null) {
      json.writeStringField("commit_time", reply.commitTime().toString());
    }
    if (reply.status() == Status.UNDECIDED) {
      json.writeBooleanField("running", reply.running());
    }
    if (reply.error() != null) {
      writeErrorField(json, reply.error());
    }
  }

  private static void writeErrorField(JsonGenerator json, TransactionError error)
      throws IOException {
    json.writeObjectFieldStart("error");
    json.writeStringField("code", error.code().name());
    json.writeStringField("message", error.message());
    json.writeFieldName("operation_index");
    if (error.operationIndex() == TransactionError.NO_OPERATION) {
      json.writeNull();
    } else {
      json.writeNumber(error.operationIndex());
    }
    json.writeEndObject();
  }

  public static JsonOutput encodeResult(Result result) {
    return switch (result) {
      case Result.None _ -> JsonGenerator::writeNull;
      case Result.Feed page -> FeedJson.encodePage(page);
      case Result.Row row -> encodeRow(row.columns());
      case Result.Rows page ->
          JsonOutput.ofObject(
              json -> {
                JsonOutput.writeArrayField(json, "rows", page.rows(), ReplyJson::encodeRow);
                json.writeStringField("cursor", page.cursor());
              });
      case Result.Documents page ->
          JsonOutput.ofObject(
              json -> {
                JsonOutput.writeArrayField(
                    json, "documents", page.documents(), ReplyJson::encodeDocument);
                json.writeStringField("cursor", page.cursor());
              });
      case Result.Document document ->
          JsonOutput.ofObject(
              json -> {
                json.writeFieldName("value");
                json.writeRawValue(document.json());
              });
    };
  }

  private static JsonOutput encodeDocument(Result.ScannedDocument document) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("key", document.key());
          json.writeFieldName("value");
          if (document.json() == null) {
            json.writeNull();
            json.writeBooleanField("absent", true);
          } else {
            json.writeRawValue(document.json());
          }
        });
  }

  public static JsonOutput encodeId(String id) {
    return JsonOutput.ofObject(json -> json.writeStringField("id", id));
  }
}
