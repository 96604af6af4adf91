package io.twofold.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What a collection's keys stand for, and so the type of its {@code _id}s in MongoDB. A key is
 * always a string, and each value has exactly one spelling.
 */
public enum KeyType {
  STRING("a string"),
  OBJECT_ID("24 hexadecimal digits in lower case"),
  INTEGER("a decimal integer of 64 bits, without a plus sign or leading zeros"),
  /** Like {@link #INTEGER}, but a small value is a BSON long too. */
  LONG(INTEGER.description);

  private static final Pattern HEX_DIGITS = Pattern.compile("[0-9a-f]{24}");

  private final String description;

  KeyType(String description) {
    this.description = description;
  }

  /** Reverses {@link #getLabel}, or throws an INVALID {@link TwofoldException}. */
  public static KeyType parseLabel(String label) {
    return Arrays.stream(values())
        .filter(type -> type.getLabel().equals(label))
        .findAny()
        .orElseThrow(
            () ->
                TwofoldException.invalid(
                    ErrorCode.MALFORMED,
                    "key_type is '%.64s', expected string, object_id, integer or long"
                        .formatted(label)));
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Throws an INVALID {@link TwofoldException} unless {@code key} is a value of this type. */
  public void requireValidKey(String collection, String key) {
    if (this != STRING
        && !(this == OBJECT_ID ? HEX_DIGITS.matcher(key).matches() : isInteger(key))) {
      throw TwofoldException.invalid(
          ErrorCode.TYPE_MISMATCH,
          "collection %s has key_type %s, but the key is '%.64s', expected %s"
              .formatted(collection, getLabel(), key, description));
    }
  }

  private static boolean isInteger(String key) {
    try {
      return Long.toString(Long.parseLong(key)).equals(key);
    } catch (NumberFormatException e) {
      return false;
    }
  }
}
