package io.twofold.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void rangeIsReservedBeforeAnyServerUsesIt() {
    int basePort = Ports.findRandomFreeRange(new SplittableRandom(1));

    assertThat(Ports.findRandomFreeRange(new SplittableRandom(1))).isNotEqualTo(basePort);
    assertThatThrownBy(
            () -> new DatagramSocket(basePort, InetAddress.ofLiteral(Ports.LOOPBACK)).close())
        .isInstanceOf(BindException.class);
  }

  @Test
  void randomRangesEndBelowPort16000() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 50; index++) {
      assertThat(Ports.findRandomFreeRange(random) + Ports.RANGE_LENGTH)
          .isLessThanOrEqualTo(16_000);
    }
  }
}
