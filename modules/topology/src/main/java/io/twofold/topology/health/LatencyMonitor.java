package io.twofold.topology.health;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.UrgentHandler;
import io.twofold.topology.NodeConfig;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges the nodes' latencies, and compares this node's with those of the nodes that share a
 * role with it. Runs on the first loop; the public queries are thread-safe.
 */
public final class LatencyMonitor {
  /** The waits that a node measures outside its event loops. Polled once in each interval. */
  public interface WaitSource {
    /** Returns the longest delay of a thread's wake-up since the last call. */
    double pollMaxWakeUpDelayMs();

    /** Returns the longest time from a write to the log until its sync, since the last call. */
    long pollMaxSyncMs();

    /** Returns the age of the oldest write to the log that is not synced yet, or 0. */
    long measurePendingSyncMs();

    /** See {@link LatencyReport#hasBusyLoop}. */
    boolean hasBusyLoop();

    /**
     * Returns whether a loop has had no time to spare lately. Follower loops have the last indexes.
     */
    boolean isLoopSaturated(int loopIndex);
  }

  private static final int ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 17;
  private static final int FIRST_PROBE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 32_768;
  private static final int REPORT_LIFETIME_INTERVALS = 20;

  /** Assumed of a release that reports nothing, so that only a severely slow node yields to it. */
  private static final double UNREPORTED_LATENCY_MS = 50;

  private record ReceivedReport(LatencyReport report, long interval) {}

  private final EventLoop loop;
  private final PeerDirectory peers;
  private final LinkMonitor links;
  private final IntUnaryOperator maxClusterVersions;
  private final SlownessDetector detector = new SlownessDetector();
  private final Map<EventLoop, QueueProbe> probes = new LinkedHashMap<>();
  private final Map<Integer, ReceivedReport> reports = new ConcurrentHashMap<>();
  private final AtomicLong intervalCount = new AtomicLong();
  private List<NodeConfig> members = List.of();
  private volatile double machineLatencyMs;
  private volatile boolean isMachineSlow;

  /** {@code maxClusterVersions} maps a node's id to the highest cluster version of its release. */
  LatencyMonitor(
      RelayingRuntime runtime, PeerDirectory peers, IntUnaryOperator maxClusterVersions) {
    this.loop = runtime.loops().getFirst();
    this.peers = peers;
    this.links = runtime.getLinks();
    this.maxClusterVersions = maxClusterVersions;
    for (List<EventLoop> loops : List.of(runtime.loops(), runtime.followerLoops())) {
      loops.forEach(
          probed ->
              probes.put(probed, new QueueProbe(probed, FIRST_PROBE_ADDRESS + probes.size())));
    }
    MeterRegistry meters = runtime.meters();
    loop.register(
        ADDRESS,
        new UrgentHandler(
            (senderNodeId, reader) -> onReport(senderNodeId, LatencyReport.decode(reader))));
    Gauge.builder("twofold.node.commit.latency.seconds", () -> getLatencyMs(loop.nodeId()) / 1e3)
        .register(meters);
    Gauge.builder("twofold.node.slow", () -> isSlow(loop.nodeId()) ? 1 : 0).register(meters);
  }

  public boolean isSlow(int nodeId) {
    LatencyReport report = findReport(nodeId);
    return report != null && report.isSlow();
  }

  /** Returns the latency that a node reports, or 0 if it reports none. */
  public double getLatencyMs(int nodeId) {
    LatencyReport report = findReport(nodeId);
    return report == null ? 0 : report.getLatencyMs();
  }

  /** See {@link LatencyReport#expectedLatencyUs}. */
  public double getExpectedLatencyMs(int nodeId) {
    LatencyReport report = findReport(nodeId);
    return report == null ? UNREPORTED_LATENCY_MS : report.expectedLatencyUs() / 1_000.0;
  }

  /** Returns the part of this node's latency that does not fall when it leads fewer shards. */
  public double getMachineLatencyMs() {
    return machineLatencyMs;
  }

  /**
   * Returns this node's latency without the queues of other loops than {@code shardLoop}, or 0 if
   * only those make it slow.
   */
  public double getLoopLatencyMs(EventLoop shardLoop) {
    long queueMs = requireNonNull(probes.get(shardLoop)).getDelayMs();
    boolean isExempt =
        isSlow(loop.nodeId()) && !isMachineSlow && queueMs < SlownessDetector.MIN_STANDING_QUEUE_MS;
    return isExempt ? 0 : Math.min(getLatencyMs(loop.nodeId()), machineLatencyMs + queueMs);
  }

  /** See {@link LatencyReport#hasBusyLoop}. */
  public boolean hasBusyLoop(int nodeId) {
    LatencyReport report = findReport(nodeId);
    return report != null && report.hasBusyLoop();
  }

  long getRecentPauseMs() {
    return detector.getRecentPauseMs();
  }

  void setMembers(List<NodeConfig> members) {
    this.members = members;
  }

  void onHeartbeatInterval(WaitSource source, boolean isBackingOff) {
    intervalCount.incrementAndGet();
    SlownessDetector.Reference reference = computeReference();
    long saturationMs = detector.estimateSaturationMs(reference);
    int loopIndex = 0;
    for (QueueProbe probe : probes.values()) {
      probe.onHeartbeatInterval(loop, source.isLoopSaturated(loopIndex++) ? saturationMs : 0);
    }
    detector.onInterval(
        new SlownessDetector.Waits(
            source.pollMaxWakeUpDelayMs(),
            source.pollMaxSyncMs(),
            source.measurePendingSyncMs(),
            probes.values().stream().mapToLong(QueueProbe::getDelayMs).max().orElseThrow(),
            links.getSlowRoundTripMs()),
        reference,
        isBackingOff);
    machineLatencyMs = detector.getMachineLatencyMs();
    isMachineSlow = detector.isMachineSlow();
    LatencyReport report = detector.createReport(source.hasBusyLoop());
    onReport(loop.nodeId(), report);
    for (NodeConfig member : members) {
      // The receiver's release is the gate, so that the policy works before a finalization.
      if (member.id() != loop.nodeId()
          && Feature.LATENCY_REPORTS.isEnabledAt(maxClusterVersions.applyAsInt(member.id()))) {
        loop.send(member.id(), ADDRESS, report);
      }
    }
  }

  /** Returns the expected latencies of the reachable peers that share a role with this node. */
  private SlownessDetector.Reference computeReference() {
    double[] latenciesMs =
        members.stream()
            .filter(member -> member.id() == loop.nodeId())
            .flatMap(
                self ->
                    members.stream()
                        .filter(member -> !Collections.disjoint(member.roles(), self.roles())))
            .filter(member -> member.id() != loop.nodeId() && peers.isReachable(member.id()))
            .mapToDouble(member -> getExpectedLatencyMs(member.id()))
            .sorted()
            .toArray();
    return latenciesMs.length == 0
        ? SlownessDetector.Reference.NONE
        : new SlownessDetector.Reference(
            latenciesMs[(latenciesMs.length - 1) / 2], latenciesMs[latenciesMs.length / 2]);
  }

  private void onReport(int senderNodeId, LatencyReport report) {
    reports.put(senderNodeId, new ReceivedReport(report, intervalCount.get()));
  }

  private @Nullable LatencyReport findReport(int nodeId) {
    ReceivedReport received = reports.get(nodeId);
    return received != null && intervalCount.get() - received.interval < REPORT_LIFETIME_INTERVALS
        ? received.report
        : null;
  }
}
