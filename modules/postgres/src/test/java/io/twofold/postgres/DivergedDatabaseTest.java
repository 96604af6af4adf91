package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A database that a copy of the cluster has written is neither read nor replayed to (R33). */
class DivergedDatabaseTest extends AttachedCluster {
  /** A leader of a copy continues from the shared log, with a higher number. */
  private static final String FLUSH_OF_A_COPY =
      """
      UPDATE twofold_internal.fences SET batch_number = batch_number + 1;
      SELECT set_config('twofold.founding_id', founding_id || '/' || pg_current_xact_id(), true) FROM twofold_internal.clusters;
      INSERT INTO t VALUES (999)
      """;

  @Test
  void cloneThatACopyHasWrittenIsNoLaggingStandby() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY)");
    cluster.waitUntilFlushed();
    List<String> cloneUrls = new ArrayList<>();
    cluster.restartNodes(() -> cloneUrls.add(copyDatabase(url)));
    runSql(cloneUrls.getFirst(), FLUSH_OF_A_COPY);
    cluster.cluster.waitUntilHealthy();
    for (int round = 0; round < 3; round++) {
      cluster.commit(
          IntStream.range(0, 16).mapToObj(id -> createPut("t", id)).toArray(Operation[]::new));
      cluster.waitUntilFlushed();
    }
    cluster.restartNodes(() -> swapDatabases(url, cloneUrls.getFirst()));
    cluster.world.runFor(10_000);

    assertThat(cluster.execute(List.of(createGet("t", 999))).status()).isEqualTo(Status.RETRY);
    assertThat(cluster.listDatabases())
        .allMatch(state -> String.valueOf(state.problem()).contains("has diverged"));
    assertThat(runSql(url, "TABLE t")).containsExactly("999");
  }

  @Test
  void firstFlushOfALeaderOverwritesNoFenceOfACopy() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY)");
    cluster.waitUntilFlushed();
    cluster.restartNodes(() -> {});
    List<String> fences = new ArrayList<>();
    cluster.beforeCall =
        name -> {
          if (name.equals("write") && fences.isEmpty()) {
            runSql(url, FLUSH_OF_A_COPY);
            fences.addAll(
                runSql(url, "SELECT batch_number FROM twofold_internal.fences ORDER BY shard"));
          }
        };
    cluster.world.runFor(10_000);

    assertThat(runSql(url, "SELECT batch_number FROM twofold_internal.fences ORDER BY shard"))
        .isNotEmpty()
        .isEqualTo(fences);
  }
}
