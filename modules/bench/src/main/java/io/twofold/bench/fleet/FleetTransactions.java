package io.twofold.bench.fleet;

import static io.twofold.bench.fleet.FleetSchema.AMOUNT;
import static io.twofold.bench.fleet.FleetSchema.DISTANCE;
import static io.twofold.bench.fleet.FleetSchema.READING_COUNT;
import static io.twofold.bench.fleet.FleetSchema.STOCK;

import io.twofold.bench.load.Arrival;
import io.twofold.bench.load.InteractiveCall;
import io.twofold.bench.load.Measurement;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionIds;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Sends a fleet's transactions and records their replies in the ledger. */
public final class FleetTransactions {
  private static final Value ONE = Value.of(1);
  private static final Map<String, Value> TAKE_ONE = Map.of(STOCK, Value.of(-1));

  /** Every possible change of a billing row, by cents. */
  private static final List<Map<String, Value>> CHARGES =
      IntStream.rangeClosed(0, Reading.MAX_CHARGE_CENTS)
          .mapToObj(cents -> Map.of(AMOUNT, Value.of(cents), READING_COUNT, ONE))
          .toList();

  private final Fleet fleet;
  private final FleetSchema schema;
  private final Ledger ledger;
  private final VehicleRecords vehicles;
  private final List<Operation> stockTakes;
  private final TransactionService service;
  private final ThreadLocal<VehicleChooser> choosers;
  private final AtomicLong eventCount = new AtomicLong();

  public FleetTransactions(Fleet fleet, Ledger ledger, TransactionService service) {
    this.fleet = fleet;
    this.schema = fleet.getSchema();
    this.ledger = ledger;
    this.service = service;
    vehicles = ledger.getVehicles();
    stockTakes =
        IntStream.range(0, fleet.getDepotCount())
            .<Operation>mapToObj(
                depot -> new Operation.RowAdd(schema.depots(), fleet.getDepotKey(depot), TAKE_ONE))
            .toList();
    choosers = ThreadLocal.withInitial(() -> new VehicleChooser(fleet, ledger));
  }

  /** Sends a check-in of a random vehicle. */
  public void sendCheckIn(Arrival arrival, RandomGenerator random) {
    int vehicle = choosers.get().chooseVehicle(random);
    Reading reading = issueReading(vehicle);
    service
        .submit(createCheckIn(vehicle, reading, arrival.getRemainingMs()))
        .thenAccept(new TimedCheckIn(arrival, vehicle, reading));
  }

  /** Runs a check-in of a random vehicle through a blocking function. */
  public Reply callCheckIn(Function<Request, Reply> call, RandomGenerator random) {
    int vehicle = fleet.chooseVehicle(random);
    Reading reading = issueReading(vehicle);
    Reply reply = call.apply(createCheckIn(vehicle, reading, Arrival.TIMEOUT_MS));
    recordCheckIn(vehicle, reading, reply);
    return reply;
  }

  /** Sends an untimed check-in of one vehicle. */
  public CompletableFuture<Void> submitCheckIn(int vehicle) {
    Reading reading = issueReading(vehicle);
    return service
        .submit(createCheckIn(vehicle, reading, Arrival.TIMEOUT_MS))
        .thenAccept(reply -> recordCheckIn(vehicle, reading, reply));
  }

  /** Sends a check-in twice, as an at-least-once queue may. At most one copy may apply. */
  public void sendDuplicatedCheckIn(Arrival arrival, RandomGenerator random) {
    int vehicle = fleet.chooseVehicle(random);
    Reading reading = issueReading(vehicle);
    Request request = createCheckIn(vehicle, reading, arrival.getRemainingMs());
    service
        .submit(request)
        .thenCombine(service.submit(request), this::mergeDuplicateReplies)
        .thenAccept(new TimedCheckIn(arrival, vehicle, reading));
  }

  /** Sends a check-in of the first vehicle, all of which conflict on its trip document. */
  public void sendFloodCheckIn(Arrival arrival) {
    Reading reading = issueReading(0);
    service
        .submit(createCheckIn(0, reading, arrival.getRemainingMs()))
        .thenAccept(
            reply -> {
              recordCheckIn(0, reading, reply);
              arrival.complete("flood", reply);
            });
  }

