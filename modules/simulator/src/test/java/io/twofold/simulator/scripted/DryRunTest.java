package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.checker.workload.DryRunWorkload;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.simulator.DryRunTrial;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes of a table whose check, generated column and trigger only its database knows. */
final class DryRunTest extends ScriptedCluster {
  private static final String TABLE = DryRunWorkload.TABLE;
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  @BeforeEach
  void attachTable() {
    startCluster(StoreKind.ROWS, "row_store_servers=1");
    DryRunTrial.attachTable(cluster);
    commit(new Operation.RowInsert(TABLE, KEY, Map.of("high", Value.of(3))));
  }

  /** R170: under escrow locks both would commit, and their sum could not be flushed. */
  @Test
  void addsThatAreValidOnlyAloneDoNotBothCommit() {
    CompletableFuture<Reply> raise = submit(createId(), createAdd("low", 2));
    CompletableFuture<Reply> lower = submit(createId(), createAdd("high", -2));

    assertThat(List.of(waitFor(raise).status(), waitFor(lower).status()))
        .containsExactlyInAnyOrder(Status.COMMITTED, Status.ABORTED);
    assertThat(readRow())
        .containsEntry("width", Value.of(1))
        .containsEntry("revision", Value.of(2));
  }

  @Test
  void failedDryRunLeavesTheIdOpen() {
    String id = createId();
    Runnable repair = cluster.listRowDatabases().getFirst().failCalls(100);
    assertThat(waitFor(submit(id, createAdd("low", 1))).status()).isEqualTo(Status.RETRY);

    repair.run();
    world.runFor(3_000);

    assertThat(waitFor(submit(id, createAdd("low", 1))).status()).isEqualTo(Status.COMMITTED);
    assertThat(readRow()).containsEntry("revision", Value.of(2));
  }

  /** R171. */
  @Test
  void feedHasTheValuesThatTheDatabaseComputed() {
    String cursor = call(new Request.EnableFeed(null)).findFeedPage().cursor();
    commit(createAdd("low", 1));
    world.runFor(2_000);

    assertThat(call(new Request.ReadFeed(cursor, 10, 0, 1)).findFeedPage().transactions())
        .flatExtracting(FeedTransaction::operations)
        .containsExactly(
            new Operation.RowUpdate(
                TABLE,
                KEY,
                Map.of("low", Value.of(1), "width", Value.of(2), "revision", Value.of(2))));
  }

  private Map<String, Value> readRow() {
    return ((Result.Row) commit(new Operation.RowGet(TABLE, KEY, false)).results().getFirst())
        .columns();
  }

  private static Operation createAdd(String column, long delta) {
    return new Operation.RowAdd(TABLE, KEY, Map.of(column, Value.of(delta)));
  }
}
