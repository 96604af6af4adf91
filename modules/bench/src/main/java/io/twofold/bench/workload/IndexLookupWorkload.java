package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.Plates;
import io.twofold.bench.load.Traffic;
import java.util.ArrayList;
import java.util.List;

/** Check-ins beside half as many lookups of a billing row by its plate. */
public final class IndexLookupWorkload implements Workload {
  private static final double LOOKUP_RATE = 0.5;

  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    createPlates(run).loadWithIndex(run.getTarget().cluster());
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    List<Traffic> traffic = new ArrayList<>(Workload.super.createTraffic(run));
    traffic.add(new Traffic(LOOKUP_RATE, createPlates(run)::sendLookup));
    return traffic;
  }

  private static Plates createPlates(BenchmarkRun run) {
    return new Plates(run.getFleet(), run.getLedger(), run.getTarget().transactions());
  }
}
