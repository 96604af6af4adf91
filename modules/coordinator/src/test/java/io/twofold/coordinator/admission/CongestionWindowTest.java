package io.twofold.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.coordinator.Coordinator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CongestionWindowTest {
  private static final int TIMEOUT_MS = 5_000;
  private static final int BURST_SIZE = 10_000;

  private final List<Integer> probeSequences = new ArrayList<>();
  private final CongestionWindow window = new CongestionWindow(probeSequences::add);
  private int lastSequence;
  private long nowMs;

  /** Each burst's refusals and its probe, which takes over 200 ms, extend the congestion. */
  @Test
  void burstsOverALongRoundTripRegainTheirSize() {
    CongestionWindow distant = new CongestionWindow(_ -> {});
    int lastSequence = distant.recordRequest();
    distant.recordTimeout(lastSequence, 1_000);
    List<Integer> admittedCounts = new ArrayList<>();

    for (int nowMs = 1_000; nowMs < 45_000; nowMs += 10) {
      if (nowMs % 3_000 == 0) {
        int admittedCount = 0;
        for (; admittedCount < 200 && distant.tryAdmit(nowMs); admittedCount++) {
          lastSequence = distant.recordRequest();
        }
        admittedCounts.add(admittedCount);
      } else if (nowMs % 3_000 == 240) {
        distant.recordAnswer(lastSequence);
      }
      distant.onTick(nowMs, CongestionWindow.computeDecayFactor(10));
    }

    assertThat(admittedCounts.getFirst()).isLessThan(200);
    assertThat(admittedCounts).endsWith(200, 200);
  }

  @Test
  @ExpectedToFail(
      value = "the limit lasts for 5 s even if the queue is empty",
      withExceptions = MultipleFailuresError.class)
  void idleParticipantAdmitsABurstAfterAShortPause() {
    lastSequence = window.recordRequest();
    advanceTime(1_000);
    window.recordTimeout(lastSequence, 1_000);
    advanceTime(750);
    window.recordAnswer(lastSequence);
    for (int tick = 0; tick < 2_000 / Coordinator.TICK_MS; tick++) {
      advanceTime(Coordinator.TICK_MS);
      probeSequences.forEach(window::recordAnswer);
      probeSequences.clear();
    }

    int admittedCount = sendBurst();

    assertSoftly(softly -> softly.assertThat(admittedCount).isGreaterThanOrEqualTo(200));
  }

  @Test
  void nothingIsLimitedOrProbedWithoutATimeout() {
    sendBurst();
    advanceTime(60_000);

    assertThat(sendBurst()).isEqualTo(BURST_SIZE);
    assertThat(probeSequences).isEmpty();
    assertThat(window.delaysCommit(nowMs, nowMs)).isFalse();
  }

  @Test
  void timeoutAfterAShortWaitIsIgnored() {
    sendBurst();
    window.recordTimeout(lastSequence, 999);
    advanceTime(1_000);

    assertThat(sendBurst()).isEqualTo(BURST_SIZE);
  }

  @Test
  void timeoutOfAnOvertakenRequestIsIgnored() {
    int overtakenSequence = window.recordRequest();
    window.recordAnswer(window.recordRequest());
    sendBurst();
    window.recordTimeout(overtakenSequence, TIMEOUT_MS);
    advanceTime(1_000);

    assertThat(sendBurst()).isEqualTo(BURST_SIZE);
  }

  @Test
  void timeoutIsIgnoredIfTheProbeIsAnswered() {
    sendBurst();
    window.recordTimeout(lastSequence, TIMEOUT_MS);
    advanceTime(400);
    window.recordAnswer(probeSequences.getFirst());
    sendBurst();
    advanceTime(1_000);

    assertThat(sendBurst()).isEqualTo(BURST_SIZE);
  }

  @Test
  void windowFollowsTheRateAtWhichTheQueueWasDrained() {
    startCongestion();
    for (int second = 0; second < 20; second++) {
      assertThat(sendBurst()).isZero();
      advanceTime(1_000);
    }

    window.recordAnswer(probeSequences.getFirst());
    advanceTime(Coordinator.TICK_MS);

    // 10,000 requests in 21 s are 238 in 500 ms.
    assertThat(sendBurst()).isBetween(238, 2 * 238);
  }

  @Test
  void answeredProbesReopenTheWindowWithinASecond() {
    startCongestion();
    advanceTime(2_000);
    window.recordAnswer(lastSequence);
    // The rate decays only while a request is queued.
    lastSequence = window.recordRequest();
    advanceTime(2_000);
    assertThat(sendBurst()).isLessThan(BURST_SIZE / 10);

    int admittedCount = 0;
    for (int tick = 0; tick < 1_000 / Coordinator.TICK_MS; tick++) {
      advanceTime(Coordinator.TICK_MS);
      window.recordAnswer(probeSequences.getLast());
      admittedCount = sendBurst();
    }

    assertThat(admittedCount).isEqualTo(BURST_SIZE);
  }

  @Test
  void lostMessagesAreResentOnceAProbeIsAnswered() {
    startCongestion();
    advanceTime(3_000);
    assertThat(window.isDelayedByCongestion(lastSequence, nowMs)).isTrue();
    assertThat(window.delaysCommit(0, nowMs)).isTrue();

    window.recordAnswer(probeSequences.getLast());
    advanceTime(Coordinator.TICK_MS);

    assertThat(window.isCongested(nowMs)).isTrue();
    assertThat(window.isDelayedByCongestion(lastSequence, nowMs)).isFalse();
    assertThat(window.delaysCommit(0, nowMs)).isFalse();
    assertThat(window.delaysDecisions(nowMs)).isFalse();
  }

  @Test
  void singleUnansweredRequestIsFollowedByAProbe() {
    startCongestion();
    window.recordAnswer(lastSequence);
    advanceTime(Coordinator.TICK_MS);

    int lostSequence = window.recordRequest();
    advanceTime(500);

    assertThat(probeSequences).endsWith(lostSequence);
  }

  @Test
  void resetEndsCongestionAndProbes() {
    startCongestion();

    window.reset();
    probeSequences.clear();
    advanceTime(1_000);

    assertThat(sendBurst()).isEqualTo(BURST_SIZE);
    assertThat(probeSequences).isEmpty();
  }

  private void startCongestion() {
    sendBurst();
    window.recordTimeout(lastSequence, TIMEOUT_MS);
    advanceTime(1_000);
    assertThat(window.isCongested(nowMs)).isTrue();
  }

  /** Returns how many of {@link #BURST_SIZE} requests were admitted. */
  private int sendBurst() {
    int admittedCount = 0;
    for (; admittedCount < BURST_SIZE && window.tryAdmit(nowMs); admittedCount++) {
      lastSequence = window.recordRequest();
    }
    return admittedCount;
  }

  private void advanceTime(int durationMs) {
    for (int tick = 0; tick < durationMs / Coordinator.TICK_MS; tick++) {
      nowMs += Coordinator.TICK_MS;
      window.onTick(nowMs, CongestionWindow.computeDecayFactor(Coordinator.TICK_MS));
    }
  }
}
