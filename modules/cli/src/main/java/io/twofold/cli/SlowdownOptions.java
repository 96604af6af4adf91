package io.twofold.cli;

import io.twofold.bench.slowdown.DutyCycle;
import io.twofold.bench.slowdown.Slowdown;
import io.twofold.bench.slowdown.StealTrace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench slow-machines}. */
final class SlowdownOptions {
  @Option(names = "--pause-ms", paramLabel = "MS", description = "For slow-machines: each pause.")
  private int pauseMs = DutyCycle.DEFAULT.pauseMs();

  @Option(
      names = "--period-ms",
      paramLabel = "MS",
      description = "For slow-machines: the time from one pause's start to the next.")
  private int periodMs = DutyCycle.DEFAULT.periodMs();

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "For slow-machines: replay this CSV file of CPU steal instead.")
  private @Nullable Path traceFile;

  Slowdown createSlowdown() {
    if (traceFile == null) {
      return new DutyCycle(pauseMs, periodMs);
    }
    try {
      return StealTrace.parse(Files.readAllLines(traceFile));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the trace " + traceFile + ": " + e, e);
    }
  }
}
