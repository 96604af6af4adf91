package io.twofold.bench.resources;

import static io.twofold.bench.load.Figures.round;

import io.twofold.model.ClusterStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Samples the flush lag of the external databases, and the CPU time of those on loopback. */
public final class DatabaseUsage {
  private static final Pattern LOOPBACK_PORT =
      Pattern.compile("(?<=[/,])(?:127\\.0\\.0\\.1|localhost):([0-9]+)");

  private final int seconds;
  private final Supplier<CompletableFuture<ClusterStatus>> statusSource;
  private final boolean hasDatabases;

  /** By the scheme of the URL. */
  private final Map<String, List<ProcessHandle>> serversByKind = new TreeMap<>();

  private final Map<String, Double> cpuSecondsByKind = new TreeMap<>();
  private final ConcurrentSkipListMap<Integer, Long> lagsMsBySecond = new ConcurrentSkipListMap<>();

  public DatabaseUsage(
      int seconds,
      List<ClusterStatus.DatabaseState> databases,
      Supplier<CompletableFuture<ClusterStatus>> statusSource) {
    this.seconds = seconds;
    this.statusSource = statusSource;
    this.hasDatabases = !databases.isEmpty();
    databases.forEach(database -> addServers(database.name()));
  }

  /** Takes the sample of a whole second, without waiting for the cluster. */
  void sample(int second) {
    if (!hasDatabases) {
      return;
    }
    var _ =
        statusSource
            .get()
            .thenAccept(
                status ->
                    status
                        .listDatabases()
                        .forEach(
                            database ->
                                lagsMsBySecond.merge(second, database.flushLagMs(), Math::max)));
    if (second == 0 || second == seconds) {
      serversByKind.forEach(
          (kind, servers) ->
              cpuSecondsByKind.merge(
                  kind,
                  servers.stream().mapToDouble(ProcFiles::readTreeCpuSeconds).sum(),
                  (first, last) -> last - first));
    }
  }

  Map<String, Object> summarize(double commitCount) {
    Map<String, Object> report = new LinkedHashMap<>();
    if (hasDatabases) {
      report.put("max_flush_lag_ms", findMaxLagMs(0, seconds));
      report.put(
          "max_flush_lag_ms_by_third",
          List.of(
              findMaxLagMs(0, seconds / 3),
              findMaxLagMs(seconds / 3, 2 * seconds / 3),
              findMaxLagMs(2 * seconds / 3, seconds)));
      report.put("database_cpu_cores", scaleCpuSeconds(1.0 / seconds));
      report.put("database_cpu_microseconds_per_commit", scaleCpuSeconds(1e6 / commitCount));
    }
    return report;
  }

  Map<String, Object> summarizeSecond(int second) {
    Long lagMs = lagsMsBySecond.get(second + 1);
    return lagMs == null ? Map.of() : Map.of("flush_lag_ms", lagMs);
  }

  private long findMaxLagMs(int firstSecond, int lastSecond) {
    return lagsMsBySecond.subMap(firstSecond, true, lastSecond, true).values().stream()
        .reduce(0L, Math::max);
  }

  private Map<String, Double> scaleCpuSeconds(double scale) {
    Map<String, Double> scaled = new TreeMap<>(cpuSecondsByKind);
    scaled.replaceAll((_, total) -> round(total * scale));
    return scaled;
  }

  private void addServers(String url) {
    LOOPBACK_PORT
        .matcher(url)
        .results()
        .flatMap(port -> ProcFiles.findListener(Integer.parseInt(port.group(1))).stream())
        .forEach(
            server -> {
              List<ProcessHandle> servers =
                  serversByKind.computeIfAbsent(url.split(":", 2)[0], _ -> new ArrayList<>());
              if (!servers.contains(server)) {
                servers.add(server);
              }
            });
  }
}
