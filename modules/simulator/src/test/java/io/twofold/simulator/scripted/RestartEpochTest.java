package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterChange;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulator.Host;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rules of the restart epoch (R301 to R305). Nodes 0 to 2 are the coordinators, 3 to 5 hold the
 * rows, and 6 to 8 the documents.
 */
final class RestartEpochTest extends RecoverableCluster {
  private static final String ADOPTIONS = "twofold.restart.epochs.adopted";
  private static final String REVOCATIONS = "twofold.restart.epochs.revoked";
  private static final int SURVEY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 10;
  private static final int OFFER_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 14;
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 15;
  private static final int SURVEY_TIMEOUT_MS = 30_000;
  private static final int APPEND_KIND = 0;

  private static final List<Integer> ROW_IDS = List.of(3, 4, 5);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void powerLossOfAllNodesTakesOneEpochAndNoOperator(int replicaCount) {
    replicationFactor = replicaCount;
    nodeRoles = Collections.nCopies(5, ALL_ROLES);
    startCluster(StoreKind.ROWS);
    commit(first.increment());

    cluster.hosts().forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(300);
    cluster.waitUntilHealthy();

    assertThat(readCounts(first)).containsExactly(1L);
    assertThat(world.getCounter(ADOPTIONS)).isEqualTo(5);
  }

  @Test
  void rebootDuringTheCatchUpOfAnotherVoterTakesNoEpoch() {
    startThreeNodes();
    Host leader = getLeader(first.shard());
    List<Host> followers = cluster.hosts().stream().filter(host -> !host.equals(leader)).toList();
    Cancellable lostAppends =
        network.drop(
            matchEndpoint(Endpoint.RAFT, first.shard())
                .and(matchReceiver(followers.getFirst()))
                .and(envelope -> envelope.openReader().readByte() == APPEND_KIND));
    commit(first.increment());
    followers.getFirst().machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    assertThat(getWarnings(leader, first.shard())).contains("catching up");

    followers.getLast().machine().restart(CrashMode.POWER_LOSS);
    world.runFor(3_000);
    lostAppends.cancel();

    assertThat(readCounts(first)).containsExactly(1L);
    assertThat(world.getCounter(ADOPTIONS)).isZero();
  }

  /**
   * The source's log ends at the handover, while the metadata still names it as the only replica.
   */
  @Test
  void powerLossDuringTheMoveOfAnOnlyReplicaNeedsNoOperator() {
    replicationFactor = 1;
    nodeRoles = List.of(ALL_ROLES);
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Host target = cluster.startJoiningHost(List.of(Role.ROW));
    waitFor(
        getService()
            .changeCluster(new ClusterChange.AddNodes(List.of(target.config().toNewNode()))));
    Cancellable lostReports =
        network.drop(
            matchEndpoint(Endpoint.METADATA, ShardId.METADATA)
                .and(envelope -> envelope.senderNodeId() != 0 && isProposal(envelope)));
    world.runFor(15_000);
    assertThat(List.of(getLeader(first.shard()), getLeader(second.shard()))).contains(target);
    commit(first.increment(), second.increment(), document.increment());

    stopAllNodes();
    lostReports.cancel();
    startAllNodes();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, second, document)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void memberThatMissedManyEpochsRejoins() {
    startCluster(StoreKind.ROWS);
    Host.Image image = getHost(8).takeImage();
    for (int count = 0; count < 20; count++) {
      restartNodes(Role.ROW);
      commit(first.increment());
    }

    rebootOnImage(getHost(8), image);

    cluster.waitUntilSettled();
    assertThat(world.getCounter(REVOCATIONS)).isZero();
  }

  /** R301. Another node could learn a later version first, and would then revoke the epoch. */
  @Test
  void metadataChangeWaitsUntilTheLeaderHasAdoptedItsEpoch() {
    startCluster(StoreKind.ROWS);
    Interceptor offers = network.hold(envelope -> envelope.address() == OFFER_ADDRESS);
    ROW_IDS.forEach(nodeId -> getHost(nodeId).machine().restart(CrashMode.POWER_LOSS));
    waitUntilCaptured(offers);

    var change = getService().changeSchema(new SchemaChange.CreateCollection("later"));
    world.runFor(500);
    offers.release();

    assertThat(waitFor(change).collections()).containsKey("later");
    cluster.waitUntilSettled();
    assertThat(world.getCounter(REVOCATIONS)).isZero();
  }

  /** R301. The cut of the first start would hide that the second one lacks the commit. */
  @Test
  void epochResumesOnlyTheStartThatItNames() {
    startCluster(StoreKind.ROWS);
    List<Host.Image> images = takeImages(ROW_IDS);
    commit(first.increment());
    Interceptor offers = network.hold(envelope -> envelope.address() == OFFER_ADDRESS);
    ROW_IDS.forEach(nodeId -> getHost(nodeId).machine().restart(CrashMode.POWER_LOSS));
    waitUntilCaptured(offers);
    crashNodes(ROW_IDS);
    offers.release();
    world.runFor(1_000);
    assertThat(world.getCounter(ADOPTIONS)).isPositive();

    rebootOnImages(ROW_IDS, images);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");
  }