  /** Sends a check-in of a random vehicle under {@link BusinessRules}. */
  public void sendConditionalCheckIn(Arrival arrival, RandomGenerator random, boolean isSalted) {
    int vehicle = choosers.get().chooseVehicle(random);
    Reading reading = issueReading(vehicle);
    String id = isSalted ? saltId(vehicle, reading) : reading.id();
    service
        .submit(createConditionalCheckIn(id, vehicle, reading, arrival.getRemainingMs()))
        .thenAccept(new TimedCheckIn(arrival, id, vehicle, reading));
  }

  /** Sends an untimed check-in of one vehicle under {@link BusinessRules}. */
  public CompletableFuture<Reply> submitConditionalCheckIn(int vehicle) {
    Reading reading = issueReading(vehicle);
    String id = saltId(vehicle, reading);
    return service
        .submit(createConditionalCheckIn(id, vehicle, reading, Arrival.TIMEOUT_MS))
        .thenApply(
            reply -> {
              recordCheckIn(vehicle, new Reading(id, reading.sequence(), reading.bits()), reply);
              return reply;
            });
  }

  /** Sends a check-in that reads its depot for update and writes the new stock. */
  public void sendExclusiveCheckIn(Arrival arrival, RandomGenerator random) {
    int vehicle = fleet.chooseVehicle(random);
    Reading reading = issueReading(vehicle);
    Map<String, Value> depotKey = fleet.getDepotKey(fleet.getDepot(vehicle));
    Function<List<Result>, List<Operation>> computeWrites =
        results -> {
          Value stock = Value.of(FleetSchema.getCounter(results.getFirst(), STOCK) - 1);
          return listCheckInWrites(
              vehicle,
              reading,
              new Operation.RowUpdate(schema.depots(), depotKey, Map.of(STOCK, stock)));
        };
    List<Operation> reads = List.of(new Operation.RowGet(schema.depots(), depotKey, true));
    new InteractiveCall(service, arrival, reading.id(), reads, computeWrites)
        .run()
        .thenAccept(new TimedCheckIn(arrival, vehicle, reading));
  }

  /** Reads a billing row and the current trip for update, then annotates the trip. */
  public void sendCorrection(Arrival arrival, RandomGenerator random) {
    sendCorrection(arrival, fleet.chooseVehicle(random));
  }

  public void sendCorrection(Arrival arrival, int vehicle) {
    VehicleRecords.EarlierTrips earlier = vehicles.getEarlierTrips(vehicle);
    Function<List<Result>, List<Operation>> computeWrites =
        results -> {
          compareBillingWithTrip(vehicle, earlier, results);
          long amount = FleetSchema.getCounter(results.getFirst(), AMOUNT);
          String tripKey = fleet.getTripKey(vehicle, earlier.currentTrip());
          return List.of(
              new Operation.RowUpdate(
                  schema.billing(), fleet.getBillingKey(vehicle), Map.of(AMOUNT, Value.of(amount))),
              new Operation.DocumentSet(
                  schema.trips(), tripKey, "/reviewed_cents", Long.toString(amount), true));
        };
    String id = fleet.createTransactionId("correction-" + eventCount.incrementAndGet());
    List<Operation> reads = listComparedReads(vehicle, earlier, true);
    new InteractiveCall(service, arrival, id, reads, computeWrites)
        .run()
        .thenAccept(
            reply -> {
              ledger.recordReply(id, reply, _ -> {});
              arrival.complete("correction", reply);
            });
  }

  /** Reads a vehicle's billing row and current trip together, and compares them. */
  public void sendComparingRead(Arrival arrival, RandomGenerator random) {
    sendComparingRead(arrival, fleet.chooseVehicle(random));
  }

