package io.twofold.server.json;

import io.twofold.model.Operation;
import java.util.HashMap;
import java.util.Map;

/** Reads scans and their filters. */
final class ScanJson {
  private ScanJson() {}

  static Operation readRowScan(JsonFields fields) {
    fields.allowOnly(
        "op", "table", "key", "from", "to", "limit", "cursor", "reverse", "filter", "index");
    return new Operation.RowScan(
        fields.getString("table"),
        fields.getColumnsOrEmpty("key"),
        fields.getColumnsOrEmpty("from"),
        fields.getColumnsOrEmpty("to"),
        fields.getIntOrZero("limit"),
        fields.getStringOrNull("cursor"),
        fields.getBooleanOrFalse("reverse"),
        fields.find("filter").map(ScanJson::readRowFilter).orElse(null),
        fields.getStringOrNull("index"));
  }

  static Operation readDocumentScan(JsonFields fields) {
    if (fields.find("index").isPresent()) {
      return readDocumentLookup(fields);
    }
    fields.allowOnly(
        "op", "collection", "prefix", "from", "to", "path", "limit", "cursor", "filter", "index");
    return new Operation.DocumentScan(
        fields.getString("collection"),
        fields.getStringOrEmpty("prefix"),
        fields.getStringOrEmpty("from"),
        fields.getStringOrEmpty("to"),
        fields.getStringOrEmpty("path"),
        fields.getIntOrZero("limit"),
        fields.getStringOrNull("cursor"),
        fields.find("filter").map(ScanJson::readDocumentFilter).orElse(null));
  }

  private static Operation readDocumentLookup(JsonFields fields) {
    fields.allowOnly(
        "op", "collection", "index", "key", "from", "to", "path", "limit", "cursor", "filter");
    return new Operation.DocumentScan(
        fields.getString("collection"),
        "",
        "",
        "",
        fields.getStringOrEmpty("path"),
        fields.getIntOrZero("limit"),
        fields.getStringOrNull("cursor"),
        fields.find("filter").map(ScanJson::readDocumentFilter).orElse(null),
        new Operation.DocumentIndexRange(
            fields.getString("index"),
            readPathValues(fields, "key"),
            readPathValues(fields, "from"),
            readPathValues(fields, "to")));
  }

  private static Map<String, String> readPathValues(JsonFields fields, String name) {
    Map<String, String> values = new HashMap<>();
    fields
        .find(name)
        .map(JsonInput::asObject)
        .ifPresent(
            object ->
                object
                    .listNames()
                    .forEach(path -> values.put(path, object.get(path).getSourceText())));
    return values;
  }

  private static Operation.RowFilter readRowFilter(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("exists", "values", "min", "max");
    return new Operation.RowFilter(
        fields.find("exists").map(JsonInput::asBoolean).orElse(null),
        fields.getColumnsOrEmpty("values"),
        fields.getColumnsOrEmpty("min"),
        fields.getColumnsOrEmpty("max"));
  }

  private static Operation.DocumentFilter readDocumentFilter(JsonInput input) {
    JsonFields fields = input.asObject().allowOnly("path", "exists", "value", "length");
    return new Operation.DocumentFilter(
        fields.getStringOrEmpty("path"),
        fields.find("exists").map(JsonInput::asBoolean).orElse(null),
        fields.findAllowingNull("value").map(JsonInput::getSourceText).orElse(null),
        fields.find("length").map(JsonInput::asNonNegativeInt).orElse(null));
  }
}
