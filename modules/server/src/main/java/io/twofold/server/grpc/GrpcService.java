package io.twofold.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.twofold.api.GrpcErrors;
import io.twofold.api.InspectionProtos;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.ReplyWire;
import io.twofold.api.wire.StreamWire;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ChangeToken;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.server.access.LargeRequests;
import io.twofold.server.access.Session;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Maps each call of {@code twofold.proto} to the caller's {@link Session}. */
final class GrpcService extends TwofoldGrpc.TwofoldImplBase {
  private final EventLoopGroup ioThreads;
  private final ByteBudget requestBudget;
  private final CallService service;
  private final Map<EventExecutor, StreamScheduler> schedulers = new ConcurrentHashMap<>();

  GrpcService(EventLoopGroup ioThreads, ByteBudget requestBudget, CallService service) {
    this.service = service;
    this.requestBudget = requestBudget;
    this.ioThreads = ioThreads;
  }

  /** Returns the service with {@code Stream} on raw bytes instead of the generated classes. */
  ServerServiceDefinition createDefinition() {
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(TwofoldGrpc.SERVICE_NAME)
            .addMethod(StreamWire.METHOD, ServerCalls.asyncBidiStreamingCall(this::openStream));
    bindService().getMethods().stream()
        .filter(
            method ->
                !method
                    .getMethodDescriptor()
                    .getFullMethodName()
                    .equals(StreamWire.METHOD.getFullMethodName()))
        .forEach(definition::addMethod);
    return definition.build();
  }

