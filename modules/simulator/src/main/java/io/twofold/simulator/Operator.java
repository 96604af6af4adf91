package io.twofold.simulator;

import io.twofold.model.ClusterChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.topology.placement.LeaderZones;
import io.twofold.topology.placement.ReplicaCount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes the cluster's nodes and replica count at random, repeating each request until it has an
 * answer.
 */
final class Operator {
  private static final int RETRY_INTERVAL_MS = 300;
  private static final int MAX_NODE_COUNT = 16;
  private static final int MAX_SPLIT_REQUEST_COUNT = 5;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private int replicaCount;
  private int splitRequestCount;
  private boolean isChangingReplicaCount;

  Operator(SimulatedCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.replicaCount = cluster.config().replicationFactor();
  }

  /** Returns a lower bound of the count that the finished requests have left. */
  int getReplicaCount() {
    return replicaCount;
  }

  boolean isChangingReplicaCount() {
    return isChangingReplicaCount;
  }

  void changeReplicaCount(int count) {
    isChangingReplicaCount = true;
    request(
        new ClusterChange.SetSetting(ReplicaCount.KEY, Integer.toString(count)),
        isAccepted -> {
          isChangingReplicaCount = false;
          if (isAccepted && count != replicaCount) {
            timeline.count("replicas.changed_to_" + count);
          }
          // An earlier copy of a refused request may have been applied.
          replicaCount = isAccepted ? count : Math.min(count, replicaCount);
        });
  }

  /** Adds one to three nodes with the roles of {@code model}. */
  void addNodes(Host model) {
    int count = 1 + cluster.world().random().nextInt(3);
    for (int i = 0; i < count && cluster.hosts().size() < MAX_NODE_COUNT; i++) {
      addNode(cluster.startJoiningHost(model.config().roles()));
    }
  }

  /** Adds nodes with the roles of {@code lost}, until one is in its zone. */
  void addReplacement(Host lost) {
    Host added;
    do {
      added = cluster.startJoiningHost(lost.config().roles());
      addNode(added);
    } while (!added.config().zone().equals(lost.config().zone()));
  }

  void changeLeaderZones(Host first, Host second) {
    String zones =
        Stream.of(first, second)
            .map(host -> host.config().zone())
            .distinct()
            .collect(Collectors.joining(first.id() < second.id() ? "+" : ","));
    request(new ClusterChange.SetSetting(LeaderZones.KEY, zones));
  }

  void splitShard(ShardId shard) {
    int shardCount = cluster.getShardMap().getShardCount(shard.role());
    if (splitRequestCount++ < MAX_SPLIT_REQUEST_COUNT) {
      request(
          cluster.world().random().nextInt(3) == 0
              ? new ClusterChange.SplitRole(shard.role(), shardCount + 2)
              : new ClusterChange.SplitShard(shard));
    }
  }

  /** Drains a node, and returns what puts it back into service. */
  Runnable drainNode(Host host) {
    request(new ClusterChange.DrainNodes(List.of(host.config().name())));
    return () -> addNode(host);
  }

  void removeNode(Host host) {
    cluster.recordRemovalRequest(host);
    request(new ClusterChange.RemoveNodes(List.of(host.config().name())));
  }

  private void addNode(Host host) {
    request(new ClusterChange.AddNodes(List.of(host.config().toNewNode())));
  }

  private void request(ClusterChange change) {
    request(change, _ -> {});
  }

  private void request(ClusterChange change, Consumer<Boolean> onFinalAnswer) {
    List<Host> gateways = cluster.listGateways();
    CompletableFuture<?> answer =
        gateways.isEmpty()
            ? new CompletableFuture<>()
            : gateways
                .get(cluster.world().random().nextInt(gateways.size()))
                .node()
                .cluster()
                .changeCluster(change);
    cluster
        .world()
        .schedule(
            RETRY_INTERVAL_MS,
            () -> {
              if (isFinal(answer)) {
                timeline.log("%s: %s", change, answer.state());
                onFinalAnswer.accept(!answer.isCompletedExceptionally());
              } else {
                request(change, onFinalAnswer);
              }
            });
  }

  private static boolean isFinal(CompletableFuture<?> answer) {
    return switch (answer.state()) {
      case SUCCESS -> true;
      case FAILED ->
          answer.exceptionNow() instanceof TwofoldException e && e.getStatus() == Status.INVALID;
      case RUNNING, CANCELLED -> false;
    };
  }
}
