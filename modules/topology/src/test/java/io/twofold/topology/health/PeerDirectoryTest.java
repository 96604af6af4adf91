package io.twofold.topology.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerDirectoryTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  private final PeerDirectory peers = new PeerDirectory();

  @Test
  void minorityCannotPutTheMedianClockAhead() {
    reportClock(1, 9_000);
    assertThat(peers.computeMedianWallClockMs(NODE_IDS)).isZero();

    reportClock(2, 1_000);
    assertThat(peers.computeMedianWallClockMs(NODE_IDS)).isEqualTo(1_000);

    reportClock(3, 1_001);
    assertThat(peers.computeMedianWallClockMs(NODE_IDS)).isEqualTo(1_001);
  }

  private void reportClock(int nodeId, long wallClockMs) {
    peers.onHeartbeat(
        nodeId,
        new Heartbeat(
            1,
            wallClockMs,
            0,
            LeaderEligibility.ELIGIBLE,
            false,
            false,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of()));
  }
}
