package io.twofold.coordinator.gateway;

import io.twofold.coordinator.Work;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.HeapFootprint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the memory of the requests that other nodes forward to this one. A {@link Forwarder}
 * resends a request that waits for a lock, so equal works share one instance and are counted once.
 * Confined to one loop.
 */
final class ForwardedRequestMemory {
  private static final class SharedWork {
    final Work work;
    final int hash;
    final long byteCount;
    int referenceCount;

    SharedWork(Work work) {
      this.work = work;
      hash = 31 * Arrays.hashCode(work.fingerprint()) + Arrays.hashCode(work.parts());
      byteCount = HeapFootprint.estimateBytes(countSharedBytes(work));
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof SharedWork shared && work.hasSameContent(shared.work);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** The memory of one request. */
  final class Reservation {
    private final SharedWork shared;
    private final long unsharedBytes;

    private Reservation(SharedWork shared, long unsharedBytes) {
      this.shared = shared;
      this.unsharedBytes = unsharedBytes;
    }

    /** Returns the instance that the request must hold instead of its own. */
    Work getWork() {
      return shared.work;
    }

    void releaseBytes() {
      budget.release(unsharedBytes);
      if (--shared.referenceCount == 0) {
        sharedWorks.remove(shared);
        budget.release(shared.byteCount);
      }
    }
  }

  private final ByteBudget budget;
  private final Map<SharedWork, SharedWork> sharedWorks = new HashMap<>();

  ForwardedRequestMemory(ByteBudget budget) {
    this.budget = budget;
  }

  /** Reserves a request of {@code messageBytes} that contains {@code work}, or returns null. */
  @Nullable Reservation tryReserve(Work work, int messageBytes) {
    SharedWork received = new SharedWork(work);
    SharedWork shared = sharedWorks.getOrDefault(received, received);
    long unsharedBytes = messageBytes - countSharedBytes(work);
    long byteCount = unsharedBytes + (shared.referenceCount == 0 ? shared.byteCount : 0);
    if (!budget.tryReserve(byteCount, ByteBudget.Priority.ofAdmittedSize(byteCount))) {
      return null;
    }
    if (shared.referenceCount++ == 0) {
      sharedWorks.put(shared, shared);
    }
    return new Reservation(shared, unsharedBytes);
  }

  private static long countSharedBytes(Work work) {
    return (long) work.parts().length + work.feedWrites().length;
  }
}
