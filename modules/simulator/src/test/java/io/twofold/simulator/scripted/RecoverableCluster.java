package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A scripted cluster with the steps of failures beyond the bound, and of {@code cluster recover}.
 */
abstract class RecoverableCluster extends RestorableCluster {
  static final List<Role> ALL_ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  final Host getHost(int nodeId) {
    return cluster.hosts().get(nodeId);
  }

  final void startThreeNodes(String... overrides) {
    nodeRoles = Collections.nCopies(3, ALL_ROLES);
    startCluster(StoreKind.ROWS, overrides);
    cluster.waitUntilSettled();
  }

  final CompletableFuture<ClusterStatus> requestRecovery(
      Host gateway, boolean allowsSalvage, Host... expelledHosts) {
    List<String> names = Stream.of(expelledHosts).map(Host::toString).toList();
    return gateway.node().cluster().changeCluster(new ClusterChange.Recover(names, allowsSalvage));
  }

  final ClusterStatus recoverWithout(Host... expelledHosts) {
    ClusterStatus status = waitFor(requestRecovery(getGateway(), false, expelledHosts));
    Stream.of(expelledHosts).forEach(cluster::recordExpulsion);
    world.runFor(3_000);
    return status;
  }

  /** Returns the losses. */
  final List<String> salvageWithout(Host... expelledHosts) {
    ClusterStatus status = waitFor(requestRecovery(getGateway(), true, expelledHosts));
    world.runFor(3_000);
    return status.recovery().losses();
  }

  /** Asserts that a recovery is INVALID and starts no epoch, and returns its message. */
  final String getRefusalWithout(Host... expelledHosts) {
    long epoch = getStatus(getGateway()).recovery().epoch();
    CompletableFuture<ClusterStatus> result = requestRecovery(getGateway(), false, expelledHosts);
    world.runUntil("the recovery ends", 30_000, result::isDone);
    world.runFor(3_000);
    assertThat(result).isCompletedExceptionally();
    assertThat(((TwofoldException) result.exceptionNow()).getStatus()).isEqualTo(Status.INVALID);
    assertThat(getStatus(getGateway()).recovery().epoch()).isEqualTo(epoch);
    return result.exceptionNow().getMessage();
  }

  /**
   * Runs {@code writes} so that only the leader of {@code shard} keeps them: one follower is
   * stopped meanwhile, and the other is rolled back. Then stops that leader, reboots every other
   * node, and returns the leader.
   */
  final Host loseWrites(ShardId shard, Runnable writes) {
    world.runFor(300);
    Host leader = getLeader(shard);
    List<Host> followers =
        listReplicaNodeIds(shard).stream()
            .map(this::getHost)
            .filter(host -> !host.equals(leader))
            .toList();
    followers.getLast().machine().crash(CrashMode.POWER_LOSS);
    Host.Image image = followers.getFirst().takeImage();
    writes.run();
    world.runFor(300);
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    followers.getFirst().restoreImage(image);
    cluster.hosts().stream()
        .filter(host -> !host.equals(leader))
        .forEach(host -> host.machine().start());
    world.runFor(3_000);
    return leader;
  }

  final void stopAllNodes() {
    cluster.hosts().forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
  }

  final void rebootOnImage(Host host, Host.Image image) {
    host.machine().crash(CrashMode.POWER_LOSS);
    host.restoreImage(image);
    host.machine().start();
    world.runFor(5_000);
  }

  final void rebootOnEmptyDisk(Host host) {
    host.machine().crash(CrashMode.POWER_LOSS);
    host.eraseDisk();
    host.machine().start();
  }

  /** Returns an empty list if the cluster refuses the read. */
  final List<Long> tryReadCounts(Tally... tallies) {
    Operation[] reads = Stream.of(tallies).map(Tally::read).toArray(Operation[]::new);
    return call(createOneShot(createId(), 2_000, reads)).results().stream()
        .map(Tally::parseCount)
        .toList();
  }

  final ClusterStatus getStatus(Host observer) {
    return waitFor(observer.node().cluster().getStatus());
  }

  /** Returns what {@code observer} shows about the node {@code subject}. */
  final String getNodeWarnings(Host observer, Host subject) {
    return getStatus(observer).nodes().stream()
        .filter(node -> node.id() == subject.id())
        .flatMap(node -> node.warnings().stream())
        .collect(Collectors.joining("; "));
  }

  final String getWarnings(Host observer, ShardId shard) {
    return getStatus(observer).shards().stream()
        .filter(status -> status.shard().equals(shard))
        .flatMap(status -> status.warnings().stream())
        .collect(Collectors.joining("; "));
  }
}
