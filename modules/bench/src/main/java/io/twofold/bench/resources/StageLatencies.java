package io.twofold.bench.resources;

import io.twofold.bench.load.Figures;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Summarizes the coordinators' histograms of the stages of sampled transactions. */
final class StageLatencies {
  static final String METRIC = "twofold_stage_duration_seconds";

  private StageLatencies() {}

  /** Returns each stage's mean, and the bound of the bucket with its 99th percentile if finite. */
  static Map<String, Object> summarize(Map<Counter, Double> totals) {
    Map<String, Object> figuresByStage = new TreeMap<>();
    totals.forEach(
        (counter, count) -> {
          if (counter.metric().equals(METRIC + "_count")) {
            figuresByStage.put(counter.stage(), summarizeStage(totals, counter.stage(), count));
          }
        });
    return figuresByStage;
  }

  private static Map<String, Double> summarizeStage(
      Map<Counter, Double> totals, String stage, double count) {
    Map<String, Double> figures = new LinkedHashMap<>();
    double seconds = totals.getOrDefault(new Counter(METRIC + "_sum", stage, 0), 0.0);
    figures.put("mean_ms", Figures.round(1e3 * seconds / count));
    totals.forEach(
        (bucket, bucketCount) -> {
          if (bucket.stage().equals(stage)
              && bucket.upperBound() > 0
              && bucketCount >= 0.99 * count) {
            figures.merge("p99_at_most_ms", Figures.round(1e3 * bucket.upperBound()), Math::min);
          }
        });
    return figures;
  }
}
