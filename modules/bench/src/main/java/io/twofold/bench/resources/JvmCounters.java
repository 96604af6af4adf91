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
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the counters that only a JVM itself knows. */
final class JvmCounters {
  private static final int SCRAPE_TIMEOUT_MS = 800;

  private static final Pattern STAGE =
      Pattern.compile("\\bstage=\"(\\w+)\"(?:,le=\"([\\d.E-]+)\")?");

  private JvmCounters() {}

  static Map<Counter, Double> readOwn() {
    Map<Counter, Double> values = new HashMap<>();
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

  /** Parses the Prometheus text format, and sums over all labels but a stage and its buckets. */
  static Map<Counter, Double> parse(String text) {
    Map<Counter, Double> values = new HashMap<>();
    for (String line : text.lines().filter(each -> !each.startsWith("#")).toList()) {
      int valueStart = line.lastIndexOf(' ') + 1;
      int labelsStart = line.indexOf('{');
      String metric = line.substring(0, labelsStart >= 0 ? labelsStart : valueStart - 1);
      Counter counter = new Counter(metric);
      Matcher labels = STAGE.matcher(line);
      if (metric.startsWith(StageLatencies.METRIC) && labels.find()) {
        String upperBound = Objects.requireNonNullElse(labels.group(2), "0");
        counter = new Counter(metric, labels.group(1), Double.parseDouble(upperBound));
      }
      values.merge(
          counter,
          Double.parseDouble(line.substring(valueStart).replace("Inf", "Infinity")),
          Double::sum);
    }
    return values;
  }
}
