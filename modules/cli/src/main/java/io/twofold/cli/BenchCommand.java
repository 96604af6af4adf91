package io.twofold.cli;

import io.twofold.archive.ArchiveSettings;
import io.twofold.archive.ClusterArchive;
import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.Reports;
import io.twofold.bench.driver.Benchmark;
import io.twofold.bench.driver.Workloads;
import io.twofold.bench.maintenance.MaintenanceWorkload;
import io.twofold.bench.workload.SoakWorkload;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.TemporaryCluster;
import io.twofold.runtime.process.Ports;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold bench}. */
@Command(
    name = "bench",
    description = "Measure a workload and audit its result, by default on a temporary cluster.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
final class BenchCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "WORKLOAD",
      completionCandidates = WorkloadNames.class,
      description = "One of ${COMPLETION-CANDIDATES}.")
  private String workload;

  @Mixin private ClusterOption clusterOption;

  @Option(names = "--rate", paramLabel = "R", description = "Check-ins per second.")
  private double rate = 1000;

  @Option(names = "--duration", paramLabel = "S", description = "Measured seconds.")
  private int durationSeconds = 60;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description =
          "Unmeasured seconds before them. Default: 15, and 1 more for each 8,000/s, up to 45.")
  private @Nullable Integer warmUpSeconds;

  @Option(names = "--vehicles", paramLabel = "N", description = "The size of the fleet.")
  private int vehicleCount = 2_000_000;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
  private @Nullable Long seed;

  @Option(
      names = "--find-max",
      description = "Search from R for the highest rate that meets the limits, S seconds a step.")
  private boolean findsMax;

  @Option(names = "--max-p99-ms", paramLabel = "MS", description = "The limit on latency.")
  private double maxP99Ms = 50;

  @Option(names = "--untimed-ids", description = "Use ids without a time, which never expire.")
  private boolean hasUntimedIds;

  @Option(
      names = "--run-name",
      paramLabel = "NAME",
      description = "The suffix of the run's tables. Default: derived from the start time.")
  private @Nullable String runName;

  @Option(
      names = "--generator-count",
      paramLabel = "N",
      description = "The number of generators that share the rate and the vehicles.")
  private int generatorCount = 1;

  @Option(names = "--generator-index", paramLabel = "I", description = "This one's index, from 0.")
  private int generatorIndex;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "When the warm-up begins; the same for all generators.")
  private @Nullable Long startAtSeconds;

  @Option(
      names = "--fault",
      description = "For failover: ${COMPLETION-CANDIDATES}. For outage: pause or kill.")
  private BenchmarkOptions.Fault fault = BenchmarkOptions.Fault.PAUSE;

  @Option(
      names = {"--fault-node", "--fault-zone"},
      paramLabel = "NAME",
      description =
          "For failover and slow-machines: a node, or a zone for all its nodes. Default: the first coordinator node.")
  private @Nullable String faultNode;

  @Option(
      names = {"--features", "--events"},
      paramLabel = "REGEX",
      description = "For interfaces and maintenance: only those whose name contains a match.")
  private Pattern featurePattern = Pattern.compile("");

  @Option(
      names = "--previous-release",
      paramLabel = "DIR",
      description =
          "Start with the unpacked release in DIR. maintenance then upgrades, rolls a third of the nodes back, upgrades them again and finalizes.")
  private @Nullable Path previousRelease;

  @Mixin private SlowdownOptions slowdown;
  @Mixin private OutputOption output;
  @Mixin private LayoutOptions layout;
  @Mixin private SitesOption sites;

  static final class WorkloadNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Workloads.listNames().iterator();
    }
  }

  @Override
  public Integer call() {
    BenchmarkOptions options = createOptions();
    Map<String, Object> report;
    if (clusterOption.isGiven()) {
      if (sites.isGiven() || previousRelease != null) {
        throw new IllegalArgumentException(
            "--sites and --previous-release need a temporary cluster; omit --dir and --connect");
      }
      report = runOnExistingCluster(options);
    } else {
      report = runOnTemporaryCluster(options, layout, sites, Installation.select(previousRelease));
    }
    if (!output.isJson()) {
      report.remove(Reports.HISTOGRAM);
      report.remove(Reports.TIMELINE);
    }
    output.print(report);
    return Reports.hasPassedAudit(report) ? 0 : 1;
  }

  private BenchmarkOptions createOptions() {
    Instant startAt = startAtSeconds == null ? null : Instant.ofEpochSecond(startAtSeconds);
    return new BenchmarkOptions(
        Workloads.requireKnown(workload),
        rate,
        durationSeconds,
        warmUpSeconds != null ? warmUpSeconds : (int) Math.min(45, 15 + rate / 8_000),
        vehicleCount,
        seed != null ? seed : new SplittableRandom().nextInt(Integer.MAX_VALUE),
        findsMax,
        maxP99Ms,
        !hasUntimedIds,
        runName != null
            ? runName
            : BenchmarkOptions.createRunName(startAt != null ? startAt : Instant.now()),
        generatorIndex,
        generatorCount,
        startAt,
        fault,
        faultNode,
        featurePattern,
        slowdown.createSlowdown());
  }

  /** Runs a benchmark on a new cluster, which is deleted unless the run fails. */
  static Map<String, Object> runOnTemporaryCluster(
      BenchmarkOptions options,
      LayoutOptions layout,
      SitesOption sites,
      Installation installation) {
    sites.configureLayout(layout);
    boolean isSoak = options.workload().equals(SoakWorkload.NAME);
    int periodSeconds = SoakWorkload.getPeriodSeconds(options);
    String archivePeriod = 2 * periodSeconds + "s";
    if (isSoak) {
      layout.setDefaultSetting(CoordinatorSettings.OUTCOME_RETENTION, periodSeconds + "s");
      layout.setDefaultSetting(ArchiveSettings.BASE_INTERVAL, archivePeriod);
    }
    boolean isMaintenance = options.workload().equals(MaintenanceWorkload.NAME);
    if (isMaintenance) {
      layout.setDefaultReplicas(5);
      if (!layout.getDatabases().getUrls().equals(DatabaseUrls.NONE)) {
        throw new IllegalArgumentException(
            "maintenance needs the archive, and so the built-in stores");
      }
    }
    try (TemporaryCluster temporary =
            TemporaryCluster.start(
                layout.createLayout(Ports::findRandomFreeRange).createTemporaryConfig(),
                layout.getDatabases().getUrls(),
                installation);
        TwofoldClient client = temporary.getCluster().connect()) {
      temporary.setKeepsLogs(true);
      sites.moveLeaders(client);
      // Only this directory is deleted after a failed run too.
      Path archive = temporary.getDirectory().toAbsolutePath().resolve("data/archive");
      if ((isSoak || isMaintenance)
          && !ClusterArchive.hasExternalDatabases(temporary.getCluster().getConfig().settings())) {
        client.await(
            client
                .getArchive()
                .startArchive(archive.toString(), isSoak ? archivePeriod : null, null));
      }
      try (LocalOperator operator =
          new LocalOperator(temporary.getCluster(), client, archive, installation)) {
        Map<String, Object> report =
            new Benchmark(options, operator.createTarget(), System.err).execute();
        temporary.setKeepsLogs(!Reports.hasPassedAudit(report));
        return report;
      }
    }
  }

  private Map<String, Object> runOnExistingCluster(BenchmarkOptions options) {
    try (TwofoldClient client = clusterOption.connect();
        BenchmarkClients furtherClients = new BenchmarkClients(clusterOption::connect)) {
      BenchmarkTarget target =
          new BenchmarkTarget(
              client,
              client,
              () -> client.getStatistics().retriedRequests() + furtherClients.countResentRequests(),
              clusterOption.findLocalCluster().orElse(null),
              null,
              furtherClients::openClient);
      return new Benchmark(options, target, System.err).execute();
    }
  }
}
