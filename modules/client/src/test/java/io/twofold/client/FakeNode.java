package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.ReplyWire;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A node on loopback with scripted replies, built from the generated gRPC classes. */
final class FakeNode extends TwofoldGrpc.TwofoldImplBase implements AutoCloseable {
  static final Duration BACKUP_REPLY_DELAY = Duration.ofMillis(3_500);
  private static final String HOST = "127.0.0.1";

  final Queue<Request> received = new ConcurrentLinkedQueue<>();

  /** The failures of schema changes, in order. The last one repeats. */
  final Queue<Throwable> changeFailures = new ConcurrentLinkedQueue<>();

  final Queue<String> changeTokens = new ConcurrentLinkedQueue<>();

  /** The next answers to GetCatalog. */
  final Queue<Catalog> catalogs = new ConcurrentLinkedQueue<>();

  /** Requests for change tokens are answered once this completes. */
  volatile CompletableFuture<?> tokenGate = CompletableFuture.completedFuture(null);

  /** Streams read no batch until this completes. */
  volatile CompletableFuture<?> readGate = CompletableFuture.completedFuture(null);

  final AtomicInteger tokenRequestCount = new AtomicInteger();
  final AtomicInteger pingCount = new AtomicInteger();
  volatile Function<Request, CompletableFuture<Reply>> script = FakeNode::succeed;
  volatile int shardCount = 4;

  /** The shards that each new stream does not claim. */
  volatile int leaderlessShardCount;

  /** Nor does it claim the shards from this index on. */
  volatile int ledShardEnd = Integer.MAX_VALUE;

  /** If positive, the size of an immediate reply to each backup message. */
  volatile int backupReplyBytes;

  /** Whether the status names a leader, which that of a removed node does not. */
  volatile boolean knowsLeaders = true;

  /** The other nodes that the status calls reachable. */
  volatile List<Integer> reachablePorts = List.of();

  volatile List<String> shardWarnings = List.of();

  /** Whether each new stream accepts templates, which release 0.7.0 does not. */
  volatile boolean acceptsTemplates;

  final AtomicInteger templatedRequestCount = new AtomicInteger();

  volatile int maxTemplateCount;
  volatile long initialRequestLimit;
  volatile List<Integer> advertisedPorts;
  volatile String advertisedHost = HOST;

  /** The time that remained until the deadline of the last change when it arrived. */
  volatile long changeTimeoutMs;

  private final Queue<Stream> streams = new ConcurrentLinkedQueue<>();
  private final Server server;

  FakeNode() throws IOException {
    this(new Metadata());
  }

