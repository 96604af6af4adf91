package io.twofold.bench.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.twofold.model.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.EnumMap;
import java.util.Map;

/** Reads the counters that only a JVM itself knows. */
final class JvmCounters {
  private static final int SCRAPE_TIMEOUT_MS = 800;

  private static final Map<String, Counter> COUNTERS_BY_METRIC =
      Map.of(
          "jvm_threads_allocated_bytes_total", Counter.ALLOCATED_BYTES,
          "jvm_gc_pause_seconds_count", Counter.GC_PAUSES,
          "jvm_gc_pause_seconds_sum", Counter.GC_PAUSE_SECONDS,
          "twofold_log_written_bytes_total", Counter.LOG_BYTES,
          "twofold_log_syncs_total", Counter.LOG_SYNCS,
          "twofold_network_sent_bytes_total", Counter.NETWORK_BYTES,
          "twofold_raft_elections_total", Counter.ELECTIONS);

  private JvmCounters() {}

  static Map<Counter, Double> readOwn() {
    Map<Counter, Double> values = new EnumMap<>(Counter.class);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    values.put(Counter.ALLOCATED_BYTES, (double) threads.getTotalThreadAllocatedBytes());
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      values.merge(Counter.GC_PAUSES, (double) collector.getCollectionCount(), Double::sum);
      values.merge(Counter.GC_PAUSE_SECONDS, collector.getCollectionTime() / 1e3, Double::sum);
    }
    return values;
  }

  /** Returns the counters in a node's {@code /metrics}, or none if it does not answer. */
  static Map<Counter, Double> scrape(ClusterStatus.NodeStatus node) {
    try {
      URLConnection connection =
          URI.create("http://" + node.host() + ":" + node.httpPort() + "/metrics")
              .toURL()
              .openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(SCRAPE_TIMEOUT_MS);
      connection.setReadTimeout(SCRAPE_TIMEOUT_MS);
      try (InputStream body = connection.getInputStream()) {
        return parse(new String(body.readAllBytes(), UTF_8));
      }
    } catch (IOException e) {
      return Map.of();
    }
  }

  /** Parses the Prometheus text format, and sums each metric over its labels. */
  static Map<Counter, Double> parse(String text) {
    Map<Counter, Double> values = new EnumMap<>(Counter.class);
    for (String line : text.lines().toList()) {
      int valueStart = line.lastIndexOf(' ') + 1;
      int labelsStart = line.indexOf('{');
      String name = line.substring(0, labelsStart >= 0 ? labelsStart : valueStart).strip();
      Counter counter = COUNTERS_BY_METRIC.get(name);
      if (counter != null) {
        values.merge(counter, Double.parseDouble(line.substring(valueStart)), Double::sum);
      }
    }
    return values;
  }
}
