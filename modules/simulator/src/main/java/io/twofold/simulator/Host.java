package io.twofold.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Counter;
import io.twofold.node.ExternalDatabases;
import io.twofold.node.MachineLoad;
import io.twofold.node.Node;
import io.twofold.node.NodeLeases;
import io.twofold.objectstore.ObjectStore;
import io.twofold.raft.log.SharedLog;
import io.twofold.replication.external.LeaseHolder;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine of a simulated cluster: a node with its log disk and its storage engine. */
public final class Host implements MachineLoad {
  private static final int WAKE_UP_PROBE_INTERVAL_MS = 25;

  /** Smaller than most records of the log. */
  private static final int DAMAGE_STRIDE = 16;

  /** Both parts of a data directory at one moment. */
  public record Image(SimulatedDisk.Image files, MemoryStorageEngine engine, boolean corrupted) {
    Image withEngineOf(Image other) {
      return new Image(files, other.engine, corrupted || other.corrupted);
    }
  }

  private final SimulatedWorld world;
  private final NodeConfig config;
  private ExternalDatabases databases;
  private final SimulatedNode machine;
  private ObjectStore objectStore;

  /** One for each start. */
  private final List<Counter> logRepairCounters = new ArrayList<>();

  private MemoryStorageEngine engine = new MemoryStorageEngine();
  private ClusterConfig clusterConfig;
  private @Nullable Node node;
  private String directoryPath = "/data";
  private @Nullable String bootId;
  private int damageCount;
  private boolean corrupted;

  /** Whether the only flipped bit is one of {@link #corruptLogEntry} that the node has repaired. */
  private BooleanSupplier isEntryRepaired = () -> false;

  private boolean isCompiling;
  private int cpuPercent;
  private boolean hasBusyLoop;
  private int saturatedLoopIndex = -1;
  private long maxWakeUpDelayMs;
  private boolean isMisconfigured;

  Host(
      SimulatedWorld world,
      ClusterConfig clusterConfig,
      NodeConfig config,
      int loopCount,
      ExternalDatabases databases,
      ObjectStore objectStore) {
    this.world = world;
    this.objectStore = objectStore;
    this.databases = databases;
    this.config = config;
    this.clusterConfig = clusterConfig;
    this.machine = world.addNode(config.id(), loopCount, this::startNode);
    if (config.equals(clusterConfig.nodes().getFirst())) {
      requestBootstrap();
    }
  }

  public NodeConfig config() {
    return config;
  }

  public int id() {
    return config.id();
  }

  public SimulatedNode machine() {
    return machine;
  }

  public MemoryStorageEngine engine() {
    return engine;
  }

  /** Returns the node of the most recent start. */
  public Node node() {
    return requireNonNull(node);
  }

  /** Replaces the configuration file, which the node reads at its next start. */
  public void setClusterConfig(ClusterConfig newConfig) {
    clusterConfig = newConfig;
  }

  public ClusterConfig getClusterConfig() {
    return clusterConfig;
  }

