package io.twofold.storage;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Directory operations that {@link Files} lacks. */
public final class Directories {
  private Directories() {}

  /** Creates a directory and its missing parents so that they survive a power failure. */
  public static void createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDurably(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  /** Makes the creations, renames and deletions in a directory durable. */
  public static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Makes the files of {@code directory} durable, both their contents and their names. */
  public static void syncWithFiles(Path directory) throws IOException {
    for (Path file : list(directory)) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
    }
    sync(directory);
  }

  /** Makes a tree durable, except entries that this process may not read. */
  public static void syncRecursively(Path path) throws IOException {
    if (Files.isReadable(path) && (Files.isDirectory(path) || Files.isRegularFile(path))) {
      for (Path entry : list(path)) {
        syncRecursively(entry);
      }
      sync(path);
    }
  }

  /**
   * Returns the entries of a directory in name order, or none if it is absent. Omits the {@code
   * lost+found} of a volume.
   */
  public static List<Path> list(Path directory) throws IOException {
    return listAll(directory).stream()
        .filter(entry -> !entry.endsWith(Disk.LOST_AND_FOUND))
        .toList();
  }

  private static List<Path> listAll(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Copies a tree to a path that does not exist. */
  public static void copyRecursively(Path source, Path target) throws IOException {
    Files.copy(source, target);
    for (Path entry : list(source)) {
      copyRecursively(entry, target.resolve(source.relativize(entry)));
    }
  }

  /** Deletes a tree, if it exists, without following symbolic links. */
  public static void deleteRecursively(Path path) throws IOException {
    if (!Files.isSymbolicLink(path)) {
      for (Path entry : listAll(path)) {
        deleteRecursively(entry);
      }
    }
    Files.deleteIfExists(path);
  }
}
