package io.twofold.coordinator.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ImportRecord;
import io.twofold.model.Limits;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.InternalArgument;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link CallService}: it accepts any request, binds it to the schemas, and has the leader
 * of its coordinator shard run it.
 */
public final class Gateway implements CallService {
  /** Serves a request about a snapshot or the feed. The future completes normally. */
  public interface SnapshotAndFeedService {
    CompletableFuture<Reply> submit(Request request, byte[] encodedRequest, boolean isFromNode);
  }

  private final ClusterContext context;
  private final EventLoop firstLoop;
  private final CoordinatorRouter router;
  private final CallRunner runner;
  private final TickGate tickGate;
  private final PriorityGate priorityGate;
  private final SnapshotAndFeedService snapshotsAndFeed;

  /** {@code catalogFetcher} reads the newest catalog, for when the node's own copy may be stale. */
  public Gateway(
      List<EventLoop> loops,
      Executor worker,
      ClusterContext context,
      OperationCodec codec,
      Supplier<CompletableFuture<Catalog>> catalogFetcher,
      SnapshotAndFeedService snapshotsAndFeed) {
    this.context = context;
    this.snapshotsAndFeed = snapshotsAndFeed;
    this.firstLoop = loops.getFirst();
    this.tickGate =
        new TickGate(firstLoop, context.settings().get(CoordinatorSettings.MAX_TICK_MS));
    this.router = new CoordinatorRouter(loops, context);
    this.runner = new CallRunner(firstLoop, worker, context, codec, catalogFetcher, router);
    this.priorityGate =
        new PriorityGate(firstLoop, worker, tickGate, context.meters(), new DeferredCallReceiver());
  }

  /**
   * Returns the service of a coordinator shard whose local replica runs on {@code loop}.
   *
   * @param retentionPolicy decides when ids expire
   */
  public LeaderService createCoordinatorService(
      EventLoop loop,
      Retention.Policy retentionPolicy,
      Retention.Policy feedPolicy,
      Consumer<Coordinator> initializer) {
    return store ->
        Coordinator.start(
            store,
            context,
            retentionPolicy,
            feedPolicy,
            coordinator -> {
              initializer.accept(coordinator);
              router.addLocalLeader(store, loop, coordinator);
            });
  }

  /** Returns the leader of a coordinator shard that serves on this node, for use on its loop. */
  public @Nullable Coordinator findLocalLeader(ShardId shard) {
    return router.findLocalLeader(shard);
  }

  @Override
  public void start(ClientCall call, CallBatch batch) {
    RequestView request;
    try {
      request = call.openRequest();
    } catch (TwofoldException e) {
      runner.refuseMalformedCall(call, e);
      return;
    }
    Tracer tracer = router.getTracer();
    if (tracer != null) {
      call.startSpanIfSampled(tracer, request);
    }
    long nowMs = firstLoop.readClockMs();
    if (call.isInternal() || priorityGate.tryPass(call, request, batch.size(), nowMs)) {
      run(call, request, batch, nowMs);
    }
  }

  private void run(ClientCall call, RequestView request, CallBatch batch, long nowMs) {
    if (request.isAboutSnapshotOrFeed()) {
      try {
        snapshotsAndFeed
            .submit(request.toRequest(), call.getEncodedRequest(), call.isPoll)
            .thenAccept(call::complete);
      } catch (TwofoldException e) {
        runner.refuseMalformedCall(call, e);
      }
      return;
    }
    if (request.kind() != RequestView.Kind.TRANSACT) {
      tickGate.recordStep();
    }
    runner.start(call, request, batch, nowMs);
  }

  private final class DeferredCallReceiver implements PriorityGate.Receiver {
    @Override
    public void startAll(List<ClientCall> calls) {
      CallBatch batch = new CallBatch();
      calls.forEach(call -> run(call, call.openRequest(), batch, firstLoop.readClockMs()));
      batch.submit();
    }

    @Override
    public void refuse(ClientCall call, TransactionError error) {
      runner.refuse(call, error);
    }
  }

  @Override
  public void submitBatch(CallBatch batch, boolean skipsTick) {
    if (skipsTick) {
      tickGate.submitBurst(batch);
    } else {
      tickGate.submit(batch);
    }
  }

  @Override
  public int getMaxTickMs() {
    return tickGate.getMaxPeriodMs();
  }

  /** Exports the sampled requests that this node receives or coordinates from now on. */
  public void setTracer(Tracer tracer) {
    router.setTracer(tracer);
  }

  @Override
  public boolean isSaturated() {
    return router.isSaturated();
  }

  @Override
  public int getClusterVersion() {
    return firstLoop.getClusterVersion();
  }

  @Override
  public List<Integer> listLedShardIndexes() {
    return router.listLedShardIndexes();
  }

