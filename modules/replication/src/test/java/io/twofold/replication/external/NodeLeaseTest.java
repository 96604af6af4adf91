package io.twofold.replication.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeLeaseTest {
  private static final String FOUNDING_ID = "founding";

  private final FakeStore store = new FakeStore();
  private final List<String> haltCauses = new ArrayList<>();
  private final List<Integer> removedIds = new ArrayList<>();
  private final NodeLease original = createLease("original");
  private final NodeLease other = createLease("other");
  private long nowNanos;

  private static final class FakeStore implements NodeLease.Store {
    final Map<Integer, State> states = new TreeMap<>();
    boolean isDown;
    long connectionCount;
    boolean isRegistered = true;
    Runnable onProbe = () -> {};
    Runnable beforeWrite = () -> {};

    @Override
    public long countConnections() {
      return connectionCount;
    }

    @Override
    public Map<Integer, State> readStates(String foundingId) {
      if (isDown) {
        throw TwofoldException.unavailable("connection refused");
      }
      return new TreeMap<>(states);
    }

    @Override
    public boolean compareAndSet(String foundingId, int nodeId, State expected, State next) {
      if (!isRegistered) {
        return true;
      }
      if (next.equals(expected)) {
        onProbe.run();
        return next.equals(states.get(nodeId));
      }
      Runnable task = beforeWrite;
      beforeWrite = () -> {};
      task.run();
      return expected == null
          ? states.putIfAbsent(nodeId, next) == null
          : states.replace(nodeId, expected, next);
    }
  }

  @Test
  void copyOfARunningNodeHaltsAndNeverAcquires() {
    original.requireHeld(FOUNDING_ID);
    for (int round = 0; round < 5; round++) {
      original.pollStore(FOUNDING_ID);
      assertRefused(other);
      nowNanos += NodeLease.TIMEOUT.toNanos();
    }
    assertRefused(other);
    assertThat(haltCauses).hasSize(1);
    assertThat(haltCauses.getFirst())
        .contains("node 7 already uses db from " + formatHolder("original"));
    assertThat(store.states.get(7)).isEqualTo(new State(formatHolder("original"), 1, 6));
  }

  @Test
  void restartAcquiresImmediately() {
    original.requireHeld(FOUNDING_ID);
    createLease("original").requireHeld(FOUNDING_ID);
    assertThat(store.states.get(7)).isEqualTo(new State(formatHolder("original"), 1, 2));
  }

  @Test
  void rebootedNodeAcquiresAtTheTimeoutAfterADelayedRenewal() {
    original.requireHeld(FOUNDING_ID);
    assertRefused(other);
    original.pollStore(FOUNDING_ID);
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT.toNanos() - 1;
    assertRefused(other);
    nowNanos++;
    other.requireHeld(FOUNDING_ID);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = TwofoldException.class)
  void survivorAcquiresAfterTheOnlyHolderOfAGenerationIsExpelled() {
    store.states.put(NodeLease.GENERATION_RECORD_ID, new State(formatHolder("copy"), 2, 2));
    store.states.put(0, new State(formatHolder("copy"), 2, 5));
    store.states.put(7, new State(formatHolder("original"), 1, 2));
    removedIds.add(0);
    other.pollStore(FOUNDING_ID);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos();

    other.requireHeld(FOUNDING_ID);

    assertThat(other.isHeld()).isTrue();
  }

  @Test
  void outageRestartsAndExtendsTheTimeout() {
    original.requireHeld(FOUNDING_ID);
    assertRefused(other);
    store.isDown = true;
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos();
    store.isDown = false;
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos() - 1;
    assertRefused(other);
    nowNanos++;
    other.requireHeld(FOUNDING_ID);
  }

  @Test
  void onlyOneOfTwoUnconnectedNodesTakesOver() {
    original.requireHeld(FOUNDING_ID);
    NodeLease competitor = createLease(8, "competitor");
    assertRefused(other);
    assertRefused(competitor);
    nowNanos += NodeLease.TIMEOUT.toNanos();

    store.beforeWrite = () -> competitor.requireHeld(FOUNDING_ID);
    assertRefused(other);
    assertRefused(other);
    assertThat(competitor.isHeld()).isTrue();
  }

  @Test
  void onlyOneOfTwoUnconnectedNodesAcquiresFirst() {
    store.beforeWrite = () -> original.requireHeld(FOUNDING_ID);
    NodeLease competitor = createLease(8, "competitor");

    assertRefused(competitor);
    assertRefused(competitor);
    assertRefused(other);
    assertThat(original.isHeld()).isTrue();
  }

  @Test
  void copyOfAStoppedNodeWaitsWhileAnotherNodeRenews() {
    original.requireHeld(FOUNDING_ID);
    NodeLease peer = createLease(8, "peer", "original");
    for (int round = 0; round < 5; round++) {
      peer.pollStore(FOUNDING_ID);
      assertRefused(other);
      nowNanos += NodeLease.TIMEOUT.toNanos();
    }

    createLease(7, "rebooted", "peer").requireHeld(FOUNDING_ID);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void nodeThatNeedsNoDatabaseDoesNotTakeOver() {
    original.requireHeld(FOUNDING_ID);
    other.pollStore(FOUNDING_ID);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    other.pollStore(FOUNDING_ID);

    assertThat(other.isHeld()).isFalse();
  }

  @Test
  void recordOfAnEarlierGenerationAdmitsNoProcess() {
    original.requireHeld(FOUNDING_ID);
    NodeLease successor = createLease(8, "successor");
    assertRefused(successor);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    successor.requireHeld(FOUNDING_ID);

    original.pollStore(FOUNDING_ID);
    assertRefused(original);
    assertRefused(createLease("original"));
    assertRefused(createLease(9, "peer", "original"));
  }

  @Test
  void holderSurvivesAnOutageAndAnEarlierRecord() {
    original.requireHeld(FOUNDING_ID);
    store.isDown = true;
    original.pollStore(FOUNDING_ID);
    original.requireHeld(FOUNDING_ID);
    store.isDown = false;
    store.states.put(7, new State("former host", 1, 9));
    original.pollStore(FOUNDING_ID);
    assertThat(store.states.get(7)).isEqualTo(new State(formatHolder("original"), 1, 10));
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void copyTakesOverOnlyAfterAnOperatorAcceptsTheMove() {
    original.requireHeld(FOUNDING_ID);
    NodeLease copy = createLease("copy");
    assertRefused(copy);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos();

    assertThatThrownBy(() -> copy.requireHeld(FOUNDING_ID)).hasMessageContaining("accept-move");
    assertThat(copy.tryAcceptMove(FOUNDING_ID)).isTrue();
  }

  @Test
  void directoryThatStartedTheGenerationIsKeptOutOnceItsNodeHasMoved() {
    original.requireHeld(FOUNDING_ID);
    NodeLease moved = createLease(7, "copy", "original");
    assertRefused(moved);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    moved.requireHeld(FOUNDING_ID);

    for (NodeLease former : List.of(createLease("original"), createLease("rebooted"))) {
      assertRefused(former);
      nowNanos += NodeLease.TIMEOUT.toNanos();
      assertRefused(former);
    }
  }

  @Test
  void formerDirectoryOfARunningNodeHaltsAlthoughItReachesAnUnmovedPeer() {
    original.requireHeld(FOUNDING_ID);
    createLease(8, "peer", "original").requireHeld(FOUNDING_ID);
    NodeLease moved = createLease(7, "copy", "peer");
    moved.pollStore(FOUNDING_ID);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    moved.requireHeld(FOUNDING_ID);

    NodeLease former = createLease(7, "original", "peer");
    List<Boolean> heldResults = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      former.pollStore(FOUNDING_ID);
      heldResults.add(former.isHeld());
      assertThat(former.mayBeCopy()).isTrue();
      nowNanos += NodeLease.TIMEOUT.dividedBy(3).toNanos();
      moved.pollStore(FOUNDING_ID);
    }

    assertThat(moved.isHeld()).isTrue();
    assertAll(
        () -> assertThat(heldResults).containsOnly(false),
        () -> assertThat(haltCauses).singleElement().asString().contains(formatHolder("copy")));
  }

  @Test
  void imageOfARemovedNodeIsKeptOut() {
    original.requireHeld(FOUNDING_ID);
    NodeLease successor = createLease(8, "copy", "original");
    removedIds.add(7);
    successor.requireHeld(FOUNDING_ID);
    removedIds.clear();

    assertRefused(createLease("original"));
  }

  @Test
  void nodeOnANewDiskTakesOverWithARebootedPeer() {
    original.requireHeld(FOUNDING_ID);
    NodeLease replaced = createLease(8, "copy", "rebooted");
    assertRefused(replaced);
    nowNanos += NodeLease.TIMEOUT.toNanos();

    replaced.requireHeld(FOUNDING_ID);
  }

  @ParameterizedTest
  @CsvSource({
    "a, /data, 9, 2, later, true",
    "b, /mount, 1, 2, first, true",
    "b, /data, 1, 2, later, false",
    "a, /copy, 1, 2, later, false",
    "a, /data, 1, 3, first, false"
  })
  void directoryOutlastsARebootOrANewContainer(
      String host, String path, int device, int inode, String bootId, boolean expected) {
    String stored = LeaseHolder.formatHolder("a", "/data", "(dev=1,ino=2)", "first");
    String holder =
        LeaseHolder.formatHolder(host, path, "(dev=%d,ino=%d)".formatted(device, inode), bootId);

    assertThat(LeaseHolder.haveSameDirectory(stored, holder)).isEqualTo(expected);
  }

  @Test
  void silenceDuringAStallOfWritesIsNoExpiry() {
    original.requireHeld(FOUNDING_ID);
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    store.onProbe = () -> nowNanos += NodeLease.TIMEOUT.toNanos();

    assertRefused(other);
    store.onProbe = () -> {};
    assertRefused(other);
  }

  @Test
  void laterGenerationFromAnotherServerDisplacesNoHolder() {
    original.requireHeld(FOUNDING_ID);
    Map<Integer, State> productionStates = new TreeMap<>(store.states);
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT.toNanos();
    other.requireHeld(FOUNDING_ID);

    store.states.putAll(productionStates);
    other.pollStore(FOUNDING_ID);

    assertThat(store.states).isEqualTo(productionStates);
    assertRefused(other);
  }

  @Test
  void newConnectionIsNotUsedUntilItsServerHasShownTheLease() {
    original.requireHeld(FOUNDING_ID);
    original.pollStore(FOUNDING_ID);
    store.connectionCount++;
    store.isDown = true;
    assertRefused(original);
    store.isDown = false;
    original.requireHeld(FOUNDING_ID);

    store.states.replaceAll((_, _) -> new State(formatHolder("copy"), 1, 1));
    store.connectionCount++;

    assertRefused(original);
  }

  @Test
  void onlyOneOfTwoProcessesKeepsALeaseThatTheDatabaseDidNotStore() {
    store.isRegistered = false;
    original.requireHeld(FOUNDING_ID);
    other.requireHeld(FOUNDING_ID);

    store.isRegistered = true;
    original.requireHeld(FOUNDING_ID);

    assertRefused(other);
  }

  /** The holder "copy" has its own directory. All others are boots of one host. */
  private static String formatHolder(String name) {
    return LeaseHolder.formatHolder(
        "host", name.equals("copy") ? "/copy" : "/data", "(dev=1,ino=2)", name);
  }

  private NodeLease createLease(String holder) {
    return createLease(7, holder);
  }

  private NodeLease createLease(int nodeId, String holder, String... peerHolders) {
    NodeLease.Claimant claimant =
        new NodeLease.Claimant(
            nodeId,
            formatHolder(holder),
            () -> Stream.of(peerHolders).map(NodeLeaseTest::formatHolder).toList(),
            removedIds::contains,
            haltCauses::add);
    return new NodeLease("db", store, claimant, () -> nowNanos);
  }

  private static void assertRefused(NodeLease lease) {
    assertThatThrownBy(() -> lease.requireHeld(FOUNDING_ID)).isInstanceOf(TwofoldException.class);
  }
}
