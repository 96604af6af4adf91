package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * DDL of other programs on the partitions, generated columns, enums and names of attached tables.
 */
class OutsideDefinitionTest extends AttachedCluster {
  private static final String PARTITIONED_TABLE =
      "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)";
  private static final String WRITE_THROUGH_PARENT =
      """
      CREATE TABLE parent (id int NOT NULL) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION t DEFAULT;
      DELETE FROM parent; ALTER TABLE parent DETACH PARTITION t
      """;
  private static final String TRIGGER =
      """
      CREATE TABLE t (id int PRIMARY KEY);
      CREATE FUNCTION reject() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'closed'; END $$;
      CREATE TRIGGER rule BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION reject()
      """;
  private static final String FOREIGN_KEY =
      "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY CONSTRAINT link REFERENCES parent)";
  private static final String ENUM =
      "CREATE TYPE state AS ENUM ('open', 'void'); CREATE TABLE t (id int PRIMARY KEY, state state)";

  /** Does to the system catalogs what {@code SET EXPRESSION} does, on any version. */
  private static final String REPLACE_EXPRESSION_RECORD =
      "UPDATE pg_attrdef SET oid = pg_nextoid('pg_attrdef', 'oid', 'pg_attrdef_oid_index') WHERE adrelid = 't'::regclass";

