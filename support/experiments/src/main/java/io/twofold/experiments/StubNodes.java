package io.twofold.experiments;

import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Three coordinator nodes on one thread, which answer every request as a committed check-in. */
final class StubNodes implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int STUB_COUNT = 3;
  private static final Reply COMMITTED =
      new Reply(
          "cost1234-1234567/12@1800000000000",
          Status.COMMITTED,
          Collections.nCopies(4, Result.NONE),
          null,
          false,
          false,
          null,
          null);

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("stub", true), NioIoHandler.newFactory());
  private final List<Server> servers = new ArrayList<>();
  private final int delayMs;

  StubNodes(int delayMs) throws IOException {
    this.delayMs = delayMs;
    for (int shardIndex = 0; shardIndex < STUB_COUNT; shardIndex++) {
      servers.add(
          NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .bossEventLoopGroup(thread)
              .workerEventLoopGroup(thread)
              .channelType(NioServerSocketChannel.class)
              .directExecutor()
              .flowControlWindow(Batcher.FLOW_CONTROL_WINDOW_BYTES)
              .addService(defineService(shardIndex))
              .build()
              .start());
    }
  }

  List<String> listAddresses() {
    return servers.stream().map(server -> HOST + ":" + server.getPort()).toList();
  }

  @Override
  public void close() {
    servers.forEach(Server::shutdownNow);
  }

  private ServerServiceDefinition defineService(int shardIndex) {
    return ServerServiceDefinition.builder(TwofoldGrpc.SERVICE_NAME)
        .addMethod(
            TwofoldGrpc.getGetStatusMethod(),
            ServerCalls.asyncUnaryCall((_, sender) -> sendStatus(sender)))
        .addMethod(
            StreamWire.METHOD,
            ServerCalls.asyncBidiStreamingCall(sender -> openStream(sender, shardIndex)))
        .build();
  }

  private void sendStatus(StreamObserver<Proto.ClusterStatus> sender) {
    Proto.ClusterStatus.Builder status =
        Proto.ClusterStatus.newBuilder().setCoordinatorShardCount(STUB_COUNT);
    for (Server server : servers) {
      status
          .addNodesBuilder()
          .addRoles(Proto.Role.COORDINATOR)
          .setHost(HOST)
          .setGrpcPort(server.getPort());
    }
    sender.onNext(status.build());
    sender.onCompleted();
  }

  private StreamObserver<InputStream> openStream(
      StreamObserver<InputStream> sender, int shardIndex) {
    ((ServerCallStreamObserver<InputStream>) sender).setOnCancelHandler(() -> {});
    WireWriter writer = new WireWriter(1024);
    StreamWire.addLeadership(
        writer, Proto.Leadership.newBuilder().addCoordinatorShards(shardIndex).build());
    writer.sendTo(sender);
    byte[] inputBuffer = new byte[2 * Batcher.TARGET_MESSAGE_BYTES];
    return new StreamObserver<>() {
      @Override
      public void onNext(InputStream requests) {
        WireWriter replies = new WireWriter(1024);
        StreamWire.visitRequests(
            requests,
            inputBuffer,
            (tag, _, _, _, _) -> StreamWire.addReply(replies, tag, COMMITTED));
        thread.schedule(() -> replies.sendTo(sender), delayMs, TimeUnit.MILLISECONDS);
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {}
    };
  }
}
