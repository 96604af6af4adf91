package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

@Timeout(180)
class ClusterRemovalTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void removedNodeIsNotReadyWithoutTls(@TempDir Path directory) throws Exception {
    ClusterConfig config = createConfig(Settings.DEFAULTS);
    Path configFile = directory.resolve("cluster.yaml");
    ConfigFile.write(configFile, config);
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true);
        HttpClient http = HttpClient.newHttpClient()) {
      CommandRun.run("cluster", "remove", "--wait", "db0", "--connect=" + cluster.getGrpcAddress())
          .assertSuccess();

      HttpRequest request =
          HttpRequest.newBuilder(URI.create(cluster.getHttpUrl() + "/ready")).build();
      Supplier<HttpResponse<String>> probe =
          () -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
      assertThat(
              Waiting.waitUntil(
                  Duration.ofSeconds(20), () -> probe.get().body().contains("\"removed\":true")))
          .isTrue();
      assertThat(probe.get().statusCode()).isEqualTo(503);
    }
  }

  private static ClusterConfig createConfig(Settings settings) {
    int basePort = Ports.findRandomFreeRange();
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    List<NodeConfig> nodes = new ArrayList<>();
    for (int id = 0; id < 2; id++) {
      int port = basePort + 3 * id;
      nodes.add(new NodeConfig(id, "db" + id, roles, "zone", HOST, port, port + 1, port + 2));
    }

    return new ClusterConfig(
        UUID.randomUUID().toString(),
        new ShardCounts(1, 1, 1),
        1,
        nodes,
        settings.with("log_retention_size", "256KiB"));
  }

  @Test
  @StdIo
  void removalThroughTheRemovedNodeReturnsUnderTls(@TempDir Path directory, StdErr log)
      throws Exception {
    ClusterConfig config = createConfig(Settings.DEFAULTS.with("security", "tls"));
    Path configFile = directory.resolve("cluster.yaml");
    CredentialDirectory.locateBeside(configFile).create(config);
    ConfigFile.write(configFile, config);

    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
      CommandRun removal =
          CommandRun.run(
              "cluster",
              "remove",
              "--wait",
              "db0",
              "--connect=" + cluster.getGrpcAddress(),
              "--ca-file=" + directory.resolve("ca.pem"),
              "--token-file=" + directory.resolve("secrets/admin.token"));

      removal.assertSuccess();
      assertThat(removal.errorOutput()).contains("Every replica is current and in place.");

      // The removed node forgets the leaders after 300 ms without heartbeats.
      Thread.sleep(1_000);
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
      CommandRun status;
      do {
        status =
            CommandRun.run(
                "status",
                "--connect=" + cluster.getGrpcAddress(),
                "--ca-file=" + directory.resolve("ca.pem"),
                "--token-file=" + directory.resolve("secrets/admin.token"));
      } while (status.exitStatus() != 0 && System.nanoTime() < deadlineNanos);
      status.assertSuccess();

      CommandRun.run(
              "cluster",
              "recover",
              "--expel=db0",
              "--connect=" + HOST + ":" + config.nodes().get(1).grpcPort(),
              "--ca-file=" + directory.resolve("ca.pem"),
              "--token-file=" + directory.resolve("secrets/admin.token"))
          .assertFailure("db0 has been removed");
      Waiting.waitUntil(
          Duration.ofSeconds(20), () -> log.capturedString().contains("This node was removed"));
    }
    assertThat(log.capturedString())
        .doesNotContain("SSLEngine closed already")
        .containsOnlyOnce("This node was removed from the cluster");
  }
}
