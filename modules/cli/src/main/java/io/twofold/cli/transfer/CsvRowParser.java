package io.twofold.cli.transfer;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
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
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * RFC 4180 rows under a header of column names. An empty field is null in a nullable column and
 * otherwise the column's default, while {@code ""} is the empty string. Empty rows are skipped.
 */
final class CsvRowParser implements RecordParser {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern BOOLEAN = Pattern.compile("true|false", Pattern.CASE_INSENSITIVE);

  private final ImportTarget.Table table;
  private final CSVFormat format;
  private long lineNumber = 1;

  CsvRowParser(ImportTarget.Table table, char delimiter) {
    this.table = table;
    this.format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setNullString("")
            .setQuoteMode(QuoteMode.ALL_NON_NULL)
            .get();
  }

  @Override
  public void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer)
      throws IOException {
    List<Column> header = null;
    CSVParser parser = format.parse(reader);
    for (CSVRecord row : parser) {
      if (!isEmptyRow(row, header)) {
        if (header == null) {
          header = parseHeader(row);
        } else {
          int size = row.stream().mapToInt(text -> text == null ? 1 : text.length() + 1).sum();
          consumer.accept(
              new InputRecord(lineNumber, size, table.createOperation(parseRow(header, row))));
        }
      }
      lineNumber = parser.getCurrentLineNumber() + 1;
    }
    if (header == null) {
      throw createError("the file is empty; expected a header of column names");
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  /** Spaces alone are data only in a row that has all the header's fields. */
  private static boolean isEmptyRow(CSVRecord row, @Nullable List<Column> header) {
    boolean hasAllFields = header != null && row.size() == header.size();
    return row.stream().allMatch(text -> text == null || (!hasAllFields && text.isBlank()));
  }

  private List<Column> parseHeader(CSVRecord row) {
    List<Column> header = new ArrayList<>();
    for (String name : row) {
      Column column;
      try {
        column = table.getColumnIgnoringCase(name == null ? "" : name.strip());
      } catch (TwofoldException e) {
        throw createError(
            e.getMessage()
                + ". The first line must hold column names, separated by --delimiter '"
                + format.getDelimiterString()
                + "'");
      }
      if (header.contains(column)) {
        throw createError("the header names column " + column.name() + " twice");
      }
      header.add(column);
    }
    return header;
  }

  private static Map<String, Value> parseRow(List<Column> header, CSVRecord row) {
    if (row.size() != header.size()) {
      throw createError("the row has " + row.size() + " fields, and the header " + header.size());
    }
    Map<String, Value> values = new LinkedHashMap<>();
    for (int i = 0; i < header.size(); i++) {
      values.put(header.get(i).name(), parseField(header.get(i), row.get(i)));
    }
    return values;
  }

  private static Value parseField(Column column, @Nullable String field) {
    if (field != null && column.type() == ColumnType.STRING) {
      return Value.of(field);
    }
    String text = field == null ? "" : field.strip();
    if (text.isEmpty() && (field == null || column.type() != ColumnType.BYTES)) {
      return getEmptyFieldValue(column);
    }
    return switch (column.type()) {
      case INT64 -> parseInteger(column, requireMatch(column, INTEGER, text, "-1234"));
      case FLOAT64 -> Value.of(Double.parseDouble(requireMatch(column, DECIMAL, text, "-1234.5")));
      case BOOL -> Value.of(Boolean.parseBoolean(requireMatch(column, BOOLEAN, text, "true")));
      // RFC 3339 allows a space between the date and the time.
      case TIMESTAMP -> Value.of(text.replaceFirst("^(\\d{4}-\\d\\d-\\d\\d) ", "$1T"));
      case STRING, BYTES, DECIMAL, DATE, UUID -> Value.of(text);
    };
  }

  private static String requireMatch(Column column, Pattern pattern, String text, String example) {
    if (!pattern.matcher(text).matches()) {
      throw createError(
          "column %s expects %s, such as %s, got '%.80s'"
              .formatted(column.name(), column.type().getLabel(), example, text));
    }
    return text;
  }

  private static Value getEmptyFieldValue(Column column) {
    if (column.nullable()) {
      return Value.NULL;
    }
    if (column.defaultValue() == null && column.type() != ColumnType.STRING) {
      throw createError("column " + column.name() + " is empty, but NOT NULL with no default");
    }
    return Objects.requireNonNullElse(column.defaultValue(), Value.of(""));
  }

  private static Value parseInteger(Column column, String text) {
    try {
      return Value.of(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw createError("value " + text + " of column " + column.name() + " does not fit an int64");
    }
  }

  private static TwofoldException createError(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
