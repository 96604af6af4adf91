package io.twofold.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.twofold.api.AttachmentProtos;
import io.twofold.api.ImportProtos;
import io.twofold.api.InspectionProtos;
import io.twofold.api.Requests;
import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ArchiveService;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ColdService;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Inspection;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionIds;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe connection to a cluster. One is enough for a process.
 *
 * <pre>{@code
 * try (TwofoldClient client = TwofoldClient.connect(List.of("127.0.0.1:7401"))) {
 *   Reply reply = client.transact(
 *       "vehicle-17/42@" + checkInTimeMs,
 *       addToRow("billing", columns("vehicle_id", 17), columns("amount_cents", 25)),
 *       createOrAppendToDocument("trips", "17/9", "/route/readings", "{\"speed\": 41}"));
 * }
 * }</pre>
 *
 * <p>The client resends a request under the same id until it has a final reply or the timeout ends.
 * It then reports UNKNOWN if any send may have committed, and RETRY only if none has.
 *
 * <p>Futures complete on the client's I/O threads, which dependent actions must not block. A
 * blocking method ends when its thread is interrupted, and leaves the interrupt status set.
 */
public final class TwofoldClient implements TransactionService, ClusterService, AutoCloseable {
  private static final TransactionError INTERRUPTED =
      new TransactionError(ErrorCode.UNAVAILABLE, "the calling thread was interrupted");

  private static final int RELEASE_TIMEOUT_MS = 1000;

  private final ClientOptions options;
  private final EventLoopGroup ioThreads;
  private final UnaryCaller unaryCaller;
  private final DispatcherPool dispatchers;
  private final List<BiConsumer<Request, CompletableFuture<Reply>>> observers =
      new CopyOnWriteArrayList<>();
  private final Set<CompletableFuture<Reply>> pendingReleases = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  TwofoldClient(ClientOptions options) {
    this.options = options;
    ioThreads =
        new MultiThreadIoEventLoopGroup(
            options.ioThreads(),
            new DefaultThreadFactory("twofold-client", true),
            NioIoHandler.newFactory());
    unaryCaller = new UnaryCaller(ioThreads.next(), options);
    ClusterStatus status;
    try {
      status = await(getStatus());
    } catch (RuntimeException e) {
      stopIoThreads(unaryCaller, ioThreads);
      throw e;
    }
    dispatchers = new DispatcherPool(ioThreads, options, status);
    new MembershipRefresher(ioThreads.next(), options, unaryCaller, dispatchers, this::getStatus)
        .start(status);
  }

  /** Connects with the default options. See {@link #builder}. */
  public static TwofoldClient connect(List<String> grpcAddresses) {
    return builder(grpcAddresses).connect();
  }

  /** Takes {@code host:port} of one or more nodes. The client learns the others from them. */
  public static ClientBuilder builder(List<String> grpcAddresses) {
    return new ClientBuilder(grpcAddresses);
  }

  /**
   * Sends a request without blocking. Over {@link ClientBuilder#maxInFlight} it is refused as
   * OVERLOADED.
   */
  @Override
  public CompletableFuture<Reply> submit(Request request) {
    CompletableFuture<Reply> reply = dispatchers.submit(request);
    for (BiConsumer<Request, CompletableFuture<Reply>> observer : observers) {
      observer.accept(request, reply);
    }
    return reply;
  }

  /** Sends a request and waits for its reply. */
  public Reply call(Request request) {
    requireBlockingAllowed();
    if (Thread.currentThread().isInterrupted()) {
      return Reply.ofError(Requests.getId(request), Status.RETRY, INTERRUPTED);
    }
    CompletableFuture<Reply> reply = submit(request);
    try {
      return await(reply);
    } catch (TwofoldException interrupted) {
      Status status = Call.canApply(request) ? Status.UNKNOWN : Status.RETRY;
      reply.complete(Reply.ofError(Requests.getId(request), status, interrupted.getError()));
      return reply.join();
    }
  }

  /** Runs a transaction. Derive {@code id} from the event, so that a redelivery repeats it. */
  public Reply transact(String id, Operation... operations) {
    return call(new Request.OneShot(id, List.of(operations)));
  }

  /** Like {@link #transact}, without blocking. */
  public CompletableFuture<Reply> transactAsync(String id, Operation... operations) {
    return submit(new Request.OneShot(id, List.of(operations)));
  }

