package io.twofold.replication.external;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names a node's process in its lease records. The name outlasts a restart, but not a reboot. */
public final class LeaseHolder {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private static final Pattern HOLDER =
      Pattern.compile(
          "host (?<host>.*?), directory (?<path>.*) \\(dev=(?<device>\\w+),ino=(?<inode>-?\\d+)\\), boot id (?<boot>.*)",
          Pattern.DOTALL);

  private LeaseHolder() {}

  /**
   * The caller must have locked {@code dataDirectory}. Containers can share a boot id, host name
   * and path, but not a directory's device and inode.
   */
  public static String describeHolder(Path dataDirectory) throws IOException {
    boolean isLinux = Files.exists(BOOT_ID_FILE);
    return formatHolder(
        isLinux ? readLine(HOST_NAME_FILE) : InetAddress.getLocalHost().getHostName(),
        dataDirectory.toRealPath().toString(),
        String.valueOf(Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey()),
        isLinux ? readLine(BOOT_ID_FILE) : "unknown");
  }

  /** {@code fileKey} has the form {@code (dev=801,ino=2)}. */
  public static String formatHolder(String host, String path, String fileKey, String bootId) {
    return "host %s, directory %s %s, boot id %s".formatted(host, path, fileKey, bootId);
  }

  /**
   * Returns whether two holders name one data directory, as opposed to copies. A reboot may change
   * its device number, and a new container its host name and path.
   */
  static boolean haveSameDirectory(String first, String second) {
    Matcher firstFields = HOLDER.matcher(first);
    Matcher secondFields = HOLDER.matcher(second);
    if (!firstFields.matches() || !secondFields.matches()) {
      return first.equals(second);
    }
    Predicate<String> isEqual = name -> firstFields.group(name).equals(secondFields.group(name));
    return Stream.of("host", "path", "inode").allMatch(isEqual)
        || Stream.of("boot", "device", "inode").allMatch(isEqual);
  }

  private static String readLine(Path file) throws IOException {
    return String.join("", Files.readAllLines(file));
  }
}
