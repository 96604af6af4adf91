package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares compact texts whose numbers, dates and ids may be wrappers of Extended JSON. */
final class WrapperEquality {
  private WrapperEquality() {}

  /** Returns false if neither text has a wrapper. */
  static boolean areEqual(byte[] left, byte[] right) {
    byte[] newLeft = replaceWrappers(left);
    byte[] newRight = replaceWrappers(right);
    return (newLeft != null || newRight != null)
        && ParsedJson.areEqual(
            newLeft == null ? left : newLeft, newRight == null ? right : newRight);
  }

  /** Returns the text with one spelling for each wrapper's value, or null if it has no wrapper. */
  private static byte @Nullable [] replaceWrappers(byte[] text) {
    ByteWriter result = new ByteWriter(0);
    int copiedCount = 0;
    for (int start = 0; start + 2 < text.length; start++) {
      // In a string, the quote would be escaped.
      if (text[start] != '{' || text[start + 1] != '"' || text[start + 2] != '$') {
        continue;
      }
      int maxEnd = Math.min(text.length, start + WrappedScalar.MAX_NUMBER_OR_DATE_BYTES);
      int end = findEnd(text, start, maxEnd);
      String replacement = end < 0 ? null : findReplacement(Arrays.copyOfRange(text, start, end));
      if (replacement != null) {
        result.writeRaw(text, copiedCount, start - copiedCount);
        result.writeRaw(replacement.getBytes(UTF_8));
        copiedCount = end;
        start = end - 1;
      }
    }
    return copiedCount == 0
        ? null
        : result.writeRaw(text, copiedCount, text.length - copiedCount).toByteArray();
  }

  /** Returns the end of the object at {@code start}, or -1 if it exceeds {@code maxEnd}. */
  private static int findEnd(byte[] text, int start, int maxEnd) {
    int depth = 0;
    boolean isInString = false;
    for (int offset = start; offset < maxEnd; offset++) {
      if (isInString) {
        isInString = text[offset] != '"';
        offset += text[offset] == '\\' ? 1 : 0;
      } else if (text[offset] == '"') {
        isInString = true;
      } else if (text[offset] == '{' && ++depth > 2) {
        return -1;
      } else if (text[offset] == '}' && --depth == 0) {
        return offset + 1;
      }
    }
    return -1;
  }

  private static @Nullable String findReplacement(byte[] object) {
    WrappedScalar scalar = WrappedScalar.parseStrictly(object);
    if (scalar == null) {
      return null;
    }
    return switch (scalar.type()) {
      case NUMBER -> new BigDecimal(scalar.text()).toString();
      case DATE -> "{\"$date\":%s}".formatted(new BigDecimal(scalar.text()));
      case OBJECT_ID ->
          scalar.text().matches("[0-9a-f]{24}")
              ? "{\"$oid\":\"%s\"}".formatted(scalar.text())
              : null;
      case BINARY -> null;
    };
  }
}
