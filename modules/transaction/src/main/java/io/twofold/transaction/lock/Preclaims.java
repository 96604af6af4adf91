package io.twofold.transaction.lock;

import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The locks that waiting requests have asked for ahead of the commands that use them (R221).
 *
 * <p>A preclaim is first a {@link Waiter} and then a {@link Hold}, and ends when its owner acquires
 * the key. Until then nothing was read or written under it, so it can be revoked at any time. A
 * waiting preclaim is granted whatever its owner does, and so is no edge of the wait-for graph.
 */
@SuppressWarnings("ReferenceEquality") // Owners have identity.
final class Preclaims {
  /** Bounds the preclaims of one table, and the keys that one wait examines. */
  static final InternalLimit MAX_COUNT = new InternalLimit("preclaim_count", 4_096, 2);

  /** A longer search is left to the deadlock probes. */
  private static final int MAX_VISITED_OWNER_COUNT = 64;

  private final LockTable table;
  private final int maxCount;

  /** Has each owner whose running request has preclaimed, if only with an empty map. */
  private final Map<LockOwner, Map<Lock, Waiter>> waitersByOwner = new LinkedHashMap<>();

  private int waiterCount;
  private int holdCount;

  Preclaims(LockTable table, int maxCount) {
    this.table = table;
    this.maxCount = maxCount;
  }

  boolean isFull() {
    return waiterCount + holdCount >= maxCount;
  }

  @Nullable Waiter findWaiter(LockOwner owner, Lock lock) {
    return owner.hasPreclaimed ? getWaiters(owner).get(lock) : null;
  }

  List<Waiter> listWaiters(LockOwner owner) {
    return List.copyOf(getWaiters(owner).values());
  }

  void addWaiter(Waiter waiter) {
    waiter.isPreclaim = true;
    waiterCount++;
    getWaiters(waiter.owner).put(waiter.lock, waiter);
  }

  void removeWaiter(Waiter waiter) {
    waiter.isPreclaim = false;
    waiterCount--;
    getWaiters(waiter.owner).remove(waiter.lock);
  }

  void addHold(Hold hold) {
    hold.isPreclaim = true;
    holdCount++;
    var _ = getWaiters(hold.owner);
  }

  /** Makes {@code hold} irrevocable, if it is a preclaim. */
  void removeHold(Hold hold) {
    if (hold.isPreclaim) {
      hold.isPreclaim = false;
      holdCount--;
    }
  }

  /** Forgets an owner that has no waiting preclaim. Its holds stay, irrevocably. */
  void removeOwner(LockOwner owner) {
    for (Hold hold = owner.getFirstHold(); hold != null; hold = hold.next) {
      removeHold(hold);
    }
    waitersByOwner.remove(owner);
    owner.hasPreclaimed = false;
  }

  /** Lists the preclaims on {@code locks} that were granted up to {@code latestGrantTimeMs}. */
  List<Hold> listHolds(Collection<Lock> locks, long latestGrantTimeMs) {
    List<Hold> holds = new ArrayList<>();
    for (Lock lock : holdCount == 0 ? List.<Lock>of() : locks) {
      for (Hold hold = lock.oldestHold; hold != null; hold = hold.nextHolder) {
        if (hold.isPreclaim && hold.grantTimeMs <= latestGrantTimeMs) {
          holds.add(hold);
        }
      }
    }
    return holds;
  }

  /**
   * Revokes a preclaim in each cycle of this table's waits through {@code owner}. So requests that
   * lock their keys in one order do not deadlock.
   */
  void breakCycles(LockOwner owner) {
    while (holdCount > 0 && owner.getHoldCount() > 0) {
      Hold preclaim = findPreclaimOnPath(owner, owner, null, new HashSet<>());
      if (preclaim == null) {
        return;
      }
      table.release(preclaim);
    }
  }

  /**
   * Returns a preclaim on a path of waits that ends at {@code target}, or null.
   *
   * @param earlierPreclaim one on the path that has led to {@code waitingOwner}, or null
   */
  private static @Nullable Hold findPreclaimOnPath(
      LockOwner waitingOwner,
      LockOwner target,
      @Nullable Hold earlierPreclaim,
      Set<LockOwner> visitedOwners) {
    Waiter waiter = waitingOwner.waiter;
    if (waiter == null
        || visitedOwners.size() == MAX_VISITED_OWNER_COUNT
        || !visitedOwners.add(waitingOwner)) {
      return null;
    }
    for (Hold hold = waiter.lock.oldestHold; hold != null; hold = hold.nextHolder) {
      if (hold.owner != waitingOwner) {
        Hold preclaim = hold.isPreclaim ? hold : earlierPreclaim;
        Hold found =
            hold.owner == target
                ? preclaim
                : findPreclaimOnPath(hold.owner, target, preclaim, visitedOwners);
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  private Map<Lock, Waiter> getWaiters(LockOwner owner) {
    owner.hasPreclaimed = true;
    return waitersByOwner.computeIfAbsent(owner, _ -> new LinkedHashMap<>());
  }
}
