package io.twofold.experiments;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.BenchmarkTarget;
import io.twofold.bench.NodeProcesses;
import io.twofold.bench.driver.Workloads;
import io.twofold.bench.workload.Workload;
import io.twofold.client.TwofoldClient;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a workload of the benchmark at one rate after another, to show what goodput and the cost of
 * a commit do beyond saturation.
 *
 * <p>Usage: {@code taskset -c 0-3 bin/experiment LoadCurve WORKLOAD VEHICLES SECONDS RATE...
 * [SETTING=VALUE...]}. The first rate warms the code up. The stacks of each rate stay in {@code
 * .build/load-curve}.
 */
public final class LoadCurve {
  private static final Path OUTPUT_DIRECTORY = Path.of(".build", "load-curve");
  private static final int FIRST_RATE_INDEX = 3;
  private static final String PRINTED_FIELDS =
      "(offered|committed)_per_second|p(50|99)_ms|fail.*|elections|stages|other_transactions"
          + "|goodput_ratio|recovery_seconds|cycle.*";

  private LoadCurve() {}

  public static void main(String[] arguments) throws Exception {
    Workload workload = Workloads.create(arguments[0]);
    int vehicleCount = Integer.parseInt(arguments[1]);
    int seconds = Integer.parseInt(arguments[2]);
    Files.createDirectories(OUTPUT_DIRECTORY);
    String[] settings =
        Arrays.stream(arguments).filter(argument -> argument.contains("=")).toArray(String[]::new);
    try (NineNodes nodes = new NineNodes(settings)) {
      TwofoldClient client = nodes.client;
      BenchmarkRun run =
          new BenchmarkRun(
              BenchmarkOptions.of(arguments[0], 1, seconds, 0, vehicleCount, 1),
              new BenchmarkTarget(
                  client,
                  client,
                  () -> client.getStatistics().retriedRequests(),
                  createProcesses()),
              workload.getDepotLayout(),
              System.out);
      workload.load(run, run.loadFleet());
      for (int index = FIRST_RATE_INDEX; index < arguments.length - settings.length; index++) {
        measureRate(
            run,
            workload,
            Double.parseDouble(arguments[index]),
            OUTPUT_DIRECTORY.resolve(index - FIRST_RATE_INDEX + ".collapsed"));
      }
      run.auditFleet();
      workload.audit(run);
      System.out.println("violations: " + run.getLedger().getViolations());
    }
  }

  /** Has the benchmark scrape the nodes' metrics. They all run in this process, without faults. */
  private static NodeProcesses createProcesses() {
    return (NodeProcesses)
        Proxy.newProxyInstance(
            NodeProcesses.class.getClassLoader(),
            new Class<?>[] {NodeProcesses.class},
            (_, method, _) -> {
              if (!method.getName().equals("findProcess")) {
                throw new UnsupportedOperationException(method.getName() + " needs real processes");
              }
              return Optional.of(ProcessHandle.current());
            });
  }

  private static void measureRate(BenchmarkRun run, Workload workload, double rate, Path stackFile)
      throws Exception {
    Map<String, Object> report = new LinkedHashMap<>();
    ThreadCosts start = ThreadCosts.read();
    Profile.record(
        "event=ctimer,interval=5ms", stackFile, () -> report.putAll(workload.measure(run, rate)));
    long commitCount = Math.max(1, ((Number) report.getOrDefault("committed", 0)).longValue());
    StringBuilder costs = new StringBuilder("CPU us for each commit:");
    ThreadCosts.read()
        .computeAverageSince(start, commitCount)
        .byKind()
        .forEach(
            (kind, cost) -> {
              if (cost.cpuNanos() >= 1000) {
                costs.append(String.format(Locale.ROOT, " %s=%.0f", kind, cost.cpuNanos() / 1e3));
              }
            });
    report.keySet().removeIf(field -> !field.matches(PRINTED_FIELDS));
    System.out.println(report + "\n" + costs);
  }
}