  /**
   * Runs a read-only transaction and returns a result for each operation.
   *
   * @throws TwofoldException if it did not commit
   */
  public List<Result> read(Operation... operations) {
    return callForResults(new Request.OneShot(null, List.of(operations)));
  }

  /** Opens a snapshot with the default lease of 60 s, or throws {@link TwofoldException}. */
  public Snapshot openSnapshot() {
    return openSnapshot(Duration.ZERO);
  }

  /** Opens a snapshot that ends once it has not been read for {@code lease}. */
  public Snapshot openSnapshot(Duration lease) {
    Reply reply = call(new Request.OpenSnapshot(Math.toIntExact(lease.toMillis())));
    if (reply.status() != Status.ACTIVE) {
      throw Transaction.toException(reply);
    }
    Result.Feed page = reply.findFeedPage();
    return new Snapshot(this, requireNonNull(reply.handle()), page == null ? null : page.cursor());
  }

  /** Returns the open snapshot with this {@link Snapshot#getHandle}, without its feed cursor. */
  public Snapshot getSnapshot(String handle) {
    return new Snapshot(this, handle, null);
  }

  public ChangeFeed getFeed() {
    return new ChangeFeed(this);
  }

  List<Result> callForResults(Request request) {
    Reply reply = call(request);
    if (!reply.isCommitted()) {
      throw Transaction.toException(reply);
    }
    return reply.results();
  }

  /** Returns an id's final outcome, aborting it if it is undecided or unseen. */
  public Reply resolve(String id) {
    return call(new Request.Resolve(id));
  }

  /** Returns an id's outcome, or UNDECIDED, and changes nothing. */
  public Reply getOutcome(String id) {
    return call(new Request.GetOutcome(id));
  }

  /**
   * Starts an interactive transaction that the caller ends and retries.
   *
   * @throws TwofoldException with the id's outcome as its status, if it already has one
   */
  public Transaction begin(Request.Begin request) {
    Reply reply = call(request);
    if (reply.status() != Status.ACTIVE) {
      throw Transaction.toException(reply);
    }
    return new Transaction(this, requireNonNull(reply.handle()));
  }

  /**
   * Runs {@code body} in an interactive transaction, and commits unless {@code body} has ended it.
   *
   * <p>After a deadlock or a failover {@code body} runs again, so it must have no effect outside
   * the transaction. At most one run commits, and if {@code id} already has an outcome, that is
   * returned without a run. An exception of {@code body}'s own propagates, writes nothing and
   * leaves the id open. So does {@link Transaction#close}, after which this returns RETRY without
   * another run. Only {@link Transaction#rollback} makes the id ABORTED.
   *
   * <p>Once a step or a commit has been INVALID, only {@code body} itself can commit. If it does
   * not, nothing is written and that INVALID reply is returned.
   *
   * @param id optional if {@code body} does not write
   */
  public Reply runInTransaction(@Nullable String id, Consumer<Transaction> body) {
    return runInTransaction(new Request.Begin(id, 0, null), body);
  }

  /** Like {@link #runInTransaction(String, Consumer)}, with a lease or a fingerprint. */
  public Reply runInTransaction(Request.Begin request, Consumer<Transaction> body) {
    return new TransactionRunner(this, request, body).run(options.timeout());
  }

  /** Creates a table unless an identical one exists, or throws {@link TwofoldException}. */
  public void createTable(TableSchema schema) {
    await(changeSchema(new SchemaChange.CreateTable(schema)));
  }

  /** Creates a collection unless it exists, or throws {@link TwofoldException}. */
  public void createCollection(String name) {
    await(changeSchema(new SchemaChange.CreateCollection(name)));
  }

  @Override
  public CompletableFuture<ChangeToken> issueChangeToken() {
    return unaryCaller
        .call(
            TwofoldGrpc.getIssueChangeTokenMethod(),
            Proto.IssueChangeTokenRequest.getDefaultInstance())
        .thenApply(token -> ChangeToken.parse(token.getChangeToken()));
  }

