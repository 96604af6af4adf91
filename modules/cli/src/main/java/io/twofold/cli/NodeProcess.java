package io.twofold.cli;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.twofold.cli.transfer.RestoreCommand;
import io.twofold.configuration.DataDirectory;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.configuration.credentials.NodeCredentials;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.mongodb.MongoStore;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.MachineLoad;
import io.twofold.node.Node;
import io.twofold.node.NodeLeases;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.raft.log.SharedLog;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NoSpaceRetry;
import io.twofold.runtime.system.JvmMemory;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.server.ApiServer;
import io.twofold.server.MetricRegistries;
import io.twofold.server.ServerOptions;
import io.twofold.server.trace.OtlpTracer;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageSettings;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.identity.ClusterIdentityFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that runs in one node's process: runtime, storage, shards and API servers. */
record NodeProcess(
    SystemRuntime runtime,
    RocksStorageEngine engine,
    Node node,
    ApiServer server,
    ClusterMetrics clusterMetrics,
    @Nullable NodeCredentials credentials,
    @Nullable OtlpTracer tracer)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private static final int PREFETCH_BUFFER_BYTES = 1 << 20;
  private static final long HANDOVER_TIMEOUT_MS = 5_000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  /** Lets the successors collect this node's vote, and clients move to them. */
  private static final long REROUTE_DELAY_MS = 250;

  static NodeProcess start(
      ClusterConfig config,
      NodeConfig self,
      String bindHost,
      NodeSecurity security,
      Path dataDirectory,
      int loopCount)
      throws IOException {
    OtlpTracer tracer = OtlpTracer.startIfConfigured(self.name());
    PrometheusMeterRegistry meters = MetricRegistries.createRegistry();
    JvmMetrics.bindTo(meters);
    FunctionCounter.builder(
            "twofold.stderr.dropped.messages",
            QueuedOutput.STANDARD_ERROR,
            QueuedOutput::getDroppedCount)
        .register(meters);
    SystemRuntime.Options options =
        new SystemRuntime.Options(
            config.clusterId(),
            self.id(),
            bindHost,
            self.peerPort(),
            dataDirectory,
            loopCount,
            meters,
            config.settings(),
            security.certificate());
    MemoryPlan memory =
        JvmMemory.planProcess(config.settings(), StorageSettings.sumNativeBytes(config.settings()));
    SystemRuntime runtime = SystemRuntime.start(options, memory, _ -> haltProcess());
    runtime.setEmulatedRoundTripsMs(
        config
            .settings()
            .get(TopologySettings.EMULATED_ROUND_TRIPS)
            .computePeerRoundTripsMs(self, config.nodes()));
    NodeLeases leases =
        new NodeLeases(runtime, LocalLeaseHolder.describeHolder(dataDirectory), System::nanoTime);
    MachineLoad load = MachineLoadSampler.start(options.isLoopback(), runtime);
    CompletableFuture<?> prefetch = prefetchFiles(dataDirectory.resolve(SharedLog.DIRECTORY));
    new DataDirectory(dataDirectory, config, self).activateBootstrapRequest(runtime.disk());
    syncExistingData(dataDirectory);
    ClusterIdentityFile clusterIdentityFile =
        new ClusterIdentityFile(runtime.disk(), config, Node.SHARED_SETTINGS, self.id());
    boolean isSupersededLegacy = SharedLog.isSupersededLegacyLog(runtime);
    // The engine writes to the temporary directory, which may be on the data volume.
    RocksStorageEngine engine =
        NoSpaceRetry.runStep(
            () -> {
              if (isSupersededLegacy) {
                clusterIdentityFile.recordSupersededLegacy();
              }
              clusterIdentityFile.prepareStart();
              return RocksStorageEngine.open(
                  RestoreCommand.getCheckpointDirectory(dataDirectory), config.settings());
            });
    // A read that overlapped a direct write could leave the old bytes in the page cache.
    prefetch.join();

    Node node =
        Node.start(
            runtime,
            engine,
            createDatabases(security.databaseUrls(), config, memory, leases),
            security.archiveStores(),
            config,
            load,
            security.credentials() == null
                ? List.of()
                : security.credentials().pollFiles(Instant.now()));
    if (tracer != null) {
      node.setTracer(tracer);
    }
    leases.startRenewal(node);
    AuditFiles.openFiles(dataDirectory);
    ApiServer server =
        ApiServer.start(
            new ServerOptions(
                node::getServedHistory,
                bindHost,
                self.grpcPort(),
                self.httpPort(),
                security.authenticator(),
                security.certificate()),
            node.transactions(),
            node.cluster(),
            node.budgets(),
            meters);
    if (security.credentials() != null) {
      security.credentials().watchFiles(meters, node::setCredentialWarnings);
    }
    LOG.info("node {} started with {} event loops in {}", self.name(), loopCount, dataDirectory);
    return new NodeProcess(
        runtime,
        engine,
        node,
        server,
        new ClusterMetrics(meters, node, self.name(), dataDirectory),
        security.credentials(),
        tracer);
  }

  private static void haltProcess() {
    try {
      QueuedOutput.STANDARD_ERROR.awaitWritten();
    } finally {
      Runtime.getRuntime().halt(SystemRuntime.HALT_EXIT_STATUS);
    }
  }

  static ExternalDatabases createDatabases(
      DatabaseUrls urls, ClusterConfig config, MemoryPlan memory, NodeLeases leases) {
    return new ExternalDatabases(
        urls.rowStores().stream()
            .<RowDatabase>map(
                url -> new PostgresDatabase(url, config.clusterId()).registerLease(leases))
            .toList(),
        urls.documentStores().isEmpty()
            ? null
            : foundingId ->
                new MongoStore(
                        urls.documentStores(),
                        new MongoStore.Owner(
                            config.clusterId(), foundingId, config.createFoundingMap()),
                        memory)
                    .registerLeases(leases));
  }

  /**
   * Files that an operator has just copied may exist only in the page cache, and a power loss would
   * drop them after the node has acknowledged writes that depend on them. All data lies in
   * subdirectories. The lock file beside them is not opened, because closing it releases its lock.
   */
  private static void syncExistingData(Path dataDirectory) throws IOException {
    for (Path entry : Directories.list(dataDirectory)) {
      if (Files.isDirectory(entry)) {
        Directories.syncRecursively(entry);
      }
    }
    Directories.sync(dataDirectory);
  }

  /** Loads files into the page cache on all cores, since recovery reads them on only one. */
  private static CompletableFuture<?> prefetchFiles(Path directory) throws IOException {
    List<Path> files = Files.isDirectory(directory) ? Directories.list(directory) : List.of();
    return CompletableFuture.runAsync(
        () -> files.parallelStream().forEach(NodeProcess::prefetchFile));
  }

  private static void prefetchFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] buffer = new byte[PREFETCH_BUFFER_BYTES];
      while (input.read(buffer) >= 0) {}
    } catch (IOException e) {
      LOG.debug("cannot prefetch {}, which recovery will report", file, e);
    }
  }

  @Override
  public void close() {
    handOverLeadership();
    server.drainCalls(DRAIN_TIMEOUT);
    server.close();
    clusterMetrics.close();
    if (credentials != null) {
      credentials.close();
    }
    runtime.close();
    node.close();
    engine.close();
    if (tracer != null) {
      tracer.close();
    }
    LOG.info("node stopped");
    QueuedOutput.STANDARD_ERROR.awaitWritten();
  }

  private void handOverLeadership() {
    node.handOverLeadership()
        .orTimeout(HANDOVER_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .handleAsync(
            (_, failure) -> failure != null,
            CompletableFuture.delayedExecutor(REROUTE_DELAY_MS, TimeUnit.MILLISECONDS))
        .thenAccept(
            timedOut -> {
              if (timedOut) {
                LOG.warn(
                    "stopping with leaderships that no other node took within {} ms",
                    HANDOVER_TIMEOUT_MS);
              }
            })
        .join();
  }
}