  @Test
  void partitionedTableKeepsItsRowsAfterItWasRenamedBack() {
    attachTables(PARTITIONED_TABLE);
    runSql(url, "ALTER TABLE t RENAME TO renamed");
    cluster.waitForChange(
        new SchemaChange.CreateTable(
            new TableSchema(
                "other", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)))));
    cluster.world.runFor(2_000);
    runSql(url, "ALTER TABLE renamed RENAME TO t");
    cluster.world.runFor(2_000);

    assertThat(cluster.scanTable("t")).hasSize(1);
  }

  @Test
  void partitionsRejectWritesThroughAParentAndOfAReplica() {
    attachTables(PARTITIONED_TABLE);

    assertThatThrownBy(() -> runSql(url, WRITE_THROUGH_PARENT))
        .hasMessageContaining("managed by Twofold");
    assertThatThrownBy(
            () -> runSql(url, "SET session_replication_role = replica; " + WRITE_THROUGH_PARENT))
        .hasMessageContaining("managed by Twofold");
    runSql(
        url,
        "ALTER TABLE rest DISABLE TRIGGER twofold_guard_write; ALTER TABLE rest ENABLE ALWAYS TRIGGER twofold_guard_write");
    assertFails(createGet("t", 1), ErrorCode.UNAVAILABLE, "outside Twofold");
    cluster.changeSchema(new SchemaChange.AttachTable("t"));
    assertThat(cluster.scanTable("t")).hasSize(1);
  }

  @Test
  void guardOfRelease6IsCompletedWhileItsTableServes() {
    attachTables(PARTITIONED_TABLE);
    cluster.restartNodes(
        () ->
            runSql(
                url,
                "DROP TRIGGER IF EXISTS twofold_guard_write ON rest; COMMENT ON TRIGGER twofold_guard ON t IS 'rows checked at 0'"));
    cluster.cluster.waitUntilHealthy();
    cluster.world.runFor(3_000);

    assertThatThrownBy(() -> runSql(url, WRITE_THROUGH_PARENT))
        .hasMessageContaining("managed by Twofold");
    cluster.commit(createPut("t", 2));
    cluster.waitUntilFlushed();
    assertThat(cluster.scanTable("t")).hasSize(2);
  }

  @Test
  void newExpressionOfAGeneratedColumnStopsTheTable() {
    assumeServerVersion(17);
    assertExpressionChangeStopsTheTable("ALTER TABLE t ALTER next SET EXPRESSION AS (id + 2)");
    cluster.changeSchema(new SchemaChange.AttachTable("t"));

    assertThat(readRow("t", 1)).containsEntry("next", Value.of(3));
  }

  @Test
  void replacedRecordOfAnExpressionStopsTheTable() {
    assertExpressionChangeStopsTheTable(REPLACE_EXPRESSION_RECORD);
  }

  @Test
  void newExpressionIsAcceptedOnlyWithoutUnflushedRows() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, next int GENERATED ALWAYS AS (id + 1) STORED)");
    cluster.waitUntilFlushed();
    cluster.commit(createPut("t", 1));
    runSql(
        url,
        "ALTER TABLE t ADD CONSTRAINT blocker CHECK (next <> 2); " + REPLACE_EXPRESSION_RECORD);

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable("t")))
        .hasMessageContaining("earlier generation expression");
    runSql(url, "ALTER TABLE t DROP CONSTRAINT blocker");
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    assertThat(runSql(url, "SELECT id FROM t")).containsExactly("1");
  }

  @Test
  void renamedTriggerStopsTheWritesAndTheDetachment() {
    attachTables(TRIGGER);
    runSql(url, "ALTER TRIGGER rule ON t RENAME TO other_rule");

    assertFails(createPut("t", 1), ErrorCode.UNAVAILABLE, "may be trigger other_rule");
    assertDetachmentNeeds("ALTER TRIGGER other_rule ON t RENAME TO rule");
    assertThatThrownBy(() -> runSql(url, "INSERT INTO t VALUES (1)"))
        .hasMessageContaining("closed");
  }

  @Test
  void droppedTriggerStopsNothing() {
    attachTables(TRIGGER);
    runSql(url, "DROP TRIGGER rule ON t");

    cluster.commit(createPut("t", 1));
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
  }

  @Test
  void renamedTableGetsItsUniqueConstraintBack() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE)");
    runSql(url, "ALTER TABLE t RENAME TO members");

    assertDetachmentNeeds("ALTER TABLE members RENAME TO t");
    assertThatThrownBy(() -> runSql(url, "INSERT INTO t VALUES (1, 'a'), (2, 'a')"))
        .hasMessageContaining("unique");
  }

  @Test
  void foreignKeyOfADetachedAndRenamedTableReturns() {
    attachTables(FOREIGN_KEY);
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "ALTER TABLE t RENAME TO child");

    assertDetachmentWaitsFor("parent", "ALTER TABLE child RENAME TO t");
    assertThatThrownBy(() -> runSql(url, "INSERT INTO t VALUES (1)"))
        .hasMessageContaining("foreign key");
  }

  @Test
  void foreignKeyOfADetachedAndDroppedTableIsSkipped() {
    attachTables(FOREIGN_KEY);
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "DROP TABLE t");

    cluster.changeSchema(new SchemaChange.DetachTable("parent"));
    assertThat(runSql(url, "TABLE twofold_internal.alterations")).isEmpty();
  }

  @Test
  void renamedForeignKeyIsEnforcedAgain() {
    assumeServerVersion(18);
    attachTables(FOREIGN_KEY);
    runSql(url, "ALTER TABLE t RENAME CONSTRAINT link TO other_link");
    cluster.changeSchema(new SchemaChange.DetachTable("t"));

    assertDetachmentWaitsFor("parent", "ALTER TABLE t RENAME CONSTRAINT other_link TO link");
    assertThatThrownBy(() -> runSql(url, "INSERT INTO t VALUES (1)"))
        .hasMessageContaining("foreign key");
  }

  @Test
  void renamedLabelIsAcceptedOnlyWithoutUnflushedRows() {
    attachTables(ENUM);
    cluster.waitUntilFlushed();
    cluster.commit(createPut("t", 1, "state", "open"));
    runSql(url, "ALTER TYPE state RENAME VALUE 'open' TO 'new'");

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable("t")))
        .hasMessageContaining("rename it back")
        .cause()
        .isInstanceOfSatisfying(
            TwofoldException.class,
            error -> assertThat(error.getStatus()).isEqualTo(Status.INVALID));
    runSql(url, "ALTER TYPE state RENAME VALUE 'new' TO 'open'");
    cluster.waitUntilFlushed();
    runSql(url, "ALTER TYPE state RENAME VALUE 'open' TO 'new'");
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    assertThat(readRow("t", 1)).containsEntry("state", Value.of("new"));
  }

  @Test
  void addedLabelIsAcceptedWithUnflushedRows() {
    attachTables(ENUM);
    cluster.waitUntilFlushed();
    cluster.commit(createPut("t", 1, "state", "open"));
    runSql(url, "ALTER TYPE state ADD VALUE 'paid' BEFORE 'void'");

    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    cluster.waitUntilFlushed();
    assertThat(runSql(url, "SELECT state FROM t")).containsExactly("open");
  }

  private void assertExpressionChangeStopsTheTable(String change) {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, next int GENERATED ALWAYS AS (id + 1) STORED); INSERT INTO t VALUES (1)");
    assertThat(readRow("t", 1)).containsEntry("next", Value.of(2));
    runSql(url, change);
    cluster.world.runFor(2_000);

    assertFails(createGet("t", 1), ErrorCode.UNAVAILABLE, "outside Twofold");
  }

  private void assertDetachmentNeeds(String repair) {
    SchemaChange detachment = new SchemaChange.DetachTable("t");
    assertThatThrownBy(() -> cluster.waitForChange(detachment))
        .hasMessageContainingAll("cannot restore", "rename it back");
    runSql(url, repair);
    cluster.waitForChange(detachment);
  }

  private void assertDetachmentWaitsFor(String table, String repair) {
    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.DetachTable(table)))
        .hasMessageContaining("is pending");
    cluster.world.runFor(3_000);
    assertThat(cluster.listDatabases())
        .anyMatch(state -> String.valueOf(state.problem()).contains("cannot restore"));
    runSql(url, repair);
    cluster.world.runFor(3_000);
  }

  @Test
  void violatedForeignKeyOfAPartitionedTableReturnsAsNotValid() {
    attachTables(
        """
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT
        """);
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "INSERT INTO t VALUES (1, 7)");

    cluster.changeSchema(new SchemaChange.DetachTable("parents"));

    assertThatThrownBy(() -> runSql(url, "INSERT INTO t VALUES (2, 8)"))
        .hasMessageContaining("foreign key");
  }

  @Test
  void childThatReturnsWithAnOrphanIsReportedAndItsKeyIsValidatedInTheEnd() {
    attachTables(
        "CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents)");
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "INSERT INTO t VALUES (1, 7)");

    assertThatThrownBy(this::attachAll).hasMessageContaining("which is no key of table parents");
    cluster.commit(createPut("parents", 7));
    cluster.changeSchema(new SchemaChange.DetachTables(List.of("t", "parents")));

    assertThat(runSql(url, "SELECT convalidated FROM pg_constraint WHERE contype = 'f'"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (id int PRIMARY KEY, parent text); INSERT INTO t VALUES (1, 'b'), (2, NULL); ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES parents NOT VALID",
        """
        CREATE TABLE t (id int PRIMARY KEY, parent text) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE TABLE zero PARTITION OF t (FOREIGN KEY (parent) REFERENCES parents) FOR VALUES IN (0); INSERT INTO t VALUES (1, 'b')
        """,
        """
        CREATE TABLE t (id int PRIMARY KEY, parent char(3) REFERENCES parents);
        SET session_replication_role = replica; INSERT INTO t VALUES (1, 'b'), (2, 'a')
        """
      })
  void foreignKeyThatPostgresHasNotValidatedAttachesOnlyWithoutAnOrphan(String child) {
    assertAttachmentRefused(
        "CREATE TABLE parents (id text PRIMARY KEY); INSERT INTO parents VALUES ('a');" + child,
        "table t",
        "references no row of table parents");

    runSql(url, "UPDATE t SET parent = 'a' WHERE id = 1");
    attachAll();
  }

  @Test
  void attachmentAcceptsAChangedConstantDefault() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, role text DEFAULT 'admin')");
    runSql(url, "ALTER TABLE t ALTER role SET DEFAULT 'viewer'");
    cluster.world.runFor(3_000);
    attachAll();

    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("role", Value.of("viewer"));
  }

  @Test
  void changedDefaultsApplyAfterADetachment() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, role text DEFAULT 'admin', total int)");
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "ALTER TABLE t ALTER role SET DEFAULT 'viewer', ALTER total SET DEFAULT 1 + 2");
    attachAll();

    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1))
        .containsEntry("role", Value.of("viewer"))
        .containsEntry("total", Value.of(3));
  }

  @Test
  void textWithANondeterministicCollationIsAString() {
    attachTables(
        """
        CREATE COLLATION no_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE t (id int PRIMARY KEY, name text COLLATE no_case CHECK (name <> 'root'));
        CREATE INDEX ON t (name); INSERT INTO t VALUES (1, 'ann')
        """);

    assertFails(
        new Operation.RowCheck(
            "t", createKey(1), true, Map.of("name", Value.of("ANN")), Map.of(), Map.of()),
        ErrorCode.CHECK_FAILED,
        "name");
    assertFails(createPut("t", 1, "name", "ROOT"), ErrorCode.BOUND_VIOLATED, "t_name_check");
    cluster.commit(createPut("t", 1, "name", "ANN"));
    cluster.changeSchema(new SchemaChange.DetachTable("t"));

    assertThat(runSql(url, "SELECT name FROM t")).containsExactly("ANN");
  }
}
