package io.twofold.bench.fleet;

import io.twofold.bench.load.BulkRunner;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.TransactionService;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads every row and trip through the public API after the load has ended, and adds each
 * difference from the ledger, or between the stores, to the ledger's violations.
 */
public final class Audit {
  private static final int VEHICLES_PER_RANGE = 400;
  private static final int TRIPS_PER_READ = 500;

  private final Fleet fleet;
  private final FleetSchema schema;
  private final Ledger ledger;
  private final TransactionService service;
  private final AtomicLongArray readingCountByDepot;

  /** The sums over the stored readings of one vehicle. */
  private static final class Totals {
    final BitSet sequences = new BitSet();
    long readingCount;
    long cents;
    long meters;
  }

  private record Trip(int vehicle, int number, Totals totals) {}

  public Audit(Fleet fleet, Ledger ledger, TransactionService service) {
    this.fleet = fleet;
    this.schema = fleet.getSchema();
    this.ledger = ledger;
    this.service = service;
    readingCountByDepot = new AtomicLongArray(fleet.getDepotCount());
  }

  /** Runs the audit, and returns the number of readings that it found. */
  public long run() {
    BulkRunner.forEachRange(fleet.getVehicleCount(), VEHICLES_PER_RANGE, this::auditVehicles);
    BulkRunner.forEachRange(fleet.getDepotCount(), VEHICLES_PER_RANGE, this::auditDepots);
    return IntStream.range(0, fleet.getDepotCount()).mapToLong(readingCountByDepot::get).sum();
  }

  private void auditVehicles(int start, int end) {
    List<Totals> totals = Stream.generate(Totals::new).limit(end - start).toList();
    List<Trip> trips = new ArrayList<>();
    List<Operation> rowReads = new ArrayList<>();
    for (int vehicle = start; vehicle < end; vehicle++) {
      int issuedCount = ledger.getVehicles().getIssuedCount(vehicle);
      for (int trip = 0; trip * Fleet.READINGS_PER_TRIP < issuedCount; trip++) {
        trips.add(new Trip(vehicle, trip, totals.get(vehicle - start)));
      }
      rowReads.add(new Operation.RowGet(schema.billing(), fleet.getBillingKey(vehicle), false));
      rowReads.add(new Operation.RowGet(schema.shifts(), fleet.getShiftKey(vehicle), false));
    }
    for (int i = 0; i < trips.size(); i += TRIPS_PER_READ) {
      sumTrips(trips.subList(i, Math.min(trips.size(), i + TRIPS_PER_READ)));
    }
    Iterator<Result> rows = BulkRunner.commit(service, null, rowReads).iterator();
    for (int vehicle = start; vehicle < end; vehicle++) {
      auditVehicle(vehicle, totals.get(vehicle - start), rows.next(), rows.next());
    }
  }

  private void sumTrips(List<Trip> trips) {
    List<Operation> reads = new ArrayList<>();
    for (Trip trip : trips) {
      String key = fleet.getTripKey(trip.vehicle, trip.number);
      reads.add(new Operation.DocumentGet(schema.trips(), key, Fleet.READINGS_PATH, false));
    }
    Iterator<Result> documents = BulkRunner.commit(service, null, reads).iterator();
    for (Trip trip : trips) {
      StoredReading.parseAll(documents.next()).forEach(reading -> sumReading(trip, reading));
    }
  }

  private void sumReading(Trip trip, StoredReading reading) {
    Totals totals = trip.totals;
    long bits = fleet.getReadingBits(trip.vehicle, reading.sequence());
    if (reading.vehicleId() != fleet.getVehicleId(trip.vehicle)
        || reading.sequence() / Fleet.READINGS_PER_TRIP != trip.number
        || reading.chargeCents() != Reading.getChargeCents(bits)) {
      addViolation(trip.vehicle, "trip " + trip.number + " holds the unsent " + reading);
    } else if (totals.sequences.get(reading.sequence())) {
      addViolation(trip.vehicle, "reading " + reading.sequence() + " is stored twice");
    }
    totals.sequences.set(reading.sequence());
    totals.readingCount++;
    totals.cents += reading.chargeCents();
    totals.meters += reading.meters();
  }

  private void auditVehicle(int vehicle, Totals totals, Result billing, Result shift) {
    BitSet differences = ledger.getVehicles().getAppliedSequences(vehicle);
    differences.xor(totals.sequences);
    for (int i = differences.nextSetBit(0); i >= 0; i = differences.nextSetBit(i + 1)) {
      if (isExpired(vehicle, i, totals.sequences)) {
        // A charge outlives its trip.
        Reading reading = new Reading("", i, fleet.getReadingBits(vehicle, i));
        totals.readingCount++;
        totals.cents += reading.getChargeCents();
        totals.meters += reading.getMeters();
        continue;
      }
      String problem = totals.sequences.get(i) ? "stored but did not commit" : "committed but lost";
      addViolation(vehicle, "reading " + i + " is " + problem);
    }
    compareCounter(
        vehicle,
        billing,
        FleetSchema.AMOUNT,
        totals.cents + ledger.computeFeeCents(totals.readingCount));
    compareCounter(vehicle, billing, FleetSchema.READING_COUNT, totals.readingCount);
    compareCounter(vehicle, shift, FleetSchema.DISTANCE, totals.meters);
    readingCountByDepot.addAndGet(fleet.getDepot(vehicle), totals.readingCount);
  }

  /** A trip expires as a whole, so it lacks only readings that precede all of its stored ones. */
  private boolean isExpired(int vehicle, int sequence, BitSet storedSequences) {
    return storedSequences.previousSetBit(sequence) < sequence - sequence % Fleet.READINGS_PER_TRIP
        && ledger.mayHaveExpired(vehicle, sequence);
  }

  private void compareCounter(int vehicle, Result row, String column, long expected) {
    long actual = FleetSchema.getCounter(row, column);
    if (actual != expected) {
      addViolation(vehicle, column + " is " + actual + " but the readings sum to " + expected);
    }
  }

  private void auditDepots(int start, int end) {
    List<Operation> reads = new ArrayList<>();
    for (int depot = start; depot < end; depot++) {
      reads.add(new Operation.RowGet(schema.depots(), fleet.getDepotKey(depot), false));
    }
    Iterator<Result> rows = BulkRunner.commit(service, null, reads).iterator();
    for (int depot = start; depot < end; depot++) {
      long actual = FleetSchema.getCounter(rows.next(), FleetSchema.STOCK);
      long expected = ledger.getSuppliedStock(depot) - readingCountByDepot.get(depot);
      if (actual != expected) {
        ledger.addViolation(
            "depot %d: stock is %d, expected %d"
                .formatted(fleet.getDepotId(depot), actual, expected));
      }
    }
  }

  private void addViolation(int vehicle, String problem) {
    ledger.addViolation("vehicle " + fleet.getVehicleId(vehicle) + ": " + problem);
  }
}
