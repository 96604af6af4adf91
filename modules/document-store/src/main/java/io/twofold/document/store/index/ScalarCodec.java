package io.twofold.document.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.StringDecoder;
import io.twofold.document.json.WrappedScalar;
import io.twofold.runtime.ByteWriter;
import java.util.HexFormat;

/**
 * Encodes JSON scalars so that their bytes have the order of their values: null, false, true,
 * numbers by value, strings by code point, binary data, ObjectIds, and dates by time. An encoding
 * is no prefix of another, and contains neither 0x00 nor 0xFF.
 */
public final class ScalarCodec {
  private static final int NULL = 0x10;
  private static final int FALSE = 0x20;
  private static final int TRUE = 0x21;
  private static final int NEGATIVE = 0x30;
  private static final int ZERO = 0x31;
  private static final int POSITIVE = 0x32;
  private static final int STRING = 0x40;
  private static final int BINARY = 0x50;
  private static final int OBJECT_ID = 0x51;
  private static final int DATE = 0x52;

  /** Ends digits and strings, whose bytes are all above it. */
  private static final int TERMINATOR = 0x01;

  private static final int STRING_BYTE_OFFSET = TERMINATOR + 1;
  private static final int MAX_SHORT_EXPONENT = 100;

  private ScalarCodec() {}

  /**
   * Appends the value with the compact text {@code text}, and returns true. Returns false for an
   * array, and for an object other than a {@link WrappedScalar}.
   */
  public static boolean tryEncodeScalar(byte[] text, ByteWriter writer) {
    switch (text[0]) {
      case '[' -> {
        return false;
      }
      case '{' -> {
        WrappedScalar scalar = WrappedScalar.parseObject(text);
        if (scalar == null) {
          return false;
        }
        encodeWrappedScalar(scalar, writer);
      }
      case 'n' -> writer.writeByte(NULL);
      case 'f' -> writer.writeByte(FALSE);
      case 't' -> writer.writeByte(TRUE);
      case '"' -> encodeString(StringDecoder.decodeString(text, 0), writer);
      default -> encodeNumber(new String(text, UTF_8), writer);
    }
    return true;
  }

  /** Returns whether one of the scalars that {@code values} holds is null. */
  static boolean containsNull(ByteWriter values) {
    byte[] bytes = values.array();
    for (int offset = 0; offset < values.size(); offset++) {
      int tag = bytes[offset];
      if (tag == NULL) {
        return true;
      }
      if (tag == NEGATIVE || tag == POSITIVE || tag == STRING) {
        int terminator = tag == NEGATIVE ? ~TERMINATOR : TERMINATOR;
        while (bytes[offset] != terminator) {
          offset++;
        }
      }
    }
    return false;
  }

  private static void encodeWrappedScalar(WrappedScalar scalar, ByteWriter writer) {
    switch (scalar.type()) {
      case NUMBER -> encodeNumber(scalar.text(), writer);
      case BINARY -> encodeString(scalar.text(), writer.writeByte(BINARY));
      case OBJECT_ID -> encodeString(scalar.text(), writer.writeByte(OBJECT_ID));
      case DATE -> encodeNumber(scalar.text(), writer.writeByte(DATE));
    }
  }

  /** Writes UTF-8, in which an unpaired surrogate is a code point like any other. */
  private static void encodeString(String text, ByteWriter writer) {
    writer.writeByte(STRING);
    text.codePoints().forEach(codePoint -> encodeCodePoint(codePoint, writer));
    writer.writeByte(TERMINATOR);
  }

  private static void encodeCodePoint(int codePoint, ByteWriter writer) {
    int continuationCount =
        codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    int leadingBits = continuationCount == 0 ? 0 : (0xFF80 >> continuationCount) & 0xFF;
    writer.writeByte((leadingBits | (codePoint >> (6 * continuationCount))) + STRING_BYTE_OFFSET);
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      writer.writeByte((0x80 | ((codePoint >> shift) & 0x3F)) + STRING_BYTE_OFFSET);
    }
  }

  /** Writes the exponent and the digits of 0.DIGITS times a power of ten, inverted if negative. */
  private static void encodeNumber(String text, ByteWriter writer) {
    boolean isNegative = text.charAt(0) == '-';
    int exponentStart = Math.max(text.indexOf('e'), text.indexOf('E'));
    String mantissa =
        text.substring(isNegative ? 1 : 0, exponentStart < 0 ? text.length() : exponentStart);
    String digits = mantissa.replace(".", "");
    int start = 0;
    int end = digits.length();
    while (start < end && digits.charAt(start) == '0') {
      start++;
    }
    while (start < end && digits.charAt(end - 1) == '0') {
      end--;
    }
    if (start == end) {
      writer.writeByte(ZERO);
      return;
    }
    int point = mantissa.indexOf('.');
    long exponent = exponentStart < 0 ? 0 : Long.parseLong(text.substring(exponentStart + 1));
    int offset = writer.writeByte(isNegative ? NEGATIVE : POSITIVE).size();
    encodeExponent(exponent + (point < 0 ? mantissa.length() : point) - start, writer);
    writer.writeRaw(digits.substring(start, end).getBytes(UTF_8)).writeByte(TERMINATOR);
    for (int index = offset; isNegative && index < writer.size(); index++) {
      writer.array()[index] = (byte) ~writer.array()[index];
    }
  }

  private static void encodeExponent(long exponent, ByteWriter writer) {
    writer.writeByte(0x80 + Math.clamp(exponent, -MAX_SHORT_EXPONENT - 1, MAX_SHORT_EXPONENT + 1));
    if (Math.abs(exponent) > MAX_SHORT_EXPONENT) {
      writer.writeRaw(HexFormat.of().toHexDigits(exponent).getBytes(UTF_8));
    }
  }
}
