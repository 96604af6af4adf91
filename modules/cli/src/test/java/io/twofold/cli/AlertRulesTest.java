package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/test-release} evaluates the rules with promtool. */
@Timeout(180)
class AlertRulesTest {
  private static final String HOST = "127.0.0.1";
  private static final Path RULES_FILE = Path.of("../../deploy/alerts.yaml");

  @TempDir Path directory;

  @Test
  void nodeExportsTheMetricsOfTheRulesAndReportsLostPeers() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, HOST, "127.0.0.2", "127.0.0.3")) {
      cluster.startNodes();
      waitForMetric(cluster, "twofold_tolerated_failures 1.0");
      waitForMetric(cluster, "twofold_shard_size_bytes{shard=");
      // Only a cluster with an external database has those of twofold_database.
      assertThat(scrapeMetrics(cluster)).contains(findInRules("(twofold_(?!database)\\w+)"));

      cluster.stopNode("127.0.0.3");
      waitForMetric(cluster, "twofold_replicas_unreachable 4.0");
      waitForMetric(cluster, "twofold_tolerated_failures 0.0");
      SecuredCluster.waitUntil(() -> getReadinessCode(cluster) == 200);

      cluster.stopNode("127.0.0.2");
      waitForMetric(cluster, "twofold_shards_without_leader 4.0");
      assertThat(getReadinessCode(cluster)).isEqualTo(503);
    }
  }

  @Test
  void eachAlertHasARunbook() throws Exception {
    List<String> names = findInRules("alert: (\\w+)");

    assertThat(findInRules("runbook: docs/operations/alerts.md#(\\w+)"))
        .usingElementComparator(String.CASE_INSENSITIVE_ORDER)
        .containsExactlyElementsOf(names);
    assertThat(Files.readAllLines(Path.of("../../docs/operations/alerts.md")))
        .containsAll(names.stream().map(name -> "## " + name).toList());
  }

  private static List<String> findInRules(String regex) throws Exception {
    List<String> matches =
        Pattern.compile(regex)
            .matcher(Files.readString(RULES_FILE))
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(matches).isNotEmpty();
    return matches;
  }

  private static void waitForMetric(SecuredCluster cluster, String text) throws Exception {
    SecuredCluster.waitUntil(() -> scrapeMetrics(cluster).contains(text));
  }

  private static String scrapeMetrics(SecuredCluster cluster) throws Exception {
    return cluster.sendHttp(HOST, cluster.readToken("read"), "/metrics", null).body();
  }

  private static int getReadinessCode(SecuredCluster cluster) throws Exception {
    return cluster.sendHttp(HOST, null, "/ready", null).statusCode();
  }
}
