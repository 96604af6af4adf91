package io.twofold.transfer.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The files of one shard's part of a table or collection. There is at least one, so that a query
 * finds the columns even without records.
 */
final class FileSeries<T> implements AutoCloseable {
  /** Is well below the 5 GB of one S3 upload. */
  private static final long MAX_FILE_BYTES = 512 << 20;

  private final ExportOutput output;
  private final RecordFile.Factory<T> factory;
  private final Path localFile;
  private final String namePrefix;
  private final String nameSuffix;
  private final List<ExportOutput.DataFile> files = new ArrayList<>();
  private @Nullable RecordFile<T> file;
  private long recordCount;

  FileSeries(
      ExportOutput output,
      RecordFile.Factory<T> factory,
      Path localFile,
      String namePrefix,
      ExportOptions.Format format) {
    this.output = output;
    this.factory = factory;
    this.localFile = localFile;
    this.namePrefix = namePrefix;
    this.nameSuffix = "." + format.name().toLowerCase(Locale.ROOT);
  }

  void writeRecord(T record) throws IOException {
    RecordFile<T> current = openFile();
    current.writeRecord(record);
    recordCount++;
    if (current.estimateSize() >= MAX_FILE_BYTES) {
      uploadFile();
    }
  }

  /** Is true for few records, since a report takes a lock. */
  boolean isAtProgressInterval() {
    return recordCount % 256 == 0;
  }

  List<ExportOutput.DataFile> finish() throws IOException {
    if (file != null || files.isEmpty()) {
      uploadFile();
    }
    return files;
  }

  private RecordFile<T> openFile() throws IOException {
    if (file == null) {
      file = factory.createFile(localFile);
    }
    return file;
  }

  private void uploadFile() throws IOException {
    RecordFile<T> completed = openFile();
    file = null;
    completed.close();
    String name = String.format(Locale.ROOT, "%s-%05d%s", namePrefix, files.size(), nameSuffix);
    files.add(output.putFile(name, localFile, recordCount));
    recordCount = 0;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
    Files.deleteIfExists(localFile);
  }
}
