package io.twofold.backup;

import io.twofold.storage.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** The exclusive claim of one command on the directory that it writes, held by a marker file. */
public final class OutputDirectory implements Closeable {
  private static final String MARKER_FILE_NAME = "write-in-progress";

  private final Path markerFile;

  private OutputDirectory(Path markerFile) {
    this.markerFile = markerFile;
  }

  /**
   * Creates {@code directory} so that only its owner can read it, or accepts one without entries
   * other than {@code allowedNames}.
   *
   * @throws BackupException if it has other entries, or another command has claimed it
   */
  public static OutputDirectory claim(Path directory, String... allowedNames) throws IOException {
    if (!Files.exists(directory)) {
      Directories.createDurably(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
    List<String> expectedNames = new ArrayList<>(List.of(allowedNames));
    expectedNames.add(MARKER_FILE_NAME);
    requireEmpty(directory, expectedNames);
    Path markerFile = directory.resolve(MARKER_FILE_NAME);
    try {
      Files.createFile(markerFile);
    } catch (FileAlreadyExistsException _) {
      throw new BackupException(
          "another command is writing to %s; if none is running, delete %s"
              .formatted(directory, markerFile));
    }
    try {
      // Another command may have finished since the first check.
      requireEmpty(directory, expectedNames);
    } catch (BackupException | IOException e) {
      Files.delete(markerFile);
      throw e;
    }
    return new OutputDirectory(markerFile);
  }

  private static void requireEmpty(Path directory, List<String> expectedNames) throws IOException {
    if (!Files.isDirectory(directory)
        || !Directories.list(directory).stream()
            .allMatch(entry -> expectedNames.contains(entry.getFileName().toString()))) {
      throw new BackupException(directory + " exists and is not an empty directory");
    }
  }

  @Override
  public void close() throws IOException {
    Files.delete(markerFile);
  }
}
