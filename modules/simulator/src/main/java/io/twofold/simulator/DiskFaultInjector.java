package io.twofold.simulator;

import io.twofold.runtime.Disk;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Disk faults. Each method begins one and returns what ends it. */
final class DiskFaultInjector {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Choices choices;
  private final Timeline timeline;
  private final Set<Host> damagedHosts = new LinkedHashSet<>();

  /** The lowest count that a shard may have had since the cluster was last settled. */
  private int minReplicaCount;

  DiskFaultInjector(SimulatedCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.random = cluster.world().random();
    this.choices = new Choices(random);
    this.timeline = timeline;
  }

  Runnable crashDuringOperation(SimulatedNode machine) {
    if (random.nextInt(4) == 0) {
      machine.crash(choices.pickCrashMode());
    }
    // If the node is stopped, the crash interrupts its recovery.
    machine.crashAtDiskOperation(random.nextInt(8), choices.pickCrashMode());
    machine.start();
    return machine::start;
  }

  Runnable slowDown(SimulatedNode machine) {
    machine.setMaxWorkerDelayMs(choices.pick(20, 100, 1_000));
    if (random.nextBoolean()) {
      timeline.count("disk.hung_volume");
      machine.disk().hangProbes(choices.pick(Disk.VOLUME_DIRECTORIES));
    }
    return () -> {
      machine.setMaxWorkerDelayMs(1);
      machine.disk().resumeProbes();
    };
  }

  Runnable fill(Host host) {
    SimulatedDisk disk = host.machine().disk();
    disk.setCapacityBytes(disk.getUsedBytes() + choices.pick(0, 4_000, 30_000));
    host.engine().setDiskFull(true);
    return () -> {
      disk.setCapacityBytes(Long.MAX_VALUE);
      host.engine().setDiskFull(false);
    };
  }

  Runnable failNextSync(Host host) {
    if (random.nextBoolean()) {
      host.machine().disk().failNextSync();
    } else {
      host.engine().failNextCommit();
    }
    return () -> {};
  }

  Runnable replaceWithEmptyDisk(Host host) {
    return () -> replaceDisk(host, host::eraseDisk);
  }

  /** Rolls back the log, the checkpoints or both. A copy of a live directory can mix two ages. */
  Runnable replaceWithOldDisk(Host host) {
    if (host.isMisconfigured()) {
      return () -> {};
    }
    Host.Image old = host.takeImage();
    return () ->
        replaceDisk(
            host,
            () -> {
              Host.Image current = host.takeImage();
              host.restoreImage(
                  choices.pick(
                      List.of(old, old, old.withEngineOf(current), current.withEngineOf(old))));
            });
  }

  /** Runs the node elsewhere on a copy of its directory, and then on the original again (R22). */
  Runnable moveToOtherHost(Host host) {
    if (host.isMisconfigured()) {
      return () -> {};
    }
    Runnable restoreSyncMarker = host.machine().moveToNewHost();
    Host.Image original = host.takeImage();
    host.machine().start();
    return () ->
        replaceDisk(
            host,
            () -> {
              restoreSyncMarker.run();
              host.restoreImage(original);
            });
  }

  Runnable corrupt(Host host) {
    if (!tryMarkDamaged(host)) {
      return () -> {};
    }
    if (random.nextInt(4) == 0) {
      host.corruptCheckpoints();
    } else {
      host.corruptFile();
    }
    return () -> host.machine().restart(choices.pickCrashMode());
  }

  Runnable corruptLog(Host host) {
    if (!tryMarkDamaged(host)) {
      return () -> {};
    }
    boolean wasIntact = !host.isCorrupted();
    host.corruptLog(random);
    int damageCount = host.getDamageCount();
    return () -> {
      host.machine().crash(choices.pickCrashMode());
      if (wasIntact && host.getDamageCount() == damageCount) {
        // A repair during the start replaces the whole log.
        host.awaitLogRepair();
      }
      host.machine().start();
    };
  }

  /** The node keeps running, so it finds the damage if it reads the entry or happens to restart. */
  Runnable corruptLogEntry(Host host) {
    if (!host.isCorrupted() && host.machine().isRunning() && tryMarkDamaged(host)) {
      host.corruptLogEntry(random);
    }
    return () -> {};
  }

  /**
   * Stops a peer, and damages what {@code host} has logged meanwhile before it restarts the peer.
   */
  Runnable corruptUnsentEntries(Host host) {
    List<Host> peers = pickPeers(host);
    if (peers.isEmpty() || host.isMisconfigured()) {
      return () -> {};
    }
    SimulatedNode lagging = peers.getFirst().machine();
    lagging.crash(CrashMode.PROCESS_KILL);
    Map<String, byte[]> earlierSegments = host.readSegments();
    return () -> {
      if (!host.isCorrupted() && host.machine().isRunning() && tryMarkDamaged(host)) {
        host.corruptEntriesSince(earlierSegments);
      }
      lagging.start();
    };
  }