  /** Does what {@code twofold cluster found} does. */
  public void requestBootstrap() {
    try {
      new BootstrapRequest(machine.disk()).write(BootstrapRequest.NO_DEADLINE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets the path that the node names in its leases from its next start on. */
  public void setDirectoryPath(String path) {
    directoryPath = path;
  }

  /** Gives the node's next lease holder {@code id} in place of its machine's boot id. */
  public void setBootId(String id) {
    bootId = id;
  }

  /** Replaces the databases that the node connects to at its next start. */
  public void setDatabases(ExternalDatabases newDatabases) {
    databases = newDatabases;
  }

  /** Takes effect when the node next opens an archive's location. */
  public void setObjectStore(ObjectStore newStore) {
    objectStore = newStore;
  }

  /** Makes the node believe that its JIT compiler is busy. */
  public void setCompiling(boolean isCompiling) {
    this.isCompiling = isCompiling;
  }

  /** Sets the utilization that the node reports. The simulated machine gets no slower. */
  public void setCpuPercent(int cpuPercent) {
    this.cpuPercent = cpuPercent;
  }

  @Override
  public boolean isWarmingUp() {
    return isCompiling;
  }

  public void setHasBusyLoop(boolean hasBusyLoop) {
    this.hasBusyLoop = hasBusyLoop;
  }

  @Override
  public boolean hasBusyLoop() {
    return hasBusyLoop;
  }

  /** Sets the loop that the node reports as saturated, or -1. It gets no slower. */
  public void setSaturatedLoopIndex(int loopIndex) {
    saturatedLoopIndex = loopIndex;
  }

  @Override
  public boolean isLoopSaturated(int loopIndex) {
    return loopIndex == saturatedLoopIndex;
  }

  @Override
  public int cpuPercent() {
    return cpuPercent;
  }

  @Override
  public double pollMaxWakeUpDelayMs() {
    long delayMs = maxWakeUpDelayMs;
    maxWakeUpDelayMs = 0;
    return (double) delayMs;
  }

  /** A simulated loop has no backlog, so only pauses delay its timers. */
  private void probeWakeUps(EventLoop loop) {
    long dueMs = loop.nowMs() + WAKE_UP_PROBE_INTERVAL_MS;
    loop.schedule(
        WAKE_UP_PROBE_INTERVAL_MS,
        () -> {
          maxWakeUpDelayMs = Math.max(maxWakeUpDelayMs, loop.nowMs() - dueMs);
          probeWakeUps(loop);
        });
  }

  public Image takeImage() {
    return new Image(machine.disk().takeImage(), engine.copy(), corrupted);
  }

  /** Rolls the data directory back. The machine must be stopped. */
  public void restoreImage(Image image) {
    machine.disk().restoreImage(image.files);
    engine = image.engine.copy();
    corrupted = image.corrupted;
    damageCount++;
    isEntryRepaired = () -> false;
  }

  /** Empties the data directory. The machine must be stopped. */
  public void eraseDisk() {
    machine.disk().erase();
    engine = new MemoryStorageEngine();
    corrupted = false;
  }

  /** Flips a bit in the log or the metadata. The node repairs it or stops when it reads the bit. */
  void corruptFile() {
    corrupted |= machine.disk().flipRandomBit();
    damageCount++;
    isEntryRepaired = () -> false;
  }

  /** Flips a bit in each segment of the log. */
  void corruptLog(RandomGenerator random) {
    corruptSegments(machine.disk().list(SharedLog.DIRECTORY), random);
    damageCount++;
    isEntryRepaired = () -> false;
  }

  /** Flips one bit in the older half of the segments of a running node, which are no spares. */
  void corruptLogEntry(RandomGenerator random) {
    List<String> names =
        machine.disk().list(SharedLog.DIRECTORY).stream()
            .filter(name -> name.endsWith(".wal"))
            .toList();
    if (!names.isEmpty()) {
      corruptSegments(
          List.of(new Choices(random).pick(names.subList(0, (names.size() + 1) / 2))), random);
      awaitLogRepair();
    }
  }

  /** Returns the contents of the log's segments by path. */
  Map<String, byte[]> readSegments() {
    Map<String, byte[]> segments = new TreeMap<>();
    for (String name : machine.disk().list(SharedLog.DIRECTORY)) {
      String path = SharedLog.DIRECTORY + "/" + name;
      if (name.endsWith(".wal")) {
        try (DiskFile file = machine.disk().open(path)) {
          ByteBuffer contents = ByteBuffer.allocate((int) file.size());
          file.read(0, contents);
          segments.put(path, contents.array());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return segments;
  }

  /** Damages the records of the first segment that has changed since {@link #readSegments}. */
  void corruptEntriesSince(Map<String, byte[]> earlierSegments) {
    for (Map.Entry<String, byte[]> segment : readSegments().entrySet()) {
      byte[] earlier = earlierSegments.getOrDefault(segment.getKey(), new byte[0]);
      byte[] current = segment.getValue();
      int[] changedPositions =
          IntStream.range(0, current.length)
              .filter(index -> current[index] != (index < earlier.length ? earlier[index] : 0))
              .toArray();
      try {
        for (int index = 0; index < changedPositions.length; index += DAMAGE_STRIDE) {
          machine.disk().flipBit(segment.getKey(), changedPositions[index]);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (changedPositions.length > 0) {
        corrupted = true;
        awaitLogRepair();
        return;
      }
    }
  }

  /** Counts the injected damage that one repair of the log may not remove. */
  int getDamageCount() {
    return damageCount;
  }

  /** Declares that the next repair of the log removes all damage. */
  void awaitLogRepair() {
    double repairCount = countLogRepairs();
    isEntryRepaired = () -> countLogRepairs() > repairCount;
  }

  /**
   * Returns whether the node has repaired the damage before {@link #awaitLogRepair}, and so is
   * intact.
   */
  boolean tryForgetRepairedEntry() {
    boolean isRepaired = corrupted && isEntryRepaired.getAsBoolean();
    corrupted &= !isRepaired;
    return isRepaired;
  }

  private double countLogRepairs() {
    return logRepairCounters.stream().mapToDouble(Counter::count).sum();
  }

  /**
   * Replaces the checkpoints by an empty directory, and returns them. The machine must be stopped.
   */
  MemoryStorageEngine unmountCheckpoints() {
    MemoryStorageEngine volume = engine.copy();
    engine = new MemoryStorageEngine();
    return volume;
  }

  private void corruptSegments(List<String> names, RandomGenerator random) {
    SimulatedDisk disk = machine.disk();
    for (String name : names) {
      String path = SharedLog.DIRECTORY + "/" + name;
      try (DiskFile file = disk.open(path)) {
        if (name.endsWith(".wal") && file.size() > 0) {
          disk.flipBit(path, random.nextInt((int) file.size()));
          corrupted = true;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Makes every read of the present checkpoints fail its checksum. The node must repair them. */
  void corruptCheckpoints() {
    engine.damageDatabases();
  }

  /** Returns whether the node has a wrong file or directory, so that it may refuse to start. */
  boolean isMisconfigured() {
    return isMisconfigured;
  }

  void setMisconfigured(boolean isMisconfigured) {
    this.isMisconfigured = isMisconfigured;
  }

  boolean isCorrupted() {
    return corrupted;
  }

  private void startNode(NodeRuntime runtime) {
    logRepairCounters.add(runtime.meters().counter("twofold.log.repairs"));
    try {
      NodeLeases leases =
          new NodeLeases(
              runtime,
              LeaseHolder.formatHolder(
                  config.name(),
                  directoryPath,
                  "(dev=1,ino=2)",
                  requireNonNullElse(bootId, world.getNode(id()).getBootId())),
              () -> 1_000 * world.nowUs());
      ExternalDatabases leased =
          new LeasedDatabases(
                  leases, () -> machine.isRunning() && machine.runtime().equals(runtime))
              .wrapDatabases(databases);
      node = Node.start(runtime, engine, leased, _ -> objectStore, clusterConfig, this);
      node.setTracer(new SimulatedTracer());
      leases.startRenewal(node);
      EventLoop loop = runtime.loops().getFirst();
      loop.execute(() -> probeWakeUps(loop));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return config.name();
  }
}
