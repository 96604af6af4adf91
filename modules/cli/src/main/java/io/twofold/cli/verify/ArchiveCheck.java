package io.twofold.cli.verify;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.format.Archive;
import io.twofold.archive.format.RestorePoint;
import io.twofold.checker.restore.Redelivery;
import io.twofold.checker.restore.TransferWorkload;
import io.twofold.checker.workload.Scheduler;
import io.twofold.cli.archive.ArchiveRestore;
import io.twofold.client.TwofoldClient;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.Role;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Archives a cluster during a {@link Verification}, destroys it, and checks that each restore is a
 * prefix of the history, to which a redelivery applies every event once.
 */
public final class ArchiveCheck implements AutoCloseable {
  private static final int MAX_THINK_TIME_MS = 200;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * The findings.
   *
   * @param maxLagMs the longest time from a restored point to the time that was asked for
   */
  public record Report(long pointCount, long maxLagMs, List<String> violations) {}

  private final LocalCluster cluster;
  private final Path directory;
  private final StoreUrl.Directory url;
  private final SplittableRandom random;
  private final PrintStream progress;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final TwofoldClient client;
  private final TransferWorkload workload;
  private final List<String> violations = new ArrayList<>();

  /**
   * Starts the archive and its workload. The archive and the restores go into {@code directory}.
   */
  public ArchiveCheck(LocalCluster cluster, Path directory, long seed, PrintStream progress) {
    this.cluster = cluster;
    this.directory = directory;
    this.progress = progress;
    url = new StoreUrl.Directory(directory.toAbsolutePath().resolve("archive"));
    random = new SplittableRandom(seed);
    client = cluster.connect();
    TransferWorkload.SCHEMA.forEach(change -> client.await(client.changeSchema(change)));
    client.await(client.getArchive().startArchive(url.toString(), null, null));
    workload = new TransferWorkload(client, Scheduler.of(executor), seed, MAX_THINK_TIME_MS);
    client.await(workload.start());
  }

  /**
   * Kills the healed cluster. Restores random times and, as the second restore, the latest point.
   */
  public Report checkRestores(int restoreCount) throws IOException {
    awaitResult(workload.finish());
    Instant endTime = Instant.now();
    if (!Waiting.waitUntil(
        TIMEOUT, () -> requireNonNullElse(fetchStatus().latestTime(), endTime).isAfter(endTime))) {
      return new Report(
          0, 0, List.of("the archive of the healed cluster did not catch up: " + fetchStatus()));
    }
    Instant earliestTime = requireNonNull(fetchStatus().earliestTime());
    progress.println("verifying the archive...");
    ArchiveVerification verification = client.await(client.getArchive().verifyArchive(true));
    violations.addAll(verification.problems());
    client.close();
    cluster.killAll();
    long maxLagMs = 0;
    for (int index = 0; index < restoreCount; index++) {
      long spanMs = Math.max(1, Duration.between(earliestTime, endTime).toMillis());
      Instant time = index == 1 ? null : earliestTime.plusMillis(random.nextLong(spanMs));
      RestorePoint point = checkRestore(time);
      maxLagMs = Math.max(maxLagMs, time == null ? 0 : time.toEpochMilli() - point.timeMs());
    }
    return new Report(verification.pointCount(), maxLagMs, violations);
  }

  @Override
  public void close() {
    client.close();
    executor.shutdownNow();
  }

  private RestorePoint checkRestore(@Nullable Instant time) throws IOException {
    ArchiveRestore restore =
        new ArchiveRestore(Archive.open(new DirectoryObjectStore(url.path()), url), time);
    RestorePoint point = restore.getPoint();
    ClusterConfig config = createSingleNodeConfig(point);
    Path restoredDirectory = directory.resolve("restored");
    restore.restoreLocalCluster(config, restoredDirectory);
    LocalCluster restored = LocalCluster.open(restoredDirectory).bindToThisProcess();
    try {
      restored.startAll();
      try (TwofoldClient restoredClient = restored.connect()) {
        Redelivery.Report report =
            awaitResult(Redelivery.checkCluster(workload, restoredClient, Scheduler.of(executor)));
        Stream.of(
                report.violations(), workload.findTimeViolations(report.restored(), point.timeMs()))
            .flatMap(List::stream)
            .forEach(
                violation ->
                    violations.add("in the restore of " + point.getTime() + ", " + violation));
      }
    } finally {
      restored.killAll();
      SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
      Directories.deleteRecursively(restoredDirectory);
    }
    return point;
  }

  /** The node has every role, and the ports of the destroyed cluster's first node. */
  private ClusterConfig createSingleNodeConfig(RestorePoint point) {
    NodeConfig first = cluster.getConfig().nodes().getFirst();
    NodeConfig node =
        new NodeConfig(
            0,
            "restored",
            List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT),
            first.zone(),
            first.host(),
            first.peerPort(),
            first.grpcPort(),
            first.httpPort());
    return new ClusterConfig(
        UUID.randomUUID().toString(),
        point.foundingCounts(),
        1,
        List.of(node),
        cluster.getConfig().settings());
  }

  private ArchiveStatus fetchStatus() {
    return client.await(client.getArchive().getArchiveStatus());
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return client.await(future.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }
}
