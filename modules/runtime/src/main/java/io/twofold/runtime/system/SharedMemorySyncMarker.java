package io.twofold.runtime.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Settings;
import io.twofold.runtime.SyncMarker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sync marker in a memory-mapped file: length (4 bytes), CRC32C (4 bytes), value.
 *
 * <p>The file is named after the cluster and the node, not after the data directory, so that a node
 * which ran from a copy of its directory cannot return to the original unnoticed.
 */
final class SharedMemorySyncMarker implements SyncMarker {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemorySyncMarker.class);
  private static final int HEADER_SIZE = 8;
  private static final int MAX_VALUE_SIZE = 1024;
  private static final int FILE_SIZE = HEADER_SIZE + MAX_VALUE_SIZE;

  /** Containers and cloned machines often share the first, or lack it. */
  private static final List<Path> HOST_IDENTITY_FILES =
      List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname"));

  private final ByteBuffer memory;
  private final long locationId;

  private SharedMemorySyncMarker(ByteBuffer memory, Path directory) throws IOException {
    this.memory = memory;
    this.locationId = computeLocationId(directory);
  }

  static SyncMarker open(String clusterId, int nodeId, Settings settings) throws IOException {
    Path directory = settings.get(RuntimeSettings.SYNC_MARKER_DIRECTORY);
    Path file = getFile(clusterId, nodeId, settings);
    String cause = "it is not a directory in memory";
    if (isInMemory(directory)) {
      try {
        return new SharedMemorySyncMarker(mapFile(file), directory);
      } catch (IOException e) {
        // A later start would trust a file that this process has not kept current.
        if (Files.exists(file, NOFOLLOW_LINKS) && !file.toFile().delete()) {
          throw new IOException("cannot write or delete " + file + ": " + e.getMessage(), e);
        }
        cause = e.toString();
      }
    }
    LOG.info(
        "Cannot use {} {}, so a restart of this node counts as a reboot: {}",
        RuntimeSettings.SYNC_MARKER_DIRECTORY.key(),
        directory,
        cause);
    return new SharedMemorySyncMarker(ByteBuffer.allocate(FILE_SIZE), directory);
  }

  static Path getFile(String clusterId, int nodeId, Settings settings) {
    return settings
        .get(RuntimeSettings.SYNC_MARKER_DIRECTORY)
        .resolve(formatPrefix(clusterId) + nodeId);
  }

  private static ByteBuffer mapFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      // Allocates the page. On a full file system its first access would raise SIGBUS instead.
      channel.write(ByteBuffer.allocate(1), FILE_SIZE);
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_SIZE);
    }
  }

  static void delete(String clusterId, int nodeId, Settings settings) throws IOException {
    Files.deleteIfExists(getFile(clusterId, nodeId, settings));
  }

  static void deleteAll(String clusterId, Settings settings) throws IOException {
    Path directory = settings.get(RuntimeSettings.SYNC_MARKER_DIRECTORY);
    if (Files.isDirectory(directory)) {
      try (var files = Files.newDirectoryStream(directory, formatPrefix(clusterId) + "*")) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /** A file on a disk could be rolled back together with the data directory (R22). */
  private static boolean isInMemory(Path directory) throws IOException {
    return Files.isDirectory(directory)
        && Set.of("tmpfs", "ramfs").contains(Files.getFileStore(directory).type());
  }

  private static long computeLocationId(Path directory) throws IOException {
    ByteWriter location = new ByteWriter().writeString(System.getProperty("user.name"));
    location.writeString(directory.toAbsolutePath().normalize().toString());
    for (Path file : HOST_IDENTITY_FILES) {
      if (Files.isReadable(file)) {
        Files.readAllLines(file, ISO_8859_1).forEach(location::writeString);
      }
    }
    return UUID.nameUUIDFromBytes(location.toByteArray()).getMostSignificantBits();
  }

  private static String formatPrefix(String clusterId) {
    String owner = System.getProperty("user.name") + "/" + clusterId;
    return "twofold-witness-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)) + "-";
  }

  @Override
  public synchronized byte @Nullable [] read() {
    int length = memory.getInt(0);
    if (length <= 0 || length > MAX_VALUE_SIZE) {
      return null;
    }
    byte[] value = new byte[length];
    memory.get(HEADER_SIZE, value);
    return memory.getInt(Integer.BYTES) == Checksums.computeCrc(value, 0, value.length)
        ? value
        : null;
  }

  @Override
  public long getLocationId() {
    return locationId;
  }

  @Override
  public synchronized void write(byte[] value) {
    memory
        .put(HEADER_SIZE, value)
        .putInt(0, value.length)
        .putInt(Integer.BYTES, Checksums.computeCrc(value, 0, value.length));
  }
}
