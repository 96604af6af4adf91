package io.twofold.transaction.textheld;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses an {@code interval} as PostgreSQL prints it, and with whole numbers of any unit. Like
 * PostgreSQL's equality, it takes a month for 30 days and a day for 24 hours.
 */
final class IntervalText {
  private static final Pattern FIELD =
      Pattern.compile(
          "([+-]?\\d{1,12}) ?(year|month|mon|week|day|hour|minute|min|second|sec)s?(?: (?!$)|$)");
  private static final Pattern TIME =
      Pattern.compile("([+-]?)(\\d{1,12}):([0-5]\\d)(?::([0-5]\\d(?:\\.\\d{1,6})?))?");
  private static final int MAX_CHARS = 256;
  private static final long HOUR_SECONDS = 3_600;
  private static final long DAY_SECONDS = 24 * HOUR_SECONDS;

  private IntervalText() {}

  /** Returns the length in seconds as a text that equal values share, or null. */
  static @Nullable String findKey(String text) {
    if (text.isEmpty() || text.length() > MAX_CHARS) {
      return null;
    }
    String lowerCase = text.toLowerCase(Locale.ROOT);
    if (lowerCase.equals("infinity") || lowerCase.equals("-infinity")) {
      return lowerCase;
    }
    BigDecimal seconds = BigDecimal.ZERO;
    Set<Long> units = new HashSet<>();
    int position = 0;
    Matcher field = FIELD.matcher(lowerCase);
    while (field.region(position, lowerCase.length()).lookingAt()) {
      long unit = getUnitSeconds(field.group(2));
      if (!units.add(unit)) {
        return null;
      }
      seconds = seconds.add(multiply(field.group(1), unit));
      position = field.end();
    }
    if (position < lowerCase.length()) {
      Matcher time = TIME.matcher(lowerCase.substring(position));
      if (!time.matches() || units.stream().anyMatch(unit -> unit < DAY_SECONDS)) {
        return null;
      }
      BigDecimal length =
          multiply(time.group(2), HOUR_SECONDS)
              .add(multiply(time.group(3), 60))
              .add(time.group(4) == null ? BigDecimal.ZERO : new BigDecimal(time.group(4)));
      seconds = time.group(1).equals("-") ? seconds.subtract(length) : seconds.add(length);
    }
    return seconds.stripTrailingZeros().toPlainString();
  }

  private static BigDecimal multiply(String count, long unitSeconds) {
    return new BigDecimal(count).multiply(BigDecimal.valueOf(unitSeconds));
  }

  private static long getUnitSeconds(String unit) {
    return switch (unit) {
      case "year" -> 360 * DAY_SECONDS;
      case "month", "mon" -> 30 * DAY_SECONDS;
      case "week" -> 7 * DAY_SECONDS;
      case "day" -> DAY_SECONDS;
      case "hour" -> HOUR_SECONDS;
      case "minute", "min" -> 60;
      default -> 1;
    };
  }
}
