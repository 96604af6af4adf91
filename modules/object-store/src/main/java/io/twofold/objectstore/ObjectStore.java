package io.twofold.objectstore;

import io.twofold.runtime.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.util.List;

/**
 * Immutable objects, whose names are paths with {@code /} as the separator. An object appears whole
 * or not at all, and is durable once its write has returned. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
  /** Opens the store at a URL. */
  interface Factory {
    ObjectStore openStore(StoreUrl url) throws IOException;
  }

  /** The bytes of an object, which a store may read more than once. */
  interface Content {
    /** Returns a stream that starts with the object's bytes, and may continue beyond them. */
    InputStream openStream() throws IOException;
  }

  /** Adds the kind of a {@link FileSystemException} whose message is only a path. */
  static String describeException(IOException exception) {
    return exception instanceof FileSystemException failure && failure.getReason() == null
        ? failure.getMessage() + ": " + failure.getClass().getSimpleName()
        : String.valueOf(exception.getMessage());
  }

  /** Writes an object. If the name exists, the caller guarantees that it has the same bytes. */
  void putObject(String name, long byteCount, Content content) throws IOException;

  default void putObject(String name, ByteWriter bytes) throws IOException {
    putObject(name, bytes.size(), () -> new ByteArrayInputStream(bytes.array(), 0, bytes.size()));
  }

  /** Writes an object unless its name exists, atomically. Returns whether it did. */
  boolean putObjectIfAbsent(String name, byte[] bytes) throws IOException;

  /**
   * Allows writes under a top-level directory. A file system refuses them otherwise, so that a
   * volume that is not mounted causes an error.
   */
  default void createTopDirectory(String name) throws IOException {}

  /** Opens an object, or throws {@link java.nio.file.NoSuchFileException}. */
  InputStream openObject(String name) throws IOException;

  /** Reads exactly {@code length} bytes of an object with one request, or throws. */
  byte[] readRange(String name, long offset, int length) throws IOException;

  boolean hasObject(String name) throws IOException;

  /** Returns the sorted last components of the objects and directories in {@code directory}. */
  List<String> listChildren(String directory) throws IOException;

  /** Deletes those of {@code names} that exist. */
  void deleteObjects(List<String> names) throws IOException;

  /** Frees the space of writes under a top-level directory that a crash has interrupted. */
  default void deleteInterruptedWrites(String topDirectory) throws IOException {}

  @Override
  default void close() {}
}
