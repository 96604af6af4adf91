package io.twofold.experiments;

import io.twofold.experiments.ThreadCosts.Cost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/**
 * Measures the CPU time and allocation of a check-in, by thread and by part.
 *
 * <p>Usage: {@code taskset -c 0-3 bin/experiment CheckinCost [IN_FLIGHT [CHECK_INS [VEHICLES
 * [SETTING=VALUE...]]]]}. It sends a fixed number of check-ins with a fixed number in flight, so
 * that every version of the code meets the same data and similar batches. The threads' figures are
 * exact, and their parts are sampled. The stacks stay in {@code .build/checkin-cost}.
 */
public final class CheckinCost {
  private static final Path OUTPUT_DIRECTORY = Path.of(".build", "checkin-cost");
  private static final double MIN_PRINTED_NANOS = 150;
  private static final double MIN_PRINTED_BYTES = 30;

  private CheckinCost() {}

  public static void main(String[] arguments) throws Exception {
    int inFlightCount = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 3_000;
    long checkInCount = arguments.length > 1 ? Long.parseLong(arguments[1]) : 500_000;
    int vehicleCount = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 2_000_000;
    String[] settings = Arrays.stream(arguments).skip(3).toArray(String[]::new);
    Files.createDirectories(OUTPUT_DIRECTORY);
    try (CheckinCluster cluster = new CheckinCluster(vehicleCount, inFlightCount, 1, settings)) {
      cluster.sendCheckIns(2 * checkInCount);

      ThreadCosts start = ThreadCosts.read();
      long startNanos = System.nanoTime();
      cluster.sendCheckIns(checkInCount);
      double rate = checkInCount * 1e9 / (System.nanoTime() - startNanos);
      ThreadCosts costs = ThreadCosts.read().computeAverageSince(start, checkInCount);

      Profile cpu =
          Profile.record(
              "event=ctimer,interval=1ms",
              OUTPUT_DIRECTORY.resolve("cpu.collapsed"),
              () -> cluster.sendCheckIns(checkInCount / 2));
      Profile allocation =
          Profile.record(
              "event=alloc,alloc=64k",
              OUTPUT_DIRECTORY.resolve("allocation.collapsed"),
              () -> cluster.sendCheckIns(checkInCount / 10));
      cluster.verifyReplies();

      System.out.printf(Locale.ROOT, "%-40s %8s %8s%n", "For each check-in", "CPU us", "bytes");
      costs
          .byKind()
          .forEach(
              (kind, cost) ->
                  printThread(kind, cost, cpu.computeShares(kind), allocation.computeShares(kind)));
      printRow("nodes", costs.getNodeTotal());
      printRow("total", costs.getTotal());
      System.out.printf(
          Locale.ROOT,
          "%,.0f check-ins a second on %d cores, with %,d in flight%n",
          rate,
          Runtime.getRuntime().availableProcessors(),
          inFlightCount);
    }
  }

  private static void printThread(
      String kind, Cost cost, Map<String, Double> cpuShares, Map<String, Double> byteShares) {
    printRow(kind, cost);
    TreeSet<String> parts = new TreeSet<>(cpuShares.keySet());
    parts.addAll(byteShares.keySet());
    for (String part : parts) {
      printRow(
          "    " + part,
          new Cost(
              cost.cpuNanos() * cpuShares.getOrDefault(part, 0.0),
              cost.allocatedBytes() * byteShares.getOrDefault(part, 0.0)));
    }
  }

  private static void printRow(String label, Cost cost) {
    if (cost.cpuNanos() >= MIN_PRINTED_NANOS || cost.allocatedBytes() >= MIN_PRINTED_BYTES) {
      System.out.printf(
          Locale.ROOT, "%-40s %8.2f %8.0f%n", label, cost.cpuNanos() / 1e3, cost.allocatedBytes());
    }
  }
}
