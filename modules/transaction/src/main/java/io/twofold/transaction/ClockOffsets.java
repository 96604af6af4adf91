package io.twofold.transaction;

import io.twofold.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Converts the coordinator nodes' Unix times to the loop's time, so that a wrong clock gives no
 * request an advantage in a lock queue.
 *
 * <p>A node's offset is the recent minimum of arrival time minus send time. All nodes whose clocks
 * agree with the local one share one offset, so that every shard orders their steps identically.
 */
final class ClockOffsets {
  /** The largest difference between a node's measured offset and the one that is applied. */
  private static final long TOLERANCE_MS = 25;

  /** A sample counts for one to two windows. */
  private static final long WINDOW_MS = 1_000;

  private static final class OffsetSamples {
    private long windowIndex;
    private long currentMinimumMs = Long.MAX_VALUE;
    private long previousMinimumMs = Long.MAX_VALUE;

    /** Adds {@code offsetMs}, and returns the minimum of the current and the previous window. */
    long addSample(long offsetMs, long nowMs) {
      long newWindowIndex = Math.floorDiv(nowMs, WINDOW_MS);
      if (newWindowIndex != windowIndex) {
        previousMinimumMs = newWindowIndex == windowIndex + 1 ? currentMinimumMs : Long.MAX_VALUE;
        currentMinimumMs = Long.MAX_VALUE;
        windowIndex = newWindowIndex;
      }
      currentMinimumMs = Math.min(currentMinimumMs, offsetMs);
      return Math.min(currentMinimumMs, previousMinimumMs);
    }
  }

  private final EventLoop loop;
  private final Int2ObjectOpenHashMap<OffsetSamples> samplesByNodeId =
      new Int2ObjectOpenHashMap<>();

  /** The loop's time minus the local Unix time. It ignores jitter, which would reorder steps. */
  private long localOffsetMs;

  private long nextLocalCheckMs = Long.MIN_VALUE;

  ClockOffsets(EventLoop loop) {
    this.loop = loop;
  }

  /** Converts {@code sendTimeMs}, the Unix time in a request that arrives from {@code nodeId}. */
  long convertToLoopTimeMs(int nodeId, long sendTimeMs) {
    long nowMs = loop.nowMs();
    if (nowMs >= nextLocalCheckMs) {
      nextLocalCheckMs = nowMs + WINDOW_MS;
      long offsetMs = loop.readClockMs() - loop.wallClockMs();
      if (Math.abs(offsetMs - localOffsetMs) > TOLERANCE_MS / 2) {
        localOffsetMs = offsetMs;
      }
    }
    long measuredOffsetMs =
        samplesByNodeId
            .computeIfAbsent(nodeId, _ -> new OffsetSamples())
            .addSample(nowMs - sendTimeMs, nowMs);
    return sendTimeMs
        + Math.clamp(
            localOffsetMs, measuredOffsetMs - TOLERANCE_MS, measuredOffsetMs + TOLERANCE_MS);
  }
}
