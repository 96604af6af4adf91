package io.twofold.coordinator;

import java.util.ArrayDeque;

/**
 * Lets a cut or a handover delay a coordinator shard's commit decisions. A delayed attempt has all
 * its votes but no commit record, so it keeps its locks and can still abort.
 */
public final class DecisionGate {
  private final ArrayDeque<Runnable> delayedDecisions = new ArrayDeque<>();
  private int holdCount;
  private int endedHoldCount;

  DecisionGate() {}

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

  int getEndedHoldCount() {
    return endedHoldCount;
  }

  boolean isHeld() {
    return holdCount > 0;
  }

  void runWhenReleased(Runnable decision) {
    delayedDecisions.add(decision);
  }
}
