package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.TripAger;

/** Check-ins on trips that are already under way, a few of them megabytes long. */
public class AgedWorkload implements Workload {
  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    new TripAger(run.getFleet(), run.getLedger(), run.getTarget().transactions())
        .ageTrips(run.getOptions().seed());
  }
}
