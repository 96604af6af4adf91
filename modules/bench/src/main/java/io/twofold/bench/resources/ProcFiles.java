package io.twofold.bench.resources;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads Linux's {@code /proc}. Every value is 0 for a process that has exited. */
final class ProcFiles {
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  private ProcFiles() {}

  static long readResidentBytes(long pid) {
    return 1024 * sumLines(Path.of("/proc/" + pid + "/status"), "VmRSS:");
  }

  /** Returns the voluntary and involuntary switches of the threads that are alive. */
  static long readContextSwitches(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads
          .mapToLong(thread -> sumLines(thread.resolve("status"), "ctxt_switches:"))
          .sum();
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }

  /**
   * Returns what the whole machine has sent to its disks. The counters of a process would count a
   * whole page-cache folio for each small write.
   */
  static long readWrittenBytes() {
    return 1024 * sumLines(Path.of("/proc/vmstat"), "pgpgout");
  }

  /** Returns the time for which the host has deferred this machine's cores, summed over them. */
  static double readStealSeconds() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return Long.parseLong(lines.findFirst().orElseThrow().split(" +", -1)[STEAL_FIELD_INDEX])
          / TICKS_PER_SECOND;
    } catch (IOException e) {
      return 0;
    }
  }

  private static long sumLines(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.contains(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }
}
