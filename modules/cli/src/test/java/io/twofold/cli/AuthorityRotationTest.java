package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AuthorityRotationTest {
  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

  @TempDir Path directory;

  /** Only one node restarts, so that it needs new connections to nodes that are a step behind. */
  @Test
  void clusterCommitsThroughEachStep() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, HOSTS.toArray(String[]::new))) {
      cluster.startNodes();
      String oldAuthority = Files.readString(cluster.getCaFile());
      cluster.issue("authority", "add").assertSuccess();
      try (TwofoldClient client = cluster.connect("admin")) {
        client.createCollection("trips");
        distributeFiles(cluster, client, "add");
        for (String step : List.of("switch", "retire")) {
          cluster.issue("authority", step).assertSuccess();
          distributeFiles(cluster, client, step);
        }
      }
      for (String host : HOSTS) {
        assertThat(cluster.sendHttp(host, null, "/ready", null).statusCode()).isEqualTo(200);
      }

      assertThat(cluster.getCaFile()).content().doesNotContain(oldAuthority);
      Files.writeString(cluster.getCaFile(), oldAuthority);
      assertThatThrownBy(() -> cluster.sendHttp(HOSTS.getFirst(), null, "/ready", null))
          .isInstanceOf(SSLHandshakeException.class);
    }
  }

  private static void distributeFiles(SecuredCluster cluster, TwofoldClient client, String step)
      throws Exception {
    cluster.copyCredentials(HOSTS.getLast());
    cluster.restartNode(HOSTS.getLast());
    cluster.waitUntilSettled();
    for (String host : HOSTS) {
      cluster.copyCredentials(host);
      assertThat(client.transact(step + host, Operations.putDocument("trips", host, "{}")).status())
          .isEqualTo(Status.COMMITTED);
    }
    // Nodes load their files within about a second.
    Thread.sleep(1_500);
  }

  @Test
  void nodeThatMissesTheSwitchIsNamedAndThenDisconnected() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, HOSTS.toArray(String[]::new))) {
      cluster.issue("authority", "add").assertSuccess();
      cluster.startNodes();
      String forgottenHost = HOSTS.getLast();
      List<String> otherHosts = HOSTS.subList(0, HOSTS.size() - 1);
      Supplier<Stream<NodeStatus>> nodes =
          () -> cluster.getStatus(HOSTS.getFirst()).nodes().stream();

      cluster.issue("authority", "switch").assertSuccess();
      for (String host : otherHosts) {
        cluster.copyCredentials(host);
      }
      SecuredCluster.waitUntil(
          () ->
              nodes
                  .get()
                  .filter(node -> node.warnings().toString().contains("old authority"))
                  .map(NodeStatus::name)
                  .toList()
                  .equals(List.of(forgottenHost)));

      cluster.issue("authority", "retire").assertSuccess();
      for (String host : otherHosts) {
        cluster.copyCredentials(host);
      }
      SecuredCluster.waitUntil(
          () ->
              nodes
                  .get()
                  .filter(NodeStatus::reachable)
                  .map(NodeStatus::name)
                  .toList()
                  .equals(otherHosts));
    }
  }

  @Test
  void switchNamesANodeWhoseFileWasMovedAway() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, HOSTS.toArray(String[]::new))) {
      cluster.issue("authority", "add").assertSuccess();
      Files.delete(cluster.getCaFile().resolveSibling("nodes/127.0.0.3.pem"));

      assertThat(cluster.issue("authority", "switch").errorOutput())
          .contains("nodes/ has no file of 127.0.0.3.", "issue certificate");
    }
  }

  @Test
  void stepsOutOfOrderChangeNothing() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, HOSTS.getFirst())) {
      cluster.issue("authority", "switch").assertFailure("'add' first");
      cluster.issue("authority", "retire").assertFailure("'add' first");
      cluster.issue("authority", "add").assertSuccess();
      String authorities = Files.readString(cluster.getCaFile());
      cluster.issue("authority", "add").assertFailure("two authorities");
      cluster.issue("authority", "retire").assertFailure("'switch' first");
      assertThat(cluster.getCaFile()).hasContent(authorities);
    }
  }
}
