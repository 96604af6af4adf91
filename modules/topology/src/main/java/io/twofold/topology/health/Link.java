package io.twofold.topology.health;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The round trip to one peer. Reports share the connection with the data, so the measure includes
 * queues in both directions. Silence is counted in intervals, which a paused process misses.
 */
final class Link {
  /** The intervals between two echoes that a healthy link can reach. */
  private static final int EXPECTED_ECHO_INTERVALS = 2;

  private static final int IMPAIRED_AFTER_INTERVALS = 3;

  /** A delay within this multiple of an end's queue or pause is that node's, and not the link's. */
  private static final int QUEUE_FACTOR = 3;

  private static final int REPORT_LIFETIME_INTERVALS = 5;
  private static final int CUT_AFTER_INTERVALS = 15;
  private static final int SILENT_AFTER_INTERVALS = 4;

  /** By then the other nodes have reported a dead peer as silent, so nothing is relayed to it. */
  private static final int RELAY_AFTER_INTERVALS = SILENT_AFTER_INTERVALS + 2;

  private static final int MAX_PEAK_MS = 500;
  private static final int PEAK_RETENTION_PERCENT = 98;

  private @Nullable LinkReport report;
  private long reportArrivalMs;
  private long intervalsSinceReport;
  private long echoedSendTimeMs;
  private long intervalsSinceEcho;
  private long roundTripMs;
  private long minRoundTripMs = Long.MAX_VALUE;
  private long peakRoundTripMs;
  private long overloadMs;
  private long overloadedIntervalCount;

  /** The consecutive slow intervals that the queues of neither end explain. */
  private long faultyIntervalCount;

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
      minRoundTripMs = Math.min(minRoundTripMs, roundTripMs);
      raisePeak(roundTripMs);
      intervalsSinceEcho = 0;
    }
  }

  /** {@code ownRoundTripMs} is that of the local node to itself. */
  void onInterval(long maxRoundTripMs, long ownRoundTripMs) {
    intervalsSinceReport++;
    peakRoundTripMs = peakRoundTripMs * PEAK_RETENTION_PERCENT / 100;
    intervalsSinceEcho++;
    LinkReport recent = findReport();
    long queueMs = Math.max(ownRoundTripMs, recent == null ? 0 : recent.ownRoundTripMs());
    // A peer that has stopped answering has a backlog at any bandwidth.
    boolean hasOverload =
        !isSilent() && overloadMs > Math.max(maxRoundTripMs, QUEUE_FACTOR * queueMs);
    overloadedIntervalCount = hasOverload ? overloadedIntervalCount + 1 : 0;
    faultyIntervalCount =
        getDelayMs() > Math.max(maxRoundTripMs, QUEUE_FACTOR * queueMs)
            ? faultyIntervalCount + 1
            : 0;
  }

  /** Sets the duration of a backlog that reports overtake. */
  void setOverloadMs(long overloadMs) {
    this.overloadMs = overloadMs;
  }

  /** Returns whether ordinary messages have had a backlog for longer than a pause explains. */
  boolean isOverloaded() {
    return overloadedIntervalCount >= IMPAIRED_AFTER_INTERVALS;
  }

  /** Returns the longer of the last round trip and the lateness of the next echo. */
  long getDelayMs() {
    return Math.max(
        roundTripMs, (intervalsSinceEcho - EXPECTED_ECHO_INTERVALS) * Heartbeat.INTERVAL_MS);
  }

  LinkReport createReport(
      long nowMs, long medianRoundTripMs, long ownRoundTripMs, LinkReport.PeerStates peers) {
    return new LinkReport(
        nowMs,
        report == null ? Long.MIN_VALUE : report.sendTimeMs(),
        nowMs - reportArrivalMs,
        medianRoundTripMs,
        ownRoundTripMs,
        peers);
  }

  /** Returns the peer's last report, unless that is too old to describe its links. */
  @Nullable LinkReport findReport() {
    return intervalsSinceReport < REPORT_LIFETIME_INTERVALS ? report : null;
  }

  /** Returns the longest recent round trip or stall, which fades within seconds. */
  long getPeakRoundTripMs() {
    return peakRoundTripMs;
  }

  /** Returns the shortest round trip since this node's start, if any has completed. */
  OptionalLong findMinRoundTripMs() {
    return minRoundTripMs == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(minRoundTripMs);
  }

  long getRoundTripMs() {
    return roundTripMs;
  }

  /** Returns whether the link has been slow or silent for longer than a pause of either end. */
  boolean isImpaired() {
    return faultyIntervalCount >= IMPAIRED_AFTER_INTERVALS;
  }

  /** Returns whether no round trip has completed for longer than overload explains. */
  boolean isCut() {
    return intervalsSinceEcho >= CUT_AFTER_INTERVALS;
  }

  /** Returns whether round trips have stopped, which a cut in either direction causes. */
  boolean isSilent() {
    return intervalsSinceEcho >= SILENT_AFTER_INTERVALS;
  }

  boolean needsRelay() {
    return intervalsSinceEcho >= RELAY_AFTER_INTERVALS;
  }

  /** Returns whether the peer completes round trips with this node and with {@code nodeId}. */
  boolean canRelayTo(int nodeId) {
    return !needsRelay() && report != null && !report.peers().silentIds().contains(nodeId);
  }

  /** Returns whether the peer reports its own link to {@code nodeId} as saturated. */
  boolean reportsSaturation(int nodeId) {
    return report != null && report.peers().saturatedIds().contains(nodeId);
  }

  private void raisePeak(long delayMs) {
    peakRoundTripMs = Math.clamp(delayMs, peakRoundTripMs, MAX_PEAK_MS);
  }
}
