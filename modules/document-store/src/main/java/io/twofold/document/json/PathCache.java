package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Remembers the last path that was decoded, and the last list of arrays. Writes of one collection
 * mostly name the same ones, and a shared object stays in the CPU's cache while each write waits
 * for its decision. Used by one thread.
 */
public final class PathCache {
  private byte[] pathBytes = {};
  private String path = "";
  private byte[] arraysBytes = {0};
  private List<Outline.KnownArray> arrays = List.of();
  private List<Outline.KnownArray> onlyArray = List.of(new Outline.KnownArray("", false));

  String readPath(ByteReader reader) {
    int length = reader.readVarintAsInt();
    int start = reader.skip(length);
    if (!Arrays.equals(pathBytes, 0, pathBytes.length, reader.array(), start, start + length)) {
      pathBytes = Arrays.copyOfRange(reader.array(), start, start + length);
      path = new String(pathBytes, UTF_8);
    }
    return path;
  }

  /** Returns a list of one non-empty array. */
  List<Outline.KnownArray> listOnlyArray(String arrayPath) {
    if (!onlyArray.getFirst().path().equals(arrayPath)) {
      onlyArray = List.of(new Outline.KnownArray(arrayPath, false));
    }
    return onlyArray;
  }

  public ByteWriter writeArrays(List<Outline.KnownArray> newArrays, ByteWriter writer) {
    if (!areEqual(arrays, newArrays)) {
      arrays = List.copyOf(newArrays);
      arraysBytes = Outline.encodeArrays(arrays, new ByteWriter()).toByteArray();
    }
    return writer.writeRaw(arraysBytes);
  }

  /** As {@link List#equals}, without an iterator. */
  private static boolean areEqual(List<Outline.KnownArray> left, List<Outline.KnownArray> right) {
    boolean isEqual = left.size() == right.size();
    for (int index = 0; isEqual && index < left.size(); index++) {
      isEqual = left.get(index).equals(right.get(index));
    }
    return isEqual;
  }

  public List<Outline.KnownArray> readArrays(ByteReader reader) {
    int start = reader.position();
    int end = start + Math.min(arraysBytes.length, reader.remaining());
    if (Arrays.equals(arraysBytes, 0, arraysBytes.length, reader.array(), start, end)) {
      reader.skip(arraysBytes.length);
    } else {
      arrays =
          List.copyOf(
              reader.readList(
                  input -> new Outline.KnownArray(readPath(input), input.readBoolean())));
      arraysBytes = Arrays.copyOfRange(reader.array(), start, reader.position());
    }
    return arrays;
  }
}
