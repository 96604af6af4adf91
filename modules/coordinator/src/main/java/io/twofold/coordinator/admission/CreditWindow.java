package io.twofold.coordinator.admission;

/**
 * How many requests one coordinator shard may have in the queues of one participant: what that
 * answers within its usual delay and {@link #TARGET_QUEUE_MS} more.
 *
 * <p>A request holds a credit until it or a later message is answered, even if its attempt has
 * ended. So a request that is lost, or waits for a lock, a disk or a database, holds none for long.
 */
public final class CreditWindow {
  private static final int TARGET_QUEUE_MS = 100;
  private static final double BASE_DELAY_FACTOR = 1.5;
  private static final int MIN_LIMIT = 4;
  private static final int INITIAL_LIMIT = 32;

  /** After this long without an answer, a probe shows whether the requests are still queued. */
  private static final int PROBE_INTERVAL_MS = 200;

  /** A queue with this delay probably still holds a decision that is due for a resend. */
  private static final int LONG_QUEUE_MS = 500;

  private static final int COMMIT_RESEND_DELAY_MS = 3_000;

  private double limit = INITIAL_LIMIT;
  private long baseDelayMs = Integer.MAX_VALUE;

  /** All send sequences wrap around, so only their differences are meaningful. */
  private int lastSentSequence;

  private int lastAnsweredSequence;

  /** The time of the latest answer or probe, or of the request that ended an idle period. */
  private long lastEventMs;

  /** One request at a time is timed: the requests in flight with it, or 0 if there is none. */
  private int sampleInFlightCount;

  private int sampleSequence;
  private long sampleStartMs;

  /** When the first answer arrived while the sample was overdue, or the maximum if none has. */
  private long overdueAnswerMs;

  private long lastDelayMs;

  /** The attempts that await an answer, whether or not they hold a credit. */
  private int awaitedCount;

  public boolean hasCredit() {
    return countInFlight() < limit;
  }

  /** Takes a credit, even past the limit, and returns the send sequence. A resend takes none. */
  public int recordRequest(long nowMs) {
    if (countInFlight() == 0) {
      lastEventMs = nowMs;
    }
    lastSentSequence++;
    awaitedCount++;
    if (sampleInFlightCount == 0) {
      sampleInFlightCount = countInFlight();
      sampleSequence = lastSentSequence;
      sampleStartMs = nowMs;
      overdueAnswerMs = Long.MAX_VALUE;
    }
    return lastSentSequence;
  }

  /**
   * Returns whether a lock wait of a request would distort the delay, or withhold scarce credit.
   */
  public boolean needsWaitReport(int sendSequence) {
    return sendSequence == sampleSequence || 2 * countInFlight() > limit;
  }

  /** Records the reply to a request, whose delay shows the length of the queue. */
  public void recordReply(int sendSequence, long nowMs) {
    if (endsSample(sendSequence)) {
      updateLimit(nowMs - sampleStartMs);
      lastDelayMs = nowMs - sampleStartMs;
    }
    recordLockWait(sendSequence, nowMs);
  }

  /** Records the report of a lock wait, whose delay says nothing about the queue. */
  public void recordLockWait(int sendSequence, long nowMs) {
    if (endsSample(sendSequence)) {
      sampleInFlightCount = 0;
    }
    recordDequeue(sendSequence, nowMs);
  }

  /** Ends what {@link #recordRequest} began, with or without an answer. */
  public void stopAwaiting() {
    awaitedCount--;
  }

  int getAwaitedCount() {
    return awaitedCount;
  }

  /** Returns the credits of all requests up to {@code sendSequence}. */
  void recordDequeue(int sendSequence, long nowMs) {
    lastEventMs = nowMs;
    if (isQueued(sendSequence)) {
      lastAnsweredSequence = sendSequence;
    }
    long ageMs = nowMs - sampleStartMs;
    if (ageMs > TARGET_QUEUE_MS
        && sampleInFlightCount > 0
        && isQueued(sampleSequence)
        && ageMs > getTargetMs()) {
      overdueAnswerMs = Math.min(overdueAnswerMs, nowMs);
      // After a pause all answers come at once, whereas those of a long queue trickle.
      if (nowMs - overdueAnswerMs > TARGET_QUEUE_MS) {
        limit = Math.clamp(estimateLimit(ageMs), MIN_LIMIT, limit);
      }
    }
  }

  /** Returns whether a request is probably still in a queue, which a resend would lengthen. */
  public boolean isQueued(int sendSequence) {
    return sendSequence - lastAnsweredSequence > 0;
  }

  /** Returns whether the queue is so long that it probably holds a recently sent decision. */
  public boolean hasLongQueue(long nowMs) {
    return sampleInFlightCount > 0
        && isQueued(sampleSequence)
        && Math.max(lastDelayMs, nowMs - sampleStartMs) > LONG_QUEUE_MS;
  }

  /** Returns whether a commit that was first sent at {@code sentAtMs} needs no resend yet. */
  public boolean delaysCommit(long sentAtMs, long nowMs) {
    return hasLongQueue(nowMs) || (!hasCredit() && nowMs - sentAtMs < COMMIT_RESEND_DELAY_MS);
  }

  /** A delay across a change of leader says nothing about the new one. */
  void discardSample() {
    sampleInFlightCount = 0;
    lastDelayMs = 0;
  }

  /** Returns whether a probe is due, whose answer must return {@link #getLastSentSequence}. */
  boolean startProbeIfDue(long nowMs) {
    boolean isDue = countInFlight() > 0 && nowMs - lastEventMs >= PROBE_INTERVAL_MS;
    lastEventMs = isDue ? nowMs : lastEventMs;

    return isDue;
  }

  int getLastSentSequence() {
    return lastSentSequence;
  }

  private boolean endsSample(int sendSequence) {
    return sampleInFlightCount > 0 && sendSequence - sampleSequence >= 0;
  }

  private void updateLimit(long delayMs) {
    if (!isQueued(sampleSequence)) {
      // A queue keeps answering. A silence that a probe has passed is latency or loss.
      baseDelayMs = delayMs;
      return;
    }
    // At the smallest limit, this coordinator shard's requests do not cause the delay.
    boolean isUnloaded = limit <= MIN_LIMIT && sampleInFlightCount <= MIN_LIMIT;
    baseDelayMs = isUnloaded ? delayMs : Math.min(baseDelayMs, delayMs);
    double targetMs = getTargetMs();
    double estimate = estimateLimit(delayMs);
    if (delayMs <= targetMs) {
      limit = Math.clamp(estimate, limit, 2 * limit);
    } else if (lastDelayMs > targetMs) {
      // A single long delay may be a pause.
      limit = Math.clamp(estimate, MIN_LIMIT, limit);
    }
  }

  private double getTargetMs() {
    return BASE_DELAY_FACTOR * (double) baseDelayMs + TARGET_QUEUE_MS;
  }

  private double estimateLimit(long delayMs) {
    return sampleInFlightCount * getTargetMs() / (double) Math.max(1, delayMs);
  }

  private int countInFlight() {
    return lastSentSequence - lastAnsweredSequence;
  }
}
