package io.twofold.archive.format;

import io.twofold.objectstore.ObjectStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.Function;

/**
 * The envelope of every object but a file's part. It binds the body to the object's name.
 *
 * <pre>
 * format version | name | body | CRC-32C of all before it
 * </pre>
 */
final class ObjectCodec {
  static final int FORMAT_VERSION = 1;

  /** That of the catalog of a point of cluster version 7, which release 0.6.0 must not restore. */
  static final int POINT_RUN_FORMAT_VERSION = 2;

  /** That of the catalog of a point of cluster version 8, which release 0.7.0 must not restore. */
  static final int OUTCOME_BLOCK_FORMAT_VERSION = 3;

  /** For all objects but segments. A longer one is foreign, and must not fill the heap. */
  private static final int MAX_OBJECT_BYTES = 64 << 20;

  private ObjectCodec() {}

  static ByteWriter encodeObject(String name, Message body) {
    return encodeObject(name, body, new ByteWriter());
  }

  static ByteWriter encodeObject(String name, Message body, ByteWriter writer) {
    return encodeObject(FORMAT_VERSION, name, body, writer);
  }

  static ByteWriter encodeObject(int formatVersion, String name, Message body, ByteWriter writer) {
    body.encode(writer.writeByte(formatVersion).writeString(name));
    return writer.writeInt(Checksums.computeCrc(writer.array(), 0, writer.size()));
  }

  static InputStream openObject(ObjectStore store, String name) throws IOException {
    try {
      return store.openObject(name);
    } catch (NoSuchFileException _) {
      throw DamagedArchiveException.ofMissing(name);
    }
  }

  static <T> T readObject(ObjectStore store, String name, Function<ByteReader, T> decoder)
      throws IOException {
    return decodeObject(name, openObject(store, name), decoder);
  }

  static <T> T decodeObject(String name, InputStream input, Function<ByteReader, T> decoder)
      throws IOException {
    return decodeObject(name, input, MAX_OBJECT_BYTES, decoder);
  }

  /** Reads and closes {@code input}. */
  static <T> T decodeObject(
      String name, InputStream input, int maxBytes, Function<ByteReader, T> decoder)
      throws IOException {
    byte[] bytes;
    try (input) {
      bytes = input.readNBytes(maxBytes);
    }
    int length = bytes.length - Integer.BYTES;
    if (length < 1
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc(bytes, 0, length)) {
      throw DamagedArchiveException.ofDamaged(
          name,
          bytes.length < maxBytes
              ? "its checksum does not match"
              : "it has over " + maxBytes + " bytes");
    }
    ByteReader reader = new ByteReader(bytes, 0, length);
    int version = reader.readByte();
    if (version < FORMAT_VERSION || version > OUTCOME_BLOCK_FORMAT_VERSION) {
      throw new IOException(
          "archive object %s has format version %d, and this release reads up to version %d"
              .formatted(name, version, OUTCOME_BLOCK_FORMAT_VERSION));
    }
    try {
      require(reader.readString().equals(name), "it was written under another name");
      T value = decoder.apply(reader);
      require(!reader.hasRemaining(), "it has trailing bytes");
      return value;
    } catch (DecodingException e) {
      throw DamagedArchiveException.ofDamaged(name, e.getMessage());
    }
  }

  static void require(boolean condition, String violation) {
    if (!condition) {
      throw new DecodingException(violation);
    }
  }

  /** Reads a text that becomes one component of a path. */
  static String readPathComponent(ByteReader reader) {
    String text = reader.readString();
    require(text.matches("\\w[\\w.-]{0,127}"), "it has an invalid file name");
    return text;
  }
}
