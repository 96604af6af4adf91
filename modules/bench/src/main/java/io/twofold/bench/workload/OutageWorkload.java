package io.twofold.bench.workload;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.BenchmarkOptions.Fault;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.NodeProcesses;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Outcome;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.workload.ResendingService.PendingTransaction;
import io.twofold.model.Reply;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Check-ins that are resent until they commit, while all nodes are paused or killed for 10 s. */
public final class OutageWorkload implements Workload {
  private static final int BEGIN_SECOND = 2;
  private static final int END_SECOND = BEGIN_SECOND + 10;
  private static final int MIN_DURATION_SECONDS = END_SECOND + 3;
  private static final int RESOLVED_ID_COUNT = 1_000;
  private static final int BUSY_VEHICLE_COUNT = 500;
  private static final double BUSY_VEHICLE_RATE = 0.03;

  /** Exceeds the heap that a check-in takes while its caller waits. */
  private static final int HEAP_BYTES_PER_CHECK_IN = 2_048;

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    NodeProcesses nodes = run.getTarget().processes();
    Fault fault = run.getOptions().fault();
    if (nodes == null
        || (fault != Fault.PAUSE && fault != Fault.KILL)
        || run.getOptions().durationSeconds() < MIN_DURATION_SECONDS) {
      throw new IllegalArgumentException(
          "outage needs a local cluster, --fault pause or kill, and a --duration of %d or more"
              .formatted(MIN_DURATION_SECONDS));
    }
    return nodes.callWithNewClient(resolver -> new Outage(run, nodes, resolver).measure(rate));
  }

  private static final class Outage implements LoadGenerator.Observer {
    private final BenchmarkRun run;
    private final NodeProcesses nodes;
    private final TransactionService resolver;
    private final ResendingService callers;
    private final boolean isPause;
    private List<PendingTransaction> unacknowledged = List.of();
    private CompletableFuture<List<Reply>> resolutions = new CompletableFuture<>();
    private volatile @Nullable OutageRecovery recovery;
    private volatile long resolveNanos;

    Outage(BenchmarkRun run, NodeProcesses nodes, TransactionService resolver) {
      this.run = run;
      this.nodes = nodes;
      this.resolver = resolver;
      callers = new ResendingService(run.getTarget().transactions());
      isPause = run.getOptions().fault() == Fault.PAUSE;
    }

    Map<String, Object> measure(double rate) {
      Map<String, Object> report;
      try {
        report = run.runPhase(run.createPhase(rate, createTraffic()), this).summarize();
      } finally {
        endFault();
      }
      auditResolutions();
      report.put("fault", run.getOptions().fault().name().toLowerCase(Locale.ROOT));
      report.put("fault_seconds", END_SECOND - BEGIN_SECOND);
      Double recoverySeconds = requireNonNull(recovery).computeRecoverySeconds();
      report.put("recovered", recoverySeconds != null);
      report.put(
          "recovery_seconds",
          recoverySeconds != null
              ? recoverySeconds
              : Double.valueOf(run.getOptions().durationSeconds() - END_SECOND));
      report.put("late_percent_by_100_ms", requireNonNull(recovery).listLatePercents());
      report.put("resolved_ids", unacknowledged.size());
      report.put("resolve_seconds", Figures.round(resolveNanos / 1e9));
      report.put("backlog_seconds", requireNonNull(recovery).getBacklogSeconds());
      return report;
    }

    private List<Traffic> createTraffic() {
      FleetTransactions checkIns = new FleetTransactions(run.getFleet(), run.getLedger(), callers);
      FleetTransactions others = run.getTransactions();
      int busyCount = Math.min(BUSY_VEHICLE_COUNT, run.getFleet().getVehicleCount());
      return List.of(
          new Traffic(1, checkIns::sendCheckIn),
          new Traffic(
              BUSY_VEHICLE_RATE,
              (arrival, random) -> others.sendComparingRead(arrival, random.nextInt(busyCount))),
          new Traffic(
              BUSY_VEHICLE_RATE,
              (arrival, random) -> others.sendCorrection(arrival, random.nextInt(busyCount))));
    }

    @Override
    public long getMaxInFlightCount() {
      return Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CHECK_IN;
    }

    @Override
    public void onSecond(int second, Measurement measurement) {
      if (second == BEGIN_SECOND) {
        run.getProgress().println(">>> outage begins: " + run.getOptions().fault());
        run.listNodeNames().parallelStream().forEach(isPause ? nodes::pause : nodes::kill);
      } else if (second == END_SECOND - 1) {
        unacknowledged = callers.listOldestPending(RESOLVED_ID_COUNT);
      } else if (second == END_SECOND) {
        run.getProgress().println(">>> outage ends");
        long endNanos = System.nanoTime();
        recovery = new OutageRecovery(endNanos, run.getOptions().durationSeconds() - END_SECOND);
        resolutions =
            CompletableFuture.supplyAsync(
                () -> resolveUnacknowledged(endNanos), Thread.ofPlatform().daemon()::start);
        endFault();
      }
    }

    @Override
    public void onCheckIn(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
      OutageRecovery current = recovery;
      if (current != null) {
        current.recordCheckIn(scheduledNanos, latencyNanos, outcome);
      }
    }

    private void endFault() {
      run.listNodeNames().forEach(isPause ? nodes::resume : nodes::start);
    }

    private List<Reply> resolveUnacknowledged(long endNanos) {
      List<String> ids = unacknowledged.stream().map(PendingTransaction::id).toList();
      run.getLedger().expectResolutions(ids);
      List<Reply> replies = BulkRunner.resolveAll(resolver, ids);
      resolveNanos = System.nanoTime() - endNanos;
      return replies;
    }

    /** The audit of the fleet then compares the callers' outcomes with the data. */
    private void auditResolutions() {
      List<Reply> replies = resolutions.join();
      for (int index = 0; index < replies.size(); index++) {
        PendingTransaction transaction = unacknowledged.get(index);
        Reply outcome = transaction.outcome().join();
        if (outcome.status() != replies.get(index).status()) {
          run.getLedger()
              .addViolation(
                  "%s was resolved as %s, and its caller got %s"
                      .formatted(transaction.id(), replies.get(index).status(), outcome.status()));
        }
      }
    }
  }
}
