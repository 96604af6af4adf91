package io.twofold.runtime.system;

import java.util.ArrayList;
import java.util.List;

/**
 * Holds a process to a budget of frames per second, and spends it where waiting costs most.
 *
 * <p>Within the budget every frame goes at once. Beyond it, the link with the largest product of
 * queued bytes and waiting time goes first. A link's frame rate is then proportional to the square
 * root of its traffic, which minimizes the mean wait of a byte: replication links, which every
 * transaction crosses, stay fast while the fan-out to many shards is batched.
 */
final class FlushScheduler {
  private static final int BURST_FRAME_COUNT = 32;

  /** Added to each link's bytes, so that a small message does not wait much longer than others. */
  private static final int BASE_WEIGHT_BYTES = 1 << 10;

  /** A connection with a frame to send. */
  interface Link {
    int getQueuedBytes();

    /** Sends the frame, or returns false if that is impossible now. */
    boolean flush();
  }

  private record WaitingLink(Link link, long sinceNs) {
    double computeUrgency(long nowNs) {
      return (link.getQueuedBytes() + BASE_WEIGHT_BYTES) * (nowNs - sinceNs + 1.0);
    }
  }

  private final List<WaitingLink> waitingLinks = new ArrayList<>();
  private final long frameCostNs;

  /** A token bucket, kept as the time from which it allows the next frame. */
  private long nextFrameNs;

  FlushScheduler(int framesPerSecond, long nowNs) {
    this.frameCostNs = 1_000_000_000L / Math.max(1, framesPerSecond);
    this.nextFrameNs = nowNs;
  }

  void add(Link link, long nowNs) {
    waitingLinks.add(new WaitingLink(link, nowNs));
  }

  boolean isEmpty() {
    return waitingLinks.isEmpty();
  }

  /** Returns the time from which the next frame may go. */
  long getNextFrameNs() {
    return nextFrameNs;
  }

  private long getDelayNs(long nowNs) {
    return nextFrameNs - nowNs;
  }

  /** Flushes as many links as the budget allows. */
  void flush(long nowNs) {
    nextFrameNs = nowNs + Math.max(getDelayNs(nowNs), -BURST_FRAME_COUNT * frameCostNs);
    while (!waitingLinks.isEmpty() && getDelayNs(nowNs) <= 0) {
      if (waitingLinks.remove(findMostUrgent(nowNs)).link.flush()) {
        nextFrameNs += frameCostNs;
      }
    }
  }

  private int findMostUrgent(long nowNs) {
    int bestIndex = 0;
    double bestUrgency = 0;
    for (int index = 0; index < waitingLinks.size(); index++) {
      double urgency = waitingLinks.get(index).computeUrgency(nowNs);
      if (urgency > bestUrgency) {
        bestIndex = index;
        bestUrgency = urgency;
      }
    }
    return bestIndex;
  }
}
