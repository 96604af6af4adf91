package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster with more servers than row shards. */
class UnusedServerTest {
  @Test
  void schemaChangeAwaitsNoServerWithoutAShard() {
    try (RowCluster cluster = RowCluster.createSimulated(1, 4)) {
      cluster.cluster.waitUntilHealthy();
      CompletableFuture<Catalog> change =
          cluster
              .getService()
              .changeSchema(
                  new SchemaChange.CreateTable(
                      new TableSchema(
                          "t",
                          List.of("id"),
                          List.of(),
                          List.of(Column.of("id", ColumnType.INT64)))));
      cluster.world.runFor(2_000);

      assertThat(change).isCompleted();
    }
  }
}
