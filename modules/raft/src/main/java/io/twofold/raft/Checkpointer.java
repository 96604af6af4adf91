package io.twofold.raft;

/** Decides when to checkpoint, and releases the log that a checkpoint covers. */
final class Checkpointer {
  /**
   * The log asks all groups at once, so each waits a random part of a third of the time since its
   * last checkpoint, within these bounds.
   */
  private static final long MIN_STAGGER_MS = 2_000;

  private static final long MAX_STAGGER_MS = 10_000;

  /**
   * A restart replays the log since the checkpoint. At a low write rate that log has many small
   * entries and would take longest, so a busy group also checkpoints after one to two such
   * intervals.
   */
  private static final long REPLAY_INTERVAL_MS = 15_000;

  private static final long MIN_REPLAY_ENTRY_COUNT = 2_000;

  private static final int NOT_SCHEDULED = -1;

  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Applier applier;
  private long checkpointIndex;
  private long releasedIndex;
  private int ticksUntilCheckpoint = NOT_SCHEDULED;
  private long ticksSinceCheckpoint;
  private long maxReplayTicks;
  private boolean inProgress;

  /** The index that the next checkpoint must reach without delay. */
  private long requestedIndex;

  Checkpointer(ReplicaState state, StateMachine stateMachine, Applier applier) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.applier = applier;
    this.checkpointIndex = applier.getAppliedIndex();
    this.maxReplayTicks = drawMaxReplayTicks();
  }

  boolean isInProgress() {
    return inProgress;
  }

  long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Makes a checkpoint of all that is applied due. */
  void requestCheckpoint() {
    requestedIndex = applier.getAppliedIndex();
  }

  boolean hasMetRequest() {
    return !inProgress && checkpointIndex >= requestedIndex;
  }

  /** Starts a checkpoint if one is due. A peer that lacks space needs one after the last drop. */
  void onTick(boolean isNeededByPeer) {
    ticksSinceCheckpoint++;
    long appliedIndex = applier.getAppliedIndex();
    if (inProgress || appliedIndex == checkpointIndex) {
      return;
    }
    boolean isReplayLong =
        ticksSinceCheckpoint >= maxReplayTicks
            && appliedIndex - checkpointIndex >= MIN_REPLAY_ENTRY_COUNT;
    boolean isSnapshotStale =
        isNeededByPeer
            && ticksSinceCheckpoint >= state.timing.toTicks(Replicator.SNAPSHOT_OFFER_INTERVAL_MS);
    if (!hasMetRequest()
        || stateMachine.needsCheckpoint()
        || isReplayLong
        || isSnapshotStale
        || isLogRequestDue()) {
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

  private long drawMaxReplayTicks() {
    return state.timing.toTicks(
        state.loop.random().nextLong(REPLAY_INTERVAL_MS, 2 * REPLAY_INTERVAL_MS));
  }

  private void startCheckpoint(long index) {
    inProgress = true;
    ticksSinceCheckpoint = 0;
    maxReplayTicks = drawMaxReplayTicks();
    ticksUntilCheckpoint = NOT_SCHEDULED;
    state.counters.checkpoints().increment();
    stateMachine.checkpoint(
        state.describeCheckpoint(index).toBytes(),
        () -> {
          inProgress = false;
          onCheckpointDurable(index);
        });
  }
}
