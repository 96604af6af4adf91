package io.twofold.raft;

/**
 * How many chunks of a snapshot may be unacknowledged. As in LEDBAT (RFC 6817), it grows while a
 * chunk takes little longer than the fastest one did, and shrinks otherwise. That time includes the
 * read, the link and the peer's synced write, so a transfer takes what all three can spare (R132).
 */
final class TransferWindow {
  /** The queueing delay at which the window is stable. Commits may wait in the same queues. */
  private static final double TARGET_DELAY_MS = 10;

  /** Below one chunk the sender pauses between two. It never stops, since a replica is missing. */
  private static final double MIN_CHUNK_COUNT = 0.25;

  private static final double MAX_CHUNK_COUNT = 32;
  private static final double MAX_STEP = 0.25;
  private static final long MAX_PAUSE_MS = 200;

  private double chunkCount = 1;
  private int maxChunkBytes;
  private long minDurationMs = Long.MAX_VALUE;
  private long lastDurationMs;

  int getChunkCount() {
    return (int) Math.max(1, chunkCount);
  }

  /** Returns how long the next chunk must wait after an acknowledgement. */
  long getPauseMs() {
    return Math.clamp((long) (lastDurationMs * (1 / chunkCount - 1)), 0, MAX_PAUSE_MS);
  }

  /** {@code durationMs} runs from the start of the chunk's read to its acknowledgement. */
  void onAcknowledged(int byteCount, long durationMs) {
    // Only chunks of a similar size have comparable durations.
    if (byteCount / 2 > maxChunkBytes) {
      maxChunkBytes = byteCount;
      minDurationMs = Long.MAX_VALUE;
    }
    lastDurationMs = durationMs;
    if (byteCount >= maxChunkBytes / 2) {
      minDurationMs = Math.min(minDurationMs, durationMs);
      double gain = Math.max(-1, 1 - (durationMs - minDurationMs) / TARGET_DELAY_MS);
      chunkCount =
          Math.clamp(
              chunkCount + gain * Math.min(MAX_STEP, 1 / chunkCount),
              MIN_CHUNK_COUNT,
              MAX_CHUNK_COUNT);
    }
  }

  void onTimeout() {
    chunkCount = Math.min(chunkCount, 1);
  }
}
