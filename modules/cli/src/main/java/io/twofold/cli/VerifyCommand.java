package io.twofold.cli;

import static java.util.Objects.requireNonNullElse;

import io.twofold.archive.ArchiveSettings;
import io.twofold.checker.workload.WorkloadOptions;
import io.twofold.cli.verify.ArchiveCheck;
import io.twofold.cli.verify.DryRunCheck;
import io.twofold.cli.verify.Fault;
import io.twofold.cli.verify.FaultInjector;
import io.twofold.cli.verify.RollingUpgrade;
import io.twofold.cli.verify.Verification;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.LocalDatabases;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.LocalCluster;
import io.twofold.localcluster.LocalLayout;
import io.twofold.localcluster.MachineSize;
import io.twofold.localcluster.TemporaryCluster;
import io.twofold.localcluster.TemporaryDatabases;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold verify}. */
@Command(
    name = "verify",
    description = "Run load under faults on a temporary cluster, and check what its clients saw.")
@SuppressWarnings("NullAway.Init")
final class VerifyCommand implements Callable<Integer> {
  /**
   * Clients that vanish hold their locks for a lease, so more keys let more transactions finish.
   */
  private static final WorkloadOptions WORKLOAD = new WorkloadOptions(64, 2, 128, 64, 1_000);

