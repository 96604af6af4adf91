package io.twofold.raft;

/** Decides when to checkpoint, and releases the log that a checkpoint covers. */
final class Checkpointer {
  /**
   * The log asks all groups at once, so each waits a random part of a third of the time since its
   * last checkpoint, within these bounds.
   */
  private static final long MIN_STAGGER_MS = 2_000;

  private static final long MAX_STAGGER_MS = 10_000;

  private static final int NOT_SCHEDULED = -1;

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Applier applier;
  private long checkpointIndex;
  private long releasedIndex;
  private int ticksUntilCheckpoint = NOT_SCHEDULED;
  private long ticksSinceCheckpoint;
  private boolean inProgress;

  Checkpointer(ReplicaState state, StateMachine stateMachine, Applier applier) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.applier = applier;
    this.checkpointIndex = applier.getAppliedIndex();
  }

  boolean isInProgress() {
    return inProgress;
  }

  /** Starts a checkpoint if one is due. */
  void onTick() {
    ticksSinceCheckpoint++;
    long appliedIndex = applier.getAppliedIndex();
    if (inProgress || appliedIndex == checkpointIndex) {
      return;
    }
    if (stateMachine.needsCheckpoint() || isLogRequestDue()) {
      startCheckpoint(appliedIndex);
    }
  }

  /** Lets the log discard what the newest checkpoint covers, up to {@code maxIndex}. */
  void releaseLog(long maxIndex) {
    long index = Math.min(checkpointIndex, maxIndex);
    if (index > releasedIndex) {
      releasedIndex = index;
      state.log.release(index);
    }
  }

  void onCheckpointDurable(long index) {
    checkpointIndex = index;
    state.configurations.compact(index);
  }

  private boolean isLogRequestDue() {
    if (checkpointIndex > releasedIndex || !state.log.needsCheckpoint()) {
      ticksUntilCheckpoint = NOT_SCHEDULED;
      return false;
    }
    if (ticksUntilCheckpoint == NOT_SCHEDULED) {
      int staggerTicks =
          Math.clamp(
              ticksSinceCheckpoint / 3,
              state.timing.toTicks(MIN_STAGGER_MS),
              state.timing.toTicks(MAX_STAGGER_MS));
      ticksUntilCheckpoint = state.loop.random().nextInt(staggerTicks);
    }
    return ticksUntilCheckpoint-- == 0
        || state.log.isCongested()
        || state.log.isReclamationOverdue();
  }

  private void startCheckpoint(long index) {
    inProgress = true;
    ticksSinceCheckpoint = 0;
    ticksUntilCheckpoint = NOT_SCHEDULED;
    state.counters.checkpoints().increment();
    CheckpointMetadata metadata =
        new CheckpointMetadata(state.getPosition(index), state.configurations.getAt(index));
    stateMachine.checkpoint(
        metadata.toBytes(),
        () -> {
          inProgress = false;
          onCheckpointDurable(index);
        });
  }
}
