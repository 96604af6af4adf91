package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.PhaseResult;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Phase;
import io.twofold.bench.load.Traffic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the run's rate as the highest sustainable one, and offers twice that, with duplicate sends
 * and a flood of one key. Then it drops to half the rate and times the return to normal latency.
 */
public final class OverloadWorkload implements Workload {
  private static final double DUPLICATE_RATE = 0.05;
  private static final double FLOOD_RATE = 0.02;
  private static final int RECOVERY_SECONDS = 12;

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    FleetTransactions transactions = run.getTransactions();
    List<Traffic> normal = createTraffic(run);
    List<Traffic> overload =
        List.of(
            new Traffic(1 - DUPLICATE_RATE, transactions::sendCheckIn),
            new Traffic(DUPLICATE_RATE, transactions::sendDuplicatedCheckIn),
            new Traffic(READ_RATE, transactions::sendComparingRead),
            new Traffic(FLOOD_RATE, (arrival, _) -> transactions.sendFloodCheckIn(arrival)));
    BenchmarkOptions options = run.getOptions();
    run.runPhase(new Phase(rate, options.warmUpSeconds(), 1, normal));

    // The recovery phase starts when the overload's arrivals end, while its backlog remains.
    CompletableFuture<Void> overloadEnded = new CompletableFuture<>();
    CompletableFuture<PhaseResult> recovery =
        overloadEnded.thenApplyAsync(
            _ -> run.runPhase(new Phase(rate / 2, 0, RECOVERY_SECONDS, normal)));
    PhaseResult result =
        run.runPhase(
            new Phase(2 * rate, 0, options.durationSeconds(), overload),
            (second, _) -> {
              if (second == options.durationSeconds()) {
                overloadEnded.complete(null);
              }
            });

    Map<String, Object> report = result.summarize();
    report.put("goodput_ratio", Figures.round(result.measurement().getCommittedPerSecond() / rate));
    report.put("recovery_seconds", countAbnormalSeconds(recovery.join(), options.maxP99Ms()));
    return report;
  }

  /** Returns the number of seconds up to the last one that had a failure or a high p99. */
  private static int countAbnormalSeconds(PhaseResult recovery, double maxP99Ms) {
    int count = 0;
    for (int second = 0; second < RECOVERY_SECONDS; second++) {
      LatencyStatistics checkIns = recovery.measurement().getCheckInsOfSecond(second);
      if (checkIns.getFailedCount() > 0 || checkIns.getPercentileMs(99) > maxP99Ms) {
        count = second + 1;
      }
    }
    return count;
  }
}
