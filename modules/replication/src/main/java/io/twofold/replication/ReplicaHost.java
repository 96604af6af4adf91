package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.CatchUpBandwidth;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftOptions;
import io.twofold.raft.RaftReplica;
import io.twofold.raft.RollbackCheck;
import io.twofold.raft.log.DiskLevel;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogDamagedException;
import io.twofold.raft.log.LogRepair;
import io.twofold.raft.log.Redundancy;
import io.twofold.raft.log.SharedLog;
import io.twofold.raft.log.SyncLatency;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.Pressure;
import io.twofold.storage.state.StorageResources;
import io.twofold.storage.state.WarmKeyspaces;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The shard replicas of one node, with the log, workers and memory that they share. */
public final class ReplicaHost implements AutoCloseable {
  /** A new leader serves the requests that have waited for it, and compiles new code. */
  private static final long TAKEOVER_DURATION_MS = 5_000;

  private final NodeRuntime runtime;
  private final Map<EventLoop, DatabaseWorker> workers = new ConcurrentHashMap<>();
  private final StorageEngine engine;
  private final Settings settings;
  private final List<String> initialDatabaseNames;
  private final Executor spaceWorker;
  private final LogRepair logRepair;
  private final SharedLog log;
  private final StorageResources resources;
  private final CatchUpBandwidth catchUpBandwidth = new CatchUpBandwidth();
  private final Map<ShardId, HostedReplica> replicas = new ConcurrentSkipListMap<>();
  private volatile Consumer<LocalReplica> replicaListener = _ -> {};
  private long leadershipCount;
  private long takeoverEndMs = Long.MIN_VALUE;

  /** Decides whether a replica that has never run may found its shard. */
  public interface BootstrapPolicy {
    boolean mayFound(boolean hasCheckpoint);
  }

  private ReplicaHost(
      NodeRuntime runtime, StorageEngine engine, Settings settings, Supplier<Redundancy> redundancy)
      throws IOException {
    this.runtime = runtime;
    this.engine = engine;
    this.settings = settings;
    StorageResources storage = new StorageResources(runtime, settings);
    this.resources = storage;
    this.initialDatabaseNames = engine.listDatabases();
    this.spaceWorker = runtime.createWorker("shared-files", 1);
    this.logRepair = new LogRepair(runtime);
    this.log =
        logRepair.openLog(
            redundancy.get(),
            () ->
                SharedLog.open(
                    runtime,
                    settings,
                    redundancy,
                    () -> storage.getMemtableBytes() + engine.getCompactionWorkspaceBytes()));
  }

  /** Recovers the node's log, blocking until it is ready. The caller still owns {@code engine}. */
  public static ReplicaHost open(
      NodeRuntime runtime, StorageEngine engine, Settings settings, Supplier<Redundancy> redundancy)
      throws IOException {
    return new ReplicaHost(runtime, engine, settings, redundancy);
  }

  /**
   * Returns the shards that have data here. After start-up each must be started or removed, or the
   * log cannot reclaim space.
   */
  public List<ShardId> listReplicas() {
    return log.listGroups().stream().map(ShardId::fromCode).toList();
  }

  /**
   * Opens or creates a replica in the background. Called on {@code loop}.
   *
   * @param initialVoters see {@link RaftOptions}; asked at each start of the group
   * @param bootstrapPolicy supplies {@link RaftOptions#mayBeNew}
   * @param service started each time that the replica acquires leadership
   * @param onStarted gets the group, and its successor after each repair of a damaged database
   */
  public void startReplica(
      ShardId shard,
      EventLoop loop,
      Supplier<List<Integer>> initialVoters,
      BootstrapPolicy bootstrapPolicy,
      RollbackCheck rollbackCheck,
      LeaderService service,
      Consumer<RaftGroup> onStarted) {
    HostedReplica replica =
        new HostedReplica(
            shard.toString(),
            loop,
            getWorker(loop),
            resources,
            () -> initialVoters.get().size() > 1,
            rollbackCheck::isSalvaged,
            task -> log.openGroup(shard.code(), loop).whenSynced(task),
            store -> {
              GroupLog groupLog = log.openGroup(shard.code(), loop);
              HostedReplica.Running running =
                  startGroup(
                      shard,
                      loop,
                      store,
                      groupLog,
                      initialVoters.get(),
                      bootstrapPolicy,
                      rollbackCheck,
                      service);
              onStarted.accept(running.raft());
              return running;
            });
    Invariants.check(replicas.put(shard, replica) == null, "a node runs one replica of a shard");
    replica.start();
  }

  /** Keeps a started replica from exchanging messages, or restarts it. Called on its loop. */
  public void setSuspended(ShardId shard, boolean isSuspended) {
    requireNonNull(replicas.get(shard)).setSuspended(isSuspended);
  }

  /** Reads a started replica, or completes empty if it is removed first. Called on its loop. */
  public CompletableFuture<Optional<ReplicaContents>> readContents(
      ShardId shard, List<byte[]> keys) {
    return requireNonNull(replicas.get(shard)).readContents(keys);
  }