  /**
   * Makes a repaired node the only intact holder of some commits: one peer misses them, and another
   * loses its disk in a restart of all three.
   */
  Runnable damagePeerOfRepairedHost(Host repaired) {
    List<Host> peers = pickPeers(repaired);
    if (peers.size() < 2 || !tryMarkDamaged(peers.getLast())) {
      return () -> {};
    }
    timeline.count("disk.fault_after_repair");
    timeline.log(
        "FAULT after the repair of %s: %s lags, %s loses its disk",
        repaired, peers.getFirst(), peers.getLast());
    Runnable diskLoss =
        random.nextBoolean()
            ? replaceWithEmptyDisk(peers.getLast())
            : replaceWithOldDisk(peers.getLast());
    peers.getFirst().machine().crash(choices.pickCrashMode());
    return () -> {
      repaired.machine().restart(choices.pickCrashMode());
      diskLoss.run();
      peers.getFirst().machine().start();
    };
  }

  /** Returns the other hosts of one of the replica sets of {@code host}, in a random order. */
  private List<Host> pickPeers(Host host) {
    List<List<Host>> sets =
        cluster.listReplicaSets().stream().filter(set -> set.contains(host)).toList();
    List<Host> peers = new ArrayList<>(sets.isEmpty() ? List.of() : choices.pick(sets));
    peers.remove(host);
    Collections.shuffle(peers, random);
    return peers;
  }

  /**
   * Lets a round, which begins with a settled cluster, damage the peers of the repaired nodes, and
   * returns those nodes.
   */
  List<Host> forgetRepairedLogs() {
    List<Host> repairedHosts = damagedHosts.stream().filter(Host::tryForgetRepairedEntry).toList();
    repairedHosts.forEach(
        host -> {
          timeline.count("disk.repaired_entry");
          damagedHosts.remove(host);
        });
    return repairedHosts;
  }

  /** Permits no further damage in this round. */
  void markAllDamaged() {
    damagedHosts.addAll(cluster.hosts());
  }

  /** Damages the disks of a node and of another of its role at the same moment. */
  Runnable damageWithPeer(Host host) {
    Host peer =
        choices.pick(cluster.hosts().stream().filter(other -> sharesRole(host, other)).toList());
    List<Function<Host, Runnable>> faults =
        List.of(
            this::replaceWithEmptyDisk,
            this::replaceWithOldDisk,
            this::moveToOtherHost,
            this::corruptLog);
    List<Runnable> endings =
        Stream.of(host, peer).distinct().map(victim -> choices.pick(faults).apply(victim)).toList();
    return () -> endings.forEach(Runnable::run);
  }

  /** Sets the count that every shard of the settled cluster has at least. */
  void setReplicaCount(int count) {
    minReplicaCount = count;
  }

  /**
   * Permits only the damage that {@code replicaCount} replicas survive, unless there may be more.
   */
  boolean tryLimitDamageTo(int replicaCount) {
    if (damagedHosts.stream().anyMatch(host -> countDamagedPeers(host) >= replicaCount / 2)) {
      return false;
    }
    minReplicaCount = Math.min(minReplicaCount, replicaCount);
    return true;
  }

  /** Lets the next round, which begins once the cluster has settled, damage other replicas. */
  void forgetReplacedDisks() {
    damagedHosts.removeIf(host -> !host.isCorrupted());
  }

  boolean hasDamagedHosts() {
    return !damagedHosts.isEmpty();
  }

  private void replaceDisk(Host host, Runnable replacement) {
    if (tryMarkDamaged(host)) {
      timeline.count("disk.replaced");
      host.machine().crash(choices.pickCrashMode());
      replacement.run();
      host.machine().start();
    }
  }

  /**
   * Allows damage to a minority of the replicas of each shard, which is what R36 survives. Replicas
   * move, so any two nodes with a common role may come to share a shard.
   */
  boolean tryMarkDamaged(Host host) {
    if (cluster.hosts().stream().anyMatch(Host::isMisconfigured)
        || countDamagedPeers(host) >= minReplicaCount / 2) {
      timeline.log("the disk of %s stays intact", host);
      return false;
    }
    if (damagedHosts.add(host) && countDamagedPeers(host) > 0) {
      timeline.count("disk.second_damaged");
    }
    return true;
  }

  private long countDamagedPeers(Host host) {
    return damagedHosts.stream()
        .filter(other -> !other.equals(host) && sharesRole(host, other))
        .count();
  }

  private static boolean sharesRole(Host first, Host second) {
    return !Collections.disjoint(first.config().roles(), second.config().roles());
  }
}
