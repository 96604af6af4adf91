package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and writes schemas. What it writes for a table, it can read again. */
public final class SchemaJson {
  private SchemaJson() {}

  public static TableSchema readTable(JsonInput input) {
    return readTable(input, false);
  }

  /** Also accepts the defaults and bounds with extended years that earlier releases could store. */
  public static TableSchema readExportedTable(JsonInput input) {
    return readTable(input, true);
  }

  private static TableSchema readTable(JsonInput input, boolean isExport) {
    JsonFields fields =
        input.asObject().allowOnly("name", "partition_key", "clustering_key", "columns");
    return new TableSchema(
        fields.getString("name"),
        readStrings(fields.get("partition_key")),
        fields.find("clustering_key").map(SchemaJson::readStrings).orElse(List.of()),
        fields.get("columns").asList().stream()
            .map(column -> readColumn(column, isExport))
            .toList());
  }

  public static Column readColumn(JsonInput input) {
    return readColumn(input, false);
  }

  private static Column readColumn(JsonInput input, boolean isExport) {
    JsonFields fields =
        input
            .asObject()
            .allowOnly(
                "name",
                "type",
                "precision",
                "scale",
                "max_length",
                "nullable",
                "default",
                "min",
                "max");
    ColumnType type = parseType(fields.getString("type"));
    Function<String, @Nullable Value> reader =
        name ->
            fields
                .find(name)
                .map(JsonInput::asColumnValue)
                .map(value -> isExport ? type.allowExtendedYear(value) : value)
                .orElse(null);
    return new Column(
        fields.getString("name"),
        type,
        fields.getBooleanOrFalse("nullable"),
        reader.apply("default"),
        reader.apply("min"),
        reader.apply("max"),
        fields.getIntOrZero("precision"),
        fields.getIntOrZero("scale"),
        fields.getIntOrZero("max_length"));
  }

  /** Reads either a new name or new bounds, in which null removes a bound. */
  public static SchemaChange.ColumnChange readColumnChange(
      String table, String column, JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("name", "min", "max");
    if (fields.find("name").isPresent()) {
      return new SchemaChange.RenameColumn(
          table, column, fields.allowOnly("name").getString("name"));
    }
    return new SchemaChange.SetBounds(
        table,
        column,
        fields.findAllowingNull("min").map(JsonInput::asColumnValue).orElse(null),
        fields.findAllowingNull("max").map(JsonInput::asColumnValue).orElse(null));
  }

  public static SchemaChange.AddIndex readIndex(String table, JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("name", "columns", "unique", "references");
    return new SchemaChange.AddIndex(
        table,
        fields.getString("name"),
        readStrings(fields.get("columns")),
        fields.getBooleanOrFalse("unique"),
        fields.getStringOrNull("references"));
  }

  public static SchemaChange readCollectionIndex(String collection, JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("name", "paths", "unique");
    return new SchemaChange.AddCollectionIndex(
        collection,
        fields.getString("name"),
        readStrings(fields.get("paths")),
        fields.getBooleanOrFalse("unique"));
  }

  public static ColumnType parseType(String label) {
    for (ColumnType type : ColumnType.values()) {
      if (type.getLabel().equals(label)) {
        return type;
      }
    }
    throw JsonInput.malformed(
        "unknown type "
            + JsonInput.abbreviate(label)
            + "; expected one of "
            + Arrays.stream(ColumnType.values()).map(ColumnType::getLabel).toList());
  }

  /** Reads a value that a URL or a command line gives without JSON quoting. */
  public static Value parseUnquotedValue(String columnName, ColumnType type, String text) {
    return switch (type) {
      case STRING, BYTES, TIMESTAMP, DECIMAL, DATE, UUID -> Value.of(text);
      case INT64, FLOAT64, BOOL -> JsonInput.parse(columnName, text).asColumnValue();
    };
  }

  /** Reads a key given as a JSON object, or as the bare value of a one-column partition key. */
  public static Map<String, Value> parsePartitionKey(TableSchema schema, String text) {
    if (text.startsWith("{") || schema.partitionKey().size() > 1) {
      return JsonInput.parse("key", text).asColumns();
    }
    String name = schema.partitionKey().getFirst();
    Column column = schema.getColumn(name);
    return Map.of(name, parseUnquotedValue(name, column.type(), text));
  }

