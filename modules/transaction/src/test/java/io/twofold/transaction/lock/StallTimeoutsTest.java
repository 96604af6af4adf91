package io.twofold.transaction.lock;

import static io.twofold.transaction.lock.LockMode.ESCROW;
import static io.twofold.transaction.lock.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.Settings;
import io.twofold.transaction.lock.LockTableFixture.Owner;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** R223. */
class StallTimeoutsTest {
  private final LockTableFixture locks = new LockTableFixture(Settings.DEFAULTS);

  @Test
  void holdOfTheUsualLengthIsNotPassed() {
    runHolds(500, 100);

    assertThat(measureDelayBehindIdleHolderMs()).isBetween(280L, 320L);
  }

  @Test
  void minorityOfSlowHoldsRaisesNoTimeout() {
    for (int round = 0; round < 10; round++) {
      runHolds(40, 400);
      runHolds(60, 2);
    }

    assertThat(measureDelayBehindIdleHolderMs()).isLessThan(35);
  }

  @Test
  void fewShortHoldsAfterAnOverloadRestoreTheSetting() {
    runHolds(500, 400);
    for (int round = 0; round < 6; round++) {
      locks.world.runFor(2_000);
      runHolds(1, 2);
    }

    assertThat(measureDelayBehindIdleHolderMs()).isLessThan(35);
  }

  private void runHolds(int count, long durationMs) {
    List<Owner> owners =
        Stream.generate(() -> locks.request("other", ESCROW, true)).limit(count).toList();
    locks.world.runFor(durationMs);
    owners.forEach(locks.table::releaseAll);
  }

  private long measureDelayBehindIdleHolderMs() {
    long startMs = locks.loop.nowMs();
    locks.request("key", ESCROW);
    locks.request("key", SHARED);
    Owner adder = locks.request("key", ESCROW, true);
    locks.world.runUntil("the adder passes the reader", 5_000, () -> adder.isGranted);
    return locks.loop.nowMs() - startMs;
  }
}
