package io.twofold.simulator.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.runtime.Settings;
import io.twofold.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WideReadTest {
  private static final int KEY_COUNT = 50;
  private static final int WRITES_PER_READ = 200;

  @Test
  void burstOfWritesDrainsBesideReadsOfAllItsKeys() {
    assertThat(drainBurst()).isLessThan(1_000);
  }

  /** Returns the simulated time until every transaction has committed. */
  private static long drainBurst() {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    CounterCluster cluster =
        new CounterCluster(
            1,
            SimulatedCluster.createConfig(
                List.of(roles, roles, roles), new ShardCounts(6, 16, 32), 3, Settings.DEFAULTS));
    List<Operation> reads = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      cluster.commit(Counters.ROWS.write(key, 0), Counters.DOCUMENTS.write(key, 0));
      reads.addAll(List.of(Counters.ROWS.read(key), Counters.DOCUMENTS.read(key)));
    }
    SplittableRandom random = new SplittableRandom(1);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    long startMs = cluster.world.nowMs();
    for (int index = 1; index <= 60 * WRITES_PER_READ; index++) {
      replies.add(
          cluster.submit(
              Counters.addToRow(random.nextInt(KEY_COUNT), 1),
              Counters.DOCUMENTS.write(random.nextInt(KEY_COUNT), index)));
      if (index % WRITES_PER_READ == 0) {
        replies.add(cluster.submit(reads.toArray(Operation[]::new)));
        cluster.world.runFor(2);
      }
    }
    replies.forEach(
        reply -> assertThat(cluster.waitFor(reply).status()).isEqualTo(Status.COMMITTED));

    return cluster.world.nowMs() - startMs;
  }
}
