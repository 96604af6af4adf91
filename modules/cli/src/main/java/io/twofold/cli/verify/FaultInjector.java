package io.twofold.cli.verify;

import static java.util.Objects.requireNonNull;

import io.twofold.bench.load.LoadGenerator;
import io.twofold.databases.LocalDatabases;
import io.twofold.localcluster.LocalCluster;
import io.twofold.storage.Directories;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults one after another. A fault may begin while a node still recovers from the last.
 *
 * <p>The guarantees hold for one damaged disk in each shard at a time, and a client cannot tell
 * when a replica has caught up. So in one run only one node of each role ever loses data.
 */
public final class FaultInjector {
  private static final long MIN_FAULT_MS = 300;
  private static final long MAX_FAULT_MS = 3_000;

  private final LocalCluster cluster;
  private final @Nullable DatabaseFaults databaseFaults;
  private final Path imageDirectory;
  private final Random random;
  private final PrintStream progress;
  private final List<String> nodeNames;
  private final List<String> damageableNodeNames = new ArrayList<>();
  private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);

  /** Creates an injector that keeps copies of data directories in {@code imageDirectory}. */
  public FaultInjector(
      LocalCluster cluster,
      @Nullable LocalDatabases databases,
      Path imageDirectory,
      long seed,
      PrintStream progress) {
    this.cluster = cluster;
    this.imageDirectory = imageDirectory;
    this.random = new Random(seed);
    this.progress = progress;
    databaseFaults =
        databases == null ? null : new DatabaseFaults(databases, cluster, random, progress);
    nodeNames = cluster.listNodeNames();
    cluster.getConfig().nodes().stream()
        .collect(
            Collectors.groupingBy(
                node -> node.roles().getFirst(),
                TreeMap::new,
                Collectors.mapping(NodeConfig::name, Collectors.toList())))
        .forEach((_, names) -> damageableNodeNames.add(choose(names)));
  }

  /** Injects faults of the given kinds, in shuffled rounds, until the duration has passed. */
  public void injectRandomFaults(List<Fault> kinds, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    List<Fault> round = new ArrayList<>();
    while (System.nanoTime() - endNanos < 0) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      Fault fault = round.removeLast();
      boolean damagesDisk = fault == Fault.EMPTY_DISK || fault == Fault.OLD_DISK;
      inject(fault, choose(damagesDisk ? damageableNodeNames : nodeNames));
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
    boolean isGlobal = fault == Fault.KILL_ALL || fault == Fault.PARTITION;
    progress.println(">>> " + fault + (isGlobal ? "" : " " + nodeName));
    switch (fault) {
      case KILL -> runFault(() -> cluster.kill(nodeName), () -> cluster.start(nodeName));
      case KILL_ALL -> runFault(cluster::killAll, cluster::startAll);
      case RESTART -> runFault(() -> cluster.stop(nodeName), () -> cluster.start(nodeName));
      case PAUSE -> runFault(() -> cluster.pause(nodeName), () -> cluster.resume(nodeName));
      case ISOLATE -> runFault(() -> cluster.partition(List.of(nodeName)), cluster::healNetwork);
      case MUTE -> runFault(() -> cluster.blockMessages(nodeName, nodeNames), cluster::healNetwork);
      case PARTITION -> runFault(() -> cluster.partition(chooseSide()), cluster::healNetwork);
      case CUT -> runFault(() -> cluster.cutLinks(nodeName, chooseSide()), cluster::healNetwork);
      case EMPTY_DISK -> restartWithEmptyDisk(nodeName);
      case OLD_DISK -> restoreOldDisk(nodeName);
      default -> throw new IllegalArgumentException(fault + " is not a fault of a node");
    }
  }

  public Map<Fault, Integer> getFaultCounts() {
    return faultCounts;
  }

  private void runFault(Runnable begin, Runnable end) {
    begin.run();
    sleepRandomly();
    end.run();
  }

  private void restartWithEmptyDisk(String nodeName) {
    cluster.kill(nodeName);
    try {
      Directories.deleteRecursively(cluster.getDataDirectory(nodeName));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the data of " + nodeName, e);
    }
    cluster.start(nodeName);
  }

  /** Copies the disk of a killed node, lets the node work on, then rolls it back to the copy. */
  private void restoreOldDisk(String nodeName) {
    Path dataDirectory = cluster.getDataDirectory(nodeName);
    cluster.awaitReady();
    cluster.kill(nodeName);
    try {
      Directories.copyRecursively(dataDirectory, imageDirectory);
      cluster.startAll();
      sleepRandomly();
      cluster.kill(nodeName);
      Directories.deleteRecursively(dataDirectory);
      Files.move(imageDirectory, dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot roll back the data of " + nodeName, e);
    }
    cluster.start(nodeName);
  }

  private List<String> chooseSide() {
    return nodeNames.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private String choose(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }

  private void sleepRandomly() {
    long sleepMs = random.nextLong(MIN_FAULT_MS, MAX_FAULT_MS);
    LoadGenerator.sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(sleepMs));
  }
}
