package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.raft.ReplicaStatus;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogDamagedException;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.StorageResources;
import io.twofold.storage.state.WarmKeyspaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica from its start to its removal. Runs on the replica's loop; databases are opened and
 * deleted on a worker, so that the loop's other shards keep running.
 *
 * <p>A damaged database is quarantined, and the replica restarts without a checkpoint. Raft then
 * treats it as an empty disk (R18) and copies the shard from a peer (R19). The damaged files are
 * kept until that has succeeded, in case the peers are damaged too.
 */
final class HostedReplica {
  /** Starts the Raft group over an open store. */
  interface GroupFactory {
    Running startGroup(LocalStore store);
  }

  record Running(LocalStore store, RaftGroup raft, GroupLog log, ShardStateMachine stateMachine) {}

  private record Read(List<byte[]> keys, CompletableFuture<Optional<ReplicaContents>> result) {}

  private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);
  private static final int RECOVERY_POLL_INTERVAL_MS = 1_000;

  private final String name;
  private final EventLoop loop;
  private final DatabaseWorker databases;
  private final StorageResources resources;
  private final BooleanSupplier hasPeers;
  private final BooleanSupplier isSalvaged;
  private final Executor afterLogSync;
  private final GroupFactory groupFactory;
  private final List<Read> pendingReads = new ArrayList<>();
  private @Nullable Running running;
  private Cancellable recoveryTimer = () -> {};
  private boolean isStopped;
  private boolean isSuspended;
  private boolean isAwaitingSpace;
  private boolean hasRepairedOnRequest;
  private boolean isRepairingLog;

  /** The last damaged entry that is still in the log, or 0. */
  private long damagedIndex;

  private volatile boolean hasRecovered;

  HostedReplica(
      String name,
      EventLoop loop,
      DatabaseWorker databases,
      StorageResources resources,
      BooleanSupplier hasPeers,
      BooleanSupplier isSalvaged,
      Executor afterLogSync,
      GroupFactory groupFactory) {
    this.afterLogSync = afterLogSync;
    this.name = name;
    this.loop = loop;
    this.databases = databases;
    this.resources = resources;
    this.hasPeers = hasPeers;
    this.isSalvaged = isSalvaged;
    this.groupFactory = groupFactory;
  }

  void start() {
    databases.open(name, this::onOpened, this::repair, this::startLater);
  }

  private void startLater(IOException cause) {
    if (isStopped) {
      return;
    }
    if (!isAwaitingSpace) {
      LOG.warn("{} waits for disk space to open its data: {}", name, cause.getMessage());
    }
    isAwaitingSpace = true;
    recoveryTimer = loop.schedule(RECOVERY_POLL_INTERVAL_MS, this::start);
  }

  /** Stops the replica for good. Its database stays open until it is deleted. */
  void stop() {
    isStopped = true;
    stopGroup();
    pendingReads.forEach(read -> read.result.complete(Optional.empty()));
  }

  /** Closes the group and leaves its data readable, or starts the group again. */
  void setSuspended(boolean suspends) {
    boolean wasSuspended = isSuspended;
    isSuspended = suspends;
    if (running != null && suspends) {
      running.raft().close();
    } else if (running != null && wasSuspended) {
      restart();
    }
  }

  /** Completes once the database is open and has been read, or empty if the replica is removed. */
  CompletableFuture<Optional<ReplicaContents>> readContents(List<byte[]> keys) {
    Read read = new Read(keys, new CompletableFuture<>());
    pendingReads.add(read);
    startRead(read);
    return read.result;
  }

  private void startRead(Read read) {
    if (running != null) {
      Running source = running;
      Consumer<ReplicaContents> onRead =
          contents -> {
            if (source.equals(running) && pendingReads.remove(read)) {
              read.result.complete(Optional.of(contents));
            }
          };
      new ContentsReader(source, read.keys, onRead).readContents(() -> startRead(read));
    }
  }

  /**
   * See {@link ReplicatedStore#requestRepair}. The peers may have the same records, so this happens
   * once, and only while they can serve without this replica.
   */
  void requestRepair(String cause) {
    if (hasRepairedOnRequest || running == null) {
      return;
    }
    RaftStatus status = running.raft().getStatus();
    List<Integer> peerIds = status.voters().stream().filter(id -> id != loop.nodeId()).toList();
    if (hasPeers.getAsBoolean() && status.caughtUpNodeIds().containsAll(peerIds)) {
      hasRepairedOnRequest = true;
      repair(new DamagedDataException(cause));
    }
  }

  /** Restarts the replica without the entry at {@code index}, once it is not suspended (R41). */
  void repairLog(LogDamagedException cause, long index) {
    boolean isRunning = running != null && !isSuspended;
    if (isRunning && (!hasPeers.getAsBoolean() || (isRepairingLog && !isActive()))) {
      throw new UncheckedIOException(cause);
    }
    damagedIndex = Math.max(damagedIndex, index);
    if (isRunning) {
      startLogRepair();
    }
  }

  private void startLogRepair() {
    requireNonNull(running)
        .raft()
        .repairLog(
            damagedIndex,
            () -> {
              damagedIndex = 0;
              isRepairingLog = true;
              restart();
            });
  }

  private void restart() {
    closeDatabase(
        () -> {
          if (!isStopped) {
            start();
          }
        });
  }

  private boolean isActive() {
    return requireNonNull(running).raft().getReplicaStatus() instanceof ReplicaStatus.Active;
  }

  /** See {@link LocalStore#pollWarmth}. */
  void pollWarmth(@Nullable WarmKeyspaces keyspaces) {
    if (running != null) {
      running.store().pollWarmth(keyspaces);
    }
  }

  /** See {@link LocalStore#hasSnapshotLackedSpace}. */
  boolean hasSnapshotLackedSpace() {
    return running != null && running.store().hasSnapshotLackedSpace();
  }

  /** Returns whether the replica has caught up with its peers since it was created. Thread-safe. */
  boolean hasRecovered() {
    return hasRecovered;
  }

  private void onOpened(Database database) {
    isAwaitingSpace = false;
    if (isStopped) {
      return;
    }
    try {
      LocalStore store = new LocalStore(name, database, loop, resources, this::onStoreFailed);
      running = groupFactory.startGroup(store);
      if (!running.raft().describeLog().isEmpty() && !isSalvaged.getAsBoolean()) {
        // The log continues the checkpoint, and a full disk may need the space.
        databases.deleteUnlistedFiles(name);
      }
      if (isSuspended) {
        running.raft().close();
      } else if (damagedIndex > 0 && hasPeers.getAsBoolean()) {
        startLogRepair();
      }
      pendingReads.forEach(this::startRead);
      recoveryTimer = loop.scheduleRepeating(RECOVERY_POLL_INTERVAL_MS, this::pollRecovery);
    } catch (DamagedDataException e) {
      repair(e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the data of " + name + ": " + e.getMessage(), e);
    }
  }

  private void onStoreFailed(IOException cause) {
    if (cause instanceof DamagedDataException damage) {
      repair(damage);
    } else if (!isStopped) {
      closeDatabase(() -> startLater(cause));
    }
  }

  private void closeDatabase(Runnable onClosed) {
    stopGroup();
    databases.close(name);
    // A starting group takes its whole log as durable.
    afterLogSync.execute(onClosed);
  }

  private void repair(DamagedDataException cause) {
    if (isStopped) {
      return;
    }
    if (!hasPeers.getAsBoolean()) {
      throw new UncheckedIOException(
          "the only replica of " + name + " is damaged: " + cause.getMessage(), cause);
    }
    LOG.warn("{} is damaged and will be copied from a peer: {}", name, cause.getMessage());
    stopGroup();
    databases.quarantine(name);
    start();
  }

  private void pollRecovery() {
    // A salvage continues a shard without copying it.
    if (isActive() && !isSalvaged.getAsBoolean()) {
      recoveryTimer.cancel();
      isRepairingLog = false;
      hasRecovered = true;
      databases.deleteQuarantined(name);
    }
  }

  private void stopGroup() {
    recoveryTimer.cancel();
    if (running != null) {
      running.raft().close();
      running.store().stop();
      running = null;
    }
  }
}