  public static JsonOutput encodeTables(Catalog catalog) {
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(
                json, "tables", catalog.tables().values(), table -> encodeTable(table.schema())));
  }

  public static JsonOutput encodeIndexes(Catalog catalog, StoreName store) {
    String partsField = store.isTable() ? "columns" : "paths";
    // The output is written later, when a failure can no longer become a response.
    TableIndexes indexes = store.getIndexes(catalog);
    return JsonOutput.ofObject(
        json ->
            JsonOutput.writeArrayField(
                json, "indexes", indexes.definitions(), index -> encodeIndex(index, partsField)));
  }

  private static JsonOutput encodeIndex(TableIndexes.Index index, String partsField) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", index.name());
          JsonOutput.writeStringsField(json, partsField, index.columns());
          if (index.isUnique()) {
            json.writeBooleanField("unique", true);
          }
          if (index.parentTable() != null) {
            json.writeStringField("references", index.parentTable());
          }
          if (index.isPending()) {
            json.writeBooleanField("pending", true);
          }
        });
  }

  public static JsonOutput encodeName(String name) {
    return JsonOutput.ofObject(json -> json.writeStringField("name", name));
  }

  public static JsonOutput encodeTable(TableSchema schema) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", schema.name());
          JsonOutput.writeStringsField(json, "partition_key", schema.partitionKey());
          JsonOutput.writeStringsField(json, "clustering_key", schema.clusteringKey());
          JsonOutput.writeArrayField(json, "columns", schema.columns(), SchemaJson::encodeColumn);
        });
  }

  /** Encodes a change for the feed. A bound that is null was removed; an absent one was kept. */
  public static JsonOutput encodeChange(SchemaChange change) {
    return JsonOutput.ofObject(
        json -> {
          switch (change) {
            case SchemaChange.CreateTable create -> {
              writeTableChange(json, "table.create", create.schema().name());
              json.writeFieldName("schema");
              encodeTable(create.schema()).writeTo(json);
            }
            case SchemaChange.AddColumn add -> {
              writeTableChange(json, "table.add_column", add.table());
              json.writeFieldName("definition");
              encodeColumn(add.column()).writeTo(json);
            }
            case SchemaChange.RenameColumn rename -> {
              writeTableChange(json, "table.rename_column", rename.table());
              json.writeStringField("column", rename.column());
              json.writeStringField("new_name", rename.newName());
            }
            case SchemaChange.DropColumn drop -> {
              writeTableChange(json, "table.drop_column", drop.table());
              json.writeStringField("column", drop.column());
            }
            case SchemaChange.SetBounds bounds -> {
              writeTableChange(json, "table.set_bounds", bounds.table());
              json.writeStringField("column", bounds.column());
              ReplyJson.writeValueField(json, "min", bounds.min());
              ReplyJson.writeValueField(json, "max", bounds.max());
            }
            case SchemaChange.AttachTable attach ->
                writeTableChange(json, "table.attach", attach.name());
            case SchemaChange.DropTable drop -> writeTableChange(json, "table.drop", drop.name());
            case SchemaChange.CreateCollection create ->
                writeCollectionChange(json, "collection.create", create.name());
            case SchemaChange.AttachCollection attach ->
                writeCollectionChange(json, "collection.attach", attach.name());
            case SchemaChange.DropCollection drop ->
                writeCollectionChange(json, "collection.drop", drop.name());
            case SchemaChange.AttachAllTables _,
                SchemaChange.AlterAndAttachTables _,
                SchemaChange.DetachTables _,
                SchemaChange.ExpiryChange _,
                SchemaChange.IndexChange _,
                SchemaChange.CollectionIndexChange _,
                SchemaChange.DetachTable _,
                SchemaChange.AttachCollectionWithOptions _,
                SchemaChange.DetachCollection _ ->
                throw new IllegalArgumentException("no feed entry has the change " + change);
          }
        });
  }

  private static void writeTableChange(JsonGenerator json, String op, String table)
      throws IOException {
    json.writeStringField("op", op);
    json.writeStringField("table", table);
  }

  private static void writeCollectionChange(JsonGenerator json, String op, String collection)
      throws IOException {
    json.writeStringField("op", op);
    json.writeStringField("collection", collection);
  }

  private static JsonOutput encodeColumn(Column column) {
    return JsonOutput.ofObject(
        json -> {
          json.writeStringField("name", column.name());
          json.writeStringField("type", column.type().getLabel());
          if (column.type() == ColumnType.DECIMAL) {
            json.writeNumberField("precision", column.precision());
            json.writeNumberField("scale", column.scale());
          }
          if (column.maxLength() > 0) {
            json.writeNumberField("max_length", column.maxLength());
          }
          if (column.nullable()) {
            json.writeBooleanField("nullable", true);
          }
          ReplyJson.writeValueField(json, "default", column.defaultValue());
          ReplyJson.writeValueField(json, "min", column.min());
          ReplyJson.writeValueField(json, "max", column.max());
        });
  }

  static List<String> readStrings(JsonInput input) {
    return input.asList().stream().map(JsonInput::asString).toList();
  }

  public static JsonOutput encodeChangeToken(ChangeToken token) {
    return JsonOutput.ofObject(json -> json.writeStringField("change_token", token.format()));
  }
}
