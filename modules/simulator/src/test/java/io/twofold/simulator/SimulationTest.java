package io.twofold.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulationTest {
  private static final int SEED_COUNT = 120;

  @Test
  void fixedSeedsPassAndReachTheRarePaths() {
    List<Simulation.Report> reports =
        LongStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> Simulation.run(seed, null))
            .toList();
    Set<String> reachedCounters = new TreeSet<>();
    for (Simulation.Report report : reports) {
      if (report.failure() != null) {
        throw new AssertionError(
            "replay with: bin/simulate --trace --seed " + report.seed(), report.failure());
      }
      report.counters().entrySet().stream()
          .filter(counter -> counter.getValue() > 0)
          .forEach(counter -> reachedCounters.add(counter.getKey()));
    }
    assertThat(reachedCounters)
        .contains(
            "disk.replaced",
            "import.backups_checked",
            "reply.IMPORT.ABORTED",
            "reply.IMPORT.PUBLISHED",
            "disk.second_damaged",
            "limit.scanned_range_count",
            "replicas.changed_to_3",
            "replicas.changed_to_5",
            "reply.ABORTED.BOUND_VIOLATED",
            "reply.EXPIRED.EXPIRED",
            "reply.ID_CONFLICT.ID_CONFLICT",
            "reply.RETRY.LEASE_EXPIRED",
            "twofold.coordinator.inherited.commits",
            "twofold.coordinator.presumed.aborts",
            "twofold.deadlock.wounds",
            "twofold.document.inherited.intents",
            "recovery.completed",
            "twofold.log.disk.reads",
            "twofold.log.repairs",
            "twofold.raft.snapshots.installed",
            "twofold.raft.starts.superseded",
            "twofold.raft.truncations",
            "twofold.restart.epochs.adopted",
            "twofold.storage.disk.reads");
  }

  @Test
  void tracingDoesNotChangeARun() {
    List<String> trace = new ArrayList<>();
    assertThat(Simulation.run(1, trace::add)).isEqualTo(Simulation.run(1, null));
    assertThat(trace).anyMatch(line -> line.contains("COMMITTED"));
  }

  /** Identity hashes, enum hashes and the order of {@code Set.of} differ between processes. */
  @Test
  void seedsReplayExactlyInAnotherProcess() throws IOException {
    List<String> arguments = List.of("--count", "10", "--threads", "1");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            SeedRunner.class.getName()));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();

    StringWriter output = new StringWriter();
    new CommandLine(new SeedRunner(new PrintWriter(output)))
        .execute(arguments.toArray(String[]::new));
    assertThat(output.toString()).contains("trace hash", "10 seeds passed");
    assertThat(process.getInputStream()).hasContent(output.toString());
  }
}
