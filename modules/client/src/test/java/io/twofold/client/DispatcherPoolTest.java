package io.twofold.client;

import static io.twofold.client.FakeNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.twofold.model.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class DispatcherPoolTest {
  @Test
  void membershipIsRefreshedWhileAShardHasNoLeaderAndAfterAStreamChanges() throws IOException {
    EventLoopGroup ioThreads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect()) {
      node.leaderlessShardCount = 1;
      DispatcherPool pool =
          new DispatcherPool(ioThreads, createOptions(), client.getStatus().join());
      assertThat(pool.submit(new Request.Resolve("id")).join().isCommitted()).isTrue();
      assertThat(isRefreshed(pool)).isTrue();
      assertThat(isRefreshed(pool)).isTrue();

      node.leaderlessShardCount = 0;
      node.closeStreams();
      waitUntil(() -> !isRefreshed(pool));

      node.closeStreams();
      waitUntil(() -> isRefreshed(pool));
      pool.close();
    } finally {
      ioThreads.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
    }
  }

  private static boolean isRefreshed(DispatcherPool pool) {
    AtomicBoolean isFetched = new AtomicBoolean();
    pool.refreshMembership(
        () -> CompletableFuture.runAsync(() -> isFetched.set(true), Runnable::run));
    return isFetched.get();
  }

  private static ClientOptions createOptions() {
    return new ClientOptions(
        List.of(),
        Duration.ofSeconds(30),
        true,
        1,
        100,
        100,
        InsecureChannelCredentials.create(),
        new Metadata(),
        new IdentityInterceptor(),
        () -> null);
  }
}
