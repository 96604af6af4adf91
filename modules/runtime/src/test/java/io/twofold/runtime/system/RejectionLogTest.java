package io.twofold.runtime.system;

import static java.net.InetSocketAddress.createUnresolved;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RejectionLogTest {
  @Test
  void repeatedRejectionIsLoggedOncePerInterval() {
    RejectionLog log = new RejectionLog();

    assertThat(log.logRejection(createUnresolved("a", 1), "wrong node", 0)).isTrue();
    assertThat(log.logRejection(createUnresolved("a", 2), "wrong node", 1)).isFalse();
    assertThat(log.logRejection(createUnresolved("b", 3), "wrong node", 2)).isTrue();
    assertThat(log.logRejection(createUnresolved("a", 4), "wrong cluster", 3)).isTrue();
    assertThat(log.logRejection(createUnresolved("a", 5), "wrong node", RejectionLog.INTERVAL_NS))
        .isTrue();
  }
}
