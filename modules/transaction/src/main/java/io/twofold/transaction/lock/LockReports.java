package io.twofold.transaction.lock;

import io.twofold.model.Inspection;
import io.twofold.transaction.inspection.InspectionOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Describes locks for an operator. */
public final class LockReports {

  private LockReports() {}

  /** Lists every waiter, because the merge adds the dependents of each to the count. */
  public static Inspection.LockedKey describeLock(
      Lock lock,
      String shardName,
      String keyDescription,
      boolean isLeafKey,
      int recentRefusalCount,
      long nowMs) {
    List<Inspection.LockRequest> holders = new ArrayList<>();
    int holderCount = 0;
    int refusalCount = 0;
    for (Hold hold = lock.oldestHold; hold != null; hold = hold.nextHolder) {
      refusalCount += hold.refusalCount;
      if (holderCount++ < InspectionOrder.MAX_LOCK_REQUESTS) {
        holders.add(describeRequest(hold.owner, lock.mode, isLeafKey, nowMs - hold.grantTimeMs));
      }
    }
    List<Waiter> waiters = lock.queue == null ? List.of() : lock.queue.listWaiters();
    return new Inspection.LockedKey(
        shardName,
        keyDescription,
        holderCount,
        waiters.size(),
        Math.max(refusalCount, recentRefusalCount),
        holders,
        waiters.stream()
            .sorted(Comparator.comparingLong(waiter -> waiter.sequence))
            .map(
                waiter ->
                    describeRequest(
                        waiter.owner, waiter.mode, isLeafKey, nowMs - waiter.startTimeMs))
            .toList());
  }

  private static Inspection.LockRequest describeRequest(
      LockOwner owner, LockMode mode, boolean isLeafKey, long durationMs) {
    String modeName = mode == LockMode.INTENTION && !isLeafKey ? "INTENTION" : mode.name();
    return new Inspection.LockRequest(
        owner.getContender().attempt().toString(), modeName, durationMs);
  }
}
