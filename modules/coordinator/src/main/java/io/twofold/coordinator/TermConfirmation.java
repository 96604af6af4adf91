package io.twofold.coordinator;

import io.twofold.transaction.LockToken;
import org.jspecify.annotations.Nullable;

/**
 * One confirmation of the coordinator's term, which starts after a step's reads (R32) and runs
 * beside the confirmation of its locks (R105).
 */
final class TermConfirmation {
  /** The execution whose reads preceded it, or {@link LockToken#NONE} if all had answered. */
  final long lockToken;

  private boolean isConfirmed;
  private @Nullable Runnable callback;

  TermConfirmation(Coordinator coordinator, long lockToken, boolean isDeferred) {
    this.lockToken = lockToken;
    if (isDeferred) {
      coordinator.readScheduler.confirmTermWithWave(this::onConfirmed);
    } else {
      coordinator.confirmTerm(this::onConfirmed);
    }
  }

  void runWhenConfirmed(Runnable onConfirmed) {
    if (isConfirmed) {
      onConfirmed.run();
    } else {
      callback = onConfirmed;
    }
  }

  private void onConfirmed() {
    isConfirmed = true;
    if (callback != null) {
      callback.run();
    }
  }
}
