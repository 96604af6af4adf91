package io.twofold.experiments;

import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetLoader;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.ClosedLoop;
import io.twofold.bench.load.Traffic;
import io.twofold.bench.workload.Workload;
import io.twofold.client.TwofoldClient;
import java.util.List;

/** {@link NineNodes} with a loaded fleet and the benchmark's traffic in a closed loop. */
final class CheckinCluster implements AutoCloseable {
  private final NineNodes nodes;
  private final Ledger ledger;
  private final ClosedLoop load;

  CheckinCluster(int vehicleCount, int inFlightCount, long seed, String... settings)
      throws Exception {
    nodes = new NineNodes(settings);
    TwofoldClient client = nodes.client;
    Fleet fleet =
        new Fleet(
            new Fleet.Options("cost1234", seed, 0, vehicleCount, Fleet.DepotLayout.EVEN, true));
    ledger = new Ledger(fleet);
    new FleetLoader(fleet, ledger, client).load(client);
    FleetTransactions transactions = new FleetTransactions(fleet, ledger, client);
    load =
        new ClosedLoop(
            List.of(
                new Traffic(1, transactions::sendCheckIn),
                new Traffic(Workload.READ_RATE, transactions::sendComparingRead)),
            inFlightCount,
            fleet.getDepotCount(),
            seed);
  }

  void sendCheckIns(long count) {
    load.sendCheckIns(count);
  }

  /** Waits for every reply, and throws if a transaction failed or a read saw half a check-in. */
  void verifyReplies() {
    var failures = load.finish().getFailuresByCause();
    if (!failures.isEmpty() || ledger.getViolationCount() > 0) {
      throw new IllegalStateException(
          "failures: " + failures + ", violations: " + ledger.getViolations());
    }
  }

  @Override
  public void close() {
    nodes.close();
  }
}
