package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.IndexedData;
import io.twofold.bench.load.Traffic;
import java.util.ArrayList;
import java.util.List;

/**
 * Check-ins beside lookups in an index of their own data.
 *
 * @param lookupRate relative to that of the check-ins
 */
public record IndexLookupWorkload(IndexedData.Factory dataFactory, double lookupRate)
    implements Workload {
  @Override
  public void load(BenchmarkRun run, FleetLoader loader) {
    createData(run).loadWithIndex(run.getTarget().cluster());
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    List<Traffic> traffic = new ArrayList<>(Workload.super.createTraffic(run));
    traffic.add(new Traffic(lookupRate, createData(run)::sendLookup));
    return traffic;
  }

  private IndexedData createData(BenchmarkRun run) {
    return dataFactory.createData(run.getFleet(), run.getLedger(), run.getTarget().transactions());
  }
}
