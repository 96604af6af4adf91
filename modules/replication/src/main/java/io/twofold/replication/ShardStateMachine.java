package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.Inheritance;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.StateMachine;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.SnapshotInstaller;
import io.twofold.storage.state.SnapshotReader;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of every shard: it applies write batches to a {@link LocalStore}, and runs the
 * shard's {@link LeaderService} while the replica leads.
 */
final class ShardStateMachine implements StateMachine {
  private final ShardId shard;
  private final EventLoop loop;
  private final LocalStore localStore;
  private final BooleanSupplier isLogCongested;
  private final Consumer<String> onRepairRequested;
  private final LeaderService service;
  private LongSupplier releasableIndex = () -> Long.MAX_VALUE;
  private @Nullable RaftGroup raft;
  private @Nullable LeaderStore leaderStore;
  private Inheritance inheritance = Inheritance.NONE;

  /** The log entry at which the store's mirror becomes a fork. */
  private byte @Nullable [] forkCommand;

  ShardStateMachine(
      ShardId shard,
      EventLoop loop,
      LocalStore localStore,
      BooleanSupplier isLogCongested,
      Consumer<String> onRepairRequested,
      LeaderService service) {
    this.shard = shard;
    this.loop = loop;
    this.localStore = localStore;
    this.isLogCongested = isLogCongested;
    this.onRepairRequested = onRepairRequested;
    this.service = service;
  }

  /** Names the group that drives this state machine, before it can acquire leadership. */
  void attach(RaftGroup group) {
    raft = group;
  }

  @Override
  public byte @Nullable [] getCheckpointMetadata() {
    return localStore.getCheckpointMetadata();
  }

  void setReleasableIndex(LongSupplier index) {
    releasableIndex = index;
  }

  @Override
  public long getReleasableIndex() {
    return releasableIndex.getAsLong();
  }

  @Override
  public boolean canApply() {
    return localStore.canApply();
  }

  @Override
  public void apply(long index, byte[] command) {
    int byteCount = localStore.apply(command);
    if (leaderStore != null) {
      leaderStore.onBatchApplied(index, byteCount);
    }
    if (Arrays.equals(command, forkCommand)) {
      localStore.forkMirror(requireNonNull(raft).encodeCheckpointMetadata(index));
    }
  }

  @Override
  public Inheritance getInheritance() {
    return inheritance;
  }

  void setInheritance(Inheritance newInheritance) {
    inheritance = newInheritance;
  }

  void forkAt(Seal seal) {
    forkCommand = seal.encodeCommand();
  }

  /** See {@link LeaderStore#settleDependencies}. Is empty on a follower. */
  byte[] settleDependencies() {
    return leaderStore == null ? new byte[0] : leaderStore.settleDependencies();
  }

  boolean tryFlushDatabase() {
    return requireNonNull(leaderStore).tryFlushDatabase();
  }

  @Nullable Drainable findDrainable() {
    return leaderStore == null ? null : leaderStore.findDrainable();
  }

  /** Ends the service, logs {@code seal}, and ends the term once that is committed (R63). */
  void logSeal(Seal seal) {
    requireNonNull(leaderStore).proposeOpenBatch();
    requireNonNull(raft).proposeLast(seal.encodeCommand());
  }

  @Override
  public void onLeadershipAcquired(long term) {
    leaderStore =
        new LeaderStore(
            shard, term, loop, requireNonNull(raft), localStore, isLogCongested, onRepairRequested);
    service.start(leaderStore);
  }

  @Override
  public boolean prepareHandover() {
    return requireNonNull(leaderStore).prepareHandover();
  }

  @Override
  public void onLeadershipLost() {
    LeaderStore closing = requireNonNull(leaderStore);
    leaderStore = null;
    closing.close();
  }

  @Override
  public boolean needsCheckpoint() {
    return localStore.needsCheckpoint();
  }

  @Override
  public void checkpoint(byte[] metadata, Runnable onDurable) {
    localStore.writeCheckpoint(metadata, onDurable);
  }

  @Override
  public SnapshotSource openSnapshot() {
    SnapshotReader reader = localStore.openSnapshot();
    return new SnapshotSource() {
      @Override
      public byte[] getMetadata() {
        return reader.getMetadata();
      }

      @Override
      public void readChunk(Consumer<byte @Nullable []> callback) {
        reader.readChunk(callback);
      }

      @Override
      public void setResponse(byte[] response) {
        reader.setResponse(response);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  @Override
  public SnapshotSink installSnapshot(long maxGrowthBytes) {
    SnapshotInstaller installer = localStore.installSnapshot(maxGrowthBytes);
    return new SnapshotSink() {
      @Override
      public void writeChunk(byte[] chunk, Runnable onWritten) {
        installer.writeChunk(chunk, onWritten);
      }

      @Override
      public byte[] getResponse() {
        return installer.getResponse();
      }

      @Override
      public void finish(byte[] metadata, Runnable onInstalled, Runnable onFailed) {
        installer.finish(metadata, onInstalled, onFailed);
      }

      @Override
      public void abort() {
        installer.abort();
      }
    };
  }
}
