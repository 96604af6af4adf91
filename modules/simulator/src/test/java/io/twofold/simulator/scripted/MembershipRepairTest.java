package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.simulator.NodeLayout;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes that join or return after others were removed or have lost their disks. */
final class MembershipRepairTest extends SplittableCluster {
  @Test
  void nodeJoinsAClusterThatWasShrunkToOneNode() {
    nodeLayout = NodeLayout.ONE_HOST;
    startThreeNodes();
    changeCluster(new ClusterChange.SetSetting("replicas", "1"));
    cluster.waitUntilSettled();
    removeNodes(getHost(1), getHost(2));
    world.runFor(1_000);

    Host added = cluster.startJoiningHost(ALL_ROLES);
    changeCluster(new ClusterChange.AddNodes(List.of(added.config().toNewNode())));
    world.runFor(5_000);

    assertThat(getStatus(added).isHealthy()).isTrue();
  }

  @Test
  void nodeResumesOnceTheDriverOfItsUndecidedRecoveryIsRemoved() {
    nodeRoles = Collections.nCopies(5, ALL_ROLES);
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host driver = getHost(4);
    Host member = getHost(2);
    Cancellable silence =
        network.hold(
            Messages.matchSender(driver)
                .and(Messages.matchReceiver(getHost(3)))
                .and(envelope -> envelope.address() == Endpoint.FIRST_NODE_ADDRESS + 4));
    var recovery = requestRecovery(driver, true);
    cluster.waitUntil(
        "the member has stopped its replicas",
        5_000,
        () -> getNodeWarnings(driver, member).contains("cluster recover"));
    member.machine().crash(CrashMode.PROCESS_KILL);
    cluster.waitUntil("the recovery is refused", 60_000, recovery::isCompletedExceptionally);
    silence.cancel();
    world.runFor(5_000);
    changeCluster(new ClusterChange.DrainNodes(List.of(member.toString())));
    removeNodes(driver);

    member.machine().start();
    world.runFor(5_000);

    assertThat(getNodeWarnings(getGateway(), member)).isEmpty();
  }

  @Test
  void replicaThatIsStillCopiedToleratesNoFailure() {
    startThreeNodes();
    assertThat(getHost(0).node().countToleratedFailures()).isEqualTo(1);
    Cancellable silence =
        network.drop(
            Messages.matchEndpoint(Endpoint.RAFT, first.shard())
                .and(Messages.matchReceiver(getHost(2))));

    rebootOnEmptyDisk(getHost(2));
    world.runFor(5_000);
    assertThat(getHost(0).node().countToleratedFailures()).isZero();

    silence.cancel();
    cluster.waitUntilSettled();
    assertThat(getHost(0).node().countToleratedFailures()).isEqualTo(1);

    getHost(2).machine().crash(CrashMode.POWER_LOSS);
    getHost(1).machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertThat(getHost(0).node().countToleratedFailures()).isNegative();
  }

  @Test
  void repeatedRestoreWithOneReplicaRecoversFromAMissedNode() throws IOException {
    nodeRoles = Collections.nCopies(2, ALL_ROLES);
    replicationFactor = 1;
    startCluster(StoreKind.ROWS);
    takeBackup("first");
    restoreWholeCluster();
    commit(first.increment(), second.increment());
    Host.Image earlier = getHost(1).takeImage();
    restoreDisks(List.of());
    Host.Image restored = getHost(1).takeImage();
    getHost(1).restoreImage(earlier);
    startAllNodes();
    world.runFor(5_000);

    rebootOnImage(getHost(1), restored);

    assertThat(tryReadCounts(first, second)).containsExactly(0L, 0L);
  }

  @Test
  void repeatedRestoreRecoversFromOneMissedNodeOfFive() throws IOException {
    assertRepeatedRestoreRecovers(1);
  }

  @Test
  void repeatedRestoreRecoversFromTwoMissedNodesOfFive() throws IOException {
    assertRepeatedRestoreRecovers(2);
  }

  private void assertRepeatedRestoreRecovers(int missedCount) throws IOException {
    nodeRoles = Collections.nCopies(5, ALL_ROLES);
    replicationFactor = 3;
    startCluster(StoreKind.ROWS);
    takeBackup("first");
    restoreWholeCluster();
    commit(first.increment(), second.increment());
    List<Host> missed = List.of(getHost(0), getHost(1)).subList(0, missedCount);
    List<Host.Image> earlier = missed.stream().map(Host::takeImage).toList();
    restoreDisks(List.of());
    List<Host.Image> restored = missed.stream().map(Host::takeImage).toList();
    for (int index = 0; index < missedCount; index++) {
      getHost(index).restoreImage(earlier.get(index));
    }
    startAllNodes();
    world.runFor(5_000);

    for (int index = 0; index < missedCount; index++) {
      rebootOnImage(getHost(index), restored.get(index));
    }

    assertThat(tryReadCounts(first, second)).containsExactly(0L, 0L);
  }

  private void removeNodes(Host... hosts) {
    int remainingCount = cluster.hosts().size() - hosts.length;
    changeCluster(new ClusterChange.RemoveNodes(Stream.of(hosts).map(Host::toString).toList()));
    cluster.waitUntil(
        "the nodes are removed",
        30_000,
        () -> getStatus(getHost(0)).nodes().size() == remainingCount);
    Stream.of(hosts).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
  }
}
