package io.twofold.document.store;

/**
 * Spaces the large writes of all document shards that a node leads, so that they cannot saturate
 * its followers' disks and checkpoints. Thread-safe.
 */
public final class WritePacer {
  private static final long BURST_MS = 1_000;

  private final double bytesPerMs;
  private double busyUntilMs = Double.NEGATIVE_INFINITY;

  public WritePacer(long bytesPerSecond) {
    this.bytesPerMs = Math.max(1 << 20, bytesPerSecond) / 1000.0;
  }

  /** Counts a write, and returns for how long it must wait. */
  synchronized long reserveDelayMs(long nowMs, long byteCount) {
    double startMs = Math.max(busyUntilMs, (double) (nowMs - BURST_MS));
    busyUntilMs = startMs + byteCount / bytesPerMs;
    return Math.max(0, (long) startMs - nowMs);
  }
}
