package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.NodeProcesses;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Outcome;
import io.twofold.bench.slowdown.StealTrace;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ShardId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Check-ins while nodes are slow, from a sixth into the measured window until its end. A trace
 * slows all nodes, and a duty cycle the fault's node or zone.
 */
public final class SlowMachinesWorkload implements Workload {
  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    BenchmarkOptions options = run.getOptions();
    NodeProcesses processes = run.getTarget().processes();
    if (processes == null || options.durationSeconds() < 6) {
      throw new IllegalArgumentException(
          "slow-machines needs a local cluster, and a duration of 6 s or more");
    }
    try (NodePauser pauser = new NodePauser(processes, options.slowdown())) {
      SlowdownObserver observer = new SlowdownObserver(run, pauser, listSlowedNodes(run));
      Map<String, Object> report =
          run.runPhase(run.createPhase(rate, createTraffic(run)), observer).summarize();
      report.putAll(observer.summarize());
      return report;
    }
  }

  private static List<String> listSlowedNodes(BenchmarkRun run) {
    String name = run.getOptions().faultNode();
    if (name != null) {
      return run.resolveNodeNames(name);
    }
    return run.getOptions().slowdown() instanceof StealTrace
        ? run.listNodeNames()
        : List.of(run.listCoordinatorNodes().getFirst().name());
  }

  private static final class SlowdownObserver implements LoadGenerator.Observer {
    private final BenchmarkRun run;
    private final NodePauser pauser;
    private final List<String> nodeNames;
    private final LatencyStatistics healthy = new LatencyStatistics();
    private final LatencyStatistics slowed = new LatencyStatistics();
    private final LatencyStatistics lastHalf = new LatencyStatistics();
    private final Map<ShardId, String> leadersByShard = new HashMap<>();
    private final Set<String> slowNodeNames = new TreeSet<>();
    private int moveCount;
    private volatile long beginNanos = Long.MAX_VALUE;
    private volatile long lastHalfNanos = Long.MAX_VALUE;

    SlowdownObserver(BenchmarkRun run, NodePauser pauser, List<String> nodeNames) {
      this.run = run;
      this.pauser = pauser;
      this.nodeNames = nodeNames;
    }

    @Override
    public void onSecond(int second, Measurement measurement) {
      BenchmarkOptions options = run.getOptions();
      if (second == options.durationSeconds() / 6) {
        run.getProgress().println(">>> slowdown begins: " + String.join(", ", nodeNames));
        beginNanos = System.nanoTime();
        pauser.start(nodeNames, options.seed());
      } else if (second == options.durationSeconds() / 2) {
        lastHalfNanos = System.nanoTime();
      }
      if (second >= 0) {
        var _ = run.getTarget().cluster().getStatus().thenAccept(this::recordStatus);
      }
    }

    @Override
    public void onCheckIn(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
      (scheduledNanos + latencyNanos < beginNanos ? healthy : slowed).record(outcome, latencyNanos);
      if (scheduledNanos >= lastHalfNanos) {
        lastHalf.record(outcome, latencyNanos);
      }
    }

    private synchronized void recordStatus(ClusterStatus status) {
      slowNodeNames.addAll(status.listSlowNodes());
      for (ClusterStatus.ShardStatus shard : status.shards()) {
        if (shard.leader() != null) {
          String previous = leadersByShard.put(shard.shard(), shard.leader());
          moveCount += previous == null || previous.equals(shard.leader()) ? 0 : 1;
        }
      }
    }

    synchronized Map<String, Object> summarize() {
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put("healthy_p99_ms", healthy.getPercentileMs(99));
      figures.put("slowed_p99_ms", slowed.getPercentileMs(99));
      figures.put("last_half_p99_ms", lastHalf.getPercentileMs(99));
      figures.put("leader_moves", moveCount);
      figures.put("slow_nodes", List.copyOf(slowNodeNames));
      return figures;
    }
  }
}
