package io.twofold.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** A RocksDB checkpoint: hard links to the table files, and copies of the few others. */
final class RocksExport implements DatabaseExport {
  private static final String TABLE_SUFFIX = ".sst";

  private final RocksInstance instance;
  private final Path temporaryDirectory;
  private final Path directory;
  private final List<ExportedFile> files = new ArrayList<>();

  private RocksExport(RocksInstance instance, Path engineDirectory) {
    this.instance = instance;
    this.temporaryDirectory =
        engineDirectory.resolve("export-" + UUID.randomUUID() + StorageEngine.TEMPORARY_SUFFIX);
    // RocksDB stages a checkpoint in a sibling of its directory.
    this.directory = temporaryDirectory.resolve("files");
  }

  static RocksExport create(RocksInstance instance, Path engineDirectory) throws IOException {
    RocksExport export = new RocksExport(instance, engineDirectory);
    try {
      Files.createDirectory(export.temporaryDirectory);
      instance.linkFiles(export.directory);
      for (Path file : Directories.list(export.directory)) {
        export.files.add(describeFile(file));
      }
      return export;
    } catch (IOException e) {
      export.close();
      throw e;
    }
  }

  /** A table file never changes, but its name repeats in another generation or a restored disk. */
  private static ExportedFile describeFile(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    String identity =
        name.endsWith(TABLE_SUFFIX)
            ? "%s %s %s %s"
                .formatted(
                    name,
                    attributes.size(),
                    attributes.lastModifiedTime(),
                    Files.getAttribute(file, "unix:ino"))
            : UUID.randomUUID().toString();
    return new ExportedFile(name, attributes.size(), identity);
  }

  @Override
  public List<ExportedFile> listFiles() {
    return List.copyOf(files);
  }

  @Override
  public void verifyFile(String name) throws IOException {
    if (name.endsWith(TABLE_SUFFIX)) {
      try (Options options = new Options();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(directory.resolve(name).toString());
        reader.verifyChecksum();
      } catch (RocksDBException e) {
        throw instance.translateException(e);
      }
    }
  }

  @Override
  public InputStream openFile(String name, long offset) throws IOException {
    return Channels.newInputStream(FileChannel.open(directory.resolve(name)).position(offset));
  }

  @Override
  public void releaseFile(String name) throws IOException {
    Files.delete(directory.resolve(name));
  }

  @Override
  public void close() throws IOException {
    Directories.deleteRecursively(temporaryDirectory);
  }
}
