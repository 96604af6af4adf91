package io.twofold.simulator;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorSettings;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.topology.ClusterConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An operator's mistakes with directories and files, one at a time. Each method begins one and
 * returns what corrects it.
 */
final class MistakeInjector {
  /** Gives the foreign metadata a higher version than the cluster's own. */
  private static final int FOREIGN_SCHEMA_CHANGE_COUNT = 60;

  private final SimulatedCluster cluster;
  private final DiskFaultInjector disks;
  private final Choices choices;
  private boolean hasUsedForeignDirectory;

  MistakeInjector(SimulatedCluster cluster, DiskFaultInjector disks) {
    this.cluster = cluster;
    this.disks = disks;
    this.choices = new Choices(cluster.world().random());
  }

  /** Starts a node on its directory from another founding with the same configuration. */
  Runnable useForeignDirectory(Host host) {
    // Founding a second cluster costs too much to repeat.
    if (hasUsedForeignDirectory || !isFounder(host) || !disks.tryMarkDamaged(host)) {
      return () -> {};
    }
    hasUsedForeignDirectory = true;
    SimulatedCluster foreign =
        new SimulatedCluster(
            new SimulatedWorld(cluster.world().random().nextLong()), cluster.config(), 1);
    foreign.waitUntil(
        "the foreign cluster serves",
        30_000,
        () -> foreign.hosts().get(host.id()).node().cluster().getStatus().join().isHealthy());
    for (int index = 0; index < FOREIGN_SCHEMA_CHANGE_COUNT; index++) {
      foreign.changeSchema(new SchemaChange.CreateCollection("foreign-" + index));
    }
    Host.Image image = foreign.hosts().get(host.id()).takeImage();
    return replaceDirectories(List.of(host), _ -> host.restoreImage(image));
  }

  /** Starts a node on a copy of a peer's directory. */
  Runnable useCopiedDirectory(Host host, Host source) {
    if (host.equals(source) || !isFounder(source) || hasMistake()) {
      return () -> {};
    }
    return replaceDirectories(List.of(host), _ -> host.restoreImage(source.takeImage()));
  }

  /** Starts every node of a role on an empty directory. */
  Runnable unmountDirectories(Role role) {
    if (hasMistake() || disks.hasDamagedHosts()) {
      return () -> {};
    }
    return replaceDirectories(
        cluster.hosts().stream().filter(host -> host.config().canHold(role)).toList(),
        Host::eraseDisk);
  }

  /**
   * Starts every node without its checkpoints. A shard whose log is complete runs anyway, and keeps
   * the checkpoint that it writes meanwhile.
   */
  Runnable unmountCheckpoints() {
    if (hasMistake() || disks.hasDamagedHosts()) {
      return () -> {};
    }
    disks.markAllDamaged();
    List<Host> hosts = List.copyOf(cluster.hosts());
    Map<Integer, MemoryStorageEngine> volumes = new HashMap<>();
    restartWith(hosts, true, host -> volumes.put(host.id(), host.unmountCheckpoints()));
    return () ->
        restartWith(
            hosts,
            false,
            host -> host.engine().addMissingDatabases(requireNonNull(volumes.get(host.id()))));
  }

  /** Starts a node with another shard count, or with a retention that would expire every id. */
  Runnable useWrongConfiguration(Host host) {
    if (hasMistake()) {
      return () -> {};
    }
    ClusterConfig correct = host.getClusterConfig();
    ShardCounts counts = correct.shardCounts();
    int extraShards = choices.pick(0, 1);
    ClusterConfig wrong =
        new ClusterConfig(
            correct.clusterId(),
            new ShardCounts(
                counts.coordinator() + extraShards, counts.row() + extraShards, counts.document()),
            correct.replicationFactor(),
            correct.nodes(),
            correct.foundingNodeCount(),
            correct.settings().with(CoordinatorSettings.OUTCOME_RETENTION.key(), "1ms"));
    restartWith(List.of(host), true, _ -> host.setClusterConfig(wrong));
    return () -> restartWith(List.of(host), false, _ -> host.setClusterConfig(correct));
  }

  private Runnable replaceDirectories(List<Host> hosts, Consumer<Host> replacement) {
    Map<Integer, Host.Image> originals = new HashMap<>();
    restartWith(
        hosts,
        true,
        host -> {
          originals.put(host.id(), host.takeImage());
          replacement.accept(host);
        });
    return () ->
        restartWith(
            hosts, false, host -> host.restoreImage(requireNonNull(originals.get(host.id()))));
  }

  private void restartWith(List<Host> hosts, boolean isMistake, Consumer<Host> change) {
    for (Host host : hosts) {
      host.machine().crash(choices.pickCrashMode());
      host.setMisconfigured(isMistake);
      change.accept(host);
    }
    hosts.forEach(host -> host.machine().start());
  }

  private boolean hasMistake() {
    return cluster.hosts().stream().anyMatch(Host::isMisconfigured);
  }

  private boolean isFounder(Host host) {
    return host.id() < cluster.config().foundingNodeCount();
  }
}
