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
    writer.writeVarint(size).writeVarint(arrays.size());
    for (int index = 0; index < arrays.size(); index++) {
      writer.writeString(arrays.get(index).path).writeBoolean(arrays.get(index).isEmpty);
    }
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

  /** Returns the outline after an append, or null if this outline does not determine it. */
  @Nullable Outline applyAppend(Edit.Append append) {
    if (!exists()) {
      int parentsSize = JsonPointers.computeParentsSize(append.path());
      return parentsSize < 0
          ? null
          : withAppendedArray(append.path(), parentsSize + append.value().length + 2);
    }
    for (int i = 0; i < arrays.size(); i++) {
      KnownArray array = arrays.get(i);
      if (array.path.equals(append.path())) {
        return withAppendedArray(
            array.path, size + append.value().length + (array.isEmpty ? 0 : 1));
      }
    }
    return null;
  }

  /**
   * Returns the outline after an edit that has been applied to the body, or null if only the new
   * text can give it.
   */
  @Nullable Outline recordEdit(Edit edit, int newSize) {
    return switch (edit) {
      case Edit.Append append -> withAppendedArray(append.path(), newSize);
      case Edit.Assign assign -> {
        List<KnownArray> kept = listArraysOutside(assign.path());
        if (assign.value().length <= MAX_SCANNED_VALUE_BYTES) {
          collectArrays(assign.value(), 0, assign.path(), kept);
        }
        yield new Outline(newSize, kept);
      }
      // Removing an element moves its siblings, and may empty their array.
      case Edit.Unset(String path) ->
          new Outline(newSize, listArraysOutside(JsonPointers.removeTrailingIndex(path)));
      case Edit.Replace _, Edit.Delete _ -> null;
    };
  }

  private List<KnownArray> listArraysOutside(String path) {
    List<KnownArray> outside = new ArrayList<>(arrays);
    outside.removeIf(array -> array.path.equals(path) || array.path.startsWith(path + '/'));
    return outside;
  }

  /** Lists the non-empty array at {@code path} first. */
  Outline withAppendedArray(String path, int newSize) {
    if (!arrays.isEmpty() && !arrays.get(0).isEmpty && arrays.get(0).path.equals(path)) {
      return new Outline(newSize, arrays);
    }
    if (arrays.isEmpty()) {
      return new Outline(newSize, List.of(new KnownArray(path, false)));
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
    return new Outline(newSize, reordered);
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
        String name = ParsedJson.decodeString(text, position + 1, colon);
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
