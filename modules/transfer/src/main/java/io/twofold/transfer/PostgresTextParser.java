package io.twofold.transfer;

import static io.twofold.transfer.FieldParser.createError;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The text format of PostgreSQL's {@code COPY TO}: tabs, backslash escapes and an optional header.
 */
final class PostgresTextParser implements RecordParser {
  static final String NULL_MARK = "\\N";
  private static final String END_MARK = "\\.";
  private static final String ESCAPE_LETTERS = "bfnrtv\\";
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";

  private final ImportTarget.Table table;
  private final Dialect dialect;
  private final boolean isFormatInferred;
  private final BytesFields bytesFields;
  private long lineNumber = 1;

  PostgresTextParser(ImportTarget.Table table, Dialect dialect, boolean isFormatInferred) {
    this.table = table;
    this.dialect = dialect;
    this.bytesFields = new BytesFields(dialect.bytesEncoding(), true);
    this.isFormatInferred = isFormatInferred;
  }

  @Override
  public void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer)
      throws IOException {
    List<Column> columns =
        table.resolveHeader(Objects.requireNonNullElse(dialect.columns(), table.listColumnNames()));
    boolean mayBeHeader = dialect.columns() == null;
    boolean mayBeSpreadsheet = false;
    boolean hasEnded = false;
    for (String line; (line = reader.readLine()) != null; lineNumber++) {
      if (line.isBlank() && (hasEnded || !canBeRow(line, columns))) {
        continue;
      }
      InputFile.requireNoByteOrderMark(line);
      List<String> fields = splitFields(line);
      if (hasEnded) {
        throw createError("the file continues after the end mark " + END_MARK);
      } else if (line.equals(END_MARK)) {
        hasEnded = true;
      } else if (mayBeHeader && isHeader(dropTrailingEmpty(fields, 1))) {
        columns = parseHeader(dropTrailingEmpty(fields, 1));
        mayBeSpreadsheet = isFormatInferred;
      } else {
        if (mayBeSpreadsheet) {
          if (line.isBlank()) {
            throw createAmbiguityError("a line of empty fields");
          }
          fields.forEach(PostgresTextParser::requireUnambiguous);
        }
        Map<String, Value> row = parseRow(columns, dropTrailingEmpty(fields, columns.size()));
        if (mayBeHeader
            && isFormatInferred
            && columns.stream().allMatch(column -> mayBeName(column, row.get(column.name())))) {
          throw createError(
              "the line may be a header or a row. A header names the columns %s; for a file without one, use --no-header or --columns"
                  .formatted(table.listColumnNames()));
        }
        if (dialect.columns() == null) {
          ImportTarget.Table.requireNotHeader(columns, row);
        }
        consumer.accept(new InputRecord(lineNumber, line.length(), table.createOperation(row)));
      }
      mayBeHeader = false;
    }
    BytesFields.AmbiguousField ambiguous = bytesFields.findAmbiguousField();
    if (ambiguous != null) {
      lineNumber = ambiguous.lineNumber();
      throw createError(ambiguous.problem());
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** One known name is enough, so that a header with wrong names is an error and not a row. */
  private boolean isHeader(List<String> fields) {
    List<String> names = table.listColumnNames();
    return fields.stream()
        .anyMatch(field -> names.stream().anyMatch(field.strip()::equalsIgnoreCase));
  }

  private List<Column> parseHeader(List<String> fields) {
    try {
      return table.resolveHeader(fields);
    } catch (TwofoldException e) {
      throw createError(e.getMessage() + ". If the line is a row, use --no-header or --columns");
    }
  }

  /** Only a string or base64 column can take a name for its value. */
  private static boolean mayBeName(Column column, @Nullable Value value) {
    return value instanceof Value.Text(String text)
        && text.codePoints().anyMatch(Character::isLetter)
        && (column.type() == ColumnType.STRING
            || (column.type() == ColumnType.BYTES && !text.startsWith("\\x")));
  }

  private boolean canBeRow(String blankLine, List<Column> columns) {
    return splitFields(blankLine).size() == columns.size()
        && columns.stream().allMatch(column -> column.type() == ColumnType.STRING);
  }

  private static void requireUnambiguous(String field) {
    if (field.startsWith("\"") || (field.contains("\\") && !field.equals(NULL_MARK))) {
      throw createAmbiguityError("field '%.80s'".formatted(field));
    }
  }

  private static TwofoldException createAmbiguityError(String subject) {
    return createError(
        subject
            + " reads differently in a file from PostgreSQL (--format postgres-text) and one from a spreadsheet (--format csv)");
  }

  private List<String> splitFields(String line) {
    List<String> fields = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < line.length(); index++) {
      if (line.charAt(index) == '\\') {
        index++;
      } else if (line.charAt(index) == dialect.delimiter()) {
        fields.add(line.substring(start, index));
        start = index + 1;
      }
    }
    fields.add(line.substring(start));
    return fields;
  }

  private static List<String> dropTrailingEmpty(List<String> fields, int minCount) {
    int count = fields.size();
    while (count > minCount && fields.get(count - 1).isEmpty()) {
      count--;
    }
    return fields.subList(0, count);
  }

  private Map<String, Value> parseRow(List<Column> columns, List<String> fields) {
    if (fields.size() != columns.size()) {
      throw createError(
          "the row has %d fields, expected %d: %s. Check --format (postgres-text), --delimiter and --columns"
              .formatted(
                  fields.size(), columns.size(), columns.stream().map(Column::name).toList()));
    }
    Map<String, Value> row = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      Value value = parseField(columns.get(index), fields.get(index));
      if (value != null) {
        row.put(columns.get(index).name(), value);
      }
    }
    return row;
  }

  private @Nullable Value parseField(Column column, String field) {
    if (field.equals(Objects.requireNonNullElse(dialect.nullText(), NULL_MARK))) {
      return Value.NULL;
    }
    if (column.type() == ColumnType.STRING) {
      return Value.of(unescape(field));
    }
    if (column.type() == ColumnType.BYTES) {
      return bytesFields.parseField(column, unescape(field).strip(), lineNumber);
    }
    return field.isBlank()
        ? table.getEmptyFieldValue(column)
        : FieldParser.parseField(column, unescape(field).strip());
  }

  private String unescape(String field) {
    StringBuilder text = new StringBuilder(field.length());
    for (int index = 0; index < field.length(); index++) {
      char next = field.charAt(index);
      if (next == '\\') {
        next = ++index < field.length() ? field.charAt(index) : '\n';
        int escapeIndex = ESCAPE_LETTERS.indexOf(next);
        if (escapeIndex >= 0) {
          next = ESCAPED_CHARACTERS.charAt(escapeIndex);
        } else if (next != dialect.delimiter()) {
          throw createError(
              "field '%.80s' has a backslash escape that COPY does not write; for text without escapes use --format csv"
                  .formatted(field));
        }
      }
      text.append(next);
    }
    return text.toString();
  }
}
