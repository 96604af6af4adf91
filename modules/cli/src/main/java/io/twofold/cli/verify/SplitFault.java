package io.twofold.cli.verify;

import io.twofold.bench.load.LoadGenerator;
import io.twofold.client.TwofoldClient;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ClusterChange;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.PrintStream;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** The requests of {@link Fault#SPLIT}. The splits continue during the following faults. */
final class SplitFault {
  private static final int MAX_SPLIT_COUNT = 24;

  /** About the time that three splits take. */
  private static final int MAX_DELAY_MS = 2_000;

  private SplitFault() {}

  /**
   * Requests a split of one shard of each role that allows it, and returns after a random delay.
   */
  static void requestSplits(LocalCluster cluster, Random random, PrintStream progress) {
    cluster.awaitReady();
    try (TwofoldClient client = cluster.connect()) {
      ShardMap shardMap = client.await(client.getStatus()).createShardMap();
      progress.println(shardMap.listSplits().size() + " split(s) have taken effect");
      if (shardMap.listSplits().size() >= MAX_SPLIT_COUNT) {
        return;
      }
      for (Role role : List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT)) {
        ShardId shard = ShardId.of(role, random.nextInt(shardMap.getShardCount(role)));
        try {
          client.await(client.changeCluster(new ClusterChange.SplitShard(shard)));
        } catch (TwofoldException e) {
          if (e.getStatus() != Status.INVALID) {
            throw e;
          }
          progress.println(e.getError().message());
        }
      }
    }
    LoadGenerator.sleepUntil(
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(MAX_DELAY_MS)));
  }
}
