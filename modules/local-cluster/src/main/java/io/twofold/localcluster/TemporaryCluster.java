package io.twofold.localcluster;

import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local cluster in a new temporary directory, removed on close or when this process exits. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private final TrialLeases leases;
  private boolean keepsLogs = true;
  private boolean isClosed;

  private TemporaryCluster(Path directory, ClusterConfig config, DatabaseUrls urls) {
    this.directory = directory;
    cluster = LocalCluster.create(directory, config).bindToThisProcess();
    leases = new TrialLeases(urls, config.clusterId());
  }

  /** Returns once every shard serves. */
  public static TemporaryCluster start(
      ClusterConfig config, DatabaseUrls urls, Installation installation) {
    ConfigFile.validate(config);
    DatabaseSetup.prepareDatabases(urls);
    TemporaryCluster temporary;
    try {
      temporary = new TemporaryCluster(Files.createTempDirectory("twofold-"), config, urls);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a temporary directory", e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(temporary::close, "remove-cluster"));
    System.err.printf(
        "starting %d nodes in %s%n", temporary.cluster.listNodeNames().size(), temporary.directory);
    urls.writeBeside(temporary.cluster.getConfigFile());
    config.nodes().forEach(node -> temporary.cluster.setInstallation(node.name(), installation));
    temporary.cluster.startAll();
    temporary.setKeepsLogs(false);
    return temporary;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Sets whether closing leaves the nodes' logs, which explain a failure. */
  public synchronized void setKeepsLogs(boolean keepsLogs) {
    this.keepsLogs = keepsLogs;
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    // Nodes may have been added since the start.
    LocalCluster.open(directory).killAll();
    leases.close();
    try {
      SystemRuntime.deleteSyncMarkers(
          cluster.getConfig().clusterId(), cluster.getConfig().settings());
      if (keepsLogs) {
        Directories.deleteRecursively(directory.resolve("data"));
        Files.deleteIfExists(directory.resolve(DatabaseUrls.FILE_NAME));
        System.err.println("the nodes' logs remain in " + directory.resolve("logs"));
      } else {
        Directories.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the cluster in " + directory, e);
    }
  }
}
