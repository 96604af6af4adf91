package io.twofold.document.json;

import io.twofold.model.Operation;
import io.twofold.runtime.ByteWriter;

/** Finds the boundaries of values in text that is known to be valid JSON. */
public final class JsonScanner {
  private JsonScanner() {}

  /** Returns the number of elements or members of compact text, or -1 for a scalar. */
  public static int countChildren(byte[] text) {
    if (text[0] != '[' && text[0] != '{') {
      return -1;
    }
    int valueCount = 0;
    for (int position = 1; position < text.length - 1; position = skipValue(text, position) + 1) {
      valueCount++;
    }
    return text[0] == '{' ? valueCount / 2 : valueCount;
  }

  /**
   * Returns the number of containers, commas and code units of strings, which is the same for all
   * spellings of a value.
   */
  static int measureShape(byte[] text) {
    int size = 0;
    int position = 0;
    while (position < text.length) {
      byte next = text[position];
      if (next == '"') {
        size += StringDecoder.countUnits(text, position);
        position = skipString(text, position);
      } else {
        size += next == ',' || next == '[' || next == '{' ? 1 : 0;
        position++;
      }
    }
    return size;
  }

  /** Returns a part of an array's compact text, as an array. */
  public static byte[] sliceArray(byte[] array, Operation.ArraySlice slice) {
    int firstIndex =
        slice.start() < 0 ? Math.max(0, countChildren(array) + slice.start()) : slice.start();
    int start = skipElements(array, 1, firstIndex);
    int length = Math.max(0, skipElements(array, start, slice.count()) - 1 - start);
    return new ByteWriter(length + 2)
        .writeByte('[')
        .writeRaw(array, start, length)
        .writeByte(']')
        .array();
  }

  /**
   * Returns the offset after up to {@code count} values or names from {@code start}, and their
   * separators.
   */
  static int skipElements(byte[] text, int start, int count) {
    int position = start;
    for (int index = 0; index < count && position < text.length; index++) {
      position = skipValue(text, position) + 1;
    }
    return position;
  }

  /** Returns the offset after the value or member name at {@code start} of compact text. */
  static int skipValue(byte[] text, int start) {
    int depth = 0;
    int position = start;
    while (position < text.length) {
      byte next = text[position];
      if (next == '"') {
        position = skipString(text, position);
        continue;
      }
      boolean isClosing = next == ']' || next == '}';
      if (depth == 0 && (isClosing || next == ',' || next == ':')) {
        break;
      }
      if (isClosing) {
        depth--;
      } else if (next == '[' || next == '{') {
        depth++;
      }
      position++;
    }
    return position;
  }

  /** Writes text without its whitespace, which leaves {@code compactLength} bytes. */
  public static void writeCompact(
      byte[] text, int offset, int length, int compactLength, ByteWriter writer) {
    int start = offset;
    int position = offset;
    for (int whitespaceCount = length - compactLength; whitespaceCount > 0; ) {
      if (text[position] == '"') {
        position = skipString(text, position);
      } else if (text[position++] <= ' ') {
        writer.writeRaw(text, start, position - 1 - start);
        start = position;
        whitespaceCount--;
      }
    }
    writer.writeRaw(text, start, offset + length - start);
  }

  private static int skipString(byte[] text, int start) {
    int position = start + 1;
    while (text[position] != '"') {
      position += text[position] == '\\' ? 2 : 1;
    }
    return position + 1;
  }
}
