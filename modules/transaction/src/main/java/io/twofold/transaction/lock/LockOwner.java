package io.twofold.transaction.lock;

import static java.util.Objects.requireNonNull;

import io.twofold.model.TransactionError;
import io.twofold.replication.ShardRouter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An attempt as one {@link LockTable} sees it. It waits for at most one key at a time, and may have
 * {@link Preclaims} on others.
 */
@SuppressWarnings("ReferenceEquality") // Locks and holds have identity.
public abstract class LockOwner {
  private static final int MAX_UNINDEXED_HOLDS = 8;

  @Nullable Waiter waiter;
  boolean hasPreclaimed;
  private @Nullable Hold firstHold;
  private @Nullable Hold lastHold;
  private int holdCount;

  /** Made once an owner of many locks looks for itself among several holders. */
  private @Nullable Map<Lock, Hold> holdIndex;

  /** Made for an owner of very many locks, so that a scan visits only those in its range. */
  private @Nullable NavigableMap<byte[], Hold> holdsByKey;

  /** Returns the owner's identity and age, by which deadlock victims are chosen. */
  public abstract Contender getContender();

  /** Returns the number that the coordinator gave the owner's latest request. The first is 1. */
  public int getLatestRequestNumber() {
    return 1;
  }

  /** Returns the node that sent the owner's latest request, or {@link ShardRouter#NO_LEADER}. */
  public int getCoordinatorNodeId() {
    return ShardRouter.NO_LEADER;
  }

  /** Returns the {@link EventLoop#nowMs} at which the coordinator began the running step. */
  protected abstract long getStepStartTimeMs();

  /** Returns how long the attempts waited whose position in the queues the owner takes over. */
  protected int getEarlierWaitMs() {
    return 0;
  }

  /** Returns the {@link EventLoop#nowMs} at which a wait fails. */
  protected abstract long getLockDeadlineMs();

  /** Returns whether the owner may hold or be granted locks in other tables while it waits here. */
  protected abstract boolean isDistributed();

  /** Returns whether the owner may be granted another lock of this table during its next wait. */
  protected boolean mayGainHoldWhileWaiting() {
    return false;
  }

  /** Returns whether the owner, which only reads, is refused once it keeps a writer waiting. */
  protected boolean isPreemptible() {
    return false;
  }

  /** Returns whether the client has asked to commit, so that the owner cannot idle with locks. */
  protected boolean isCommitting() {
    return false;
  }

  /** Returns whether the running request is a whole transaction, so that a restart is cheap. */
  protected boolean isRestartable() {
    return false;
  }

  /** Called when the owner joins the queue of a lock. */
  protected void onWaitStarted() {}

  /**
   * Calls {@link LockTable#preclaim} for the keys that the owner will acquire after the one for
   * which it has begun to wait, examining at most {@code maxCount}.
   */
  protected void preclaimLaterKeys(int maxCount) {}

  /** Asks the owner's coordinator to abort it with {@code error}, unless its last step has run. */
  protected void requestPreemption(TransactionError error) {}

  /** Reports that a lock will not be granted. The error is retryable. */
  public abstract void refuse(TransactionError error);

  /** Returns the oldest hold, or null. {@link Hold#getNext} leads to the others in grant order. */
  public final @Nullable Hold getFirstHold() {
    return firstHold;
  }

  public final @Nullable Hold getLastHold() {
    return lastHold;
  }

  public final int getHoldCount() {
    return holdCount;
  }

  /**
   * Iterates, in no fixed order, over the holds from {@code fromKey} up to but excluding {@code
   * toKey}.
   *
   * @param previous the last result, or null for the first call
   */
  public final @Nullable Hold findNextHoldIn(
      byte[] fromKey, byte[] toKey, @Nullable Hold previous) {
    if (holdsByKey != null) {
      Map.Entry<byte[], Hold> next =
          previous == null
              ? holdsByKey.ceilingEntry(fromKey)
              : holdsByKey.higherEntry(previous.lock.getKey());
      return next != null && Arrays.compareUnsigned(next.getKey(), toKey) < 0
          ? next.getValue()
          : null;
    }
    Hold hold = previous == null ? firstHold : previous.next;
    while (hold != null
        && (Arrays.compareUnsigned(hold.lock.getKey(), fromKey) < 0
            || Arrays.compareUnsigned(hold.lock.getKey(), toKey) >= 0)) {
      hold = hold.next;
    }
    return hold;
  }

  /** Returns whether the owner has a request in a queue. */
  public final boolean isWaiting() {
    return waiter != null;
  }

  final @Nullable Hold findHold(Lock lock) {
    if (holdCount <= MAX_UNINDEXED_HOLDS) {
      Hold hold = firstHold;
      while (hold != null && hold.lock != lock) {
        hold = hold.next;
      }
      return hold;
    }
    if (holdIndex == null) {
      holdIndex = new HashMap<>();
      for (Hold hold = firstHold; hold != null; hold = hold.next) {
        holdIndex.put(hold.lock, hold);
      }
    }
    return holdIndex.get(lock);
  }

  final void addHold(Hold hold, int maxUnsortedHoldCount) {
    if (lastHold == null) {
      firstHold = hold;
    } else {
      lastHold.next = hold;
    }
    lastHold = hold;
    holdCount++;
    if (holdsByKey != null) {
      holdsByKey.put(hold.lock.getKey(), hold);
    } else if (holdCount > maxUnsortedHoldCount) {
      holdsByKey = new TreeMap<>(Arrays::compareUnsigned);
      for (Hold each = firstHold; each != null; each = each.next) {
        holdsByKey.put(each.lock.getKey(), each);
      }
    }
    if (holdIndex != null) {
      holdIndex.put(hold.lock, hold);
    }
  }

  /** Takes time in proportion to the holds, which is rare: it precedes a wait. */
  final void removeHold(Hold hold) {
    Hold previous = null;
    for (Hold other = firstHold; other != hold; other = requireNonNull(other).next) {
      previous = other;
    }
    if (previous == null) {
      firstHold = hold.next;
    } else {
      previous.next = hold.next;
    }
    if (hold.next == null) {
      lastHold = previous;
    }
    holdCount--;
    if (holdsByKey != null) {
      holdsByKey.remove(hold.lock.getKey());
    }
    if (holdIndex != null) {
      holdIndex.remove(hold.lock);
    }
  }

  final void clearHolds() {
    firstHold = null;
    lastHold = null;
    holdCount = 0;
    holdIndex = null;
    holdsByKey = null;
  }
}
