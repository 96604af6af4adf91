package io.twofold.mongodb.bson;

import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;
import org.bson.BsonDecimal128;
import org.bson.BsonDouble;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonValue;
import org.bson.types.Decimal128;

/**
 * Gives each JSON number the first BSON type that returns its digits: an integer, double or
 * decimal.
 */
final class BsonNumbers {
  private static final int MAX_SAFE_LONG_CHARS = 18;

  /** Bounds the parsing time, which is quadratic. */
  private static final int MAX_CHARS = 400;

  private static final int DECIMAL_DIGITS = 34;
  private static final int MIN_DECIMAL_SCALE = -6111;
  private static final int MAX_DECIMAL_SCALE = 6176;
  private static final Decimal128 MAX_COEFFICIENT = Decimal128.parse("9".repeat(DECIMAL_DIGITS));
  private static final long HIGH_COEFFICIENT_MASK = (1L << 49) - 1;

  /** Are set in the high word of NaN, of an infinity, and of a form that the driver reads as 0. */
  private static final long NO_COEFFICIENT_BITS = 3L << 61;

  private static final Pattern NON_FINITE =
      Pattern.compile("[-+]?(nan|inf|infinity)", Pattern.CASE_INSENSITIVE);

  private BsonNumbers() {}

  /** Throws {@link EditException} if no BSON number has the value of {@code text}. */
  static BsonValue parseNumber(String text) {
    requireBoundedLength(text);
    if (isInteger(text) && !text.equals("-0") && fitsLong(text)) {
      long value = Long.parseLong(text);
      return value == (int) value ? new BsonInt32((int) value) : new BsonInt64(value);
    }
    double binary = Double.parseDouble(text);
    if (Double.isFinite(binary) && formatDouble(binary).equals(text)) {
      return new BsonDouble(binary);
    }
    BsonDecimal128 decimal = parseDecimal(text);
    String decimalText = decimal.getValue().toString();
    if (decimalText.equals(text)) {
      return decimal;
    }
    boolean isExactDouble =
        Double.isFinite(binary) && BigDecimal.valueOf(binary).compareTo(new BigDecimal(text)) == 0;
    // The type of decimalText is the one that is read back without a wrapper.
    return isExactDouble ? new BsonDouble(binary) : parseNumber(decimalText);
  }

  /** Rounds to the nearest double, or throws {@link EditException} if none is near. */
  static BsonDouble parseDouble(String text) {
    if (NON_FINITE.matcher(text).matches()) {
      return new BsonDouble(Decimal128.parse(text).doubleValue());
    }
    double value = parseFinite(text).doubleValue();
    if (Double.isInfinite(value)) {
      throw createRangeError(text);
    }
    return new BsonDouble(Math.copySign(value, text.startsWith("-") ? -1 : 1));
  }

  /**
   * Adds or removes trailing zeros as the format's range requires, or throws {@link EditException}.
   * The driver's own range check computes huge powers of ten, and can throw an AssertionError.
   */
  static BsonDecimal128 parseDecimal(String text) {
    if (NON_FINITE.matcher(text).matches()) {
      return new BsonDecimal128(Decimal128.parse(text));
    }
    BigDecimal value = parseFinite(text).abs();
    long minScale = MIN_DECIMAL_SCALE;
    long maxScale = MAX_DECIMAL_SCALE;
    if (value.signum() != 0) {
      String digits = value.unscaledValue().toString();
      int significantCount = digits.length();
      while (digits.charAt(significantCount - 1) == '0') {
        significantCount--;
      }
      long leadingScale = (long) value.scale() - digits.length();
      minScale = Math.max(minScale, leadingScale + significantCount);
      maxScale = Math.min(maxScale, leadingScale + DECIMAL_DIGITS);
    }
    if (minScale > maxScale) {
      throw createRangeError(text);
    }
    BigDecimal clamped = value.setScale((int) Math.clamp(value.scale(), minScale, maxScale));
    return new BsonDecimal128(Decimal128.parse((text.startsWith("-") ? "-" : "") + clamped));
  }

  /** Returns whether the digits of a finite decimal, without a wrapper, are parsed as a decimal. */
  static boolean isImplicitDecimal(BsonDecimal128 decimal) {
    try {
      return parseNumber(decimal.getValue().toString()).isDecimal128();
    } catch (EditException _) {
      // Another program can store an exponent that is out of range.
      return false;
    }
  }

  /** Another program can store a coefficient of 35 digits, which BSON defines as zero. */
  static boolean hasValidCoefficient(BsonDecimal128 decimal) {
    long high = decimal.getValue().getHigh();
    int order =
        Long.compare(
            high & HIGH_COEFFICIENT_MASK, MAX_COEFFICIENT.getHigh() & HIGH_COEFFICIENT_MASK);
    return (high & NO_COEFFICIENT_BITS) == NO_COEFFICIENT_BITS
        || order < 0
        || (order == 0
            && Long.compareUnsigned(decimal.getValue().getLow(), MAX_COEFFICIENT.getLow()) <= 0);
  }

  /** Returns zero with the sign and the exponent of a decimal without a valid coefficient. */
  static BsonDecimal128 clearCoefficient(BsonDecimal128 decimal) {
    return new BsonDecimal128(
        Decimal128.fromIEEE754BIDEncoding(
            decimal.getValue().getHigh() & ~HIGH_COEFFICIENT_MASK, 0));
  }

  /**
   * Returns the shortest text of a finite double, with an exponent only where JavaScript has one.
   */
  static String formatDouble(double value) {
    String text = Double.toString(value);
    if (text.indexOf('E') < 0 || Math.abs(value) < 1e-6 || Math.abs(value) >= 1e21) {
      return text;
    }
    String plain = new BigDecimal(text).stripTrailingZeros().toPlainString();
    return plain.indexOf('.') < 0 ? plain + ".0" : plain;
  }

  private static BigDecimal parseFinite(String text) {
    requireBoundedLength(text);
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException _) {
      throw createRangeError(text);
    }
  }

  private static void requireBoundedLength(String text) {
    if (text.length() > MAX_CHARS) {
      throw createRangeError(text);
    }
  }

  private static boolean isInteger(String text) {
    return text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
  }

  private static boolean fitsLong(String integer) {
    return integer.length() <= MAX_SAFE_LONG_CHARS
        || new BigInteger(integer).bitLength() < Long.SIZE;
  }

  private static EditException createRangeError(String text) {
    return new EditException(
        ErrorCode.TYPE_MISMATCH,
        "MongoDB cannot store the number %.60s exactly: it has 34 digits and exponents up to 6144"
            .formatted(text));
  }
}
