package io.twofold.cli.verify;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Traffic;
import io.twofold.checker.History;
import io.twofold.checker.HistoryChecker;
import io.twofold.checker.workload.DetachmentWorkload;
import io.twofold.checker.workload.ExpiryWorkload;
import io.twofold.checker.workload.ImportObserver;
import io.twofold.checker.workload.Scheduler;
import io.twofold.checker.workload.Workload;
import io.twofold.checker.workload.WorkloadOptions;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.document.participant.DocumentSettings;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Settings;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.metadata.ColdSettings;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * One check of a new cluster. Two loads run for as long as the faults do: the history checker's mix
 * of contended transactions, and check-ins, a fifth of them sent twice, which are audited. An
 * {@link ExpiryWorkload} runs on each store. With external databases, a {@link DetachmentWorkload}
 * runs too.
 *
 * @param rate check-ins per second
 */
public record Verification(
    LocalCluster cluster,
    long seed,
    int rate,
    WorkloadOptions workloadOptions,
    PrintStream progress) {
  private static final int MAX_INDEX_LIFETIME_MS = 15_000;
  private static final int VEHICLES_PER_RATE = 10;
  private static final double DUPLICATE_RATE = 0.2;
  private static final long FINISH_TIMEOUT_SECONDS = 120;

  /**
   * The foreign write log.
   *
   * @param violations descriptions; of the audit's, only the first few
   */
  public record Report(
      long historyCount,
      long historyCommitCount,
      long checkInCount,
      int detachmentCount,
      int expiredCount,
      Map<String, Long> replyCounts,
      List<String> violations) {}

  /** Runs both loads while {@code injectFaults} runs, which must leave every node started. */
  public Report run(Runnable injectFaults) {
    return run(injectFaults, new Semaphore(1));
  }

  /** Nothing is detached or attached while {@code injectFaults} holds {@code attachmentPermit}. */
  public Report run(Runnable injectFaults, Semaphore attachmentPermit) {
    try (TwofoldClient client = cluster.connect();
        TwofoldClient historyClient =
            TwofoldClient.builder(cluster.listGrpcAddresses()).resend(false).connect()) {
      ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
      try {
        Workload.SCHEMA.forEach(change -> client.await(client.changeSchema(change)));
        Workload workload =
            new Workload(historyClient, Scheduler.of(executor), seed, workloadOptions);

        DetachmentWorkload detachments =
            new DetachmentWorkload(
                historyClient,
                call -> call.apply(historyClient),
                Scheduler.of(executor),
                seed,
                attachmentPermit);
        List<ExpiryWorkload> expiry =
            ExpiryWorkload.STORES.stream()
                .map(
                    store ->
                        new ExpiryWorkload(
                            store,
                            historyClient,
                            call -> call.apply(historyClient),
                            Scheduler.of(executor),
                            store.isTable() ? seed : ~seed,
                            ExpiryWorkload.ClockErrors.NONE))
                .toList();
        return runLoads(client, workload, detachments, expiry, injectFaults);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private Report runLoads(
      TwofoldClient client,
      Workload workload,
      DetachmentWorkload detachments,
      List<ExpiryWorkload> expiry,
      Runnable injectFaults) {
    BenchmarkRun checkIns =
        new BenchmarkRun(
            BenchmarkOptions.of("checkin", rate, 1, 0, rate * VEHICLES_PER_RATE, seed),
            new BenchmarkTarget(client, client, () -> 0, cluster),
            Fleet.DepotLayout.EVEN,
            progress);
    checkIns.loadFleet();
    if (seed % 2 != 0) {
      workload.followFeed(client.getFeed().enable(), client::getCatalog);
    }
    if (seed % 4 != 0) {
      ImportObserver.SCHEMA.forEach(change -> client.await(client.changeSchema(change)));
      var _ = workload.startImports(client::runImportStep, OutcomeImport.encodeSyntheticCommit());
    }
    // The replica of the feed must see these creations.
    DetachmentWorkload.SCHEMA.forEach(change -> client.await(client.changeSchema(change)));
    ExpiryWorkload.SCHEMA.forEach(change -> client.await(client.changeSchema(change)));
    startTiering(client);
    workload.start();
    workload.startIndexChanges(
        change -> {
          var _ =
              client.changeSchema(change).orTimeout(MAX_INDEX_LIFETIME_MS, TimeUnit.MILLISECONDS);
        },
        MAX_INDEX_LIFETIME_MS);
    workload.startConstraints(client::changeSchema);
    workload.startDocumentIndexes(
        change ->
            client.changeSchema(change).orTimeout(MAX_INDEX_LIFETIME_MS, TimeUnit.MILLISECONDS),
        MAX_INDEX_LIFETIME_MS);
    expiry.forEach(ExpiryWorkload::start);
    Settings settings = cluster.getConfig().settings();
    detachments.start(
        settings.get(TopologySettings.ROW_STORE_SERVERS),
        settings.get(TopologySettings.DOCUMENT_STORE_SERVERS));
    FleetTransactions transactions = checkIns.getTransactions();
    List<Traffic> traffic =
        List.of(
            new Traffic(1 - DUPLICATE_RATE, transactions::sendCheckIn),
            new Traffic(DUPLICATE_RATE, transactions::sendDuplicatedCheckIn),
            new Traffic(DUPLICATE_RATE, transactions::sendComparingRead));
    checkIns.runLoadDuring(
        rate,
        traffic,
        () -> {
          injectFaults.run();
          cluster.awaitReady();
        });

    progress.println("checking the history...");
    CompletableFuture<DetachmentWorkload.Report> detachmentEnd = detachments.finish();
    List<CompletableFuture<ExpiryWorkload.Report>> expiryEnds =
        expiry.stream().map(Verification::finishExpiry).toList();
    History history =
        workload
            .finishWithin(FINISH_TIMEOUT_SECONDS)
            .exceptionally(
                failure -> {
                  throw new CommandException(
                      "the healed cluster did not finish the open transactions: " + failure,
                      failure);
                })
            .join();
    DetachmentWorkload.Report detachmentReport =
        detachmentEnd
            .orTimeout(FINISH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .exceptionally(
                failure ->
                    new DetachmentWorkload.Report(
                        0, 0, List.of("a detachment or attachment did not finish: " + failure)))
            .join();
    long checkInCount = checkIns.auditFleet();
    List<String> violations = new ArrayList<>(checkIns.getLedger().getViolations());
    HistoryChecker.check(history).forEach(violation -> violations.add(violation.toString()));
    violations.addAll(detachmentReport.violations());
    expiryEnds.forEach(end -> violations.addAll(end.join().violations()));
    return new Report(
        history.transactions().size(),
        history.countCommitted(),
        checkInCount,
        detachmentReport.detachmentCount(),
        expiryEnds.stream().mapToInt(end -> end.join().deletionCount()).sum(),
        workload.getReplyCounts(),
        violations);
  }

  /** With short periods, the loads meet moves, recalls, rewrites and deletions of segments. */
  private void startTiering(TwofoldClient client) {
    Settings settings = cluster.getConfig().settings();
    if (settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0
        || settings.get(DocumentSettings.PLACEMENT) != DocumentSettings.ParticipantHost.STORE
        || !Feature.COLD_TIER.isEnabledAt(client.await(client.getStatus()).clusterVersion())) {
      return;
    }
    for (String key : List.of(ColdSettings.REWRITE_INTERVAL_KEY, ColdSettings.DELETION_DELAY_KEY)) {
      client.await(client.changeCluster(new ClusterChange.SetSetting(key, "14s")));
    }
    Path location = cluster.getConfigFile().toAbsolutePath().resolveSibling("cold");
    client.await(client.getColdTier().startColdTier(location.toString()));
    for (String collection : client.await(client.getCatalog()).collections().keySet()) {
      client.await(client.getColdTier().setTiering(collection, "0s", null));
    }
  }

  private static CompletableFuture<ExpiryWorkload.Report> finishExpiry(ExpiryWorkload workload) {
    return workload
        .finish()
        .orTimeout(FINISH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            failure ->
                new ExpiryWorkload.Report(
                    0, List.of("the expiry workload did not finish: " + failure)));
  }
}
