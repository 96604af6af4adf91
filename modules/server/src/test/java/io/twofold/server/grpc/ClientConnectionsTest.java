package io.twofold.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.junit.jupiter.api.Test;

final class ClientConnectionsTest {
  private static final int MAX_CALL_COUNT = 10;

  private final MemoryPlan memory = MemoryPlan.createSimulated(Settings.DEFAULTS);
  private final ClientConnections connections = new ClientConnections(memory);
  private final EmbeddedChannel listener = new EmbeddedChannel(connections);

  @Test
  void callPastTheLimitDisconnectsTheClientWithTheMostOpenCalls() {
    EmbeddedChannel largest = acceptClient(1);
    EmbeddedChannel other = acceptClient(2);
    ByteBudget budget = memory.getBudget(MemoryPool.CONNECTIONS);
    budget.forceReserve(
        budget.getLimitBytes(ByteBudget.Priority.MEDIUM)
            - budget.getUsedBytes()
            - (long) MAX_CALL_COUNT * ClientConnections.BYTES_PER_CALL);
    for (int index = 1; index < MAX_CALL_COUNT; index++) {
      connections.addCall(largest.remoteAddress());
      connections.addCall(other.remoteAddress());
      connections.removeCall(other.remoteAddress());
    }
    connections.addCall(other.remoteAddress());
    assertThat(isOpen(largest)).isTrue();

    connections.addCall(other.remoteAddress());
    assertThat(isOpen(largest)).isFalse();

    // The calls of the closed connection are subtracted only once.
    connections.removeCall(largest.remoteAddress());
    budget.forceReserve(ClientConnections.BYTES_PER_CONNECTION);
    for (int index = 2; index <= MAX_CALL_COUNT; index++) {
      assertThat(isOpen(other)).isTrue();
      connections.addCall(other.remoteAddress());
    }
    assertThat(isOpen(other)).isFalse();
  }

  private static boolean isOpen(EmbeddedChannel channel) {
    channel.runPendingTasks();
    return channel.isOpen();
  }

  private EmbeddedChannel acceptClient(int port) {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          public SocketAddress remoteAddress() {
            return InetSocketAddress.createUnresolved("client", port);
          }
        };
    listener.writeInbound(channel);
    return channel;
  }
}
