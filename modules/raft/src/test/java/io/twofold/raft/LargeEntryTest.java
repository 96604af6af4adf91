package io.twofold.raft;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftMessage.Append;
import io.twofold.runtime.Message;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedNode;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries that exceed {@link Message#MAX_ORDERED_BYTES}. */
class LargeEntryTest {
  private static final int ENTRY_BYTES = 2 * Message.MAX_ORDERED_BYTES.smallValue();

  private final RaftCluster cluster =
      new RaftCluster(
          1,
          3,
          RaftCluster.SETTINGS,
          limit ->
              limit.equals(Message.MAX_ORDERED_BYTES) ? limit.smallValue() : limit.defaultValue());

  @BeforeEach
  void electLeader() {
    cluster.commit(1);
    cluster.awaitConvergence();
  }

  @Test
  void largeEntryBetweenSmallOnesIsSentOnceToEachFollower() {
    Interceptor appends = cluster.network.record(LargeEntryTest::hasLargeEntry);
    long first = cluster.propose(1);
    long large = cluster.propose(1, ENTRY_BYTES);
    cluster.waitUntil("the entry is sent", () -> !appends.messages().isEmpty());
    long last = cluster.propose(1);

    awaitApplied(last);

    assertThat(cluster.getCommittedCommands()).endsWith(first, large, last);
    assertThat(appends.messages()).hasSize(2);
  }

  @Test
  void slowTransferCausesNoResendOrElectionAndDelaysNoRead() {
    Interceptor fragments = cluster.network.hold(envelope -> envelope.segments() != null);
    long command = cluster.propose(1, ENTRY_BYTES);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    cluster.getGroup(1).confirmLeadership(() -> isConfirmed.set(true));
    cluster.world.runFor(5);
    assertThat(isConfirmed).isTrue();

    cluster.world.runFor(60_000);
    fragments.release();
    awaitApplied(command);

    assertThat(fragments.messages()).filteredOn(LargeEntryTest::hasLargeEntry).hasSize(2);
    assertThat(cluster.getCounter("elections.won")).isOne();
  }

  @Test
  void dataQueuedBeforeTheHeartbeatsCausesNoElectionAndStopsNoRead() {
    Interceptor queue = cluster.network.hold(envelope -> !envelope.isUrgent());
    long command = cluster.propose(1);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    cluster.getGroup(1).confirmLeadership(() -> isConfirmed.set(true));

    cluster.world.runFor(200);
    assertThat(isConfirmed).isTrue();
    cluster.world.runFor(10_000);
    queue.release();

    awaitApplied(command);
    assertThat(cluster.getCounter("elections.won")).isOne();
  }

  @Test
  void lostEntryIsResentWithinASecond() {
    Interceptor lostAppends = cluster.network.hold(LargeEntryTest::hasLargeEntry);
    long command = cluster.propose(1, ENTRY_BYTES);
    cluster.waitUntil("both appends are lost", () -> lostAppends.messages().size() == 2);
    lostAppends.cancel();

    cluster.world.runFor(1_000);

    assertThat(cluster.getCommittedCommands()).containsOnlyOnce(command);
    assertThat(cluster.getCounter("elections.won")).isOne();
  }

  @Test
  void entryThatOnlyOneLogHoldsCommitsAfterAllNodesReboot() {
    Interceptor lostAppends = cluster.network.hold(LargeEntryTest::hasLargeEntry);
    long command = cluster.propose(1, ENTRY_BYTES);
    cluster.world.runFor(100);
    cluster.world.nodes().forEach(node -> node.crash(POWER_LOSS));
    lostAppends.cancel();
    cluster.world.nodes().forEach(SimulatedNode::start);

    awaitApplied(command);

    assertThat(cluster.getCommittedCommands()).containsOnlyOnce(command);
  }

  private void awaitApplied(long command) {
    cluster.waitUntil(
        "the command commits", () -> cluster.getCommittedCommands().contains(command));
    cluster.awaitConvergence();
  }

  private static boolean hasLargeEntry(Envelope envelope) {
    return RaftMessage.decode(envelope.openReader()) instanceof Append append
        && append.entries().stream().anyMatch(entry -> entry.payload().length > ENTRY_BYTES);
  }
}
