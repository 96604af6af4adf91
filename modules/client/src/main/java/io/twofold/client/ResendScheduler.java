package io.twofold.client;

import io.twofold.model.TransactionError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds refused calls until they are resent. Confined to its dispatcher's thread.
 *
 * <p>Backoff limits the resends of one call, but not those of thousands. So calls that were refused
 * with the same error share a token bucket: while the cause lasts a few of them probe it, and each
 * that gets past it releases two more. Calls with another error do not wait for them.
 */
final class ResendScheduler {
  private static final int MAX_TOKENS = 1024;
  private static final int TOKENS_PER_TICK = 32;

  private final ScheduledExecutorService loop;
  private final Consumer<Call> sender;
  private final Map<TransactionError, Bucket> buckets = new HashMap<>();
  private @Nullable Bucket largestBucket;
  private volatile int permitCount;

  private final class Bucket {
    /** Oldest refusal first. */
    final Set<Call> calls = new LinkedHashSet<>();

    /** The calls whose backoff has passed. One that has left {@code calls} is skipped. */
    final Queue<Call> dueCalls = new ArrayDeque<>();

    int tokenCount = MAX_TOKENS;

    void resendDueCalls() {
      for (Call call; tokenCount > 0 && (call = dueCalls.poll()) != null; ) {
        if (remove(call)) {
          tokenCount--;
          sender.accept(call);
        }
      }
    }

    void addTokens(int count) {
      tokenCount = Math.min(tokenCount + count, MAX_TOKENS);
      resendDueCalls();
    }

    boolean remove(Call call) {
      boolean wasPresent = calls.remove(call);
      addPermits(wasPresent ? -call.countPermits() : 0);
      return wasPresent;
    }
  }

  ResendScheduler(ScheduledExecutorService loop, Consumer<Call> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Returns the permits of the calls that wait here. Thread-safe. */
  int getPermitCount() {
    return permitCount;
  }

  void add(Call call, TransactionError refusal, long backoffNanos) {
    Bucket bucket = buckets.computeIfAbsent(refusal, unused -> new Bucket());
    bucket.calls.add(call);
    addPermits(call.countPermits());
    updateLargestBucket(bucket);
    loop.schedule(
        () -> {
          bucket.dueCalls.add(call);
          bucket.resendDueCalls();
        },
        backoffNanos,
        TimeUnit.NANOSECONDS);
  }

  /** Records that a call got a final reply after it had met {@code refusal}. */
  void onResendSucceeded(TransactionError refusal) {
    Bucket bucket = buckets.get(refusal);
    if (bucket != null) {
      bucket.addTokens(2);
    }
  }

  /** Removes the call least likely to succeed: the oldest with the most frequent error. */
  @Nullable Call evict() {
    if (largestBucket == null || largestBucket.calls.isEmpty()) {
      buckets.values().forEach(this::updateLargestBucket);
    }
    if (largestBucket == null || largestBucket.calls.isEmpty()) {
      return null;
    }
    Call call = largestBucket.calls.iterator().next();
    largestBucket.remove(call);
    return call;
  }

  /** Refills the buckets. Removes and returns the calls whose timeout has passed. */
  List<Call> tick(long nowNanos) {
    List<Call> expiredCalls = new ArrayList<>();
    for (Bucket bucket : buckets.values()) {
      for (Call call : bucket.dueCalls) {
        if (!call.canSendAt(nowNanos) && bucket.remove(call)) {
          expiredCalls.add(call);
        }
      }
      bucket.dueCalls.retainAll(bucket.calls);
      bucket.addTokens(TOKENS_PER_TICK);
    }
    buckets.values().removeIf(bucket -> bucket.calls.isEmpty() && bucket.tokenCount == MAX_TOKENS);
    return expiredCalls;
  }

  private void updateLargestBucket(Bucket bucket) {
    if (largestBucket == null || bucket.calls.size() > largestBucket.calls.size()) {
      largestBucket = bucket;
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
  private void addPermits(int count) {
    permitCount += count;
  }
}