  public void sendComparingRead(Arrival arrival, int vehicle) {
    VehicleRecords.EarlierTrips earlier = vehicles.getEarlierTrips(vehicle);
    List<Operation> reads = listComparedReads(vehicle, earlier, false);
    service
        .submit(new Request.OneShot(null, reads, arrival.getRemainingMs()))
        .thenAccept(
            reply -> {
              if (reply.isCommitted()) {
                compareBillingWithTrip(vehicle, earlier, reply.results());
              }
              arrival.complete("read", reply);
            });
  }

  public void sendDepotRead(Arrival arrival, int depot) {
    Operation read = new Operation.RowGet(schema.depots(), fleet.getDepotKey(depot), false);
    service
        .submit(new Request.OneShot(null, List.of(read), arrival.getRemainingMs()))
        .thenAccept(
            reply -> {
              if (reply.isCommitted()
                  && FleetSchema.getCounter(reply.results().getFirst(), STOCK) < 0) {
                ledger.addViolation(
                    "depot " + fleet.getDepotId(depot) + " read " + reply.results());
              }
              arrival.complete("depot_read", reply);
            });
  }

  public void sendRestock(Arrival arrival, int depot, long quantity) {
    String id = fleet.createTransactionId("restock-" + eventCount.incrementAndGet());
    Operation add =
        new Operation.RowAdd(
            schema.depots(), fleet.getDepotKey(depot), Map.of(STOCK, Value.of(quantity)));
    service
        .submit(new Request.OneShot(id, List.of(add), arrival.getRemainingMs()))
        .thenAccept(
            reply -> {
              ledger.recordReply(
                  id, reply, isApplied -> ledger.addSuppliedStock(depot, isApplied ? quantity : 0));
              arrival.complete("restock", reply);
            });
  }

  private Reading issueReading(int vehicle) {
    return fleet.createReading(vehicle, vehicles.issue(vehicle));
  }

  private Request createCheckIn(int vehicle, Reading reading, int timeoutMs) {
    Operation take = stockTakes.get(fleet.getDepot(vehicle));
    return new Request.OneShot(reading.id(), listCheckInWrites(vehicle, reading, take), timeoutMs);
  }

  private String saltId(int vehicle, Reading reading) {
    return TransactionIds.saltId(
        reading.id(), "depot-" + fleet.getDepotId(fleet.getDepot(vehicle)));
  }

  private Request createConditionalCheckIn(String id, int vehicle, Reading reading, int timeoutMs) {
    Operation charge = BusinessRules.createCharge(fleet, vehicle, reading);
    Operation take = BusinessRules.createStockTake(fleet, fleet.getDepot(vehicle));
    return new Request.OneShot(id, listCheckInWrites(vehicle, reading, charge, take), timeoutMs);
  }

  private List<Operation> listCheckInWrites(int vehicle, Reading reading, Operation depotWrite) {
    Operation charge =
        new Operation.RowAdd(
            schema.billing(), fleet.getBillingKey(vehicle), CHARGES.get(reading.getChargeCents()));
    return listCheckInWrites(vehicle, reading, charge, depotWrite);
  }

  private List<Operation> listCheckInWrites(
      int vehicle, Reading reading, Operation billingWrite, Operation depotWrite) {
    return List.of(
        billingWrite,
        new Operation.RowAdd(
            schema.shifts(),
            fleet.getShiftKey(vehicle),
            Map.of(DISTANCE, Value.of(reading.getMeters()))),
        depotWrite,
        new Operation.DocumentAppend(
            schema.trips(),
            fleet.getTripKey(vehicle, reading.getTrip()),
            Fleet.READINGS_PATH,
            reading.toJson(),
            true));
  }

  private void recordCheckIn(int vehicle, Reading reading, Reply reply) {
    ledger.recordReply(
        reading.id(),
        reply,
        isApplied ->
            vehicles.settle(vehicle, reading.sequence(), reading.getChargeCents(), isApplied));
  }

  /**
   * Awaits a check-in's reply. It copies what it needs, which saves a cache miss for each object.
   */
  private final class TimedCheckIn implements Consumer<Reply>, Ledger.InDoubtResolution {
    private final Measurement measurement;
    private final long scheduledNanos;
    private final int vehicle;
    private final String id;
    private final int sequence;
    private final int chargeCents;

