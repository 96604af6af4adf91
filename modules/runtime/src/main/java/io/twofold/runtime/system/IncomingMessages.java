package io.twofold.runtime.system;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import java.util.ArrayList;
import java.util.List;

/**
 * Admits the large messages that a node receives from all peers, from their first fragment until
 * their handler has returned. A message that is alone is always admitted. Only the thread that
 * receives fragments may reserve; any thread may release.
 */
final class IncomingMessages {
  static final int MAX_UNCOUNTED_BYTES = 4 << 20;

  /** A sender can abandon a message without closing the connection. */
  static final long STALL_TIMEOUT_NS = SECONDS.toNanos(4);

  /** One message that takes this long is exempt, so that a slow link does not block the others. */
  private static final long SLOW_TRANSFER_NS = SECONDS.toNanos(1);

  private final ByteBudget budget;
  private final ByteBudget deferrals;
  private final List<Fragments> messages = new ArrayList<>();

  IncomingMessages(MemoryPlan plan) {
    budget = plan.getBudget(MemoryPool.INCOMING_MESSAGES);
    deferrals = plan.getBudget(MemoryPool.DEFERRED_FRAGMENTS);
  }

  ByteBudget.Account openDeferralAccount() {
    return deferrals.openAccount();
  }

  /** Ignores the shared heap, since fragments are deferred when that is full. */
  boolean mayDeferMore() {
    return deferrals.getUsedBytes() < deferrals.getCapacityBytes();
  }

  /**
   * Returns whether {@code message} may be received. If so, it counts until its {@link
   * Fragments#releaseMemory}.
   */
  synchronized boolean tryReserve(Fragments message, long nowNs) {
    if (!tryFreeMemory(message.length, nowNs)) {
      return false;
    }
    budget.forceReserve(message.length);
    return messages.add(message);
  }

  /** Discards stalled messages as needed, and returns whether one of {@code length} fits then. */
  synchronized boolean tryFreeMemory(int length, long nowNs) {
    for (Fragments earlier : List.copyOf(messages)) {
      if (earlier.getStallDurationNs(nowNs) >= STALL_TIMEOUT_NS && length > budget.getFreeBytes()) {
        earlier.discard();
      }
    }
    int exemptBytes =
        messages.stream()
            .filter(earlier -> earlier.getTransferDurationNs(nowNs) >= SLOW_TRANSFER_NS)
            .mapToInt(earlier -> earlier.length)
            .max()
            .orElse(0);
    return budget.getUsedBytes() <= exemptBytes || length <= budget.getFreeBytes();
  }

  synchronized void release(Fragments message) {
    if (messages.remove(message)) {
      budget.release(message.length);
    }
  }
}
