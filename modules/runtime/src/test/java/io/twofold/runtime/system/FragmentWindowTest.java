package io.twofold.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** An endless transfer over a model of a link, in simulated time. */
class FragmentWindowTest {
  private static final long MAX_QUEUE_DELAY_NS = MILLISECONDS.toNanos(50);

  /** The strictest bound that holds for buckets of up to 64 KiB. */
  private static final long MAX_TOKEN_BUCKET_DELAY_NS = MILLISECONDS.toNanos(127);

  private record Acknowledgement(long arrivalNs, long peerTimeNs) {}

  private record Measurement(double megabitsPerSecond, long maxQueueDelayNs) {}

  private final FragmentWindow window = new FragmentWindow();
  private final ArrayDeque<Acknowledgement> acknowledgements = new ArrayDeque<>();
  private long nowNs;
  private long linkIdleNs;

  /** The peer reads its socket once in this time. */
  private long pollIntervalNs = 1;

  /** Acknowledgements arrive once in this time. */
  private long burstIntervalNs = 1;

  /** An idle link passes this many bytes without a transmission delay. */
  private int tokenBucketBytes;

  @ParameterizedTest
  @CsvSource({"5, 1", "10, 1", "50, 1", "100, 1", "1000, 1", "10, 80", "100, 80"})
  void transferFillsTheLinkWithAShortQueue(int megabitsPerSecond, int roundTripMs) {
    Measurement measurement = transferFor(10, megabitsPerSecond, roundTripMs);

    assertThat(measurement.megabitsPerSecond).isGreaterThan(0.9 * megabitsPerSecond);
    assertThat(measurement.maxQueueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS);
  }

  @Test
  void windowShrinksWhenTheLinkSlowsDuringATransfer() {
    transferFor(1, 200, 1);
    transferFor(2, 10, 1);

    assertThat(transferFor(1, 10, 1).maxQueueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS);
  }

  @Test
  void transferAfterAPauseDoesNotRelyOnTheEarlierBandwidth() {
    transferFor(1, 1_000, 1);
    while (!acknowledgements.isEmpty()) {
      receiveAcknowledgements();
    }
    nowNs += SECONDS.toNanos(1);

    assertThat(transferFor(1, 10, 1).maxQueueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS);
  }

  @Test
  void busyPeerIsNotMistakenForASlowLink() {
    transferFor(1, 1_000, 1);
    pollIntervalNs = MILLISECONDS.toNanos(60);

    assertThat(transferFor(10, 1_000, 1).megabitsPerSecond).isGreaterThan(500);
  }

  @Test
  void burstsOfAcknowledgementsAreNotMistakenForAFastLink() {
    transferFor(1, 10, 1);
    burstIntervalNs = MILLISECONDS.toNanos(200);

    assertThat(transferFor(10, 10, 1).maxQueueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS);
  }

  @ParameterizedTest
  @CsvSource({"20, 3", "60, 1"})
  void megabyteOnAnIdleLinkWaitsForFewRoundTrips(int roundTripMs, int maxRoundTripCount) {
    long roundTripNs = MILLISECONDS.toNanos(roundTripMs);
    assertThat(sendMessage(1_000_000, 10_000, roundTripMs) / roundTripNs)
        .as("on a new connection")
        .isLessThanOrEqualTo(4);
    advanceTime(SECONDS.toNanos(5));

    assertThat(sendMessage(1_000_000, 10_000, roundTripMs) / roundTripNs)
        .isLessThanOrEqualTo(maxRoundTripCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20, 60})
  void occasionalLargeBatchesOfOrdinaryTrafficDoNotWait(int roundTripMs) {
    long maxWaitNs = 0;
    for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs++) {
      window.onUnfragmentedRunsSent(4_000, nowNs);
      if (elapsedMs % 700 == 0) {
        long waitNs = sendMessage(60_000, 1_000, roundTripMs);
        maxWaitNs = elapsedMs == 0 ? 0 : Math.max(maxWaitNs, waitNs);
      }
      advanceTime(MILLISECONDS.toNanos(1));
    }

