package io.twofold.cli;

import io.twofold.replication.external.DatabaseLease;
import io.twofold.replication.external.NodeLease;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Acquires and renews a node's {@link NodeLease} in each database, with one thread for each. */
final class NodeLeases implements NodeLease.Registry, AutoCloseable {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private final NodeLease.Claimant claimant;
  private final List<NodeLease> leases = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  /** The caller must have locked {@code dataDirectory}. */
  NodeLeases(int nodeId, Path dataDirectory, Consumer<Throwable> haltHandler) throws IOException {
    this.claimant = new NodeLease.Claimant(nodeId, describeHolder(dataDirectory), haltHandler);
  }

  /** Call before {@link #startRenewal}. Does not contact the database. */
  @Override
  public NodeLease addLease(String databaseName, NodeLease.Store store) {
    NodeLease lease = new NodeLease(databaseName, store, claimant, System::nanoTime);
    leases.add(lease);
    return lease;
  }

  /** Starts the threads, which are idle while {@code foundingId} is empty. */
  void startRenewal(Supplier<Optional<String>> foundingId) {
    for (NodeLease lease : leases) {
      Thread.ofPlatform()
          .name("node-lease")
          .daemon()
          .uncaughtExceptionHandler((_, failure) -> claimant.haltHandler().accept(failure))
          .start(
              () -> {
                while (!isClosed) {
                  foundingId.get().ifPresent(lease::pollStore);
                  LockSupport.parkNanos(DatabaseLease.RENEWAL_INTERVAL.toNanos());
                }
              });
    }
  }

  /** Leaves the records to expire, so that a restarting node has precedence over its copy. */
  @Override
  public void close() {
    isClosed = true;
  }

  /** Containers can share a boot id, host name and path, but not a directory's device and inode. */
  private static String describeHolder(Path dataDirectory) throws IOException {
    boolean isLinux = Files.exists(BOOT_ID_FILE);
    return "host %s, directory %s %s, boot id %s"
        .formatted(
            isLinux ? readLine(HOST_NAME_FILE) : InetAddress.getLocalHost().getHostName(),
            dataDirectory.toRealPath(),
            Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey(),
            isLinux ? readLine(BOOT_ID_FILE) : "unknown");
  }

  private static String readLine(Path file) throws IOException {
    return String.join("", Files.readAllLines(file));
  }
}