  @Override
  public CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token) {
    ChangeCall<Proto.Catalog, Catalog> call =
        new ChangeCall<>(this, issued -> sendSchemaChange(change, issued), SchemaProtos::fromProto);
    return change instanceof SchemaChange.SetBounds bounds && token == null && options.resend()
        ? call.startWhileUnchanged(bounds.table())
        : call.start(token, change.isAdditive() && options.resend());
  }

  private CompletableFuture<Proto.Catalog> sendSchemaChange(
      SchemaChange change, ChangeToken token) {
    Proto.SchemaChange request =
        SchemaProtos.toProto(change).toBuilder()
            .setChangeToken(token.format())
            .setCallerTimeMs(System.currentTimeMillis())
            .build();
    return change instanceof SchemaChange.SetBounds
            || change instanceof SchemaChange.AddIndex
            || change instanceof SchemaChange.AddCollectionIndex
            || change instanceof SchemaChange.AttachCollectionWithOptions
            || change instanceof SchemaChange.AttachCollection
            || change instanceof SchemaChange.AttachTable
            || change instanceof SchemaChange.AttachAllTables
            || change instanceof SchemaChange.AlterAndAttachTables
            || change instanceof SchemaChange.DetachTables
            || change instanceof SchemaChange.DetachTable
            || change instanceof SchemaChange.DetachCollection
        ? unaryCaller.callWithLongTimeout(TwofoldGrpc.getChangeSchemaMethod(), request)
        : unaryCaller.call(TwofoldGrpc.getChangeSchemaMethod(), request);
  }

  @Override
  public CompletableFuture<AttachmentPlan> planAttachment(List<String> tableNames) {
    return unaryCaller
        .callWithLongTimeout(
            TwofoldGrpc.getPlanAttachmentMethod(), AttachmentProtos.encodeNames(tableNames))
        .thenApply(AttachmentProtos::fromProto);
  }

  @Override
  public CompletableFuture<List<Long>> fetchNextValues(String table, String column, int count) {
    return unaryCaller
        .call(
            TwofoldGrpc.getFetchNextValuesMethod(),
            Proto.NextValuesRequest.newBuilder()
                .setTable(table)
                .setColumn(column)
                .setCount(count)
                .build())
        .thenApply(Proto.NextValues::getValuesList);
  }

  @Override
  public CompletableFuture<List<Long>> advanceSequence(
      String table, String column, List<Long> usedValues) {
    return unaryCaller
        .call(
            TwofoldGrpc.getAdvanceSequenceMethod(),
            Proto.AdvanceSequenceRequest.newBuilder()
                .setTable(table)
                .setColumn(column)
                .addAllUsedValues(usedValues)
                .build())
        .thenApply(Proto.AdvanceSequenceReply::getRangeList);
  }

  @Override
  public CompletableFuture<Catalog> getCatalog() {
    return unaryCaller
        .call(TwofoldGrpc.getGetCatalogMethod(), Proto.GetCatalogRequest.getDefaultInstance())
        .thenApply(SchemaProtos::fromProto);
  }

  @Override
  public CompletableFuture<ClusterStatus> changeCluster(
      ClusterChange change, @Nullable ChangeToken token) {
    return new ChangeCall<Proto.ClusterStatus, ClusterStatus>(
            this, issued -> sendClusterChange(change, issued), TopologyProtos::fromProto)
        .start(token, false);
  }

  private CompletableFuture<Proto.ClusterStatus> sendClusterChange(
      ClusterChange change, ChangeToken token) {
    Proto.ClusterChange request =
        TopologyProtos.toProto(change).toBuilder().setChangeToken(token.format()).build();
    return change instanceof ClusterChange.Recover
        ? unaryCaller.callWithLongTimeout(TwofoldGrpc.getChangeClusterMethod(), request)
        : unaryCaller.call(TwofoldGrpc.getChangeClusterMethod(), request);
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return unaryCaller
        .call(TwofoldGrpc.getGetStatusMethod(), Proto.GetStatusRequest.getDefaultInstance())
        .thenCompose(
            response ->
                new StatusProbe(ioThreads.next(), options)
                    .replaceIfFromRemovedNode(
                        TopologyProtos.fromProto(response), unaryCaller::setCurrentAddress));
  }

  @Override
  public CompletableFuture<ClusterStatus.ShardStatus> locate(Target target) {
    return unaryCaller
        .call(TwofoldGrpc.getLocateMethod(), TopologyProtos.toProto(target))
        .thenApply(TopologyProtos::fromProto);
  }

  @Override
  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    return unaryCaller
        .callWithLargeMessage(
            TwofoldGrpc.getExchangeBackupMessageMethod(),
            Proto.BackupMessage.newBuilder().setPayload(ByteString.copyFrom(message)).build())
        .thenApply(answer -> answer.getPayload().toByteArray());
  }

  @Override
  public CompletableFuture<ImportStep.Response> runImportStep(ImportStep step) {
    Proto.ImportStep request = ImportProtos.toProto(step);
    return (step instanceof ImportStep.AddIndex
            ? unaryCaller.callWithLongTimeout(TwofoldGrpc.getRunImportStepMethod(), request)
            : unaryCaller.callWithLargeMessage(TwofoldGrpc.getRunImportStepMethod(), request))
        .thenApply(ImportProtos::fromProto);
  }

  @Override
  public ArchiveService getArchive() {
    return new ArchiveClient(this, unaryCaller);
  }

  @Override
  public ColdService getColdTier() {
    return new ColdClient(this, unaryCaller);
  }

  @Override
  public CompletableFuture<Void> forgetResults(String id) {
    return unaryCaller
        .call(
            TwofoldGrpc.getForgetResultsMethod(),
            Proto.OutcomeRequest.newBuilder().setId(Limits.requireWellFormed(id, "id")).build())
        .thenAccept(reply -> {});
  }

  @Override
  public CompletableFuture<Inspection> inspect() {
    return unaryCaller
        .call(TwofoldGrpc.getInspectMethod(), Proto.InspectRequest.getDefaultInstance())
        .thenApply(InspectionProtos::fromProto);
  }

  /** Waits for one of this client's futures, and throws its {@link TwofoldException} unwrapped. */
  public <T> T await(CompletableFuture<T> future) {
    requireBlockingAllowed();
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof TwofoldException cause
          ? cause
          : new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      TwofoldException interrupted = new TwofoldException(Status.UNKNOWN, INTERRUPTED);
      if (future instanceof ChangeCall) {
        future.completeExceptionally(interrupted);
      }
      throw interrupted;
    }
  }

  public ClientStatistics getStatistics() {
    return dispatchers.getStatistics();
  }

  /**
   * Disconnects. Requests in flight complete as UNKNOWN if they may have committed. First waits up
   * to 1 s, even if interrupted, for unanswered closes of transactions and snapshots.
   */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      CompletableFuture<?> releases =
          CompletableFuture.allOf(pendingReleases.toArray(CompletableFuture<?>[]::new))
              .completeOnTimeout(null, RELEASE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      if (isIoThread()) {
        releases.thenRun(this::closeConnections);
      } else {
        releases.join();
        closeConnections();
      }
    }
  }

  /** Submits a request that frees a handle, and that {@link #close} waits for. */
  @SuppressWarnings("UndefinedEquals") // A CompletableFuture equals only itself.
  CompletableFuture<Reply> submitRelease(Request request) {
    CompletableFuture<Reply> reply = submit(request);
    pendingReleases.add(reply);
    reply.thenRun(() -> pendingReleases.remove(reply));
    return reply;
  }

  private void closeConnections() {
    dispatchers.close();
    stopIoThreads(unaryCaller, ioThreads);
  }

  void addObserver(BiConsumer<Request, CompletableFuture<Reply>> observer) {
    observers.add(observer);
  }

  int countInFlight() {
    return dispatchers.getUsedPermits();
  }

  boolean isClosed() {
    return isClosed.get();
  }

  private static void stopIoThreads(UnaryCaller unaryCaller, EventLoopGroup ioThreads) {
    unaryCaller.close();
    ioThreads.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
  }

  private void requireBlockingAllowed() {
    if (isIoThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's I/O thread would deadlock; use submit or an executor");
    }
  }

  private boolean isIoThread() {
    for (EventExecutor ioThread : ioThreads) {
      if (ioThread.inEventLoop()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code id} with a salt of four characters, such that all ids that are salted with
   * {@code key} have the same coordinator shard, or few adjacent ones. Their writes of a busy row
   * can then share a lock hold. The result depends only on the arguments, and keeps the id's time.
   * Use it in place of {@code id} in every call, and salt every redelivery with the same key.
   */
  public static String saltId(String id, String key) {
    return TransactionIds.saltId(id, key);
  }
}
