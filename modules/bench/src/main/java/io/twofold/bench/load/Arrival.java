package io.twofold.bench.load;

import io.twofold.model.Reply;

/** A scheduled transaction. Its latency runs from {@code scheduledNanos}, not from its send. */
public record Arrival(Measurement measurement, long scheduledNanos) {
  /** A transaction that has not committed after this time has failed. */
  public static final int TIMEOUT_MS = 10_000;

  /** Returns the time left until the transaction has failed, which is at least 1 ms. */
  public int getRemainingMs() {
    return (int) Math.max(1, TIMEOUT_MS - (System.nanoTime() - scheduledNanos) / 1_000_000);
  }

  /** Records the final reply of a transaction other than a check-in, under the name of its kind. */
  public void complete(String kind, Reply reply) {
    measurement.recordOther(scheduledNanos, kind, reply);
  }
}
