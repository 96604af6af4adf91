package io.twofold.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.Pin;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.ColdStatus;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.topology.metadata.ColdSettings;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Generations, floors, pins and the deletion of segments (R276 to R280). */
class ColdDeletionTest extends TieredCluster {
  private static final int TALLY_COUNT = 4;

  /** The rewrite interval, the deletion delay and four generations, with some slack. */
  private static final long ERASURE_MS = 12_000;

  private static final int REPORT_ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 32;

  @BeforeEach
  void start() {
    nodeRoles = Collections.nCopies(3, ALL_ROLES);
    startColdCluster();
    changeCluster(new ClusterChange.SetSetting(ColdSettings.REWRITE_INTERVAL_KEY, "2s"));
    changeCluster(new ClusterChange.SetSetting(ColdSettings.DELETION_DELAY_KEY, "4s"));
  }

  @Test
  void deletedDocumentLeavesTheSegmentsAndTheOthersStay() {
    commit(putTrip("secret-key", 7), first.increment());
    moveAll(TALLY_COUNT + 1);
    assertThat(hasSegmentWith("secret-key")).isTrue();

    commit(deleteTrip("secret-key"));
    Instant deletionTime = getWallTime();
    world.runFor(ERASURE_MS);

    assertThat(hasSegmentWith("secret-key")).isFalse();
    assertThat(getColdStatus().erasedUntil()).isBetween(deletionTime, getWallTime());
    assertThat(getColdStatus().state()).isEqualTo(ColdStatus.State.CURRENT);
    restartDocumentNodes();
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @Test
  void snapshotReadsItsSegmentsWithinTheDelay() {
    changeCluster(new ClusterChange.SetSetting(ColdSettings.REWRITE_INTERVAL_KEY, "1s"));
    changeCluster(new ClusterChange.SetSetting(ColdSettings.DELETION_DELAY_KEY, "7s"));
    moveAll(TALLY_COUNT);
    String snapshot = openSnapshot();

    world.runFor(6_500);

    assertThat(call(new Request.ReadSnapshot(snapshot, List.of(first.read()), 0)).results())
        .containsExactly(new Result.Document("[]"));
  }

  @Test
  void segmentsStayWhileAShardOrItsChildCannotRewriteThem() {
    moveAll(TALLY_COUNT);
    objects.failWrites(name -> name.startsWith("segments/"));
    // Only the child keeps a cold document.
    commit(first.delete(), second.delete(), kept.delete());

    splitShard(parent);
    world.runFor(2 * ERASURE_MS);

    restartDocumentNodes();
    assertThat(readCounts(moved)).containsExactly(0L);
    assertThat(getColdStatus().state()).isEqualTo(ColdStatus.State.BEHIND);
  }

  @Test
  void floorThatWasPolledBeforeASplitIsNotPublishedAfterIt() throws IOException {
    moveAll(TALLY_COUNT);
    objects.failWrites(name -> name.startsWith("segments/"));
    commit(first.delete(), second.delete(), kept.delete());
    world.runFor(ERASURE_MS);
    long floor = getFloor();
    Interceptor polls = network.hold(envelope -> envelope.address() == REPORT_ADDRESS);
    waitUntilCaptured(polls);

    requestSplit(parent);
    cluster.waitUntil("the split commits", 1_000, () -> countSplits() == 1);
    // The parent completes a pass without the child's document, and then answers the poll.
    world.runFor(700);
    polls.release();
    world.runFor(3_000);

    assertThat(getFloor()).isEqualTo(floor);
  }

  private long getFloor() throws IOException {
    // The newest pin has the cluster's floor.
    return new ColdLocation(objects).listPins().getLast().floor();
  }

  @Test
  void documentThatAnUnfinishedPassHasMovedKeepsItsSegment() {
    // Each segment gets one document.
    Set<String> smallLimits = Set.of("cold_segment_bytes", "cold_chunk_document_count");
    world.setLimits(
        limit ->
            smallLimits.contains(limit.name())
                ? Math.min(8, limit.smallValue())
                : limit.defaultValue());
    commit(second.delete());
    setTiering("1d");
    world.runFor(2_000);
    objects.failWrites(name -> name.startsWith("segments/") && !getSegments().isEmpty());

    setTiering("0s");
    awaitColdCount(1);
    objects.failWrites(name -> name.startsWith("segments/"));
    world.runFor(ERASURE_MS);

    assertThat(readCounts(first, kept, moved)).containsOnly(0L);
  }

  @Test
  void lockedDocumentKeepsItsGeneration() {
    moveAll(TALLY_COUNT);
    String handle = beginWith(ID, first.read());

    world.runFor(2 * ERASURE_MS);
    call(createCommit(handle));

    restartDocumentNodes();
    assertThat(readCounts(first)).containsExactly(0L);
  }

  @Test
  void archiveKeepsTheSegmentsOfItsPointsUntilItsPinIsDeleted() {
    commit(putTrip("secret-key", 7));
    moveAll(TALLY_COUNT + 1);
    waitFor(getService().getArchive().startArchive("/archive", "1d", null));
    cluster.waitUntil(
        "the archive has a point",
        PASS_TIMEOUT_MS,
        () -> waitFor(getService().getArchive().getArchiveStatus()).latestTime() != null);
    commit(deleteTrip("secret-key"));

    world.runFor(ERASURE_MS);
    assertThat(hasSegmentWith("secret-key")).isTrue();
    waitFor(getService().getArchive().stopArchive(null));
    world.runFor(ERASURE_MS);
    assertThat(hasSegmentWith("secret-key")).isTrue();

    assertThat(getColdStatus().foreignPins()).singleElement().asString().contains("-archive");
    waitFor(getService().getColdTier().deletePin(getColdStatus().foreignPins().getFirst()));
    world.runFor(1_000);
    assertThat(hasSegmentWith("secret-key")).isFalse();
  }

  @Test
  void runningArchiveDelaysTheDeletionOnlyByItsRetention() {
    commit(putTrip("secret-key", 7));
    moveAll(TALLY_COUNT + 1);
    waitFor(getService().getArchive().startArchive("/archive", "4s", null));
    commit(deleteTrip("secret-key"));

    world.runFor(ERASURE_MS + 8_000);

    assertThat(hasSegmentWith("secret-key")).isFalse();
  }

  @Test
  void generationsLeaveTheCatalogUnchangedSoThatNoCutFails() {
    moveAll(TALLY_COUNT);
    Catalog catalog = waitFor(getService().getCatalog());

    world.runFor(3_000);

    assertThat(waitFor(getService().getCatalog())).isEqualTo(catalog);
  }

  @Test
  void pinsOfAnotherClusterKeepItsSegmentsUntilItsHolderIsUnpinned() throws IOException {
    commit(putTrip("secret-key", 7));
    moveAll(TALLY_COUNT + 1);
    long floor = Pin.parseName(getColdStatus().lowestPin()).orElseThrow().floor();
    Pin foreignPin = Pin.create("fork", floor, "1");
    new ColdLocation(objects).writePin(foreignPin);
    commit(deleteTrip("secret-key"));

    world.runFor(ERASURE_MS);

    assertThat(hasSegmentWith("secret-key")).isTrue();
    assertThat(getColdStatus().foreignPins()).containsExactly(foreignPin.name());
    new ColdLocation(objects).writePin(Pin.create("fork", floor, "2"));
    waitFor(getService().getColdTier().deletePin("fork"));
    world.runFor(1_000);
    assertThat(hasSegmentWith("secret-key")).isFalse();
  }

  @Test
  void imagesWithinTheDelayKeepTheirDocuments() {
    changeCluster(new ClusterChange.SetSetting(ColdSettings.DELETION_DELAY_KEY, "7s"));
    moveAll(TALLY_COUNT);
    world.runFor(ERASURE_MS);

    rollBackAllNodesAfter(5_000);

    assertThat(readCounts(first, second)).containsOnly(0L);
    assertThat(getColdStatus().state()).isEqualTo(ColdStatus.State.CURRENT);
  }

  @Test
  void olderImagesDivergeAndMoveNothing() {
    moveAll(TALLY_COUNT);
    commit(putTrip(key0, 7));

    rollBackAllNodesAfter(ERASURE_MS);
    setTiering("0s");
    Set<String> segments = Set.copyOf(getSegments().keySet());
    world.runFor(ERASURE_MS);

    assertThat(getColdStatus().state()).isEqualTo(ColdStatus.State.DIVERGED);
    assertThat(getSegments().keySet()).isEqualTo(segments);
    assertThat(call(createOneShot(null, 1_000, first.read())).status()).isEqualTo(Status.RETRY);
    assertThat(commit(getDocument(key0)).results().getFirst()).isInstanceOf(Result.Document.class);
  }

  private void rollBackAllNodesAfter(long durationMs) {
    stopAllNodes();
    List<Host.Image> images = cluster.hosts().stream().map(Host::takeImage).toList();
    startAllNodes();
    world.runFor(durationMs);
    stopAllNodes();
    cluster.hosts().forEach(host -> host.restoreImage(images.get(host.id())));
    startAllNodes();
    cluster.waitUntilSettled();
    world.runFor(2_000);
  }

  /** A segment has its keys as plain text. */
  private boolean hasSegmentWith(String key) {
    return getSegments().values().stream()
        .anyMatch(bytes -> new String(bytes, UTF_8).contains(key));
  }

  private Instant getWallTime() {
    return Instant.ofEpochMilli(SimulatedWorld.START_WALL_CLOCK_MS + world.nowMs());
  }
}
