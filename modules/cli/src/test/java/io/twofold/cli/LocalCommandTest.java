package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.ConfigFile;
import io.twofold.localcluster.LocalCluster;
import io.twofold.localcluster.LocalLayout;
import io.twofold.model.Operation;
import io.twofold.runtime.process.Ports;
import io.twofold.storage.Directories;
import io.twofold.topology.ProductVersions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class LocalCommandTest {
  private static final String ONE_NODE_OF_EACH_ROLE =
      "--coordinator-nodes 1 --row-nodes 1 --document-nodes 1 --row-shards 2 --document-shards 2";

  @TempDir Path directory;

  private record Execution(int exitCode, String output, String errors) {}

  @AfterEach
  void killNodes() {
    if (LocalCluster.exists(directory)) {
      LocalCluster.open(directory).killAll();
    }
  }

  @Test
  void clusterStartsServesEveryWorkloadStopsAndReopens() throws IOException {
    runSuccessfully(
        "local start --base-port " + Ports.findRandomFreeRange() + " " + ONE_NODE_OF_EACH_ROLE);
    JsonNode running = runForJson("local status").get("nodes");
    assertThat(running.findValues("roles"))
        .map(JsonNode::toString)
        .containsExactly("[\"coordinator\"]", "[\"row\"]", "[\"document\"]");
    assertThat(running.findValues("pid")).allMatch(JsonNode::isNumber);

    for (String workload :
        List.of(
            "checkin --untimed-ids", "mixed", "hot-depot", "hot-row", "exclusive", "deadlock")) {
      JsonNode report =
          runForJson("bench " + workload + " --rate 30 --duration 1 --warm-up 1 --vehicles 400");
      assertThat(report.get("audit_passed").asBoolean()).as(workload).isTrue();
    }
    assertThat(
            runForJson(
                    "bench interfaces --features ^(check_in|interactive|scan_100_)$|1kb --duration 1 --warm-up 0 --vehicles 400")
                .get("interactive")
                .findValues("per_second"))
        .hasSize(4);

    assertThat(run("local start --set outcome_retention=60s").errors).contains("stop the cluster");
    assertThat(run("local start --row-shards 4").errors).contains("--row-shards is 4");
    runSuccessfully("local stop");
    assertThat(runForJson("local status").findValues("pid")).hasSize(3).allMatch(JsonNode::isNull);
    assertThat(run("bench checkin").errors).contains("the cluster is stopped");

    runSuccessfully("local start --set outcome_retention=60s");
    try (TwofoldClient client = LocalCluster.open(directory).connect()) {
      assertThat(client.getCatalog().join().collections()).isNotEmpty();
    }
    assertThat(runSuccessfully("status")).contains("outcome_retention: 60s");
    runSuccessfully("cluster set outcome_retention=7d");
    assertThat(runSuccessfully("status"))
        .contains("outcome_retention: 7d", "cluster version: " + ProductVersions.MAX_CLUSTER)
        .containsPattern("STATE +VERSION +ROLES");
  }

  @Test
  void nodeIsReplacedWhileTheClusterKeepsItsData() {
    runSuccessfully(
        "local start --base-port " + Ports.findRandomFreeRange() + " " + ONE_NODE_OF_EACH_ROLE);
    try (TwofoldClient client = LocalCluster.open(directory).connect()) {
      client.createCollection("items");
      client.transact("put", new Operation.DocumentPut("items", "key", "{\"value\":17}"));
      assertThat(run("cluster remove document-node-0").errors).contains("add a node first");

      runSuccessfully("local add --document-nodes 1");
      assertThat(run("cluster recover --expel row-node-0").errors)
          .contains("cannot expel row-node-0, which still answers");
      assertThat(run("cluster drain document-node-0 --wait").errors)
          .contains("Draining document-node-0. 1 shard(s) will move.", "Every replica is current")
          .doesNotContain("0 shard");
      runSuccessfully("cluster remove document-node-0 --wait");
      LocalCluster.open(directory).stop("document-node-0");

      assertThat(runSuccessfully("status"))
          .contains("document-node-1")
          .doesNotContain("document-node-0");
      assertThat(client.read(new Operation.DocumentGet("items", "key", "", false)).toString())
          .contains("17");
      assertThat(
              run("cluster add document-node-0 --config " + directory.resolve("cluster.yaml"))
                  .errors)
          .contains("the removed node document-node-0");
    }
  }

  @Test
  void startAddsConfiguredNodesAndSkipsRemovedOnes() throws IOException {
    runSuccessfully(
        "local start --base-port "
            + Ports.findRandomFreeRange()
            + " "
            + ONE_NODE_OF_EACH_ROLE
            + " --coordinator-shards 1");
    // A failed `local add` leaves such entries.
    LocalCluster cluster = LocalCluster.open(directory);
    ConfigFile.write(cluster.getConfigFile(), LocalLayout.extend(cluster.getConfig(), 1, 1, 1));
    runSuccessfully("local start");
    assertThat(runSuccessfully("status")).contains("row-node-1");

    runSuccessfully("cluster remove --wait " + String.join(" ", cluster.listNodeNames()));
    runSuccessfully("cluster wait");
    runSuccessfully("local stop");
    for (String name : cluster.listNodeNames()) {
      Directories.deleteRecursively(cluster.getDataDirectory(name));
    }
    runSuccessfully("local start");
    assertThat(runSuccessfully("status")).contains("row-node-1").doesNotContain("row-node-0");
  }

  @Test
  void concurrentStartsLeaveNoNodeThatStopMisses() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "local",
                "start",
                "--dir=" + directory,
                "--base-port=" + Ports.findRandomFreeRange()));
    command.addAll(List.of(ONE_NODE_OF_EACH_ROLE.split(" ")));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    for (Process process : List.of(builder.start(), builder.start())) {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    }

    runSuccessfully("local stop");

    String configFile = directory.toRealPath().resolve("cluster.yaml").toString();
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(process -> process.info().commandLine().orElse("").contains(configFile));
  }

  @Test
  void clusterWhoseDataIsMissingDoesNotStart() {
    ConfigFile.write(
        directory.resolve(LocalCluster.CONFIG_FILE_NAME), TestClusters.createCombinedConfig());

    assertThat(run("local start").errors).contains("data is missing");
  }

  @Test
  void startReportsALostShard() throws IOException {
    runSuccessfully(
        "local start --base-port " + Ports.findRandomFreeRange() + " " + ONE_NODE_OF_EACH_ROLE);
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.killAll();
    Files.move(cluster.getDataDirectory("row-node-0"), directory.resolve("unmounted"));

    assertThat(run("local start").errors).contains("the shard is lost");
  }

  @Test
  void invalidOptionsCreateNothing() {
    assertThat(run("local start --row-nodes 2 --replicas 3").errors)
        .contains("replicas is 3, but 2 nodes have the role row");
    assertThat(run("local start --set no_such_setting=1").errors)
        .contains("unknown setting no_such_setting");
    assertThat(run("local status").errors).contains("holds no cluster");
    assertThat(run("bench nonsense").errors).contains("unknown workload 'nonsense'");
    assertThat(directory).isEmptyDirectory();
  }

  private JsonNode runForJson(String arguments) throws IOException {
    return new ObjectMapper().readTree(runSuccessfully(arguments + " --json"));
  }

  private String runSuccessfully(String arguments) {
    Execution execution = run(arguments);
    assertThat(execution.exitCode).as(execution.toString()).isZero();
    return execution.output;
  }

  private Execution run(String arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    List<String> words = new ArrayList<>(List.of(arguments.split(" ")));
    words.add("--dir=" + directory);
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(words.toArray(String[]::new));
    return new Execution(exitCode, output.toString(), errors.toString());
  }
}
