package io.twofold.configuration;

import io.twofold.backup.OutputDirectory;
import io.twofold.node.Node;
import io.twofold.runtime.Disk;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.identity.BootstrapRequest;
import io.twofold.topology.identity.ClusterIdentityFile;
import io.twofold.topology.placement.ReplicaCount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, as the commands that prepare a new cluster see it. */
public record DataDirectory(Path path, ClusterConfig config, NodeConfig node) {
  public static final String CHECKPOINT_DIRECTORY = Disk.CHECKPOINT_DIRECTORY;

  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);

  /** Holds a deadline and the result of {@link #readLockIdentity}. */
  private static final String LOCAL_REQUEST_FILE_NAME = "local-founding-request";

  /** A snapshot of the whole file system may be restored later, which must found nothing. */
  private static final Duration FOUNDING_PERIOD = Duration.ofHours(1);

  /** Returns the default directory of the first node, which founds the cluster. */
  public static DataDirectory locateFirst(Path configFile, ClusterConfig config) {
    NodeConfig node = config.nodes().getFirst();
    return new DataDirectory(ConfigFile.getDataDirectory(configFile, node.name()), config, node);
  }

  /**
   * Permits the node, running or not, to found the cluster until the Unix time {@code deadlineMs}.
   * Returns false, and changes nothing, if the directory already belongs to the cluster.
   */
  public boolean requestBootstrap(long deadlineMs) {
    NodeConfig first = config.nodes().getFirst();
    if (!node.equals(first)) {
      throw new CommandException("the first node founds the cluster; run this on " + first.name());
    }
    try (SystemDisk disk = new SystemDisk(path)) {
      if (createClusterIdentityFile(disk).isFounded()) {
        return false;
      }
      ReplicaCount.findSizeError(
              Integer.toString(config.replicationFactor()), config.getFoundingNodes())
          .ifPresent(
              error -> {
                throw new CommandException("founding_nodes is too low: " + error);
              });
      new BootstrapRequest(disk).write(deadlineMs);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot request a founding in " + path, e);
    }
  }

  /** Like {@link #requestBootstrap}, for the next start on this directory and on no copy of it. */
  public void requestBootstrapInPlace() throws IOException {
    long deadlineMs = Instant.now().plus(FOUNDING_PERIOD).toEpochMilli();
    try (SystemDisk disk = new SystemDisk(path)) {
      if (!createClusterIdentityFile(disk).isFounded()) {
        // Distinguishes the modification time from the birth time.
        Files.setLastModifiedTime(
            path.resolve(SystemDisk.LOCK_FILE_NAME), FileTime.from(Instant.now().minusSeconds(2)));
        Files.write(
            path.resolve(LOCAL_REQUEST_FILE_NAME),
            List.of(Long.toString(deadlineMs), readLockIdentity()));
      }
    }
  }

  /**
   * Consumes the request of {@link #requestBootstrapInPlace}. The starting node has locked {@code
   * disk}.
   */
  public void activateBootstrapRequest(Disk disk) throws IOException {
    Path file = path.resolve(LOCAL_REQUEST_FILE_NAME);
    if (Files.exists(file)) {
      List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
      if (lines.size() == 2 && lines.getLast().equals(readLockIdentity())) {
        new BootstrapRequest(disk).extendTo(Long.parseLong(lines.getFirst()));
      } else {
        logger.warn("ignoring the founding request in {}, because the directory is a copy", path);
      }
      Files.delete(file);
    }
  }

  /** Returns the lock file's inode number and birth time, which a copy changes and chown keeps. */
  private String readLockIdentity() throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(
            path.resolve(SystemDisk.LOCK_FILE_NAME),
            "unix:ino,ctime,creationTime,lastModifiedTime");
    // Without a birth time, Java reports the modification time, which a copy may keep.
    Object birthTime = attributes.get("creationTime");
    boolean hasBirthTime = !Objects.equals(birthTime, attributes.get("lastModifiedTime"));
    return attributes.get("ino") + " " + (hasBirthTime ? birthTime : attributes.get("ctime"));
  }

  public Path getCheckpointDirectory() {
    return path.resolve(CHECKPOINT_DIRECTORY);
  }

  /** Claims the directory, which may hold only the files of {@link #requestBootstrap}. */
  public OutputDirectory claimForRestore() throws IOException {
    return OutputDirectory.claim(
        path, BootstrapRequest.FILE_NAME, LOCAL_REQUEST_FILE_NAME, SystemDisk.LOCK_FILE_NAME);
  }

  /** Keeps the node from founding an empty cluster, unless the directory already has data. */
  public void withdrawBootstrapRequest() throws IOException {
    if (Files.isDirectory(path) && !Files.exists(getCheckpointDirectory())) {
      Files.deleteIfExists(path.resolve(BootstrapRequest.FILE_NAME));
      Files.deleteIfExists(path.resolve(LOCAL_REQUEST_FILE_NAME));
      Directories.sync(path);
    }
  }

  public void recordRestore(String backupId) throws IOException {
    try (SystemDisk disk = new SystemDisk(path)) {
      createClusterIdentityFile(disk).recordRestore(backupId);
    }
    // Lets each founder proceed without the other nodes that the configuration lists.
    requestBootstrapInPlace();
  }

  private ClusterIdentityFile createClusterIdentityFile(SystemDisk disk) {
    return new ClusterIdentityFile(disk, config, Node.SHARED_SETTINGS, node.id());
  }
}
