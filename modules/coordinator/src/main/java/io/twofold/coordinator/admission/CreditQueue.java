package io.twofold.coordinator.admission;

import io.twofold.coordinator.admission.CreditGate.Waiter;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The attempts that wait for the credit of one participant (R71). */
final class CreditQueue {
  /** Oldest first, a queue that persists would start only attempts that are about to expire. */
  private static final int NEWEST_FIRST_AGE_MS = 500;

  private static final Comparator<Waiter> OLDEST_FIRST =
      (left, right) ->
          left.getOriginTimeMs() != right.getOriginTimeMs()
              ? Long.compare(left.getOriginTimeMs(), right.getOriginTimeMs())
              : Long.compare(left.sequence(), right.sequence());

  /** Kept apart, because a congested participant still serves readers. */
  private final NavigableSet<Waiter> readers = new TreeSet<>(OLDEST_FIRST);

  private final NavigableSet<Waiter> writers = new TreeSet<>(OLDEST_FIRST);

  int size() {
    return readers.size() + writers.size();
  }

  void add(Waiter waiter, boolean writes) {
    (writes ? writers : readers).add(waiter);
  }

  boolean remove(Waiter waiter) {
    return writers.remove(waiter) || readers.remove(waiter);
  }

  /** Returns the waiter that gets the next credit, or null. */
  @Nullable Waiter findNext(boolean includesWriters, long wallClockMs) {
    boolean hasWriter = includesWriters && !writers.isEmpty();
    if (!hasWriter && readers.isEmpty()) {
      return null;
    }
    NavigableSet<Waiter> left = hasWriter ? writers : readers;
    NavigableSet<Waiter> right = readers.isEmpty() ? writers : readers;
    Waiter oldest = isOlder(left.first(), right.first()) ? left.first() : right.first();
    if (wallClockMs - oldest.getOriginTimeMs() <= NEWEST_FIRST_AGE_MS) {
      return oldest;
    }
    return isOlder(left.last(), right.last()) ? right.last() : left.last();
  }

  private static boolean isOlder(Waiter waiter, Waiter other) {
    return OLDEST_FIRST.compare(waiter, other) < 0;
  }
}
