package io.twofold.bench.fleet;

import io.twofold.bench.load.BulkRunner;
import io.twofold.model.Operation;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Gives each vehicle a trip in progress, with billing and shift rows that match it. */
public record TripAger(Fleet fleet, Ledger ledger, TransactionService service) {
  private static final int VEHICLES_PER_TRANSACTION = 100;
  private static final int VEHICLES_PER_LARGE_TRIP = 100_000;
  private static final int MAX_TRACK_POINTS = 200_000;

  /** Writes trips of 0 to 99 readings, and adds a GPS track of 1 to 4 MB to a few of them. */
  public void ageTrips(long seed) {
    BulkRunner.forEachRange(
        fleet.getVehicleCount(),
        VEHICLES_PER_TRANSACTION,
        (start, end) -> {
          RandomGenerator random = new SplittableRandom(seed + start);
          List<Operation> writes = new ArrayList<>();
          for (int vehicle = start; vehicle < end; vehicle++) {
            writes.addAll(createTrip(vehicle, random.nextInt(Fleet.READINGS_PER_TRIP)));
          }
          BulkRunner.commit(service, fleet.createTransactionId("age-" + start), writes);
        });
    RandomGenerator random = new SplittableRandom(seed);
    for (int i = 0; i <= fleet.getVehicleCount() / VEHICLES_PER_LARGE_TRIP; i++) {
      Operation addTrack =
          new Operation.DocumentSet(
              fleet.getSchema().trips(),
              fleet.getTripKey(fleet.chooseVehicle(random), 0),
              "/route/track",
              createTrack(random),
              true);
      BulkRunner.commit(service, fleet.createTransactionId("track-" + i), List.of(addTrack));
    }
  }

  private List<Operation> createTrip(int vehicle, int readingCount) {
    VehicleRecords records = ledger.getVehicles();
    List<String> readings = new ArrayList<>();
    long cents = 0;
    long meters = 0;
    for (int i = 0; i < readingCount; i++) {
      Reading reading = fleet.createReading(vehicle, records.issue(vehicle));
      records.settle(vehicle, reading.sequence(), reading.getChargeCents(), true);
      readings.add(reading.toJson());
      cents += reading.getChargeCents();
      meters += reading.getMeters();
    }
    // The stock that these readings took was supplied before the depot's row was loaded.
    ledger.addSuppliedStock(fleet.getDepot(vehicle), readingCount);
    FleetSchema schema = fleet.getSchema();
    return List.of(
        new Operation.RowPut(
            schema.billing(),
            fleet.getBillingKey(vehicle),
            Map.of(
                FleetSchema.AMOUNT,
                Value.of(cents),
                FleetSchema.READING_COUNT,
                Value.of(readingCount))),
        new Operation.RowPut(
            schema.shifts(),
            fleet.getShiftKey(vehicle),
            Map.of(FleetSchema.DISTANCE, Value.of(meters))),
        new Operation.DocumentPut(
            schema.trips(),
            fleet.getTripKey(vehicle, 0),
            "{\"route\":{\"readings\":[" + String.join(",", readings) + "]}}"));
  }

  private static String createTrack(RandomGenerator random) {
    return random
        .ints(random.nextInt(MAX_TRACK_POINTS / 4, MAX_TRACK_POINTS), 10_000, 100_000)
        .mapToObj(digits -> "[52." + digits + ",13." + (109_999 - digits) + "]")
        .collect(Collectors.joining(",", "[", "]"));
  }
}
