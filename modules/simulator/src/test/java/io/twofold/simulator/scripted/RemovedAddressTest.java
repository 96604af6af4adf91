package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.Role;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.topology.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RemovedAddressTest extends ScriptedCluster {
  @Test
  void removedNodeIsContactedOnlyUntilAMemberHasItsAddress() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT), List.of(Role.ROW));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    ClusterService service = getGateway().node().cluster();
    Host removed = cluster.hosts().getLast();
    waitFor(service.changeCluster(new ClusterChange.RemoveNodes(List.of(removed.toString()))));
    cluster.waitUntil(
        "the node is removed", 30_000, () -> service.getStatus().join().nodes().size() == 1);
    removed.machine().crash(CrashMode.POWER_LOSS);
    assertThat(countMessagesTo(removed)).isPositive();

    NodeConfig old = removed.config();
    NodeConfig successor =
        new NodeConfig(
            2,
            "node-2",
            old.roles(),
            old.zone(),
            old.host(),
            old.peerPort(),
            old.grpcPort(),
            old.httpPort());
    waitFor(service.changeCluster(new ClusterChange.AddNodes(List.of(successor.toNewNode()))));

    assertThat(countMessagesTo(removed)).isZero();
  }

  private int countMessagesTo(Host host) {
    world.runFor(2_000);
    Interceptor interceptor = network.record(matchReceiver(host));
    world.runFor(1_000);
    return interceptor.messages().size();
  }
}
