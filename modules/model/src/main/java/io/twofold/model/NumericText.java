package io.twofold.model;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The values of a PostgreSQL {@code numeric} that a column holds as text. */
public final class NumericText {
  private NumericText() {}

  /** Returns whether two texts spell one number. Like PostgreSQL, it takes NaN to equal itself. */
  public static boolean areEqual(String first, String second) {
    if (first.equalsIgnoreCase(second)) {
      return true;
    }
    BigDecimal firstNumber = parseNumber(first);
    BigDecimal secondNumber = parseNumber(second);
    return firstNumber != null && secondNumber != null && firstNumber.compareTo(secondNumber) == 0;
  }

  /** Returns null unless {@code text} is a finite number within the length of a decimal's text. */
  public static @Nullable BigDecimal parseNumber(String text) {
    try {
      return text.length() > Value.Decimal.MAX_TEXT_CHARS ? null : new BigDecimal(text.strip());
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
