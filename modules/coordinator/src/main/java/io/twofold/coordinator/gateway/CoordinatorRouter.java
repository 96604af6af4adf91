package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.CoordinatorReply;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.coordinator.trace.StageTrace;
import io.twofold.coordinator.trace.Tracer;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.transaction.TransactionSettings;
import io.twofold.transaction.TransitDelays;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes requests to the leaders of coordinator shards, on this node or another. Thread-safe. */
final class CoordinatorRouter {
  /** The node addresses that a gateway uses: one for requests, then one for each loop. */
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_GATEWAY_NODE_ADDRESS;

  private static final CoordinatorReply FORWARDING_REFUSAL =
      CoordinatorReply.ofError(
          Status.RETRY,
          ErrorCode.OVERLOADED,
          "the requests that this node forwards have reached max_running_transactions");

  private final ClusterContext context;
  private final Backlog backlog;
  private final ForwardedRequestMemory forwardedMemory;
  private final List<Forwarder> forwarders = new ArrayList<>();
  private final AtomicReferenceArray<@Nullable LocalLeader> localLeaders;
  private final AtomicInteger forwardedCount = new AtomicInteger();
  private final int maxForwardedCount;
  private volatile @Nullable Tracer tracer;

  /** Confined to the loop that receives forwarded requests. */
  private final TransitDelays transitDelays = new TransitDelays();

  private final AtomicInteger nextShardIndex = new AtomicInteger();

  CoordinatorRouter(List<EventLoop> loops, ClusterContext context) {
    this.context = context;
    this.maxForwardedCount = context.settings().get(TransactionSettings.MAX_RUNNING_TRANSACTIONS);
    this.localLeaders = new AtomicReferenceArray<>(ShardId.MAX_SHARDS_PER_ROLE);
    this.backlog = new Backlog(context.settings().get(CoordinatorSettings.MAX_QUEUED_REQUESTS));
    this.forwardedMemory = new ForwardedRequestMemory(context.budgets().requests());
    long clockId = loops.getFirst().random().nextLong();
    for (EventLoop loop : loops) {
      forwarders.add(
          new Forwarder(
              loop,
              context.router(),
              REQUEST_ADDRESS + 1 + forwarders.size(),
              REQUEST_ADDRESS,
              clockId,
              forwardedCount));
    }
    EventLoop serverLoop = loops.getLast();
    // A copy of a refused request could commit after its sender has answered RETRY.
    RpcServer.registerWithoutDuplicates(
        serverLoop,
        REQUEST_ADDRESS,
        (reader, responder) -> onForwarded(serverLoop, reader, responder));
  }

  /** Routes a shard's requests to {@code coordinator} for as long as {@code store} is open. */
  void addLocalLeader(ReplicatedStore store, EventLoop loop, Coordinator coordinator) {
    localLeaders.set(
        store.shard().index(), new LocalLeader(store.shard(), context, loop, coordinator, backlog));
    store.onClose(() -> localLeaders.set(store.shard().index(), null));
  }

  @Nullable Coordinator findLocalLeader(ShardId shard) {
    LocalLeader leader = localLeaders.get(shard.index());
    return leader == null ? null : leader.coordinator;
  }

