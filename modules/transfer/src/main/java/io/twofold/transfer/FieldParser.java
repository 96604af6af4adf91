package io.twofold.transfer;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads values as databases and spreadsheets spell them.
 *
 * @param timeZone that of timestamps without an offset, which are refused if it is null
 * @param isExport whether the values were stored by a cluster, which may hold any year
 */
record FieldParser(@Nullable ZoneId timeZone, boolean isExport) {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++(\\.\\d*)?|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern NONZERO = Pattern.compile("[+-]?[0.]*+[1-9]");
  private static final Pattern TRUE = Pattern.compile("(?i)true|t|yes|y|1");
  private static final Pattern BOOLEAN = Pattern.compile(TRUE + "|false|f|no|n|0");
  private static final Pattern MIDNIGHT = Pattern.compile("[T ]00:00(:00(\\.0+)?)?Z?$");
  private static final Pattern TIMESTAMP =
      Pattern.compile("(?i)(\\d{4}-\\d\\d-\\d\\d)[T ]([\\d:.]+) ?(Z|UTC|GMT|[+-][\\d:]+)?");

  /** Parses a field that is not empty. The column converts and checks the result. */
  static Value parseField(Column column, String text) {
    return switch (column.type()) {
      case INT64 -> parseInteger(column, requireMatch(column, INTEGER, text, "-1234"));
      case FLOAT64 -> parseFloat(column, requireMatch(column, NUMBER, text, "-1234.5"));
      case DECIMAL -> Value.of(requireMatch(column, NUMBER, text, "-1234.5"));
      case BOOL -> Value.of(TRUE.matcher(requireMatch(column, BOOLEAN, text, "true")).matches());
      case STRING, BYTES, TIMESTAMP, DATE, UUID -> Value.of(text);
    };
  }

  /**
   * Converts the spellings of a time, bytes or a {@code char(n)} that the API does not take, and
   * keeps other values.
   */
  Value normalize(Column column, Value value) {
    if (!(value instanceof Value.Text(String text))) {
      return value;
    }
    try {
      return switch (column.type()) {
        case TIMESTAMP -> parseTimestamp(column, text);
        case DATE -> Value.of(MIDNIGHT.matcher(text).replaceFirst(""));
        case BYTES ->
            text.startsWith("\\x")
                ? Value.of(HexFormat.of().parseHex(text, 2, text.length()))
                : value;
        case STRING ->
            !isExport && column.traits().type().equals(SqlTraits.CHAR)
                ? Value.of(removePadding(text))
                : value;
        default -> value;
      };
    } catch (DateTimeException | IllegalArgumentException _) {
      // The column refuses it, and names the expected format.
      return value;
    }
  }

  private static String removePadding(String text) {
    int length = text.length();
    while (length > 0 && text.charAt(length - 1) == ' ') {
      length--;
    }
    return text.substring(0, length);
  }

  /** Returns null if the write must omit the column, so that PostgreSQL computes its value. */
  static @Nullable Value getEmptyFieldValue(Column column) {
    if (column.nullable()) {
      return Value.NULL;
    }
    if (column.traits().isComputed()) {
      return null;
    }
    if (column.defaultValue() == null && column.type() != ColumnType.STRING) {
      throw createError("column " + column.name() + " is empty, but NOT NULL with no default");
    }
    return Objects.requireNonNullElse(column.defaultValue(), Value.of(""));
  }

  static TwofoldException createError(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }

  /** Returns the time that {@code text} spells with an offset, or null. */
  static @Nullable Instant findInstant(String text) {
    Matcher parts = TIMESTAMP.matcher(text);
    try {
      return parts.matches() && parts.group(3) != null
          ? parseLocalTime(parts).atZone(parseOffset(parts)).toInstant()
          : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private Value parseTimestamp(Column column, String text) {
    Matcher parts = TIMESTAMP.matcher(text);
    if (!parts.matches()) {
      return isExport ? column.type().allowExtendedYear(Value.of(text)) : Value.of(text);
    }
    LocalDateTime local = parseLocalTime(parts);
    ZoneId zone = parts.group(3) == null ? timeZone : parseOffset(parts);
    if (zone == null) {
      throw createError(
          "time '%s' of column %s has no offset; name its zone, as in --time-zone UTC"
              .formatted(text, column.name()));
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw createError(
          "time '%s' of column %s occurs %d times in %s, whose clocks change then; add its offset"
              .formatted(text, column.name(), offsets.size(), zone));
    }
    return Value.of(local.toInstant(offsets.getFirst()));
  }

  private static LocalDateTime parseLocalTime(Matcher parts) {
    return LocalDateTime.parse(parts.group(1) + "T" + parts.group(2));
  }

  private static ZoneId parseOffset(Matcher parts) {
    return ZoneId.of(parts.group(3).toUpperCase(Locale.ROOT));
  }

  private static String requireMatch(Column column, Pattern pattern, String text, String example) {
    if (!pattern.matcher(text).matches()) {
      throw createError(
          "column %s expects %s, such as %s, got '%.80s'"
              .formatted(column.name(), column.describeType(), example, text));
    }
    return text;
  }

  private static Value parseFloat(Column column, String text) {
    double number = Double.parseDouble(text);
    if (number == 0 && NONZERO.matcher(text).lookingAt()) {
      throw createError(
          "value %.80s of column %s is too small for a float64".formatted(text, column.name()));
    }
    return Value.of(number);
  }

  private static Value parseInteger(Column column, String text) {
    try {
      return Value.of(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw createError(
          "value %.80s of column %s does not fit an int64".formatted(text, column.name()));
    }
  }
}
