package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that another program adds to an attached table. */
class AddedColumnTest extends AttachedCluster {
  private static final int DETECTION_MS = 3_000;

  @Test
  void tableServesBesideColumnsThatCannotRejectARow() {
    addOutsideColumns(
        """
        ADD plain int, ADD details jsonb, ADD "Unit price" money, ADD label text NOT NULL DEFAULT 'new',
        ADD code varchar(8) DEFAULT 'x', ADD created_at timestamptz DEFAULT now()
        """);

    cluster.commit(createPut("t", 2, "body", "[2]"));
    cluster.waitUntilFlushed();
    cluster.restartNodes();

    assertThat(cluster.listDatabases().getFirst().problem()).isNull();
    assertThat(readRow("t", 1)).containsOnlyKeys("id", "body");
    assertThat(runSql(url, "SELECT concat_ws(' ', body, plain, label) FROM t ORDER BY id"))
        .containsExactly("[1] new", "[2] new");
  }

  @Test
  void schemaChangesAndAnAcceptanceKeepTheColumn() {
    addOutsideColumns("ADD extra bigint");

    assertThatThrownBy(() -> addColumn("extra"))
        .hasMessageContainingAll("extra", "detach the table and attach it again");
    addColumn("own");
    runSql(url, "ALTER TABLE t DISABLE TRIGGER twofold_guard");
    cluster.world.runFor(DETECTION_MS);
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    cluster.commit(createPut("t", 2));
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    attachAll();

    assertThat(readRow("t", 2)).containsOnlyKeys("id", "body", "extra", "own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"int CHECK (extra NOTNULL OR id = 1)", "int DEFAULT 1 / pg_backend_pid()"})
  void columnThatCouldRejectARowStopsOnlyWritesUntilItIsDropped(String definition) {
    addOutsideColumns("ADD extra " + definition);

    assertFails(createPut("t", 2), ErrorCode.UNAVAILABLE, "column extra", "DROP COLUMN");
    assertThat(readRow("t", 1)).containsEntry("body", Value.of("[1]"));

    runSql(url, "ALTER TABLE t DROP extra");
    cluster.world.runFor(DETECTION_MS);
    cluster.commit(createPut("t", 2));
  }

  @Test
  void renamedColumnStopsTheTableBesideAnAddedOne() {
    addOutsideColumns("ADD extra int; ALTER TABLE t RENAME body TO body2");

    assertFails(createGet("t", 1), ErrorCode.UNAVAILABLE, "changed outside Twofold");
  }

  private void addOutsideColumns(String actions) {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, body jsonb); INSERT INTO t VALUES (1, '[1]')");
    runSql(url, "ALTER TABLE t " + actions);
    cluster.world.runFor(DETECTION_MS);
  }

  private void addColumn(String name) {
    cluster.changeSchema(
        new SchemaChange.AddColumn("t", Column.of(name, ColumnType.INT64).withNullable()));
  }
}
