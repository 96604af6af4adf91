package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;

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

  /**
   * Returns whether two compact texts are the same value. Nothing is copied unless their shapes
   * have the same size, so a small request does not expand a large document (R31).
   */
  public static boolean areEqual(byte[] left, byte[] right) {
    if (Arrays.equals(left, right)) {
      return true;
    }
    if (JsonScanner.measureShape(left) != JsonScanner.measureShape(right)) {
      return false;
    }
    try {
      ByteWriter leftForm = new ByteWriter(0);
      JsonValidator.validate(left, 0, left.length, 0, leftForm);
      ByteWriter rightForm = new ByteWriter(leftForm.array().length);
      JsonValidator.validate(right, 0, right.length, 0, rightForm);
      return Arrays.equals(
          leftForm.array(), 0, leftForm.size(), rightForm.array(), 0, rightForm.size());
    } catch (TwofoldException _) {
      // An external database can hold a value past the limits, which no request can equal.
      return false;
    }
  }
}
