package io.twofold.client;

import java.util.concurrent.TimeUnit;

/** The shortest time in which a stream's node has answered, which bounds the round trip. */
final class RoundTripEstimate {
  /** One for a ping, and one for the retransmission of a lost packet. */
  private static final int ROUND_TRIPS_PER_SILENCE = 2;

  /** A slower answer shows a busy node, not a distant one. */
  private static final long MAX_ROUND_TRIP_MS = 500;

  private long minNanos = TimeUnit.MILLISECONDS.toNanos(MAX_ROUND_TRIP_MS);

  void addSample(long durationNanos) {
    minNanos = Math.min(minNanos, durationNanos);
  }

  /** Returns the ticks of silence that the distance to the node explains. */
  int getSilenceTicks() {
    return (int)
        (ROUND_TRIPS_PER_SILENCE * TimeUnit.NANOSECONDS.toMillis(minNanos) / NodeStream.TICK_MS);
  }
}
