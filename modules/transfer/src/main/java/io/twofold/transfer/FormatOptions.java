package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.configuration.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code twofold import} that say how a file is read. */
public final class FormatOptions {
  private static final int PREVIEW_BYTES = 1024;
  private static final Pattern TAB_SEPARATED_NAME = Pattern.compile("(?is).*\\.(tsv|tab|txt|copy)");
  private static final Pattern JSON_START = Pattern.compile("\uFEFF?\\s*\\{\\s*\"");

  /** A column's name and the separator after it, which no name can contain. */
  private static final Pattern HEADER_START = Pattern.compile("\uFEFF?[\\r\\n]*[\\w \"-]+([;\t|])");

  private enum Format {
    CSV,
    JSONL,
    POSTGRES_TEXT,
    MONGOEXPORT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, jsonl, postgres-text or mongoexport. Default: csv for .csv; postgres-text for .tsv, .tab, .txt and .copy; mongoexport for a JSON array, or if the first object has _id; else jsonl.")
  private @Nullable Format format;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description =
          "The field separator. Default: a tab for postgres-text and .tsv, else the header's, else a comma.")
  private @Nullable Character delimiter;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "The field that means null. Default: empty in csv, \\N in postgres-text.")
  private @Nullable String nullText;

  @Option(
      names = "--no-header",
      description = "The file has no header, and its fields are in the table's order.")
  private boolean lacksHeader;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "The file has no header, and these are its fields.")
  private @Nullable List<String> columns;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset, such as UTC or Europe/Paris.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--bytes",
      paramLabel = "ENCODING",
      description =
          "base64 or hex, for csv and postgres-text. Default: base64, where that is evident.")
  private BytesFields.@Nullable Encoding bytesEncoding;

  @Option(
      names = "--spaces",
      paramLabel = "MODE",
      description =
          "keep or trim the spaces around unquoted text in csv. Default: keep, unless the header has a space after each separator.")
  private Dialect.@Nullable Spaces spaces;

  @Option(
      names = "--empty-rows",
      paramLabel = "MODE",
      description =
          "keep or skip a csv row of only empty string fields, if --null gives a mark. Default: refuse the file.")
  private Dialect.@Nullable EmptyRows emptyRows;

  @Option(names = "--encoding", paramLabel = "NAME", description = "Default: UTF-8.")
  private Charset charset = UTF_8;

  public FieldParser createFieldParser(boolean isExport) {
    return new FieldParser(timeZone, isExport);
  }

  public InputFile openFile(Path path, ImportTarget target) throws IOException {
    Format chosen = chooseFormat(path);
    char separator = chooseDelimiter(path, chosen);
    return new InputFile(path, charset, () -> createParser(separator, chosen, target));
  }

  /** Returns all that makes two imports of one file differ. An import of release 0.1.0 resumes. */
  public String describe(Path path, boolean replaces, String runId) throws IOException {
    Format chosen = chooseFormat(path);
    String text =
        List.of(
                chosen == Format.CSV,
                chooseDelimiter(path, chosen),
                charset.name(),
                replaces,
                runId)
            .toString();
    if (bytesEncoding == BytesFields.Encoding.HEX) {
      text += "hex";
    }
    if (spaces == Dialect.Spaces.TRIM) {
      text += "trim";
    }
    if (emptyRows == Dialect.EmptyRows.KEEP) {
      text += "empty";
    }
    boolean hasDefaults = nullText == null && !lacksHeader && columns == null && timeZone == null;
    return hasDefaults ? text : text + Arrays.asList(nullText, lacksHeader, columns, timeZone);
  }

  private RecordParser createParser(char separator, Format chosen, ImportTarget target) {
    if (chosen == Format.JSONL) {
      return new JsonLinesParser(target);
    } else if (chosen == Format.MONGOEXPORT) {
      return new MongoExportParser(target);
    } else if (target instanceof ImportTarget.Table table) {
      Dialect dialect =
          new Dialect(
              separator,
              nullText,
              columns == null && lacksHeader ? table.listColumnNames() : columns,
              bytesEncoding,
              spaces,
              emptyRows);
      return chosen == Format.CSV
          ? new CsvRowParser(table, dialect)
          : new PostgresTextParser(table, dialect, format == null);
    }
    throw new CommandException(
        "documents are imported from jsonl or mongoexport, not from " + chosen);
  }

  private char chooseDelimiter(Path path, Format chosen) throws IOException {
    if (delimiter != null) {
      return delimiter;
    }
    if (chosen == Format.POSTGRES_TEXT || hasSuffix(path, ".tsv")) {
      return '\t';
    }
    boolean hasHeader = chosen == Format.CSV && !lacksHeader && columns == null;
    Matcher header = HEADER_START.matcher(readPreview(path));
    return hasHeader && header.lookingAt() ? header.group(1).charAt(0) : ',';
  }

  private Format chooseFormat(Path path) throws IOException {
    if (format != null) {
      return format;
    }
    if (hasSuffix(path, ".csv")) {
      return Format.CSV;
    }
    String start = readPreview(path);
    if (TAB_SEPARATED_NAME.matcher(path.toString()).matches()
        && !JSON_START.matcher(start).lookingAt()) {
      return Format.POSTGRES_TEXT;
    }
    return isMongoExport(path) ? Format.MONGOEXPORT : Format.JSONL;
  }

  private String readPreview(Path path) throws IOException {
    InputFile.requireRegularFile(path);
    try (InputStream input = Files.newInputStream(path)) {
      return new String(input.readNBytes(PREVIEW_BYTES), charset);
    }
  }

  private boolean isMongoExport(Path path) {
    try (BufferedReader reader = Files.newBufferedReader(path, charset)) {
      InputFile.skipByteOrderMark(reader);
      return MongoExportParser.recognizesStart(reader);
    } catch (IOException _) {
      // The parser of jsonl reports the error with its line.
      return false;
    }
  }

  private static boolean hasSuffix(Path path, String suffix) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(suffix);
  }
}
