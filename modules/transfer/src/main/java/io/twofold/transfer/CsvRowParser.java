package io.twofold.transfer;

import static io.twofold.transfer.FieldParser.createError;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * RFC 4180 rows under a header of column names. An empty field is null in a nullable column and
 * otherwise the column's default, while {@code ""} is the empty string. Empty rows and trailing
 * separators are skipped.
 */
final class CsvRowParser implements RecordParser {
  private final ImportTarget.Table table;
  private final Dialect dialect;
  private final CSVFormat format;
  private final BytesFields bytesFields;
  private long lineNumber = 1;

  /** The first line on which PostgreSQL's mark for null was read as a string, or 0. */
  private long nullMarkLineNumber;

  private boolean hasEmptyFieldForNull;

  /** Whether a space follows each separator of the header, and so may be a part of it. */
  private boolean isHeaderSpaced;

  CsvRowParser(ImportTarget.Table table, Dialect dialect) {
    this.table = table;
    this.dialect = dialect;
    this.bytesFields = new BytesFields(dialect.bytesEncoding(), false);
    this.format =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(dialect.delimiter())
            .setNullString(Objects.requireNonNullElse(dialect.nullText(), ""))
            .setIgnoreSurroundingSpaces(dialect.spaces() == Dialect.Spaces.TRIM)
            .setQuoteMode(QuoteMode.ALL_NON_NULL)
            .get();
  }

  @Override
  public void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer)
      throws IOException {
    List<Column> header = dialect.columns() == null ? null : table.resolveHeader(dialect.columns());
    QuoteTrackingReader quotes = new QuoteTrackingReader(reader);
    CSVParser parser = format.parse(hasNullMark() ? quotes : reader);
    for (CSVRecord row : parser) {
      InputFile.requireNoByteOrderMark(row.get(0));
      if (!isEmptyRow(row, header, quotes.hasQuote(row.getCharacterPosition()))
          || isRowOfEmptyStrings(row, header)) {
        if (header == null) {
          header = parseHeader(row);
          isHeaderSpaced =
              header.size() > 1
                  && row.stream()
                      .limit(header.size())
                      .skip(1)
                      .allMatch(name -> name.startsWith(" "));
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
    if (nullMarkLineNumber > 0 && !hasEmptyFieldForNull) {
      lineNumber = nullMarkLineNumber;
      throw createNullMarkError();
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

  /** Beside a mark, {@code COPY} writes empty strings as a spreadsheet writes an empty row. */
  private boolean isRowOfEmptyStrings(CSVRecord emptyRow, @Nullable List<Column> header) {
    if (!hasNullMark()
        || header == null
        || emptyRow.size() != header.size()
        || header.stream().anyMatch(column -> column.type() != ColumnType.STRING)) {
      return false;
    }
    if (dialect.emptyRows() == null) {
      throw createError(
          "the row has only empty fields, which beside a null mark may be empty strings. Give --empty-rows keep to import it, or --empty-rows skip");
    }
    return dialect.emptyRows() == Dialect.EmptyRows.KEEP;
  }

  /** Spaces or {@code ""} alone are data only in a row that has all the header's fields. */
  private boolean isEmptyRow(CSVRecord row, @Nullable List<Column> header, boolean hasQuote) {
    boolean hasAllFields = header != null && row.size() == header.size();
    if (hasAllFields && hasQuote) {
      return false;
    }
    return row.stream()
        .allMatch(
            text ->
                text == null
                    ? !hasNullMark()
                    : (hasAllFields ? hasNullMark() && text.isEmpty() : text.isBlank()));
  }

  /** With a mark, the parser gives null for it, and the empty string for an empty field. */
  private boolean hasNullMark() {
    return !format.getNullString().isEmpty();
  }

  private List<Column> parseHeader(CSVRecord row) {
    try {
      return table.resolveHeader(
          row.stream().limit(countFields(row)).map(name -> name == null ? "" : name).toList());
    } catch (TwofoldException e) {
      throw createError(
          e.getMessage()
              + ". The first line must hold column names, separated by --delimiter '"
              + dialect.delimiter()
              + "'; for a file without them, use --no-header or --columns");
    }
  }

  /** Counts the fields up to the last that is not blank. */
  private int countFields(CSVRecord row) {
    int count = row.size();
    while (count > 0
        && (row.get(count - 1) == null ? !hasNullMark() : row.get(count - 1).isBlank())) {
      count--;
    }
    return count;
  }

  private Map<String, Value> parseRow(List<Column> header, CSVRecord row) {
    if (row.size() < header.size() || countFields(row) > header.size()) {
      throw createError("the row has " + row.size() + " fields, and the header " + header.size());
    }
    Map<String, Value> values = new LinkedHashMap<>();
    for (int i = 0; i < header.size(); i++) {
      Value value = parseField(header.get(i), row.get(i));
      if (value != null) {
        values.put(header.get(i).name(), value);
      }
    }
    if (dialect.columns() == null) {
      ImportTarget.Table.requireNotHeader(header, values);
    }
    return values;
  }

  private @Nullable Value parseField(Column column, @Nullable String field) {
    if (field == null
        && hasNullMark()
        && (!column.traits().isComputed() || table.mayHaveConstantDefault(column))) {
      // The mark stands for no constant default, and an opaque or changed one counts as computed.
      return Value.NULL;
    }
    hasEmptyFieldForNull |= field == null && column.nullable();
    if (dialect.nullText() == null && PostgresTextParser.NULL_MARK.equals(field)) {
      noteNullMark(column);
    }
    if (field != null && column.type() == ColumnType.STRING) {
      if (isHeaderSpaced && dialect.spaces() == null && field.startsWith(" ")) {
        throw createError(
            "the value '%.80s' of column %s starts with a space, like the header's names. Give --spaces trim or --spaces keep"
                .formatted(field, column.name()));
      }
      return Value.of(field);
    }
    String text = field == null ? "" : field.strip();
    if (text.isEmpty() && (field == null || column.type() != ColumnType.BYTES)) {
      return table.getEmptyFieldValue(column);
    }
    return column.type() == ColumnType.BYTES
        ? bytesFields.parseField(column, text, lineNumber)
        : FieldParser.parseField(column, text);
  }

  /** The mark is a string only in a file that shows that it writes null as an empty field. */
  private void noteNullMark(Column column) {
    if (dialect.delimiter() == '\t' || column.type() != ColumnType.STRING) {
      throw createNullMarkError();
    }
    if (column.nullable() && nullMarkLineNumber == 0) {
      nullMarkLineNumber = lineNumber;
    }
  }

  private static TwofoldException createNullMarkError() {
    return createError(
        "\\N may mean null or itself. Use --format postgres-text for the text format of COPY, --null '\\N' for CSV in which it means null, or --null '' to keep it");
  }
}
