package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class UnaryCallerTest {
  private static final MethodDescriptor<Proto.SchemaChange, Proto.Catalog> CHANGE_METHOD =
      TwofoldGrpc.getChangeSchemaMethod();
  private static final Proto.SchemaChange CHANGE = Proto.SchemaChange.getDefaultInstance();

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

  @Test
  void nearNodeThatHasRefusedACallDisplacesNoTryToADistantOne() throws IOException {
    try (FakeNode near = new FakeNode();
        FakeNode distant = new FakeNode();
        DelayingProxy proxy = new DelayingProxy(distant.getPort(), Duration.ofMillis(500))) {
      near.changeFailures.add(io.grpc.Status.UNAVAILABLE.asRuntimeException());
      distant.changeFailures.add(
          GrpcErrors.toGrpc(TwofoldException.invalid(ErrorCode.MALFORMED, "distant")));

      TwofoldException failure =
          sendFailingChange(
              List.of("127.0.0.1:" + near.getPort(), proxy.getAddress()),
              caller -> caller.callWithLongTimeout(CHANGE_METHOD, CHANGE));

      assertThat(failure).hasMessage("distant");
    }
  }

  @Test
  void changeThatNeverHadAConnectionIsNotInDoubt() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      TwofoldException failure =
          sendFailingChange(
              List.of("127.0.0.1:" + silent.getLocalPort()),
              caller -> caller.call(CHANGE_METHOD, CHANGE));

      assertThat(failure.getStatus()).isEqualTo(Status.RETRY);
    }
  }

  /** The caller has a timeout of 400 ms, and so probes other addresses after 100 ms. */
  private static TwofoldException sendFailingChange(
      List<String> addresses, Function<UnaryCaller, CompletableFuture<?>> sender) {
    EventLoopGroup ioThreads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    UnaryCaller caller =
        new UnaryCaller(ioThreads.next(), createOptions(addresses, Duration.ofMillis(400)));
    try {
      return (TwofoldException)
          assertThat(sender.apply(caller).handle((response, failure) -> failure))
              .succeedsWithin(Duration.ofSeconds(20))
              .actual();
    } finally {
      caller.close();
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