  List<Integer> listLedShardIndexes() {
    List<Integer> indexes = new ArrayList<>();
    int shardCount = context.getShardMap().getShardCount(Role.COORDINATOR);
    for (int index = 0; index < shardCount; index++) {
      if (localLeaders.get(index) != null) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  @Nullable Tracer getTracer() {
    return tracer;
  }

  void setTracer(Tracer newTracer) {
    tracer = newTracer;
  }

  boolean isSaturated() {
    return backlog.isHalfFull();
  }

  boolean admitsTransaction(boolean isBatched) {
    return backlog.admitsTransaction(isBatched);
  }

  /** Delivers a request to the shard of its id or handle, or to any shard if it has neither. */
  void deliver(RoutedCall call) {
    ShardMap shardMap = context.getShardMap();
    deliver(shardMap, chooseShard(shardMap, call.getRequest()), call);
  }

  /** Delivers a request to a shard that was chosen by {@code shardMap}. */
  void deliver(ShardMap shardMap, ShardId shard, RoutedCall call) {
    deliver(shardMap, shard, call, null);
  }

  /** With a {@code batch}, the request leaves when that is submitted. */
  void deliver(ShardMap shardMap, ShardId shard, RoutedCall call, @Nullable CallBatch batch) {
    call.shardMapVersion = shardMap.getVersion();
    call.shard = shard;
    Forwarder forwarder = forwarders.get(shard.index() % forwarders.size());
    LocalLeader leader = localLeaders.get(shard.index());
    if (leader != null) {
      call.setFallback(forwarder);
      leader.prepare(call, 0);
    } else if (call.getRequest().startsTransaction() && forwardedCount.get() >= maxForwardedCount) {
      call.onCoordinatorReply(FORWARDING_REFUSAL);
      return;
    } else {
      forwarder.prepare(call);
    }
    CallBatch.Destination destination = leader != null ? leader : forwarder;
    if (batch == null) {
      destination.submitAll(List.of(call));
    } else {
      batch.add(destination, call);
    }
  }

  ShardId chooseShard(ShardMap shardMap, CoordinatorRequest request) {
    if (request.id() != null) {
      return shardMap.locateId(request.id());
    }
    if (request.attempt() != null) {
      return request.attempt().getCoordinator();
    }
    // Any shard can run a transaction without an id. A local leader saves a round trip.
    int shardCount = shardMap.getShardCount(Role.COORDINATOR);
    int start = Math.floorMod((nextShardIndex.getAndIncrement() * 0x9E3779B9) >>> 8, shardCount);
    ShardId fallback = null;
    for (int offset = 0; offset < shardCount; offset++) {
      ShardId shard = ShardId.of(Role.COORDINATOR, (start + offset) % shardCount);
      if (localLeaders.get(shard.index()) != null) {
        return shard;
      }
      if (fallback == null
          && context.router().getAvailability(shard) == ShardRouter.Availability.AVAILABLE) {
        fallback = shard;
      }
    }
    return fallback != null ? fallback : ShardId.of(Role.COORDINATOR, start);
  }

  private void onForwarded(EventLoop serverLoop, ByteReader reader, Consumer<Message> responder) {
    LocalLeader leader = localLeaders.get(reader.readVarintAsInt());
    if (leader == null) {
      responder.accept(Coordinator.NOT_LEADER);
      return;
    }
    long shardMapVersion = reader.readVarint();
    int transitMs =
        transitDelays.measureDelayMs(
            reader.readVarintAsInt(),
            reader.readLong(),
            reader.readInt(),
            serverLoop.readClockMs());
    int messageBytes = reader.countMessageBytes();
    CoordinatorRequest request = CoordinatorRequest.decode(reader);
    if (request.startsTransaction() && !backlog.admitsTransaction(request.isBatched())) {
      responder.accept(Backlog.REFUSAL);
      return;
    }
    ForwardedRequestMemory.Reservation reservation =
        forwardedMemory.tryReserve(request.work(), messageBytes);
    if (reservation == null) {
      // To a request with a handle, RETRY would say that its attempt has ended (R14).
      responder.accept(
          CoordinatorReply.ofError(
              request.attempt() == null ? Status.RETRY : Status.UNKNOWN,
              ErrorCode.OVERLOADED,
              "requests fill buffer_budget on the coordinator shard's leader"));
      return;
    }
    RoutedCall call =
        RoutedCall.of(
            request.withWork(reservation.getWork()),
            reply ->
                serverLoop.execute(
                    () -> {
                      reservation.releaseBytes();
                      responder.accept(reply);
                    }));
    call.shardMapVersion = shardMapVersion;
    Tracer currentTracer = tracer;
    if (currentTracer != null && reader.hasRemaining()) {
      call.setTrace(new StageTrace(currentTracer, reader.readString()));
    }
    leader.prepare(call, transitMs);
    leader.submitAll(List.of(call));
  }
}
