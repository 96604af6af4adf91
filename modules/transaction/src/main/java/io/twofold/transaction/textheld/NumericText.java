package io.twofold.transaction.textheld;

import io.twofold.model.Limits;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The spellings of a {@code numeric}. Each method returns null for text that it cannot parse. */
public final class NumericText {
  private static final Pattern PLAIN =
      Pattern.compile("(?!-0[.0]*+$)-?(?:0|[1-9]\\d*+)(?:\\.\\d++)?");
  private static final int MAX_CHARS = Value.Decimal.MAX_TEXT_CHARS;

  private NumericText() {}

  /** Returns the text without zeros at the end of its fraction, which equal values share. */
  public static @Nullable String findShortestText(String text) {
    String printed = findPrintedText(text);
    if (printed == null || printed.indexOf('.') < 0) {
      return printed;
    }
    int end = printed.length();
    while (printed.charAt(end - 1) == '0') {
      end--;
    }
    return printed.substring(0, printed.charAt(end - 1) == '.' ? end - 1 : end);
  }

  /**
   * Returns a text above all indexed spellings of {@code shortest}, and below all later values. The
   * spellings are adjacent in the order of the text, as in 9, 9.0, 9.00, 9.001.
   */
  public static String getSpellingsEnd(String shortest) {
    return shortest + (shortest.contains(".") ? "" : ".") + "0".repeat(Limits.MAX_INDEXED_BYTES);
  }

  /** Returns what PostgreSQL prints for a column without a scale. */
  static @Nullable String findPrintedText(String text) {
    if (PLAIN.matcher(text).matches()) {
      return text;
    }
    BigDecimal number = parseNumber(text);
    if (number != null) {
      return number.toPlainString();
    }
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "nan" -> "NaN";
      case "inf", "+inf", "infinity", "+infinity" -> "Infinity";
      case "-inf", "-infinity" -> "-Infinity";
      default -> null;
    };
  }

  /**
   * Returns what PostgreSQL prints for a {@code numeric(precision, scale)}, or null on overflow.
   */
  static @Nullable String findPrintedText(String text, int precision, int scale) {
    BigDecimal number = parseNumber(text);
    if (number == null) {
      return "NaN".equals(findPrintedText(text)) ? "NaN" : null;
    }
    BigDecimal rounded = number.setScale(scale, RoundingMode.HALF_UP);
    return rounded.precision() > precision ? null : rounded.toPlainString();
  }

  private static @Nullable BigDecimal parseNumber(String text) {
    try {
      BigDecimal number = text.length() > MAX_CHARS ? null : new BigDecimal(text.strip());
      return number == null || Math.abs((long) number.scale()) > MAX_CHARS ? null : number;
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
