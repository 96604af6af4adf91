package io.twofold.cli;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.Reports;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.MachineSize;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twofold demo}. */
@Command(
    name = "demo",
    description =
        "Run check-ins on a temporary cluster, pause a coordinator, and audit the result.")
@SuppressWarnings("NullAway.Init")
final class DemoCommand implements Callable<Integer> {
  private static final int WARM_UP_SECONDS = 8;
  private static final int DURATION_SECONDS = 15;
  private static final int MONGODB_RATE_DIVISOR = 4;
  private static final int VEHICLES_PER_CHECK_IN_PER_SECOND = 20;

  @Mixin private OutputOption output;
  @Mixin private LayoutOptions layout;

  @Override
  public Integer call() {
    int rate =
        MachineSize.detect().getDemoRate()
            / (layout.getDatabases().getUrls().documentStores().isEmpty()
                ? 1
                : MONGODB_RATE_DIVISOR);
    System.err.printf(
        "Each check-in updates three rows and appends to a document, in one transaction.%n"
            + "The demo sends %,d a second, and pauses a coordinator while it holds locks.%n",
        rate);
    Map<String, Object> report =
        BenchCommand.runOnTemporaryCluster(
            BenchmarkOptions.of(
                "failover",
                rate,
                DURATION_SECONDS,
                WARM_UP_SECONDS,
                rate * VEHICLES_PER_CHECK_IN_PER_SECOND,
                System.nanoTime()),
            layout,
            new SitesOption(),
            Installation.CURRENT);
    boolean passed = Reports.hasPassedAudit(report);
    if (output.isJson() || !passed) {
      output.print(report);
    } else {
      output.printLine(
          "%s check-ins committed and %s failed, with a median latency of %s ms."
              .formatted(report.get("committed"), report.get("failed"), report.get("p50_ms")));
      output.printLine(
          "Audit passed: each acknowledged check-in is stored exactly once, in both stores.");
    }
    return passed ? 0 : 1;
  }
}
