package io.twofold.coordinator.gateway;

import io.twofold.coordinator.CoordinatorReply;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts a node's requests that wait for its processors, and refuses new transactions above a
 * limit. Thread-safe.
 *
 * <p>A client that finds a node silent drops its stream and resends everything, while the first
 * copies stay queued. Limits for each stream or shard do not bound that. Requests that wait for a
 * lock are not counted, so saturated keys get no unrelated request refused.
 */
final class Backlog {
  static final CoordinatorReply REFUSAL =
      CoordinatorReply.ofError(
          Status.RETRY, ErrorCode.OVERLOADED, "the node has reached max_queued_requests");

  /** An HTTP batch arrives all at once, and its client resends nothing by itself. */
  private static final int BATCH_LIMIT_FACTOR = 6;

  private final int limit;
  private final AtomicInteger requestCount = new AtomicInteger();

  Backlog(int limit) {
    this.limit = limit;
  }

  boolean admitsTransaction(boolean isBatched) {
    return requestCount.get() < (isBatched ? (long) BATCH_LIMIT_FACTOR * limit : limit);
  }

  /** Streams stop at this level, which leaves the rest to callers that cannot wait. */
  boolean isHalfFull() {
    return requestCount.get() > limit / 2;
  }

  void add(int count) {
    if (count != 0) {
      requestCount.addAndGet(count);
    }
  }
}
