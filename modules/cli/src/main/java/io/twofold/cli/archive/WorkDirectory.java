package io.twofold.cli.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A command's temporary directory for restored shards. The process locks a file in it, so the next
 * command recognizes and deletes the directory of one that was killed.
 */
final class WorkDirectory implements AutoCloseable {
  private static final String PREFIX = "twofold-work-";
  private static final String LOCK_NAME = "lock";
  private static final String DATA_NAME = "data";

  private final Path root;
  private final FileChannel lockFile;

  /** Creates {@code parent} if it is absent. */
  WorkDirectory(Path parent) throws IOException {
    root = Files.createTempDirectory(Files.createDirectories(parent), PREFIX);
    // Other processes must never find the file unlocked.
    Path stagedLock = root.resolve(LOCK_NAME + ".tmp");
    lockFile = FileChannel.open(stagedLock, CREATE_NEW, WRITE);
    lockFile.lock();
    Files.move(stagedLock, root.resolve(LOCK_NAME));
    Files.createDirectory(getPath());
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path sibling : siblings) {
        // Closing another channel of the lock file would release this process's lock.
        if (!sibling.equals(root)) {
          deleteIfAbandoned(sibling);
        }
      }
    }
  }

  Path getPath() {
    return root.resolve(DATA_NAME);
  }

  private void deleteIfAbandoned(Path sibling) {
    try {
      if (Files.isDirectory(sibling, NOFOLLOW_LINKS)
          && Files.getOwner(sibling, NOFOLLOW_LINKS).equals(Files.getOwner(root))) {
        try (FileChannel siblingLock = FileChannel.open(sibling.resolve(LOCK_NAME), WRITE)) {
          if (siblingLock.tryLock() != null) {
            deleteDirectory(sibling);
          }
        }
      }
    } catch (IOException | OverlappingFileLockException _) {
      // Another command is creating, using or deleting it.
    }
  }

  /** The lock file outlasts the data, so the next command completes an interrupted deletion. */
  private static void deleteDirectory(Path directory) throws IOException {
    Directories.deleteRecursively(directory.resolve(DATA_NAME));
    Directories.deleteRecursively(directory);
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      deleteDirectory(root);
    }
  }
}
