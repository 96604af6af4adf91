package io.twofold.bench.maintenance;

import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Measurement;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Runs events one after another, each from a whole second of the load, and sums up their seconds.
 */
final class EventTimeline {
  private static final long PROMPT_LIMIT_MICROS = 1_000_000;
  private static final double MIN_NORMAL_GOODPUT = 0.99;
  private static final String STEADY = "steady";

  private record Interval(String name, boolean isPlanned, int startSecond, int endSecond) {}

  private final PrintStream progress;
  private final int steadySeconds;
  private final List<Interval> intervals = new ArrayList<>();
  private volatile int currentSecond = Integer.MIN_VALUE;

  /** {@code steadySeconds} without an event precede each one. */
  EventTimeline(PrintStream progress, int steadySeconds) {
    this.progress = progress;
    this.steadySeconds = steadySeconds;
  }

  void setCurrentSecond(int second) {
    currentSecond = second;
  }

  void runSteadyInterval() {
    int startSecond = getEndSecond();
    awaitSecond(startSecond + steadySeconds);
    intervals.add(new Interval(STEADY, false, startSecond, startSecond + steadySeconds));
  }

  /** The event lasts until {@code action} returns, and at least {@code minSeconds}. */
  void runEvent(String name, boolean isPlanned, int minSeconds, Runnable action) {
    int startSecond = getEndSecond();
    progress.println(">>> " + name);
    action.run();
    int endSecond = Math.max(currentSecond + 1, startSecond + minSeconds);
    awaitSecond(endSecond);
    intervals.add(new Interval(name, isPlanned, startSecond, endSecond));
  }

  Map<String, Object> summarize(Measurement measurement) {
    Map<String, Object> fractions = new LinkedHashMap<>();
    Map<String, Object> events = new LinkedHashMap<>();
    for (String name : intervals.stream().map(Interval::name).distinct().toList()) {
      List<LatencyStatistics> seconds =
          listSeconds(measurement, interval -> interval.name.equals(name));
      fractions.put(name, computePromptFraction(seconds));
      events.put(name, summarizeSeconds(seconds));
    }
    Map<String, Object> report = new LinkedHashMap<>(measurement.getCheckIns().summarize());
    report.put("failures_by_cause", measurement.getFailuresByCause());
    report.put(
        "within_1s_fraction", computePromptFraction(listSeconds(measurement, Interval::isPlanned)));
    report.put("within_1s_fraction_by_event", fractions);
    report.put("events", events);
    return report;
  }

  private static Map<String, Object> summarizeSeconds(List<LatencyStatistics> seconds) {
    Histogram latencies = new LatencyStatistics().getHistogram();
    seconds.forEach(second -> latencies.add(second.getHistogram()));
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("seconds", seconds.size());
    figures.put(
        "slow_seconds",
        seconds.stream().filter(second -> second.getGoodput() < MIN_NORMAL_GOODPUT).count());
    figures.put("failed", seconds.stream().mapToLong(LatencyStatistics::getFailedCount).sum());
    figures.put("p99_ms", LatencyStatistics.getPercentileMs(latencies, 99));
    figures.put("max_ms", LatencyStatistics.getPercentileMs(latencies, 100));
    return figures;
  }

  private static double computePromptFraction(List<LatencyStatistics> seconds) {
    long promptCount =
        seconds.stream()
            .mapToLong(
                second -> second.getHistogram().getCountBetweenValues(0, PROMPT_LIMIT_MICROS))
            .sum();
    long totalCount = seconds.stream().mapToLong(LatencyStatistics::getTotalCount).sum();
    return (double) promptCount / Math.max(1, totalCount);
  }

  private List<LatencyStatistics> listSeconds(Measurement measurement, Predicate<Interval> filter) {
    return intervals.stream()
        .filter(filter)
        .flatMapToInt(interval -> IntStream.range(interval.startSecond, interval.endSecond))
        .mapToObj(measurement::getCheckInsOfSecond)
        .toList();
  }

  private int getEndSecond() {
    return intervals.isEmpty() ? 0 : intervals.getLast().endSecond;
  }

  private void awaitSecond(int second) {
    while (currentSecond < second) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }
}
