package io.twofold.bench.resources;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Samples one process. A paused process delays no other. Read the results after {@link #close}. */
final class ProcessMonitor implements AutoCloseable {
  /** What a process used between two samples. */
  record Interval(Map<Counter, Double> increases, long residentBytes) {
    void addTo(Map<Counter, Double> totals) {
      increases.forEach((counter, increase) -> totals.merge(counter, increase, Double::sum));
    }

    double get(Counter counter) {
      return increases.getOrDefault(counter, 0.0);
    }
  }

  final String name;
  final String role;
  private final Supplier<Optional<ProcessHandle>> processFinder;
  private final Supplier<Map<Counter, Double>> jvmCounters;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("monitor").factory());
  private final Map<Counter, Double> lastValues = new HashMap<>();
  private final List<Interval> intervals = new ArrayList<>();
  private long lastPid;

  ProcessMonitor(
      String name,
      String role,
      Supplier<Optional<ProcessHandle>> processFinder,
      Supplier<Map<Counter, Double>> jvmCounters) {
    this.name = name;
    this.role = role;
    this.processFinder = processFinder;
    this.jvmCounters = jvmCounters;
  }

  static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** Context switches cost a file for each thread, so only the first and last samples read them. */
  void requestSample(boolean readsContextSwitches) {
    thread.execute(
        () ->
            intervals.add(
                processFinder
                    .get()
                    .map(process -> sample(process, readsContextSwitches))
                    .orElse(new Interval(Map.of(), 0))));
  }

  /** Returns the interval that ended with a sample. Nothing has increased in that of sample 0. */
  Interval getInterval(int sampleIndex) {
    return intervals.get(sampleIndex);
  }

  /** Adds every counter's increase over all intervals to {@code totals}. */
  void addTotalsTo(Map<Counter, Double> totals) {
    intervals.forEach(interval -> interval.addTo(totals));
  }

  double getTotal(Counter counter) {
    return intervals.stream().mapToDouble(interval -> interval.get(counter)).sum();
  }

  @Override
  public void close() {
    thread.close();
  }

  private Interval sample(ProcessHandle process, boolean readsContextSwitches) {
    if (process.pid() != lastPid) {
      lastPid = process.pid();
      lastValues.replaceAll((_, _) -> 0.0);
    }
    Map<Counter, Double> values = new HashMap<>();
    values.put(Counter.CPU_SECONDS, readCpuSeconds(process));
    values.putAll(jvmCounters.get());
    if (readsContextSwitches) {
      values.put(Counter.CONTEXT_SWITCHES, (double) ProcFiles.readContextSwitches(lastPid));
    }
    values.replaceAll(
        (counter, value) -> {
          Double lastValue = lastValues.put(counter, value);
          return lastValue == null ? 0 : Math.max(0, value - lastValue);
        });
    values.values().removeIf(increase -> increase == 0);
    return new Interval(values, ProcFiles.readResidentBytes(lastPid));
  }
}
