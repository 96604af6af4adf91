package io.twofold.api;

import java.util.concurrent.atomic.LongAdder;

/**
 * Chooses the period at which one-shot transactions are admitted together (journal/ticks.md).
 * Thread-safe.
 *
 * <p>A sync, a peer frame and a wake-up cost the same for one transaction as for hundreds. If
 * transactions enter at multiples of a period on the wall clock, every node handles one burst for
 * each tick. Periods are halves of a common maximum, so that the ticks of all senders coincide. A
 * wrong clock only adds bursts.
 *
 * <p>Callers that await each reply would send less under ticks. So a longer period is a trial,
 * which ends if the rate falls, and a window without ticks repeats that trial from time to time.
 */
public final class TickSchedule {
  /** The rate, in transactions per second, that each millisecond of a period requires. */
  public static final int RATE_PER_PERIOD_MS = 1_000;

  /** A transaction with a shorter timeout never waits for a tick. */
  public static final int MIN_TIMEOUT_MS = 200;

  /** A commit takes longer than this, so a shorter period would leave no node idle. */
  private static final int MIN_PERIOD_MS = 2;

  /**
   * A rate that allows only a shorter period gets no ticks, which would add latency for no gain.
   */
  private static final int MIN_LOW_RATE_PERIOD_MS = 5;

  /** Each stage works through a larger burst for so long that the next one sits idle. */
  private static final int MAX_TRANSACTIONS_PER_GATEWAY = 500;

  /** Steps never wait, so with fewer transactions for each step the nodes stay awake anyway. */
  private static final int MIN_TRANSACTIONS_PER_STEP = 4;

  /** A rate that falls to this fraction in one slice ends the ticks, as when one caller remains. */
  private static final double COLLAPSED_RATE_FRACTION = 0.6;

  private static final int SLICE_MS = 32;

  /** A window has whole slices, and ends with this many transactions or after the maximum. */
  private static final int MIN_WINDOW_COUNT = 1_000;

  private static final int MIN_WINDOW_MS = 3 * SLICE_MS;
  private static final int MAX_WINDOW_MS = 12 * SLICE_MS;

  /** Windows whose rates differ by less count as equal. The random error of each is 3%. */
  private static final double EQUAL_RATE_FRACTION = 0.88;

  private static final int MIN_TRIAL_INTERVAL_MS = 500;
  private static final int MAX_TRIAL_INTERVAL_MS = 16_000;

  private final int ratePerPeriodMs;
  private final LongAdder sliceCount = new LongAdder();
  private final LongAdder stepCount = new LongAdder();
  private volatile int maxPeriodMs;
  private volatile int gatewayCount = 1;
  private volatile int periodMs;
  private volatile long sliceStartMs;

  // The remaining fields are guarded by this.
  private long windowStartMs;
  private long windowCount;
  private double previousRate;
  private boolean isTrial;
  private boolean hasPassedTrial;

  /** Doubles while the trials have the same result. */
  private int trialIntervalMs = MIN_TRIAL_INTERVAL_MS;

  private long nextTrialMs;

  public TickSchedule(int ratePerPeriodMs, int maxPeriodMs, long nowMs) {
    this.ratePerPeriodMs = ratePerPeriodMs;
    this.maxPeriodMs = maxPeriodMs;
    this.sliceStartMs = nowMs;
    this.windowStartMs = nowMs;
    this.nextTrialMs = nowMs;
  }

  /** Returns the time until the next multiple of {@code period}, in the unit of both arguments. */
  public static long computeDelay(long wallClockTime, long period) {
    return period - Math.floorMod(wallClockTime, period);
  }

  /** Describes the gateways among which a client divides its transactions. */
  public void setGateways(int count, int newMaxPeriodMs) {
    gatewayCount = count;
    maxPeriodMs = newMaxPeriodMs;
  }

  /** Counts a request that cannot wait for a tick. */
  public void recordStep() {
    stepCount.increment();
  }

  /** Counts one-shot transactions, and returns their period, or 0 if they start at once. */
  public int recordTransactions(int count, long nowMs) {
    sliceCount.add(count);
    if (nowMs - sliceStartMs >= SLICE_MS) {
      endSlice(nowMs);
    }
    return periodMs;
  }

  private synchronized void endSlice(long nowMs) {
    if (nowMs - sliceStartMs < SLICE_MS) {
      return;
    }
    long count = sliceCount.sumThenReset();
    double sliceRate = 1000.0 * count / (nowMs - sliceStartMs);
    sliceStartMs = nowMs;
    windowCount += count;
    long windowMs = nowMs - windowStartMs;
    if (periodMs > 0 && isCollapsed(sliceRate)) {
      periodMs = 0;
      endWindow(sliceRate, nowMs);
    } else if (windowMs >= (windowCount >= MIN_WINDOW_COUNT ? MIN_WINDOW_MS : MAX_WINDOW_MS)) {
      endWindow(1000.0 * windowCount / windowMs, nowMs);
    }
  }

  /** At a low rate a slice has so few transactions that only a deeper fall is no accident. */
  private boolean isCollapsed(double sliceRate) {
    double expectedCount = previousRate * SLICE_MS / 1000;
    double count = sliceRate * SLICE_MS / 1000;
    return count < COLLAPSED_RATE_FRACTION * expectedCount
        && count < expectedCount - 4 * Math.sqrt(expectedCount);
  }

  private void endWindow(double rate, long nowMs) {
    boolean hasManySteps = MIN_TRANSACTIONS_PER_STEP * stepCount.sumThenReset() > windowCount;
    boolean hasFallen = rate < EQUAL_RATE_FRACTION * previousRate;
    boolean isSteady = !hasFallen && previousRate >= EQUAL_RATE_FRACTION * rate;
    windowStartMs = nowMs;
    windowCount = 0;
    previousRate = rate;
    if (isTrial) {
      endTrial(!hasFallen, nowMs);
    }
    int targetMs = hasManySteps ? 0 : computePeriodMs(rate);
    boolean isTrialDue = nowMs >= nextTrialMs;
    if (targetMs <= periodMs) {
      periodMs = isTrialDue ? 0 : targetMs;
    } else if (isSteady && (isTrialDue || hasPassedTrial)) {
      periodMs = targetMs;
      isTrial = true;
    }
  }

  private void endTrial(boolean isPassed, long nowMs) {
    trialIntervalMs =
        isPassed == hasPassedTrial
            ? Math.min(2 * trialIntervalMs, MAX_TRIAL_INTERVAL_MS)
            : MIN_TRIAL_INTERVAL_MS;
    nextTrialMs = nowMs + trialIntervalMs;
    hasPassedTrial = isPassed;
    isTrial = false;
    if (!isPassed) {
      periodMs = 0;
    }
  }

  private int computePeriodMs(double rate) {
    double burstLimitMs = 1000.0 * MAX_TRANSACTIONS_PER_GATEWAY * gatewayCount / rate;
    int targetMs = maxPeriodMs;
    if (rate / ratePerPeriodMs < MIN_LOW_RATE_PERIOD_MS) {
      return 0;
    }
    while (targetMs > rate / ratePerPeriodMs
        || (targetMs > burstLimitMs && targetMs >= 2 * MIN_PERIOD_MS)) {
      targetMs /= 2;
    }
    return targetMs < MIN_PERIOD_MS ? 0 : targetMs;
  }
}
