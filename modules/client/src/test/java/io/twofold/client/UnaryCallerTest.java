package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class UnaryCallerTest {
  @Test
  void failedTryKeepsAnAddressThatWasChosenMeanwhile() throws IOException {
    EventLoopGroup ioThreads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (FakeNode removed = new FakeNode();
        FakeNode member = new FakeNode()) {
      removed.tokenGate = new CompletableFuture<>();
      String memberAddress = "127.0.0.1:" + member.getPort();
      UnaryCaller caller =
          new UnaryCaller(
              ioThreads.next(),
              createOptions(
                  List.of("127.0.0.1:" + removed.getPort(), memberAddress),
                  Duration.ofSeconds(30)));
      try {
        CompletableFuture<?> token =
            caller.call(
                TwofoldGrpc.getIssueChangeTokenMethod(),
                Proto.IssueChangeTokenRequest.getDefaultInstance());
        caller.setAdvertisedAddresses(List.of(memberAddress));
        caller.setCurrentAddress(memberAddress);
        token.join();

        assertThat(removed.tokenRequestCount).hasValueLessThanOrEqualTo(1);
      } finally {
        caller.close();
      }
    } finally {
      ioThreads.shutdownGracefully();
    }
  }

  @Test
  void callThatEveryNodeLacksNamesTheirRelease() throws Exception {
    EventLoopGroup ioThreads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (FakeNode node = new FakeNode()) {
      UnaryCaller caller =
          new UnaryCaller(
              ioThreads.next(),
              createOptions(List.of("127.0.0.1:" + node.getPort()), Duration.ofSeconds(3)));
      try {
        assertThat(
                caller.call(
                    TwofoldGrpc.getAdvanceSequenceMethod(),
                    Proto.AdvanceSequenceRequest.getDefaultInstance()))
            .failsWithin(Duration.ofSeconds(20))
            .withThrowableThat()
            .withMessageContaining("runs an earlier release");
      } finally {
        caller.close();
      }
    } finally {
      ioThreads.shutdownGracefully();
    }
  }

  private static ClientOptions createOptions(List<String> addresses, Duration timeout) {
    return new ClientOptions(
        addresses,
        timeout,
        true,
        1,
        1,
        1,
        InsecureChannelCredentials.create(),
        new Metadata(),
        new IdentityInterceptor(),
        () -> null);
  }
}
