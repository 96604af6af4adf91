package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MockClock;
import io.micrometer.core.instrument.simple.SimpleConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TimedTransactionServiceTest {
  private final MockClock clock = new MockClock();
  private final MeterRegistry meters = new SimpleMeterRegistry(SimpleConfig.DEFAULT, clock);
  private final TransactionService service =
      new TimedTransactionService(_ -> CompletableFuture.completedFuture(null), meters);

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
      service.submit(new Request.GetOutcome("id")).join();
    }
    clock.addSeconds(1);
    return meters.get("twofold.request.duration").timer().count() - countBefore;
  }
}
