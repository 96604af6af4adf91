package io.twofold.transaction.inspection;

import io.twofold.model.Inspection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The order and length of each list of an {@link Inspection}, on a shard and in the merge. */
public final class InspectionOrder {
  public static final int MAX_ENTRIES = 50;

  /** The listed holders of a lock, and likewise its listed waiters. */
  public static final int MAX_LOCK_REQUESTS = 10;

  /** A wait costs milliseconds, and a lock that is granted at once microseconds. */
  private static final int WAIT_WEIGHT = 100;

  private static final Comparator<Inspection.OpenTransaction> TRANSACTIONS =
      Comparator.comparingLong(transaction -> -transaction.ageMs());
  public static final Comparator<Inspection.InDoubtAttempt> IN_DOUBT =
      Comparator.comparingLong(attempt -> -attempt.ageMs());
  public static final Comparator<Inspection.LockedKey> LOCKS =
      Comparator.comparing(
              (Inspection.LockedKey lock) -> lock.waiterCount() == 0 && lock.refusalCount() == 0)
          .thenComparingLong(lock -> -lock.getLongestHoldMs());
  public static final Comparator<Inspection.HotKey> HOT_KEYS =
      Comparator.comparingLong(key -> -(key.lockCount() + WAIT_WEIGHT * key.waitCount()));
  public static final Comparator<Inspection.Deadlock> DEADLOCKS =
      Comparator.comparingLong(Inspection.Deadlock::ageMs);

  private InspectionOrder() {}

  public static <T> List<T> selectFirst(Stream<T> entries, Comparator<T> order) {
    return entries.sorted(order).limit(MAX_ENTRIES).toList();
  }

  /** Returns the oldest transactions and those of {@code namedAttempts}, oldest first. */
  public static List<Inspection.OpenTransaction> selectTransactions(
      Stream<Inspection.OpenTransaction> transactions, Set<String> namedAttempts) {
    List<Inspection.OpenTransaction> selected = new ArrayList<>();
    for (Inspection.OpenTransaction transaction : transactions.sorted(TRANSACTIONS).toList()) {
      if (selected.size() < MAX_ENTRIES || namedAttempts.contains(transaction.attempt())) {
        selected.add(transaction);
      }
    }
    return selected;
  }
}
