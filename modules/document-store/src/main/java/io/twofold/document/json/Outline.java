package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded summary of a body, which proves that an append succeeds and gives the resulting size.
 *
 * @param size the size of the compact text, or 0 if the body is absent
 * @param arrays some of the body's arrays, the one last appended to first
 */
public record Outline(int size, List<KnownArray> arrays) implements Message {
  public static final Outline ABSENT = new Outline(0, List.of());

  /** The limit on the total length of all paths but the first. Every append rewrites them. */
  private static final int MAX_PATH_CHARS = 128;

  /** A larger assigned value is not searched for arrays, since that may happen on a loop. */
  private static final int MAX_SCANNED_VALUE_BYTES = 256 << 10;

  /** The location of an array. */
  public record KnownArray(String path, boolean isEmpty) {}

  public static Outline decode(ByteReader reader, PathCache paths) {
    return new Outline(reader.readVarintAsInt(), paths.readArrays(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    encodeArrays(arrays, writer.writeVarint(size));
  }

  static ByteWriter encodeArrays(List<KnownArray> arrays, ByteWriter writer) {
    return writer.writeList(
        arrays, (array, output) -> output.writeString(array.path).writeBoolean(array.isEmpty));
  }

  /** Lists the first arrays of compact text that have only objects around them. */
  public static Outline ofText(byte @Nullable [] text) {
    if (text == null) {
      return ABSENT;
    }
    List<KnownArray> arrays = new ArrayList<>();
    collectArrays(text, 0, "", arrays);
    return new Outline(text.length, arrays);
  }

  public boolean exists() {
    return size > 0;
  }

  /** Returns the size after an append, or -1 if the parts of an outline do not determine it. */
  static int computeAppendedSize(int size, List<KnownArray> arrays, String path, int valueSize) {
    if (size == 0) {
      int parentsSize = JsonPointers.computeParentsSize(path);
      return parentsSize < 0 ? -1 : parentsSize + valueSize + 2;
    }
    for (int i = 0; i < arrays.size(); i++) {
      KnownArray array = arrays.get(i);
      if (array.path.equals(path)) {
        return size + valueSize + (array.isEmpty ? 0 : 1);
      }
    }
    return -1;
  }

  /**
   * Returns the arrays after an edit that has been applied to the body, and does not discard it.
   */
  static List<KnownArray> recordEdit(List<KnownArray> arrays, Edit edit, PathCache paths) {
    if (edit instanceof Edit.Append) {
      return moveAppendedFirst(arrays, edit.path(), paths);
    }
    // Removing an element moves its siblings, and may empty their array.
    String path =
        edit instanceof Edit.Unset ? JsonPointers.removeTrailingIndex(edit.path()) : edit.path();
    List<KnownArray> kept = new ArrayList<>(arrays);
    kept.removeIf(array -> array.path.equals(path) || array.path.startsWith(path + '/'));
    if (edit instanceof Edit.Assign(_, byte[] value) && value.length <= MAX_SCANNED_VALUE_BYTES) {
      collectArrays(value, 0, path, kept);
    }
    return kept;
  }

  /** Lists the non-empty array at {@code path} first. */
  static List<KnownArray> moveAppendedFirst(List<KnownArray> arrays, String path, PathCache paths) {
    if (!arrays.isEmpty() && !arrays.get(0).isEmpty && arrays.get(0).path.equals(path)) {
      return arrays;
    }
    if (arrays.isEmpty() || (arrays.size() == 1 && arrays.get(0).path.equals(path))) {
      return paths.listOnlyArray(path);
    }
    List<KnownArray> reordered = new ArrayList<>(arrays.size() + 1);
    reordered.add(new KnownArray(path, false));
    int pathChars = 0;
    for (KnownArray array : arrays) {
      if (!array.path.equals(path)) {
        pathChars += array.path.length();
        if (pathChars <= MAX_PATH_CHARS) {
          reordered.add(array);
        }
      }
    }
    return reordered;
  }

  /** Adds the arrays of the value at {@code start}, and returns the offset after that value. */
  private static int collectArrays(byte[] text, int start, String path, List<KnownArray> arrays) {
    if (text[start] == '[' && canList(path, arrays)) {
      arrays.add(new KnownArray(path, text[start + 1] == ']'));
    }
    if (text[start] != '{' || text[start + 1] == '}' || !canList(path, arrays)) {
      return JsonScanner.skipValue(text, start);
    }
    int position = start;
    while (text[position] != '}') {
      int colon = JsonScanner.skipValue(text, position + 1);
      if (text[colon + 1] == '[' || text[colon + 1] == '{') {
        // A truncated name is still too long to be listed.
        String name = StringDecoder.decodePrefix(text, position + 1, MAX_PATH_CHARS + 1);
        position = collectArrays(text, colon + 1, JsonPointers.appendToken(path, name), arrays);
      } else {
        position = JsonScanner.skipValue(text, colon + 1);
      }
    }
    return position + 1;
  }

  /** A path with an unpaired surrogate is not listed, since it would be stored as another path. */
  private static boolean canList(String path, List<KnownArray> arrays) {
    int pathChars = path.length();
    for (KnownArray array : arrays) {
      pathChars += array.path.length();
    }
    return pathChars <= MAX_PATH_CHARS && new String(path.getBytes(UTF_8), UTF_8).equals(path);
  }
}
