package io.twofold.transaction.lock;

import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An attempt as one {@link LockTable} sees it. It waits for at most one key at a time. */
public abstract class LockOwner {
  private static final int MAX_UNINDEXED_HOLDS = 8;

  final List<Hold> holds = new ArrayList<>(4);
  @Nullable Waiter waiter;
  private @Nullable Map<Lock, Hold> holdIndex;

  /** Returns the owner's identity and age, by which deadlock victims are chosen. */
  public abstract Contender getContender();

  /** Returns the {@link EventLoop#nowMs} at which a wait fails. */
  protected abstract long getLockDeadlineMs();

  /** Returns whether the owner may hold or be granted locks in other tables while it waits here. */
  protected abstract boolean isDistributed();

  /** Returns whether the owner, which only reads, is refused once it keeps a writer waiting. */
  protected boolean isPreemptible() {
    return false;
  }

  /** Reports that a lock will not be granted. The error is retryable. */
  public abstract void refuse(TransactionError error);

  /** Returns the holds in grant order. The list must not be modified. */
  public final List<Hold> getHolds() {
    return holds;
  }

  /** Reads the newest hold, which is usually the only one, and returns a checksum. */
  public final int preloadLastHold() {
    return holds.isEmpty() ? 0 : holds.getLast().lock.key.bytes().length;
  }

  /** Returns whether the owner has a request in a queue. */
  public final boolean isWaiting() {
    return waiter != null;
  }

  final @Nullable Hold findHold(Lock lock) {
    if (holdIndex != null) {
      return holdIndex.get(lock);
    }
    for (int i = 0; i < holds.size(); i++) {
      if (holds.get(i).lock == lock) {
        return holds.get(i);
      }
    }
    return null;
  }

  final void addHold(Hold hold) {
    holds.add(hold);
    if (holdIndex != null) {
      holdIndex.put(hold.lock, hold);
    } else if (holds.size() > MAX_UNINDEXED_HOLDS) {
      holdIndex = new HashMap<>();
      for (Hold existing : holds) {
        holdIndex.put(existing.lock, existing);
      }
    }
  }

  final void removeHold(Hold hold) {
    holds.remove(holds.lastIndexOf(hold));
    if (holdIndex != null) {
      holdIndex.remove(hold.lock);
    }
  }

  final void clearHolds() {
    holds.clear();
    holdIndex = null;
  }
}
