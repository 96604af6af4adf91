package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.StoreKind.COLLECTION;

import io.twofold.model.ColdStatus;
import io.twofold.model.Operation;
import io.twofold.model.Role;
import io.twofold.simulator.SimulatedObjectStore;
import java.util.NavigableMap;

/** The base of the tests of the cold tier. */
abstract class TieredCluster extends IndexedCollectionCluster {
  static final long PASS_TIMEOUT_MS = 10_000;

  SimulatedObjectStore objects;

  /** Starts a cluster with a location, and no policy yet. */
  final void startColdCluster() {
    startWithParent(StoreKind.DOCUMENTS);
    key0 = Long.toString(findAbsentTally(first.shard()).key());
    key1 = Long.toString(findAbsentTally(second.shard()).key());
    objects = cluster.getObjectStore();
    waitFor(getService().getColdTier().startColdTier("/cold"));
  }

  final void setTiering(String after) {
    waitFor(getService().getColdTier().setTiering(COLLECTION, after, null));
  }

  /** Moves all documents, and then sets a period within which no recalled one moves again. */
  final void moveAll(long expectedCount) {
    setTiering("0s");
    awaitColdCount(expectedCount);
    setTiering("1d");
  }

  final void awaitColdCount(long expectedCount) {
    cluster.waitUntil(
        expectedCount + " documents are cold",
        PASS_TIMEOUT_MS,
        () -> getColdStatus().countColdDocuments() == expectedCount);
  }

  final ColdStatus getColdStatus() {
    return waitFor(getService().getColdTier().getColdStatus());
  }

  /** Makes the tasks of one worker hang on all nodes, and those of the others run. */
  final void blockWorker(String name) {
    cluster.hosts().forEach(host -> host.machine().blockWorkers(name::equals));
  }

  final void unblockWorkers() {
    blockWorker("");
  }

  final NavigableMap<String, byte[]> getSegments() {
    // Generation 0 has only the probe of the start.
    return objects.getObjects().subMap("segments/1", true, "segments0", false);
  }

  /** Also empties the nodes' caches. */
  final void restartDocumentNodes() {
    restartNodes(Role.DOCUMENT);
    cluster.waitUntilSettled();
  }

  static Operation getDocument(String key) {
    return new Operation.DocumentGet(COLLECTION, key, "", false);
  }
}
