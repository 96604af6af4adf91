package io.twofold.topology.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LeaderDirectoryTest {
  private static final ShardId SHARD = new ShardId(Role.ROW, 0);

  private final LeaderDirectory directory =
      new LeaderDirectory(
          ShardMap.createFounding(new ShardCounts(1, 1, 1)), UnaryOperator.identity());

  @Test
  void stallSpansShortTermsAndEndsWithTheFirstProgress() {
    for (int term = 1; term <= 10; term++) {
      for (int stallMs = 0; stallMs < 1_000; stallMs += Heartbeat.INTERVAL_MS) {
        directory.onAnnouncement(
            term % 3, new Heartbeat.Leadership(SHARD, term, false, stallMs, false, 0, 0));
        directory.onHeartbeatInterval(false);
      }
      assertThat(directory.isStalled(SHARD)).isEqualTo(term >= 5);
    }

    directory.onAnnouncement(0, new Heartbeat.Leadership(SHARD, 9, true, 0, false, 0, 0));
    assertThat(directory.isStalled(SHARD)).as("after a replaced leader's progress").isTrue();
    directory.onAnnouncement(1, new Heartbeat.Leadership(SHARD, 10, true, 0, false, 0, 0));
    assertThat(directory.isStalled(SHARD)).isFalse();
  }

  @Test
  void nodeThatStartsDuringAStallLearnsItFromTheLeader() {
    directory.onAnnouncement(
        1, new Heartbeat.Leadership(SHARD, 1, false, CommitProbe.STALL_TIMEOUT_MS, false, 0, 0));

    assertThat(directory.isStalled(SHARD)).isTrue();
  }
}