  /** R303. The coordinator has the row's vote only in memory. */
  @Test
  void voteInMemoryKeepsImagesWithoutThePrepareFromResuming() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    world.runFor(1_000);
    List<Host.Image> images = takeImages(ROW_IDS);
    Interceptor documentVotes =
        network.hold(matchResponses(ParticipantResponse.Executed.class, document.shard()));
    CompletableFuture<Reply> reply = submit(createId(), first.increment(), document.increment());
    world.runFor(20);
    assertThat(reply).isNotDone();
    crashNodes(ROW_IDS);
    startOnImages(ROW_IDS, images);
    world.runFor(600);

    documentVotes.release();
    world.runFor(3_000);

    assertThat(getWarnings(getGateway(), first.shard())).contains("is an older copy");
    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  /** R303. The coordinator forgets the commit, and would answer the image's prepare by an abort. */
  @Test
  void acknowledgementKeepsImagesWithOnlyThePrepareFromResuming() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, first.shard()));
    commit(first.increment(), document.increment());
    List<Host.Image> images = takeImages(ROW_IDS);
    commits.release();
    world.runFor(2_000);

    rebootOnImages(ROW_IDS, images);

    assertThat(tryReadCounts(first, document)).isEmpty();
  }

  /** R303 and R304. No survey is answered, so only the check before an adoption remains. */
  @Test
  void nodeThatKnowsALaterPositionRevokesTheEpoch() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    List<Host.Image> images = takeImages(ROW_IDS);
    commit(first.increment(), document.increment());
    network.drop(envelope -> envelope.address() == SURVEY_ADDRESS);

    rebootOnImages(ROW_IDS, images);
    world.runFor(2 * SURVEY_TIMEOUT_MS);

    assertThat(world.getCounter(REVOCATIONS)).isPositive();
    assertThat(world.getCounter(ADOPTIONS)).isEqualTo(ROW_IDS.size());
    assertThat(tryReadCounts(first, document)).isEmpty();
    assertThat(readCounts(document)).containsExactly(1L);
  }

  /** R301. The voters reach no record of the commit, but the metadata shard's leader does. */
  @Test
  void leaderCommitsNoEpochThatAReachableMemberWouldRevoke() {
    startCluster(StoreKind.ROWS);
    List<Host.Image> images = takeImages(ROW_IDS);
    commit(first.increment());
    network.drop(
        envelope ->
            envelope.address() == SURVEY_ADDRESS && ROW_IDS.contains(envelope.senderNodeId()));
    Interceptor requests = network.record(envelope -> envelope.address() == REQUEST_ADDRESS);

    rebootOnImages(ROW_IDS, images);
    world.runFor(2 * SURVEY_TIMEOUT_MS);

    assertThat(requests.messages()).isNotEmpty();
    Host leader = getLeader(ShardId.METADATA);
    assertThat(getNodeWarnings(leader, leader)).contains("row-0 cannot resume");
    assertThat(world.getCounter(REVOCATIONS)).isZero();
  }

  /** R301. The nodes with the later copy of the metadata are down while the images resume. */
  @Test
  void copyOfALaterMetadataVersionRevokesTheEpoch() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    List<Integer> imagedIds = List.of(0, 1, 2, 3, 4, 5);
    List<Host.Image> images = takeImages(imagedIds);
    cluster.changeSchema(new SchemaChange.CreateCollection("later"));
    world.runFor(1_000);
    stopAllNodes();
    rebootOnImages(imagedIds, images);
    assertThat(tryReadCounts(first)).containsExactly(0L);

    startAllNodes();
    world.runFor(2_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("metadata-0 has lost a commit");
  }

  /** R302. The leader would otherwise continue, without knowing that the shard needs an epoch. */
  @Test
  void recoveredLeaderOfAnUnprovenMajorityFreezes() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(ShardId.METADATA);

    cluster.hosts().subList(0, 3).stream()
        .filter(host -> !host.equals(leader))
        .forEach(host -> host.machine().restart(CrashMode.POWER_LOSS));
    world.runFor(3_000);

    assertThat(leader.machine().runtime().meters().counter(ADOPTIONS).count()).isEqualTo(1);

    cluster.waitUntilSettled();
  }

  /** R303. The row's only record is a commit that was delayed from before the epoch. */
  @Test
  void messageOfAnEarlierEpochIsNotDelivered() {
    startCluster(StoreKind.ROWS);
    Tally document = createTallyInOtherStore();
    world.runFor(1_000);
    List<Integer> imagedIds = List.of(0, 1, 2, 3, 4, 5);
    List<Host.Image> images = takeImages(imagedIds);
    Interceptor commits =
        network.hold(matchRequests(ParticipantRequest.Commit.class, document.shard()));
    commit(first.increment(), document.increment());
    // The document shard keeps its prepare, since it hears no coordinator shard.
    Cancellable lostInquiries =
        network.drop(
            matchEndpoint(Endpoint.COORDINATOR, COORDINATOR)
                .and(envelope -> envelope.senderNodeId() > 5));
    rebootOnImages(imagedIds, images);
    assertThat(tryReadCounts(first)).containsExactly(0L);

    commits.release();
    world.runFor(100);
    lostInquiries.cancel();
    world.runFor(5_000);

    assertThat(tryReadCounts(first, document)).isNotEqualTo(List.of(0L, 1L));
  }

  /** R303. No other node has recorded the election, and one log cannot show a commit. */
  @Test
  void voterWithAnEntryOfAForgottenTermRevokesTheEpoch() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    List<Host.Image> images = takeImages(ROW_IDS);
    getLeader(first.shard()).machine().restart(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    stopAllNodes();
    Host.Image current = getHost(3).takeImage();
    startOnImages(ROW_IDS, images);
    startAllNodes();
    world.runFor(5_000);
    assertThat(world.getCounter(REVOCATIONS)).isZero();

    rebootOnImage(getHost(3), current);

    assertThat(world.getCounter(REVOCATIONS)).isPositive();
  }

  /** R304. Both sides have resumed from the same images, so neither shows that it is the later. */
  @Test
  void siblingsWithEqualCutsAreBothRevoked() {
    startCluster(StoreKind.ROWS);
    world.runFor(1_000);
    stopAllNodes();
    List<Integer> imagedIds = List.of(0, 1, 2, 3, 4, 5);
    List<Host.Image> images = takeImages(imagedIds);
    startAllNodes();
    world.runFor(5_000);
    commit(first.increment());
    stopAllNodes();
    rebootOnImages(imagedIds, images);
    assertThat(tryReadCounts(first)).containsExactly(0L);

    startAllNodes();
    world.runFor(2_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(cluster.hosts())
        .allMatch(host -> getNodeWarnings(host, host).contains("from another restart epoch"));
    assertThat(salvageWithout()).isNotEmpty();
  }

  /** R304. The document nodes have a later cut of the rows, and no record of the commit. */
  @Test
  void siblingWithLaterCutsRevokesTheOtherAndCanBeSalvagedWithIt() {
    startCluster(StoreKind.ROWS);
    List<Integer> imagedIds = List.of(0, 1, 2, 3, 4, 5);
    List<Host.Image> images = takeImages(imagedIds);
    commit(first.increment());
    restartNodes(Role.ROW);
    stopAllNodes();
    rebootOnImages(imagedIds, images);
    assertThat(tryReadCounts(first)).containsExactly(0L);

    startAllNodes();
    world.runFor(2_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("from another restart epoch");
    assertThat(getNodeWarnings(getHost(6), getHost(6))).doesNotContain("stopped");
    assertThat(salvageWithout()).isNotEmpty();
  }

  /** R305. The former hosts have valid sync markers, and no peer knows their later starts. */
  @Test
  void majorityOnFormerHostsProbesOnceItAdoptsAnEpochThatItHasMissed() {
    startCluster(StoreKind.ROWS);
    network.drop(envelope -> envelope.address() == Endpoint.FIRST_NODE_ADDRESS + 13);
    world.runFor(1_000);
    ROW_IDS.forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    List<Host.Image> images = takeImages(ROW_IDS);
    List<Runnable> returns =
        ROW_IDS.stream().map(nodeId -> getHost(nodeId).machine().moveToNewHost()).toList();
    startAllNodes();
    world.runFor(5_000);
    commit(first.increment());
    ROW_IDS.forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.PROCESS_KILL));
    returns.forEach(Runnable::run);

    startOnImages(ROW_IDS, images);
    world.runFor(5_000);

    assertThat(tryReadCounts(first)).isEmpty();
  }

  /** The file's directory may be another volume than those of the log and the checkpoints. */
  @Test
  void nodeThatLosesOneCopyOfItsEpochsRevokesNothing() throws IOException {
    startCluster(StoreKind.ROWS);
    restartNodes(Role.ROW);
    commit(first.increment());

    getHost(0).machine().crash(CrashMode.PROCESS_KILL);
    getHost(0).machine().disk().delete("restart-epochs");
    getHost(0).machine().start();
    world.runFor(3_000);

    cluster.waitUntilSettled();
    assertThat(world.getCounter(REVOCATIONS)).isZero();
  }

  private static boolean isProposal(Envelope metadataRequest) {
    ByteReader reader = metadataRequest.openReader();
    reader.readVarint();
    reader.readLong();
    return reader.readBoolean();
  }

  private List<Host.Image> takeImages(List<Integer> nodeIds) {
    return nodeIds.stream().map(nodeId -> getHost(nodeId).takeImage()).toList();
  }

  private void crashNodes(List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
  }

  private void startOnImages(List<Integer> nodeIds, List<Host.Image> images) {
    for (int index = 0; index < nodeIds.size(); index++) {
      Host host = getHost(nodeIds.get(index));
      host.restoreImage(images.get(index));
      host.machine().start();
    }
  }

  private void rebootOnImages(List<Integer> nodeIds, List<Host.Image> images) {
    crashNodes(nodeIds);
    startOnImages(nodeIds, images);
    world.runFor(5_000);
  }
}
