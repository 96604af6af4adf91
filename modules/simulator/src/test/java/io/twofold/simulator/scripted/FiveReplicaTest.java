package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.simulator.NodeLayout;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.topology.ClusterConfig;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five replicas in three zones, and changes of the replica count (R38). */
class FiveReplicaTest extends ScriptedCluster {
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
  private static final long MAX_OUTAGE_MS = 2_000;
  private static final int APPEND_REPLY_KIND = 1;

  private long commitCount;

  FiveReplicaTest() {
    nodeLayout = NodeLayout.THREE_ZONES;
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,4", "1,2"})
  void lossOfTwoNodesOfEveryRoleIsBrief(int firstIndex, int secondIndex) {
    startFiveNodesOfEachRole(5);

    listHosts(firstIndex, secondIndex).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));

    assertThatOutageIsBrief();
  }

  @Test
  void partitionOfAZoneIsBrief() {
    startFiveNodesOfEachRole(5);
    Map<Boolean, List<Integer>> sides =
        cluster.hosts().stream()
            .map(Host::id)
            .collect(Collectors.partitioningBy(id -> id % 3 == 1));

    network.partition(sides.get(true), sides.get(false));

    assertThatOutageIsBrief();
  }

  @Test
  void isolatedGatewayReleasesItsClientsWithinASecond() {
    startFiveNodesOfEachRole(5);
    Host gateway = getLeader(COORDINATOR);
    network.isolate(gateway.id());
    long startMs = world.nowMs();

    Reply reply = callGateway(gateway, createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));

    assertThat(reply.status()).isIn(Status.UNKNOWN, Status.RETRY);
    assertThat(world.nowMs() - startMs).isLessThan(1_000);
  }

  @Test
  void rebootedNodeVotesAgainWhileAnotherIsSilent() {
    startFiveNodesOfEachRole(5);

    listHosts(0).forEach(host -> host.machine().pause());
    listHosts(1).forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    assertThatOutageIsBrief();

    world.runFor(3_000);
    listHosts(2).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    assertThatOutageIsBrief();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoDamagedDisksRecoverWithoutAnOperator(boolean areEmpty) {
    startFiveNodesOfEachRole(5);
    Map<Host, Host.Image> images = takeImages(listHosts(0, 1));
    commitIncrement();

    restoreImages(images, areEmpty ? Host::eraseDisk : _ -> {});

    assertThatOutageIsBrief();
    cluster.waitUntilSettled();
    listHosts(2, 3).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    assertThatOutageIsBrief();
  }

  @ParameterizedTest
  @CsvSource({"3,5", "5,3", "1,3", "3,1", "1,5"})
  void countChangesUnderLoadAndSurvivesARebootOfAllNodes(int oldCount, int newCount) {
    nodeLayout = newCount == 1 ? NodeLayout.ONE_HOST : nodeLayout;
    startFiveNodesOfEachRole(oldCount);

    changeReplicaCount(newCount);
    ROLES.forEach(this::restartNodes);

    ClusterStatus status = fetchStatus();
    assertThat(status.settings()).containsEntry("replicas", Integer.toString(newCount));
    assertThat(status.shards()).allMatch(shard -> shard.replicas().size() == newCount);
    assertThat(readCounts(first, second)).containsOnly(commitCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWhoseFileHasTheNewCountRejoins(boolean isDiskEmpty) {
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS);
    addNodes(2, ROLES);
    changeReplicaCount(5);
    ClusterConfig old = cluster.config();
    Host host = cluster.hosts().get(1);

    host.machine().crash(CrashMode.POWER_LOSS);
    host.setClusterConfig(
        new ClusterConfig(old.clusterId(), old.shardCounts(), 5, old.nodes(), 3, old.settings()));
    if (isDiskEmpty) {
      host.eraseDisk();
    }
    host.machine().start();

    world.runFor(1_000);
    cluster.waitUntilSettled();
    assertThat(fetchStatus().nodes()).allMatch(ClusterStatus.NodeStatus::reachable);
  }

  @Test
  void copyOfTheOnlyReplicaDoesNotLeadAloneAfterTheCountHasRisen() {
    startFiveNodesOfEachRole(1);
    Host leader = getLeader(first.shard());
    Map<Host, Host.Image> images = takeImages(List.of(leader));
    waitFor(requestReplicaCount(3));
    world.runFor(300);
    cluster.waitUntilSettled();
    commitIncrement();

    network.drop(
        Messages.matchEndpoint(Endpoint.RAFT, first.shard())
            .and(Messages.matchSender(leader).or(Messages.matchReceiver(leader))));
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW))
        .forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    restoreImages(images, _ -> {});
    world.runFor(5_000);

    assertThat(fetchStatus().shards())
        .filteredOn(shard -> shard.shard().equals(first.shard()))
        .flatMap(ClusterStatus.ShardStatus::warnings)
        .anyMatch(warning -> warning.startsWith(leader + ": the data directory is an older copy"));
  }

  @Test
  void growthEndsOnlyOnceEveryOldVoterHasTheNewConfiguration() {
    startFiveNodesOfEachRole(3);
    String followerName = fetchShardStatus().replicas().getLast();
    Cancellable lostMessages =
        network.drop(
            Messages.matchEndpoint(Endpoint.RAFT, first.shard())
                .and(sent -> followerName.equals("node-" + sent.receiverNodeId())));

    waitFor(requestReplicaCount(5));
    world.runFor(10_000);
    assertThat(fetchShardStatus().movingTo()).hasSize(5);

    lostMessages.cancel();
    cluster.waitUntilSettled();
    assertThat(fetchShardStatus().replicas()).hasSize(5);
  }

  @Test
  void growthThatSupersedesAnUnreportedReductionAlsoAwaitsEveryVoter() {
    startFiveNodesOfEachRole(5, "moves_per_node=8");
    Cancellable lostReports =
        network.drop(
            Messages.matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
                .and(sent -> sent.senderNodeId() / 5 == ROLES.indexOf(Role.ROW)));
    waitFor(requestReplicaCount(3));
    world.runFor(3_000);
    assertThat(fetchShardStatus().movingTo()).hasSize(3);
    String followerName = fetchShardStatus().movingTo().getLast();
    Cancellable lostMessages =
        network.drop(
            Messages.matchEndpoint(Endpoint.RAFT, first.shard())
                .and(sent -> followerName.equals("node-" + sent.receiverNodeId())));
    world.runFor(2_000);

    waitFor(requestReplicaCount(5));
    world.runFor(1_000);
    lostReports.cancel();
    world.runFor(10_000);
    assertThat(fetchShardStatus().movingTo()).hasSize(5);

    lostMessages.cancel();
    cluster.waitUntilSettled();
  }

  @Test
  void replacedLeaderIsNotTakenForAnOlderCopyOfTheOnlyReplica() {
    nodeLayout = NodeLayout.ONE_HOST;
    nodeRoles = Collections.nCopies(3, ROLES);
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    // The cut's views keep the former leaders running, and they hear of no later term.
    waitFor(
        getGateway().node().cluster().exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()));
    for (ShardId shard : cluster.config().createFoundingMap().listAllShards()) {
      network.drop(
          Messages.matchEndpoint(Endpoint.RAFT, shard)
              .and(Messages.matchReceiver(getLeader(shard)))
              .and(sent -> sent.payload()[0] != APPEND_REPLY_KIND));
    }

    changeReplicaCount(1);
    world.runFor(1_000);

    assertThat(fetchStatus().isServing()).isTrue();
  }

  @Test
  void onlyReplicaMovesToANodeWhoseOtherShardsStillHaveThree() {
    nodeLayout = NodeLayout.ONE_HOST;
    nodeRoles = Collections.nCopies(5, ROLES);
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();

    waitFor(requestReplicaCount(1));
    waitFor(
        getGateway()
            .node()
            .cluster()
            .changeCluster(new ClusterChange.DrainNodes(List.of("node-0", "node-1", "node-2"))));
    cluster.waitUntilSettled();

    assertThat(fetchStatus().shards())
        .flatMap(ClusterStatus.ShardStatus::replicas)
        .containsOnly("node-3", "node-4");
  }

  @Test
  void oneOfTwoDeadReplicasIsRebuiltOnTheOnlySpareNode() {
    replicationFactor = 5;
    nodeRoles = Collections.nCopies(6, ROLES);
    startCluster(StoreKind.ROWS, "dead_node_timeout=1s");

    cluster.hosts().subList(0, 2).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(10_000);

    assertThat(fetchStatus().shards())
        .allSatisfy(
            shard ->
                assertThat(shard.replicas())
                    .hasSize(5)
                    .contains("node-2", "node-3", "node-4", "node-5"));
  }

  @Test
  void deadZoneIsNotRebuiltAsAMajorityInAnother() {
    replicationFactor = 5;

    nodeRoles = Collections.nCopies(9, ROLES);
    startCluster(StoreKind.ROWS, "dead_node_timeout=1s");

    List.of(0, 3, 6).forEach(id -> cluster.hosts().get(id).machine().crash(CrashMode.POWER_LOSS));
    world.runFor(10_000);

    for (ClusterStatus.ShardStatus shard : fetchStatus().shards()) {
      assertThat(shard.replicas()).filteredOn(name -> name.matches("node-[147]")).hasSize(2);
      assertThat(shard.replicas()).filteredOn(name -> name.matches("node-[258]")).hasSize(2);
    }
  }

  private void startFiveNodesOfEachRole(int replicaCount, String... overrides) {
    replicationFactor = replicaCount;
    nodeRoles =
        ROLES.stream().flatMap(role -> Collections.nCopies(5, List.of(role)).stream()).toList();
    startCluster(StoreKind.ROWS, overrides);
    commitIncrement();
    world.runFor(1_000);
    cluster.waitUntilSettled();
  }

  /** Returns the hosts that have one of {@code indexes} among the five of their role. */
  private List<Host> listHosts(Integer... indexes) {
    return cluster.hosts().stream()
        .filter(host -> List.of(indexes).contains(host.id() % 5))
        .toList();
  }

  private static Map<Host, Host.Image> takeImages(List<Host> hosts) {
    Map<Host, Host.Image> images = new LinkedHashMap<>();
    hosts.forEach(host -> images.put(host, host.takeImage()));
    return images;
  }

  private static void restoreImages(Map<Host, Host.Image> images, Consumer<Host> beforeStart) {
    images.forEach(
        (host, image) -> {
          host.machine().crash(CrashMode.POWER_LOSS);
          host.restoreImage(image);
          beforeStart.accept(host);
          host.machine().start();
        });
  }

  private CompletableFuture<?> requestReplicaCount(int count) {
    return getGateway()
        .node()
        .cluster()
        .changeCluster(new ClusterChange.SetSetting("replicas", Integer.toString(count)));
  }

  private void changeReplicaCount(int count) {
    waitFor(requestReplicaCount(count));
    cluster.waitUntil(
        "all replicas have moved",
        30_000,
        () -> {
          commitIncrement();
          return fetchStatus().isSettled();
        });
  }

  private ClusterStatus fetchStatus() {
    return waitFor(getGateway().node().cluster().getStatus());
  }

  private ClusterStatus.ShardStatus fetchShardStatus() {
    return fetchStatus().shards().stream()
        .filter(shard -> shard.shard().equals(first.shard()))
        .findFirst()
        .orElseThrow();
  }

  /** Resends one increment of both tallies until it commits. */
  private void commitIncrement() {
    Request request =
        createOneShot(createId(), SHORT_TIMEOUT_MS, first.increment(), second.increment());
    cluster.waitUntil("the increment commits", 30_000, () -> call(request).isCommitted());
    commitCount++;
  }

  private void assertThatOutageIsBrief() {
    long startMs = world.nowMs();
    commitIncrement();
    assertThat(world.nowMs() - startMs).isLessThan(MAX_OUTAGE_MS);
    world.runFor(startMs + MAX_OUTAGE_MS - world.nowMs());
    assertThat(fetchStatus().isServing()).isTrue();
    Request read = createOneShot(createId(), SHORT_TIMEOUT_MS, first.read(), second.read());
    assertThat(call(read).results())
        .map(Tally::parseCount)
        .containsExactly(commitCount, commitCount);
  }
}
