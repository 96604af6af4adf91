package io.twofold.coordinator.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * The waiting calls of one class that yields to ordinary transactions, and the window of its calls
 * in flight. Tokens take turns. A weight is a number of operations. Its owner synchronizes it.
 */
final class DeferralQueue {
  /** A token may queue this many calls however many others wait. */
  private static final int MIN_CALLS_PER_OWNER = 64;

  /** A call counts for one or two of these, so one that waits for a lock stops no others (R240). */
  private static final int GENERATION_MS = 400;

  private static final double GROWTH_FACTOR = 1.3;
  private static final double SLOW_GROWTH_FACTOR = 1.05;
  private static final double MIN_DECREASE_FACTOR = 0.5;

  /** Ticks and timers vary a latency by this much whatever the load. */
  private static final int LATENCY_TOLERANCE_MS = 2;

  /** A call that has not been bound. */
  record Waiter(ClientCall call, int weight, long arrivalMs, long expiryMs) {}

  private final double latencyFactor;
  private final int minWindow;
  private final int maxCallCount;
  private final SequencedMap<Long, Queue<Waiter>> waitersByOwner = new LinkedHashMap<>();
  private int callCount;

  private double window;

  /** Whether a call has waited since the last update of the window. */
  private boolean isWindowUsed;

  private long generation;
  private long currentWeight;
  private long previousWeight;

  /** The class may raise the ordinary latency to {@code latencyFactor} times its base. */
  DeferralQueue(double latencyFactor, int minWindow, int maxCallCount) {
    this.latencyFactor = latencyFactor;
    this.minWindow = minWindow;
    this.window = minWindow;
    this.maxCallCount = maxCallCount;
  }

  int size() {
    return callCount;
  }

  /** Returns whether a further call may start. The last one may pass the window by any weight. */
  boolean hasRoom(long nowMs, double windowFactor, boolean isProbing) {
    long newGeneration = nowMs / GENERATION_MS;
    if (newGeneration > generation) {
      previousWeight = newGeneration == generation + 1 ? currentWeight : 0;
      currentWeight = 0;
      generation = newGeneration;
    }
    return currentWeight + previousWeight < windowFactor * (isProbing ? minWindow : window);
  }

  /** Counts a call that starts, and returns the argument for {@link #releaseWeight}. */
  long addWeight(int weight) {
    currentWeight += weight;
    return generation;
  }

  void releaseWeight(int weight, long startGeneration) {
    if (startGeneration == generation) {
      currentWeight -= weight;
    } else if (startGeneration == generation - 1) {
      previousWeight -= weight;
    }
  }

  boolean tryAdd(Waiter waiter) {
    isWindowUsed = true;
    Queue<Waiter> waiters =
        waitersByOwner.computeIfAbsent(waiter.call.getOwnerId(), _ -> new ArrayDeque<>());
    if (callCount >= maxCallCount && waiters.size() >= MIN_CALLS_PER_OWNER) {
      return false;
    }
    callCount++;
    return waiters.add(waiter);
  }

  /** The queue must not be empty. */
  Waiter removeNext() {
    Map.Entry<Long, Queue<Waiter>> first = waitersByOwner.pollFirstEntry();
    callCount--;
    Waiter waiter = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      waitersByOwner.putLast(first.getKey(), first.getValue());
    }
    return waiter;
  }

  List<Waiter> removeExpired(long nowMs) {
    List<Waiter> expired = new ArrayList<>();
    for (Iterator<Queue<Waiter>> owners = waitersByOwner.values().iterator(); owners.hasNext(); ) {
      Queue<Waiter> waiters = owners.next();
      waiters.removeIf(waiter -> nowMs >= waiter.expiryMs && expired.add(waiter));
      if (waiters.isEmpty()) {
        owners.remove();
      }
    }
    callCount -= expired.size();
    return expired;
  }

  /** Follows one interval of {@code ordinary}. */
  void updateWindow(OrdinaryLatency ordinary) {
    long weight = currentWeight + previousWeight;
    double excess =
        ordinary.getLatencyMs() / (latencyFactor * ordinary.getBaseMs() + LATENCY_TOLERANCE_MS);
    if (!isWindowUsed && callCount == 0) {
      // An unused window proves nothing, and the next backlog would take all of it at once.
      window = Math.min(window, 2.0 * weight);
    } else if (excess <= 1) {
      window *= excess < 0.75 ? GROWTH_FACTOR : SLOW_GROWTH_FACTOR;
    }
    if (excess > 1) {
      window *= Math.max(MIN_DECREASE_FACTOR, 0.9 / excess);
    }
    window = Math.max(window, minWindow);
    isWindowUsed = false;
  }
}
