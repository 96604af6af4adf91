package io.twofold.server.grpc;

/**
 * Computes a stream's {@code request_limit}, which keeps a backlog in its client. There it costs
 * the node nothing, whereas a refusal is read, answered and sent again (journal/overload.md).
 *
 * <p>The window bounds the requests that are in transit or wait to start. It shrinks while they
 * wait longer than a target, and grows otherwise. Started requests do not count, so lock waiters
 * cannot close it.
 */
final class StreamWindow {
  private static final int MIN_SIZE = 64;

  /** A client that reconnects after an outage has a backlog, which must not precede new calls. */
  private static final int INITIAL_SIZE = 1_024;

  /** Beyond this, the HTTP/2 window is the limit. */
  private static final int MAX_SIZE = 16_384;

  private static final double TARGET_WAIT_NANOS = 15e6;

  /** After a longer wait the window is far too large, as it is when an overload begins. */
  private static final long RESET_WAIT_NANOS = 60_000_000;

  /** The growth for a request that did not wait. More would oscillate on a long round trip. */
  private static final double GAIN = 0.15;

  /** The client is told of each change by this fraction of the window. */
  private static final int UPDATES_PER_WINDOW = 4;

  private double size = INITIAL_SIZE;
  private int waitingCount;
  private long finishedCount;
  private long sentLimit;

  void onQueued() {
    waitingCount++;
  }

  /** Records a request that was refused at once, or that never waits. */
  void onPassed() {
    finishedCount++;
  }

  /** Records a new transaction that starts or is refused after {@code waitedNanos}. */
  void onDequeued(long waitedNanos) {
    if (waitedNanos > RESET_WAIT_NANOS) {
      size = Math.min(size, waitingCount);
    }
    size = Math.clamp(size + GAIN * (1 - waitedNanos / TARGET_WAIT_NANOS), MIN_SIZE, MAX_SIZE);
    waitingCount--;
    finishedCount++;
  }

  boolean isUpdateDue() {
    return Math.abs(finishedCount + size - sentLimit) * UPDATES_PER_WINDOW >= size;
  }

  /** Returns the limit, which the caller sends. */
  long takeLimit() {
    sentLimit = finishedCount + (long) size;
    return sentLimit;
  }
}
