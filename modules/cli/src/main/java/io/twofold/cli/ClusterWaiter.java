package io.twofold.cli;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ClusterStatus;
import io.twofold.model.NodeState;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Polls a cluster's status until its shards are settled. */
final class ClusterWaiter {
  private static final long POLL_INTERVAL_MS = 250;

  /** A requirement besides settled shards. */
  interface Condition {
    /** Returns the steps that remain, each as the object of "waiting for". */
    List<String> listRemainingSteps(ClusterStatus status);
  }

  private ClusterWaiter() {}

  static Condition requireServingShards() {
    return status ->
        status.shards().stream()
            .filter(ClusterStatus.ShardStatus::lacksDatabase)
            .map(shard -> shard.shard() + " to serve")
            .toList();
  }

  static Condition requireActiveNodes(List<String> names) {
    return status ->
        names.stream()
            .filter(
                name ->
                    status.nodes().stream()
                        .noneMatch(
                            node ->
                                node.name().equals(name)
                                    && node.reachable()
                                    && node.state() == NodeState.ACTIVE))
            .map(name -> name + " to be reachable and active")
            .toList();
  }

  static Condition requireEmptyNodes(List<String> names) {
    return status ->
        names.stream()
            .filter(
                name -> status.shards().stream().anyMatch(shard -> shard.replicas().contains(name)))
            .map(name -> "active nodes to take the replicas of " + name)
            .toList();
  }

  /** Waits until all shards are settled and serve, also while no node answers. */
  static void awaitServing(
      Supplier<TwofoldClient> connector, PrintWriter progress, Duration timeout) {
    Instant deadline = Instant.now().plus(timeout);
    try (TwofoldClient client = retryUntil(deadline, connector, progress)) {
      Supplier<ClusterStatus> statusSource = () -> client.await(client.getStatus());
      pollStatus(
          () -> retryUntil(deadline, statusSource, progress),
          requireServingShards(),
          progress,
          timeout,
          deadline);
    }
  }

  /** Repeats {@code call} after each failure but an INVALID one, such as that of a wrong token. */
  private static <T> T retryUntil(Instant deadline, Supplier<T> call, PrintWriter progress) {
    for (boolean isFirstTry = true; ; isFirstTry = false) {
      try {
        return call.get();
      } catch (TwofoldException e) {
        if (e.getStatus() == Status.INVALID || Instant.now().isAfter(deadline)) {
          throw e;
        }
        if (isFirstTry) {
          progress.println("Waiting for a node to answer: " + e.getError().message());
        }
        LockSupport.parkNanos(Duration.ofMillis(POLL_INTERVAL_MS).toNanos());
      }
    }
  }

  /** Waits for two settled views in a row, because a node's view can trail by a heartbeat. */
  static void awaitSettled(
      Supplier<ClusterStatus> statusSource,
      Condition condition,
      PrintWriter progress,
      Duration timeout) {
    pollStatus(statusSource, condition, progress, timeout, Instant.now().plus(timeout));
  }

  private static void pollStatus(
      Supplier<ClusterStatus> statusSource,
      Condition condition,
      PrintWriter progress,
      Duration timeout,
      Instant deadline) {
    String reportedText = "";
    int settledCount = 0;
    while (settledCount < 2) {
      LockSupport.parkNanos(Duration.ofMillis(POLL_INTERVAL_MS).toNanos());
      ClusterStatus status = statusSource.get();
      List<String> steps = new ArrayList<>(condition.listRemainingSteps(status));
      if (!status.isSettled()) {
        steps.add(describeRemainingWork(status));
      }
      settledCount = steps.isEmpty() ? settledCount + 1 : 0;
      String text = String.join(", ", steps);
      if (settledCount == 0 && !text.equals(reportedText)) {
        reportedText = text;
        progress.println("Waiting for " + text + ".");
      }
      if (settledCount == 0 && Instant.now().isAfter(deadline)) {
        throw new CommandException(
            "after %d s, still waiting for %s; see `twofold status`"
                .formatted(timeout.toSeconds(), text));
      }
    }
    progress.println("Every replica is current and in place.");
  }

  static String describeRemainingWork(ClusterStatus status) {
    Map<String, Long> shardCounts =
        status.shards().stream()
            .filter(shard -> !shard.isSettled())
            .collect(
                Collectors.groupingBy(
                    ClusterWaiter::describeNextStep, TreeMap::new, Collectors.counting()));
    if (!status.splits().pending().isEmpty()) {
      shardCounts.put("split", (long) status.splits().pending().size());
    }
    String steps =
        shardCounts.entrySet().stream()
            .map(entry -> entry.getValue() + " shard(s) to " + entry.getKey())
            .collect(Collectors.joining(", "));
    List<String> unreachable =
        status.nodes().stream()
            .filter(node -> !node.reachable())
            .map(ClusterStatus.NodeStatus::name)
            .toList();
    return unreachable.isEmpty()
        ? steps
        : steps + " (unreachable: " + String.join(", ", unreachable) + ")";
  }

  private static String describeNextStep(ClusterStatus.ShardStatus shard) {
    if (shard.leader() == null) {
      return "elect a leader";
    }
    if (shard.isStalled()) {
      return "commit";
    }
    if (shard.warnings().contains(ClusterStatus.LOSS_WARNING)) {
      return "serve: " + ClusterStatus.LOSS_WARNING;
    }
    if (!shard.movingTo().isEmpty()) {
      return "move";
    }
    return shard.warnings().isEmpty()
        ? "return to the preferred leader"
        : "bring a replica up to date";
  }
}
