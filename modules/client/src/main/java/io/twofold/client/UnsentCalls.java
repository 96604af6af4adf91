package io.twofold.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Calls that wait for one stream to accept them.
 *
 * <p>They leave in order, until the oldest has used half of its timeout. Then the newest go first:
 * in order, a long backlog would send only calls that are about to time out.
 */
final class UnsentCalls {
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private int permitCount;

  /** No call's timeout ends before this time. */
  private long earliestTimeoutNanos;

  boolean isEmpty() {
    return calls.isEmpty();
  }

  int getPermitCount() {
    return permitCount;
  }

  void add(Call call) {
    if (calls.isEmpty() || !call.canSendAt(earliestTimeoutNanos)) {
      earliestTimeoutNanos = call.timeoutEndNanos;
    }
    calls.addLast(call);
    permitCount += call.permitCount;
  }

  Call removeNext(long nowNanos) {
    return subtractPermits(
        calls.getFirst().hasUsedHalfOfTimeout(nowNanos) ? calls.removeLast() : calls.removeFirst());
  }

  Call removeOldest() {
    return subtractPermits(calls.removeFirst());
  }

  List<Call> removeExpired(long nowNanos) {
    if (calls.isEmpty() || nowNanos - earliestTimeoutNanos < 0) {
      return List.of();
    }
    // The scan adds each remaining call again, which lowers this bound to the earliest timeout.
    earliestTimeoutNanos = calls.getLast().timeoutEndNanos;
    return removeIf(call -> !call.canSendAt(nowNanos));
  }

  List<Call> removeIf(Predicate<Call> filter) {
    List<Call> removedCalls = new ArrayList<>();
    for (int count = calls.size(); count > 0; count--) {
      Call call = removeOldest();
      if (filter.test(call)) {
        removedCalls.add(call);
      } else {
        add(call);
      }
    }
    return removedCalls;
  }

  private Call subtractPermits(Call call) {
    permitCount -= call.permitCount;
    return call;
  }
}
