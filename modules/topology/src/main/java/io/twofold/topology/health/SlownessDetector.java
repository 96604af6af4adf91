package io.twofold.topology.health;

/**
 * Turns one node's waits into its latency, and decides whether that makes the node slow (R250). It
 * reads no clock.
 */
public final class SlownessDetector {
  /** A node is slow above this multiple of its peers' latency, plus the margin. */
  private static final double SLOW_FACTOR = 2;

  private static final double SLOW_MARGIN_MS = 8;

  /** It stays slow until it is below this multiple, plus half of the margin. */
  private static final double RECOVERY_FACTOR = 1.5;

  /** A write that is pending at the end of so many consecutive intervals is stalled. */
  private static final int STALL_INTERVALS = 3;

  /**
   * For this long a sync of over an interval is expected again, so a peer's stall is no outlier.
   */
  private static final int LONG_SYNC_INTERVALS = 30;

  /** For this long after a pause, the node's links may be impaired by its backlog. */
  private static final int PAUSE_RECOVERY_INTERVALS = 20;

  /** A queue counts once it has never drained for so long, since a backlog moves among nodes. */
  private static final int STANDING_QUEUE_INTERVALS = 50;

  /** A shorter queue only makes batches larger. */
  static final long MIN_STANDING_QUEUE_MS = 50;

  /** A saturated loop counts above this multiple of the peers' latency, plus the margin. */
  private static final double SATURATION_FACTOR = 1.25;

  private static final double SATURATION_MARGIN_MS = 2;

  /**
   * The waits of one heartbeat interval.
   *
   * @param wakeUpMs the longest delay of a thread's wake-up: steal, run queues and pauses
   * @param syncMs the longest time from a write to the log until its sync
   * @param pendingSyncMs the age of the oldest write that is not synced yet
   * @param queueMs the longest wait of a message in the inbox of any loop
   * @param linkMs the node's round trip to its peers if they find its links slow, or else 0
   */
  record Waits(double wakeUpMs, long syncMs, long pendingSyncMs, long queueMs, long linkMs) {}

  /** The latency that the node's peers expect of themselves. Two peers give two medians. */
  record Reference(double lowerMedianMs, double upperMedianMs) {
    static final Reference NONE = new Reference(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  private final WaitHistory wakeUps = new WaitHistory();
  private final WaitHistory syncs = new WaitHistory();
  private final WaitHistory queues = new WaitHistory();
  private int pendingIntervalCount;
  private double machineMs;
  private double queueMs;
  private double expectedMs;
  private boolean isMachineSlow;
  private boolean isSlow;

  /** The longest wait that leading has caused since the last trial. Followers do not have it. */
  private double leadingMs;

  /** Returns whether a latency is so much higher than another that a change of leader pays. */
  public static boolean isMuchSlower(double latencyMs, double referenceMs) {
    return latencyMs > SLOW_FACTOR * referenceMs + SLOW_MARGIN_MS;
  }

  /** Like {@link #isMuchSlower}, for a node that is slow already. */
  public static boolean isStillSlower(double latencyMs, double referenceMs) {
    return latencyMs > RECOVERY_FACTOR * referenceMs + SLOW_MARGIN_MS / 2;
  }

  void onInterval(Waits waits, Reference reference, boolean isBackingOff) {
    wakeUps.addSample(waits.wakeUpMs);
    syncs.addSample((double) waits.syncMs);
    queues.addSample((double) waits.queueMs);
    boolean isSameWrite =
        waits.pendingSyncMs >= (long) pendingIntervalCount * Heartbeat.INTERVAL_MS - 1;
    pendingIntervalCount =
        waits.pendingSyncMs > 0 ? (isSameWrite ? pendingIntervalCount : 0) + 1 : 0;
    // A single write is weak evidence, so most peers must be faster.
    boolean isStalled =
        pendingIntervalCount >= STALL_INTERVALS
            && isMuchSlower((double) waits.pendingSyncMs, reference.upperMedianMs);
    double stallMs = isStalled ? (double) waits.pendingSyncMs : 0;
    machineMs = wakeUps.computeTypicalMs() + Math.max(syncs.computeTypicalMs(), stallMs);
    queueMs = measureQueueMs(STANDING_QUEUE_INTERVALS);
    boolean hasPaused = wakeUps.computeMaxMs(PAUSE_RECOVERY_INTERVALS) >= Heartbeat.INTERVAL_MS;
    long linkMs = hasPaused ? 0 : waits.linkMs;
    leadingMs = Math.max(isBackingOff ? leadingMs : 0, queueMs + linkMs);
    double peakSyncMs = syncs.computeMaxMs(LONG_SYNC_INTERVALS);
    double longSyncMs = peakSyncMs < Heartbeat.INTERVAL_MS ? 0 : peakSyncMs;
    expectedMs =
        Math.max(machineMs, Math.max(longSyncMs, (double) waits.pendingSyncMs))
            + Math.max(leadingMs, measureQueueMs(STALL_INTERVALS));
    isMachineSlow =
        isMachineSlow
            ? isStillSlower(machineMs, reference.lowerMedianMs)
            : isMuchSlower(machineMs, reference.lowerMedianMs);
    isSlow = isMachineSlow || linkMs > 0 || isMuchSlower(getLatencyMs(), reference.lowerMedianMs);
  }

  /**
   * Returns the queue for which a saturated loop counts. Credits keep its backlog out of the inbox.
   * On a machine that is no slower than its peers, the saturation would follow the shard.
   */
  long estimateSaturationMs(Reference reference) {
    return machineMs > SATURATION_FACTOR * reference.lowerMedianMs + SATURATION_MARGIN_MS
        ? MIN_STANDING_QUEUE_MS
        : 0;
  }

  /** Returns whether the node would be slow without its queues and links. */
  boolean isMachineSlow() {
    return isMachineSlow;
  }

  LatencyReport createReport(boolean hasBusyLoop) {
    return new LatencyReport(
        Math.round(1_000 * getLatencyMs()), Math.round(1_000 * expectedMs), isSlow, hasBusyLoop);
  }

  /** Returns the part of the latency that does not fall when the node leads fewer shards. */
  double getMachineLatencyMs() {
    return machineMs;
  }

  /** Returns the longest pause that may still show in a round trip. */
  long getRecentPauseMs() {
    return (long) wakeUps.computeMaxMs(STALL_INTERVALS);
  }

  private double measureQueueMs(int intervalCount) {
    double minMs = queues.computeMinMs(intervalCount);
    return minMs < MIN_STANDING_QUEUE_MS ? 0 : minMs;
  }

  private double getLatencyMs() {
    return machineMs + queueMs;
  }
}
