package io.twofold.cli.verify;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.localcluster.LocalCluster;
import io.twofold.localcluster.LocalLayout;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Role;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** {@link Fault#RECOVERY}: a failure beyond the bound, and the operator's steps that follow it. */
final class RecoveryFault {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final PrintStream progress;

  /** The name of each node to expel, and that of its replacement. */
  private final Map<String, String> replacementNames = new LinkedHashMap<>();

  private LocalCluster cluster;

  /** Chooses one node of each role, from the zone that its replacement will be in. */
  RecoveryFault(LocalCluster cluster, Random random, PrintStream progress) {
    this.cluster = cluster;
    this.progress = progress;
    List<NodeConfig> candidates = new ArrayList<>(cluster.listMembers());
    Collections.shuffle(candidates, random);
    List<NodeConfig> nodes = LocalLayout.extend(cluster.getConfig(), 1, 1, 1).nodes();
    for (NodeConfig added : nodes.subList(cluster.getConfig().nodes().size(), nodes.size())) {
      NodeConfig expelled =
          candidates.stream()
              .filter(node -> node.roles().equals(added.roles()))
              .max(Comparator.comparing(node -> node.zone().equals(added.zone())))
              .orElseThrow();
      replacementNames.put(expelled.name(), added.name());
    }
  }

  /** Returns the settled cluster with the added nodes. */
  LocalCluster inject() {
    List<String> expelledNames = List.copyOf(replacementNames.keySet());
    waitForStatus("the cluster is settled", ClusterStatus::isSettled);
    progress.println(">>> " + Fault.RECOVERY + " without " + String.join(", ", expelledNames));
    rebootAllExcept(expelledNames);
    waitForStatus(
        "the other nodes run",
        status ->
            status.nodes().stream()
                .allMatch(node -> node.reachable() != expelledNames.contains(node.name())));
    try (TwofoldClient client = cluster.connect()) {
      client.await(client.changeCluster(new ClusterChange.Recover(expelledNames, false)));
    }
    waitForStatus("every shard serves", ClusterStatus::isServing);
    cluster = cluster.addNodes(1, 1, 1);
    // The clients of the load still have the addresses of the expelled nodes.
    expelledNames.forEach(cluster::start);
    waitForStatus("the expelled nodes are replaced", ClusterStatus::isSettled);
    cluster.awaitReady();
    return cluster;
  }

  /** Returns {@code name}, unless that node is expelled. */
  String getCurrentName(String name) {
    return replacementNames.getOrDefault(name, name);
  }

  private void rebootAllExcept(List<String> stoppedNames) {
    cluster.killAll();
    try {
      SystemRuntime.deleteSyncMarkers(
          cluster.getConfig().clusterId(), cluster.getConfig().settings());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the sync markers", e);
    }
    cluster.listMembers().stream()
        .map(NodeConfig::name)
        .filter(name -> !stoppedNames.contains(name))
        .forEach(cluster::start);
  }

  /** Polls a coordinator node that is not expelled. */
  private void waitForStatus(String description, Predicate<ClusterStatus> condition) {
    List<String> addresses =
        cluster.listMembers().stream()
            .filter(
                node ->
                    node.canHold(Role.COORDINATOR) && !replacementNames.containsKey(node.name()))
            .map(node -> node.host() + ":" + node.grpcPort())
            .toList();
    BooleanSupplier isSatisfied =
        () -> {
          try (TwofoldClient client = TwofoldClient.connect(addresses)) {
            return condition.test(client.await(client.getStatus()));
          } catch (TwofoldException _) {
            return false;
          }
        };
    if (!Waiting.waitUntil(TIMEOUT, isSatisfied)) {
      throw new CommandException(
          "%s timed out after %d s, waiting until %s"
              .formatted(Fault.RECOVERY, TIMEOUT.toSeconds(), description));
    }
  }
}
