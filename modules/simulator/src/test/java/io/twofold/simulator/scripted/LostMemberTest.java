package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.backup.Backup;
import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The founders start on images from before a node was added, and that node reaches them later. */
final class LostMemberTest extends RecoverableCluster {
  private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);

  private List<Host.Image> currentImages;

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 12", "true, 12"})
  void imagesStopUntilTheCurrentDisksReturn(boolean isMemberRunning, int imageChangeCount) {
    runImagesWithoutMember(isMemberRunning);
    createCollections(imageChangeCount);

    connectMember(isMemberRunning);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("has lost a commit");
    stopAllNodes();
    startAllNodes();
    world.runFor(10_000);
    assertThat(tryReadCounts(first)).isEmpty();

    restoreCurrentDisks();
    assertThat(tryReadCounts(first, second)).containsExactly(1L, 1L);
    createCollections(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "30, 0", "30, 3"})
  void addingTheMemberAgainResumesNoImage(int imageChangeCount, int gatewayId) {
    runImagesWithoutMember(false);
    createCollections(imageChangeCount);
    connectMember(false);

    addMemberAgain(gatewayId);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(countDeletedReplicas()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 50", "30, 0", "30, 50"})
  void newMetadataLeaderIgnoresTheRetriedAddition(int imageChangeCount, int delayMs) {
    runImagesWithoutMember(false);
    createCollections(imageChangeCount);
    Host leader = getLeader(ShardId.METADATA);
    connectMember(false);
    requestAddition((leader.id() + 1) % FOUNDER_IDS.size());
    world.runFor(1_000 + delayMs);

    leader.machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(3_000);
    leader.machine().start();
    world.runFor(15_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("has lost a commit");
  }

  @Test
  void salvageListsTheShardsThatHadMovedToTheMember() throws IOException {
    startThreeNodes();
    List<Host.Image> images = takeImages(3);
    addNodes(1, ALL_ROLES);
    waitFor(getService().changeCluster(new ClusterChange.DrainNodes(List.of("node-2"))));
    cluster.waitUntilSettled();
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    getHost(3).machine().crash(CrashMode.POWER_LOSS);
    rebootOnImages(images);
    connectMember(false);

    String losses = String.join("; ", salvageWithout());

    takeBackup("salvaged");
    Map<Long, Long> countsByKey = new TreeMap<>();
    Backup.open(directory.resolve("salvaged"))
        .readRows((_, row) -> countsByKey.put(row.get("key").asLong(), row.get("count").asLong()));
    List<Tally> tallies = List.of(first, second);
    assertThat(tallies).anyMatch(tally -> countsByKey.get(tally.key()) == 0);
    for (int index = 0; index < tallies.size(); index++) {
      String loss = "row-%d: the newest surviving log lacks the move to [node-3]".formatted(index);
      assertThat(countsByKey)
          .containsEntry(tallies.get(index).key(), losses.contains(loss) ? 0L : 1L);
    }
  }

  @Test
  void memberThatTheImagesAddBeforeItsReturnKeepsItsReplicas() {
    connectMemberThatImagesHaveAdded();

    assertThat(countDeletedReplicas()).isZero();
    restoreCurrentDisks();
    assertThat(tryReadCounts(first, second)).containsExactly(1L, 1L);
  }

  @Test
  void imagesThatAddTheMemberBeforeItsReturnStop() {
    connectMemberThatImagesHaveAdded();

    String warnings = getNodeWarnings(getHost(0), getHost(0));
    assertAll(() -> assertThat(warnings).contains("has lost a commit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void imagesStayStoppedWhileTheMemberIsDown(int imageChangeCount) {
    runImagesWithoutMember(false);
    createCollections(imageChangeCount);
    connectMember(false);

    getHost(3).machine().crash(CrashMode.PROCESS_KILL);
    world.runFor(10_000);

    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("has lost a commit");
  }

  @Test
  void imagesThatHaveAddedAnotherNodeStopForAMemberWithAHigherVersion() {
    startThreeNodes();
    List<Host.Image> images = takeImages(3);
    addNodes(1, ALL_ROLES);
    createCollections(30);
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    getHost(3).machine().crash(CrashMode.POWER_LOSS);
    rebootOnImages(images);
    ClusterChange.NewNode replacement = cluster.startJoiningHost(ALL_ROLES).config().toNewNode();
    waitFor(getService().changeCluster(new ClusterChange.AddNodes(List.of(replacement))));
    world.runFor(5_000);

    connectMember(false);

    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("metadata-0 has lost a commit");
    assertThat(tryReadCounts(first)).isEmpty();
    assertThat(countDeletedReplicas()).isZero();
  }

  @Test
  void nodeThatTheImagesHaveAddedDoesNotStopTheCurrentDisks() {
    runImagesWithoutMember(false);
    ClusterChange.NewNode added = cluster.startJoiningHost(ALL_ROLES).config().toNewNode();
    waitFor(getService().changeCluster(new ClusterChange.AddNodes(List.of(added))));
    world.runFor(5_000);

    restoreCurrentDisks();

    List<Long> counts = tryReadCounts(first);
    assertAll(() -> assertThat(counts).containsExactly(1L));
  }

  /** The cluster may be the original, and the member that of a copy. */
  @Test
  void stopForAnOlderCopyNamesTheMemberAndEndsOnlyWithItsExpulsion() {
    runImagesWithoutMember(false);
    createCollections(30);
    connectMember(false);
    assertThat(getNodeWarnings(getHost(0), getHost(0))).contains("the records of node 3");

    stopAllNodes();
    FOUNDER_IDS.forEach(nodeId -> getHost(nodeId).setClusterConfig(cluster.config()));
    FOUNDER_IDS.forEach(nodeId -> getHost(nodeId).machine().start());
    world.runFor(10_000);
    assertThat(tryReadCounts(first)).isEmpty();
    recoverWithout(getHost(3));

    assertThat(tryReadCounts(first)).containsExactly(0L);
  }

  @Test
  void stoppedImagesCanBeSalvaged() {
    runImagesWithoutMember(false);
    connectMember(false);

    assertThat(salvageWithout()).isNotEmpty();

    assertThatNoException().isThrownBy(() -> takeBackup("salvaged"));
  }

  @Test
  void imagesThatPassedTheVersionOfTheMemberCanBeSalvaged() {
    runImagesWithoutMember(false);
    createCollections(30);
    connectMember(false);

    List<String> losses = salvageWithout();

    assertAll(() -> assertThat(losses).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void imagesOfDrainedFoundersStopNoCurrentNode(int imageChangeCount) {
    startThreeNodes();
    List<Host.Image> images = takeImages(3);
    addNodes(3, ALL_ROLES);
    drainFounders();
    commit(first.increment(), second.increment());
    network.partition(FOUNDER_IDS, List.of(3, 4, 5));
    rebootOnImages(images);
    createCollections(imageChangeCount);

    network.heal();
    world.runFor(2_000);

    assertThat(getNodeWarnings(getHost(3), getHost(3))).doesNotContain("has lost a commit");
    assertThat(tryReadFirstCountThrough(getHost(3))).containsExactly(1L);
  }

  @Test
  void currentNodesServeOnceTheImagesThatKnowOneOfThemAreStopped() {
    connectDrainedImagesThatKnowOneCurrentNode();

    FOUNDER_IDS.forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    world.runFor(10_000);

    assertThat(tryReadFirstCountThrough(getHost(3))).containsExactly(1L);
  }

  @Test
  void imagesThatKnowOneCurrentNodeDoNotStopIt() {
    connectDrainedImagesThatKnowOneCurrentNode();

    List<Long> counts = tryReadFirstCountThrough(getHost(3));
    assertAll(() -> assertThat(counts).containsExactly(1L));
  }

  @Test
  void imagesOfStoreNodesStopWhenTheLaterCoordinatorsReturn() {
    startCluster(StoreKind.ROWS);
    List<Host.Image> images = takeImages(9);
    addNodes(3, List.of(Role.COORDINATOR));
    drainFounders();
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    stopAllNodes();
    rebootOnImages(images);

    startAllNodes();
    world.runFor(10_000);

    List<Long> counts = tryReadCounts(first);
    assertAll(() -> assertThat(counts).doesNotContain(0L));
  }

  @Test
  void imagesThatLackOnlyASchemaChangeStop() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    List<Host.Image> coordinatorImages = takeImages(3);
    createCollections(1);
    world.runFor(1_000);

    rebootOnImages(coordinatorImages);

    boolean isServing = !tryReadCounts(first).isEmpty();
    boolean hasCollection =
        isServing && waitFor(getService().getCatalog()).collections().containsKey("c0");
    assertAll(() -> assertThat(hasCollection).as("the catalog has c0").isEqualTo(isServing));
  }

  private void runImagesWithoutMember(boolean isMemberRunning) {
    startThreeNodes();
    List<Host.Image> images = takeImages(3);
    addNodes(1, ALL_ROLES);
    commit(first.increment(), second.increment());
    world.runFor(1_000);
    if (isMemberRunning) {
      network.partition(FOUNDER_IDS, List.of(3));
    } else {
      getHost(3).machine().crash(CrashMode.POWER_LOSS);
    }
    currentImages = takeImages(3);
    rebootOnImages(images);
    assertThat(tryReadCounts(first)).containsExactly(0L);
  }

  private void connectMember(boolean isMemberRunning) {
    if (isMemberRunning) {
      network.heal();
    } else {
      getHost(3).machine().start();
    }
    world.runFor(2_000);
  }

  private void connectDrainedImagesThatKnowOneCurrentNode() {
    startThreeNodes();
    addNodes(1, ALL_ROLES);
    List<Host.Image> images = takeImages(3);
    addNodes(2, ALL_ROLES);
    drainFounders();
    commit(first.increment(), second.increment());
    network.partition(FOUNDER_IDS, List.of(3, 4, 5));
    rebootOnImages(images);
    createCollections(30);
    network.heal();
    world.runFor(10_000);
  }

  private List<Long> tryReadFirstCountThrough(Host gateway) {
    return callGateway(gateway, createOneShot(createId(), 2_000, first.read())).results().stream()
        .map(Tally::parseCount)
        .toList();
  }

  private void connectMemberThatImagesHaveAdded() {
    runImagesWithoutMember(false);
    createCollections(30);
    addMemberAgain(0);
    connectMember(false);
    world.runFor(10_000);
  }

  private void restoreCurrentDisks() {
    stopAllNodes();
    FOUNDER_IDS.forEach(nodeId -> getHost(nodeId).restoreImage(currentImages.get(nodeId)));
    startAllNodes();
    world.runFor(10_000);
  }

  private void addMemberAgain(int gatewayId) {
    requestAddition(gatewayId);
    world.runFor(15_000);
  }

  private void requestAddition(int gatewayId) {
    var _ =
        getHost(gatewayId)
            .node()
            .cluster()
            .changeCluster(new ClusterChange.AddNodes(List.of(getHost(3).config().toNewNode())));
  }

  /** Returns the number of replicas that node 3 has deleted since its start. */
  private double countDeletedReplicas() {
    return getHost(3).machine().runtime().meters().counter("twofold.replicas.deleted").count();
  }

  /** Returns the images of the first {@code nodeCount} nodes. */
  private List<Host.Image> takeImages(int nodeCount) {
    return cluster.hosts().stream().limit(nodeCount).map(Host::takeImage).toList();
  }

  private void rebootOnImages(List<Host.Image> images) {
    List<Host> hosts = cluster.hosts().subList(0, images.size());
    hosts.forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    hosts.forEach(host -> host.restoreImage(images.get(host.id())));
    hosts.forEach(host -> host.machine().start());
    world.runFor(10_000);
  }

  private void drainFounders() {
    waitFor(
        getService()
            .changeCluster(new ClusterChange.DrainNodes(List.of("node-0", "node-1", "node-2"))));
    cluster.waitUntilSettled();
  }

  /** Raises the version of the metadata by at least {@code count}. */
  private void createCollections(int count) {
    for (int index = 0; index < count; index++) {
      waitFor(
          getHost(0).node().cluster().changeSchema(new SchemaChange.CreateCollection("c" + index)));
    }
  }
}
