package io.twofold.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.twofold.api.ArchiveProtos;
import io.twofold.api.AttachmentProtos;
import io.twofold.api.ColdProtos;
import io.twofold.api.GrpcErrors;
import io.twofold.api.ImportProtos;
import io.twofold.api.InspectionProtos;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.UnaryWire;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ChangeToken;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.Refusals;
import io.twofold.server.access.ResultSizes;
import io.twofold.server.access.Session;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Maps each call of {@code twofold.proto} to the caller's {@link Session}. */
final class GrpcService extends TwofoldGrpc.TwofoldImplBase {
  /** The allowance of an open call covers a message of this size. */
  private static final int MAX_UNRESERVED_MESSAGE_BYTES = 1 << 10;

  private final EventLoopGroup ioThreads;

  private final CallService service;
  private final Map<EventExecutor, StreamScheduler> schedulers = new ConcurrentHashMap<>();

  GrpcService(EventLoopGroup ioThreads, CallService service) {
    this.service = service;

    this.ioThreads = ioThreads;
  }

  /**
   * Returns the service with raw bytes instead of the generated classes for {@code Stream}, {@code
   * TransactBatch} and each call that is named after a field of {@code Request}.
   */
  ServerServiceDefinition createDefinition() {
    Map<String, ServerMethodDefinition<?, ?>> methods = new LinkedHashMap<>();
    for (ServerMethodDefinition<?, ?> method :
        MessageSizeLimit.applyTo(bindService()).getMethods()) {
      methods.put(method.getMethodDescriptor().getFullMethodName(), replaceRequestType(method));
    }
    methods.put(
        StreamWire.METHOD.getFullMethodName(),
        ServerMethodDefinition.create(
            StreamWire.METHOD, ServerCalls.asyncBidiStreamingCall(this::openStream)));
    MethodDescriptor<byte[], InputStream> batchMethod =
        TwofoldGrpc.getTransactBatchMethod().toBuilder(
                StreamWire.BYTES_MARSHALLER, StreamWire.STREAM_MARSHALLER)
            .build();
    methods.put(
        batchMethod.getFullMethodName(),
        ServerMethodDefinition.create(batchMethod, ServerCalls.asyncUnaryCall(this::submitBatch)));
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(TwofoldGrpc.SERVICE_NAME);
    methods.values().forEach(definition::addMethod);
    return definition.build();
  }

  private ServerMethodDefinition<?, ?> replaceRequestType(ServerMethodDefinition<?, ?> method) {
    MethodDescriptor<?, ?> descriptor = method.getMethodDescriptor();
    for (FieldDescriptor field : Proto.Request.getDescriptor().getFields()) {
      if (field.getJsonName().equalsIgnoreCase(descriptor.getBareMethodName())) {
        return ServerMethodDefinition.create(
            descriptor.toBuilder(
                    new RequestMarshaller(field.getNumber()), StreamWire.STREAM_MARSHALLER)
                .build(),
            ServerCalls.asyncUnaryCall(
                (request, observer) ->
                    respond(
                        observer,
                        session -> submit(session, request, reserveRequest(request.length, 1)),
                        reply ->
                            UnaryWire.encodeReply(reply, ResultSizes.estimateByteCount(reply)))));
      }
    }
    return method;
  }

