package io.twofold.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * The files of one committed state of a {@link Database}. They outlast later commits and the
 * database itself, and keep their disk space until they are released. Thread-safe.
 */
public interface DatabaseExport extends AutoCloseable {
  /**
   * One file.
   *
   * @param identity equal in two exports of one node only if the bytes are equal
   */
  record ExportedFile(String name, long byteCount, String identity) {}

  List<ExportedFile> listFiles();

  /** Throws {@link DamagedDataException} if the engine's own checksums in a file do not match. */
  void verifyFile(String name) throws IOException;

  InputStream openFile(String name, long offset) throws IOException;

  /** Signals that a file will not be read again. */
  void releaseFile(String name) throws IOException;

  @Override
  void close() throws IOException;
}
