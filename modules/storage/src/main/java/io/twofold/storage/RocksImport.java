package io.twofold.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Fills the first generation of a {@link RocksDatabase} beside its directory, and then renames it.
 */
final class RocksImport implements DatabaseImport {
  private final Path directory;
  private final Path stagingDirectory;
  private final Path generation;

  RocksImport(Path directory) throws IOException {
    this.directory = directory;
    this.stagingDirectory = directory.resolveSibling("import-" + directory.getFileName());
    this.generation = RocksDatabase.getGenerationDirectory(stagingDirectory, 1);
    Directories.createDurably(generation);
  }

  @Override
  public void addFileIfAbsent(String name, FileContent content) throws IOException {
    Path file = generation.resolve(name);
    if (Files.exists(file)) {
      return;
    }
    Path partialFile = generation.resolve(name + ".partial");
    try (FileChannel channel =
        FileChannel.open(
            partialFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      content.writeTo(Channels.newOutputStream(channel));
      channel.force(false);
    }
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void commit() throws IOException {
    addFileIfAbsent(RocksDatabase.MARKER_FILE, _ -> {});
    Directories.sync(generation);
    Files.move(stagingDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
    Directories.sync(requireNonNull(directory.getParent()));
  }

  @Override
  public void discard() throws IOException {
    Directories.deleteRecursively(stagingDirectory);
  }
}
