package io.twofold.client;

import static io.twofold.client.RetryBudget.MAX_TOKENS;

import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds refused calls until they are resent. Confined to its dispatcher's thread.
 *
 * <p>Calls that were refused with the same error share a token bucket that works like a {@link
 * RetryBudget}. Calls with another error do not wait for them, and steps wait only for steps. The
 * errors of an overload divide one allowance, since each hot key has its own.
 */
final class ResendScheduler {
  private static final int TOKENS_PER_TICK =
      RetryBudget.TOKENS_PER_SECOND * NodeStream.TICK_MS / 1000;

  /** A search for expired calls reads them all. This still ends each before its deadline. */
  private static final int EXPIRY_TICKS = 4;

  private final ScheduledExecutorService loop;
  private final Consumer<Call> sender;
  private final Map<Cause, Bucket> buckets = new HashMap<>();
  private @Nullable Bucket largestBucket;
  private int overloadBucketCount;
  private long tickCount;
  private int permitCount;

  private record Cause(TransactionError error, boolean isStep) {}

  private final class Bucket {
    final Queue<Call> calls = new PriorityQueue<>((a, b) -> Long.signum(a.sendNanos - b.sendNanos));
    final boolean isOverload;
    int tokenCount;
    boolean hasTimer;
    long timerNanos;

    Bucket(Cause cause) {
      isOverload = RetryBudget.isOverload(cause.error);
      overloadBucketCount += isOverload ? 1 : 0;
      tokenCount = computeShare(MAX_TOKENS);
    }

    int computeShare(int count) {
      return isOverload ? Math.max(1, count / overloadBucketCount) : count;
    }

    /** Resends the due calls that have a token, and sets the timer for the next. */
    void addTokens(int count, long nowNanos) {
      tokenCount = Math.min(tokenCount + count, MAX_TOKENS);
      for (Call call; tokenCount > 0 && (call = calls.peek()) != null; ) {
        if (call.sendNanos - nowNanos > 0) {
          setTimer(call.sendNanos, nowNanos);
          return;
        }
        // The dispatcher ends a late or cancelled call without sending it.
        tokenCount -= call.canSendAt(nowNanos) && !call.isDone() ? 1 : 0;
        sender.accept(removeFirst());
      }
    }

    Call removeFirst() {
      Call call = calls.remove();
      addPermits(call, -1);
      return call;
    }

    private void setTimer(long timeNanos, long nowNanos) {
      if (!hasTimer || timeNanos - timerNanos < 0) {
        hasTimer = true;
        timerNanos = timeNanos;
        loop.schedule(() -> onTimer(timeNanos), timeNanos - nowNanos, TimeUnit.NANOSECONDS);
      }
    }

    private void onTimer(long timeNanos) {
      if (hasTimer && timeNanos == timerNanos) {
        hasTimer = false;
        addTokens(0, System.nanoTime());
      }
    }
  }

  ResendScheduler(ScheduledExecutorService loop, Consumer<Call> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Returns the permits that {@link #evict} can free. */
  int getPermitCount() {
    return permitCount;
  }

  /** Holds a call until its {@link Call#sendNanos} at least. */
  void add(Call call, TransactionError refusal, long nowNanos) {
    Bucket bucket = buckets.computeIfAbsent(new Cause(refusal, call.isStep), Bucket::new);
    bucket.calls.add(call);
    addPermits(call, 1);
    updateLargestBucket(bucket);
    bucket.addTokens(0, nowNanos);
  }

  /** Records that a call got a final reply after it had met {@code refusal}. */
  void onResendSucceeded(Call call, TransactionError refusal, long nowNanos) {
    Bucket bucket = buckets.get(new Cause(refusal, call.isStep));
    if (bucket != null) {
      bucket.addTokens(RetryBudget.TOKENS_PER_SUCCESS, nowNanos);
    }
  }

  /** Removes the call least likely to succeed: the first with the most frequent error. No step. */
  @Nullable Call evict() {
    if (permitCount > 0 && (largestBucket == null || largestBucket.calls.isEmpty())) {
      buckets.values().forEach(this::updateLargestBucket);
    }
    return largestBucket == null || largestBucket.calls.isEmpty()
        ? null
        : largestBucket.removeFirst();
  }

  List<Call> removeIf(Predicate<Call> filter) {
    List<Call> removedCalls = new ArrayList<>();
    for (Bucket bucket : buckets.values()) {
      bucket.calls.removeIf(call -> filter.test(call) && removedCalls.add(call));
    }
    removedCalls.forEach(call -> addPermits(call, -1));
    return removedCalls;
  }

  /** Refills the buckets. Removes and returns calls whose timeout has passed. */
  List<Call> tick(long nowNanos) {
    for (Iterator<Bucket> iterator = buckets.values().iterator(); iterator.hasNext(); ) {
      Bucket bucket = iterator.next();
      bucket.addTokens(bucket.computeShare(TOKENS_PER_TICK), nowNanos);
      if (bucket.calls.isEmpty() && bucket.tokenCount >= bucket.computeShare(MAX_TOKENS)) {
        overloadBucketCount -= bucket.isOverload ? 1 : 0;
        iterator.remove();
      }
    }
    return ++tickCount % EXPIRY_TICKS == 0
        ? removeIf(call -> !call.canSendAt(nowNanos))
        : List.of();
  }

  private void updateLargestBucket(Bucket bucket) {
    Call first = bucket.calls.peek();
    if (first != null
        && !first.isStep
        && (largestBucket == null || bucket.calls.size() > largestBucket.calls.size())) {
      largestBucket = bucket;
    }
  }

  private void addPermits(Call call, int sign) {
    permitCount += call.isStep ? 0 : sign * call.permitCount;
  }
}
