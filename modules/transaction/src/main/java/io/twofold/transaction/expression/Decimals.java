package io.twofold.transaction.expression;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * The range of decimals in expressions, which bounds the time of one operation. Whether a number is
 * in it depends on its value alone, and not on its trailing zeros or its exponent.
 */
final class Decimals {
  static final int MAX_PRECISION = 100;

  /** Covers every float64. */
  static final int MAX_SCALE = 400;

  private static final MathContext ROUNDING =
      new MathContext(MAX_PRECISION, RoundingMode.HALF_EVEN);

  private Decimals() {}

  /** Returns whether the precision and the scale of {@code number} are within their limits. */
  static boolean isNormalized(BigDecimal number) {
    return Math.abs((long) number.scale()) <= MAX_SCALE && number.precision() <= MAX_PRECISION;
  }

  /** Returns the normalized form of the same value, or null if there is none. */
  static @Nullable BigDecimal normalizeExactly(BigDecimal number) {
    BigDecimal rounded = normalizeFraction(number);
    return rounded != null && rounded.compareTo(number) == 0 ? rounded : null;
  }

  /** Like {@link #normalizeExactly}, but rounds off fraction digits past the precision. */
  static @Nullable BigDecimal normalizeFraction(BigDecimal number) {
    if (isNormalized(number)) {
      return number;
    }
    if (number.signum() == 0) {
      return BigDecimal.ZERO;
    }
    long integerDigitCount = (long) number.precision() - number.scale();
    if (integerDigitCount > MAX_PRECISION + MAX_SCALE || integerDigitCount < -MAX_SCALE) {
      return null;
    }
    BigDecimal rounded = number.round(ROUNDING);
    if (integerDigitCount > MAX_PRECISION && rounded.compareTo(number) != 0) {
      return null;
    }
    if (rounded.scale() > MAX_SCALE) {
      rounded = rounded.stripTrailingZeros();
    } else if (rounded.scale() < -MAX_SCALE) {
      rounded = rounded.setScale(-MAX_SCALE, RoundingMode.UNNECESSARY);
    }
    return isNormalized(rounded) ? rounded : null;
  }
}
