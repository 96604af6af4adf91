package io.twofold.server;

import static io.twofold.server.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.RequestWire;
import io.twofold.client.Operations;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPool;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits of one stream, against a client of generated classes that ignores them. */
@Timeout(60)
class StreamBackpressureTest {
  private static final Reply LARGE_REPLY =
      new Reply(
          null,
          Status.COMMITTED,
          List.of(new Result.Document("1".repeat(2 << 20))),
          null,
          false,
          false,
          null,
          null);

  private final Queue<Proto.TaggedReply> replies = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<io.grpc.Status> failure = new CompletableFuture<>();
  private final List<Runnable> callDrainers = new ArrayList<>();
  private StubCluster cluster;
  private ManagedChannel channel;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new StubCluster(1);
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                cluster.servers.getFirst().getGrpcPort(),
                InsecureChannelCredentials.create())
            .build();
  }

  /** A client keeps the buffers of a reply until it is requested, even after a disconnection. */
  private <R> void startUnreadCall(ClientCall<?, R> call) {
    CompletableFuture<io.grpc.Status> end = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(io.grpc.Status status, Metadata trailers) {
            end.complete(status);
          }
        },
        new Metadata());
    callDrainers.add(
        () -> {
          call.request(2);
          end.join();
        });
  }

  @AfterEach
  void stopCluster() {
    callDrainers.forEach(Runnable::run);
    channel.shutdownNow();
    cluster.close();
  }

  @Test
  void saturatedNodeRunsNoNewTransactionButServesTheRest() {
    cluster.isSaturated = true;
    ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
    stream.request(Integer.MAX_VALUE);
    stream.onNext(createBatch(new Request.OneShot(null, List.of()), 1));
    stream.onNext(createBatch(new Request.Begin("id", 0, null), 1));
    stream.onNext(createBatch(new Request.Resolve("id"), 1));
    waitUntil("three replies have arrived", () -> replies.size() == 3);
    assertThat(cluster.received)
        .extracting(StubCluster.Received::request)
        .containsExactly(new Request.Resolve("id"));
    assertThat(replies)
        .filteredOn(tagged -> tagged.getReply().getError().getCode().equals("OVERLOADED"))
        .hasSize(2);
    assertThat(cluster.budgets.requests().getUsedBytes()).isZero();
  }

  @Test
  void idleStreamsRetainNoReplyBuffer() {
    int streamCount = 300;
    int replyBytes = 400_000;
    List<Result> results = List.of(new Result.Document("1".repeat(replyBytes)));
    Reply reply = new Reply(null, Status.COMMITTED, results, null, false, false, null, null);
    cluster.script = _ -> CompletableFuture.completedFuture(reply);
    long startBytes = measureLiveHeapBytes();

    for (int index = 0; index < streamCount; index++) {
      ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
      stream.request(Integer.MAX_VALUE);
      stream.onNext(createBatch(new Request.OneShot(null, List.of()), 1));
      waitUntil("the reply has arrived", () -> !replies.isEmpty());
      assertThat(replies.remove().getSerializedSize()).isGreaterThan(replyBytes);
    }

    assertThat(measureLiveHeapBytes() - startBytes).isLessThan((long) streamCount * replyBytes / 2);
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void fullStreamRefusesNewTransactionsButServesTheRest() {
    cluster.script =
        call ->
            call.request() instanceof Request.OneShot
                ? new CompletableFuture<>()
                : StubCluster.replyWith(Status.ABORTED);
    ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
    stream.request(Integer.MAX_VALUE);
    stream.onNext(createBatch(new Request.OneShot(null, List.of()), (1 << 16) + 1));
    stream.onNext(createBatch(new Request.Resolve("id"), 1));

    waitUntil("two replies have arrived", () -> replies.size() == 2);
    assertThat(replies)
        .extracting(tagged -> tagged.getReply().getStatus())
        .containsExactly(Proto.Reply.Status.RETRY, Proto.Reply.Status.ABORTED);
  }

  @Test
  void clientThatLeavesLargeRepliesUnreadIsDisconnectedOnceAnotherIsRefused() {
    // Encoding early replies could delay the last requests until the node refuses them.
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    cluster.script = _ -> reply;
    ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
    stream.onNext(createBatch(new Request.OneShot(null, List.of()), 100));
    waitUntil("the node has every request", () -> cluster.received.size() == 100);
    reply.complete(LARGE_REPLY);

    waitForRoundTrip();
    assertThat(cluster.budgets.replies().tryReserve(2 << 20, ByteBudget.Priority.LOW)).isFalse();
    waitUntil("the replies are freed", () -> cluster.budgets.replies().getUsedBytes() == 0);
    stream.request(Integer.MAX_VALUE);

    assertThat(failure.join().getCode()).isEqualTo(io.grpc.Status.Code.UNAVAILABLE);
    assertThat(replies).hasSizeLessThan(40);
  }

  @Test
  void clientThatLeavesAUnaryReplyUnreadIsDisconnectedOnceAnotherIsRefused() {
    cluster.script = _ -> CompletableFuture.completedFuture(LARGE_REPLY);
    ByteBudget budget = cluster.budgets.replies();
    channel.shutdownNow();
    // An automatic window would grow until the client has buffered the replies.
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", cluster.servers.getFirst().getGrpcPort())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    for (int index = 0; index < 10; index++) {
      ClientCall<Proto.TransactRequest, Proto.Reply> call =
          channel.newCall(TwofoldGrpc.getTransactMethod(), CallOptions.DEFAULT);
      startUnreadCall(call);
      call.sendMessage(Proto.TransactRequest.getDefaultInstance());
      call.halfClose();
    }
    waitUntil("the replies are reserved", () -> budget.getUsedBytes() >= 20 << 20);

    assertThat(budget.tryReserve(40 << 20, ByteBudget.Priority.LOW)).isFalse();

    waitUntil("the replies are freed", () -> budget.getUsedBytes() == 0);
  }

  @Test
  void slowBackupKeepsItsPageWhileOthersAreRefused() throws InterruptedException {
    ByteBudget budget = cluster.budgets.replies();
    long occupiedBytes = budget.getCapacityBytes() * 3 / 4;
    assertThat(budget.tryReserve(occupiedBytes, ByteBudget.Priority.HIGH)).isTrue();
    channel.shutdownNow();
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", cluster.servers.getFirst().getGrpcPort())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
    ClientCall<Proto.BackupMessage, Proto.BackupMessage> call =
        channel.newCall(TwofoldGrpc.getExchangeBackupMessageMethod(), CallOptions.DEFAULT);
    startUnreadCall(call);
    call.sendMessage(
        Proto.BackupMessage.newBuilder()
            .setPayload(ByteString.copyFrom(new byte[2 << 20]))
            .build());
    call.halfClose();
    waitUntil("the page is reserved", () -> budget.getUsedBytes() >= occupiedBytes + (2 << 20));

    assertThat(budget.tryReserve(40 << 20, ByteBudget.Priority.LOW)).isFalse();
    Thread.sleep(3_500); // Other slow clients are disconnected after 3 s.

    assertThat(budget.getUsedBytes()).isGreaterThanOrEqualTo(occupiedBytes + (2 << 20));
  }

  @Test
  void largeRequestsOfAllStreamsShareOneBudget() {
    cluster.script = _ -> new CompletableFuture<>();
    Request large =
        new Request.OneShot(
            "id", List.of(Operations.putDocument("c", "k", "1".repeat((10 << 20) - 20_000))));
    for (int index = 0; index < 5; index++) {
      ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
      stream.request(Integer.MAX_VALUE);
      stream.onNext(createBatch(large, 1));
      stream.onNext(createBatch(new Request.OneShot(null, List.of()), 1));
    }

    waitUntil("every request is handled", () -> replies.size() + cluster.received.size() == 10);
    assertThat(replies)
        .extracting(tagged -> tagged.getReply().getStatus())
        .containsExactly(Proto.Reply.Status.RETRY);
  }

  @Test
  void requestOfOverHalfAHeapRegionReservesTheWholeRegion() {
    cluster.script = _ -> new CompletableFuture<>();
    Request request =
        new Request.OneShot("id", List.of(Operations.putDocument("c", "k", "1".repeat(530_000))));

    openStream().onNext(createBatch(request, 10));

    waitUntil("the node has every request", () -> cluster.received.size() == 10);
    assertThat(cluster.budgets.requests().getUsedBytes()).isBetween(10L << 20, 11L << 20);
  }

  @ParameterizedTest
  @CsvSource({"20, 75", "5, 100"})
  void catalogIsChargedAndLeavesAPartOfTheBudgetToSmallRepliesIfLarge(
      int tableCount, int usedPercent) {
    List<Column> columns =
        IntStream.range(0, 100)
            .mapToObj(index -> Column.of("c".repeat(50) + index, ColumnType.INT64))
            .toList();
    for (int index = 0; index < tableCount; index++) {
      var _ =
          cluster.changeSchema(
              new SchemaChange.CreateTable(
                  new TableSchema(
                      "t" + index, List.of(columns.getFirst().name()), List.of(), columns)),
              null);
    }
    ByteBudget replies = cluster.budgets.replies();
    assertThat(
            replies.tryReserve(
                replies.getCapacityBytes() / 100 * usedPercent, ByteBudget.Priority.HIGH))
        .isTrue();

    assertThatThrownBy(
            () ->
                TwofoldGrpc.newBlockingStub(channel)
                    .getCatalog(Proto.GetCatalogRequest.getDefaultInstance()))
        .hasMessageContaining("buffer_budget");
  }

  @Test
  void clientThatLeavesWithRepliesUnreadCausesNoWarning() {
    cluster.script = call -> CompletableFuture.completedFuture(LARGE_REPLY);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger grpcLogger = Logger.getLogger("io.grpc");
    grpcLogger.addHandler(handler);
    try {
      ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
      stream.onNext(createBatch(new Request.OneShot(null, List.of()), 10));
      waitUntil("the node has every request", () -> cluster.received.size() == 10);
      waitForRoundTrip();
      stream.cancel("the client leaves", null);
      waitForRoundTrip();
    } finally {
      grpcLogger.removeHandler(handler);
      handler.close();
    }

    assertThat(log.toString(UTF_8)).isEmpty();
  }

  @Test
  void unaryUploadIsRefusedWhileItArrivesIfTheBudgetIsFull() {
    Request large =
        new Request.OneShot("id", List.of(Operations.putDocument("c", "k", "1".repeat(10 << 20))));
    Proto.TransactRequest request = RequestWire.toProto(large).getTransact();
    ByteBudget budget = cluster.budgets.requests();
    assertThat(budget.tryReserve(40 << 20, ByteBudget.Priority.LOW)).isTrue();

    assertThatThrownBy(() -> TwofoldGrpc.newBlockingStub(channel).transact(request))
        .hasMessageContaining("buffer_budget");
    budget.release(40 << 20);

    assertThat(TwofoldGrpc.newBlockingStub(channel).transact(request).getStatus())
        .isEqualTo(Proto.Reply.Status.COMMITTED);
    assertThat(cluster.received).hasSize(1);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void oversizeRequestIsInvalidOnEveryCall() {
    Request oversize =
        new Request.OneShot(
            "id", Collections.nCopies(3, Operations.putDocument("c", "k", "1".repeat(15 << 20))));
    Proto.TransactRequest request = RequestWire.toProto(oversize).getTransact();
    TwofoldGrpc.TwofoldBlockingStub stub = TwofoldGrpc.newBlockingStub(channel);

    assertThat(stub.transact(request).getError().getCode()).isEqualTo("TOO_LARGE");
    assertThatThrownBy(
            () ->
                stub.transactBatch(
                    Proto.TransactBatchRequest.newBuilder().addTransactions(request).build()))
        .hasMessageContaining("exceeds the limit");
    ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
    stream.request(Integer.MAX_VALUE);
    stream.onNext(createBatch(oversize, 1));
    waitUntil("the reply has arrived", () -> !replies.isEmpty());
    assertThat(replies.remove().getReply().getError().getCode()).isEqualTo("TOO_LARGE");
    assertThat(cluster.budgets.requests().getUsedBytes()).isZero();
  }

  @Test
  void unreadPingsAndTheInputBehindThemAreReservedUntilTheyAreRead() {
    channel.shutdownNow();
    channel =
        NettyChannelBuilder.forAddress("127.0.0.1", cluster.servers.getFirst().getGrpcPort())
            .usePlaintext()
            .flowControlWindow(100)
            .build();
    ClientCallStreamObserver<Proto.RequestBatch> stream = openStream();
    ByteBudget uploads = cluster.budgets.getBudget(MemoryPool.UPLOADS);

    IntStream.range(0, 6_000).forEach(_ -> stream.onNext(Proto.RequestBatch.getDefaultInstance()));

    waitUntil("the unread input is reserved", () -> uploads.getUsedBytes() > 20_000);
    assertThat(cluster.budgets.replies().getUsedBytes()).isBetween(30_000L, 40_000L);
    stream.request(Integer.MAX_VALUE);
    stream.onNext(createBatch(new Request.Resolve("id"), 1));
    waitUntil("the reply has arrived", () -> !replies.isEmpty());
    waitForRoundTrip();
    waitUntil(
        "all is freed",
        () -> uploads.getUsedBytes() + cluster.budgets.replies().getUsedBytes() == 0);
  }

  /** Returns once the connection's I/O thread has handled everything that was sent before. */
  private void waitForRoundTrip() {
    assertThat(
            TwofoldGrpc.newBlockingStub(channel)
                .getStatus(Proto.GetStatusRequest.getDefaultInstance()))
        .isNotNull();
  }

  private static Proto.RequestBatch createBatch(Request request, int count) {
    return Proto.RequestBatch.newBuilder()
        .addAllRequests(
            Collections.nCopies(
                count,
                Proto.TaggedRequest.newBuilder().setRequest(RequestWire.toProto(request)).build()))
        .build();
  }

  private ClientCallStreamObserver<Proto.RequestBatch> openStream() {
    return (ClientCallStreamObserver<Proto.RequestBatch>)
        TwofoldGrpc.newStub(channel).stream(
            new ClientResponseObserver<Proto.RequestBatch, Proto.ReplyBatch>() {
              @Override
              public void beforeStart(ClientCallStreamObserver<Proto.RequestBatch> stream) {
                stream.disableAutoRequestWithInitial(0);
              }

              @Override
              public void onNext(Proto.ReplyBatch batch) {
                replies.addAll(batch.getRepliesList());
              }

              @Override
              public void onError(Throwable error) {
                failure.complete(io.grpc.Status.fromThrowable(error));
              }

              @Override
              public void onCompleted() {}
            });
  }
}
