package io.twofold.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides {@code maxInFlight} among the nodes. Thread-safe.
 *
 * <p>A sent call keeps its permits until its reply, whereas an unsent one yields them to a new
 * call. So the backlog of a slow node must stay unsent, or the calls for all other nodes would
 * fail. A node may have an equal share, or else as many sent permits as are still unsent.
 */
final class NodeShares {
  private final int limit;
  private final AtomicInteger totalPermits = new AtomicInteger();

  /** Has the addresses that the client has ever connected to. */
  private final Map<String, AtomicInteger> permitsByAddress = new ConcurrentHashMap<>();

  /** The sent permits of one stream. Confined to its thread. */
  final class Account {
    private final AtomicInteger nodePermits;
    private int streamPermits;

    private Account(AtomicInteger nodePermits) {
      this.nodePermits = nodePermits;
    }

    void setPermits(int permitCount) {
      int change = permitCount - streamPermits;
      if (change != 0) {
        streamPermits = permitCount;
        nodePermits.addAndGet(change);
        totalPermits.addAndGet(change);
      }
    }

    /** Returns the permits from which this stream must keep new transactions back. */
    long computeMaxPermits(int nodeCount) {
      long usedCount = nodePermits.get();
      long equalShare = Math.max(1, limit / nodeCount);
      return streamPermits
          + Math.max(equalShare - usedCount, (limit - totalPermits.get() - usedCount) / 2);
    }
  }

  NodeShares(int limit) {
    this.limit = limit;
  }

  Account openAccount(String address) {
    return new Account(permitsByAddress.computeIfAbsent(address, unused -> new AtomicInteger()));
  }
}
