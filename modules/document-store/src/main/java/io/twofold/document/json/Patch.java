package io.twofold.document.json;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encoded {@link Edit}s, which an {@link EditCursor} reads in place.
 *
 * @param bytes holds them from {@code start} up to but excluding {@code end}, and does not change
 *     there
 */
public record Patch(byte[] bytes, int start, int end, int editCount) implements Message {
  public static final Patch EMPTY = new Patch(new byte[0], 0, 0, 0);

  public static Patch of(List<Edit> edits) {
    ByteWriter writer = new ByteWriter();
    edits.forEach(edit -> edit.encode(writer));
    return new Patch(writer.array(), 0, writer.size(), edits.size());
  }

  /** Returns a view of the rest of {@code reader}, which holds exactly one patch. */
  public static Patch wrapRest(ByteReader reader) {
    int editCount = reader.readVarintAsInt();
    int start = reader.skip(reader.remaining());
    return new Patch(reader.array(), start, reader.position(), editCount);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(editCount).writeRaw(bytes, start, size());
  }

  /** Returns the same patch in an array of its own. */
  public Patch copy() {
    return isEmpty()
        ? EMPTY
        : new Patch(Arrays.copyOfRange(bytes, start, end), 0, size(), editCount);
  }

  public boolean isEmpty() {
    return editCount == 0;
  }

  /** Returns the number of bytes. */
  public int size() {
    return end - start;
  }

  public List<Edit> decodeEdits() {
    List<Edit> edits = new ArrayList<>();
    ByteReader reader = new ByteReader(bytes, start, size());
    for (PathCache paths = new PathCache(); edits.size() < editCount; ) {
      edits.add(Edit.decode(reader, paths));
    }
    return edits;
  }
}
