package io.twofold.client;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.twofold.api.Requests;
import io.twofold.api.TickSchedule;
import io.twofold.api.TraceParents;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Handle;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits calls within {@code maxInFlight} and divides them among the dispatchers. Thread-safe.
 *
 * <p>Each active dispatcher costs wake-ups and packets on both sides, so their number follows the
 * calls in flight. That count also rises when a thread of either side cannot keep up. Each active
 * connection costs system calls, so the dispatchers divide the nodes before they share one.
 */
final class DispatcherPool {
  /** The calls in flight for each active I/O thread, of the client or of a node. */
  private static final int PERMITS_PER_THREAD = 3072;

  private final ClientOptions options;
  private final List<Dispatcher> dispatchers = new ArrayList<>();
  private final InFlightLimit inFlight;
  private final RetryBudget retryBudget = new RetryBudget();
  private final TickSchedule ticks =
      new TickSchedule(TickSchedule.RATE_PER_PERIOD_MS, 0, System.nanoTime() / 1_000_000);
  private volatile ShardMap shardMap;
  private volatile Dispatcher.@Nullable Leaders refreshedLeaders;

  DispatcherPool(EventLoopGroup ioThreads, ClientOptions options, ClusterStatus status) {
    this.options = options;
    inFlight =
        new InFlightLimit(options.maxInFlight(), options.maxBurstInFlight(), System.nanoTime());
    shardMap = status.createShardMap();
    NodeShares shares = new NodeShares(options.maxInFlight());
    for (int i = 0; i < options.ioThreads(); i++) {
      dispatchers.add(
          new Dispatcher(ioThreads.next(), options, inFlight, retryBudget, ticks, shares));
    }
    updateMembership(status);
    dispatchers.forEach(Dispatcher::start);
  }

  void updateMembership(ClusterStatus status) {
    shardMap = status.createShardMap();
    List<String> addresses = Channels.listCoordinatorAddresses(status);
    dispatchers.forEach(dispatcher -> dispatcher.setAddresses(addresses));
  }

  /**
   * Fetches the status unless every shard has a leader and no stream has changed since the last
   * fetch. A unary call among a stream's messages deoptimizes gRPC's code on both sides.
   */
  @SuppressWarnings("ReferenceEquality") // Each routing change makes a new instance.
  void refreshMembership(Supplier<CompletableFuture<Void>> statusFetcher) {
    Dispatcher.Leaders leaders = dispatchers.get(0).getLeaders();
    if (leaders != refreshedLeaders || hasLeaderlessShard()) {
      statusFetcher.get().thenRun(() -> refreshedLeaders = leaders);
    }
  }

  /** Returns whether some coordinator shard is claimed by none of the connected nodes. */
  boolean hasLeaderlessShard() {
    return dispatchers.get(0).getLeaders().ledShardCount()
        < shardMap.getShardCount(Role.COORDINATOR);
  }

  /**
   * Returns whether the nodes lead a coordinator shard that a split has made since the last status.
   */
  boolean hasUnknownShard() {
    return dispatchers.get(0).getLeaders().ledShardCount()
        > shardMap.getShardCount(Role.COORDINATOR);
  }

  /** Sends a request. Completing the future from outside ends its resends. */
  CompletableFuture<Reply> submit(Request request) {
    if (!hasPermitFor(request)) {
      return refuse(request, Status.RETRY, inFlight.overloadError);
    }
    if (request instanceof Request.Begin begin && begin.id() != null) {
      TransactionError refusal = retryBudget.findRefusal(begin.id(), System.nanoTime());
      if (refusal != null) {
        return refuse(request, Status.RETRY, refusal);
      }
    }
    Call call;
    try {
      call = createCall(request);
    } catch (TwofoldException e) {
      return refuse(request, e.getStatus(), e.getError());
    }
    if (call.mayAwaitTick) {
      call.tickMs = ticks.recordTransactions(1, call.submitNanos / 1_000_000);
    } else {
      ticks.recordStep();
    }
    chooseDispatcher(call, inFlight.addPermits(call.permitCount)).submit(call);
    return call;
  }

  ClientStatistics getStatistics() {
    List<ClientStatistics> parts = dispatchers.stream().map(Dispatcher::getStatistics).toList();
    return new ClientStatistics(
        parts.stream().mapToLong(ClientStatistics::retriedRequests).sum(),
        parts.stream().mapToLong(ClientStatistics::resends).sum());
  }

  int getUsedPermits() {
    return inFlight.getUsedPermits();
  }

  void close() {
    dispatchers.forEach(Dispatcher::close);
  }

  private static CompletableFuture<Reply> refuse(
      Request request, Status status, TransactionError error) {
    return CompletableFuture.completedFuture(Reply.ofError(Requests.getId(request), status, error));
  }

  private boolean hasPermitFor(Request request) {
    // A lock holder must be able to finish while the waiters for its lock fill the limit.
    long limit = (Requests.startsTransaction(request) ? 1L : 2L) * inFlight.getLimit();
    long excess = inFlight.getUsedPermits() - limit;
    if (excess >= 0
        && Requests.startsTransaction(request)
        && inFlight.isOlderThanLastEvicted(Requests.getId(request))) {
      return false;
    }
    // Waiting calls yield their permits, or one slow or unavailable shard would stop all others.
    for (int i = 0; i < dispatchers.size() && excess >= 0; i++) {
      excess -= dispatchers.get(i).getEvictablePermitCount();
    }
    return excess < 0;
  }

  private Call createCall(Request request) {
    String traceParent = TraceParents.selectSampled(options.traceParents().get());
    String handleText = Requests.getHandle(request);
    if (handleText != null) {
      Handle handle = Handle.parse(handleText);
      return new Call(
          request, handle.id(), handle.coordinatorShard(), options.timeout(), traceParent, false);
    }
    // Any node can run a request without an id. Following a shard's route lets it share a batch.
    String id = Requests.getId(request);
    int shardIndex =
        id == null
            ? ThreadLocalRandom.current().nextInt(shardMap.getShardCount(Role.COORDINATOR))
            : shardMap.locateId(id).index();
    return new Call(
        request,
        id,
        shardIndex,
        options.timeout(),
        traceParent,
        dispatchers.get(0).usesTemplates());
  }

  private Dispatcher chooseDispatcher(Call call, int permitCount) {
    int count = dispatchers.size();
    if (call.permitCount > 1 && count > 1) {
      // A large request would delay the small ones behind it on the first dispatcher's connections.
      return dispatchers.get(ThreadLocalRandom.current().nextInt(1, count));
    }
    for (int i = 0; call.isStep && i < count; i++) {
      // A step that follows from a reply leaves in the same pass of that thread.
      if (dispatchers.get(i).isCurrentThread()) {
        return dispatchers.get(i);
      }
    }
    int activeCount = Math.min(1 + permitCount / PERMITS_PER_THREAD, count);
    Dispatcher.Leaders leaders = dispatchers.get(0).getLeaders();
    int nodeCount = leaders.nodeCount();
    int connectionsPerNode = Math.min(1 + permitCount / (PERMITS_PER_THREAD * nodeCount), count);
    int connectionIndex =
        leaders.getNodeIndex(call.shardIndex)
            + nodeCount * ThreadLocalRandom.current().nextInt(connectionsPerNode);
    return dispatchers.get(connectionIndex % activeCount);
  }
}
