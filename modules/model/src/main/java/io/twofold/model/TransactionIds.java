package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** The parts of a transaction id that have a meaning: its time and its salt. */
public final class TransactionIds {
  /** The time of an id that carries none. It is later than every other. */
  public static final long NO_TIME = Long.MAX_VALUE;

  public static final int TIME_DIGITS = 13;
  private static final int UUID_LENGTH = 36;
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

  /** The salted ids of one key share these bits of their slots: a range of 256. */
  private static final int SLOT_RANGE_MASK = 0xFF00;

  private static final String SALT_PLACEHOLDER = "~000";
  private static final int SALT_COUNT =
      Character.MAX_RADIX * Character.MAX_RADIX * Character.MAX_RADIX;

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

  /**
   * Returns {@code id} with the first salt that puts it into the slot range of {@code key}. The
   * result must never change between releases, or a redelivered event would apply twice.
   */
  public static String saltId(String id, String key) {
    long timeMs = parseTimeMs(id);
    String name = id;
    String suffix = "";
    if (timeMs != NO_TIME) {
      int suffixOffset = id.length() - TIME_DIGITS - 1;
      boolean hasSuffix = id.charAt(suffixOffset) == '@';
      name = hasSuffix ? id.substring(0, suffixOffset) : id;
      suffix = hasSuffix ? id.substring(suffixOffset) : formatTimeSuffix(timeMs);
    }
    byte[] keyBytes = Limits.requireWellFormed(key, "key").getBytes(UTF_8);
    int range = ShardMap.computeSlot(keyBytes, 0, keyBytes.length) & SLOT_RANGE_MASK;
    byte[] salted =
        (Limits.requireWellFormed(name, "id") + SALT_PLACEHOLDER + suffix).getBytes(UTF_8);
    int saltEnd = salted.length - suffix.length();
    for (int salt = 0; salt < SALT_COUNT; salt++) {
      for (int offset = 1, rest = salt;
          offset < SALT_PLACEHOLDER.length();
          offset++, rest /= Character.MAX_RADIX) {
        salted[saltEnd - offset] =
            (byte) Character.forDigit(rest % Character.MAX_RADIX, Character.MAX_RADIX);
      }
      if ((ShardMap.computeSlot(salted, 0, salted.length) & SLOT_RANGE_MASK) == range) {
        break;
      }
    }
    return new String(salted, UTF_8);
  }

  private static String formatTimeSuffix(long timeMs) {
    String suffix = String.format(Locale.ROOT, "@%013d", timeMs);
    if (suffix.length() > TIME_DIGITS + 1) {
      throw new IllegalArgumentException(
          "the time of id is " + timeMs + ", expected at most 13 digits");
    }
    return suffix;
  }
}