  @Option(names = "--duration", paramLabel = "S", description = "Seconds of faults. Default: 60.")
  private int durationSeconds = 60;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
  private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--rate",
      paramLabel = "R",
      description =
          "Check-ins per second beside the checked history. Default: sized to the machine.")
  private int rate = MachineSize.detect().getDemoRate() / 2;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all that apply.")
  private @Nullable List<Fault> faults;

  @Option(
      names = "--databases",
      description =
          "Run on a temporary PostgreSQL server and MongoDB replica set, which suffer faults too."
              + " Those of --row-store and --document-store never do.")
  private boolean startsDatabases;

  @Option(
      names = "--restores",
      paramLabel = "N",
      description =
          "Archive the cluster, and check N restores: of a random time, of the latest point, and of further random times. Default: 1, or 0 with external databases.")
  private @Nullable Integer restoreCount;

  @Option(
      names = "--previous-release",
      paramLabel = "DIR",
      description =
          "Start with the unpacked release in DIR, then upgrade, roll back, upgrade and finalize under the faults.")
  private @Nullable Path previousRelease;

  @Option(names = "--keep-logs", description = "Keep the nodes' logs even if nothing is found.")
  private boolean keepsLogs;

  @Mixin private OutputOption output;
  @Mixin private LayoutOptions layoutOptions;

  @Override
  public Integer call() throws IOException {
    layoutOptions.setDefaultSetting(ArchiveSettings.BASE_INTERVAL, "15s");
    LocalLayout layout = layoutOptions.createLayout(Ports::findRandomFreeRange);
    if (durationSeconds < 1 || rate < 1 || layout.replicas() < 3) {
      throw new CommandException(
          "verify needs a positive --duration and --rate, and 3 or 5 replicas");
    }
    if (layout.replicas() < 5 && listFaults(layout).stream().anyMatch(Fault::needsFiveReplicas)) {
      throw new CommandException(
          "the faults of two nodes and CHANGE_REPLICA_COUNT need --replicas 5");
    }
    System.err.println("seed " + seed);
    DatabaseUrls urls = layoutOptions.getDatabases().getUrls();
    if (!startsDatabases) {
      if (listFaults(layout).stream().anyMatch(Fault::hitsDatabase)) {
        throw new CommandException("the faults of a database need --databases");
      }
      return runChecks(layout, urls, null);
    }
    if (!urls.isEmpty()) {
      throw new CommandException("give either --databases, or --row-store and --document-store");
    }
    try (TemporaryDatabases databases = TemporaryDatabases.start(layout.basePort())) {
      return runChecks(
          layoutOptions.createLayout(layout::basePort, databases.getUrls()),
          databases.getUrls(),
          databases.getDatabases());
    }
  }

  private List<Fault> listFaults(LocalLayout layout) {
    return faults != null
        ? faults
        : Stream.of(Fault.values())
            .filter(kind -> startsDatabases || !kind.hitsDatabase())
            .filter(kind -> layout.replicas() == 5 || !kind.needsFiveReplicas())
            .toList();
  }

  private int runChecks(LocalLayout layout, DatabaseUrls urls, @Nullable LocalDatabases databases)
      throws IOException {
    int checkedRestoreCount = requireNonNullElse(restoreCount, urls.isEmpty() ? 1 : 0);
    try (TemporaryCluster temporary =
            TemporaryCluster.start(
                layout.createTemporaryConfig(), urls, Installation.select(previousRelease));
        ArchiveCheck archive = checkedRestoreCount < 1 ? null : startArchive(temporary)) {
      temporary.setKeepsLogs(true);
      LocalCluster cluster = temporary.getCluster();
      FaultInjector injector =
          new FaultInjector(
              cluster, databases, temporary.getDirectory().resolve("image"), seed, System.err);
      Runnable injectFaults = planFaults(injector, listFaults(layout));
      DryRunCheck dryRuns = new DryRunCheck(cluster, seed);
      Verification.Report report =
          new Verification(
                  cluster,
                  seed,
                  rate,
                  WORKLOAD.withExternalDocuments(!urls.documentStores().isEmpty()),
                  System.err)
              .run(
                  databases == null || previousRelease != null
                      ? injectFaults
                      : () ->
                          dryRuns.runDuring(
                              databases.postgres(), injector.getAttachmentPermit(), injectFaults),
                  injector.getAttachmentPermit());
      Map<String, Object> fields = summarize(report, injector.getFaultCounts());
      List<String> violations = new ArrayList<>(report.violations());
      violations.addAll(dryRuns.getReport().violations());
      fields.put("violations", violations.size());
      fields.put("dry_run_commits", dryRuns.getReport().commitCount());
      fields.put("dry_run_rejections", dryRuns.getReport().rejectionCount());
      if (archive != null && violations.isEmpty()) {
        ArchiveCheck.Report restores = archive.checkRestores(checkedRestoreCount);
        violations.addAll(restores.violations());
        fields.put("violations", violations.size());
        fields.put("archive_points", restores.pointCount());
        fields.put("restores", checkedRestoreCount);
        fields.put("max_restore_lag_ms", restores.maxLagMs());
      }
      violations.stream().limit(50).forEach(System.err::println);
      output.print(fields);
      temporary.setKeepsLogs(keepsLogs || !violations.isEmpty());
      return violations.isEmpty() ? 0 : 1;
    }
  }

  private Runnable planFaults(FaultInjector injector, List<Fault> kinds) {
    Duration duration = Duration.ofSeconds(durationSeconds);
    if (previousRelease == null) {
      return () -> injector.injectRandomFaults(kinds, duration);
    }
    RollingUpgrade upgrade =
        new RollingUpgrade(injector, Installation.select(previousRelease), seed, System.err);
    return () -> upgrade.runPhases(kinds, duration);
  }

  private ArchiveCheck startArchive(TemporaryCluster temporary) {
    return new ArchiveCheck(
        temporary.getCluster(), temporary.getDirectory().resolve("data"), seed, System.err);
  }

  private Map<String, Object> summarize(
      Verification.Report report, Map<Fault, Integer> faultCounts) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("transactions", report.historyCount() + report.checkInCount());
    fields.put("faults", faultCounts.values().stream().mapToInt(Integer::intValue).sum());
    fields.put("violations", report.violations().size());
    fields.put("seed", seed);
    fields.put("history_transactions", report.historyCount());
    fields.put("history_commits", report.historyCommitCount());
    fields.put("audited_check_ins", report.checkInCount());
    fields.put("detachments", report.detachmentCount());
    fields.put("expired_records", report.expiredCount());
    fields.put("faults_by_kind", faultCounts);
    fields.put("replies", report.replyCounts());
    return fields;
  }
}
