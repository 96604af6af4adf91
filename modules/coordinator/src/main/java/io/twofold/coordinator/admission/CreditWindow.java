package io.twofold.coordinator.admission;

import java.util.function.LongUnaryOperator;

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

  /** Short of a long queue, one sample lowers the limit to no less than this fraction. */
  private static final double MIN_DECREASE_FACTOR = 0.75;

  /** A coordinator whose own log stalls must not open its windows without bound. */
  private static final int MAX_OWN_DELAY_MS = 150;

  /** A window below its initial limit grows until the queue exceeds the target by this much. */
  private static final int SMALL_WINDOW_EXTRA_QUEUE_MS = 150;

  /**
   * For this long after congestion, a window grows by {@link #SLOW_GROWTH_FACTOR} for each sample.
   */
  private static final int SLOW_GROWTH_MS = 1_000;

  private static final double SLOW_GROWTH_FACTOR = 1.1;

  /** Below the coordinator's tick, so that each tick asks whether the congestion has ended. */
  private static final int CONGESTED_PROBE_INTERVAL_MS = 5;

  /** After this long without an answer, a probe shows whether the requests are still queued. */
  private static final int PROBE_INTERVAL_MS = 200;

  /** A queue with this delay probably still holds a decision that is due for a resend. */
  private static final int LONG_QUEUE_MS = 500;

  private static final int COMMIT_RESEND_DELAY_MS = 3_000;

  /** After this long without an answer to its probes, a participant has no credit. */
  private static final int MAX_SILENCE_MS = 2_000;

  private final int initialLimit;
  private double limit;
  private long baseDelayMs = Integer.MAX_VALUE;

  /** No vote is faster, whatever the shortest delay was. */
  private long minDelayMs;

  /** All send sequences wrap around, so only their differences are meaningful. */
  private int lastSentSequence;

  private int lastAnsweredSequence;

  /** The time of the latest answer or probe, or of the request that ended an idle period. */
  private long lastEventMs;

  /** One request at a time is timed: the requests in flight with it, or 0 if there is none. */
  private int sampleInFlightCount;

  private int sampleSequence;
  private double sampleStartLimit;
  private long sampleStartMs;
  private long sampleQueuedUntilMs;

  /** When the first answer arrived while the sample was overdue, or the maximum if none has. */
  private long overdueAnswerMs;

  private long lastDelayMs;

  /** No message that was sent before this time is still in a queue. */
  private long dequeuedSendTimeMs = Long.MIN_VALUE;

  private int lastProbeSequence;

  /** The intervals of the probes since the latest answer, so a pause of this node adds little. */
  private int silenceMs;

  /** The attempts that await an answer, whether or not they hold a credit. */
  private int awaitedCount;

  private int replyCount;
  private boolean isCongested;
  private long slowGrowthEndMs = Long.MIN_VALUE;

  /** The time of the latest probe, or of the refusal that reported the congestion. */
  private long lastProbeMs;

  CreditWindow(int initialLimit) {
    this.initialLimit = initialLimit;
    limit = initialLimit;
  }

  /** A congested participant grants no credit to a request that {@code writes} (R73). */
  public boolean hasCredit(boolean writes) {
    return countInFlight() < limit && !(writes && isCongested) && !isSilent();
  }

  /**
   * Sets the delays that no queue of the participant causes, and that a smaller window would not
   * shorten.
   *
   * @param zoneRoundTripMs once a near zone fails, each vote awaits the farthest one
   * @param decisionDelayMs the time that the coordinator's own log takes to commit. On a slow
   *     machine it grows like the time that requests and votes spend there.
   */
  void setExternalDelays(long zoneRoundTripMs, long decisionDelayMs) {
    minDelayMs = Math.max(zoneRoundTripMs, Math.min(decisionDelayMs, MAX_OWN_DELAY_MS));
  }

  boolean isSilent() {
    return silenceMs >= MAX_SILENCE_MS;
  }

  public boolean isCongested() {
    return isCongested;
  }

  /** Records a refusal for congestion. Half of what was in flight may be sent once that ends. */
  public void recordCongestion(long nowMs) {
    if (!isCongested) {
      isCongested = true;
      lastProbeMs = nowMs;
      lowerLimit(countInFlight() / 2.0);
    }
  }

  void recordProbeAnswer(int sendSequence, boolean isStillCongested, long nowMs) {
    recordDequeue(sendSequence, nowMs);
    if (sendSequence == lastProbeSequence) {
      dequeuedSendTimeMs = Math.max(dequeuedSendTimeMs, lastProbeMs);
    }
    if (isCongested && !isStillCongested) {
      isCongested = false;
      slowGrowthEndMs = nowMs + SLOW_GROWTH_MS;
    }
  }

  /** Returns the number of replies since the previous call. */
  int takeReplyCount() {
    int count = replyCount;
    replyCount = 0;
    return count;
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
      sampleStartLimit = limit;
      overdueAnswerMs = Long.MAX_VALUE;
    } else if (nowMs == sampleStartMs) {
      // The rest of its batch is answered with it, so its delay is that of all.
      sampleInFlightCount = Math.max(sampleInFlightCount, countInFlight());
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
    replyCount++;
    if (endsSample(sendSequence)) {
      updateLimit(nowMs);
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
  private void recordDequeue(int sendSequence, long nowMs) {
    lastEventMs = nowMs;
    silenceMs = 0;
    if (isSampleQueued()) {
      sampleQueuedUntilMs = nowMs;
      if (endsSample(sendSequence)) {
        dequeuedSendTimeMs = sampleStartMs;
      }
    }
    if (isQueued(sendSequence)) {
      lastAnsweredSequence = sendSequence;
    }
    long ageMs = nowMs - sampleStartMs;
    if (ageMs > TARGET_QUEUE_MS && isSampleQueued() && ageMs > getTargetMs()) {
      overdueAnswerMs = Math.min(overdueAnswerMs, nowMs);
      // After a pause all answers come at once, whereas those of a long queue trickle.
      if (nowMs - overdueAnswerMs > TARGET_QUEUE_MS) {
        lowerLimit(estimateLimit(ageMs));
      }
    }
  }

  /** Returns whether a request is probably still in a queue, which a resend would lengthen. */
  public boolean isQueued(int sendSequence) {
    return sendSequence - lastAnsweredSequence > 0;
  }

  /** Returns whether the queue is so long that it probably holds a recently sent decision. */
  public boolean hasLongQueue(long nowMs) {
    long sampleAgeMs = isSampleQueued() ? nowMs - sampleStartMs : 0;
    return countInFlight() > 0 && Math.max(lastDelayMs, sampleAgeMs) > LONG_QUEUE_MS;
  }

  /** Returns whether a commit that was first sent at {@code sentAtMs} needs no resend yet. */
  public boolean delaysCommit(long sentAtMs, long nowMs) {
    return (countInFlight() > 0 && dequeuedSendTimeMs < sentAtMs + TARGET_QUEUE_MS)
        || hasLongQueue(nowMs)
        || (!hasCredit(false) && nowMs - sentAtMs < COMMIT_RESEND_DELAY_MS);
  }

  /** A delay or silence across a change of leader says nothing about the new one. */
  void recordLeaderChange() {
    silenceMs = 0;
    sampleInFlightCount = 0;
    lastDelayMs = 0;
  }

  /**
   * Returns whether a probe is due, whose answer must return {@link #getLastSentSequence}.
   *
   * @param timeoutScaler lengthens a timeout while the link to the participant is saturated
   */
  boolean startProbeIfDue(long nowMs, LongUnaryOperator timeoutScaler) {
    boolean isDue =
        isCongested
            ? nowMs - lastProbeMs >= timeoutScaler.applyAsLong(CONGESTED_PROBE_INTERVAL_MS)
            : countInFlight() > 0
                && nowMs - lastEventMs >= PROBE_INTERVAL_MS
                && nowMs - lastEventMs >= timeoutScaler.applyAsLong(PROBE_INTERVAL_MS);
    if (isDue) {
      lastEventMs = nowMs;
      lastProbeMs = nowMs;
      lastProbeSequence = lastSentSequence;
      if (!isSilent()) {
        silenceMs += isCongested ? CONGESTED_PROBE_INTERVAL_MS : PROBE_INTERVAL_MS;
      }
    }
    return isDue;
  }

  int getLastSentSequence() {
    return lastSentSequence;
  }

  private boolean isSampleQueued() {
    return sampleInFlightCount > 0 && isQueued(sampleSequence);
  }

  private boolean endsSample(int sendSequence) {
    return sampleInFlightCount > 0 && sendSequence - sampleSequence >= 0;
  }

  private void updateLimit(long nowMs) {
    long delayMs = nowMs - sampleStartMs;
    if (!isQueued(sampleSequence)) {
      // A probe has passed the request, so the time since then is latency or loss, not a queue.
      baseDelayMs = Math.min(delayMs, Math.max(baseDelayMs, nowMs - sampleQueuedUntilMs));
      return;
    }
    // At the smallest limit, this coordinator shard's requests do not cause the delay.
    boolean isUnloaded = limit <= MIN_LIMIT && sampleInFlightCount <= MIN_LIMIT;
    baseDelayMs = isUnloaded ? delayMs : Math.min(baseDelayMs, delayMs);
    double targetMs = getTargetMs();
    double estimate = estimateLimit(delayMs);
    if (delayMs <= targetMs || estimate > limit) {
      limit =
          Math.clamp(estimate, limit, (nowMs < slowGrowthEndMs ? SLOW_GROWTH_FACTOR : 2) * limit);
    } else if (lastDelayMs > targetMs) {
      // A single long delay may be a pause.
      lowerLimit(estimate);
    }
  }

  private void lowerLimit(double newLimit) {
    limit = Math.min(limit, Math.max(MIN_LIMIT, newLimit));
  }

  private double getTargetMs() {
    return getUnqueuedDelayMs() + TARGET_QUEUE_MS;
  }

  private double getUnqueuedDelayMs() {
    return BASE_DELAY_FACTOR * (double) Math.max(baseDelayMs, minDelayMs);
  }

  /**
   * Only a long queue takes the limit below the initial one. A shorter delay is often that of busy
   * processors, which small windows do not shorten, and the smallest window limits all others.
   */
  private double estimateLimit(long delayMs) {
    double ratePerMs = sampleInFlightCount / (double) Math.max(1, delayMs);
    double estimate = ratePerMs * getTargetMs();
    if (delayMs > getUnqueuedDelayMs() + LONG_QUEUE_MS) {
      return estimate;
    }
    double floor = Math.max(limit, estimate + ratePerMs * SMALL_WINDOW_EXTRA_QUEUE_MS);
    return Math.max(
        estimate, Math.max(Math.min(floor, initialLimit), MIN_DECREASE_FACTOR * sampleStartLimit));
  }

  private int countInFlight() {
    return lastSentSequence - lastAnsweredSequence;
  }
}
