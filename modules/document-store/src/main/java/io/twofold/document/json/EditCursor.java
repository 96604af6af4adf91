package io.twofold.document.json;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A movable view of one encoded {@link Edit} in a sequence. Used by one thread at a time. */
public final class EditCursor {
  final PathCache paths = new PathCache();
  private final ByteReader reader = new ByteReader(Patch.EMPTY.bytes());
  private Edit.Type type = Edit.Type.DELETE;
  private String path = "";
  private int start;
  private int valueSize;
  private long writeTimeMs;
  private boolean hasLongId;

  /** Moves before the first of the edits in a range of {@code bytes}. */
  public EditCursor wrap(byte[] bytes, int offset, int length) {
    reader.wrap(bytes, offset, length);
    return this;
  }

  public EditCursor wrap(Patch patch) {
    return wrap(patch.bytes(), patch.start(), patch.size());
  }

  /** Moves to the next edit, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    start = reader.position();
    type = reader.readEnum(Edit.Type.VALUES);
    writeTimeMs = WriteTimes.NONE;
    hasLongId = type == Edit.Type.LONG_ID_IMPORT;
    if (type == Edit.Type.IMPORT || hasLongId) {
      type = Edit.Type.REPLACE;
      writeTimeMs = WriteTimes.decodeMs(reader);
    }
    path = discardsBody() ? "" : paths.readPath(reader);
    valueSize = type == Edit.Type.DELETE || type == Edit.Type.UNSET ? 0 : reader.readVarintAsInt();
    reader.skip(valueSize);
    return true;
  }

  public Edit.Type getType() {
    return type;
  }

  public String getPath() {
    return path;
  }

  public int getValueSize() {
    return valueSize;
  }

  /** As {@link Edit.Replace#writeTimeMs}. */
  public long getWriteTimeMs() {
    return writeTimeMs;
  }

  /** As {@link Edit#hasLongId}. */
  public boolean hasLongId() {
    return hasLongId;
  }

  /** As {@link Edit#discardsBody}. */
  public boolean discardsBody() {
    return type == Edit.Type.REPLACE || type == Edit.Type.DELETE;
  }

  /** Returns the path if the edit is an append, or else null. */
  public @Nullable String getAppendPath() {
    return type == Edit.Type.APPEND ? path : null;
  }

  public void encodeEdit(ByteWriter writer) {
    writer.writeRaw(reader.array(), start, getSize());
  }

  /** Writes the value with a length prefix. */
  public void encodeValue(ByteWriter writer) {
    writer
        .writeVarint(valueSize)
        .writeRaw(reader.array(), reader.position() - valueSize, valueSize);
  }

  int getSize() {
    return reader.position() - start;
  }

  void copyEdit(byte[] target, int offset) {
    System.arraycopy(reader.array(), start, target, offset, getSize());
  }

  Edit decodeEdit() {
    return Edit.decode(new ByteReader(reader.array(), start, getSize()), paths);
  }
}
