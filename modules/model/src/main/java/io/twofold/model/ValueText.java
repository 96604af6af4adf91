package io.twofold.model;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values as text: the strings that stand for other types, and the forms used in error messages. */
final class ValueText {
  /** Follows a time of an extended year that an import of an export writes. */
  static final String EXTENDED_YEAR_SUFFIX = "[extended-year]";

  private static final int MAX_QUOTED_CODE_POINTS = Limits.MAX_KEY_BYTES;
  private static final int MAX_YEAR = 9999;
  private static final Instant MIN_TIME = Instant.parse("0000-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+.0-9eE]{1," + Value.Decimal.MAX_TEXT_CHARS + "}");
  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private ValueText() {}

  /** Returns the value that {@code text} stands for in a column of {@code type}, or null. */
  static @Nullable Value parse(ColumnType type, String text) {
    try {
      return switch (type) {
        case STRING -> Value.of(text);
        case BYTES -> Value.of(Base64.getDecoder().decode(text));
        case TIMESTAMP -> parseTimestamp(text);
        case DECIMAL -> DECIMAL.matcher(text).matches() ? Value.of(new BigDecimal(text)) : null;
        case DATE -> Value.of(LocalDate.parse(text));
        case UUID -> UUID_FORM.matcher(text).matches() ? Value.of(UUID.fromString(text)) : null;
        case INT64, FLOAT64, BOOL -> null;
      };
    } catch (IllegalArgumentException | DateTimeException e) {
      return null;
    }
  }

  static boolean hasFourDigitYear(Instant time) {
    return !time.isBefore(MIN_TIME) && !time.isAfter(MAX_TIME);
  }

  static boolean hasFourDigitYear(LocalDate date) {
    return date.getYear() >= 0 && date.getYear() <= MAX_YEAR;
  }

  /** Returns whether {@code value} is text whose year has a sign, if it is a time at all. */
  static boolean hasExtendedYear(Value value) {
    return value instanceof Value.Text text
        && (text.value().startsWith("+") || text.value().startsWith("-"));
  }

  /**
   * Release 0.1.0 stored any year. Such values can be looked up in the form in which they are
   * returned, but {@link Column#requireWritable} refuses that.
   */
  private static @Nullable Value parseTimestamp(String text) {
    if (text.startsWith("+") || text.startsWith("-")) {
      Instant time = Instant.parse(text.replace(EXTENDED_YEAR_SUFFIX, ""));
      return text.equals(time.toString()) || text.equals(time + EXTENDED_YEAR_SUFFIX)
          ? Value.of(time)
          : null;
    }
    Instant time = OffsetDateTime.parse(text).toInstant();
    return hasFourDigitYear(time) ? Value.of(time) : null;
  }

  static String describe(Value value) {
    if (value instanceof Value.Int64 integer) {
      return Long.toString(integer.value());
    } else if (value instanceof Value.Float64 number) {
      return Double.toString(number.value());
    } else if (value instanceof Value.Decimal number) {
      return number.format();
    } else if (value instanceof Value.Bool bool) {
      return Boolean.toString(bool.value());
    } else if (value instanceof Value.Timestamp time) {
      return time.value().toString();
    } else if (value instanceof Value.Date date) {
      return date.value().toString();
    } else if (value instanceof Value.Uuid uuid) {
      return uuid.value().toString();
    } else if (value instanceof Value.Text text) {
      return quote(text.value());
    } else if (value instanceof Value.Bytes bytes) {
      return quote(Base64.getEncoder().encodeToString(bytes.value()));
    }
    return "null";
  }

  private static String quote(String text) {
    if (text.codePointCount(0, text.length()) <= MAX_QUOTED_CODE_POINTS) {
      return '"' + text + '"';
    }
    return '"' + text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CODE_POINTS)) + "\"...";
  }
}
