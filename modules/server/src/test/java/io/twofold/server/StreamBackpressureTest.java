package io.twofold.server;

import static io.twofold.server.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.RequestWire;
import io.twofold.client.Operations;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.runtime.ByteBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

  @AfterEach
  void stopCluster() {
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
