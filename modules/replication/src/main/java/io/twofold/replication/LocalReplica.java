package io.twofold.replication;

import io.twofold.model.ShardId;
import io.twofold.raft.RaftFormats;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.RaftStatus;
import io.twofold.raft.log.GroupLog;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import io.twofold.storage.state.LocalStore;
import java.util.function.LongSupplier;

/** The log and the checkpoints of a running replica in any role. Used on the replica's loop. */
public final class LocalReplica {
  private final ShardId shard;
  private final EventLoop loop;
  private final GroupLog log;
  private final LocalStore store;
  private final RaftGroup raft;
  private final ShardStateMachine stateMachine;

  LocalReplica(
      ShardId shard,
      EventLoop loop,
      GroupLog log,
      LocalStore store,
      RaftGroup raft,
      ShardStateMachine stateMachine) {
    this.shard = shard;
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.raft = raft;
    this.stateMachine = stateMachine;
  }

  public ShardId getShard() {
    return shard;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the log, which the caller must not write. */
  public GroupLog getLog() {
    return log;
  }

  /** Returns the database, which the caller must not write. It is closed once the replica stops. */
  public Database getDatabase() {
    return store.getDatabase();
  }

  /** Returns an index up to which all entries are committed. */
  public long getAppliedIndex() {
    return raft.getStatus().appliedIndex();
  }

  public long getCheckpointIndex() {
    return RaftFormats.decodeCheckpointPosition(store.getCheckpointMetadata()).index();
  }

  /** Has a checkpoint written soon that covers {@link #getAppliedIndex}. */
  public void requestCheckpoint() {
    store.requestCheckpoint();
  }

  /** Keeps the entries above the supplied index in the log. Raft polls it. */
  public void setReleasableIndex(LongSupplier releasableIndex) {
    stateMachine.setReleasableIndex(releasableIndex);
  }

  public ReplicaForks getForks() {
    return new ReplicaForks(store, raft, stateMachine);
  }

  public RaftStatus getRaftStatus() {
    return raft.getStatus();
  }

  /** Runs {@code callback} after the replica has stopped, for a removal or a repair. */
  public void onStop(Runnable callback) {
    store.onStop(callback);
  }
}
