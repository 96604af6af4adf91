package io.twofold.bench.resources;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** Returns the CPU time of a process and its descendants, including those that have exited. */
  static double readTreeCpuSeconds(ProcessHandle root) {
    return Stream.concat(Stream.of(root), root.descendants())
            .mapToLong(process -> readCpuTicks(process.pid()))
            .sum()
        / TICKS_PER_SECOND;
  }

  /** Returns the process that listens on an IPv4 {@code port}, if this user may inspect it. */
  static Optional<ProcessHandle> findListener(int port) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/net/tcp"))) {
      // The fields are an index, the two addresses, the state (0A listens) and, tenth, the inode.
      Set<String> sockets =
          lines
              .map(line -> line.strip().split(" +", -1))
              .filter(fields -> fields[1].endsWith(":%04X".formatted(port)))
              .filter(fields -> fields[3].equals("0A"))
              .map(fields -> "socket:[" + fields[9] + "]")
              .collect(Collectors.toSet());
      return ProcessHandle.allProcesses()
          .filter(process -> hasOpenFile(process.pid(), sockets))
          .findFirst();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static boolean hasOpenFile(long pid, Set<String> names) {
    try (Stream<Path> links = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return links.anyMatch(link -> names.contains(readLinkTarget(link)));
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private static String readLinkTarget(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException e) {
      return "";
    }
  }

  /** Sums utime, stime, cutime and cstime, which are the 12th to 15th fields after the name. */
  private static long readCpuTicks(long pid) {
    try {
      String line = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return Arrays.stream(line.substring(line.lastIndexOf(')') + 2).split(" ", -1), 11, 15)
          .mapToLong(Long::parseLong)
          .sum();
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
