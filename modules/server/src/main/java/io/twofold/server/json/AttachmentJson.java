package io.twofold.server.json;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Value;
import java.util.List;

/** Reads and writes the bodies of the calls about attached tables. */
public final class AttachmentJson {
  private AttachmentJson() {}

  /** Reads {@code {"tables": [...]}}, whose field is optional. */
  public static List<String> readTableNames(JsonInput input) {
    return input
        .asObject()
        .allowOnly("tables")
        .find("tables")
        .map(SchemaJson::readStrings)
        .orElse(List.of());
  }

  public static JsonOutput encodeTableNames(List<String> names) {
    return JsonOutput.ofObject(json -> JsonOutput.writeStringsField(json, "tables", names));
  }

  public static JsonOutput encodePlan(AttachmentPlan plan) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(json, "groups", plan.groups(), AttachmentJson::encodeGroup));
  }

  public static JsonOutput encodeValues(List<Long> values) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(
                json,
                "values",
                values,
                value -> ReplyJson.encodeValue(Value.of(value.longValue()))));
  }

  private static JsonOutput encodeGroup(AttachmentPlan.Group group) {
    return JsonOutput.ofObject(
        json -> {
          JsonOutput.writeStringsField(json, "tables", group.tables());
          JsonOutput.writeArrayField(
              json, "statements", group.statements(), AttachmentJson::encodeStatement);
          JsonOutput.writeStringsField(json, "refusals", group.refusals());
        });
  }

  private static JsonOutput encodeStatement(AttachmentPlan.Statement statement) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("sql", statement.sql());
          json.writeStringField("undo_sql", statement.undoSql());
        });
  }
}
