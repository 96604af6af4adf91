package io.twofold.bench.driver;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.PhaseResult;
import io.twofold.bench.load.Phase;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the highest rate that meets the limits, by geometric growth and then bisection. */
record RateSearch(BenchmarkRun benchmark, Workload workload) {
  private static final double GROWTH = 1.5;
  private static final double PRECISION = 1.06;
  private static final double MIN_RATE = 10;
  private static final int LATER_WARM_UP_SECONDS = 3;
  private static final Set<String> STEP_FIELDS =
      Set.of("committed_per_second", "p99_ms", "failed_fraction", "cpu_cores");

  /** Returns the figures of the best passing step, or of the last step if none passed. */
  Map<String, Object> run() {
    BenchmarkOptions options = benchmark.getOptions();
    List<Traffic> traffic = workload.createTraffic(benchmark);
    List<Map<String, Object>> steps = new ArrayList<>();
    Map<String, Object> report = new LinkedHashMap<>();
    double passingRate = 0;
    double failingRate = Double.POSITIVE_INFINITY;
    double rate = options.rate();
    int warmUpSeconds = options.warmUpSeconds();
    do {
      benchmark.getProgress().printf(Locale.ROOT, "trying %,.0f/s%n", rate);
      PhaseResult result =
          benchmark.runPhase(new Phase(rate, warmUpSeconds, options.durationSeconds(), traffic));
      boolean passed = result.meetsLimits(options.maxP99Ms());
      Map<String, Object> figures = result.summarize();
      Map<String, Object> step = new TreeMap<>(figures);
      step.keySet().retainAll(STEP_FIELDS);
      step.putAll(Map.of("rate", rate, "passed", passed));
      steps.add(step);
      if (passed || passingRate == 0) {
        report.putAll(figures);
      }
      passingRate = passed ? rate : passingRate;
      failingRate = passed ? failingRate : rate;
      rate = Math.rint(Math.min(rate * GROWTH, (passingRate + failingRate) / 2));
      warmUpSeconds = Math.min(warmUpSeconds, LATER_WARM_UP_SECONDS);
    } while (failingRate > passingRate * PRECISION + 1 && rate >= MIN_RATE);
    report.put("max_rate", passingRate);
    report.put("search_steps", steps);
    return report;
  }
}
