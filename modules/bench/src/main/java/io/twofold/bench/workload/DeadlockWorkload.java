package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.load.BulkRunner;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Check-ins, beside 2,000 interactive transactions that are always open and lock rows and documents
 * in random order.
 */
public final class DeadlockWorkload implements Workload {
  private static final int SESSION_COUNT = 2_000;

  private final List<LockGroup> groups = new ArrayList<>();
  private final LockGroup.Statistics statistics = new LockGroup.Statistics();

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    // A small fleet has fewer sessions, so that the workload also runs on a small machine.
    int sessionCount = Math.min(SESSION_COUNT, run.getFleet().getVehicleCount() / 100);
    int groupCount = Math.max(1, sessionCount / LockGroup.SESSION_COUNT);
    LockGroup.listCreations(run).forEach(c -> run.getTarget().cluster().changeSchema(c).join());
    for (int index = 0; index < groupCount; index++) {
      groups.add(new LockGroup(run, index, statistics));
    }
    BulkRunner.forEachRange(groupCount, 1, (index, _) -> groups.get(index).load());
  }

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    int seconds = run.getOptions().durationSeconds();
    List<CompletableFuture<Void>> sessions = new ArrayList<>();
    groups.forEach(group -> sessions.addAll(group.startSessions()));
    Map<String, Object> report =
        run.runPhase(
                run.createPhase(rate, createTraffic(run)),
                (second, _) -> statistics.isRecording = second >= 0 && second < seconds)
            .summarize();
    groups.forEach(LockGroup::stopSessions);
    sessions.forEach(CompletableFuture::join);
    report.put(
        "cycles_per_second", Figures.round((double) statistics.cycles.getTotalCount() / seconds));
    report.put("cycle_break_time", LatencyStatistics.summarize(statistics.cycles.getHistogram()));
    report.put("interactive_sessions", sessions.size());
    report.put("interactive", statistics.transactions.summarize());
    report.put("interactive_max_attempts", statistics.maxAttemptCount.get());
    report.put("interactive_retries_by_cause", new TreeMap<>(statistics.retriesByCause));
    return report;
  }

  @Override
  public void audit(BenchmarkRun run) {
    BulkRunner.forEachRange(groups.size(), 1, (index, _) -> groups.get(index).audit());
  }
}
