package io.twofold.raft;

import static io.twofold.simulation.CrashMode.POWER_LOSS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.RaftMessage.Append;
import io.twofold.runtime.Message;
import io.twofold.runtime.Settings;
import io.twofold.simulation.Envelope;
import io.twofold.simulation.Interceptor;
import io.twofold.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries that exceed {@link Message#MAX_ORDERED_BYTES}. */
class LargeEntryTest {
  private static final int ENTRY_BYTES = 2 * Message.MAX_ORDERED_BYTES.smallValue();
  private static final int STREAM_ENTRY_COUNT = 200;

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

  /** The simulator's own check admits {@link #ENTRY_BYTES}, for the headers of larger groups. */
  @Test
  void noEntrySizeMakesAnOrderedMessageExceedTheLimit() {
    Interceptor orderedMessages = cluster.network.record(envelope -> envelope.segments() == null);

    for (int entryBytes = 0; entryBytes <= ENTRY_BYTES; entryBytes += 4) {
      awaitApplied(cluster.propose(1, entryBytes));
    }

    assertThat(orderedMessages.messages())
        .map(envelope -> envelope.payload().length)
        .isNotEmpty()
        .allMatch(length -> length <= Message.MAX_ORDERED_BYTES.smallValue());
  }

  @Test
  void streamOfLargeEntriesIsPipelined() {
    cluster.network.setLatencyUs(10_000, 10_000);
    Interceptor appends = cluster.network.record(LargeEntryTest::hasLargeEntry);
    List<Long> commands = new ArrayList<>();
    for (int index = 0; index < STREAM_ENTRY_COUNT; index++) {
      commands.add(cluster.propose(1, ENTRY_BYTES));
      commands.add(cluster.propose(1));
      cluster.world.runFor(2);
    }

    cluster.world.runFor(300);

    assertThat(cluster.getCommittedCommands()).containsSequence(commands);
    assertThat(appends.messages()).hasSize(2 * STREAM_ENTRY_COUNT);
    assertThat(cluster.catchUpBandwidth.getEntryBytes(2)).isZero();
  }

  @Test
  void entryThatIsLostWithinAStreamIsResent() {
    Interceptor lostAppends = cluster.network.hold(LargeEntryTest::hasLargeEntry);
    long first = cluster.propose(1, ENTRY_BYTES);
    cluster.waitUntil("both appends are lost", () -> lostAppends.messages().size() == 2);
    lostAppends.cancel();
    long second = cluster.propose(1, ENTRY_BYTES);

    awaitApplied(second);

    assertThat(cluster.getCommittedCommands()).endsWith(first, second);
    assertThat(cluster.getCounter("elections.won")).isOne();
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

  @Test
  void largeEntriesAreNotReadForAPeerWhileOtherGroupsFillItsLimit() {
    // The default retention keeps the entry in the log, so that no snapshot replaces it.
    RaftCluster retaining =
        new RaftCluster(
            1,
            3,
            Settings.DEFAULTS.with("log_cache_size", "4KiB").with("disk_reserve", "16KiB"),
            limit ->
                limit.equals(Message.MAX_ORDERED_BYTES)
                    ? limit.smallValue()
                    : limit.defaultValue());
    retaining.commit(1);
    retaining.awaitConvergence();
    retaining.catchUpBandwidth.addEntryBytes(3, Integer.MAX_VALUE);
    retaining.getNode(3).crash(POWER_LOSS);
    long command = retaining.propose(1, 8 << 10);
    retaining.world.runFor(2_000);
    retaining.startNode(3);
    retaining.world.runFor(5_000);
    assertThat(retaining.getStateMachine(3).getCommands()).doesNotContain(command);

    retaining.catchUpBandwidth.addEntryBytes(3, -Integer.MAX_VALUE);

    retaining.awaitConvergence();
    retaining.world.runFor(100);
    assertThat(retaining.getStateMachine(3).getCommands()).contains(command);
    assertThat(retaining.catchUpBandwidth.getEntryBytes(3)).isZero();
  }

  @Test
  void followerIgnoresALargeAppendDuringAWriteBacklog() {
    AtomicBoolean hasBacklog = new AtomicBoolean();
    RaftCluster limited =
        new RaftCluster(
            1,
            3,
            RaftCluster.SETTINGS,
            limit ->
                switch (limit.name()) {
                  case "log_backlog_bytes" -> hasBacklog.get() ? -1 : limit.defaultValue();
                  case "ordered_message_bytes" -> limit.smallValue();
                  default -> limit.defaultValue();
                });
    hasBacklog.set(true);
    limited.commit(1);
    long command = limited.propose(1, ENTRY_BYTES);
    limited.world.runFor(3_000);
    assertThat(limited.getCommittedCommands()).doesNotContain(command);

    hasBacklog.set(false);
    limited.world.runFor(1_000);

    assertThat(limited.getCommittedCommands()).containsOnlyOnce(command);
    assertThat(limited.getCounter("elections.won")).isOne();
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
