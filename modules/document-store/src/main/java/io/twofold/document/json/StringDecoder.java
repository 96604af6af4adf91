package io.twofold.document.json;

import java.util.HexFormat;

/** Reads the UTF-16 code units of a valid string literal in UTF-8, without copying the literal. */
public final class StringDecoder {
  private final byte[] text;
  private int position;

  /** The second unit of the last code point, or 0 if none is pending. */
  private char lowSurrogate;

  /** In all methods, {@code start} is the offset of the opening quote. */
  StringDecoder(byte[] text, int start) {
    this.text = text;
    this.position = start + 1;
  }

  static int countUnits(byte[] text, int start) {
    int unitCount = 0;
    for (StringDecoder units = new StringDecoder(text, start); units.hasUnit(); units.readUnit()) {
      unitCount++;
    }
    return unitCount;
  }

  public static String decodeString(byte[] text, int start) {
    char[] decoded = new char[countUnits(text, start)];
    StringDecoder units = new StringDecoder(text, start);
    for (int index = 0; index < decoded.length; index++) {
      decoded[index] = units.readUnit();
    }
    return new String(decoded);
  }

  /** Returns the first {@code maxLength} units of the string, or all if it is shorter. */
  static String decodePrefix(byte[] text, int start, int maxLength) {
    StringBuilder prefix = new StringBuilder();
    StringDecoder units = new StringDecoder(text, start);
    while (units.hasUnit() && prefix.length() < maxLength) {
      prefix.append(units.readUnit());
    }
    return prefix.toString();
  }

  /** Returns the string's {@link String#hashCode}. */
  static int computeHashCode(byte[] text, int start) {
    int hash = 0;
    for (StringDecoder units = new StringDecoder(text, start); units.hasUnit(); ) {
      hash = 31 * hash + units.readUnit();
    }
    return hash;
  }

  static boolean hasUnpairedSurrogate(byte[] text, int start) {
    boolean expectsLowSurrogate = false;
    for (StringDecoder units = new StringDecoder(text, start); units.hasUnit(); ) {
      char unit = units.readUnit();
      if (Character.isLowSurrogate(unit) != expectsLowSurrogate) {
        return true;
      }
      expectsLowSurrogate = Character.isHighSurrogate(unit);
    }
    return expectsLowSurrogate;
  }

  boolean hasUnit() {
    return lowSurrogate != 0 || text[position] != '"';
  }

  char readUnit() {
    if (lowSurrogate != 0) {
      char unit = lowSurrogate;
      lowSurrogate = 0;
      return unit;
    }
    byte first = text[position++];
    if (first == '\\') {
      return readEscape();
    }
    return first >= 0 ? (char) first : readMultibyteSequence(first);
  }

  private char readEscape() {
    byte letter = text[position++];
    if (letter != 'u') {
      return "\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(letter));
    }
    int unit = 0;
    for (int end = position + 4; position < end; position++) {
      unit = unit << 4 | HexFormat.fromHexDigit(text[position]);
    }
    return (char) unit;
  }

  private char readMultibyteSequence(byte first) {
    int codePoint = first & ((first & 0x20) == 0 ? 0x1F : 0x0F);
    while ((text[position] & 0xC0) == 0x80) {
      codePoint = codePoint << 6 | (text[position++] & 0x3F);
    }
    if (Character.isBmpCodePoint(codePoint)) {
      return (char) codePoint;
    }
    lowSurrogate = Character.lowSurrogate(codePoint);
    return Character.highSurrogate(codePoint);
  }
}
