package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members learn of a change even if they get no heartbeat from the node that proposed it. */
final class MetadataPropagationTest extends ScriptedCluster {
  @Test
  void collectionCreatedThroughARemovedNodeIsWritable() {
    nodeRoles = Collections.nCopies(2, List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT));
    replicationFactor = 1;
    startCluster(StoreKind.DOCUMENTS);
    Host removed = cluster.hosts().getLast();
    ClusterService member = cluster.hosts().getFirst().node().cluster();
    waitFor(member.changeCluster(new ClusterChange.RemoveNodes(List.of(removed.toString()))));
    cluster.waitUntil(
        "the node is removed", 30_000, () -> member.getStatus().join().nodes().size() == 1);
    world.runFor(1_000);

    waitFor(removed.node().cluster().changeSchema(new SchemaChange.CreateCollection("created")));
    Operation put = new Operation.DocumentPut("created", "key", "{}");
    Reply reply = callGateway(removed, createOneShot(ID, LONG_TIMEOUT_MS, put));

    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
  }
}
