package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Traffic;
import java.util.List;
import java.util.Map;

/** A kind of load. The defaults are the check-in workload, from which the others differ. */
public interface Workload {
  /** The comparing reads that accompany the check-ins, relative to their rate. */
  double READ_RATE = 0.05;

  default Fleet.DepotLayout getDepotLayout() {
    return Fleet.DepotLayout.EVEN;
  }

  /** Returns whether the fleet's tables are loaded and audited. */
  default boolean hasFleet() {
    return true;
  }

  /** Loads the data that the workload needs besides the fleet. */
  default void load(BenchmarkRun run, FleetLoader loader) {}

  default List<Traffic> createTraffic(BenchmarkRun run) {
    FleetTransactions transactions = run.getTransactions();
    return List.of(
        new Traffic(1, transactions::sendCheckIn),
        new Traffic(READ_RATE, transactions::sendComparingRead));
  }

  /** Runs the load and returns the figures of the report. */
  default Map<String, Object> measure(BenchmarkRun run, double rate) {
    return run.runPhase(run.createPhase(rate, createTraffic(run))).summarize();
  }

  /** Returns whether {@link #createTraffic} is the whole load, as a search for its rate needs. */
  default boolean isSteady() {
    return true;
  }

  /** Audits the data that {@link #load} added, and adds violations to the ledger. */
  default void audit(BenchmarkRun run) {}
}
