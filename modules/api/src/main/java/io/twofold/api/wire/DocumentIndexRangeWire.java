package io.twofold.api.wire;

import io.twofold.model.Operation;
import io.twofold.model.TableIndexes;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The message {@code DocumentIndexRange}. */
final class DocumentIndexRangeWire {
  private static final int NAME = 1;
  private static final int KEY = 2;
  private static final int FROM = 3;
  private static final int TO = 4;

  private static final int ENTRY_PATH = 1;
  private static final int ENTRY_JSON = 2;

  private DocumentIndexRangeWire() {}

  static void writeRange(WireWriter writer, int field, Operation.DocumentIndexRange range) {
    int start = writer.beginMessage(field);
    writer.writeString(NAME, range.name());
    writeValues(writer, KEY, range.key());
    writeValues(writer, FROM, range.from());
    writeValues(writer, TO, range.to());
    writer.endMessage(start);
  }

  static Operation.DocumentIndexRange readRange(WireReader reader) throws IOException {
    int outerLimit = reader.beginMessage();
    TextView name = new TextView(reader);
    name.clear();
    Map<String, String> key = new HashMap<>();
    Map<String, String> from = new HashMap<>();
    Map<String, String> to = new HashMap<>();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case NAME -> name.read();
        case KEY -> readValue(reader, key);
        case FROM -> readValue(reader, from);
        case TO -> readValue(reader, to);
        default -> throw reader.createUnknownFieldException("DocumentIndexRange");
      }
    }
    reader.endMessage(outerLimit);
    return new Operation.DocumentIndexRange(name.toString(), key, from, to);
  }

  private static void writeValues(WireWriter writer, int field, Map<String, String> values) {
    values.forEach(
        (path, json) -> {
          int start = writer.beginMessage(field);
          writer.writeString(ENTRY_PATH, path);
          writer.writeString(ENTRY_JSON, json);
          writer.endMessage(start);
        });
  }

  private static void readValue(WireReader reader, Map<String, String> values) throws IOException {
    int outerLimit = reader.beginMessage();
    TextView path = new TextView(reader);
    TextView json = new TextView(reader);
    path.clear();
    json.clear();
    for (int field; (field = reader.nextField()) != 0; ) {
      switch (field) {
        case ENTRY_PATH -> path.read();
        case ENTRY_JSON -> json.read();
        default -> throw reader.createUnknownFieldException("DocumentIndexRange");
      }
    }
    reader.endMessage(outerLimit);
    values.put(path.toString(), json.toString());
    if (values.size() > TableIndexes.MAX_COLUMN_COUNT) {
      throw WireReader.malformed(
          "a range of an index has more than " + TableIndexes.MAX_COLUMN_COUNT + " paths");
    }
  }
}
