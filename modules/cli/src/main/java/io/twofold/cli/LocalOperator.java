package io.twofold.cli;

import io.twofold.archive.format.Archive;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.ClusterOperator;
import io.twofold.bench.NodeProcesses;
import io.twofold.cli.archive.ArchiveRestore;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterStatus;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** Operates a temporary cluster for a benchmark, and the cluster that is restored from it. */
final class LocalOperator implements ClusterOperator, AutoCloseable {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterConfig foundingConfig;
  private final Path archiveDirectory;
  private final Installation firstInstallation;
  private volatile LocalCluster cluster;
  private volatile TwofoldClient client;
  private final BenchmarkClients furtherClients = new BenchmarkClients(() -> cluster.connect());
  private boolean isRestored;

  /** The restored cluster goes beside {@code archiveDirectory}. */
  LocalOperator(
      LocalCluster cluster,
      TwofoldClient client,
      Path archiveDirectory,
      Installation firstInstallation) {
    this.firstInstallation = firstInstallation;
    this.foundingConfig = cluster.getConfig();
    this.archiveDirectory = archiveDirectory;
    this.cluster = cluster;
    this.client = client;
  }

  BenchmarkTarget createTarget() {
    return new BenchmarkTarget(
        request -> client.submit(request),
        client,
        () -> client.getStatistics().retriedRequests() + furtherClients.countResentRequests(),
        cluster,
        this,
        furtherClients::openClient);
  }

  @Override
  public NodeProcesses getProcesses() {
    return cluster;
  }

  @Override
  public boolean hasPreviousRelease() {
    return !firstInstallation.equals(Installation.CURRENT);
  }

  @Override
  public void selectRelease(String nodeName, boolean isPrevious) {
    cluster.setInstallation(nodeName, isPrevious ? firstInstallation : Installation.CURRENT);
  }

  @Override
  public void addNodes() {
    cluster = cluster.addNodes(1, 1, 1);
  }

  @Override
  public void replaceDisk(String nodeName) {
    cluster.kill(nodeName);
    deleteData(nodeName);
    cluster.start(nodeName);
  }

  @Override
  public void awaitSettled() {
    cluster.awaitReady();
    ClusterWaiter.awaitSettled(
        this::fetchStatus,
        ClusterWaiter.requireActiveNodes(cluster.listNodeNames()),
        new PrintWriter(Writer.nullWriter()),
        SETTLE_TIMEOUT);
    String splitFailure = fetchStatus().splits().failure();
    if (splitFailure != null) {
      throw new CommandException("a split failed: " + splitFailure);
    }
  }

  @Override
  public void destroyAndRestore() {
    cluster.killAll();
    client.close();
    cluster.listNodeNames().forEach(this::deleteData);
    Path directory = archiveDirectory.resolveSibling("restored");
    try {
      Archive archive =
          Archive.open(
              new DirectoryObjectStore(archiveDirectory), new StoreUrl.Directory(archiveDirectory));
      new ArchiveRestore(archive, null)
          .restoreLocalCluster(
              new ClusterConfig(
                  UUID.randomUUID().toString(),
                  foundingConfig.shardCounts(),
                  foundingConfig.replicationFactor(),
                  foundingConfig.nodes(),
                  foundingConfig.settings()),
              directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore " + archiveDirectory, e);
    }
    cluster = LocalCluster.open(directory).bindToThisProcess();
    isRestored = true;
    cluster.startAll();
    client = cluster.connect();
  }

  @Override
  public void close() {
    furtherClients.close();
    if (isRestored) {
      client.close();
      cluster.killAll();
      try {
        SystemRuntime.deleteSyncMarkers(cluster.getConfig().clusterId(), foundingConfig.settings());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot delete the restored cluster's sync markers", e);
      }
    }
  }

  private ClusterStatus fetchStatus() {
    return client.await(client.getStatus());
  }

  private void deleteData(String nodeName) {
    try {
      Directories.deleteRecursively(cluster.getDataDirectory(nodeName));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the data of " + nodeName, e);
    }
  }
}
