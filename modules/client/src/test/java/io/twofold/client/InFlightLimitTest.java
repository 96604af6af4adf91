package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightLimitTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void allowsABurstForFiveSecondsAndAgainOnceTheBacklogHasDrained() {
    InFlightLimit inFlight = new InFlightLimit(100, 800, 0);
    inFlight.addPermits(700);
    inFlight.tick(4 * SECOND);
    assertThat(inFlight.getLimit()).isEqualTo(800);

    inFlight.addPermits(-610);
    inFlight.tick(5 * SECOND);
    assertThat(inFlight.getLimit()).isEqualTo(100);

    inFlight.addPermits(-40);
    inFlight.tick(6 * SECOND);
    assertThat(inFlight.getLimit()).isEqualTo(800);
  }
}
