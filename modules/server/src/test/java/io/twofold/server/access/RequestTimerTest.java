package io.twofold.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class RequestTimerTest {
  private final MockClock clock = new MockClock();
  private final MeterRegistry meters = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
  private final RequestTimer timer = new RequestTimer(meters);

  @Test
  void timesEveryRequestUnlessTheNodeIsBusy() {
    assertThat(countTimedInOneSecond(500)).isEqualTo(500);
    assertThat(countTimedInOneSecond(50_000)).isBetween(1_000L, 10_000L);
    countTimedInOneSecond(300);
    clock.addSeconds(1);
    countTimedInOneSecond(500);
    assertThat(countTimedInOneSecond(3)).isEqualTo(3);
  }

  private long countTimedInOneSecond(int requestCount) {
    long countBefore = meters.get("twofold.request.duration").timer().count();
    for (int index = 0; index < requestCount; index++) {
      timer.stop(timer.start());
    }
    clock.addSeconds(1);
    return meters.get("twofold.request.duration").timer().count() - countBefore;
  }
}
