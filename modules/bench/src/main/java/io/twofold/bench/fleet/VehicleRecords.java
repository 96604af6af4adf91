package io.twofold.bench.fleet;

import static io.twofold.bench.fleet.Fleet.READINGS_PER_TRIP;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What the generator knows of each vehicle's check-ins. Nearly all check-ins commit, so only the
 * exceptions are stored, and the size does not grow with the length of a run. Thread-safe.
 *
 * <p>The current trip is that of the latest check-in, and the earlier trips are all the others. A
 * check-in within the current trip changes only one word. The rest is guarded by {@code this}, as
 * is each change of the current trip.
 */
final class VehicleRecords {
  private static final long ISSUED_UNIT = 1L << 32;
  private static final long PENDING_UNIT = 1L << 16;

  /** The issued count, the current trip's pending count and its cents, in 32, 16 and 16 bits. */
  private final AtomicLongArray words;

  private final int[] earlierPendingCounts;
  private final long[] earlierCents;
  private final @Nullable BitSet[] notApplied;

  /**
   * The part of a vehicle's billing row that its current trip does not account for.
   *
   * @param isSettled whether every check-in of the earlier trips has its outcome
   */
  record EarlierTrips(int currentTrip, boolean isSettled, long readingCount, long cents) {
    private static final EarlierTrips NONE = new EarlierTrips(0, true, 0, 0);
  }

  VehicleRecords(int vehicleCount) {
    words = new AtomicLongArray(vehicleCount);
    earlierPendingCounts = new int[vehicleCount];
    earlierCents = new long[vehicleCount];
    notApplied = new BitSet[vehicleCount];
  }

  /** Returns the sequence number of a new check-in. */
  int issue(int vehicle) {
    while (true) {
      long word = words.get(vehicle);
      int sequence = toIssuedCount(word);
      boolean startsTrip = sequence > 0 && sequence % READINGS_PER_TRIP == 0;
      boolean isIssued =
          startsTrip
              ? tryStartTrip(vehicle, word)
              : words.compareAndSet(vehicle, word, word + ISSUED_UNIT + PENDING_UNIT);
      if (isIssued) {
        return sequence;
      }
    }
  }

  /** Records a check-in's outcome. {@code chargeCents} counts only if it is applied. */
  void settle(int vehicle, int sequence, int chargeCents, boolean isApplied) {
    if (!isApplied || !trySettleInCurrentTrip(vehicle, sequence, chargeCents)) {
      settleUnderLock(vehicle, sequence, isApplied ? chargeCents : 0, isApplied);
    }
  }

  int getIssuedCount(int vehicle) {
    return toIssuedCount(words.get(vehicle));
  }

  int getCurrentTrip(int vehicle) {
    return toCurrentTrip(words.get(vehicle));
  }

  EarlierTrips getEarlierTrips(int vehicle) {
    return getCurrentTrip(vehicle) == 0 ? EarlierTrips.NONE : sumEarlierTrips(vehicle);
  }

  /** Returns the sequence numbers of the readings that must be stored, once all are settled. */
  synchronized BitSet getAppliedSequences(int vehicle) {
    BitSet applied = new BitSet();
    applied.set(0, getIssuedCount(vehicle));
    BitSet missing = notApplied[vehicle];
    if (missing != null) {
      applied.andNot(missing);
    }
    return applied;
  }

  private synchronized boolean tryStartTrip(int vehicle, long word) {
    long nextWord = (toIssuedCount(word) + 1) * ISSUED_UNIT + PENDING_UNIT;
    if (!words.compareAndSet(vehicle, word, nextWord)) {
      return false;
    }
    earlierPendingCounts[vehicle] += (int) (word % ISSUED_UNIT / PENDING_UNIT);
    earlierCents[vehicle] += word % PENDING_UNIT;
    return true;
  }

  private boolean trySettleInCurrentTrip(int vehicle, int sequence, int cents) {
    while (true) {
      long word = words.get(vehicle);
      if (toCurrentTrip(word) != sequence / READINGS_PER_TRIP) {
        return false;
      }
      if (words.compareAndSet(vehicle, word, word - PENDING_UNIT + cents)) {
        return true;
      }
    }
  }

  private synchronized void settleUnderLock(
      int vehicle, int sequence, int cents, boolean isApplied) {
    if (!trySettleInCurrentTrip(vehicle, sequence, cents)) {
      earlierPendingCounts[vehicle]--;
      earlierCents[vehicle] += cents;
    }
    if (!isApplied) {
      BitSet missing = notApplied[vehicle];
      missing = missing == null ? new BitSet() : missing;
      missing.set(sequence);
      notApplied[vehicle] = missing;
    }
  }

  private synchronized EarlierTrips sumEarlierTrips(int vehicle) {
    int trip = getCurrentTrip(vehicle);
    int issuedCount = trip * READINGS_PER_TRIP;
    BitSet missing = notApplied[vehicle];
    int missingCount = missing == null ? 0 : missing.get(0, issuedCount).cardinality();
    return new EarlierTrips(
        trip,
        earlierPendingCounts[vehicle] == 0,
        issuedCount - missingCount,
        earlierCents[vehicle]);
  }

  private static int toIssuedCount(long word) {
    return (int) (word / ISSUED_UNIT);
  }

  private static int toCurrentTrip(long word) {
    return Math.max(0, toIssuedCount(word) - 1) / READINGS_PER_TRIP;
  }
}
