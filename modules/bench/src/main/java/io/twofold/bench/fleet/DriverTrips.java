package io.twofold.bench.fleet;

import io.twofold.bench.load.BulkRunner;
import io.twofold.client.Operations;
import io.twofold.model.ClusterService;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TransactionService;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A driver in each vehicle's first trip, to which the check-ins append, and its index. */
public record DriverTrips(Fleet fleet, Ledger ledger, TransactionService service)
    implements IndexedData {
  private static final String PATH = "/driver/id";
  private static final String INDEX = "by_driver";
  private static final int TRIPS_PER_DRIVER = 20;
  private static final int TRIPS_PER_TRANSACTION = 1_000;

  @Override
  public void load(ClusterService cluster) {
    BulkRunner.forEachRange(
        fleet.getVehicleCount(),
        TRIPS_PER_TRANSACTION,
        (start, end) ->
            BulkRunner.commit(
                service,
                fleet.createTransactionId("drivers-" + start),
                IntStream.range(start, end).mapToObj(this::createTrip).toList()));
  }

  @Override
  public SchemaChange createIndexAddition() {
    return new SchemaChange.AddCollectionIndex(fleet.getSchema().trips(), INDEX, List.of(PATH));
  }

  @Override
  public SchemaChange createIndexDrop() {
    return new SchemaChange.DropCollectionIndex(fleet.getSchema().trips(), INDEX);
  }

  /** Reads all trips of the vehicle's driver, whole. */
  @Override
  public CompletableFuture<Reply> lookUpVehicle(int vehicle, int timeoutMs) {
    Map<String, String> key = Map.of(PATH, Long.toString(getDriverId(vehicle)));
    Operation lookup = Operations.lookUpDocuments(fleet.getSchema().trips(), INDEX, key, 0, null);
    return service
        .submit(new Request.OneShot(null, List.of(lookup), timeoutMs))
        .thenApply(
            reply -> {
              if (reply.isCommitted()) {
                checkTrips((Result.Documents) reply.results().getFirst(), vehicle);
              }
              return reply;
            });
  }

  private void checkTrips(Result.Documents page, int vehicle) {
    List<String> expectedKeys =
        IntStream.iterate(
                vehicle % getDriverCount(),
                other -> other < fleet.getVehicleCount(),
                other -> other + getDriverCount())
            .mapToObj(other -> fleet.getTripKey(other, 0))
            .sorted()
            .toList();
    List<String> keys = page.documents().stream().map(Result.ScannedDocument::key).toList();
    if (page.cursor() != null || !keys.equals(expectedKeys)) {
      ledger.addViolation(
          "driver %d has the trips %s, expected %s"
              .formatted(getDriverId(vehicle), keys, expectedKeys));
    }
  }

  private Operation createTrip(int vehicle) {
    return Operations.putDocument(
        fleet.getSchema().trips(),
        fleet.getTripKey(vehicle, 0),
        "{\"driver\":{\"id\":" + getDriverId(vehicle) + "},\"route\":{\"readings\":[]}}");
  }

  private long getDriverId(int vehicle) {
    return fleet.getVehicleId(vehicle % getDriverCount());
  }

  private int getDriverCount() {
    return Math.ceilDiv(fleet.getVehicleCount(), TRIPS_PER_DRIVER);
  }
}
