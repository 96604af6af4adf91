package io.twofold.coordinator;

import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.replication.ReplicatedStore;

/**
 * Delays a planned handover until the logged commits whose results are too large to store have been
 * answered, because a successor could not repeat those results. No commit is decided meanwhile.
 */
final class HandoverDrain {
  /** After this time decisions resume, and a leader with a stalled disk hands over regardless. */
  static final int TIMEOUT_MS = 500;

  private final ReplicatedStore store;
  private final DecisionGate decisionGate;
  private int unansweredCommitCount;
  private boolean isDraining;

  /** Whether a drain has timed out, and unansweredCommitCount has not reached 0 since. */
  private boolean hasTimedOut;

  HandoverDrain(ReplicatedStore store, DecisionGate decisionGate) {
    this.store = store;
    this.decisionGate = decisionGate;
  }

  /** Counts a commit with unstored results, which the caller has just logged. */
  void addCommit() {
    unansweredCommitCount++;
    store.whenDurable(
        () -> {
          unansweredCommitCount--;
          hasTimedOut &= unansweredCommitCount > 0;
        });
  }

  /** Returns whether the leadership may end now, and otherwise starts or continues the drain. */
  boolean prepareHandover() {
    if (unansweredCommitCount == 0 || hasTimedOut) {
      return true;
    }
    if (!isDraining) {
      isDraining = true;
      decisionGate.hold();
      store.loop().schedule(TIMEOUT_MS, this::endDrain);
    }
    return false;
  }

  private void endDrain() {
    isDraining = false;
    hasTimedOut = unansweredCommitCount > 0;
    decisionGate.release();
  }
}
