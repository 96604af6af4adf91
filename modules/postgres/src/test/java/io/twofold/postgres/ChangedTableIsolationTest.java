package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A table that loses its guard does not affect the transactions on other tables. */
class ChangedTableIsolationTest extends TestServer {
  @Test
  void onlyReadsOfTheChangedTableAreRefused() {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE changed (id int8 PRIMARY KEY); CREATE TABLE other (id int8 PRIMARY KEY)");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AttachTable("changed"));
      cluster.changeSchema(new SchemaChange.AttachTable("other"));
      cluster.world.runFor(1_000);
      List<CompletableFuture<Reply>> changedReplies = new ArrayList<>();
      List<CompletableFuture<Reply>> otherReplies = new ArrayList<>();

      runSql(url, "DROP TRIGGER twofold_guard ON changed");
      for (int key = 0; key < 100; key++) {
        changedReplies.add(sendRead(cluster, "changed", key));
        otherReplies.add(sendRead(cluster, "other", key));
        cluster.world.runFor(10);
      }
      cluster.world.runFor(500);

      assertThat(otherReplies)
          .extracting(reply -> reply.resultNow().status())
          .containsOnly(Status.COMMITTED);
      assertThat(changedReplies)
          .extracting(reply -> reply.resultNow().status())
          .containsOnly(Status.RETRY);
    }
  }

  private static CompletableFuture<Reply> sendRead(RowCluster cluster, String table, int key) {
    Operation read = new Operation.RowGet(table, Map.of("id", Value.of(key)), false);
    return cluster
        .cluster
        .hosts()
        .getFirst()
        .node()
        .transactions()
        .submit(new Request.OneShot(table + key, List.of(read), 5_000));
  }
}
