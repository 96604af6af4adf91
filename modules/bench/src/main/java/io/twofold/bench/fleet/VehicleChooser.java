package io.twofold.bench.fleet;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws one thread's random vehicles ahead, so that the cache misses on their records overlap. */
final class VehicleChooser {
  private final Fleet fleet;
  private final Ledger ledger;
  private final int[] vehicles = new int[32];
  private int remainingCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private int preloadedSum;

  VehicleChooser(Fleet fleet, Ledger ledger) {
    this.fleet = fleet;
    this.ledger = ledger;
  }

  int chooseVehicle(RandomGenerator random) {
    if (remainingCount == 0) {
      Arrays.setAll(vehicles, _ -> fleet.chooseVehicle(random));
      for (int vehicle : vehicles) {
        preloadedSum += ledger.getVehicles().getIssuedCount(vehicle);
      }
      remainingCount = vehicles.length;
    }
    return vehicles[--remainingCount];
  }
}
