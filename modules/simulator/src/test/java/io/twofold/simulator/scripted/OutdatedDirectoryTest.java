package io.twofold.simulator.scripted;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Nodes that reboot on old images of their data directories. */
final class OutdatedDirectoryTest extends ScriptedCluster {
  @Test
  @ExpectedToFail(
      value = "a shard with one replica has no peer that detects the rollback",
      withExceptions = MultipleFailuresError.class)
  void onlyReplicaOnAnImageFromAnEarlierStartServesNoPartialTransaction() {
    nodeRoles = List.of(List.of(Role.COORDINATOR, Role.DOCUMENT), List.of(Role.ROW));
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Host rowHost = getLeader(first.shard());
    Host.Image image = rowHost.takeImage();
    restartNodes(Role.ROW);
    commit(first.increment(), document.increment());
    world.runFor(2_000);

    rowHost.machine().crash(CrashMode.POWER_LOSS);
    rowHost.restoreImage(image);
    rowHost.machine().start();
    world.runFor(5_000);
    Reply reply = call(createOneShot(ID, 2_000, first.read(), document.read()));

    List<Long> counts = reply.results().stream().map(Tally::parseCount).toList();
    assertSoftly(softly -> softly.assertThat(counts).isIn(List.of(), List.of(1L, 1L)));
  }

  @Test
  @ExpectedToFail(
      value = "the images confirm each other, and no member contacts a removed node",
      withExceptions = MultipleFailuresError.class)
  void removedFoundersOnOldImagesLoseNoCommitWhileTheMembersRun() {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    nodeRoles = Collections.nCopies(3, roles);
    startCluster(StoreKind.ROWS);
    List<Host> founders = List.copyOf(cluster.hosts());
    List<Host.Image> images = founders.stream().map(Host::takeImage).toList();
    addNodes(3, roles);
    ClusterService member = cluster.hosts().getLast().node().cluster();
    waitFor(
        member.changeCluster(
            new ClusterChange.RemoveNodes(founders.stream().map(Host::toString).toList())));
    cluster.waitUntil(
        "the founders are removed", 30_000, () -> member.getStatus().join().nodes().size() == 3);

    founders.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(5_000);
    founders.forEach(host -> host.restoreImage(images.get(host.id())));
    founders.forEach(host -> host.machine().start());
    world.runFor(10_000);
    Reply reply = callGateway(founders.getFirst(), createOneShot(ID, 2_000, first.increment()));

    Reply read =
        callGateway(cluster.hosts().getLast(), createOneShot(createId(), 2_000, first.read()));
    long count = Tally.parseCount(read.results().getFirst());
    assertSoftly(softly -> softly.assertThat(count).isEqualTo(reply.isCommitted() ? 1 : 0));
  }
}
