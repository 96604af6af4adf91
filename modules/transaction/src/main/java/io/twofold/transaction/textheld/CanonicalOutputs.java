package io.twofold.transaction.textheld;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes PostgreSQL's output for the types that take no operand, but print equal values alike.
 * That suffices for a unique index on a copy of such a column.
 */
final class CanonicalOutputs {
  private static final String TIME = "(?:[01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(?:\\.\\d{0,5}[1-9])?";
  private static final String DATE = "(?:\\d{4}|[1-9]\\d{4,6})-\\d\\d-\\d\\d";
  private static final String ZONE = "(?!-00$)[+-]\\d\\d(?::\\d\\d){0,2}(?<!:00)";
  private static final Predicate<String> INTEGER = compileForm("0|-?[1-9]\\d{0,18}");
  private static final Predicate<String> DATE_VALUE = compileTimeForm(DATE);
  private static final Predicate<String> TIMESTAMP = compileTimeForm(DATE + " " + TIME);
  private static final Predicate<String> UTC_TIMESTAMP =
      compileTimeForm(DATE + " " + TIME + "\\+00");
  private static final Predicate<String> TIME_WITH_ZONE =
      compileForm("(?:%s|24:00:00)%s".formatted(TIME, ZONE));
  private static final Predicate<String> BYTES = compileForm("\\\\x(?:[0-9a-f]{2})*+");
  private static final Pattern RANGE_TYPE = Pattern.compile("(int[48]|date|ts|tstz)(multi)?range");
  private static final Pattern LEXEME =
      Pattern.compile(
          "\\G(?:^|(?<!^) )'((?:[^'\\\\]|''|\\\\\\\\)++)'(?::([1-9]\\d{0,4}[ABC]?(?:,[1-9]\\d{0,4}[ABC]?)*+))?");
  private static final int MAX_LEXEME_POSITION = 16_383;

  private CanonicalOutputs() {}

  /** Returns the test for a type as {@code format_type} names it, if it is one of these. */
  static @Nullable Predicate<String> findForm(String type) {
    if (type.endsWith("[]")) {
      Predicate<String> form = findForm(type.substring(0, type.length() - "[]".length()));
      return form == null ? null : text -> PrintedForms.isArray(text, form);
    }
    Matcher range = RANGE_TYPE.matcher(type);
    if (range.matches()) {
      RangeForm form =
          switch (range.group(1)) {
            case "date" -> new RangeForm(DATE_VALUE, true);
            case "ts" -> new RangeForm(TIMESTAMP, false);
            case "tstz" -> new RangeForm(UTC_TIMESTAMP, false);
            default -> new RangeForm(INTEGER, true);
          };
      return range.group(2) == null ? form::isRange : form::isMultirange;
    }
    return switch (type) {
      case "bytea" -> BYTES;
      case "tsvector" -> CanonicalOutputs::isTextSearchVector;
      case "time with time zone" -> TIME_WITH_ZONE;
      case "timestamp without time zone" -> TIMESTAMP;
      case "timestamp with time zone" -> UTC_TIMESTAMP;
      default -> null;
    };
  }

  /** The lexemes ascend by their bytes, and so do the positions of each. */
  private static boolean isTextSearchVector(String text) {
    byte[] previous = {};
    int end = 0;
    for (Matcher entry = LEXEME.matcher(text); entry.find(); end = entry.end()) {
      byte[] lexeme = entry.group(1).replaceAll("(['\\\\])\\1", "$1").getBytes(UTF_8);
      if (Arrays.compareUnsigned(previous, lexeme) >= 0
          || (entry.group(2) != null && !arePositionsAscending(entry.group(2)))) {
        return false;
      }
      previous = lexeme;
    }
    return end == text.length();
  }

  private static boolean arePositionsAscending(String positions) {
    int previous = 0;
    for (String digits : positions.replaceAll("[ABC]", "").split(",", -1)) {
      int position = Integer.parseInt(digits);
      if (position <= previous || position > MAX_LEXEME_POSITION) {
        return false;
      }
      previous = position;
    }
    return true;
  }

  private static Predicate<String> compileTimeForm(String regex) {
    return compileForm(regex + "(?: BC)?|-?infinity");
  }

  private static Predicate<String> compileForm(String regex) {
    return Pattern.compile(regex).asMatchPredicate();
  }
}
