package io.twofold.bench.fleet;

import io.twofold.model.Value;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The keys of one generator's vehicles, drivers and depots, all derived from a seed. Vehicles and
 * depots are addressed by an index from 0. The busy vehicles have the lowest indexes, which keeps
 * their records in the processor's cache, and a permutation gives them random ids. All ids start at
 * {@code firstId}, so that the generators of one run share tables but no key.
 */
public final class Fleet {
  public static final int VEHICLES_PER_DEPOT = 5_000;
  public static final int READINGS_PER_TRIP = 100;
  public static final String READINGS_PATH = "/route/readings";

  private static final double BUSY_FRACTION = 0.03;

  private final Options options;
  private final FleetSchema schema;
  private final Permutation vehicleNumbers;
  private final Permutation driverNumbers;
  private final int busyCount;
  private final int regularDepotCount;

  /** How vehicles are assigned to depots. */
  public enum DepotLayout {
    EVEN,
    /** The largest depot has four times the vehicles of the smallest. */
    UNEVEN,
    /** The busy vehicles share the first {@link #HOT_DEPOT_COUNT} depots. */
    HOT,
    /** All vehicles share one depot. */
    SINGLE;

    public static final int HOT_DEPOT_COUNT = 12;
  }

  /**
   * Describes a fleet.
   *
   * @param runName distinguishes the run's tables and transaction ids from those of other runs
   * @param hasTimedIds whether transaction ids end in the event's time, which lets them expire
   */
  public record Options(
      String runName,
      long seed,
      long firstId,
      int vehicleCount,
      DepotLayout layout,
      boolean hasTimedIds) {}

  public Fleet(Options options) {
    this.options = options;
    schema = new FleetSchema(options.runName);
    SplittableRandom random = new SplittableRandom(options.seed);
    vehicleNumbers = new Permutation(options.vehicleCount, random);
    driverNumbers = new Permutation(options.vehicleCount, random);
    busyCount = (int) Math.ceil(options.vehicleCount * BUSY_FRACTION);
    regularDepotCount =
        options.layout == DepotLayout.SINGLE
            ? 1
            : Math.ceilDiv(options.vehicleCount, VEHICLES_PER_DEPOT);
  }

  /** Chooses a vehicle, half of the time among the busy 3%. */
  public int chooseVehicle(RandomGenerator random) {
    int vehicleCount = getVehicleCount();
    boolean isBusy = random.nextBoolean() || busyCount == vehicleCount;
    return isBusy ? random.nextInt(busyCount) : random.nextInt(busyCount, vehicleCount);
  }

  public FleetSchema getSchema() {
    return schema;
  }

  public int getVehicleCount() {
    return options.vehicleCount;
  }

  public int getDepotCount() {
    return regularDepotCount
        + (options.layout == DepotLayout.HOT ? DepotLayout.HOT_DEPOT_COUNT : 0);
  }

  public int getDepot(int vehicle) {
    int number = vehicleNumbers.apply(vehicle);
    return switch (options.layout) {
      case EVEN -> number / VEHICLES_PER_DEPOT;
      case SINGLE -> 0;
      case UNEVEN ->
          (int) (regularDepotCount * (Math.pow(4, (double) number / getVehicleCount()) - 1) / 3);
      case HOT ->
          vehicle < busyCount
              ? vehicle % DepotLayout.HOT_DEPOT_COUNT
              : DepotLayout.HOT_DEPOT_COUNT + number / VEHICLES_PER_DEPOT;
    };
  }

  public boolean isHotDepot(int depot) {
    return options.layout == DepotLayout.HOT && depot < DepotLayout.HOT_DEPOT_COUNT;
  }

  long getVehicleId(int vehicle) {
    return options.firstId + vehicleNumbers.apply(vehicle);
  }

  long getDepotId(int depot) {
    return options.firstId + depot;
  }

  public Map<String, Value> getBillingKey(int vehicle) {
    return Map.of("vehicle_id", Value.of(getVehicleId(vehicle)));
  }

  public Map<String, Value> getShiftKey(int vehicle) {
    return Map.of("driver_id", Value.of(options.firstId + driverNumbers.apply(vehicle)));
  }

  public Map<String, Value> getDepotKey(int depot) {
    return Map.of("depot_id", Value.of(getDepotId(depot)));
  }

  public String getTripKey(int vehicle, int trip) {
    return getVehicleId(vehicle) + "/" + trip;
  }

  /** Returns a transaction id for an event, given a name that is unique in this fleet. */
  public String createTransactionId(String eventName) {
    String id = options.runName + "-" + options.firstId + "-" + eventName;
    return options.hasTimedIds ? id + "@" + System.currentTimeMillis() : id;
  }

  /** Returns a vehicle's reading. Everything but the time in its id follows from the arguments. */
  public Reading createReading(int vehicle, int sequence) {
    long vehicleId = getVehicleId(vehicle);
    String id =
        options.hasTimedIds
            ? options.runName + "-" + vehicleId + "/" + sequence + "@" + System.currentTimeMillis()
            : options.runName + "-" + vehicleId + "/" + sequence;
    return new Reading(id, sequence, getReadingBits(vehicle, sequence));
  }

  /** Returns 63 bits of the first output of SplitMix64, without allocating a generator. */
  long getReadingBits(int vehicle, int sequence) {
    long bits = (options.seed ^ ((long) vehicle << 32 | sequence)) + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return (bits ^ (bits >>> 31)) >>> 1;
  }
}