  /** Stops a replica if it runs, and deletes its data in the background. Called on its loop. */
  public void removeReplica(ShardId shard, EventLoop loop) {
    HostedReplica replica = replicas.remove(shard);
    if (replica != null) {
      replica.stop();
    }
    // The log goes last, so that listReplicas still names the shard if a crash interrupts this.
    getWorker(loop).delete(shard.toString(), () -> log.removeGroup(shard.code()));
  }

  public LogRepair getLogRepair() {
    return logRepair;
  }

  /** Returns whether a replica of {@code shard} runs and has been able to vote. Thread-safe. */
  public boolean hasRecovered(ShardId shard) {
    HostedReplica replica = replicas.get(shard);
    return replica != null && replica.hasRecovered();
  }

  /** Returns whether a copy of {@code shard} has recently not fit. Called on the replica's loop. */
  public boolean hasSnapshotLackedSpace(ShardId shard) {
    HostedReplica replica = replicas.get(shard);
    return replica != null && replica.hasSnapshotLackedSpace();
  }

  /** See {@link LocalStore#pollWarmth}. Called on the replica's loop. */
  public void pollWarmth(ShardId shard, @Nullable WarmKeyspaces keyspaces) {
    HostedReplica replica = replicas.get(shard);
    if (replica != null) {
      replica.pollWarmth(keyspaces);
    }
  }

  /**
   * Makes compactions and scans yield while the node is slow, is busy, or has just taken over a
   * shard (R265). Called periodically on one loop.
   */
  public void pollPressure(boolean isSlow, boolean isBusy, long nowMs) {
    if (resources.getLeadershipCount() != leadershipCount) {
      leadershipCount = resources.getLeadershipCount();
      takeoverEndMs = nowMs + TAKEOVER_DURATION_MS;
    }
    Pressure pressure = isBusy ? Pressure.BUSY : Pressure.NONE;
    pressure = nowMs < takeoverEndMs ? Pressure.TAKEOVER : pressure;
    pressure = isSlow ? Pressure.SLOW : pressure;
    if (pressure != resources.getPressure()) {
      resources.setPressure(pressure);
      engine.setDefersCompactions(pressure != Pressure.NONE);
    }
  }

  /** Passes each replica to {@code listener}, on its loop, when it starts or restarts. */
  public void setReplicaListener(Consumer<LocalReplica> listener) {
    replicaListener = listener;
  }

  /** Returns the size of the node's log. Thread-safe. */
  public long getLogBytes() {
    return log.getSizeBytes();
  }

  /** See {@link SharedLog#hasDamagedSegment}. */
  public boolean hasDamagedLog() {
    return log.hasDamagedSegment();
  }

  /** Returns whether {@code shard} had a database at the start, which the log may not list. */
  public boolean hadDatabaseAtStart(ShardId shard) {
    return initialDatabaseNames.contains(shard.toString());
  }

  /** Measures {@link StorageEngine#measureSharedBytes} on a worker. Thread-safe. */
  public CompletableFuture<Long> measureSharedBytes() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    spaceWorker.execute(
        () -> {
          try {
            result.complete(engine.measureSharedBytes());
          } catch (IOException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /**
   * Returns whether the disk is {@link DiskLevel#FULL}, or refuses a checkpoint for lack of inodes
   * or quota. Thread-safe.
   */
  public boolean isShortOfSpace() {
    return log.hasReached(DiskLevel.FULL) || resources.isAwaitingSpace();
  }

  public SyncLatency getSyncLatency() {
    return log.getSyncLatency();
  }

  /** Closes the log. The loops must have stopped. Closing the engine closes the databases. */
  @Override
  public void close() {
    log.close();
  }

  private HostedReplica.Running startGroup(
      ShardId shard,
      EventLoop loop,
      LocalStore store,
      GroupLog groupLog,
      List<Integer> voters,
      BootstrapPolicy bootstrapPolicy,
      RollbackCheck rollbackCheck,
      LeaderService service) {
    groupLog.setDamageHandler((cause, index) -> repairGroupLog(shard, cause, index));
    store.startReclaimer(() -> log.hasReached(DiskLevel.RECLAIMING));
    ShardStateMachine stateMachine =
        new ShardStateMachine(
            shard,
            loop,
            store,
            groupLog::isCongested,
            cause -> requireNonNull(replicas.get(shard)).requestRepair(cause),
            service);
    RaftOptions options =
        new RaftOptions(
            shard.toString(),
            Endpoint.RAFT.getAddress(shard),
            voters,
            () -> bootstrapPolicy.mayFound(store.getCheckpointMetadata() != null),
            rollbackCheck,
            settings,
            catchUpBandwidth);
    RaftGroup raft = RaftReplica.start(options, loop, groupLog, stateMachine, runtime.meters());
    stateMachine.attach(raft);
    replicaListener.accept(new LocalReplica(shard, loop, groupLog, store, raft, stateMachine));
    return new HostedReplica.Running(store, raft, groupLog, stateMachine);
  }

  /** The log of a replica that is being deleted needs no repair. */
  private void repairGroupLog(ShardId shard, LogDamagedException cause, long index) {
    HostedReplica replica = replicas.get(shard);
    if (replica != null) {
      replica.repairLog(cause, index);
      logRepair.reportDamage(shard.toString(), cause);
    }
  }

  private DatabaseWorker getWorker(EventLoop loop) {
    return workers.computeIfAbsent(loop, _ -> new DatabaseWorker(runtime, engine, loop));
  }
}
