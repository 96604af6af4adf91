package io.twofold.experiments;

import io.twofold.bench.fleet.Fleet;
import io.twofold.bench.fleet.FleetTransactions;
import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Phase;
import io.twofold.bench.load.Traffic;
import io.twofold.client.TwofoldClient;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Measures the load generator and the client alone, against nodes that commit everything after a
 * fixed delay. Any latency beyond that delay arises in their queues or pauses.
 *
 * <p>Usage: {@code bin/experiment GeneratorCost [RATE [IO_THREADS [SECONDS]]]}.
 */
public final class GeneratorCost {
  private static final int VEHICLE_COUNT = 2_000_000;
  private static final int DELAY_MS = 15;
  private static final int WARM_UP_SECONDS = 9;

  private GeneratorCost() {}

  public static void main(String[] arguments) throws Exception {
    int rate = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 420_000;
    int ioThreads = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 4;
    int seconds = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 10;
    Fleet fleet =
        new Fleet(new Fleet.Options("cost1234", 1, 0, VEHICLE_COUNT, Fleet.DepotLayout.EVEN, true));
    List<ThreadCosts> samples = new ArrayList<>();
    try (StubNodes nodes = new StubNodes(DELAY_MS);
        TwofoldClient client =
            TwofoldClient.builder(nodes.listAddresses()).ioThreads(ioThreads).connect()) {
      FleetTransactions transactions = new FleetTransactions(fleet, new Ledger(fleet), client);
      List<Traffic> traffic = List.of(new Traffic(1, transactions::sendCheckIn));
      Measurement measurement =
          new LoadGenerator(1, fleet.getDepotCount(), System.out)
              .run(
                  new Phase(rate, WARM_UP_SECONDS, seconds + 1, traffic),
                  (second, _) -> {
                    // The generator's threads end with the window's last second.
                    if (second == 0 || second == seconds) {
                      samples.add(ThreadCosts.read());
                    }
                  },
                  () -> false);
      printCosts(samples.getLast().computeAverageSince(samples.getFirst(), (long) rate * seconds));
      System.out.println(measurement.getCheckIns().summarize());
    }
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      System.out.printf(
          "%s: %d collections, %d ms%n",
          collector.getName(), collector.getCollectionCount(), collector.getCollectionTime());
    }
  }

  private static void printCosts(ThreadCosts costs) {
    costs
        .byKind()
        .forEach(
            (kind, cost) -> {
              if (cost.cpuNanos() >= 20) {
                System.out.printf(
                    Locale.ROOT,
                    "%-24s %6.2f us %6.0f bytes%n",
                    kind,
                    cost.cpuNanos() / 1e3,
                    cost.allocatedBytes());
              }
            });
  }
}
