package io.twofold.replication.external;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names a node's process in its lease records. The name outlasts a restart, but not a reboot. */
public final class LeaseHolder {

  private static final Pattern HOLDER =
      Pattern.compile(
          "host (?<host>.*?), directory (?<path>.*) \\(dev=(?<device>\\w+),ino=(?<inode>-?\\d+)\\), boot id (?<boot>.*)",
          Pattern.DOTALL);

  private LeaseHolder() {}

  /** {@code fileKey} has the form {@code (dev=801,ino=2)}. */
  public static String formatHolder(String host, String path, String fileKey, String bootId) {
    return "host %s, directory %s %s, boot id %s".formatted(host, path, fileKey, bootId);
  }

  /**
   * Returns whether two holders name one data directory, as opposed to copies. A reboot may change
   * its device number, and a new container its host name and path.
   */
  public static boolean haveSameDirectory(String first, String second) {
    Matcher firstFields = HOLDER.matcher(first);
    Matcher secondFields = HOLDER.matcher(second);
    if (!firstFields.matches() || !secondFields.matches()) {
      return first.equals(second);
    }
    Predicate<String> isEqual = name -> firstFields.group(name).equals(secondFields.group(name));
    return Stream.of("host", "path", "inode").allMatch(isEqual)
        || Stream.of("boot", "device", "inode").allMatch(isEqual);
  }
}
