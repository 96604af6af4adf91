package io.twofold.cli.verify;

import io.twofold.checker.workload.DryRunWorkload;
import io.twofold.checker.workload.Scheduler;
import io.twofold.client.TwofoldClient;
import io.twofold.databases.PostgresServer;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.SchemaChange;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Runs a {@link DryRunWorkload} during the faults of a {@link Verification}. */
public final class DryRunCheck {
  private static final long FINISH_TIMEOUT_SECONDS = 120;

  private final LocalCluster cluster;
  private final long seed;
  private DryRunWorkload.Report report = new DryRunWorkload.Report(0, 0, List.of());

  public DryRunCheck(LocalCluster cluster, long seed) {
    this.cluster = cluster;
    this.seed = seed;
  }

  /** Creates and attaches the table, and writes it for as long as {@code injectFaults} runs. */
  public void runDuring(
      PostgresServer postgres, Semaphore attachmentPermit, Runnable injectFaults) {
    postgres.runSql(DryRunWorkload.DDL);
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    try (TwofoldClient client = cluster.connect();
        TwofoldClient workloadClient =
            TwofoldClient.builder(cluster.listGrpcAddresses()).resend(false).connect()) {
      attachmentPermit.acquireUninterruptibly();
      client.await(
          client.changeSchema(
              new SchemaChange.AlterAndAttachTables(List.of(DryRunWorkload.TABLE))));
      attachmentPermit.release();
      DryRunWorkload workload = new DryRunWorkload(workloadClient, Scheduler.of(executor), seed);
      injectFaults.run();
      report =
          workload
              .finish()
              .completeOnTimeout(
                  new DryRunWorkload.Report(
                      0, 0, List.of("the table of the dry runs cannot be read")),
                  FINISH_TIMEOUT_SECONDS,
                  TimeUnit.SECONDS)
              .join();
    } finally {
      executor.shutdownNow();
    }
  }

  public DryRunWorkload.Report getReport() {
    return report;
  }
}
