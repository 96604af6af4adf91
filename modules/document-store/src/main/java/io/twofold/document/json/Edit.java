package io.twofold.document.json;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/** One change to a document's body. Values are compact text, and paths are valid pointers. */
public sealed interface Edit extends Message {
  int REPLACE = 0;
  int DELETE = 1;
  int ASSIGN = 2;
  int APPEND = 3;
  int UNSET = 4;

  /** An edit that writes a value. */
  sealed interface WithValue extends Edit {
    byte[] value();

    /** Returns the same edit with another value. */
    default WithValue withValue(byte[] value) {
      return switch (this) {
        case Replace _ -> new Replace(value);
        case Assign _ -> new Assign(path(), value);
        case Append _ -> new Append(path(), value);
      };
    }
  }

  /** Writes the whole body. */
  record Replace(byte[] value) implements WithValue {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(0).writeBytes(value);
    }
  }

  /** Removes the body. */
  record Delete() implements Edit {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(1);
    }
  }

  /** Sets a member or an existing element, creating missing parent objects, the root included. */
  record Assign(String path, byte[] value) implements WithValue {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(2).writeString(path).writeBytes(value);
    }
  }

  /** Adds an element to the end of an array, creating the array and its missing parent objects. */
  record Append(String path, byte[] value) implements WithValue {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(3).writeString(path).writeBytes(value);
    }
  }

  /** Removes a member or element, if it exists. {@code path} is not empty. */
  record Unset(String path) implements Edit {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(4).writeString(path);
    }
  }

  static Edit decode(ByteReader reader) {
    return decode(reader, new PathCache());
  }

  static Edit decode(ByteReader reader, PathCache paths) {
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new Replace(reader.readBytes());
      case 1 -> new Delete();
      case 2 -> new Assign(paths.readPath(reader), reader.readBytes());
      case 3 -> new Append(paths.readPath(reader), reader.readBytes());
      case 4 -> new Unset(paths.readPath(reader));
      default -> throw new DecodingException("unknown edit type " + type);
    };
  }

  /**
   * As {@link ByteWriter#writeList}, whose calls the compiler cannot inline for so many callers.
   */
  static void encodeList(List<Edit> patch, ByteWriter writer) {
    writer.writeVarint(patch.size());
    for (int index = 0; index < patch.size(); index++) {
      patch.get(index).encode(writer);
    }
  }

  static List<Edit> decodeList(ByteReader reader, PathCache paths) {
    int count = reader.readVarintAsInt();
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(decode(reader, paths));
    }
    List<Edit> patch = new ArrayList<>();
    while (patch.size() < count) {
      patch.add(decode(reader, paths));
    }
    return patch;
  }

  /** Returns an upper bound of a patch's encoded size. */
  static long estimateSize(List<Edit> patch) {
    long byteCount = 0;
    for (int i = 0; i < patch.size(); i++) {
      Edit edit = patch.get(i);
      int valueBytes =
          switch (edit) {
            case Replace(byte[] value) -> value.length;
            case Assign(_, byte[] value) -> value.length;
            case Append(_, byte[] value) -> value.length;
            case Unset _, Delete _ -> 0;
          };
      byteCount += Long.BYTES + 3L * edit.path().length() + valueBytes;
    }
    return byteCount;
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
