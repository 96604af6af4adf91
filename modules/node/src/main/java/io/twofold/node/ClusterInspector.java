package io.twofold.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.twofold.model.Inspection;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.Topology;
import io.twofold.transaction.inspection.InspectionCodec;
import io.twofold.transaction.inspection.InspectionOrder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers an {@link Inspection} in two rounds. The first asks the row and document shards. The
 * second asks the coordinator shards, also about the attempts that the first has named.
 */
final class ClusterInspector {
  private static final int TRAFFIC_ADDRESS = Endpoint.FIRST_INSPECTION_NODE_ADDRESS;
  private static final int RESPONSE_ADDRESS = TRAFFIC_ADDRESS + 1;
  private static final long TIMEOUT_MS = 750;
  private static final Message EMPTY_REQUEST = _ -> {};

  private final EventLoop loop;
  private final ClusterContext context;
  private final Topology topology;
  private @Nullable RpcClient rpc;
  private @Nullable CompletableFuture<Inspection> runningInspection;

  ClusterInspector(EventLoop loop, ClusterContext context, Topology topology) {
    this.loop = loop;
    this.context = context;
    this.topology = topology;
    RpcServer.register(
        loop,
        TRAFFIC_ADDRESS,
        (_, responder) -> responder.accept(InspectionCodec.encode(readTraffic())));
  }

  /** Thread-safe. Concurrent callers share one inspection, which bounds the load on the shards. */
  CompletableFuture<Inspection> inspect() {
    return CompletableFuture.supplyAsync(this::startOrJoin, loop).thenCompose(Function.identity());
  }

  private CompletableFuture<Inspection> startOrJoin() {
    if (runningInspection == null || runningInspection.isDone()) {
      List<CompletableFuture<Inspection>> parts = new ArrayList<>();
      for (Role role : List.of(Role.ROW, Role.DOCUMENT)) {
        context
            .getShardMap()
            .listShards(role)
            .forEach(shard -> parts.add(askShard(Endpoint.PARTICIPANT, shard, EMPTY_REQUEST)));
      }
      runningInspection =
          merge(parts, Set.of(), UnaryOperator.identity()).thenCompose(this::askCoordinators);
    }
    return runningInspection;
  }

  private CompletableFuture<Inspection> askCoordinators(Inspection ofParticipants) {
    Set<String> attempts = listAttempts(ofParticipants, Integer.MAX_VALUE);
    List<CompletableFuture<Inspection>> parts = new ArrayList<>();
    parts.add(CompletableFuture.completedFuture(ofParticipants));
    context
        .getShardMap()
        .listShards(Role.COORDINATOR)
        .forEach(shard -> parts.add(askCoordinator(shard, attempts)));
    for (NodeConfig node : topology.getMetadata().listNodes()) {
      if (node.canHold(Role.COORDINATOR) && topology.getHealth().isReachable(node.id())) {
        parts.add(ask(node.id(), TRAFFIC_ADDRESS, EMPTY_REQUEST, Inspection.EMPTY));
      }
    }
    return merge(
        parts,
        listAttempts(ofParticipants, InspectionOrder.MAX_LOCK_REQUESTS),
        locks -> summarizeWaiters(locks, concat(parts, Inspection::transactions)));
  }

  private static Set<String> listAttempts(Inspection inspection, int maxWaitersPerLock) {
    Set<String> attempts = new LinkedHashSet<>();
    inspection.inDoubt().forEach(prepared -> attempts.add(prepared.attempt()));
    for (Inspection.LockedKey lock : inspection.locks()) {
      Stream.concat(lock.holders().stream(), lock.waiters().stream().limit(maxWaitersPerLock))
          .forEach(request -> attempts.add(request.attempt()));
    }
    return attempts;
  }

  private CompletableFuture<Inspection> askCoordinator(ShardId shard, Set<String> attempts) {
    String prefix = shard.index() + ".";
    List<String> ownAttempts = attempts.stream().filter(name -> name.startsWith(prefix)).toList();
    return askShard(
        Endpoint.COORDINATOR,
        shard,
        writer -> writer.writeList(ownAttempts, (attempt, output) -> output.writeString(attempt)));
  }

