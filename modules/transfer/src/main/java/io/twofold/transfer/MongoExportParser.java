package io.twofold.transfer;

import static io.twofold.transfer.FieldParser.createError;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twofold.model.ColumnType;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.server.json.JsonFields;
import io.twofold.server.json.JsonInput;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The output of {@code mongoexport}: relaxed or canonical Extended JSON, in lines, indented or as
 * one array. A collection in MongoDB gets each value with its type. Elsewhere, and in {@code _id},
 * numbers become plain JSON numbers; ids, dates and binary data become strings; and a value that
 * JSON cannot express, such as NaN, keeps its wrapper.
 */
final class MongoExportParser implements RecordParser {
  private static final String ID_FIELD = "_id";

  /** Marks a document of a collection that Twofold manages. Its reserved names are escaped. */
  private static final String METADATA_FIELD = "_twofold";

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][+-]?\\d+)?");
  private static final Set<String> UUID_SUBTYPES = Set.of("04", "4");
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Limits.MAX_REQUEST_BYTES).build())
          .build();

  private final ImportTarget target;
  private long lineNumber = 1;

  /** The type of the current document's {@code _id}, which its plain JSON no longer shows. */
  private String idType = "";

  MongoExportParser(ImportTarget target) {
    this.target = target;
  }

  /** Returns whether the text starts with an array, or with an object that has {@code _id}. */
  static boolean recognizesStart(BufferedReader reader) throws IOException {
    try (JsonParser parser = FACTORY.createParser(reader)) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        return true;
      }
      for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
        if (name.equals(ID_FIELD)) {
          return true;
        }
        parser.nextToken();
      }
      return false;
    }
  }

  @Override
  public void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer)
      throws IOException {
    try (JsonParser parser = FACTORY.createParser(reader)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        lineNumber = parser.currentTokenLocation().getLineNr();
        if (token == JsonToken.START_OBJECT) {
          Map<String, String> fields = readDocument(parser);
          String metadata = fields.remove(METADATA_FIELD);
          if (metadata != null && metadata.contains("\"absent\":")) {
            continue;
          }
          String json = convertDocument(fields, metadata != null);
          consumer.accept(
              new InputRecord(
                  lineNumber,
                  json.length(),
                  target.parseRecord(JsonInput.parse("the document", json)),
                  idType,
                  DocumentAttributes.NONE));
        } else if (token.isScalarValue()) {
          throw createError("expected a JSON object, got %.80s".formatted(parser.getText()));
        }
      }
    } catch (JsonProcessingException e) {
      lineNumber = e.getLocation() == null ? lineNumber : e.getLocation().getLineNr();
      throw createError("the file is not valid JSON: " + JsonInput.describeProblem(e));
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns the record as a line of an export has it. The {@code _id} becomes the key. */
  private String convertDocument(Map<String, String> fields, boolean isManaged) {
    String id = fields.remove(ID_FIELD);
    if (target instanceof ImportTarget.Table table) {
      if (id != null) {
        fields.put(chooseIdColumn(table, fields.keySet()), id);
      }
      return formatObject(fields);
    }
    if (id == null) {
      throw createError(
          "the document has no _id; for objects of {\"key\", \"value\"}, put one on each line and use --format jsonl");
    }
    return "{\"key\":"
        + (id.startsWith("\"") ? id : quote(id))
        + ",\"value\":"
        + (isManaged ? formatManagedBody(fields) : formatObject(fields))
        + "}";
  }

  private static String formatManagedBody(Map<String, String> fields) {
    String value = fields.get(METADATA_FIELD + "_value");
    if (value != null && fields.size() == 1) {
      return value;
    }
    Map<String, String> members = new LinkedHashMap<>();
    fields.forEach(
        (name, json) -> putField(members, name.replaceFirst("^" + METADATA_FIELD + ":", ""), json));
    return formatObject(members);
  }

  /** Returns the one key column that the document lacks, or else {@code _id}. */
  private static String chooseIdColumn(ImportTarget.Table table, Set<String> fieldNames) {
    List<String> missing =
        table.getKeyNames().stream().filter(name -> !fieldNames.contains(name)).toList();
    return missing.size() == 1 ? missing.getFirst() : ID_FIELD;
  }

  /** Like {@link #readFields}, and sets {@link #idType}. */
  private Map<String, String> readDocument(JsonParser parser) throws IOException {
    boolean keepsTypes =
        target instanceof ImportTarget.DocumentCollection collection
            && collection.limits().hasMongoDb();
    Map<String, String> fields = new LinkedHashMap<>();
    idType = "";
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      putField(
          fields, name, name.equals(ID_FIELD) ? readId(parser) : readValue(parser, keepsTypes));
    }
    return fields;
  }

  private String readId(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token != JsonToken.START_OBJECT) {
      idType = token.isNumeric() ? "number" : token == JsonToken.VALUE_STRING ? "string" : "other";
      return readValue(parser, false);
    }
    Map<String, String> fields = readFields(parser, false);
    String name = fields.keySet().stream().findFirst().orElse("");
    idType = name.startsWith("$number") ? "number" : name.startsWith("$") ? name : "object";
    return convertObject(fields);
  }

  /** Returns the JSON text of each field of the object that starts at the current token. */
  private static Map<String, String> readFields(JsonParser parser, boolean keepsTypes)
      throws IOException {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      putField(fields, name, readValue(parser, keepsTypes));
    }
    return fields;
  }

  private static void putField(Map<String, String> fields, String name, String json) {
    if (fields.put(name, json) != null) {
      throw createError("field %.80s is given twice".formatted(name));
    }
  }

  private static String readValue(JsonParser parser, boolean keepsTypes) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, String> fields = readFields(parser, keepsTypes);
        yield keepsTypes ? formatObject(fields) : convertObject(fields);
      }
      case START_ARRAY -> {
        StringJoiner elements = new StringJoiner(",", "[", "]");
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, keepsTypes));
        }
        yield elements.toString();
      }
      case VALUE_STRING -> quote(parser.getText());
      // In Extended JSON 1E+300 is a double, but MongoDB's adapter would keep it as a decimal.
      case VALUE_NUMBER_FLOAT ->
          keepsTypes && Double.isFinite(parser.getDoubleValue())
              ? Double.toString(parser.getDoubleValue())
              : parser.getText();
      default -> parser.getText();
    };
  }

  private static String convertObject(Map<String, String> fields) {
    if (fields.keySet().equals(Set.of("$binary", "$type"))) {
      // Extended JSON v1, which mongoexport wrote before version 4.2.
      JsonFields binary = JsonInput.parse("$binary", formatObject(fields)).asObject();
      return quote(convertBinary(binary.getString("$binary"), binary.getString("$type")));
    }
    String plain = fields.size() == 1 ? unwrap(fields.entrySet().iterator().next()) : null;
    return plain != null ? plain : formatObject(fields);
  }

  /** Returns the plain form of an object with this one field, or null if it has none. */
  private static @Nullable String unwrap(Map.Entry<String, String> field) {
    String name = field.getKey();
    String json = field.getValue();
    return switch (name) {
      case "$oid", "$uuid" -> json;
      case "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal" -> {
        String digits = JsonInput.parse(name, json).asString();
        yield NUMBER.matcher(digits).matches() ? digits : null;
      }
      case "$date" ->
          switch (JsonInput.parse(name, json).asColumnValue()) {
            case Value.Int64(long timeMs) -> quote(Instant.ofEpochMilli(timeMs).toString());
            case Value.Text(String text) ->
                quote(Objects.toString(FieldParser.findInstant(text), text));
            default -> json;
          };
      case "$binary" -> {
        JsonFields binary = JsonInput.parse(name, json).asObject();
        yield quote(convertBinary(binary.getString("base64"), binary.getString("subType")));
      }
      default -> null;
    };
  }

  private static String convertBinary(String base64, String subtype) {
    if (UUID_SUBTYPES.contains(subtype)
        && ColumnType.BYTES.parseValue(base64) instanceof Value.Bytes(byte[] bytes)
        && bytes.length == 2 * Long.BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new UUID(buffer.getLong(), buffer.getLong()).toString();
    }
    return base64;
  }

  private static String formatObject(Map<String, String> fields) {
    StringJoiner members = new StringJoiner(",", "{", "}");
    fields.forEach((name, json) -> members.add(quote(name) + ":" + json));
    return members.toString();
  }

  private static String quote(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
