package io.twofold.transfer.export;

import java.io.IOException;
import java.nio.file.Path;

/** A local file that takes the rows of a table, or the documents of a collection. */
interface RecordFile<T> extends AutoCloseable {
  /** Creates a file. */
  interface Factory<T> {
    RecordFile<T> createFile(Path path) throws IOException;
  }

  void writeRecord(T record) throws IOException;

  /** Returns roughly the size that the file would have now. It depends only on the records. */
  long estimateSize() throws IOException;

  @Override
  void close() throws IOException;
}
