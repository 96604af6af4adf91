package io.twofold.mongodb.bson;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.bson.BsonType;
import org.bson.io.BasicOutputBuffer;

/**
 * The fast path for ordinary values: compact JSON text that BSON stores in the same spelling, and
 * that needs no check. It has printable ASCII without escapes, short numbers without an exponent,
 * and names that neither MongoDB nor Twofold interprets. The result equals that of {@link
 * JsonToBson}.
 */
public final class PlainJson {
  /** Keeps the buffer small, and the result far below the size limit of a document. */
  public static final int MAX_BYTES = 64 << 10;

  /** A double keeps any 15 digits, and dividing them by a power of ten rounds correctly. */
  private static final int MAX_NUMBER_CHARS = 15;

  private static final int DECIMAL_EXPONENT_BIAS = 6176;
  private static final int DECIMAL_EXPONENT_SHIFT = 49;

  private final BasicOutputBuffer output;
  private byte[] text = {};
  private int offset;

  private PlainJson(int textBytes) {
    output = new BasicOutputBuffer(2 * textBytes + 32);
  }

  /** {@code text} must be valid JSON. */
  public static boolean isPlain(byte[] text) {
    if (text.length > MAX_BYTES) {
      return false;
    }
    int index = 0;
    while (index < text.length) {
      byte first = text[index];
      if (first == '"') {
        index = skipPlainString(text, index);
      } else if (first == '-' || isDigit(first)) {
        index = skipPlainNumber(text, index);
      } else {
        index = first > ' ' ? index + 1 : -1;
      }
      if (index < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the BSON document of a plain object. */
  public static byte[] encodeObject(byte[] object) {
    PlainJson encoder = new PlainJson(object.length);
    encoder.text = object;
    encoder.writeValue();
    return encoder.output.toByteArray();
  }

  /** Returns a BSON document whose only field, {@code name}, is an array of plain values. */
  public static byte[] encodeArrayField(String name, List<byte[]> values, int textBytes) {
    PlainJson encoder = new PlainJson(textBytes);
    BasicOutputBuffer output = encoder.output;
    output.writeInt32(0);
    output.writeByte(BsonType.ARRAY.getValue());
    output.writeCString(name);
    int arrayStart = output.getPosition();
    output.writeInt32(0);
    for (int index = 0; index < values.size(); index++) {
      encoder.text = values.get(index);
      encoder.offset = 0;
      encoder.writeElement(index);
    }
    encoder.endDocument(arrayStart);
    encoder.endDocument(0);
    return output.toByteArray();
  }

  /** Returns the offset after the string or name at {@code start}, or -1. */
  private static int skipPlainString(byte[] text, int start) {
    boolean hasDot = false;
    int end = start + 1;
    for (; text[end] != '"'; end++) {
      if (text[end] < ' ' || text[end] > '~' || text[end] == '\\') {
        return -1;
      }
      hasDot |= text[end] == '.';
    }
    boolean isName = end + 1 < text.length && text[end + 1] == ':';
    byte first = text[start + 1];
    return isName && (hasDot || first == '"' || first == '$' || first == '_') ? -1 : end + 1;
  }

  /** Returns the offset after the number at {@code start}, or -1. */
  private static int skipPlainNumber(byte[] text, int start) {
    int digitsStart = text[start] == '-' ? start + 1 : start;
    int end = digitsStart;
    boolean isZero = true;
    for (; end < text.length && (isDigit(text[end]) || text[end] == '.'); end++) {
      isZero &= text[end] == '0' || text[end] == '.';
      // A number that starts with 0.000 may be spelled with an exponent.
      if (isZero && end - digitsStart == 4) {
        return -1;
      }
    }
    boolean hasExponent = end < text.length && (text[end] == 'e' || text[end] == 'E');
    return hasExponent || end - start > MAX_NUMBER_CHARS || (isZero && digitsStart > start)
        ? -1
        : end;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private BsonType writeValue() {
    return switch (text[offset]) {
      case '{' -> writeContainer(BsonType.DOCUMENT, '}');
      case '[' -> writeContainer(BsonType.ARRAY, ']');
      case '"' -> {
        output.writeInt32(findStringEnd() - offset);
        copyString();
        yield BsonType.STRING;
      }
      case 't', 'f' -> {
        boolean isTrue = text[offset] == 't';
        output.writeByte(isTrue ? 1 : 0);
        offset += String.valueOf(isTrue).length();
        yield BsonType.BOOLEAN;
      }
      case 'n' -> {
        offset += "null".length();
        yield BsonType.NULL;
      }
      default -> writeNumber();
    };
  }

  private BsonType writeContainer(BsonType type, char closingCharacter) {
    int start = output.getPosition();
    output.writeInt32(0);
    offset++;
    for (int index = 0; text[offset] != closingCharacter; index++) {
      offset += index > 0 ? 1 : 0;
      writeElement(type == BsonType.ARRAY ? index : -1);
    }
    offset++;
    endDocument(start);
    return type;
  }

  /** Writes the next element of an array, or with {@code index} -1 the next member. */
  private void writeElement(int index) {
    int typeOffset = output.getPosition();
    output.writeByte(0);
    if (index < 0) {
      copyString();
      offset++;
    } else {
      output.writeBytes(Integer.toString(index).getBytes(StandardCharsets.US_ASCII));
      output.writeByte(0);
    }
    BsonType type = writeValue();
    output.getInternalBuffer()[typeOffset] = (byte) type.getValue();
  }

  private void endDocument(int start) {
    output.writeByte(0);
    output.writeInt32(start, output.getPosition() - start);
  }

  private int findStringEnd() {
    int end = offset + 1;
    while (text[end] != '"') {
      end++;
    }
    return end;
  }

  private void copyString() {
    int end = findStringEnd();
    output.writeBytes(text, offset + 1, end - offset - 1);
    output.writeByte(0);
    offset = end + 1;
  }

  private BsonType writeNumber() {
    boolean isNegative = text[offset] == '-';
    offset += isNegative ? 1 : 0;
    long coefficient = 0;
    long divisor = 1;
    int scale = -1;
    for (; offset < text.length && (isDigit(text[offset]) || text[offset] == '.'); offset++) {
      if (text[offset] == '.') {
        scale = 0;
      } else {
        coefficient = 10 * coefficient + text[offset] - '0';
        if (scale >= 0) {
          scale++;
          divisor *= 10;
        }
      }
    }
    long signed = isNegative ? -coefficient : coefficient;
    if (scale < 0 && signed == (int) signed) {
      output.writeInt32((int) signed);
      return BsonType.INT32;
    } else if (scale < 0) {
      output.writeInt64(signed);
      return BsonType.INT64;
    } else if (scale == 1 || coefficient % 10 != 0) {
      output.writeDouble(signed / (double) divisor);
      return BsonType.DOUBLE;
    }
    // Only a decimal keeps a trailing zero.
    output.writeInt64(coefficient);
    output.writeInt64(
        (isNegative ? Long.MIN_VALUE : 0)
            | (long) (DECIMAL_EXPONENT_BIAS - scale) << DECIMAL_EXPONENT_SHIFT);
    return BsonType.DECIMAL128;
  }
}
