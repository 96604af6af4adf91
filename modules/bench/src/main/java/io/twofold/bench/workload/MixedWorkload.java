package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Traffic;
import java.util.List;

/** A real day: aged trips, uneven depots, more reads, interactive corrections and duplicates. */
public final class MixedWorkload extends AgedWorkload {
  private static final double DUPLICATE_RATE = 0.05;
  private static final double MIXED_READ_RATE = 0.10;
  private static final double CORRECTION_RATE = 0.02;

  @Override
  public Fleet.DepotLayout getDepotLayout() {
    return Fleet.DepotLayout.UNEVEN;
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    FleetTransactions transactions = run.getTransactions();
    return List.of(
        new Traffic(1 - DUPLICATE_RATE, transactions::sendCheckIn),
        new Traffic(DUPLICATE_RATE, transactions::sendDuplicatedCheckIn),
        new Traffic(MIXED_READ_RATE, transactions::sendComparingRead),
        new Traffic(CORRECTION_RATE, transactions::sendCorrection));
  }
}
