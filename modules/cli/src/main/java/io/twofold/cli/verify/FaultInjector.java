package io.twofold.cli.verify;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.load.LoadGenerator;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.databases.LocalDatabases;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.placement.LeaderZones;
import io.twofold.topology.placement.ReplicaCount;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults one after another. A fault may begin while a node still recovers from the last.
 *
 * <p>The guarantees hold while a minority of each shard's disks is damaged, and a client cannot
 * tell when a replica has caught up. So in one run only one node of each role ever loses data, or
 * two with five replicas.
 */
public final class FaultInjector {
  private static final long MIN_FAULT_MS = 300;
  private static final long MAX_FAULT_MS = 3_000;
  private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(10);

  private final @Nullable DatabaseFaults databaseFaults;

  private final Random random;
  private final Semaphore attachmentPermit = new Semaphore(1);
  private final PrintStream progress;
  private final Path imageDirectory;
  private final Collection<List<String>> nodeNamesByRole;
  private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
  private LocalCluster cluster;
  private DiskFaults diskFaults;
  private List<String> nodeNames;
  private List<List<String>> damageableNamesByRole;

  /** Creates an injector that keeps copies of data directories in {@code imageDirectory}. */
  public FaultInjector(
      LocalCluster cluster,
      @Nullable LocalDatabases databases,
      Path imageDirectory,
      long seed,
      PrintStream progress) {
    this.cluster = cluster;
    this.diskFaults = new DiskFaults(cluster, imageDirectory);
    this.imageDirectory = imageDirectory;
    this.random = new Random(seed);
    this.progress = progress;
    databaseFaults =
        databases == null
            ? null
            : new DatabaseFaults(databases, cluster, attachmentPermit, random, progress);
    nodeNames = cluster.listNodeNames();
    nodeNamesByRole =
        cluster.getConfig().nodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.roles().getFirst(),
                    TreeMap::new,
                    Collectors.mapping(
                        NodeConfig::name,
                        Collectors.<String, List<String>>toCollection(ArrayList::new))))
            .values();
    damageableNamesByRole = chooseOfEachRole(cluster.getConfig().replicationFactor() / 2);
  }

  /** Injects faults of the given kinds, in shuffled rounds, until the duration has passed. */
  public void injectRandomFaults(List<Fault> kinds, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    List<Fault> round = new ArrayList<>();
    while (System.nanoTime() - endNanos < 0) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        if (faultCounts.containsKey(Fault.RECOVERY)
            && round.removeIf(Fault.RECOVERY::equals)
            && round.isEmpty()) {
          sleepRandomly();
          continue;
        }
        Collections.shuffle(round, random);
      }
      Fault fault = round.removeLast();
      inject(fault, choose(fault.damagesDisk() ? choose(damageableNamesByRole) : nodeNames));
      if (random.nextInt(4) > 0) {
        cluster.awaitReady();
      }
      sleepRandomly();
    }
  }

  /** Injects a fault and ends it. Faults of the whole cluster ignore {@code nodeName}. */
  public void inject(Fault fault, String nodeName) {
    faultCounts.merge(fault, 1, Integer::sum);
    if (fault.hitsDatabase()) {
      Runnable end = requireNonNull(databaseFaults).begin(fault);
      runFault(() -> {}, end);
      return;
    }
    if (fault == Fault.RECOVERY) {
      injectRecovery();
      return;
    }
    boolean isGlobal =
        EnumSet.of(Fault.KILL_ALL, Fault.PARTITION, Fault.KILL_TWO, Fault.PAUSE_AND_REBOOT)
            .contains(fault);
    progress.println(">>> " + fault + (isGlobal ? "" : " " + nodeName));
    try {
      injectNodeFault(fault, nodeName);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot inject " + fault + " on " + nodeName, e);
    }
  }

  private void injectNodeFault(Fault fault, String nodeName) throws IOException {
    switch (fault) {
      case KILL -> runFault(() -> cluster.kill(nodeName), () -> cluster.start(nodeName));
      case KILL_ALL -> runFault(cluster::killAll, cluster::startAll);
      case RESTART -> runFault(() -> cluster.stop(nodeName), () -> cluster.start(nodeName));
      case PAUSE -> runFault(() -> cluster.pause(nodeName), () -> cluster.resume(nodeName));
      case ISOLATE -> runFault(() -> cluster.partition(List.of(nodeName)), cluster::healNetwork);
      case MUTE -> runFault(() -> cluster.blockMessages(nodeName, nodeNames), cluster::healNetwork);
      case PARTITION -> runFault(() -> cluster.partition(chooseSide()), cluster::healNetwork);
      case CUT -> runFault(() -> cluster.cutLinks(nodeName, chooseSide()), cluster::healNetwork);
      case CUT_ZONE ->
          runFault(() -> cluster.partition(listZonePeers(nodeName)), cluster::healNetwork);
      case CUT_LEADER_ZONE -> cutLeaderZone(nodeName);
      case SPLIT -> {
        SplitFault.requestSplits(cluster, random, progress);
        injectNodeFault(Fault.KILL, nodeName);
      }
      case KILL_TWO -> killTwoOfEachRole();
      case PAUSE_AND_REBOOT -> pauseAndReboot();
      case EMPTY_DISK -> diskFaults.restartWithEmptyDisks(List.of(nodeName));
      case OLD_DISK -> diskFaults.restartWithOldDisks(List.of(nodeName), this::sleepRandomly);
      case TWO_EMPTY_DISKS -> diskFaults.restartWithEmptyDisks(listDamageablePeers(nodeName));
      case TWO_OLD_DISKS ->
          diskFaults.restartWithOldDisks(listDamageablePeers(nodeName), this::sleepRandomly);
      case DAMAGED_LOG -> diskFaults.restartWithDamagedLog(nodeName);
      case CHANGE_REPLICA_COUNT -> changeReplicaCount(nodeName);
      default -> throw new IllegalArgumentException(fault + " is not a fault of a node");
    }
  }

  /** Runs {@code action}, and then restarts a node with its data directory from before that. */
  void restoreOldDiskAfter(Runnable action) {
    String nodeName = choose(choose(damageableNamesByRole));
    faultCounts.merge(Fault.OLD_DISK, 1, Integer::sum);
    progress.println(">>> " + Fault.OLD_DISK + " " + nodeName);
    try {
      diskFaults.restartWithOldDisks(List.of(nodeName), action);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot restore the data directory of " + nodeName, e);
    }
  }

  /** Returns the cluster, whose members a recovery changes. */
  LocalCluster getCluster() {
    return cluster;
  }

  /** Returns the permit that each fault holds in which PostgreSQL loses writes. */
  public Semaphore getAttachmentPermit() {
    return attachmentPermit;
  }

  public Map<Fault, Integer> getFaultCounts() {
    return faultCounts;
  }

  private void injectRecovery() {
    RecoveryFault recovery = new RecoveryFault(cluster, random, progress);
    cluster = recovery.inject();
    nodeNames = nodeNames.stream().map(recovery::getCurrentName).toList();
    nodeNamesByRole.forEach(names -> names.replaceAll(recovery::getCurrentName));
    diskFaults = new DiskFaults(cluster, imageDirectory);
    damageableNamesByRole = chooseOfEachRole(cluster.getConfig().replicationFactor() / 2);
  }

  private void runFault(Runnable begin, Runnable end) {
    begin.run();
    sleepRandomly();
    end.run();
  }

  private void killTwoOfEachRole() {
    List<String> names = chooseOfEachRole(2).stream().flatMap(List::stream).toList();
    runFault(() -> names.forEach(cluster::kill), () -> names.forEach(cluster::start));
  }

  /**
   * The pause lasts beyond the start of the rebooted nodes, which must recover without the paused
   * ones.
   */
  private void pauseAndReboot() throws IOException {
    cluster.awaitReady();
    awaitShards("become current", FaultInjector::isInPlace);
    ClusterConfig config = cluster.getConfig();
    List<List<String>> pairs = chooseOfEachRole(2);
    List<String> rebootedNames = pairs.stream().map(List::getLast).toList();
    pairs.forEach(pair -> cluster.pause(pair.getFirst()));
    for (String name : rebootedNames) {
      cluster.kill(name);
      SystemRuntime.deleteSyncMarker(
          config.clusterId(), ConfigFile.getNode(config, name).id(), config.settings());
    }
    rebootedNames.forEach(cluster::start);
    cluster.awaitReady(rebootedNames);
    sleepRandomly();
    pairs.forEach(pair -> cluster.resume(pair.getFirst()));
  }

  private void changeReplicaCount(String killedNodeName) {
    cluster.awaitReady();
    // Three replicas tolerate only one damaged disk.
    awaitShards("become current", FaultInjector::isInPlace);
    for (int count : List.of(3, 5)) {
      changeSetting(ReplicaCount.KEY, Integer.toString(count));
      sleepRandomly();
      runFault(() -> cluster.kill(killedNodeName), cluster::startAll);
      awaitShards(
          "get " + count + " replicas",
          shard -> shard.replicas().size() == count && isInPlace(shard));
    }
  }

  private void cutLeaderZone(String nodeName) throws IOException {
    cluster.awaitReady();
    changeSetting(LeaderZones.KEY, ConfigFile.getNode(cluster.getConfig(), nodeName).zone());
    awaitShards("settle", ClusterStatus.ShardStatus::isSettled);
    injectNodeFault(Fault.CUT_ZONE, nodeName);
    cluster.awaitReady();
    changeSetting(LeaderZones.KEY, "none");
  }

  private void changeSetting(String key, String value) {
    try (TwofoldClient client = cluster.connect()) {
      client.await(client.changeCluster(new ClusterChange.SetSetting(key, value)));
    }
  }

  private static boolean isInPlace(ClusterStatus.ShardStatus shard) {
    return shard.leader() != null && shard.movingTo().isEmpty() && shard.warnings().isEmpty();
  }

  private void awaitShards(String action, Predicate<ClusterStatus.ShardStatus> condition) {
    try (TwofoldClient client = cluster.connect()) {
      if (!Waiting.waitUntil(
          MOVE_TIMEOUT,
          () -> client.await(client.getStatus()).shards().stream().allMatch(condition))) {
        throw new CommandException(
            "some shards did not %s within %d s".formatted(action, MOVE_TIMEOUT.toSeconds()));
      }
    }
  }

  private List<String> listZonePeers(String nodeName) {
    String zone = ConfigFile.getNode(cluster.getConfig(), nodeName).zone();
    return cluster.listMembers().stream()
        .filter(node -> node.zone().equals(zone))
        .map(NodeConfig::name)
        .toList();
  }

  private List<String> listDamageablePeers(String nodeName) {
    return damageableNamesByRole.stream()
        .filter(names -> names.contains(nodeName))
        .findFirst()
        .orElseThrow();
  }

  private List<List<String>> chooseOfEachRole(int count) {
    return nodeNamesByRole.stream()
        .map(
            names ->
                random.ints(0, names.size()).distinct().limit(count).mapToObj(names::get).toList())
        .toList();
  }

  private List<String> chooseSide() {
    return nodeNames.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void sleepRandomly() {
    long sleepMs = random.nextLong(MIN_FAULT_MS, MAX_FAULT_MS);
    LoadGenerator.sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(sleepMs));
  }
}
