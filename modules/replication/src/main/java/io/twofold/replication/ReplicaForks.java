package io.twofold.replication;

import io.twofold.raft.Inheritance;
import io.twofold.raft.LogPosition;
import io.twofold.raft.RaftFormats;
import io.twofold.raft.RaftGroup;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.state.ForkInstaller;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.MirrorWriter;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a split does with a replica of its parent or of its child. Used on that replica's loop. */
public final class ReplicaForks {
  private final LocalStore store;
  private final RaftGroup raft;
  private final ShardStateMachine stateMachine;

  ReplicaForks(LocalStore store, RaftGroup raft, ShardStateMachine stateMachine) {
    this.store = store;
    this.raft = raft;
    this.stateMachine = stateMachine;
  }

  /**
   * Starts a mirror in {@code child} that becomes a fork at {@code seal}, or returns null for now.
   */
  public @Nullable MirrorWriter tryStartMirror(Seal seal, Database child) {
    MirrorWriter mirror = store.tryStartMirror(seal.attemptId(), child);
    if (mirror != null) {
      stateMachine.forkAt(seal);
    }
    return mirror;
  }

  /** See {@link LocalStore#advanceMirror}. */
  public long advanceMirror(long maxLagBytes) {
    return store.advanceMirror(maxLagBytes);
  }

  /** Returns the participant of a leader, or null until that has recovered. */
  public @Nullable Drainable findDrainable() {
    return stateMachine.findDrainable();
  }

  /**
   * Closes the leader's {@link ReplicatedStore}, and makes {@code seal} the last write of its term.
   */
  public void logSeal(Seal seal) {
    stateMachine.logSeal(seal);
  }

  /** See {@link ReplicatedStore#setDrainFlusher}. Called on a leader. */
  public boolean tryFlushDatabase() {
    return stateMachine.tryFlushDatabase();
  }

  public void setInheritance(Inheritance inheritance) {
    stateMachine.setInheritance(inheritance);
  }

  /**
   * Gives an empty replica the fork of an attempt, if it has one at exactly {@code position} (R64).
   */
  public void installFork(long attemptId, LogPosition position, Runnable onEnded) {
    ForkInstaller installer = store.createForkInstaller(attemptId);
    installer.readMetadata(
        metadata -> {
          if (metadata.isPresent()
              && RaftFormats.decodeCheckpointPosition(metadata.get()).equals(position)) {
            raft.installInheritedState(metadata.get(), installer::install, onEnded);
          } else {
            onEnded.run();
          }
        });
  }

  /** See {@link RaftGroup#tryCampaignForFirstTerm}. */
  public boolean tryCampaignForFirstTerm() {
    return raft.tryCampaignForFirstTerm();
  }

  /** See {@link LocalStore#setKeyFilters}. */
  public void setKeyFilters(Supplier<Predicate<byte[]>> supplier) {
    store.setKeyFilters(supplier);
  }

  /** Reads a page of the applied state, with the keys that the filter hides. */
  public void scanUnfiltered(KeyRange range, int maxCount, int maxBytes, Consumer<Page> callback) {
    store.scan(range, ScanOrder.ASCENDING, maxCount, maxBytes, callback);
  }
}