  private void submitBatch(byte[] batch, StreamObserver<InputStream> observer) {
    respond(
        observer,
        session -> {
          List<byte[]> requests = UnaryWire.splitBatch(batch);
          if (Refusals.isTooLarge(batch.length)) {
            throw Refusals.createTooLargeError();
          }
          String shortage = reserveRequest(batch.length, requests.size());
          return session.submitBatch(
              requests, (member, request) -> submit(member, request, shortage));
        },
        UnaryWire::encodeBatchReply);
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
                CallerClockCheck.decodeChange(request, System.currentTimeMillis()),
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        SchemaProtos::toProto);
  }

  @Override
  public void planAttachment(
      Proto.TableNames request, StreamObserver<Proto.AttachmentPlan> observer) {
    respond(
        observer,
        session -> session.planAttachment(request.getNamesList()),
        AttachmentProtos::toProto);
  }

  @Override
  public void fetchNextValues(
      Proto.NextValuesRequest request, StreamObserver<Proto.NextValues> observer) {
    respond(
        observer,
        session ->
            session.fetchNextValues(request.getTable(), request.getColumn(), request.getCount()),
        values -> Proto.NextValues.newBuilder().addAllValues(values).build());
  }

  @Override
  public void advanceSequence(
      Proto.AdvanceSequenceRequest request, StreamObserver<Proto.AdvanceSequenceReply> observer) {
    respond(
        observer,
        session ->
            session.advanceSequence(
                request.getTable(), request.getColumn(), request.getUsedValuesList()),
        range -> Proto.AdvanceSequenceReply.newBuilder().addAllRange(range).build());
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
  public void forgetResults(
      Proto.OutcomeRequest request, StreamObserver<Proto.ForgetResultsReply> observer) {
    respond(
        observer,
        session -> session.forgetResults(request.getId()),
        _ -> Proto.ForgetResultsReply.getDefaultInstance());
  }

  @Override
  public void runImportStep(
      Proto.ImportStep request, StreamObserver<Proto.ImportStepResponse> observer) {
    respond(
        observer,
        session -> session.runImportStep(ImportProtos.fromProto(request)),
        ImportProtos::toProto);
  }

  @Override
  public void startArchive(
      Proto.StartArchiveRequest request, StreamObserver<Proto.ArchiveStatus> observer) {
    respond(
        observer,
        session ->
            session.startArchive(
                request.getUrl(),
                request.hasRetention() ? request.getRetention() : null,
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        ArchiveProtos::toProto);
  }

  @Override
  public void stopArchive(
      Proto.StopArchiveRequest request, StreamObserver<Proto.ArchiveStatus> observer) {
    respond(
        observer,
        session ->
            session.stopArchive(
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        ArchiveProtos::toProto);
  }

  @Override
  public void getArchiveStatus(
      Proto.GetArchiveStatusRequest request, StreamObserver<Proto.ArchiveStatus> observer) {
    respond(observer, Session::getArchiveStatus, ArchiveProtos::toProto);
  }

  @Override
  public void verifyArchive(
      Proto.VerifyArchiveRequest request, StreamObserver<Proto.ArchiveVerification> observer) {
    respond(
        observer,
        session ->
            session.verifyArchive(
                request.hasVerificationId() ? request.getVerificationId() : null,
                request.getDeep()),
        ArchiveProtos::toProto);
  }

  @Override
  public void startColdTier(
      Proto.StartColdTierRequest request, StreamObserver<Proto.ColdStatus> observer) {
    respond(observer, session -> session.startColdTier(request.getUrl()), ColdProtos::toProto);
  }

  @Override
  public void setTiering(
      Proto.SetTieringRequest request, StreamObserver<Proto.ColdStatus> observer) {
    respond(
        observer,
        session ->
            session.setTiering(
                request.getCollection(),
                request.getAfter(),
                request.hasChangeToken() ? ChangeToken.parse(request.getChangeToken()) : null),
        ColdProtos::toProto);
  }

  @Override
  public void getColdStatus(
      Proto.GetColdStatusRequest request, StreamObserver<Proto.ColdStatus> observer) {
    respond(observer, Session::getColdStatus, ColdProtos::toProto);
  }

  @Override
  public void deleteColdPin(
      Proto.DeleteColdPinRequest request, StreamObserver<Proto.ColdStatus> observer) {
    respond(observer, session -> session.deleteColdPin(request.getName()), ColdProtos::toProto);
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
            findCurrentThread(ioThreads), ioThread -> new StreamScheduler(ioThread, service)));
  }

  /** Fits the current call's reservation to its complete message, or returns why it cannot. */
  private static @Nullable String reserveRequest(int messageBytes, int transactionCount) {
    RequestMemory.Stage memory = CallMemory.CURRENT.get().reservation.request();
    long byteCount = RequestStream.estimateMemoryBytes(messageBytes, transactionCount);
    ByteBudget.Priority priority = ByteBudget.Priority.ofRequestSize(byteCount);
    return memory.tryResize(byteCount, priority)
        ? null
        : memory.getBudget().describeShortage(byteCount, priority);
  }

  /** Runs {@code request}, unless it is too large or there is a {@code shortage} of memory. */
  private static CompletableFuture<Reply> submit(
      Session session, byte[] request, @Nullable String shortage) {
    return shortage != null || Refusals.isTooLarge(request.length)
        ? CompletableFuture.completedFuture(createRefusal(request, shortage))
        : session.getLargeRequests().start(request.length, () -> session.submitEncoded(request));
  }

  private static Reply createRefusal(byte[] encodedRequest, @Nullable String shortage) {
    RequestView request;
    try {
      request = RequestView.open(encodedRequest);
    } catch (TwofoldException malformed) {
      return Reply.ofError(null, malformed.getStatus(), malformed.getError());
    }
    boolean isTransact = request.kind() == RequestView.Kind.TRANSACT;
    TwofoldException refusal =
        shortage == null || Refusals.isTooLarge(encodedRequest.length)
            ? Refusals.createTooLargeError()
            : Refusals.createOverloadError(
                !isTransact && request.kind() != RequestView.Kind.BEGIN, shortage);
    return Reply.ofError(
        isTransact ? request.id().toOptionalString() : null,
        refusal.getStatus(),
        refusal.getError());
  }

  /** Encodes the result on the call's I/O thread, to keep that work off the node's event loops. */
  private <T, P> void respond(
      StreamObserver<P> observer,
      Function<Session, CompletableFuture<T>> call,
      Function<T, P> encoder) {
    // With a handler set, a reply to a cancelled call is dropped instead of throwing.
    ((ServerCallStreamObserver<P>) observer).setOnCancelHandler(() -> {});
    CallMemory memory = CallMemory.CURRENT.get();
    memory
        .runRequest(() -> call.apply(GrpcServer.SESSION.get()))
        .thenApplyAsync(
            encoder.andThen(response -> reserveMessage(memory.reservation.reply(), response)),
            findCurrentThread(ioThreads))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                observer.onNext(response);
                observer.onCompleted();
                if (!isBackupPage(response)) {
                  memory.replyGuard.awaitClient();
                }
              } else {
                observer.onError(GrpcErrors.toGrpc(Session.toTwofoldException(failure)));
              }
            });
  }

  /** Charges a generated message, such as the catalog. Results are charged already. */
  private static <P> P reserveMessage(RequestMemory.Stage memory, P response) {
    int byteCount = response instanceof MessageLite message ? message.getSerializedSize() : 0;
    ByteBudget.Priority priority =
        isBackupPage(response)
            ? ByteBudget.Priority.HIGH
            : ByteBudget.Priority.ofAdmittedSize(byteCount);
    if (byteCount > MAX_UNRESERVED_MESSAGE_BYTES && !memory.tryReserve(byteCount, priority)) {
      throw Refusals.createOverloadError(
          true, memory.getBudget().describeShortage(byteCount, priority));
    }
    return response;
  }

  /** A page holds its memory until its deadline, so that a backup can finish on a slow link. */
  private static boolean isBackupPage(Object response) {
    return response instanceof Proto.BackupMessage;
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
