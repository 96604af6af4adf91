package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A validated JSON value.
 *
 * @param text the compact text
 * @param canonicalForm bytes that are equal exactly for equal values, whatever their member order,
 *     whitespace, escapes and number spelling
 */
public record ParsedJson(byte[] text, byte[] canonicalForm) {
  /**
   * Parses one JSON value, or throws an INVALID {@link TwofoldException}.
   *
   * @param parentDepth the number of containers around the value in its document
   */
  public static ParsedJson parse(String json, int parentDepth) {
    byte[] bytes = Limits.requireWellFormed(json, "value").getBytes(UTF_8);
    ByteWriter canonicalForm = new ByteWriter(0);
    int length = JsonValidator.validate(bytes, 0, bytes.length, parentDepth, canonicalForm);
    ByteWriter text = new ByteWriter(length);
    JsonScanner.writeCompact(bytes, 0, bytes.length, length, text);
    return new ParsedJson(text.array(), canonicalForm.toByteArray());
  }

  /** Returns whether two compact texts are the same value. */
  public static boolean areEqual(byte[] left, byte[] right) {
    try {
      return Arrays.equals(left, right)
          || Arrays.equals(
              parse(new String(left, UTF_8), 0).canonicalForm,
              parse(new String(right, UTF_8), 0).canonicalForm);
    } catch (TwofoldException _) {
      // An external database can hold a value past the limits, which no request can equal.
      return false;
    }
  }

  /**
   * Decodes the valid string literal at {@code start}, whose closing quote precedes {@code end}.
   */
  static String decodeString(byte[] text, int start, int end) {
    String content = new String(text, start + 1, end - start - 2, UTF_8);
    if (content.indexOf('\\') < 0) {
      return content;
    }
    StringBuilder decoded = new StringBuilder(content.length());
    for (int index = 0; index < content.length(); index++) {
      if (content.charAt(index) != '\\') {
        decoded.append(content.charAt(index));
      } else if (content.charAt(++index) == 'u') {
        decoded.append((char) HexFormat.fromHexDigits(content, index + 1, index + 5));
        index += 4;
      } else {
        decoded.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(content.charAt(index))));
      }
    }
    return decoded.toString();
  }
}
