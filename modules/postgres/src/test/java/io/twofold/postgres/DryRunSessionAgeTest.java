package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.process.Waiting;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A temporary table holds back the freezing of its database for as long as it exists. */
class DryRunSessionAgeTest extends TestServer {
  @Test
  void idleSessionEndsWithItsCopy() throws DatabaseException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int PRIMARY KEY, data jsonb)");
    try (PostgresDatabase database = new PostgresDatabase(url, "test", 20_000, 200)) {
      Catalog catalog =
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION)));
      applyCatalog(database, "founding", catalog);
      TableLayout layout = new TableLayout(catalog.getTable("t"));
      ByteWriter key = new ByteWriter().writeRaw(layout.getPrefix().bytes());
      KeyCodec.encode(Value.of(1), key);
      ByteKey row = new ByteKey(RowCodec.encode(layout.createDefaultValues()));

      assertThat(
              database.tryWrite(
                  new RowDatabase.Caller("founding", 0, catalog),
                  new RowDryRun(
                      new ByteKey(key.toByteArray()),
                      null,
                      row,
                      new BitSet(),
                      new BitSet(),
                      false)))
          .isEqualTo(new RowDryRun.Accepted(row));
      assertThat(
              Waiting.waitUntil(
                  Duration.ofMinutes(1),
                  () -> runSql(url, "SELECT 1 FROM pg_class WHERE relpersistence = 't'").isEmpty()))
          .isTrue();
    }
  }
}
