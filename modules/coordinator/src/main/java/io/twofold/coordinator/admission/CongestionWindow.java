package io.twofold.coordinator.admission;

import java.util.function.IntConsumer;

/**
 * Limits the requests to one participant after they have timed out in its message queue, so that it
 * does not spend its capacity on attempts that have ended. At other times it limits nothing.
 *
 * <p>A request counts as queued until it or a later message is answered, even if its attempt has
 * been aborted. A probe is a message that the participant answers as soon as it dequeues it. So
 * requests that wait for a lock, a disk or a database neither cause congestion nor fill the window.
 */
public final class CongestionWindow {
  /** A timeout after a shorter wait may be due to a pause, a failover or a short deadline. */
  private static final int MIN_TIMED_OUT_WAIT_MS = 1_000;

  /** Congestion starts if the probe after a timeout is unanswered for this long. */
  private static final int PROBE_TIMEOUT_MS = 500;

  /** A probe that is unanswered for this long is repeated, and shows that a queue remains. */
  private static final int SLOW_PROBE_MS = 200;

  /** For how long congestion lasts after the latest sign of it. */
  private static final int CONGESTION_DURATION_MS = 5_000;

  /** After a timeout, the window holds the requests that the participant dequeues in this time. */
  private static final int INITIAL_WINDOW_MS = 500;

  /** The window grows, so that a long round trip or a slow link cannot keep it too small. */
  private static final double WINDOW_GROWTH_MS_PER_MS = 0.02;

  private static final int COMMIT_RESEND_DELAY_MS = 3_000;
  private static final int MIN_WINDOW = 2;
  private static final int RATE_TIME_CONSTANT_MS = 1_000;

  private final IntConsumer probeSender;

  /** All send sequences wrap around, so only their differences are meaningful. */
  private int lastSentSequence;

  private int lastDequeuedSequence;

  /** An exponential moving average over {@link #RATE_TIME_CONSTANT_MS}. */
  private double dequeueRatePerMs;

  /** The send sequence up to which {@link #dequeueRatePerMs} counts, and since when. */
  private int lastCountedSequence;

  private long lastCountedAtMs;
  private boolean isProbing;

  /** The send sequence and the time of the oldest unanswered probe. */
  private int probeSequence;

  private long probeStartMs;
  private long lastProbeMs;
  private boolean hasUnexplainedTimeout;
  private boolean hasRefusedSinceExtension;
  private long growthStartMs;
  private long congestedUntilMs = Long.MIN_VALUE;

  /** {@code probeSender} sends a probe, whose answer returns the given send sequence. */
  CongestionWindow(IntConsumer probeSender) {
    this.probeSender = probeSender;
  }

  /** Returns the {@code decayFactor} for a tick that follows the last after {@code elapsedMs}. */
  static double computeDecayFactor(long elapsedMs) {
    return StrictMath.exp((double) -elapsedMs / RATE_TIME_CONSTANT_MS);
  }

  /** Returns the request's send sequence. A resend is not recorded. */
  public int recordRequest() {
    return ++lastSentSequence;
  }

  /** Records the answer to a request or a probe. */
  public void recordAnswer(int sendSequence) {
    if (isQueued(sendSequence)) {
      lastDequeuedSequence = sendSequence;
    }
  }

  /** Records that a request is unanswered at its deadline, {@code waitMs} after it was sent. */
  public void recordTimeout(int sendSequence, long waitMs) {
    hasUnexplainedTimeout |= waitMs >= MIN_TIMED_OUT_WAIT_MS && isQueued(sendSequence);
  }

  /** Returns whether a transaction that needs the participant may start. */
  boolean tryAdmit(long nowMs) {
    boolean isFull = isCongested(nowMs) && countQueued() >= computeLimit(nowMs);
    hasRefusedSinceExtension |= isFull;
    return !isFull;
  }

  /** Returns whether a request is probably still in the queue, which a resend would lengthen. */
  public boolean isDelayedByCongestion(int sendSequence, long nowMs) {
    return isCongested(nowMs) && isQueued(sendSequence);
  }

