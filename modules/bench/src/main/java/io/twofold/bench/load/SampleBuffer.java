package io.twofold.bench.load;

/**
 * Collects one thread's check-in results and passes them on in batches, so that the histograms
 * which all threads share do not move between cores for each one.
 */
final class SampleBuffer {
  private static final int CAPACITY = 4096;

  private final Object sinkLock;
  private final Measurement.CheckInListener sink;
  private final int[] depots = new int[CAPACITY];
  private final long[] scheduledNanos = new long[CAPACITY];
  private final long[] latencyNanos = new long[CAPACITY];
  private final Outcome[] outcomes = new Outcome[CAPACITY];
  private int size;

  SampleBuffer(Object sinkLock, Measurement.CheckInListener sink) {
    this.sinkLock = sinkLock;
    this.sink = sink;
  }

  synchronized void add(int depot, long scheduled, long latency, Outcome outcome) {
    depots[size] = depot;
    scheduledNanos[size] = scheduled;
    latencyNanos[size] = latency;
    outcomes[size] = outcome;
    if (++size == CAPACITY) {
      flush();
    }
  }

  synchronized void flush() {
    synchronized (sinkLock) {
      for (int i = 0; i < size; i++) {
        sink.onCheckIn(depots[i], scheduledNanos[i], latencyNanos[i], outcomes[i]);
      }
    }
    size = 0;
  }
}
