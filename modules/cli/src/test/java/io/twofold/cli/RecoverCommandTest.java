package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.CredentialDirectory;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import io.twofold.runtime.system.SystemRuntime;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recovers, and then salvages, three nodes with real disks and sockets. */
@Timeout(180)
class RecoverCommandTest {
  private static final String HOST = "127.0.0.1";
  private static final Operation READ = new Operation.DocumentGet("items", "key", "", false);

  private final Map<Integer, NodeProcess> processes = new TreeMap<>();
  private ClusterConfig config;
  private Path configFile;
  @TempDir Path directory;

  @AfterEach
  void stopNodes() throws IOException {
    processes.values().parallelStream().forEach(NodeProcess::close);
    processes.clear();
    SystemRuntime.deleteSyncMarkers(config.clusterId(), config.settings());
  }

  @Test
  void clusterIsRecoveredAndThenSalvaged() throws Exception {
    createCluster("none");
    String address = HOST + ":" + config.nodes().getFirst().grpcPort();
    try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
      client.createCollection("items");
      client.transact("first", new Operation.DocumentPut("items", "key", "[1]"));
    }
    stopNodes();
    startNodes(0, 1);
    waitUntil(status -> status.nodes().get(1).reachable());

    CommandRun.run("cluster", "recover", "--connect", address, "--expel", "db1")
        .assertFailure("db1, which still answers");
    assertThat(
            CommandRun.run("cluster", "recover", "--connect", address, "--expel", "db2", "--json")
                .assertSuccess())
        .isEqualToIgnoringWhitespace(
            "{\"epoch\":1,\"expelled_nodes\":[\"db2\"],\"salvaged\":false,\"losses\":[]}");
    startNodes(2);
    waitUntil(status -> status.isHealthy() && status.nodes().size() == 2);
    try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
      assertThat(
              client
                  .transact("second", new Operation.DocumentAppend("items", "key", "", "2", false))
                  .isCommitted())
          .isTrue();
    }

    processes.remove(1).close();
    waitUntil(status -> !status.nodes().get(1).reachable());
    String token = post("change-tokens", "").replaceAll("(?s).*([0-9a-f]{48}).*", "$1");
    assertThat(post("cluster/recover?change_token=" + token, "{\"expel\":[\"db1\"]}"))
        .contains("INVALID", "1 of 3 replicas are usable");
    assertThat(
            post("cluster/recover?change_token=" + token, "{\"expel\":[\"db1\"],\"salvage\":true}"))
        .contains("\"salvaged\":true");
    waitUntil(ClusterStatus::isServing);
    assertThat(CommandRun.run("status", "--connect", address).output()).contains("LOSS row-0");
    assertBackupRestoresOnlyWithAcceptedLoss(address);
  }

  @Test
  void expelledNodeLearnsOfThatDespiteItsRevokedCertificate() throws Exception {
    createCluster("tls");
    processes.remove(2).close();
    waitUntil(status -> status.nodes().get(1).reachable() && !status.nodes().get(2).reachable());
    processes
        .get(0)
        .node()
        .cluster()
        .changeCluster(new ClusterChange.Recover(List.of("db2"), false))
        .join();
    for (int nodeId : List.of(0, 1)) {
      waitUntil(nodeId, status -> status.nodes().size() == 2);
    }

    startNodes(2);

    waitUntil(2, ClusterStatus::isFromRemovedNode);
  }

  private void assertBackupRestoresOnlyWithAcceptedLoss(String address) throws IOException {
    Path backup = directory.resolve("backup");
    CommandRun.run("backup", "--connect", address, "--output", backup).assertSuccess();
    Path newFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("new"), config.shardCounts(), Settings.DEFAULTS);

    CommandRun.run("export", "--backup", backup, "--output", directory.resolve("export"))
        .assertFailure("salvaged");
    CommandRun.run("restore", "--backup", backup, "--config", newFile, "--name", "only")
        .assertFailure("--accept-loss", "row-0");
    CommandRun.run(
            "restore", "--backup", backup, "--accept-loss", "--config", configFile, "--name", "db1")
        .assertFailure("cluster_id is still");
    CommandRun.run(
            "restore", "--backup", backup, "--accept-loss", "--config", newFile, "--name", "only")
        .assertSuccess();

    try (EmbeddedCluster restored = new EmbeddedCluster(newFile, false)) {
      assertThat(((Result.Document) restored.commit(null, READ).results().getFirst()).json())
          .isEqualTo("[1,2]");
    }
  }

  private void createCluster(String security) throws Exception {
    int basePort = Ports.findRandomFreeRange();
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    List<NodeConfig> nodes =
        IntStream.range(0, 3)
            .mapToObj(
                id ->
                    new NodeConfig(
                        id,
                        "db" + id,
                        roles,
                        "zone" + id,
                        HOST,
                        basePort + id,
                        basePort + 3 + id,
                        basePort + 6 + id))
            .toList();
    config =
        new ClusterConfig(
            UUID.randomUUID().toString(),
            new ShardCounts(1, 1, 1),
            3,
            nodes,
            Settings.DEFAULTS.with("log_retention_size", "256KiB").with("security", security));
    configFile = LocalCluster.create(directory.resolve("old"), config).getConfigFile();
    if (security.equals("tls")) {
      CredentialDirectory.locateBeside(configFile).create(config);
    }
    startNodes(0, 1, 2);
    waitUntil(ClusterStatus::isSettled);
  }

  private void startNodes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      NodeConfig node = config.nodes().get(nodeId);
      processes.put(
          nodeId,
          NodeProcess.start(
              config,
              node,
              HOST,
              NodeSecurity.load(configFile, config, node.name(), HOST),
              ConfigFile.getDataDirectory(configFile, node.name()),
              1));
    }
  }

  private void waitUntil(Predicate<ClusterStatus> condition) {
    waitUntil(0, condition);
  }

  private void waitUntil(int nodeId, Predicate<ClusterStatus> condition) {
    ClusterService service = processes.get(nodeId).node().cluster();
    assertThat(
            Waiting.waitUntil(
                Duration.ofMinutes(1), () -> condition.test(service.getStatus().join())))
        .as(() -> service.getStatus().join().toString())
        .isTrue();
  }

  private String post(String path, String body) throws IOException, InterruptedException {
    URI uri =
        URI.create(
            "http://%s:%d/v1/%s".formatted(HOST, config.nodes().getFirst().httpPort(), path));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
              HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }
}
