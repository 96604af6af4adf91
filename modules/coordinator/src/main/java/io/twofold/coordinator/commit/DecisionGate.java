package io.twofold.coordinator.commit;

import java.util.ArrayDeque;

/**
 * Lets a cut or a handover delay a coordinator shard's commit decisions, and its reports of all
 * other outcomes (B1). A delayed attempt has all its votes but no commit record, so it keeps its
 * locks and can still abort.
 */
public final class DecisionGate {
  private final ArrayDeque<Runnable> delayedDecisions = new ArrayDeque<>();
  private int holdCount;
  private int endedHoldCount;

  public DecisionGate() {}

  /** Delays decisions until the matching {@link #release}. */
  public void hold() {
    holdCount++;
  }

  public void release() {
    holdCount--;
    endedHoldCount++;
    while (!isHeld() && !delayedDecisions.isEmpty()) {
      delayedDecisions.remove().run();
    }
  }

  public int getEndedHoldCount() {
    return endedHoldCount;
  }

  public boolean isHeld() {
    return holdCount > 0;
  }

  public void runWhenReleased(Runnable decision) {
    if (isHeld()) {
      delayedDecisions.add(decision);
    } else {
      decision.run();
    }
  }
}
