package io.twofold.document.json;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/** One change to a document's body. Values are compact text, and paths are valid pointers. */
public sealed interface Edit extends Message {
  /** The first byte of an encoded edit. Its path and its value follow, if it has them. */
  enum Type {
    REPLACE,
    DELETE,
    ASSIGN,
    APPEND,
    UNSET,
    /** A REPLACE with a write time before its value. An {@link EditCursor} shows it as REPLACE. */
    IMPORT,
    /** An IMPORT with {@link Replace#hasLongId}. */
    LONG_ID_IMPORT;

    static final Type[] VALUES = values();
  }

  /** An edit that writes a value. */
  sealed interface WithValue extends Edit {
    byte[] value();

    /** Returns the same edit with another value. */
    default WithValue withValue(byte[] value) {
      return switch (this) {
        case Replace(_, long writeTimeMs, boolean hasLongId) ->
            new Replace(value, writeTimeMs, hasLongId);
        case Assign _ -> new Assign(path(), value);
        case Append _ -> new Append(path(), value);
      };
    }
  }

  /**
   * Writes the whole body.
   *
   * @param writeTimeMs the write time of an imported document, or else {@link WriteTimes#NONE}
   * @param hasLongId whether an imported document's {@code _id} was a long that fits an int
   */
  record Replace(byte[] value, long writeTimeMs, boolean hasLongId) implements WithValue {
    public Replace(byte[] value, long writeTimeMs) {
      this(value, writeTimeMs, false);
    }

    public Replace(byte[] value) {
      this(value, WriteTimes.NONE);
    }

    @Override
    public void encode(ByteWriter writer) {
      if (writeTimeMs == WriteTimes.NONE && !hasLongId) {
        writer.writeEnum(Type.REPLACE).writeBytes(value);
      } else {
        writer.writeEnum(hasLongId ? Type.LONG_ID_IMPORT : Type.IMPORT);
        WriteTimes.encode(writeTimeMs, writer).writeBytes(value);
      }
    }
  }

  /** Removes the body. */
  record Delete() implements Edit {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.DELETE);
    }
  }

  /** Sets a member or an existing element, creating missing parent objects, the root included. */
  record Assign(String path, byte[] value) implements WithValue {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.ASSIGN).writeString(path).writeBytes(value);
    }
  }

  /** Adds an element to the end of an array, creating the array and its missing parent objects. */
  record Append(String path, byte[] value) implements WithValue {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.APPEND).writeString(path).writeBytes(value);
    }
  }

  /** Removes a member or element, if it exists. {@code path} is not empty. */
  record Unset(String path) implements Edit {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeEnum(Type.UNSET).writeString(path);
    }
  }

  static Edit decode(ByteReader reader) {
    return decode(reader, new PathCache());
  }

  static Edit decode(ByteReader reader, PathCache paths) {
    Type type = reader.readEnum(Type.VALUES);
    return switch (type) {
      case REPLACE -> new Replace(reader.readBytes());
      case IMPORT, LONG_ID_IMPORT -> {
        long writeTimeMs = WriteTimes.decodeMs(reader);
        yield new Replace(reader.readBytes(), writeTimeMs, type == Type.LONG_ID_IMPORT);
      }
      case DELETE -> new Delete();
      case ASSIGN -> new Assign(paths.readPath(reader), reader.readBytes());
      case APPEND -> new Append(paths.readPath(reader), reader.readBytes());
      case UNSET -> new Unset(paths.readPath(reader));
    };
  }

  /** Returns an upper bound of a patch's encoded size. */
  static long estimateSize(List<Edit> patch) {
    long byteCount = 0;
    for (int i = 0; i < patch.size(); i++) {
      Edit edit = patch.get(i);
      int valueBytes =
          switch (edit) {
            case Replace(byte[] value, _, _) -> value.length;
            case Assign(_, byte[] value) -> value.length;
            case Append(_, byte[] value) -> value.length;
            case Unset _, Delete _ -> 0;
          };
      byteCount += Long.BYTES + 3L * edit.path().length() + valueBytes;
    }
    return byteCount;
  }

  /** Returns the write time after this edit: that of an import, or else {@code presentMs}. */
  default long resolveWriteTimeMs(long presentMs) {
    if (this instanceof Replace(_, long timeMs, _) && timeMs != WriteTimes.NONE) {
      return timeMs == WriteTimes.UNSTAMPED ? WriteTimes.NONE : timeMs;
    }
    return presentMs;
  }

  /** As {@link Replace#hasLongId}. */
  default boolean hasLongId() {
    return false;
  }

  /** Returns the location that this edit changes. */
  default String path() {
    return "";
  }

  /** Returns whether the result of this edit is independent of the previous body. */
  default boolean discardsBody() {
    return this instanceof Replace || this instanceof Delete;
  }
}
