package io.twofold.coordinator;

import io.twofold.coordinator.admission.CreditGate;
import io.twofold.replication.ShardRouter.Availability;

/**
 * A step that takes no lock until each shard that it needs has a leader and, for an attempt's first
 * step, credit (R70).
 */
final class StepAdmission implements CreditGate.Waiter {
  private final Attempt attempt;
  private final Coordinator coordinator;
  private final Work work;
  private final boolean needsCredit;
  private final long startMs;
  private final long originTimeMs;

  /** The shard whose credit the step awaits, or has last awaited. */
  private int creditShardCode = CreditGate.ADMITTED;

  private boolean isQueued;

  StepAdmission(Attempt attempt, Work work, boolean needsCredit) {
    this.attempt = attempt;
    this.coordinator = attempt.transaction.coordinator;
    this.work = work;
    this.needsCredit = needsCredit;
    this.startMs = coordinator.loop.nowMs();
    this.originTimeMs = attempt.transaction.computeOriginTimeMs();
  }

  /** Returns whether each shard of {@code work} has a leader and credit. */
  static boolean isReady(Coordinator coordinator, Work work) {
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      if (coordinator.links.getAvailability(part.shardCode()) != Availability.AVAILABLE
          || !coordinator.credits.getWindow(part.shardCode()).hasCredit(part.writes())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long getOriginTimeMs() {
    return originTimeMs;
  }

  @Override
  public long sequence() {
    return attempt.sequence();
  }

  @Override
  public void onCreditAvailable() {
    isQueued = false;
    if (!refuseIfTooLateToStart()) {
      executeIfReady();
    }
  }

  /** Executes the step, refuses it, or leaves it waiting for a leader or for credit. */
  void executeIfReady() {
    if (!checkLeaders()) {
      return;
    }
    if (needsCredit) {
      creditShardCode = coordinator.credits.admitOrEnqueue(this, work);
      isQueued = creditShardCode != CreditGate.ADMITTED;
    }
    if (!isQueued) {
      attempt.execute();
    }
  }

  void onTick() {
    if (!isQueued) {
      executeIfReady();
    } else if (checkLeaders()) {
      refuseIfTooLateToStart();
    }
  }

  void cancel() {
    if (isQueued) {
      isQueued = false;
      coordinator.credits.removeWaiter(this, creditShardCode);
    }
  }

  /** With a tenth of its time left, a step would take a credit and probably time out. */
  private boolean refuseIfTooLateToStart() {
    long deadlineMs = attempt.getDeadlineMs();
    if (coordinator.loop.nowMs() < deadlineMs - (deadlineMs - startMs) / 10) {
      return false;
    }
    attempt.transaction.onRefused(coordinator.credits.createTimeoutError(creditShardCode));
    return true;
  }

  /** Returns whether each shard of the step has a leader, and refuses the step if one cannot. */
  private boolean checkLeaders() {
    boolean areAllAvailable = true;
    for (PartCursor part = new PartCursor(work); part.advance(); ) {
      Availability availability = coordinator.links.getAvailability(part.shardCode());
      if (availability != Availability.AVAILABLE) {
        if (availability == Availability.UNAVAILABLE
            || coordinator.loop.nowMs() >= attempt.getShardDeadlineMs(part.shardCode())) {
          attempt.transaction.onRefused(RoundMonitor.describeMissingLeader(part.shardCode()));
          return false;
        }
        areAllAvailable = false;
      }
    }
    return areAllAvailable;
  }
}