    TimedCheckIn(Arrival arrival, int vehicle, Reading reading) {
      this(arrival, reading.id(), vehicle, reading);
    }

    TimedCheckIn(Arrival arrival, String id, int vehicle, Reading reading) {
      measurement = arrival.measurement();
      scheduledNanos = arrival.scheduledNanos();
      this.vehicle = vehicle;
      this.id = id;
      sequence = reading.sequence();
      chargeCents = reading.getChargeCents();
    }

    @Override
    public void accept(Reply reply) {
      ledger.recordReply(id, reply, this);
      measurement.recordCheckIn(scheduledNanos, fleet.getDepot(vehicle), reply);
    }

    @Override
    public void settle(boolean isApplied) {
      vehicles.settle(vehicle, sequence, chargeCents, isApplied);
    }
  }

  /** Returns the reply that says more about the outcome of a transaction that was sent twice. */
  private Reply mergeDuplicateReplies(Reply first, Reply second) {
    if (isFinal(first) && isFinal(second) && first.status() != second.status()) {
      ledger.addViolation("duplicates were answered " + first + " and " + second);
    }
    return isFinal(first) || second.status() == Status.RETRY ? first : second;
  }

  private static boolean isFinal(Reply reply) {
    return reply.status() != Status.RETRY && reply.status() != Status.UNKNOWN;
  }

  private List<Operation> listComparedReads(
      int vehicle, VehicleRecords.EarlierTrips earlier, boolean forUpdate) {
    String tripKey = fleet.getTripKey(vehicle, earlier.currentTrip());
    return List.of(
        new Operation.RowGet(schema.billing(), fleet.getBillingKey(vehicle), forUpdate),
        new Operation.DocumentGet(schema.trips(), tripKey, Fleet.READINGS_PATH, forUpdate));
  }

  /**
   * Checks that billing equals the earlier trips plus the current one. If a check-in of another
   * trip overlapped the read, billing may include it, so that sum is only a lower bound.
   */
  private void compareBillingWithTrip(
      int vehicle, VehicleRecords.EarlierTrips earlier, List<Result> results) {
    List<StoredReading> readings = StoredReading.parseAll(results.get(1));
    long expectedCents = earlier.cents();
    for (StoredReading reading : readings) {
      expectedCents += reading.chargeCents();
    }
    long count = FleetSchema.getCounter(results.getFirst(), READING_COUNT);
    long cents = FleetSchema.getCounter(results.getFirst(), AMOUNT) - ledger.computeFeeCents(count);
    boolean isExact =
        earlier.isSettled() && vehicles.getCurrentTrip(vehicle) == earlier.currentTrip();
    long missingCount = count - earlier.readingCount() - readings.size();
    boolean isConsistent =
        isExact
            ? areExpiredReadings(
                vehicle, earlier.currentTrip(), missingCount, cents - expectedCents)
            : cents >= expectedCents;
    if (!isConsistent) {
      ledger.addViolation(
          "a read of vehicle %d shows %d cents for %d readings beside %d cents in trips (%d readings after %s)"
              .formatted(
                  fleet.getVehicleId(vehicle),
                  cents,
                  count,
                  expectedCents,
                  readings.size(),
                  earlier));
    }
  }

  /**
   * Returns whether a trip's first {@code count} readings cost {@code cents} and may have expired.
   */
  private boolean areExpiredReadings(int vehicle, int trip, long count, long cents) {
    if (count <= 0) {
      return count == 0 && cents == 0;
    }
    BitSet applied = vehicles.getAppliedSequences(vehicle);
    int[] sequences =
        IntStream.range(trip * Fleet.READINGS_PER_TRIP, (trip + 1) * Fleet.READINGS_PER_TRIP)
            .filter(applied::get)
            .limit(count)
            .toArray();
    return sequences.length == count
        && ledger.mayHaveExpired(vehicle, sequences[sequences.length - 1])
        && IntStream.of(sequences)
                .map(sequence -> Reading.getChargeCents(fleet.getReadingBits(vehicle, sequence)))
                .sum()
            == cents;
  }
}
