package io.twofold.bench.resources;

import static io.twofold.bench.load.Figures.round;

import io.twofold.model.ClusterStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Samples the generator and the local nodes at each second of a measured window. */
public final class ResourceMonitor implements AutoCloseable {
  private static final String GENERATOR = "generator";

  private final int seconds;
  private final DatabaseUsage databases;
  private final List<ProcessMonitor> processes = new ArrayList<>();
  private final List<Long> writtenBytes = new ArrayList<>();
  private final List<Double> stealSeconds = new ArrayList<>();

  /** {@code processFinder} maps a node's name to its process, if that runs on this machine. */
  public ResourceMonitor(
      int seconds,
      List<ClusterStatus.NodeStatus> nodes,
      Function<String, Optional<ProcessHandle>> processFinder,
      DatabaseUsage databases) {
    this.databases = databases;
    this.seconds = seconds;
    processes.add(
        new ProcessMonitor(
            GENERATOR,
            GENERATOR,
            () -> Optional.of(ProcessHandle.current()),
            JvmCounters::readOwn));
    for (ClusterStatus.NodeStatus node : nodes) {
      // The first scrape loads classes on both sides, which must not fall into the window.
      processFinder
          .apply(node.name())
          .ifPresent(_ -> Thread.startVirtualThread(() -> JvmCounters.scrape(node)));
      processes.add(
          new ProcessMonitor(
              node.name(),
              node.roles().getFirst().getLabel(),
              () -> processFinder.apply(node.name()),
              () -> JvmCounters.scrape(node)));
    }
  }

  public static long readCpuMicros(ProcessHandle process) {
    return Math.round(ProcessMonitor.readCpuSeconds(process) * 1e6);
  }

  /** Takes the sample of a whole second, from 0 to the window's length, without blocking. */
  public void sample(int second) {
    processes.forEach(process -> process.requestSample(second == 0 || second == seconds));
    databases.sample(second);
    writtenBytes.add(ProcFiles.readWrittenBytes());
    stealSeconds.add(ProcFiles.readStealSeconds());
  }

  /** Waits for the samples. The summaries are valid only afterwards. */
  @Override
  public void close() {
    processes.forEach(ProcessMonitor::close);
  }

  /** Returns the figures of the whole window, by their names in a report. */
  public Map<String, Object> summarize(double commitCount) {
    Map<String, Object> report = new LinkedHashMap<>();
    putByRole(report, "cpu_microseconds_per_commit", Counter.CPU_SECONDS, 1e6 / commitCount);
    putByRole(report, "cpu_cores", Counter.CPU_SECONDS, 1.0 / seconds);
    report.putAll(databases.summarize(commitCount));
    report.put("steal_core_seconds", round(stealSeconds.getLast() - stealSeconds.getFirst()));
    putByRole(report, "allocated_kib_per_commit", Counter.ALLOCATED_BYTES, 1 / commitCount / 1024);
    putByRole(report, "context_switches_per_commit", Counter.CONTEXT_SWITCHES, 1 / commitCount);
    putByRole(report, "log_bytes_per_commit", Counter.LOG_BYTES, 1 / commitCount);
    report.put(
        "disk_bytes_per_commit",
        Math.round((writtenBytes.getLast() - writtenBytes.getFirst()) / commitCount));
    report.put("network_bytes_per_commit", Math.round(sum(Counter.NETWORK_BYTES) / commitCount));
    report.put("log_syncs_per_second", Math.round(sum(Counter.LOG_SYNCS) / seconds));
    putByRole(report, "gc_pauses", Counter.GC_PAUSES, 1);
    putByRole(report, "gc_pause_ms", Counter.GC_PAUSE_SECONDS, 1e3);
    putByRole(report, "long_loop_iterations", Counter.LONG_ITERATIONS, 1);
    putByRole(report, "long_loop_iteration_ms", Counter.LONG_ITERATION_SECONDS, 1e3);
    Map<Counter, Double> totals = new HashMap<>();
    processes.forEach(process -> process.addTotalsTo(totals));
    report.put("stages", StageLatencies.summarize(totals));
    report.put("elections", Math.round(sum(Counter.ELECTIONS)));
    report.put(
        "largest_node_resident_mib",
        IntStream.of(0, seconds / 2, seconds).mapToObj(this::findLargestResidentMib).toList());
    return report;
  }

  /** Returns the figures of one second of the window, counted from 0. */
  public Map<String, Object> summarizeSecond(int second) {
    Map<Counter, Double> totals = new HashMap<>();
    Map<String, Long> pauseMsByProcess = new TreeMap<>();
    for (ProcessMonitor process : processes) {
      ProcessMonitor.Interval interval = process.getInterval(second + 1);
      interval.addTo(totals);
      if (interval.get(Counter.GC_PAUSES) > 0) {
        pauseMsByProcess.put(
            process.name, Math.round(1e3 * interval.get(Counter.GC_PAUSE_SECONDS)));
      }
    }
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("cpu_cores", round(totals.getOrDefault(Counter.CPU_SECONDS, 0.0)));
    figures.putAll(databases.summarizeSecond(second));
    figures.put("steal_cores", round(stealSeconds.get(second + 1) - stealSeconds.get(second)));
    figures.put("disk_mib", (writtenBytes.get(second + 1) - writtenBytes.get(second)) >> 20);
    figures.put("elections", Math.round(totals.getOrDefault(Counter.ELECTIONS, 0.0)));
    figures.put("gc_pause_ms", pauseMsByProcess);
    figures.put(
        "long_loop_iteration_ms",
        Math.round(1e3 * totals.getOrDefault(Counter.LONG_ITERATION_SECONDS, 0.0)));
    figures.put("stages", StageLatencies.summarize(totals));
    return figures;
  }

  private void putByRole(Map<String, Object> report, String field, Counter counter, double scale) {
    Map<String, Double> byRole = new TreeMap<>();
    processes.forEach(
        process -> byRole.merge(process.role, process.getTotal(counter), Double::sum));
    byRole.replaceAll((_, total) -> round(total * scale));
    report.put(field, round(sum(counter) * scale));
    report.put(field + "_by_role", byRole);
  }

  private double sum(Counter counter) {
    return processes.stream().mapToDouble(process -> process.getTotal(counter)).sum();
  }

  private long findLargestResidentMib(int sampleIndex) {
    return processes.stream()
        .filter(process -> !process.role.equals(GENERATOR))
        .mapToLong(process -> process.getInterval(sampleIndex).residentBytes() >> 20)
        .max()
        .orElse(0);
  }

  public static long readResidentBytes(ProcessHandle process) {
    return ProcFiles.readResidentBytes(process.pid());
  }
}