  /** Returns whether the queue is so long that it probably holds a recently sent decision. */
  public boolean delaysDecisions(long nowMs) {
    return isCongested(nowMs) && isProbing && nowMs - probeStartMs >= PROBE_TIMEOUT_MS;
  }

  /** Returns whether a commit that was first sent at {@code sentAtMs} needs no resend yet. */
  public boolean delaysCommit(long sentAtMs, long nowMs) {
    return delaysDecisions(nowMs)
        || (isCongested(nowMs) && nowMs - sentAtMs < COMMIT_RESEND_DELAY_MS);
  }

  boolean isCongested(long nowMs) {
    return nowMs < congestedUntilMs;
  }

  /** Returns whether the window sends probes or limits requests. */
  boolean isActive(long nowMs) {
    return isProbing || isCongested(nowMs);
  }

  /** Discards the queued requests and any congestion. */
  void reset() {
    lastDequeuedSequence = lastSentSequence;
    congestedUntilMs = Long.MIN_VALUE;
  }

  void onTick(long nowMs, double decayFactor) {
    updateRate(nowMs, decayFactor);
    if (!isQueued(isProbing ? probeSequence : lastSentSequence)) {
      isProbing = false;
      hasUnexplainedTimeout = false;
    }
    if (isProbing) {
      checkUnansweredProbe(nowMs);
    } else if (hasUnexplainedTimeout || (isCongested(nowMs) && needsProbe(nowMs))) {
      isProbing = true;
      probeSequence = lastSentSequence;
      probeStartMs = nowMs;
      sendProbe(nowMs);
    }
  }

  /** One late answer can dequeue many requests, whose rate is averaged over its whole delay. */
  private void updateRate(long nowMs, double decayFactor) {
    int dequeuedCount = lastDequeuedSequence - lastCountedSequence;
    long periodMs = Math.max(RATE_TIME_CONSTANT_MS, nowMs - lastCountedAtMs);
    // Idle time says nothing about the participant's capacity.
    if (dequeuedCount > 0 || countQueued() > 0) {
      dequeueRatePerMs = dequeueRatePerMs * decayFactor + (double) dequeuedCount / periodMs;
    }
    if (dequeuedCount > 0 || countQueued() == 0) {
      lastCountedSequence = lastDequeuedSequence;
      lastCountedAtMs = nowMs;
    }
  }

  /** Requests that wait for a lock or were lost stop counting only through a later answer. */
  private boolean needsProbe(long nowMs) {
    return countQueued() >= computeLimit(nowMs) / 2 || nowMs - lastCountedAtMs >= PROBE_TIMEOUT_MS;
  }

  private void checkUnansweredProbe(long nowMs) {
    long waitMs = nowMs - probeStartMs;
    if (hasUnexplainedTimeout && waitMs >= PROBE_TIMEOUT_MS) {
      hasUnexplainedTimeout = false;
      growthStartMs = nowMs;
      extendCongestion(nowMs);
    } else if (hasRefusedSinceExtension && waitMs >= SLOW_PROBE_MS && isCongested(nowMs)) {
      extendCongestion(nowMs);
    }
    if (nowMs - lastProbeMs >= SLOW_PROBE_MS) {
      sendProbe(nowMs);
    }
  }

  private void sendProbe(long nowMs) {
    lastProbeMs = nowMs;
    probeSender.accept(lastSentSequence);
  }

  private void extendCongestion(long nowMs) {
    congestedUntilMs = nowMs + CONGESTION_DURATION_MS;
    hasRefusedSinceExtension = false;
  }

  private double computeLimit(long nowMs) {
    double windowMs = INITIAL_WINDOW_MS + WINDOW_GROWTH_MS_PER_MS * (nowMs - growthStartMs);
    return MIN_WINDOW + windowMs * dequeueRatePerMs;
  }

  private int countQueued() {
    return lastSentSequence - lastDequeuedSequence;
  }

  private boolean isQueued(int sendSequence) {
    return sendSequence - lastDequeuedSequence > 0;
  }
}