  @Override
  public void transact(Proto.TransactRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setTransact(request), observer);
  }

  @Override
  public void resolve(Proto.OutcomeRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setResolve(request), observer);
  }

  @Override
  public void getOutcome(Proto.OutcomeRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setGetOutcome(request), observer);
  }

  @Override
  public void begin(Proto.BeginRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setBegin(request), observer);
  }

  @Override
  public void execute(Proto.StepRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setExecute(request), observer);
  }

  @Override
  public void commit(Proto.StepRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setCommit(request), observer);
  }

  @Override
  public void rollback(Proto.RollbackRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setRollback(request), observer);
  }

  @Override
  public void abandon(Proto.RollbackRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setAbandon(request), observer);
  }

  @Override
  public void openSnapshot(
      Proto.OpenSnapshotRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setOpenSnapshot(request), observer);
  }

  @Override
  public void closeSnapshot(
      Proto.CloseSnapshotRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setCloseSnapshot(request), observer);
  }

  @Override
  public void enableFeed(Proto.ChangeFeedRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setEnableFeed(request), observer);
  }

  @Override
  public void disableFeed(Proto.ChangeFeedRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setDisableFeed(request), observer);
  }

  @Override
  public void readFeed(Proto.ReadFeedRequest request, StreamObserver<Proto.Reply> observer) {
    submit(Proto.Request.newBuilder().setReadFeed(request), observer);
  }

  @Override
  public void transactBatch(
      Proto.TransactBatchRequest request, StreamObserver<Proto.TransactBatchReply> observer) {
    respond(
        observer,
        session ->
            session.submitBatch(
                request.getTransactionsList(),
                (batch, transaction) ->
                    submit(
                        batch,
                        Proto.Request.newBuilder().setTransact(transaction).build(),
                        transaction.getSerializedSize())),
        replies ->
            Proto.TransactBatchReply.newBuilder()
                .addAllReplies(replies.stream().map(ReplyWire::toProto).toList())
                .build());
  }

  @Override
  public void issueChangeToken(
      Proto.IssueChangeTokenRequest request, StreamObserver<Proto.ChangeToken> observer) {
    respond(
        observer,
        Session::issueChangeToken,
        token -> Proto.ChangeToken.newBuilder().setChangeToken(token.format()).build());
  }

  @Override
  public void changeSchema(Proto.SchemaChange request, StreamObserver<Proto.Catalog> observer) {
    respond(
        observer,
        session ->
            session.changeSchema(
                SchemaProtos.fromProto(request),
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        SchemaProtos::toProto);
  }

  @Override
  public void getCatalog(Proto.GetCatalogRequest request, StreamObserver<Proto.Catalog> observer) {
    respond(observer, Session::getCatalog, SchemaProtos::toProto);
  }

  @Override
  public void getStatus(
      Proto.GetStatusRequest request, StreamObserver<Proto.ClusterStatus> observer) {
    respond(observer, Session::getStatus, TopologyProtos::toProto);
  }

  @Override
  public void changeCluster(
      Proto.ClusterChange request, StreamObserver<Proto.ClusterStatus> observer) {
    respond(
        observer,
        session ->
            session.changeCluster(
                TopologyProtos.fromProto(request),
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        TopologyProtos::toProto);
  }

  @Override
  public void locate(Proto.LocateRequest request, StreamObserver<Proto.ShardStatus> observer) {
    respond(
        observer,
        session -> session.locate(TopologyProtos.fromProto(request)),
        TopologyProtos::toProto);
  }

  @Override
  public void inspect(Proto.InspectRequest request, StreamObserver<Proto.Inspection> observer) {
    respond(observer, Session::inspect, InspectionProtos::toProto);
  }

  @Override
  public void exchangeBackupMessage(
      Proto.BackupMessage request, StreamObserver<Proto.BackupMessage> observer) {
    respond(
        observer,
        session -> session.exchangeBackupMessage(request.getPayload().toByteArray()),
        answer -> Proto.BackupMessage.newBuilder().setPayload(ByteString.copyFrom(answer)).build());
  }

  private StreamObserver<InputStream> openStream(StreamObserver<InputStream> observer) {
    return RequestStream.open(
        (ServerCallStreamObserver<InputStream>) observer,
        GrpcServer.SESSION.get(),
        schedulers.computeIfAbsent(
            findCurrentThread(ioThreads), ioThread -> new StreamScheduler(ioThread, service)),
        requestBudget);
  }

  private CompletableFuture<Reply> submit(
      Session session, Proto.Request request, int encodedBytes) {
    String id = request.getTransact().hasId() ? request.getTransact().getId() : null;
    int byteCount = encodedBytes + RequestStream.REQUEST_OVERHEAD_BYTES;
    if (!requestBudget.tryReserve(byteCount, ByteBudget.Priority.ofRequestSize(byteCount))) {
      TwofoldException refusal =
          Session.createOverloadError(!request.hasTransact() && !request.hasBegin());
      return CompletableFuture.completedFuture(
          Reply.ofError(id, refusal.getStatus(), refusal.getError()));
    }
    return LargeRequests.start(byteCount, () -> session.submitEncoded(request.toByteArray()))
        .whenComplete((_, _) -> requestBudget.release(byteCount));
  }

  private void submit(Proto.Request.Builder request, StreamObserver<Proto.Reply> observer) {
    int encodedBytes = CallMemory.CURRENT.get().getMessageBytes();
    respond(
        observer, session -> submit(session, request.build(), encodedBytes), ReplyWire::toProto);
  }

  /** Encodes the result on the call's I/O thread, to keep that work off the node's event loops. */
  private <T, P> void respond(
      StreamObserver<P> observer,
      Function<Session, CompletableFuture<T>> call,
      Function<T, P> encoder) {
    // With a handler set, a reply to a cancelled call is dropped instead of throwing.
    ((ServerCallStreamObserver<P>) observer).setOnCancelHandler(() -> {});
    CompletableFuture.completedFuture(GrpcServer.SESSION.get())
        .thenCompose(call)
        .thenApplyAsync(encoder, findCurrentThread(ioThreads))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                observer.onNext(response);
                observer.onCompleted();
              } else {
                observer.onError(GrpcErrors.toGrpc(Session.toTwofoldException(failure)));
              }
            });
  }

  static EventExecutor findCurrentThread(EventLoopGroup ioThreads) {
    for (EventExecutor ioThread : ioThreads) {
      if (ioThread.inEventLoop()) {
        return ioThread;
      }
    }
    throw new IllegalStateException("gRPC handler runs on " + Thread.currentThread().getName());
  }
}