    assertThat(maxWaitNs).isZero();
  }

  @Test
  void backlogOfACollectorPauseLeavesAtOnceInFewFrames() {
    int bytesPerMs = 20_000;
    for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
      window.onUnfragmentedRunsSent(bytesPerMs, nowNs);
      advanceTime(MILLISECONDS.toNanos(1));
    }
    advanceTime(MILLISECONDS.toNanos(30));
    window.onUnfragmentedRunsSent(0, nowNs);

    assertThat(sendMessage(30 * bytesPerMs, 10_000, 3)).isZero();
    assertThat(acknowledgements).hasSizeLessThan(10);
  }

  @Test
  void transferAfterAPauseOnALongLinkDoesNotRelyOnTheEarlierBandwidth() {
    transferFor(2, 1_000, 60);
    advanceTime(SECONDS.toNanos(1));

    assertThat(transferFor(2, 10, 60).maxQueueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS);
  }

  /** Doubling overshoots by about twice the bucket, which no measurement can foresee. */
  @ParameterizedTest
  @CsvSource({"16, 20", "16, 60", "32, 20", "32, 60", "64, 1", "64, 20", "64, 60"})
  void tokenBucketIsNotMistakenForAFastLink(int bucketKib, int roundTripMs) {
    assertThat(measureTokenBucketDelayNs(bucketKib, roundTripMs))
        .isLessThan(MAX_TOKEN_BUCKET_DELAY_NS);
  }

  @Test
  @ExpectedToFail(
      value = "the window doubles for as long as the bucket passes frames at line rate",
      withExceptions = MultipleFailuresError.class)
  void largeTokenBucketDelaysNoHeartbeat() {
    long queueDelayNs = measureTokenBucketDelayNs(256, 60);

    assertSoftly(softly -> softly.assertThat(queueDelayNs).isLessThan(MAX_TOKEN_BUCKET_DELAY_NS));
  }

  @Test
  @ExpectedToFail(
      value = "the window overshoots by about twice the bucket",
      withExceptions = MultipleFailuresError.class)
  void tokenBucketQueuesNoLongerThanAnyOtherLink() {
    tokenBucketBytes = 64 << 10;
    advanceTime(SECONDS.toNanos(1));

    long queueDelayNs = transferFor(2, 10, 60).maxQueueDelayNs;

    assertSoftly(softly -> softly.assertThat(queueDelayNs).isLessThan(MAX_QUEUE_DELAY_NS));
  }

  /** Returns the longest queue delay of three transfers at 10 Mbit/s, each with a full bucket. */
  private long measureTokenBucketDelayNs(int bucketKib, int roundTripMs) {
    tokenBucketBytes = bucketKib << 10;
    long maxDelayNs = 0;
    for (int transfer = 0; transfer < 3; transfer++) {
      advanceTime(SECONDS.toNanos(2));
      maxDelayNs = Math.max(maxDelayNs, transferFor(2, 10, roundTripMs).maxQueueDelayNs);
    }
    return maxDelayNs;
  }

  /** Returns for how long the last frame of the message waited for the window. */
  private long sendMessage(int byteCount, int megabitsPerSecond, int roundTripMs) {
    long startNs = nowNs;
    for (int sentBytes = 0; sentBytes < byteCount; ) {
      if (window.isOpen()) {
        sentBytes += sendFrame(megabitsPerSecond, roundTripMs);
      } else {
        receiveAcknowledgements();
      }
    }
    return nowNs - startNs;
  }

  private void advanceTime(long durationNs) {
    long endNs = nowNs + durationNs;
    while (!acknowledgements.isEmpty() && acknowledgements.getFirst().arrivalNs <= endNs) {
      receiveAcknowledgements();
    }
    nowNs = endNs;
  }

  private Measurement transferFor(int durationSeconds, int megabitsPerSecond, int roundTripMs) {
    long endNs = nowNs + SECONDS.toNanos(durationSeconds);
    long sentBytes = 0;
    long maxQueueDelayNs = 0;
    while (nowNs < endNs) {
      while (window.isOpen()) {
        sentBytes += sendFrame(megabitsPerSecond, roundTripMs);
        maxQueueDelayNs = Math.max(maxQueueDelayNs, linkIdleNs - nowNs);
      }
      receiveAcknowledgements();
    }
    return new Measurement(8e-6 * sentBytes / durationSeconds, maxQueueDelayNs);
  }

  private int sendFrame(int megabitsPerSecond, int roundTripMs) {
    int byteCount = window.getFrameBytes(nowNs);
    window.onFrameSent(byteCount, nowNs);
    long refillNs = 8_000L * tokenBucketBytes / megabitsPerSecond;
    linkIdleNs = Math.max(linkIdleNs, nowNs - refillNs) + 8_000L * byteCount / megabitsPerSecond;
    long departureNs = Math.max(linkIdleNs, nowNs);
    long pollCount = Math.ceilDiv(departureNs + MILLISECONDS.toNanos(roundTripMs), pollIntervalNs);
    long peerTimeNs = pollCount * pollIntervalNs;
    acknowledgements.add(
        new Acknowledgement(
            Math.ceilDiv(peerTimeNs, burstIntervalNs) * burstIntervalNs, peerTimeNs));
    return byteCount;
  }

  private void receiveAcknowledgements() {
    nowNs = acknowledgements.getFirst().arrivalNs;
    while (!acknowledgements.isEmpty() && acknowledgements.getFirst().arrivalNs <= nowNs) {
      window.onAcknowledgement(acknowledgements.removeFirst().peerTimeNs, nowNs);
    }
  }
}
