package io.twofold.topology.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkTest {
  private static final int MAX_ROUND_TRIP_MS = 75;
  private static final int ROUND_TRIP_MS = 90;

  @ParameterizedTest
  @CsvSource({"0, 0, 3", "20, 20, 3", "60, 0, 100", "0, 60, 100"})
  void delayThatTheQueuesOfAnEndExplainImpairsNoLink(
      int localQueueMs, int peerQueueMs, int expectedIntervalCount) {
    Link link = new Link(0);
    int intervalCount = 0;
    for (; !link.isImpaired() && intervalCount < 100; intervalCount++) {
      long sendTimeMs = (long) intervalCount * Heartbeat.INTERVAL_MS;
      link.onReport(
          new LinkReport(0, sendTimeMs, 0, 0, peerQueueMs, LinkReport.PeerStates.HEALTHY),
          sendTimeMs + ROUND_TRIP_MS);
      link.onInterval(MAX_ROUND_TRIP_MS, localQueueMs);
    }
    assertThat(intervalCount).isEqualTo(expectedIntervalCount);
  }
}
