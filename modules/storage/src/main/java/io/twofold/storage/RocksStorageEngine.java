package io.twofold.storage;

import io.twofold.runtime.Disk;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * One RocksDB instance for each database, all sharing one block cache, one compaction rate limit
 * and one {@link CompactionScheduler}. Data arrives only as ingested SST files, so RocksDB's log
 * and memtables are idle.
 */
public final class RocksStorageEngine implements StorageEngine {
  private final Path directory;
  private final RocksOptions options;
  private final Map<String, RocksDatabase> databases = new ConcurrentHashMap<>();

  /** The opened databases that have a quarantined predecessor. */
  private final Set<String> quarantinedNames = ConcurrentHashMap.newKeySet();

  private final ReplacementSpace replacementSpace = new ReplacementSpace();

  private RocksStorageEngine(Path directory, RocksOptions options) {
    this.directory = directory;
    this.options = options;
  }

  /** Opens the engine whose databases are subdirectories of {@code directory}. */
  public static RocksStorageEngine open(Path directory, Settings settings) throws IOException {
    // RocksJava encodes paths in modified UTF-8, so it would look in another directory.
    if (directory
        .toAbsolutePath()
        .toString()
        .codePoints()
        .anyMatch(Character::isSupplementaryCodePoint)) {
      throw new IOException(
          "the path %s has a character above U+FFFF, such as an emoji, which RocksDB cannot open; rename that directory"
              .formatted(directory.toAbsolutePath()));
    }
    loadNativeLibrary();
    Directories.createDurably(directory.toAbsolutePath());
    for (Path database : Directories.list(directory)) {
      if (database.toString().endsWith(StorageEngine.TEMPORARY_SUFFIX)) {
        Directories.deleteRecursively(database);
      }
    }
    return new RocksStorageEngine(directory.toAbsolutePath(), new RocksOptions(settings));
  }

  /** RocksJava would delete its copy of the library only on a clean exit. */
  private static void loadNativeLibrary() throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("twofold-rocksdb-");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
      RocksDB.loadLibrary();
    } finally {
      Directories.deleteRecursively(temporaryDirectory);
    }
  }

  @Override
  public Database openDatabase(String name) throws IOException {
    UnlistedFiles unlistedFiles = getUnlistedFiles(name);
    try {
      RocksDatabase database;
      try {
        database =
            new RocksDatabase(
                directory.resolve(name),
                options,
                replacementSpace,
                unlistedFiles,
                () -> quarantinedNames.contains(name) ? findLargestSizeBytes() : 0);
      } finally {
        unlistedFiles.unlinkListedFiles();
      }
      if (Files.exists(getQuarantineDirectory(name))) {
        quarantinedNames.add(name);
      }
      databases.put(name, database);
      return database;
    } catch (FileSystemException e) {
      throw Disk.isNoSpaceError(e) ? new DiskFullException(e.toString()) : e;
    }
  }

  @Override
  public List<String> listDatabases() throws IOException {
    return Directories.list(directory).stream()
        .filter(Files::isDirectory)
        .map(path -> String.valueOf(path.getFileName()))
        .toList();
  }

  @Override
  public DatabaseImport beginImport(String name) throws IOException {
    return new RocksImport(directory.resolve(name));
  }

  @Override
  public void deleteDatabase(String name) throws IOException {
    databases.remove(name);
    RocksDatabase.delete(directory.resolve(name));
  }

  @Override
  public void quarantineDatabase(String name) throws IOException {
    Path target = getQuarantineDirectory(name);
    if (Files.exists(target)) {
      deleteDatabase(name);
    } else {
      databases.remove(name);
      Files.move(directory.resolve(name), target, StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(directory);
    }
  }

  @Override
  public void deleteQuarantinedDatabase(String name) throws IOException {
    Directories.deleteRecursively(getQuarantineDirectory(name));
    quarantinedNames.remove(name);
    deleteUnlistedFiles(name);
  }

  @Override
  public void deleteUnlistedFiles(String name) throws IOException {
    getUnlistedFiles(name).delete();
  }

  private UnlistedFiles getUnlistedFiles(String name) {
    return new UnlistedFiles(directory.resolve(name + ".unlisted"), directory.resolve(name));
  }

  private Path getQuarantineDirectory(String name) {
    return directory.resolve(name + ".damaged");
  }

  @Override
  public long getCompactionWorkspaceBytes() {
    // A copy occupies the workspace until it has caught up, which it could not do on a full node.
    long copiedBytes =
        databases.entrySet().stream()
            .filter(entry -> quarantinedNames.contains(entry.getKey()))
            .mapToLong(entry -> entry.getValue().getSizeBytes())
            .sum();
    return Math.max(0, findLargestSizeBytes() - copiedBytes);
  }

  private long findLargestSizeBytes() {
    return databases.values().stream().mapToLong(RocksDatabase::getSizeBytes).max().orElse(0);
  }

  @Override
  public long measureSharedBytes() throws IOException {
    Set<Object> fileKeys = new HashSet<>();
    long sharedBytes = 0;
    for (RocksDatabase database : databases.values()) {
      for (Path file : Directories.list(database.getCurrentDirectory())) {
        try {
          BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
          sharedBytes += fileKeys.add(attributes.fileKey()) ? 0 : attributes.size();
        } catch (NoSuchFileException _) {
          // A compaction has just replaced the file.
        }
      }
    }
    return sharedBytes;
  }

  @Override
  public void setDefersCompactions(boolean defers) {
    options.getScheduler().setDeferring(defers);
  }

  @Override
  public void close() {
    databases.values().forEach(RocksDatabase::close);
    options.close();
  }
}
