package io.twofold.bench.fleet;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What the generator knows of one vehicle's check-ins. Nearly all check-ins commit, so only the
 * exceptions are stored, and the size does not grow with the length of a run. Thread-safe.
 */
final class VehicleRecord {
  private int issuedCount;
  private @Nullable BitSet notApplied;

  // The current trip is that of the latest check-in; the earlier trips are all the others.
  private int currentPendingCount;
  private int earlierPendingCount;
  private int currentCents;
  private long earlierCents;

  /**
   * The part of a vehicle's billing row that its current trip does not account for.
   *
   * @param isSettled whether every check-in of the earlier trips has its outcome
   */
  record EarlierTrips(int currentTrip, boolean isSettled, long readingCount, long cents) {}

  /** Loads the record into the cache. The result has no meaning. */
  int preload() {
    return issuedCount;
  }

  /** Returns the sequence number of a new check-in. */
  synchronized int issue() {
    if (issuedCount % Fleet.READINGS_PER_TRIP == 0) {
      earlierPendingCount += currentPendingCount;
      earlierCents += currentCents;
      currentPendingCount = 0;
      currentCents = 0;
    }
    currentPendingCount++;
    return issuedCount++;
  }

  synchronized void settle(Reading reading, boolean isApplied) {
    int cents = isApplied ? reading.getChargeCents() : 0;
    if (reading.getTrip() == getCurrentTrip()) {
      currentPendingCount--;
      currentCents += cents;
    } else {
      earlierPendingCount--;
      earlierCents += cents;
    }
    if (!isApplied) {
      notApplied = notApplied == null ? new BitSet() : notApplied;
      notApplied.set(reading.sequence());
    }
  }

  synchronized int getCurrentTrip() {
    return Math.max(0, issuedCount - 1) / Fleet.READINGS_PER_TRIP;
  }

  synchronized EarlierTrips getEarlierTrips() {
    int trip = getCurrentTrip();
    int issued = trip * Fleet.READINGS_PER_TRIP;
    int missing = notApplied == null ? 0 : notApplied.get(0, issued).cardinality();
    return new EarlierTrips(trip, earlierPendingCount == 0, issued - missing, earlierCents);
  }

  synchronized int getIssuedCount() {
    return issuedCount;
  }

  /** Returns the sequence numbers of the readings that must be stored, once all are settled. */
  synchronized BitSet getAppliedSequences() {
    BitSet applied = new BitSet(issuedCount);
    applied.set(0, issuedCount);
    if (notApplied != null) {
      applied.andNot(notApplied);
    }
    return applied;
  }
}
