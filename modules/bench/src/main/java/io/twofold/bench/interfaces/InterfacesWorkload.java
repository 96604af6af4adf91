package io.twofold.bench.interfaces;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Outcome;
import io.twofold.bench.workload.Workload;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Times each feature through each interface: first with a single caller, for its latency, and then
 * with many, for its throughput. The run's duration is divided among all these measurements.
 */
public final class InterfacesWorkload implements Workload {
  private static final long IDLE_NANOS = 3_000_000_000L;

  private @Nullable Features features;

  /** The outcome of calling one feature in a closed loop. */
  private record Timing(LatencyStatistics statistics, double seconds, long nodeCpuMicros) {}

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    features = new Features(run);
    features.load();
  }

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    ClusterStatus.NodeStatus node = run.listCoordinatorNodes().getFirst();
    try (UnaryGrpcCaller grpc = new UnaryGrpcCaller(node);
        HttpCaller http = new HttpCaller(node)) {
      Map<String, Caller> callers = new LinkedHashMap<>();
      callers.put("java_client", request -> run.getTarget().transactions().submit(request).join());
      callers.put("unary_grpc", grpc);
      callers.put("http", http);
      callers.put("http_batch", new HttpBatchCaller(http));
      Map<String, Object> report = new LinkedHashMap<>();
      SnapshotFeatures snapshots = new SnapshotFeatures(run.getTarget().transactions());
      List<Feature> selected =
          snapshots
              .appendTo(requireNonNull(features).list())
              .filter(feature -> run.getOptions().featurePattern().matcher(feature.name()).find())
              .toList();
      double share = 1.0 / (selected.size() * callers.size());
      for (Feature feature : selected) {
        Map<String, Object> figures = new LinkedHashMap<>();
        callers.forEach(
            (name, caller) -> figures.put(name, measureFeature(run, feature, name, caller, share)));
        report.put(feature.name(), figures);
      }
      snapshots.closeSnapshot();
      report.put("idle_cpu_cores", measureIdleCores(run));
      return report;
    }
  }

  @Override
  public void audit(BenchmarkRun run) {
    requireNonNull(features).audit();
  }

  /** Measures for {@code share} of the run's warm-up and duration. */
  private static Map<String, Object> measureFeature(
      BenchmarkRun run, Feature feature, String interfaceName, Caller caller, double share) {
    double seconds = run.getOptions().durationSeconds() * share / 2;
    callInClosedLoop(
        run, feature, caller, feature.callerCount(), run.getOptions().warmUpSeconds() * share);
    LatencyStatistics unloaded = callInClosedLoop(run, feature, caller, 1, seconds).statistics;
    Timing loaded = callInClosedLoop(run, feature, caller, feature.callerCount(), seconds);
    long commitCount = loaded.statistics.getCommittedCount();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("unloaded_p50_ms", unloaded.getPercentileMs(50));
    figures.put("per_second", Math.round(commitCount / loaded.seconds));
    figures.put("p99_ms", loaded.statistics.getPercentileMs(99));
    figures.put("node_cpu_microseconds", loaded.nodeCpuMicros / Math.max(1, commitCount));
    figures.put("failed", unloaded.getFailedCount() + loaded.statistics.getFailedCount());
    run.getProgress().printf("%-29s %-12s %s%n", feature.name(), interfaceName, figures);
    return figures;
  }

  private static Timing callInClosedLoop(
      BenchmarkRun run, Feature feature, Caller caller, int callerCount, double seconds) {
    LatencyStatistics statistics = new LatencyStatistics();
    long cpuBeforeMicros = run.sampleNodeCpuMicros();
    long startNanos = System.nanoTime();
    SplittableRandom seeds = new SplittableRandom(run.getOptions().seed() + startNanos);
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int i = 0; i < callerCount; i++) {
      RandomGenerator random = seeds.split();
      Runnable loop =
          () -> {
            do {
              long callNanos = System.nanoTime();
              Reply reply = feature.action().apply(caller, random);
              statistics.record(Outcome.of(reply), System.nanoTime() - callNanos);
            } while (System.nanoTime() - startNanos < seconds * 1e9);
          };
      loops.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
    }
    loops.forEach(CompletableFuture::join);
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    return new Timing(statistics, elapsedSeconds, run.sampleNodeCpuMicros() - cpuBeforeMicros);
  }

  private static double measureIdleCores(BenchmarkRun run) {
    LoadGenerator.sleepUntil(System.nanoTime() + IDLE_NANOS);
    long cpuBeforeMicros = run.sampleNodeCpuMicros();
    LoadGenerator.sleepUntil(System.nanoTime() + IDLE_NANOS);
    return Figures.round((run.sampleNodeCpuMicros() - cpuBeforeMicros) * 1000.0 / IDLE_NANOS);
  }
}
