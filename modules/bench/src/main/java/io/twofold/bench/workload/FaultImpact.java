package io.twofold.bench.workload;

import io.twofold.bench.load.LatencyStatistics;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Outcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What clients see of a fault. Thread-safe.
 *
 * <p>A check-in that was in flight when the fault began cannot commit until its shards have new
 * leaders and its own in-doubt locks are free, so the last such commit bounds the time to free
 * them.
 */
final class FaultImpact implements Measurement.CheckInListener {
  /** Covers the delay between taking the time and the signal's delivery. */
  private static final long IN_FLIGHT_MARGIN_NANOS = 50_000_000;

  private static final long RECOVERY_NANOS = 2_000_000_000;

  private static final long PROMPT_NANOS = LatencyStatistics.GOODPUT_LIMIT_MICROS * 1000;

  private final AtomicLongArray offeredByDepot;
  private final AtomicLongArray promptByDepot;
  private final AtomicLong inDoubtNanos = new AtomicLong();
  private final LatencyStatistics afterRecovery = new LatencyStatistics();
  private final LatencyStatistics beforeFault = new LatencyStatistics();
  private final LatencyStatistics duringFault = new LatencyStatistics();
  private final LatencyStatistics afterFault = new LatencyStatistics();
  private volatile @Nullable Long beginNanos;
  private volatile @Nullable Long endNanos;

  FaultImpact(int depotCount) {
    offeredByDepot = new AtomicLongArray(depotCount);
    promptByDepot = new AtomicLongArray(depotCount);
  }

  void begin(long nowNanos) {
    beginNanos = nowNanos;
  }

  void end(long nowNanos) {
    endNanos = nowNanos;
  }

  @Override
  public void onCheckIn(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
    Long begin = beginNanos;
    if (begin == null) {
      beforeFault.record(outcome, latencyNanos);
      return;
    }
    long sinceBeginNanos = scheduledNanos - begin;
    if (sinceBeginNanos <= IN_FLIGHT_MARGIN_NANOS) {
      inDoubtNanos.accumulateAndGet(sinceBeginNanos + latencyNanos, Math::max);
    } else if (sinceBeginNanos >= RECOVERY_NANOS) {
      afterRecovery.record(outcome, latencyNanos);
      Long end = endNanos;
      (end == null || scheduledNanos < end ? duringFault : afterFault)
          .record(outcome, latencyNanos);
      offeredByDepot.incrementAndGet(depot);
      if (outcome == Outcome.COMMITTED && latencyNanos <= PROMPT_NANOS) {
        promptByDepot.incrementAndGet(depot);
      }
    }
  }

  Map<String, Object> summarize() {
    long offeredCount = 0;
    long promptCount = 0;
    double worstGoodput = 1;
    for (int depot = 0; depot < offeredByDepot.length(); depot++) {
      long offered = offeredByDepot.get(depot);
      offeredCount += offered;
      promptCount += promptByDepot.get(depot);
      if (offered > 0) {
        worstGoodput = Math.min(worstGoodput, (double) promptByDepot.get(depot) / offered);
      }
    }
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("in_doubt_free_ms", inDoubtNanos.get() / 1_000_000);
    report.put("goodput_after_2s", (double) promptCount / Math.max(1, offeredCount));
    report.put("worst_depot_goodput_after_2s", worstGoodput);
    report.put("latency_after_2s", afterRecovery.summarize());
    report.put("latency_before_fault", beforeFault.summarize());
    report.put("latency_from_2s_to_return", duringFault.summarize());
    report.put("latency_after_return", afterFault.summarize());
    return report;
  }
}
