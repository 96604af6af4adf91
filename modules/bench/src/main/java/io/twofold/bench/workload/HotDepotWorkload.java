package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.load.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The busy vehicles share 12 depots, which are also read and restocked, and sometimes run out. */
public final class HotDepotWorkload implements Workload {
  private static final double DEPOT_READ_RATE = 0.005;
  private static final double RESTOCK_RATE = 0.001;

  /** The hot depots serve half of the check-ins, and are supplied with 98% of that demand. */
  private static final long RESTOCK_QUANTITY = Math.round(0.5 * 0.98 / RESTOCK_RATE);

  @Override
  public Fleet.DepotLayout getDepotLayout() {
    return Fleet.DepotLayout.HOT;
  }

  @Override
  public List<Traffic> createTraffic(BenchmarkRun run) {
    FleetTransactions transactions = run.getTransactions();
    List<Traffic> traffic = new ArrayList<>(Workload.super.createTraffic(run));
    traffic.add(
        new Traffic(
            DEPOT_READ_RATE,
            (arrival, random) -> transactions.sendDepotRead(arrival, chooseDepot(random))));
    traffic.add(
        new Traffic(
            RESTOCK_RATE,
            (arrival, random) ->
                transactions.sendRestock(arrival, chooseDepot(random), RESTOCK_QUANTITY)));
    return traffic;
  }

  private static int chooseDepot(RandomGenerator random) {
    return random.nextInt(Fleet.DepotLayout.HOT_DEPOT_COUNT);
  }
}
