package io.twofold.bench.interfaces;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.ReplyWire;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;

/** Calls one node as a client generated from the {@code .proto} file would. */
public final class UnaryGrpcCaller implements Caller, AutoCloseable {
  private final ManagedChannel channel;
  private final TwofoldGrpc.TwofoldBlockingStub stub;

  public UnaryGrpcCaller(ClusterStatus.NodeStatus node) {
    channel =
        Grpc.newChannelBuilderForAddress(
                node.host(), node.grpcPort(), InsecureChannelCredentials.create())
            .maxInboundMessageSize(Batcher.MAX_MESSAGE_BYTES)
            .build();
    stub = TwofoldGrpc.newBlockingStub(channel);
  }

  @Override
  public Reply call(Request request) {
    Proto.Request proto = RequestWire.toProto(request);
    return ReplyWire.fromProto(
        switch (request) {
          case Request.OpenSnapshot _ -> stub.openSnapshot(proto.getOpenSnapshot());
          case Request.CloseSnapshot _ -> stub.closeSnapshot(proto.getCloseSnapshot());
          case Request.OneShot _, Request.ReadSnapshot _ -> stub.transact(proto.getTransact());
          case Request.Begin _ -> stub.begin(proto.getBegin());
          case Request.Execute _ -> stub.execute(proto.getExecute());
          case Request.Commit _ -> stub.commit(proto.getCommit());
          default -> throw new IllegalArgumentException("the workload never sends " + request);
        });
  }

  /** Runs a transaction that is already a generated message. A gRPC error is UNKNOWN. */
  public Reply transact(Proto.TransactRequest request) {
    try {
      return ReplyWire.fromProto(stub.transact(request));
    } catch (StatusRuntimeException e) {
      return Reply.ofError(
          request.getId(), Status.UNKNOWN, GrpcErrors.fromGrpc(e, channel.authority()).getError());
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
