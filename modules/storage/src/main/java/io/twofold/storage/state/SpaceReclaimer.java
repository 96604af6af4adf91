package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import java.util.function.BooleanSupplier;

/**
 * Alternates checkpoints and compactions of one store while the disk is short of space (R28). A
 * store that takes no new data would otherwise never carry its deletions to the disk.
 */
final class SpaceReclaimer {
  private static final long INTERVAL_MS = 2_000;

  private final Database database;
  private final EventLoop loop;
  private final DiskTasks diskTasks;
  private boolean checkpointRequested;

  SpaceReclaimer(Database database, EventLoop loop, DiskTasks diskTasks) {
    this.database = database;
    this.loop = loop;
    this.diskTasks = diskTasks;
  }

  void start(BooleanSupplier isSpaceScarce) {
    loop.schedule(INTERVAL_MS, () -> diskTasks.runIfOpen(() -> poll(isSpaceScarce)));
  }

  boolean isCheckpointRequested() {
    return checkpointRequested;
  }

  void onCheckpointStarted() {
    checkpointRequested = false;
  }

  private void poll(BooleanSupplier isSpaceScarce) {
    if (isSpaceScarce.getAsBoolean()) {
      diskTasks.reclaimSpace(
          database,
          () -> {
            checkpointRequested = true;
            start(isSpaceScarce);
          });
    } else {
      checkpointRequested = false;
      start(isSpaceScarce);
    }
  }
}
