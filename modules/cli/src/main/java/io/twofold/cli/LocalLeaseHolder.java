package io.twofold.cli;

import io.twofold.replication.external.LeaseHolder;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Reads the parts of this process's {@link LeaseHolder} name from the host. */
final class LocalLeaseHolder {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private LocalLeaseHolder() {}

  /**
   * The caller must have locked {@code dataDirectory}. Containers can share a boot id, host name
   * and path, but not a directory's device and inode.
   */
  static String describeHolder(Path dataDirectory) throws IOException {
    boolean isLinux = Files.exists(BOOT_ID_FILE);
    return LeaseHolder.formatHolder(
        isLinux ? readLine(HOST_NAME_FILE) : InetAddress.getLocalHost().getHostName(),
        dataDirectory.toRealPath().toString(),
        String.valueOf(Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey()),
        isLinux ? readLine(BOOT_ID_FILE) : "unknown");
  }

  private static String readLine(Path file) throws IOException {
    return String.join("", Files.readAllLines(file));
  }
}
