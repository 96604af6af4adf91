package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Frees the disk space of one store's deleted records by a checkpoint and a compaction, which
 * universal compaction would start only once the store has tripled. It alternates the two while the
 * disk is short of space (R28). Otherwise it waits for a time that is proportional to the store's
 * size, which bounds the mean rate of its writes (journal/record-expiry.md).
 */
final class SpaceReclaimer {
  private static final long INTERVAL_MS = 2_000;
  private static final long MIN_DELAY_MS = 10_000;
  private static final long MIN_SIZE_BYTES = 1 << 20;

  /** The rate once the deletions reach a quarter of the remaining keys. */
  private static final long FAST_BYTES_PER_MS = 4_000;

  /** The rate below that, at which a few large records are freed too. */
  private static final long SLOW_BYTES_PER_MS = 250;

  private final Database database;
  private final EventLoop loop;
  private final DiskTasks diskTasks;
  private final LongAdder deletionCounter;
  private boolean checkpointRequested;
  private State state = State.COUNTING;
  private long deletionAgeMs;
  private long ageStepMs;

  private enum State {
    COUNTING,
    CHECKPOINT_REQUESTED,
    CHECKPOINT_STARTED,
    CHECKPOINT_WRITTEN
  }

  SpaceReclaimer(
      Database database, EventLoop loop, DiskTasks diskTasks, LongAdder deletionCounter) {
    this.database = database;
    this.loop = loop;
    this.diskTasks = diskTasks;
    this.deletionCounter = deletionCounter;
  }

  void start(BooleanSupplier isSpaceScarce) {
    loop.schedule(INTERVAL_MS, () -> diskTasks.runIfOpen(() -> poll(isSpaceScarce)));
  }

  boolean isCheckpointRequested() {
    return checkpointRequested || state == State.CHECKPOINT_REQUESTED;
  }

  void onCheckpointStarted() {
    checkpointRequested = false;
    state = state == State.CHECKPOINT_REQUESTED ? State.CHECKPOINT_STARTED : state;
  }

  void onCheckpointWritten() {
    diskTasks.mergeSmallFiles(database);
    state = state == State.CHECKPOINT_STARTED ? State.CHECKPOINT_WRITTEN : state;
  }

  private void poll(BooleanSupplier isSpaceScarce) {
    if (isSpaceScarce.getAsBoolean()) {
      diskTasks.reclaimSpace(
          database,
          () -> {
            checkpointRequested = true;
            start(isSpaceScarce);
          });
      return;
    }
    checkpointRequested = false;
    if (state == State.CHECKPOINT_WRITTEN) {
      state = State.COUNTING;
      diskTasks.compactDeletions(
          database,
          isComplete -> {
            deletionCounter.add(isComplete ? 0 : 1);
            start(isSpaceScarce);
          });
    } else {
      requestCheckpointIfDue();
      start(isSpaceScarce);
    }
  }

  private void requestCheckpointIfDue() {
    long deletionCount = deletionCounter.sum();
    if (state != State.COUNTING || deletionCount == 0) {
      return;
    }
    if (deletionAgeMs == 0) {
      // Keeps the replicas of a shard from compacting together.
      ageStepMs = loop.random().nextLong(INTERVAL_MS * 3 / 4, INTERVAL_MS * 5 / 4);
    }
    deletionAgeMs += ageStepMs;
    Database.Usage usage = database.getUsage();
    long bytesPerMs = 4 * deletionCount >= usage.keyCount() ? FAST_BYTES_PER_MS : SLOW_BYTES_PER_MS;
    if (usage.sizeBytes() >= MIN_SIZE_BYTES
        && deletionAgeMs >= Math.max(MIN_DELAY_MS, usage.sizeBytes() / bytesPerMs)) {
      state = State.CHECKPOINT_REQUESTED;
      deletionAgeMs = 0;
      deletionCounter.add(-deletionCount);
    }
  }
}
