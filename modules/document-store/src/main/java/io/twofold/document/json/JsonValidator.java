package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import java.util.HexFormat;

/**
 * Checks UTF-8 text against the grammar of RFC 8259 and writes its canonical form, in one pass and
 * with no object for a token (journal/documents.md compares it with a general parser).
 */
public final class JsonValidator {
  private static final int MAX_EXPONENT_CHARS = 18;
  private static final int END_OF_TEXT = -1;
  private static final byte[] NO_TEXT = {};

  /** Bounds the memory that a thread's validator keeps. */
  private static final int MAX_REUSED_BYTES = 16 << 10;

  private static final ThreadLocal<JsonValidator> VALIDATORS =
      ThreadLocal.withInitial(JsonValidator::new);

  private final CanonicalWriter canonical = new CanonicalWriter();
  private byte[] text = NO_TEXT;
  private int textStart;
  private int textEnd;
  private int position;
  private int whitespaceCount;

  private JsonValidator() {}

  /**
   * Validates one JSON value in valid UTF-8, or throws an INVALID {@link TwofoldException}.
   *
   * @param parentDepth the number of containers around the value in its document
   * @return the length of the value's compact text, see {@link JsonScanner#writeCompact}
   */
  public static int validate(
      byte[] text, int offset, int length, int parentDepth, ByteWriter canonicalForm) {
    JsonValidator validator =
        text.length <= MAX_REUSED_BYTES ? VALIDATORS.get() : new JsonValidator();
    validator.text = text;
    validator.textStart = offset;
    validator.textEnd = offset + length;
    validator.position = offset;
    validator.whitespaceCount = 0;
    canonicalForm.reserve(length + length / 8 + 16);
    validator.canonical.reset(canonicalForm);
    validator.readValue(parentDepth);
    if (validator.peekToken() != END_OF_TEXT) {
      throw validator.createError("the end of the value");
    }
    int compactLength = length - validator.whitespaceCount;
    if (compactLength > Limits.MAX_DOCUMENT_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "value has %d bytes, the limit is %d"
              .formatted(compactLength, Limits.MAX_DOCUMENT_BYTES));
    }
    return compactLength;
  }

  private void readValue(int parentDepth) {
    int first = peekToken();
    if (parentDepth + (first == '{' || first == '[' ? 1 : 0) > Limits.MAX_NESTING_DEPTH) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "the document would have more than " + Limits.MAX_NESTING_DEPTH + " levels of nesting");
    }
    switch (first) {
      case '{' -> readObject(parentDepth + 1);
      case '[' -> readArray(parentDepth + 1);
      case '"' -> readString(false);
      case 't' -> readLiteral("true");
      case 'f' -> readLiteral("false");
      case 'n' -> readLiteral("null");
      default -> readNumber();
    }
  }

  private void readObject(int depth) {
    position++;
    int firstMember = canonical.beginObject();
    if (!skipToken('}')) {
      do {
        if (peekToken() != '"') {
          throw createError("a name in double quotes");
        }
        canonical.beginMember();
        readString(true);
        requireToken(':', "':'");
        readValue(depth);
      } while (skipToken(','));
      requireToken('}', "',' or '}'");
    }
    canonical.endObject(firstMember);
  }

  private void readArray(int depth) {
    position++;
    canonical.writeSymbol('[');
    if (!skipToken(']')) {
      do {
        readValue(depth);
      } while (skipToken(','));
      requireToken(']', "',' or ']'");
    }
    canonical.writeSymbol(']');
  }

  private void readString(boolean isName) {
    int start = position;
    int end = start + 1;
    while (end < textEnd && text[end] >= ' ' && text[end] != '"' && text[end] != '\\') {
      end++;
    }
    position = end;
    if (skipByte('"')) {
      canonical.writeAsciiString(text, start + 1, end);
      return;
    }
    while (!skipByte('"')) {
      if (skipByte('\\')) {
        readEscape();
      } else if (peekByte() >= ' ') {
        position++;
      } else {
        throw createError("a closing quote, or an escape in place of a control character");
      }
    }
    if (isName && StringDecoder.hasUnpairedSurrogate(text, start)) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "a name in the value contains an unpaired surrogate");
    }
    canonical.writeString(text, start);
  }

  private void readEscape() {
    if (skipByte('u')) {
      for (int end = position + 4; position < end; position++) {
        if (!HexFormat.isHexDigit(peekByte())) {
          throw createError("a hexadecimal digit");
        }
      }
    } else if ("\"\\/bfnrt".indexOf(peekByte()) >= 0) {
      position++;
    } else {
      throw createError("an escape sequence");
    }
  }

  private void readLiteral(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (!skipByte(literal.charAt(index))) {
        throw createError(literal + " or a string in double quotes");
      }
    }
    canonical.writeSymbol(literal.charAt(0));
  }

  private void readNumber() {
    int start = position;
    boolean isNegative = skipByte('-');
    if (!skipByte('0')) {
      skipDigits(isNegative ? "a digit" : "a JSON value");
    }
    int point = position;
    if (skipByte('.')) {
      skipDigits("a digit");
    }
    int mantissaEnd = position;
    canonical.writeNumber(
        text, start, point, mantissaEnd, skipByte('e') || skipByte('E') ? readExponent() : 0);
  }

  private long readExponent() {
    int start = position;
    if (!skipByte('+')) {
      skipByte('-');
    }
    skipDigits("a digit");
    if (position - start > MAX_EXPONENT_CHARS) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE,
          "value has a number with an exponent of more than " + MAX_EXPONENT_CHARS + " characters");
    }
    return Long.parseLong(new String(text, start, position - start, UTF_8));
  }

  private void skipDigits(String expected) {
    int end = position;
    while (end < textEnd && text[end] >= '0' && text[end] <= '9') {
      end++;
    }
    if (end == position) {
      throw createError(expected);
    }
    position = end;
  }

  private void requireToken(char token, String expected) {
    if (!skipToken(token)) {
      throw createError(expected);
    }
  }

  private boolean skipToken(char token) {
    if (peekToken() != token) {
      return false;
    }
    position++;
    return true;
  }

  private boolean skipByte(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    position++;
    return true;
  }

  /** Skips whitespace and returns the byte after it. */
  private int peekToken() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r')) {
      whitespaceCount++;
      position++;
      next = peekByte();
    }
    return next;
  }

  private int peekByte() {
    return position < textEnd ? text[position] & 0xFF : END_OF_TEXT;
  }

  private TwofoldException createError(String expected) {
    String found =
        position == textEnd
            ? "the end of the text"
            : "'" + new String(text, position, Math.min(20, textEnd - position), UTF_8) + "'";
    return TwofoldException.invalid(
        ErrorCode.MALFORMED,
        "value is not valid JSON: expected %s at byte %d, found %s"
            .formatted(expected, position - textStart, found));
  }
}
