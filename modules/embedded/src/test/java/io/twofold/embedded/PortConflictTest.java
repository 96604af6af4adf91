package io.twofold.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

final class PortConflictTest {
  @Test
  void startChoosesOtherPortsIfOneWasTaken() throws IOException {
    try (ServerSocket other = new ServerSocket();
        EmbeddedTwofold cluster =
            EmbeddedTwofold.startWithListener(
                node -> {
                  if (!other.isBound()) {
                    assertDoesNotThrow(
                        () -> other.bind(new InetSocketAddress(node.host(), node.grpcPort())));
                  }
                })) {
      assertThat(other.isBound()).isTrue();
      assertThat(cluster.getGrpcAddress()).doesNotEndWith(":" + other.getLocalPort());
    }
  }
}
