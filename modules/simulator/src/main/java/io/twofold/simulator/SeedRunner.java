package io.twofold.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command that runs a range of seeds in parallel, or replays one with a trace. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs simulated clusters under random faults and checks their histories.")
public final class SeedRunner implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 1_000;
  private static final int COLLECTION_INTERVAL = 100;
  private static final int MAX_SUMMARY_LENGTH = 300;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stops after this many failed seeds.")
  private int maxFailureCount = 20;

  @Option(
      names = "--trace",
      description = "Prints every fault, request and reply. Uses one thread.")
  private boolean trace;

  private final PrintWriter output;
  private final Map<String, Long> totals = new TreeMap<>();
  private final Map<String, Long> seedCountsByCounter = new TreeMap<>();
  private long startedCount;
  private long passedCount;
  private long failedCount;
  private long combinedTraceHash;

  SeedRunner(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    System.exit(new CommandLine(new SeedRunner(output)).execute(arguments));
  }

  @Override
  public Integer call() {
    int workerCount = trace ? 1 : threadCount;
    try (ExecutorService executor = Executors.newFixedThreadPool(workerCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(this::runSeeds, executor))
          .limit(workerCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    output.printf("%-48s %14s %9s%n", "counter", "total", "seeds");
    totals.forEach(
        (name, total) ->
            output.printf("%-48s %14d %9d%n", name, total, seedCountsByCounter.get(name)));
    output.printf("trace hash %016x%n", combinedTraceHash);
    printProgress();
    return failedCount == 0 ? 0 : 1;
  }

  private void runSeeds() {
    for (Long seed = takeSeed(); seed != null; seed = takeSeed()) {
      addReport(Simulation.run(seed, trace ? output::println : null));
    }
  }

  private synchronized @Nullable Long takeSeed() {
    if (startedCount >= seedCount || failedCount >= maxFailureCount) {
      return null;
    }
    return firstSeed + startedCount++;
  }

  private synchronized void addReport(Simulation.Report report) {
    report
        .counters()
        .forEach(
            (name, count) -> {
              totals.merge(name, count, Long::sum);
              seedCountsByCounter.merge(name, count > 0 ? 1L : 0L, Long::sum);
            });
    combinedTraceHash += report.traceHash();
    Throwable failure = report.failure();
    if (failure == null) {
      passedCount++;
    } else {
      failedCount++;
      String summary = failure.toString().replace('\n', ' ');
      output.printf("FAILED seed %d: %." + MAX_SUMMARY_LENGTH + "s%n", report.seed(), summary);
      if (seedCount == 1) {
        failure.printStackTrace(output);
      }
    }
    if ((passedCount + failedCount) % PROGRESS_INTERVAL == 0) {
      printProgress();
    }
    // Only a full collection frees the native slabs of a finished seed, and a large heap needs
    // none.
    if ((passedCount + failedCount) % COLLECTION_INTERVAL == 0) {
      System.gc();
    }
  }

  private synchronized void printProgress() {
    output.printf("%d seeds passed, %d failed%n", passedCount, failedCount);
  }
}
