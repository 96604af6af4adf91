package io.twofold.objectstore;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.Directories;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** An object store in a directory, with one file for each object. */
public final class DirectoryObjectStore implements ObjectStore {
  /** Opens directories, and refuses every other URL. */
  public static final ObjectStore.Factory FACTORY =
      url -> {
        if (url instanceof StoreUrl.Directory(Path path)) {
          return new DirectoryObjectStore(path);
        }
        throw new IOException("this node can use only a directory, not " + url);
      };

  private static final String STAGING_DIRECTORY = ".staging";
  private static final Duration MAX_STAGING_IDLE_TIME = Duration.ofHours(1);
  private static final int BUFFER_BYTES = 256 << 10;

  /** Syncing this often leaves the fdatasync of a log on the same disk little to wait behind. */
  private static final int SYNC_BYTES = 4 << 20;

  private final Path root;

  public DirectoryObjectStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String name, long byteCount, ObjectStore.Content content)
      throws IOException {
    Path stagedFile = chooseStagedFile(name);
    try {
      writeFile(stagedFile, byteCount, content);
      Path directory = createParent(name);
      Files.move(stagedFile, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(directory);
    } finally {
      Files.deleteIfExists(stagedFile);
    }
  }

  @Override
  public boolean putObjectIfAbsent(String name, byte[] bytes) throws IOException {
    Path stagedFile = chooseStagedFile(name);
    try {
      writeFile(stagedFile, bytes.length, () -> new ByteArrayInputStream(bytes));
      Path directory = createParent(name);
      Files.createLink(root.resolve(name), stagedFile);
      Directories.sync(directory);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(stagedFile);
    }
  }

  @Override
  public void createTopDirectory(String name) throws IOException {
    Path directory = root.resolve(name);
    if (!Files.isDirectory(directory)) {
      Directories.createDurably(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return Files.newInputStream(root.resolve(name));
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try (FileChannel channel = FileChannel.open(root.resolve(name))) {
      while (bytes.hasRemaining()) {
        if (channel.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException(
              "%s ends before offset %d".formatted(root.resolve(name), offset + length));
        }
      }
    }
    return bytes.array();
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    // Unlike its attributes, opening a file is not answered from the cache of an NFS client.
    try (InputStream _ = openObject(name)) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public List<String> listChildren(String directory) throws IOException {
    try (Stream<Path> children = Files.list(root.resolve(directory))) {
      return children.map(child -> String.valueOf(child.getFileName())).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    Set<Path> directories = new LinkedHashSet<>();
    for (String name : names) {
      Files.deleteIfExists(root.resolve(name));
      directories.add(requireNonNull(root.resolve(name).getParent()));
    }
    for (Path directory : directories) {
      deleteEmptyAncestors(directory);
    }
  }

  @Override
  public void deleteInterruptedWrites(String topDirectory) throws IOException {
    Path staging = root.resolve(topDirectory).resolve(STAGING_DIRECTORY);
    // Each write changes the directory's time, by the clock that also dates its files.
    long cutoffMs = staging.toFile().lastModified() - MAX_STAGING_IDLE_TIME.toMillis();
    for (Path file : Directories.list(staging)) {
      // Unlike Files.getLastModifiedTime, this does not throw for a write that has just ended.
      if (file.toFile().isFile() && file.toFile().lastModified() < cutoffMs) {
        Files.deleteIfExists(file);
      }
    }
  }

  private void deleteEmptyAncestors(Path directory) throws IOException {
    try {
      for (Path path = directory; !path.equals(root); path = requireNonNull(path.getParent())) {
        Files.deleteIfExists(path);
      }
    } catch (DirectoryNotEmptyException _) {
      // Neither are its ancestors.
    }
  }

  private Path chooseStagedFile(String name) throws IOException {
    String fileName = "." + UUID.randomUUID();
    if (!name.contains("/")) {
      return root.resolve(fileName);
    }
    Path topDirectory = root.resolve(name.substring(0, name.indexOf('/')));
    if (!Files.isDirectory(topDirectory)) {
      throw new IOException(
          "directory %s does not exist; every node must have its file system mounted"
              .formatted(topDirectory));
    }
    Directories.createDurably(topDirectory.resolve(STAGING_DIRECTORY));
    return topDirectory.resolve(STAGING_DIRECTORY).resolve(fileName);
  }

  private Path createParent(String name) throws IOException {
    Path directory = requireNonNull(root.resolve(name).getParent());
    Directories.createDurably(directory);
    return directory;
  }

  private static void writeFile(Path file, long byteCount, ObjectStore.Content content)
      throws IOException {
    try (InputStream input = content.openStream();
        FileChannel channel =
            FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, byteCount)];
      for (long offset = 0; offset < byteCount; ) {
        int length = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, byteCount - offset));
        if (length == 0) {
          throw new EOFException("content has %d bytes, expected %d".formatted(offset, byteCount));
        }
        for (ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, length); bytes.hasRemaining(); ) {
          channel.write(bytes);
        }
        offset += length;
        if (offset % SYNC_BYTES == 0) {
          channel.force(false);
        }
      }
      channel.force(false);
    }
  }
}
