package io.twofold.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps the table files that an opening deletes because the MANIFEST does not list them. They are
 * usually the remains of a crash, but hold acknowledged data if that file has lost its end. Only
 * the replica's log can tell.
 */
record UnlistedFiles(Path directory, Path databaseDirectory) {
  /** Links the table files and manifests of {@code generation}. Called before its opening. */
  void linkFiles(Path generation) throws IOException {
    List<Path> files = Directories.list(generation);
    if (files.stream().anyMatch(UnlistedFiles::isTable)) {
      Path target = directory.resolve(generation.getFileName());
      Directories.createDurably(target);
      for (Path file : files) {
        Path link = target.resolve(file.getFileName());
        if ((isTable(file) || ManifestFile.isManifest(file)) && !Files.exists(link)) {
          Files.createLink(link, file);
        }
      }
      Directories.sync(target);
    }
  }

  /** Keeps only the links to deleted table files, and their manifests. Called after the opening. */
  void unlinkListedFiles() throws IOException {
    for (Path generation : Directories.list(directory)) {
      for (Path link : Directories.list(generation)) {
        Path original = databaseDirectory.resolve(directory.relativize(link));
        if (isTable(link) && isSameFile(original, link)) {
          Files.delete(link);
        }
      }
      if (Directories.list(generation).stream().noneMatch(UnlistedFiles::isTable)) {
        Directories.deleteRecursively(generation);
      }
    }
    if (Directories.list(directory).isEmpty()) {
      delete();
    }
  }

  void delete() throws IOException {
    Directories.deleteRecursively(directory);
  }

  private static boolean isSameFile(Path original, Path link) throws IOException {
    try {
      return Files.isSameFile(original, link);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }
}
