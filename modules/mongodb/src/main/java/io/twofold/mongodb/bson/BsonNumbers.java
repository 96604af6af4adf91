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

  /** The driver would compute a power of ten with such an exponent. */
  private static final Pattern HUGE_EXPONENT = Pattern.compile("[eE][-+]?0*[1-9][0-9]{4}");

  private BsonNumbers() {}

  /** Throws {@link EditException} if no BSON number has the value of {@code text}. */
  static BsonValue parseNumber(String text, boolean isInteger) {
    if (text.length() > MAX_CHARS) {
      throw createRangeError(text);
    }
    if (isInteger && !text.equals("-0") && fitsLong(text)) {
      long value = Long.parseLong(text);
      return value == (int) value ? new BsonInt32((int) value) : new BsonInt64(value);
    }
    double binary = Double.parseDouble(text);
    if (Double.isFinite(binary) && formatDouble(binary).equals(text)) {
      return new BsonDouble(binary);
    }
    if (HUGE_EXPONENT.matcher(text).find()) {
      throw createRangeError(text);
    }
    Decimal128 decimal;
    try {
      decimal = Decimal128.parse(text);
    } catch (NumberFormatException | ArithmeticException e) {
      throw createRangeError(text);
    }
    boolean prefersDouble =
        !decimal.toString().equals(text)
            && Double.isFinite(binary)
            && BigDecimal.valueOf(binary).compareTo(new BigDecimal(text)) == 0;
    return prefersDouble ? new BsonDouble(binary) : new BsonDecimal128(decimal);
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
