package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Status;
import io.twofold.simulation.CrashMode;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node does not join a cluster whose addresses differ from those in its file (R20). */
class ChangedAddressTest extends ScriptedCluster {
  private static final int NODE_ID = 3;

  private final List<String> haltMessages = new ArrayList<>();

  @BeforeEach
  void startClusterAndStopNode() {
    world.setHaltHandler((_, cause) -> haltMessages.add(cause.getMessage()));
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    cluster.hosts().get(NODE_ID).machine().crash(CrashMode.PROCESS_KILL);
  }

  @ParameterizedTest
  @CsvSource({"3, staging, 1", "3, host-3, 9", "0, staging, 1"})
  void directoryDoesNotStartUnderOtherAddresses(int changedId, String host, int peerPort) {
    startNode(changeAddress(changedId, host, peerPort, 3));

    assertThat(haltMessages)
        .singleElement()
        .asString()
        .contains("node-" + changedId, "host-" + changedId + ":1", host + ":" + peerPort);

    startNode(cluster.config());
    cluster.waitUntilSettled();
    assertThat(haltMessages).hasSize(1);
  }

  @Test
  void emptyDirectoryAtAnotherAddressDoesNotReplaceAMember() {
    cluster.hosts().get(NODE_ID).eraseDisk();

    startNode(changeAddress(NODE_ID, "staging", 1, 3));

    assertThat(haltMessages).singleElement().asString().contains("host-3:1", "staging:1");
    assertThat(waitFor(submit(ID, first.increment())).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void httpPortMayChange() {
    startNode(changeAddress(NODE_ID, "host-3", 1, 9));

    assertThat(haltMessages).isEmpty();
  }

  @Test
  void changedPortIsReportedUntilItIsApplied() {
    ClusterConfig changed = changeAddress(NODE_ID, "host-3", 1, 9);
    ClusterService service = getGateway().node().cluster();
    startNode(changed);
    assertThat(waitFor(service.getStatus()).nodes().get(NODE_ID).warnings().toString())
        .contains("http_port 9", "cluster add node-3");

    waitFor(
        service.changeCluster(
            new ClusterChange.AddNodes(List.of(changed.nodes().get(NODE_ID).toNewNode()))));
    world.runFor(1_000);

    ClusterStatus.NodeStatus node = waitFor(service.getStatus()).nodes().get(NODE_ID);
    assertThat(node.httpPort()).isEqualTo(9);
    assertThat(node.warnings()).isEmpty();
  }

  @Test
  void nodeStartsAfterAPeerHasLeftItsAddressToANewNode() {
    NodeConfig old = cluster.config().nodes().getLast();
    NodeConfig successor =
        new NodeConfig(
            9,
            "node-9",
            old.roles(),
            old.zone(),
            old.host(),
            old.peerPort(),
            old.grpcPort(),
            old.httpPort());

    startNode(changeAddress(old.id(), old.host(), 7, 8).withAddedNodes(List.of(successor)));

    assertThat(haltMessages).isEmpty();
  }

  private void startNode(ClusterConfig config) {
    cluster.hosts().get(NODE_ID).setClusterConfig(config);
    cluster.hosts().get(NODE_ID).machine().start();
    world.runFor(3_000);
  }

  private ClusterConfig changeAddress(int nodeId, String host, int peerPort, int httpPort) {
    ClusterConfig config = cluster.config();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    NodeConfig old = nodes.get(nodeId);
    nodes.set(
        nodeId,
        new NodeConfig(
            nodeId, old.name(), old.roles(), old.zone(), host, peerPort, old.grpcPort(), httpPort));
    return new ClusterConfig(
        config.clusterId(),
        config.shardCounts(),
        config.replicationFactor(),
        nodes,
        config.settings());
  }
}