  /** Adds the dependents of each lock's waiters to its count, and keeps only the first waiters. */
  private static List<Inspection.LockedKey> summarizeWaiters(
      List<Inspection.LockedKey> locks, Stream<Inspection.OpenTransaction> transactions) {
    Map<String, Integer> dependentCounts =
        transactions.collect(
            Collectors.toMap(
                Inspection.OpenTransaction::attempt,
                Inspection.OpenTransaction::dependentCount,
                Math::max));
    List<Inspection.LockedKey> summaries = new ArrayList<>();
    for (Inspection.LockedKey lock : locks) {
      int dependentCount =
          lock.waiters().stream()
              .mapToInt(waiter -> dependentCounts.getOrDefault(waiter.attempt(), 0))
              .sum();
      summaries.add(
          new Inspection.LockedKey(
              lock.shard(),
              lock.key(),
              lock.holderCount(),
              lock.waiterCount() + dependentCount,
              lock.refusalCount(),
              lock.holders(),
              lock.waiters().stream().limit(InspectionOrder.MAX_LOCK_REQUESTS).toList()));
    }
    return summaries;
  }

  /**
   * Asks the node that serves {@code endpoint}, which for a document shard may not be its leader.
   */
  private CompletableFuture<Inspection> askShard(
      Endpoint endpoint, ShardId shard, Message request) {
    Inspection unanswered =
        new Inspection(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(shard.toString()));
    int nodeId = context.router().getLeaderNodeId(endpoint, shard);
    return nodeId == ShardRouter.NO_LEADER
        ? CompletableFuture.completedFuture(unanswered)
        : ask(nodeId, Endpoint.INSPECTION.getAddress(shard), request, unanswered);
  }

  /** Resends once, because a message is lost if the peer has already closed the connection. */
  private CompletableFuture<Inspection> ask(
      int nodeId, int address, Message request, Inspection onTimeout) {
    CompletableFuture<Inspection> part = new CompletableFuture<>();
    sendRequest(
        nodeId,
        address,
        request,
        part,
        () -> sendRequest(nodeId, address, request, part, () -> part.complete(onTimeout)));
    return part;
  }

  private void sendRequest(
      int nodeId,
      int address,
      Message request,
      CompletableFuture<Inspection> part,
      Runnable onTimeout) {
    if (rpc == null) {
      rpc = new RpcClient(loop, RESPONSE_ADDRESS);
    }
    rpc.call(
        nodeId,
        address,
        request,
        TIMEOUT_MS,
        response -> {
          if (response == null) {
            onTimeout.run();
          } else {
            part.complete(InspectionCodec.decode(response));
          }
        });
  }

  private static CompletableFuture<Inspection> merge(
      List<CompletableFuture<Inspection>> futures,
      Set<String> namedAttempts,
      UnaryOperator<List<Inspection.LockedKey>> lockMapper) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new Inspection(
                    InspectionOrder.selectTransactions(
                        concat(futures, Inspection::transactions), namedAttempts),
                    InspectionOrder.selectFirst(
                        concat(futures, Inspection::inDoubt), InspectionOrder.IN_DOUBT),
                    lockMapper.apply(
                        InspectionOrder.selectFirst(
                            concat(futures, Inspection::locks), InspectionOrder.LOCKS)),
                    InspectionOrder.selectFirst(
                        concat(futures, Inspection::hotKeys), InspectionOrder.HOT_KEYS),
                    InspectionOrder.selectFirst(
                        concat(futures, Inspection::deadlocks), InspectionOrder.DEADLOCKS),
                    concat(futures, Inspection::traffic).toList(),
                    concat(futures, Inspection::unansweredShards).toList()));
  }

  private static <T> Stream<T> concat(
      List<CompletableFuture<Inspection>> parts, Function<Inspection, List<T>> list) {
    return parts.stream().flatMap(part -> list.apply(part.join()).stream());
  }

  private Inspection readTraffic() {
    Map<String, Long> replies = new TreeMap<>();
    for (Counter counter : context.meters().find("twofold.replies").counters()) {
      String code = counter.getId().getTag("code");
      replies.put(
          counter.getId().getTag("status") + ("NONE".equals(code) ? "" : "/" + code),
          (long) counter.count());
    }
    Map<Long, Long> latencyBuckets = new TreeMap<>();
    Timer timer = context.meters().find("twofold.request.duration").timer();
    if (timer != null) {
      for (CountAtBucket bucket : timer.takeSnapshot().histogramCounts()) {
        latencyBuckets.put((long) bucket.bucket(TimeUnit.MICROSECONDS), (long) bucket.count());
      }
    }
    String name =
        topology.getMetadata().listNodes().stream()
            .filter(node -> node.id() == loop.nodeId())
            .findAny()
            .map(NodeConfig::name)
            .orElse("");
    return new Inspection(
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(new Inspection.Traffic(name, replies, latencyBuckets)),
        List.of());
  }
}
