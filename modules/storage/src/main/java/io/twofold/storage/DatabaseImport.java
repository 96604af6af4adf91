package io.twofold.storage;

import java.io.IOException;
import java.io.OutputStream;

/** Builds a database from the files of a {@link DatabaseExport}. Its files survive a crash. */
public interface DatabaseImport {
  /** Produces the bytes of a file. */
  interface FileContent {
    void writeTo(OutputStream output) throws IOException;
  }

  /**
   * Adds a file whole or not at all, unless an interrupted import of this database has added it.
   */
  void addFileIfAbsent(String name, FileContent content) throws IOException;

  /** Makes the files the database, atomically and durably. */
  void commit() throws IOException;

  /** Deletes the files that were added and not committed. */
  void discard() throws IOException;
}
