package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Traffic;
import java.util.List;

/** Each check-in is interactive: it reads its depot for update, then writes the new stock. */
public final class ExclusiveWorkload implements Workload {
  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    FleetTransactions transactions = run.getTransactions();
    return List.of(
        new Traffic(1, transactions::sendExclusiveCheckIn),
        new Traffic(READ_RATE, transactions::sendComparingRead));
  }
}
