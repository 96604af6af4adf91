package io.twofold.client;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often interactive transactions begin again after an overload. Thread-safe.
 *
 * <p>Backoff limits the retries of one transaction, but not those of thousands. So they share a
 * token bucket: while the overload lasts a few of them probe it, and each that gets past it allows
 * two more. A {@code Begin} without a token gets its id's last error again, and is not sent. Each
 * error also has a probe of its own, so that a saturated key cannot starve the retries on others.
 */
final class RetryBudget {
  static final int MAX_TOKENS = 1024;
  static final int TOKENS_PER_SECOND = 640;
  static final int TOKENS_PER_SUCCESS = 2;
  private static final long PROBE_INTERVAL_NANOS = 500_000_000;
  private static final long RETENTION_NANOS = 10_000_000_000L;
  private static final int SLOT_COUNT = 1 << 18;
  private static final int MAX_CAUSE_COUNT = 1 << 14;

  private static final class Cause {
    final TransactionError error;
    long nextProbeNanos;

    Cause(TransactionError error, long nowNanos) {
      this.error = error;
      nextProbeNanos = nowNanos;
    }
  }

  /** A direct-mapped cache of refused ids. An id that it has lost begins without a token. */
  private record RefusedIds(
      int[] idHashes, @Nullable Cause[] causes, Map<TransactionError, Cause> causesByError) {
    @Nullable Cause findCause(String id) {
      return idHashes[toSlot(id)] == id.hashCode() ? causes[toSlot(id)] : null;
    }
  }

  /** Null unless a step was refused within {@link #RETENTION_NANOS}. */
  private volatile @Nullable RefusedIds refusedIds;

  private long lastRefusalNanos;
  private double tokenCount;
  private long refillNanos;

  /** Returns whether a retry would add to the cause of {@code error}. */
  static boolean isOverload(@Nullable TransactionError error) {
    return error != null
        && (error.code() == ErrorCode.OVERLOADED || error.code() == ErrorCode.LOCK_TIMEOUT);
  }

  /** Returns why {@code id} may not begin now. Otherwise charges for it, and returns null. */
  @Nullable TransactionError findRefusal(String id, long nowNanos) {
    RefusedIds ids = refusedIds;
    return ids == null ? null : chargeBegin(ids, id, nowNanos);
  }

  /** Records the final reply to a step of {@code id}. */
  void recordStep(String id, Reply reply, long nowNanos) {
    TransactionError error = reply.error();
    RefusedIds ids = refusedIds;
    if (reply.status() == Status.RETRY && error != null && isOverload(error)) {
      addRefusedId(id, error, nowNanos);
    } else if (ids != null && reply.status() != Status.ACTIVE) {
      removeRefusedId(ids, id, reply.status());
    }
  }

  private synchronized @Nullable TransactionError chargeBegin(
      RefusedIds ids, String id, long nowNanos) {
    if (nowNanos - lastRefusalNanos > RETENTION_NANOS) {
      refusedIds = null;
      return null;
    }
    Cause cause = ids.findCause(id);
    if (cause == null) {
      return null;
    }
    addTokens(Math.max(0, nowNanos - refillNanos) * 1e-9 * TOKENS_PER_SECOND);
    refillNanos = nowNanos;
    if (tokenCount >= 1) {
      tokenCount--;
    } else if (nowNanos - cause.nextProbeNanos < 0) {
      return cause.error;
    }
    cause.nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    return null;
  }

  private synchronized void addRefusedId(String id, TransactionError error, long nowNanos) {
    RefusedIds ids = refusedIds;
    if (ids == null) {
      ids = new RefusedIds(new int[SLOT_COUNT], new Cause[SLOT_COUNT], new HashMap<>());
      refusedIds = ids;
      tokenCount = MAX_TOKENS;
      refillNanos = nowNanos;
    }
    if (ids.causesByError.size() >= MAX_CAUSE_COUNT) {
      ids.causesByError.clear();
    }
    lastRefusalNanos = nowNanos;
    ids.idHashes[toSlot(id)] = id.hashCode();
    ids.causes[toSlot(id)] =
        ids.causesByError.computeIfAbsent(error, unused -> new Cause(error, nowNanos));
  }

  private synchronized void removeRefusedId(RefusedIds ids, String id, Status status) {
    if (ids.findCause(id) != null) {
      ids.causes[toSlot(id)] = null;
      addTokens(status == Status.RETRY || status == Status.UNKNOWN ? 0 : TOKENS_PER_SUCCESS);
    }
  }

  private void addTokens(double count) {
    tokenCount = Math.min(tokenCount + count, MAX_TOKENS);
  }

  private static int toSlot(String id) {
    return ((id.hashCode() * 0x9E3779B9) >>> 8) % SLOT_COUNT;
  }
}
