package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricRegistriesTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\"(twofold\\.[a-z0-9_.]+)\"");
  private static final Pattern REGISTRY_USE = Pattern.compile("(\\bm|M)eters\\b|io\\.micrometer");

  /** The client describes its own metrics, since they go to the application's registry. */
  private static final Path CLIENT_MODULE = Path.of("../client");

  /** Reads the sources, because many metrics are registered only at a rare event. */
  @Test
  void helpTextsMatchTheMetricsInTheSources() throws IOException {
    Set<String> metricNames = new TreeSet<>();
    for (Path sourceFile : listNodeSourceFiles()) {
      String source = Files.readString(sourceFile);
      if (REGISTRY_USE.matcher(source).find()) {
        METRIC_NAME.matcher(source).results().forEach(match -> metricNames.add(match.group(1)));
      }
    }

    assertThat(MetricRegistries.loadHelpTexts().stringPropertyNames())
        .as("the keys of modules/server/src/main/resources/metric-help.properties")
        .containsExactlyInAnyOrderElementsOf(metricNames);
    assertThat(MetricRegistries.loadHelpTexts().values()).doesNotContain("");
  }

  @Test
  void scrapeHasTheHelpTextOfEachMeterType() {
    PrometheusMeterRegistry meters = MetricRegistries.createRegistry();
    meters.counter("twofold.replies", "status", "COMMITTED").increment();
    Gauge.builder("twofold.shards.without.leader", () -> 2).register(meters);
    var _ = meters.timer("twofold.snapshot.hold");

    assertThat(meters.scrape())
        .contains(
            "# HELP twofold_replies_total Replies to transactions",
            "twofold_replies_total{status=\"COMMITTED\"} 1",
            "# HELP twofold_shards_without_leader Shards without a leader",
            "# HELP twofold_snapshot_hold_seconds Time for which",
            "# HELP twofold_snapshot_hold_seconds_max Time for which");
  }

  private static List<Path> listNodeSourceFiles() throws IOException {
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      List<Path> sourceFiles = new ArrayList<>();
      for (Path module : modules.filter(path -> !path.equals(CLIENT_MODULE)).toList()) {
        Path sourceDirectory = module.resolve("src/main/java");
        if (Files.isDirectory(sourceDirectory)) {
          try (Stream<Path> paths = Files.walk(sourceDirectory)) {
            paths.filter(Files::isRegularFile).forEach(sourceFiles::add);
          }
        }
      }
      return sourceFiles;
    }
  }
}
