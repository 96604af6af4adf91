package io.twofold.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CreditWindowTest {
  private final CreditWindow window = new CreditWindow(32);
  private long nowMs;

  @Test
  void windowDoublesWhileRepliesArePrompt() {
    int firstCount = runRound(10);
    runRound(10);

    assertThat(runRound(10)).isGreaterThanOrEqualTo(2 * firstCount);
  }

  @Test
  void windowThatOneMessageAnswersGrows() {
    for (int round = 0; round < 2; round++) {
      fillWindow();
      nowMs += 50;
      window.recordReply(window.getLastSentSequence(), nowMs);
    }

    assertThat(fillWindow()).isEqualTo(4 * 32);
  }

  @Test
  void onePauseKeepsTheWindowAndALastingQueueShrinksIt() {
    runRound(10);
    int earlierCount = runRound(2_000);

    assertThat(runRound(2_000)).isEqualTo(earlierCount);
    assertThat(runRound(2_000)).isLessThan(earlierCount / 4);
  }

  @Test
  void moderateDelayLeavesTheInitialLimit() {
    runRound(1);
    for (int round = 0; round < 10; round++) {
      runRound(400);
    }

    assertThat(fillWindow()).isEqualTo(32);
  }

  @Test
  void delayOfASlowCoordinatorKeepsTheWindow() {
    int grownCount = growWindow();

    window.setExternalDelays(0, 60);
    for (int round = 0; round < 10; round++) {
      runRound(180);
    }

    assertThat(fillWindow()).isGreaterThanOrEqualTo(grownCount);
  }

  @Test
  void twoModerateDelaysKeepMostOfTheWindow() {
    int grownCount = growWindow();

    runRound(400);
    runRound(400);

    assertThat(fillWindow()).isBetween(grownCount * 7 / 10, grownCount - 1);
  }

  @Test
  void lockWaitsReturnTheirCreditAndKeepTheWindow() {
    runRound(10);
    int earlierCount = fillWindow();

    for (int round = 0; round < 3; round++) {
      window.recordLockWait(window.getLastSentSequence(), nowMs);
      nowMs += 5_000;
      window.recordReply(window.getLastSentSequence(), nowMs);
      assertThat(fillWindow()).isEqualTo(earlierCount);
    }
  }

  @Test
  void answeredProbeReturnsTheCreditOfLostRequestsAndAllowsTheirResend() {
    int sentCount = fillWindow();
    assertThat(window.startProbeIfDue(199, timeoutMs -> timeoutMs)).isFalse();
    assertThat(window.startProbeIfDue(200, timeoutMs -> timeoutMs)).isTrue();
    assertThat(window.isQueued(1)).isTrue();

    window.recordProbeAnswer(window.getLastSentSequence(), false, 210);

    assertThat(window.isQueued(1)).isFalse();
    assertThat(fillWindow()).isEqualTo(sentCount);
  }

  @Test
  void silentParticipantHasNoCreditUntilItAnswersAndKeepsItsWindow() {
    window.recordRequest(0);
    for (nowMs = 200; nowMs <= 2_000; nowMs += 200) {
      assertThat(window.hasCredit(false)).isTrue();
      assertThat(window.startProbeIfDue(nowMs, timeoutMs -> timeoutMs)).isTrue();
    }
    assertThat(window.hasCredit(false)).isFalse();

    window.recordProbeAnswer(window.getLastSentSequence(), false, nowMs);

    assertThat(fillWindow()).isEqualTo(32);
  }

  /** Returns the size of the window, which is far above the initial one. */
  private int growWindow() {
    for (int round = 0; round < 5; round++) {
      runRound(3);
    }
    return runRound(100);
  }

  /** Fills the window, times its last request, and returns the window's size. */
  private int runRound(int delayMs) {
    int firstSequence = window.getLastSentSequence() + 1;
    int sentCount = fillWindow();
    window.recordLockWait(firstSequence, nowMs);
    int lastSequence = window.recordRequest(nowMs);
    nowMs += delayMs;
    window.recordReply(lastSequence, nowMs);
    return sentCount;
  }

  private int fillWindow() {
    int sentCount = 0;
    for (; window.hasCredit(true); sentCount++) {
      window.recordRequest(nowMs);
    }
    return sentCount;
  }
}
