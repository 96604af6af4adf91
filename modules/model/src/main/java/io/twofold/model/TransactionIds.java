package io.twofold.model;

import java.util.UUID;
import java.util.regex.Pattern;

/** Reads the time that a transaction id may carry. */
public final class TransactionIds {
  /** The time of an id that carries none. It is later than every other. */
  public static final long NO_TIME = Long.MAX_VALUE;

  public static final int TIME_DIGITS = 13;
  private static final int UUID_LENGTH = 36;
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

  private TransactionIds() {}

  /** Returns the Unix milliseconds in an id that ends in {@code @} and 13 digits or is a UUIDv7. */
  public static long parseTimeMs(String id) {
    int start = id.length() - TIME_DIGITS;
    if (start > 0 && id.charAt(start - 1) == '@') {
      long timeMs = 0;
      for (int i = start; i < id.length(); i++) {
        int digit = id.charAt(i) - '0';
        if (digit < 0 || digit > 9) {
          return NO_TIME;
        }
        timeMs = timeMs * 10 + digit;
      }
      return timeMs;
    }
    if (id.length() == UUID_LENGTH && UUID_V7.matcher(id).matches()) {
      return UUID.fromString(id).getMostSignificantBits() >>> 16;
    }
    return NO_TIME;
  }
}
