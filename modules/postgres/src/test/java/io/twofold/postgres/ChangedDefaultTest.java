package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Defaults that are changed in PostgreSQL while their table is attached. */
class ChangedDefaultTest extends AttachedCluster {
  private static final int DETECTION_MS = 3_000;

  @Test
  void writesFollowChangedDefaultsWithoutAnAttachment() {
    attachTables(
        """
        CREATE DOMAIN rank AS int DEFAULT 1;
        CREATE TABLE t (id int PRIMARY KEY, role text NOT NULL DEFAULT 'admin', total int,
          note text DEFAULT 'none', level rank, details jsonb, unchanged int DEFAULT 4)
        """);
    cluster.world.runFor(DETECTION_MS);
    migrate(
        """
        ALTER TABLE t ALTER role SET DEFAULT 'viewer', ALTER total SET DEFAULT 1 + 2,
          ALTER note DROP DEFAULT, ALTER details SET DEFAULT '[]', ALTER unchanged SET DEFAULT '4'
        """);
    migrate("ALTER DOMAIN rank SET DEFAULT 2");

    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1))
        .containsEntry("role", Value.of("viewer"))
        .containsEntry("total", Value.of(3))
        .containsEntry("note", Value.NULL)
        .containsEntry("level", Value.of(2))
        .containsEntry("details", Value.of("[]"))
        .containsEntry("unchanged", Value.of(4));
    assertThat(listComputedNames()).containsExactly("role", "total", "note", "level", "details");
  }

  /** No simulated time passes between a change and its write. Rows 1 to 3 are cached. */
  @Test
  void writeRightAfterAChangeNeverTakesTheFormerDefault() {
    attachTables(
        """
        CREATE DOMAIN rank AS int DEFAULT 1;
        CREATE TABLE t (id int PRIMARY KEY, a int DEFAULT 1, b int, c rank, d int NOT NULL DEFAULT 1)
        """);
    cluster.commit(createPut("t", 1));
    cluster.commit(createGet("t", 2));
    cluster.commit(createGet("t", 3));
    assertChangeApplies("ALTER TABLE t ALTER a SET DEFAULT 2", "a", createPut("t", 1));
    assertChangeApplies(
        "ALTER TABLE t ALTER b SET DEFAULT 2",
        "b",
        new Operation.RowInsert("t", createKey(2), Map.of()));
    assertChangeApplies("ALTER DOMAIN rank SET DEFAULT 2", "c", createPut("t", 1));
    assertChangeApplies(
        "ALTER TABLE t ALTER d SET DEFAULT 0",
        "d",
        new Operation.RowBoundedAdd(
            "t", createKey(3), Map.of("d", Value.of(2)), true, Map.of(), Map.of()));
  }

  private void assertChangeApplies(String sql, String column, Operation write) {
    runSql(url, sql);
    Reply reply = cluster.execute(List.of(write));
    if (!reply.isCommitted()) {
      assertThat(reply.status()).isEqualTo(Status.RETRY);
      assertThat(reply.error().message()).contains("default of column " + column);
      cluster.world.runFor(DETECTION_MS);
      cluster.commit(write);
    }
    int id = (int) ((Value.Int64) ((Operation.RowOperation) write).key().get("id")).value();
    assertThat(readRow("t", id)).containsEntry(column, Value.of(2));
  }

  @Test
  void attachmentFindsAChangedDefaultBeforeItReplies() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, total int DEFAULT 1)");
    runSql(url, "ALTER TABLE t ALTER total SET DEFAULT 2");

    cluster.changeSchema(new SchemaChange.AttachTable("t"));

    assertThat(listComputedNames()).containsExactly("total");
  }

  /** The labels of an index are recorded in the acceptance's own version of the catalog. */
  @Test
  void acceptanceFindsAChangedDefault() {
    attachTables(
        "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, total int DEFAULT 1, state state)");
    cluster.waitForChange(new SchemaChange.AddIndex("t", "by_state", List.of("id", "state")));
    migrate("ALTER TYPE state ADD VALUE 'void'; ALTER TABLE t ALTER total SET DEFAULT 2");

    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("total", Value.of(2));
  }

  @Test
  void rowsThatPrecedeAnAddedColumnKeepItsFormerDefault() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY)");
    cluster.commit(createPut("t", 1));
    addColumn(Column.of("total", ColumnType.INT64).withDefault(Value.of(1)));
    migrate("ALTER TABLE t ALTER total SET DEFAULT 2");

    cluster.commit(createPut("t", 2));

    assertThat(readRow("t", 1)).containsEntry("total", Value.of(1));
    assertThat(readRow("t", 2)).containsEntry("total", Value.of(2));
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    assertThat(runSql(url, "SELECT total FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void unchangedDefaultsOfAddedColumnsStayConstant() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY DEFAULT 1, number serial, ratio real DEFAULT 0.1, code char(3) DEFAULT 'a')");
    Map.of(
            ColumnType.INT64, Value.of(Long.MIN_VALUE),
            ColumnType.FLOAT64, Value.of(-1e-300),
            ColumnType.STRING, Value.of("it's a \\\n"),
            ColumnType.BOOL, Value.of(true),
            ColumnType.BYTES, Value.of(new byte[] {0, 39, 92}),
            ColumnType.TIMESTAMP, Value.of(Instant.parse("2020-01-01T00:00:00.000007Z")),
            ColumnType.DATE, Value.of(LocalDate.of(2020, 1, 2)),
            ColumnType.UUID, Value.of(new UUID(1, 2)))
        .forEach(
            (type, value) -> addColumn(Column.of("c_" + type.ordinal(), type).withDefault(value)));
    addColumn(Column.ofDecimal("price", 5, 2).withDefault(Value.of(new BigDecimal("-1.5"))));
    addColumn(Column.of("label", ColumnType.STRING).withMaxLength(3).withDefault(Value.of("a ")));
    addColumn(Column.of("note", ColumnType.STRING).withNullable());

    cluster.world.runFor(DETECTION_MS);
    attachAll();

    assertThat(listComputedNames()).isEmpty();
  }

  @Test
  void createdTableKeepsItsDefinition() {
    startCluster("SELECT 1");
    SchemaChange creation =
        new SchemaChange.CreateTable(
            new TableSchema(
                "t",
                List.of("id"),
                List.of(),
                List.of(
                    Column.of("id", ColumnType.INT64),
                    Column.of("total", ColumnType.INT64).withDefault(Value.of(1)))));
    cluster.changeSchema(creation);
    migrate("ALTER TABLE t ALTER total SET DEFAULT 2");

    cluster.changeSchema(creation);

    assertThat(listComputedNames()).isEmpty();
  }

  @Test
  void addCreatesARowFromAChangedDefault() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, total int NOT NULL DEFAULT 1)");
    migrate("ALTER TABLE t ALTER total SET DEFAULT 10");

    cluster.commit(createAdd(1));
    cluster.commit(createAdd(1));

    assertThat(readRow("t", 1)).containsEntry("total", Value.of(20));
    migrate("ALTER TABLE t ALTER total DROP DEFAULT");
    assertFails(createAdd(2), ErrorCode.TYPE_MISMATCH, "null");
  }

  @Test
  void resendStaysADuplicateAfterItsDefaultIsDropped() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, total int NOT NULL DEFAULT 1)");
    Request request = new Request.OneShot("first", List.of(createPut("t", 1), createAdd(2)));
    assertThat(cluster.submit(request).isCommitted()).isTrue();
    migrate("ALTER TABLE t ALTER total DROP DEFAULT");

    Reply resend = cluster.submit(request);

    assertThat(resend.isCommitted()).isTrue();
    assertThat(resend.duplicate()).isTrue();
    assertFails(createPut("t", 3), ErrorCode.TYPE_MISMATCH, "total");
  }

  @Test
  void defaultsThatAnAttachmentRefusesAbortTheWritesThatOmitThem() {
    attachTables("CREATE SEQUENCE numbers; CREATE TABLE t (id int PRIMARY KEY, number int)");
    migrate("ALTER TABLE t ALTER number SET DEFAULT nextval('numbers')");

    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "numbers");
    cluster.commit(new Operation.RowPut("t", createKey(1), Map.of("number", Value.of(7))));
  }

  @Test
  void nullDefaultAbortsAfterNotNullIsDroppedInPostgres() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, total int NOT NULL DEFAULT 1, created_at timestamptz NOT NULL DEFAULT now())");
    migrate("ALTER TABLE t ALTER created_at DROP NOT NULL, ALTER created_at DROP DEFAULT");
    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "created_at");

    migrate(
        "ALTER TABLE t ALTER created_at SET DEFAULT now(), ALTER total DROP NOT NULL, ALTER total DROP DEFAULT");
    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "total");
  }

  @Test
  void defaultLosesTheSpacesThatExceedItsLength() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, code varchar(3) DEFAULT 'ab   ')");

    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("code", Value.of("ab "));
  }

  @Test
  void overflowingDefaultHidesNoOtherChangedDefault() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, role text DEFAULT 'admin', discount numeric(4, 2) DEFAULT 0, total numeric(20, 19))");
    migrate(
        "ALTER TABLE t ALTER role SET DEFAULT 'viewer', ALTER discount SET DEFAULT 100, ALTER total SET DEFAULT 100");

    cluster.commit(
        new Operation.RowPut(
            "t", createKey(1), Map.of("discount", Value.of("1"), "total", Value.of("1"))));

    assertThat(readRow("t", 1)).containsEntry("role", Value.of("viewer"));
    assertFails(createPut("t", 2, "total", "1"), ErrorCode.TYPE_MISMATCH, "overflow");
  }

  @Test
  void missingTemporaryPrivilegeIsReportedAndStopsNoOtherWrite() {
    String adminUrl = createDatabase();
    String name = getDatabaseName(adminUrl);
    runSql(
        adminUrl,
        """
        CREATE ROLE %1$s LOGIN PASSWORD 'secret'; GRANT CREATE ON DATABASE %1$s TO %1$s;
        GRANT ALL ON SCHEMA public TO %1$s; REVOKE TEMPORARY ON DATABASE %1$s FROM PUBLIC
        """
            .formatted(name));
    url = adminUrl.replaceFirst("//[^@]*@", "//" + name + ":secret@");
    runSql(url, "CREATE TABLE t (id int PRIMARY KEY, plan text DEFAULT 'trial')");
    cluster = RowCluster.createOnPostgres(1, url);
    attachAll();
    migrate("ALTER TABLE t ALTER plan SET DEFAULT 'basic'");

    cluster.commit(createPut("t", 1, "plan", "gold"));
    cluster.world.runFor(DETECTION_MS);

    assertThat(cluster.listDatabases())
        .anyMatch(state -> String.valueOf(state.problem()).contains("GRANT TEMPORARY"));
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.AttachTable("t")))
        .hasMessageContaining("GRANT TEMPORARY");
    assertThat(runSql(url, "SELECT plan FROM t")).containsExactly("gold");
    runSql(adminUrl, "GRANT TEMPORARY ON DATABASE %1$s TO %1$s".formatted(name));
    attachAll();
    cluster.commit(createPut("t", 2));
    cluster.world.runFor(DETECTION_MS);
    assertThat(readRow("t", 2)).containsEntry("plan", Value.of("basic"));
    assertThat(cluster.listDatabases()).allMatch(state -> state.problem() == null);
  }

  @Test
  void recordedXmlDefaultKeepsItsDeclaration() {
    String xml = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><a>é</a>";
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, body xml DEFAULT '%1$s', pages xml[] DEFAULT ARRAY['%1$s'::xml])"
            .formatted(xml));

    Catalog catalog = cluster.waitForChange(new SchemaChange.AttachTable("t"));

    assertThat(catalog.getTable("t").schema().getColumn("body").defaultValue())
        .isEqualTo(Value.of(xml));
    assertThat(catalog.getTable("t").schema().getColumn("pages").defaultValue()).isNull();
  }

  private void migrate(String sql) {
    runSql(url, sql);
    cluster.world.runFor(DETECTION_MS);
  }

  private void addColumn(Column column) {
    cluster.waitForChange(new SchemaChange.AddColumn("t", column));
  }

  private List<String> listComputedNames() {
    Catalog catalog =
        cluster.cluster.waitFor("the catalog arrives", cluster.getService().getCatalog());
    return catalog.getTable("t").schema().columns().stream()
        .filter(column -> column.traits().isComputed())
        .map(Column::name)
        .toList();
  }

  private static Operation createAdd(int id) {
    return new Operation.RowBoundedAdd(
        "t", createKey(id), Map.of("total", Value.of(5)), true, Map.of(), Map.of());
  }
}
