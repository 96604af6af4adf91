package io.twofold.bench.load;

import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The outcomes of one kind of transaction and the latencies of its commits. Thread-safe. */
public final class LatencyStatistics {
  /** A transaction counts toward goodput if it commits within this time. */
  public static final long GOODPUT_LIMIT_MICROS = 250_000;

  static final long MAX_MICROS = 120_000_000;

  private final Histogram micros = new Histogram(8, MAX_MICROS, 2);
  private long rejectedCount;
  private long failedCount;

  /** Returns a percentile of a histogram of microseconds, in milliseconds. */
  public static double getPercentileMs(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  public synchronized void record(Outcome outcome, long latencyNanos) {
    recordWithoutLock(outcome, latencyNanos);
  }

  /** For an owner that excludes other threads itself. */
  void recordWithoutLock(Outcome outcome, long latencyNanos) {
    switch (outcome) {
      case COMMITTED -> micros.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_MICROS));
      case REJECTED -> rejectedCount++;
      case FAILED -> failedCount++;
    }
  }

  public synchronized Histogram getHistogram() {
    return micros.copy();
  }

  public synchronized double getPercentileMs(double percentile) {
    return getPercentileMs(micros, percentile);
  }

  public synchronized long getCommittedCount() {
    return micros.getTotalCount();
  }

  public synchronized long getRejectedCount() {
    return rejectedCount;
  }

  public synchronized long getFailedCount() {
    return failedCount;
  }

  public long getTotalCount() {
    return getCommittedCount() + getRejectedCount() + getFailedCount();
  }

  public double getFailedFraction() {
    return (double) getFailedCount() / Math.max(1, getTotalCount());
  }

  /** Returns the fraction of transactions that committed within {@link #GOODPUT_LIMIT_MICROS}. */
  public synchronized double getGoodput() {
    long promptCount = micros.getCountBetweenValues(0, GOODPUT_LIMIT_MICROS);
    return (double) promptCount / Math.max(1, getTotalCount());
  }

  /** Returns the counts and the usual percentiles, by their names in a report. */
  public synchronized Map<String, Object> summarize() {
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("committed", getCommittedCount());
    summary.put("rejected", getRejectedCount());
    summary.put("failed", getFailedCount());
    summary.putAll(summarize(micros));
    return summary;
  }

  /** Returns the usual percentiles of a histogram of microseconds, by their names in a report. */
  public static Map<String, Object> summarize(Histogram micros) {
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("p50_ms", getPercentileMs(micros, 50));
    summary.put("p99_ms", getPercentileMs(micros, 99));
    summary.put("p999_ms", getPercentileMs(micros, 99.9));
    summary.put("max_ms", getPercentileMs(micros, 100));
    return summary;
  }
}
