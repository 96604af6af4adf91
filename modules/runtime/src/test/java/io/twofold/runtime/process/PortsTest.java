package io.twofold.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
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
  void rangeStaysReservedWhileItsServerRuns() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral(Ports.LOOPBACK);
    SplittableRandom random = new SplittableRandom(2);
    int basePort = Ports.findRandomFreeRange(random);
    try (ServerSocket _ = new ServerSocket(basePort, 50, loopback)) {
      for (int index = 0; index < 8; index++) {
        Ports.findRandomFreeRange(random);
      }
    }

    assertThatThrownBy(() -> new DatagramSocket(basePort, loopback).close())
        .isInstanceOf(BindException.class);
  }

  @Test
  void rangeOfAKilledServerIsNotFoundEvenIfAllOthersAreReserved() {
    int basePort = Ports.findRandomFreeRange();

    try (DatagramSocket _ = Ports.tryPinRange(basePort + 2)) {
      assertThatThrownBy(() -> Ports.findFreeRange(List.of(basePort)))
          .hasMessageContaining("found no 200 consecutive free ports");
    }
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
