package io.twofold.bench.neighbor;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.load.Phase;
import io.twofold.bench.workload.Workload;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Check-ins beside a {@link Neighbor}, which should neither delay them nor start an election. */
public record NeighborWorkload(Neighbor neighbor) implements Workload {
  private static final int SECOND_WARM_UP_SECONDS = 2;

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    neighbor.loadWithFleet(run);
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    int warmUpSeconds = run.getOptions().warmUpSeconds();
    run.runPhase(new Phase(rate, warmUpSeconds, 0, createTraffic(run)));
    NeighborRun neighborRun = new NeighborRun(run);
    neighbor.load(neighborRun);

    CompletableFuture<Void> windowStart = new CompletableFuture<>();
    CompletableFuture<Map<String, Object>> figures =
        windowStart.thenApplyAsync(_ -> neighbor.measure(neighborRun), NeighborRun.THREADS);
    Phase phase =
        new Phase(
            rate,
            Math.min(warmUpSeconds, SECOND_WARM_UP_SECONDS),
            run.getOptions().durationSeconds(),
            createTraffic(run));
    Map<String, Object> report =
        run.runPhase(
                phase,
                (second, _) -> {
                  if (second == 0) {
                    windowStart.complete(null);
                  }
                })
            .summarize();
    report.put("neighbor", figures.join());
    return report;
  }
}
