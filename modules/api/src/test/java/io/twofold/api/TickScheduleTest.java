package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickScheduleTest {
  private final TickSchedule schedule = new TickSchedule(TickSchedule.RATE_PER_PERIOD_MS, 8, 0);
  private long nowMs;
  private int periodMs;

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "6, 4", "40, 8", "100, 4", "2000, 2"})
  void periodFollowsTheRate(int countPerMs, int expectedPeriodMs) {
    runLoad(2_000, period -> countPerMs);
    assertThat(runLoad(60_000, period -> countPerMs)[expectedPeriodMs]).isGreaterThan(57_000);
  }

  @Test
  void firstTransactionAfterAnIdlePeriodStartsAtOnce() {
    runLoad(300, period -> 40);
    assertThat(periodMs).isEqualTo(8);
    assertThat(schedule.recordTransactions(1, nowMs + 1_000)).isZero();
  }

  @Test
  void singleCallerThatFollowsALoadWaitsOnlyBriefly() {
    runLoad(5_000, period -> 40);
    assertThat(runLoad(1_000, period -> 1)[0]).isGreaterThan(930);
  }

  @Test
  void callersThatAwaitTheirRepliesRarelyWaitForATick() {
    assertThat(runLoad(60_000, period -> period == 0 ? 20 : 15)[0]).isGreaterThan(58_000);
  }

  @Test
  void ticksEndOnceTheCallersBeginToAwaitTheirReplies() {
    runLoad(60_000, period -> 15);
    runLoad(17_000, period -> period == 0 ? 20 : 15);
    assertThat(runLoad(20_000, period -> period == 0 ? 20 : 15)[0]).isGreaterThan(19_000);
  }

  @Test
  void interactiveTrafficGetsNoTicks() {
    IntUnaryOperator load =
        period -> {
          schedule.recordStep();
          schedule.recordStep();
          return 6;
        };
    assertThat(runLoad(5_000, load)[0]).isEqualTo(5_000);
  }

  @Test
  void moreGatewaysAllowLongerPeriodsAtAHighRate() {
    schedule.setGateways(12, 8);
    assertThat(runLoad(60_000, period -> 600)[8]).isGreaterThan(57_000);
  }

  @Test
  void periodStaysWithinItsMaximum() {
    schedule.setGateways(1, 5);
    assertThat(runLoad(60_000, period -> 40)[5]).isGreaterThan(57_000);
    schedule.setGateways(1, 0);
    runLoad(200, period -> 40);
    assertThat(runLoad(5_000, period -> 40)[0]).isEqualTo(5_000);
  }

  @Test
  void delayEndsAtAMultipleOfThePeriodOnAnyClock() {
    assertThat(TickSchedule.computeDelay(13, 8)).isEqualTo(3);
    assertThat(TickSchedule.computeDelay(16, 8)).isEqualTo(8);
    assertThat(TickSchedule.computeDelay(-3, 8)).isEqualTo(3);
  }

  /** Returns the milliseconds spent at each period. {@code load} maps that to a count per ms. */
  private int[] runLoad(int durationMs, IntUnaryOperator load) {
    int[] durationsMs = new int[9];
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      periodMs = schedule.recordTransactions(load.applyAsInt(periodMs), ++nowMs);
      durationsMs[periodMs]++;
    }
    return durationsMs;
  }
}