  /** Runs a transaction that passes the lock of {@code holder} while that stays in its phase. */
  public CompletableFuture<Reply> submitImportBatch(
      Request.OneShot batch, Map<Integer, InternalArgument> arguments, ImportRecord holder) {
    return submitInternalBatch(
        batch,
        arguments,
        call -> {
          call.lockHolder = holder;
          call.isPoll = batch.id() == null;
        });
  }

  /** Runs a transaction that commits only while the catalog has {@code policies}. */
  public CompletableFuture<Reply> submitExpiryBatch(
      Request.OneShot batch,
      Map<Integer, InternalArgument> arguments,
      List<ExpiryPolicy> policies) {
    return submitInternalBatch(batch, arguments, call -> call.expiryPolicies = policies);
  }

  /** Runs a request by which the node awaits a state. The metrics of replies omit it. */
  public CompletableFuture<Reply> submitPoll(Request request) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    ClientCall call = ClientCall.of(RequestWire.encode(request), future::complete);
    call.isPoll = true;
    start(call);
    return future;
  }

  private CompletableFuture<Reply> submitInternalBatch(
      Request.OneShot batch,
      Map<Integer, InternalArgument> arguments,
      Consumer<ClientCall> initializer) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    ClientCall call = ClientCall.of(RequestWire.encode(batch), future::complete);
    call.internalArguments = arguments;
    initializer.accept(call);
    start(call);
    return future;
  }

  /** Fails with NOT_FOUND if {@code id} is undecided, since it could still store results. */
  public CompletableFuture<Void> forgetResults(String id) {
    RequestBinder.validateIdLength(Limits.requireWellFormed(id, "id").getBytes(UTF_8).length);
    return deliver(new CoordinatorRequest.ForgetResults(id))
        .thenAccept(
            reply -> {
              switch (reply.status()) {
                case COMMITTED, ABORTED, EXPIRED -> {}
                case UNDECIDED ->
                    throw TwofoldException.invalid(
                        ErrorCode.NOT_FOUND, "id " + id + " has no outcome");
                default ->
                    throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
              }
            })
        .thenCompose(_ -> forgetCopiedResults(id));
  }

  /**
   * A split leaves a copy of an outcome on both shards (R66). The id's own shard is asked again,
   * since its reply shows whether this node knows all of its splits.
   */
  private CompletableFuture<Void> forgetCopiedResults(String id) {
    ShardMap shardMap = context.getShardMap();
    return CompletableFuture.allOf(
        shardMap.listShards(Role.COORDINATOR).stream()
            .filter(
                shard ->
                    shardMap.isSplitAfter(shard, 0)
                        || context.foundingMap().isChild(shard)
                        || shard.equals(shardMap.locateId(id)))
            .map(
                shard ->
                    deliver(shardMap, shard, new CoordinatorRequest.ForgetResults(id))
                        .thenAccept(
                            reply -> {
                              if (reply.status() == Status.RETRY
                                  || reply.status() == Status.UNKNOWN) {
                                throw new TwofoldException(
                                    Status.UNKNOWN, requireNonNull(reply.error()));
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes once no coordinator shard accepts work that is bound to an older catalog. */
  public CompletableFuture<Void> requireCatalogVersion(long version) {
    return deliverToAllShards(new CoordinatorRequest.RequireCatalogVersion(version));
  }

  /** Completes with the reply of the coordinator shard of the request's id. */
  public CompletableFuture<CoordinatorReply> deliver(CoordinatorRequest request) {
    CompletableFuture<CoordinatorReply> reply = new CompletableFuture<>();
    router.deliver(RoutedCall.of(request, reply::complete));
    return reply;
  }

  /** The reply is an error unless {@code shard} still has its slot range of {@code shardMap}. */
  public CompletableFuture<CoordinatorReply> deliver(
      ShardMap shardMap, ShardId shard, CoordinatorRequest request) {
    CompletableFuture<CoordinatorReply> reply = new CompletableFuture<>();
    router.deliver(shardMap, shard, RoutedCall.of(request, reply::complete));
    return reply;
  }

  /** Completes once every coordinator shard has run {@code request}. */
  public CompletableFuture<Void> deliverToAllShards(CoordinatorRequest request) {
    List<CompletableFuture<Void>> futures = new ArrayList<>();
    ShardMap shardMap = context.getShardMap();
    for (ShardId shard : shardMap.listShards(Role.COORDINATOR)) {
      futures.add(
          deliver(shardMap, shard, request)
              .thenAccept(
                  reply -> {
                    if (reply.error() != null) {
                      throw new TwofoldException(Status.UNKNOWN, reply.error());
                    }
                  }));
    }
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
  }
}