  /** Sends {@code headers} with each response. */
  FakeNode(Metadata headers) throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(this)
            .intercept(MetadataUtils.newAttachMetadataServerInterceptor(headers))
            .build()
            .start();
    advertisedPorts = List.of(getPort());
  }

  /** Returns the reply of a healthy node. */
  static CompletableFuture<Reply> succeed(Request request) {
    if (request instanceof Request.Rollback) {
      return fail(Status.ABORTED, ErrorCode.ROLLED_BACK);
    }
    if (request instanceof Request.Abandon) {
      return fail(Status.RETRY, ErrorCode.ROLLED_BACK);
    }
    boolean isOpen = request instanceof Request.Begin || request instanceof Request.Execute;
    return CompletableFuture.completedFuture(
        new Reply(
            "id",
            isOpen ? Status.ACTIVE : Status.COMMITTED,
            List.of(),
            null,
            false,
            false,
            isOpen ? new Handle(0, 1, 1, "id").format() : null,
            null));
  }

  static CompletableFuture<Reply> fail(Status status, ErrorCode code) {
    return CompletableFuture.completedFuture(
        Reply.ofError("id", status, new TransactionError(code, "scripted")));
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout").isNegative();
      LockSupport.parkNanos(2_000_000);
    }
  }

  int getPort() {
    return server.getPort();
  }

  ClientBuilder createClientBuilder() {
    return TwofoldClient.builder(List.of(HOST + ":" + getPort())).ioThreads(1);
  }

  /** Returns the simple class name of each request received. */
  List<String> listReceivedKinds() {
    return received.stream().map(request -> request.getClass().getSimpleName()).toList();
  }

  int countStreams() {
    return streams.size();
  }

  void sendRequestLimit(long limit) {
    streams.forEach(stream -> stream.send(Proto.ReplyBatch.newBuilder().setRequestLimit(limit)));
  }

  /** Ends the open streams, as a restart does. */
  void closeStreams() {
    for (Stream stream; (stream = streams.poll()) != null; ) {
      stream.onCompleted();
    }
  }

  @Override
  public void getStatus(
      Proto.GetStatusRequest request, StreamObserver<Proto.ClusterStatus> observer) {
    Proto.ClusterStatus.Builder status =
        Proto.ClusterStatus.newBuilder()
            .setCoordinatorShardCount(shardCount)
            .setRowShardCount(1)
            .setDocumentShardCount(1);
    for (int port : advertisedPorts) {
      status
          .addNodesBuilder()
          .setName("node-" + port)
          .setReachable(port == getPort() || reachablePorts.contains(port))
          .addRoles(Proto.Role.COORDINATOR)
          .setHost(advertisedHost)
          .setGrpcPort(port);
    }
    status.addShards(
        TopologyProtos.toProto(
            new ClusterStatus.ShardStatus(
                new ShardId(Role.COORDINATOR, 0),
                knowsLeaders ? "n" : null,
                List.of("n"),
                List.of(),
                shardWarnings)));
    observer.onNext(status.build());
    observer.onCompleted();
  }

  @Override
  public void issueChangeToken(
      Proto.IssueChangeTokenRequest request, StreamObserver<Proto.ChangeToken> observer) {
    String token = new ChangeToken(tokenRequestCount.incrementAndGet(), 1, 1).format();
    tokenGate.thenRun(
        () -> {
          observer.onNext(Proto.ChangeToken.newBuilder().setChangeToken(token).build());
          observer.onCompleted();
        });
  }

  @Override
  public void getCatalog(Proto.GetCatalogRequest request, StreamObserver<Proto.Catalog> observer) {
    observer.onNext(
        SchemaProtos.toProto(Objects.requireNonNullElse(catalogs.poll(), Catalog.EMPTY)));
    observer.onCompleted();
  }

  @Override
  public void changeSchema(Proto.SchemaChange request, StreamObserver<Proto.Catalog> observer) {
    failChange(request.getChangeToken(), observer);
  }

  @Override
  public void changeCluster(
      Proto.ClusterChange request, StreamObserver<Proto.ClusterStatus> observer) {
    failChange(request.getChangeToken(), observer);
  }

  private void failChange(String token, StreamObserver<?> observer) {
    changeTimeoutMs = Context.current().getDeadline().timeRemaining(TimeUnit.MILLISECONDS);
    changeTokens.add(token);
    observer.onError(
        changeFailures.size() > 1 ? changeFailures.remove() : changeFailures.element());
  }

  @Override
  public StreamObserver<Proto.RequestBatch> stream(StreamObserver<Proto.ReplyBatch> sender) {
    ServerCallStreamObserver<Proto.ReplyBatch> call =
        (ServerCallStreamObserver<Proto.ReplyBatch>) sender;
    call.setOnCancelHandler(() -> {});
    if (!readGate.isDone()) {
      call.disableAutoRequest();
      readGate.thenRun(() -> call.request(Integer.MAX_VALUE));
    }
    Stream stream = new Stream(sender);
    streams.add(stream);
    Proto.ReplyBatch.Builder greeting =
        Proto.ReplyBatch.newBuilder().setRequestLimit(initialRequestLimit);
    IntStream.range(leaderlessShardCount, Math.min(shardCount, ledShardEnd))
        .forEach(greeting.getLeadershipBuilder()::addCoordinatorShards);
    if (acceptsTemplates) {
      greeting.getCapabilitiesBuilder().setAcceptsTemplates(true);
    }
    stream.send(greeting);
    return stream;
  }

  /** Echoes the message after {@link #BACKUP_REPLY_DELAY}. */
  @Override
  public void exchangeBackupMessage(
      Proto.BackupMessage request, StreamObserver<Proto.BackupMessage> observer) {
    if (backupReplyBytes > 0) {
      observer.onNext(
          Proto.BackupMessage.newBuilder()
              .setPayload(ByteString.copyFrom(new byte[backupReplyBytes]))
              .build());
      observer.onCompleted();
      return;
    }
    CompletableFuture.delayedExecutor(BACKUP_REPLY_DELAY.toMillis(), TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              observer.onNext(request);
              observer.onCompleted();
            });
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private final class Stream implements StreamObserver<Proto.RequestBatch> {
    private final StreamObserver<Proto.ReplyBatch> sender;
    private boolean isClosed;

    Stream(StreamObserver<Proto.ReplyBatch> sender) {
      this.sender = sender;
    }

    synchronized void send(Proto.ReplyBatch.Builder batch) {
      if (!isClosed) {
        sender.onNext(batch.build());
      }
    }

    @Override
    public void onNext(Proto.RequestBatch batch) {
      maxTemplateCount = Math.max(maxTemplateCount, batch.getTemplatesCount());
      if (batch.getRequestsCount() == 0) {
        pingCount.incrementAndGet();
        send(Proto.ReplyBatch.newBuilder());
      }
      for (Proto.TaggedRequest tagged : batch.getRequestsList()) {
        Request request = decodeRequest(batch, tagged);
        received.add(request);
        script
            .apply(request)
            .thenAccept(
                reply ->
                    send(
                        Proto.ReplyBatch.newBuilder()
                            .addReplies(
                                Proto.TaggedReply.newBuilder()
                                    .setTag(tagged.getTag())
                                    .setReply(ReplyWire.toProto(reply)))));
      }
    }

    private Request decodeRequest(Proto.RequestBatch batch, Proto.TaggedRequest tagged) {
      if (!tagged.hasTemplatedRequest()) {
        return RequestView.open(tagged.getRequest().toByteArray()).toRequest();
      }
      templatedRequestCount.incrementAndGet();
      RequestTemplate template =
          new RequestTemplate(batch.getTemplates(tagged.getTemplateIndex()).toByteArray());
      return RequestView.open(tagged.getTemplatedRequest().toByteArray(), template).toRequest();
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public synchronized void onCompleted() {
      if (!isClosed) {
        isClosed = true;
        sender.onCompleted();
      }
    }
  }
}
