package io.twofold.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.Work;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParticipantLoadTest {
  private final ParticipantLoad load =
      new ParticipantLoad(ShardMap.createFounding(new ShardCounts(1, 3, 1)), 16, 80);

  @Test
  void slowShardIsExemptFromTheWindowUntilItCatchesUp() {
    sendRequests(0, 100, 0);
    sendRequests(1, 100, 95);
    sendRequests(2, 100, 95);
    load.onTick();
    assertThat(load.needsSlowShard(createWork(0))).isTrue();
    assertThat(load.needsSlowShard(createWork(1))).isFalse();

    sendRequests(0, 0, 95);
    load.onTick();
    assertThat(load.needsSlowShard(createWork(0))).isFalse();
  }

  @Test
  void popularShardStaysInTheWindowButHasAShare() {
    sendRequests(0, 1_000, 900);
    sendRequests(1, 100, 90);
    sendRequests(2, 100, 90);
    load.onTick();

    assertThat(load.needsSlowShard(createWork(0))).isFalse();
    assertThat(load.findShardOverShare(createWork(0), 26)).isNull();
    assertThat(load.findShardOverShare(createWork(0), 25)).isEqualTo(ShardId.of(Role.ROW, 0));
    assertThat(load.findShardOverShare(createWork(1), 1)).isNull();
  }

  private void sendRequests(int rowShardIndex, int sentCount, int answeredCount) {
    int shardCode = ShardId.of(Role.ROW, rowShardIndex).code();
    for (int index = 0; index < sentCount; index++) {
      load.addAwaited(shardCode);
    }
    for (int index = 0; index < answeredCount; index++) {
      load.removeAwaited(shardCode);
    }
  }

  private static Work createWork(int rowShardIndex) {
    ByteWriter parts = new ByteWriter();
    int offset = Work.beginPart(parts, ShardId.of(Role.ROW, rowShardIndex).code(), true);
    Work.endPart(parts.writeVarint(0), offset);
    return new Work(
        0, new byte[0], true, parts.toByteArray(), List.of(), Work.NO_GROUP, Work.NO_FEED_WRITES);
  }
}
