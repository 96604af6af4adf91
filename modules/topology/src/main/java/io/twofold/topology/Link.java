package io.twofold.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The round trip to one peer. Reports share the connection with the data, so the measure includes
 * queues in both directions. Silence is counted in intervals, which a paused process misses.
 */
final class Link {
  /** The intervals between two echoes that a healthy link can reach. */
  private static final int EXPECTED_ECHO_INTERVALS = 2;

  private static final int IMPAIRED_AFTER_INTERVALS = 3;
  private static final int REPORT_LIFETIME_INTERVALS = 5;
  private static final int CUT_AFTER_INTERVALS = 15;
  private static final int MAX_PEAK_MS = 500;
  private static final int PEAK_RETENTION_PERCENT = 98;

  private @Nullable LinkReport report;
  private long reportArrivalMs;
  private long intervalsSinceReport;
  private long echoedSendTimeMs;
  private long intervalsSinceEcho;
  private long roundTripMs;
  private long peakRoundTripMs;
  private long slowIntervalCount;

  Link(long nowMs) {
    echoedSendTimeMs = nowMs - 1;
    reportArrivalMs = nowMs;
  }

  void onReport(LinkReport received, long nowMs) {
    if (report != null) {
      raisePeak(nowMs - reportArrivalMs - Heartbeat.INTERVAL_MS);
    }
    report = received;
    reportArrivalMs = nowMs;
    intervalsSinceReport = 0;
    // Any other echo is a repetition, or answers an earlier process.
    if (received.echoedSendTimeMs() > echoedSendTimeMs && received.echoedSendTimeMs() <= nowMs) {
      echoedSendTimeMs = received.echoedSendTimeMs();
      roundTripMs = Math.max(0, nowMs - echoedSendTimeMs - received.echoDelayMs());
      raisePeak(roundTripMs);
      intervalsSinceEcho = 0;
    }
  }

  void onInterval(long maxRoundTripMs) {
    intervalsSinceReport++;
    peakRoundTripMs = peakRoundTripMs * PEAK_RETENTION_PERCENT / 100;
    long overdueMs = (++intervalsSinceEcho - EXPECTED_ECHO_INTERVALS) * Heartbeat.INTERVAL_MS;
    slowIntervalCount =
        Math.max(roundTripMs, overdueMs) > maxRoundTripMs ? slowIntervalCount + 1 : 0;
  }

  LinkReport createReport(long nowMs, long medianRoundTripMs, List<Integer> impairedPeerIds) {
    return new LinkReport(
        nowMs,
        report == null ? Long.MIN_VALUE : report.sendTimeMs(),
        nowMs - reportArrivalMs,
        medianRoundTripMs,
        impairedPeerIds);
  }

  /** Returns the peer's last report, unless that is too old to describe its links. */
  @Nullable LinkReport findReport() {
    return intervalsSinceReport < REPORT_LIFETIME_INTERVALS ? report : null;
  }

  /** Returns the longest recent round trip or stall, which fades within seconds. */
  long getPeakRoundTripMs() {
    return peakRoundTripMs;
  }

  long getRoundTripMs() {
    return roundTripMs;
  }

  /** Returns whether the link has been slow or silent for longer than a pause of either end. */
  boolean isImpaired() {
    return slowIntervalCount >= IMPAIRED_AFTER_INTERVALS;
  }

  /** Returns whether no round trip has completed for longer than overload explains. */
  boolean isCut() {
    return intervalsSinceEcho >= CUT_AFTER_INTERVALS;
  }

  private void raisePeak(long delayMs) {
    peakRoundTripMs = Math.clamp(delayMs, peakRoundTripMs, MAX_PEAK_MS);
  }
}
