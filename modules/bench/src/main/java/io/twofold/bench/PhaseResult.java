package io.twofold.bench;

import io.twofold.bench.load.Figures;
import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Phase;
import io.twofold.bench.resources.ResourceMonitor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A measured phase with the resources that it used. */
public record PhaseResult(
    Phase phase, Measurement measurement, ResourceMonitor resources, long resentCount) {
  private static final double MAX_FAILED_FRACTION = 0.001;

  /** Returns whether the cluster sustained the phase's rate. */
  public boolean meetsLimits(double maxP99Ms) {
    LatencyStatistics checkIns = measurement.getCheckIns();
    return checkIns.getPercentileMs(99) <= maxP99Ms
        && checkIns.getFailedFraction() < MAX_FAILED_FRACTION;
  }

  /** Returns the fields that every workload reports. */
  public Map<String, Object> summarize() {
    LatencyStatistics checkIns = measurement.getCheckIns();
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("offered_per_second", phase.rate());
    report.put("committed_per_second", Figures.round(measurement.getCommittedPerSecond()));
    report.putAll(checkIns.summarize());
    report.put("failed_fraction", checkIns.getFailedFraction());
    report.put("failures_by_cause", measurement.getFailuresByCause());
    long requestCount = checkIns.getTotalCount();
    Map<String, Object> others = new TreeMap<>();
    for (var entry : measurement.getOthersByKind().entrySet()) {
      others.put(entry.getKey(), entry.getValue().summarize());
      requestCount += entry.getValue().getTotalCount();
    }
    report.put("retry_fraction", (double) resentCount / Math.max(1, requestCount));
    report.put("worst_depot_p99_ms", measurement.getWorstDepotP99Ms());
    report.putAll(
        resources.summarize(
            Math.max(1, measurement.getCommittedPerSecond() * phase.measuredSeconds())));
    report.put("other_transactions", others);
    report.put(
        Reports.TIMELINE,
        IntStream.range(0, phase.measuredSeconds()).mapToObj(this::summarizeSecond).toList());
    report.put(Reports.HISTOGRAM, Reports.encodeHistogram(checkIns.getHistogram()));
    return report;
  }

  private Map<String, Object> summarizeSecond(int second) {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("second", second);
    figures.putAll(measurement.getCheckInsOfSecond(second).summarize());
    figures.put("goodput", measurement.getCheckInsOfSecond(second).getGoodput());
    figures.putAll(resources.summarizeSecond(second));
    return figures;
  }
}
