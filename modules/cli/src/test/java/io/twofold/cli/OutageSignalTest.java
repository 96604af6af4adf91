package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ClusterStatus;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.server.json.StatusJson;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A cluster whose shards have leaders, but whose archive shows a loss. */
class OutageSignalTest {
  private final ClusterStatus status =
      new ClusterStatus(
          new ShardCounts(1, 1, 1),
          List.of(),
          List.of(
              new ClusterStatus.ShardStatus(
                  ShardId.METADATA,
                  "a",
                  List.of("a"),
                  List.of(),
                  List.of(ClusterStatus.LOSS_WARNING))),
          7,
          Map.of(ClusterStatus.LOSS_KEY, "true"));

  @Test
  void healthIsNotServing() {
    assertThat(new String(StatusJson.encodeHealth(status, Optional.empty()).toBytes(), UTF_8))
        .contains("\"serving\":false");
  }

  @Test
  void everyShardCountsAsNotServing() {
    assertThat(ClusterMetrics.countShardsNotServing(status)).isOne();
  }

  @Test
  void waitNamesTheLoss() {
    assertThat(ClusterWaiter.describeRemainingWork(status)).contains("accept the loss");
  }
}
