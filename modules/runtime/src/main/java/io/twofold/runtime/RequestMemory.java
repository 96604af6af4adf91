package io.twofold.runtime;

import io.twofold.runtime.ByteBudget.Priority;

/**
 * The reservation of one HTTP exchange or gRPC call, from the first byte of its request to the last
 * byte of its reply. The port opens it, and the gateway grows it for commands and results. The
 * transactions of a batch or stream share it. Thread-safe.
 *
 * @param upload the bytes that have arrived in direct memory
 * @param request the request and its commands, until the reply
 * @param reply the results, from their arrival at the gateway until the client has read them
 */
public record RequestMemory(Stage upload, Stage request, Stage reply) {
  public RequestMemory(MemoryPlan plan) {
    this(
        new Stage(plan.getBudget(MemoryPool.UPLOADS)),
        new Stage(plan.requests()),
        new Stage(plan.replies()));
  }

  /** Releases everything. Later reservations fail. */
  public void close() {
    upload.close();
    request.close();
    reply.close();
  }

  /** The bytes that a reservation holds in one pool. */
  public static final class Stage {
    private final ByteBudget budget;
    private long byteCount;
    private boolean isClosed;

    /** The shortages before this stage took its bytes, or last released any. */
    private long earlierShortageCount;

    public Stage(ByteBudget budget) {
      this.budget = budget;
    }

    public ByteBudget getBudget() {
      return budget;
    }

    public synchronized long getByteCount() {
      return byteCount;
    }

    /** Returns false if the node lacks the memory or the stage is closed. */
    public synchronized boolean tryReserve(long addedBytes, Priority priority) {
      long shortageCount = byteCount == 0 ? budget.getShortageCount() : earlierShortageCount;
      if (isClosed || !budget.tryReserve(addedBytes, priority)) {
        return false;
      }
      earlierShortageCount = shortageCount;
      byteCount += addedBytes;
      return true;
    }

    /** Reserves what is missing to hold {@code totalBytes}. */
    public synchronized boolean tryGrowTo(long totalBytes, Priority priority) {
      return totalBytes <= byteCount || tryReserve(totalBytes - byteCount, priority);
    }

    /** Like {@link #tryGrowTo}, but also releases what exceeds {@code totalBytes}. */
    public synchronized boolean tryResize(long totalBytes, Priority priority) {
      release(byteCount - totalBytes);
      return tryGrowTo(totalBytes, priority);
    }

    /** Does nothing after {@link #close}, or unless {@code releasedBytes} is positive. */
    public synchronized void release(long releasedBytes) {
      if (!isClosed && releasedBytes > 0) {
        byteCount -= releasedBytes;
        Invariants.check(byteCount >= 0, "only reserved bytes are released");
        budget.release(releasedBytes);
        earlierShortageCount = budget.getShortageCount();
      }
    }

    /** Returns whether a reservation that could have used these bytes has failed meanwhile. */
    public synchronized boolean hasBlockedOthers() {
      return byteCount > 0 && budget.getShortageCount() > earlierShortageCount;
    }

    /** Releases everything. Later reservations fail. */
    public synchronized void close() {
      release(byteCount);
      isClosed = true;
    }
  }
}
