package io.twofold.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * First sends and resends that wait for one stream to accept them.
 *
 * <p>They leave in order until the queue persists. Then the newest go first, by the time in their
 * ids (R71): in order, every new call would wait for the whole backlog.
 */
final class UnsentCalls {
  private static final long MAX_IN_ORDER_WAIT_NANOS = 100_000_000;

  /** At most one of the two collections has calls. */
  private final ArrayDeque<Call> callsInOrder = new ArrayDeque<>();

  private final TreeMap<Long, ArrayDeque<Call>> callsByOriginTimeMs = new TreeMap<>();
  private int permitCount;

  /** No call's timeout ends before this time. */
  private long earliestTimeoutNanos;

  boolean isEmpty() {
    return permitCount == 0;
  }

  int getPermitCount() {
    return permitCount;
  }

  void add(Call call) {
    if (isEmpty() || !call.canSendAt(earliestTimeoutNanos)) {
      earliestTimeoutNanos = call.timeoutEndNanos;
    }
    permitCount += call.permitCount;
    callsInOrder.addLast(call);
    if (!callsByOriginTimeMs.isEmpty()) {
      sortByOriginTime();
    }
  }

  Call removeNext(long nowNanos) {
    Call first = callsInOrder.peekFirst();
    if (first != null && nowNanos - first.submitNanos <= MAX_IN_ORDER_WAIT_NANOS) {
      permitCount -= first.permitCount;
      return callsInOrder.removeFirst();
    }
    sortByOriginTime();
    return removeFirstOf(callsByOriginTimeMs.lastEntry());
  }

  Call removeOldest() {
    sortByOriginTime();
    return removeFirstOf(callsByOriginTimeMs.firstEntry());
  }

  List<Call> removeExpired(long nowNanos) {
    if (isEmpty() || nowNanos - earliestTimeoutNanos < 0) {
      return List.of();
    }
    earliestTimeoutNanos = nowNanos + Long.MAX_VALUE / 2;
    return removeIf(
        call -> {
          boolean isExpired = !call.canSendAt(nowNanos);
          if (!isExpired && !call.canSendAt(earliestTimeoutNanos)) {
            earliestTimeoutNanos = call.timeoutEndNanos;
          }
          return isExpired;
        });
  }

  List<Call> removeIf(Predicate<Call> filter) {
    List<Call> removedCalls = new ArrayList<>();
    Predicate<Call> remover = call -> filter.test(call) && removedCalls.add(call);
    callsInOrder.removeIf(remover);
    callsByOriginTimeMs.values().removeIf(calls -> calls.removeIf(remover) && calls.isEmpty());
    removedCalls.forEach(call -> permitCount -= call.permitCount);
    return removedCalls;
  }

  private void sortByOriginTime() {
    for (Call call; (call = callsInOrder.pollFirst()) != null; ) {
      callsByOriginTimeMs
          .computeIfAbsent(call.computeOriginTimeMs(), unused -> new ArrayDeque<>(1))
          .addLast(call);
    }
  }

  private Call removeFirstOf(Map.Entry<Long, ArrayDeque<Call>> entry) {
    Call call = entry.getValue().removeFirst();
    if (entry.getValue().isEmpty()) {
      callsByOriginTimeMs.remove(entry.getKey());
    }
    permitCount -= call.permitCount;
    return call;
  }
}
