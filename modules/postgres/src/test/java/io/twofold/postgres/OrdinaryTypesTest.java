package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.backup.Backup;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Types, checks, defaults, indexes and triggers that hold natively or by a dry run. */
class OrdinaryTypesTest extends TestServer {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  /** Does not compress. */
  private static final String RANDOM_TEXT =
      new Random(1).ints(4_000, '0', 'z').mapToObj(Character::toString).collect(joining());

  private String url = "";
  private RowCluster cluster;

  private void attachTables(String sql) {
    url = createDatabase();
    runSql(url, sql);
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of()));
  }

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void rangeOfAnEarlierAttachmentIsNotComparedAsText() {
    url = createDatabase();
    runSql(
        url,
        """
        CREATE TYPE state AS ENUM ('open'); CREATE TYPE span AS RANGE (subtype = numeric);
        CREATE TABLE t (id int8 PRIMARY KEY, state state, span span, spans span[]);
        INSERT INTO t VALUES (1, 'open', '[1,2)', '{}')
        """);
    cluster = RowCluster.createOnPostgres(1, url);
    // Before cluster version 7 an attachment recorded no compared type.
    cluster.resultMapper =
        (name, result) ->
            name.equals("attachTable")
                ? ((TableSchema) result)
                    .mapColumns(column -> column.withTraits(column.traits().withComparedType("")))
                : result;
    cluster.changeSchema(new SchemaChange.AttachTable("t"));
    cluster.world.runFor(3_000);

    assertThat(checkColumn("span", "[1.0,2)")).isEqualTo(Status.INVALID);
    assertThat(checkColumn("spans", "{}")).isEqualTo(Status.INVALID);
    assertThat(checkColumn("state", "open")).isEqualTo(Status.COMMITTED);
    cluster.commit(new Operation.RowUpdate("t", KEY, Map.of("span", Value.of("[3,4)"))));
    cluster.waitUntilFlushed();
  }

  private Status checkColumn(String name, String text) {
    return cluster
        .execute(
            List.of(
                new Operation.RowCheck(
                    "t", KEY, null, Map.of(name, Value.of(text)), Map.of(), Map.of())))
        .status();
  }

  @Test
  void eachWriteIsRejectedOrReadsTheSameAfterItsFlush() {
    attachTables(
        """
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$');
        CREATE TABLE t (id int PRIMARY KEY, plain json, parsed jsonb CHECK ((parsed->>'n')::int > 0), mood mood,
          code code, codes varchar(2)[], words tsvector, wide numeric(30, 2), span interval, clock time(0),
          address inet, days daterange, padded char(4), instant timestamptz(0), title text, label text);
        CREATE INDEX ON t USING gin (parsed); CREATE INDEX ON t USING gist (words); CREATE INDEX ON t (title);
        CREATE INDEX ON t (lower(label)) WHERE label <> ''
        """);
    cluster.commit(new Operation.RowInsert("t", KEY, Map.of()));
    String cases =
        """
        plain | {"b": 1,  "a": 2} | {"b": 1,  "a": 2}
        plain | {"b": | TYPE_MISMATCH
        parsed | {"z":1,"n":2} | {"n": 2, "z": 1}
        parsed | {"n":0} | BOUND_VIOLATED
        parsed | {"n":"x"} | TYPE_MISMATCH
        mood | glad | glad
        mood | mad | TYPE_MISMATCH
        code | AB | AB
        code | ab | BOUND_VIOLATED
        code | ABCD | TYPE_MISMATCH
        codes | { a , bc } | {a,bc}
        codes | {abc} | TYPE_MISMATCH
        words | b a:1 | 'a':1 'b'
        words | a: | TYPE_MISMATCH
        wide | 12345678901234567890.129 | 12345678901234567890.13
        wide | 1e40 | TYPE_MISMATCH
        span | 36 hours 1 month | 1 mon 36:00:00
        span | -9223372036854775808 microseconds | TYPE_MISMATCH
        clock | 1:02:03.7 pm | 13:02:04
        address | 192.0.2.1/32 | 192.0.2.1
        address | 192.0.2.1/24 | 192.0.2.1/24
        days | [2027-01-01,2027-01-02] | [2027-01-01,2027-01-03)
        padded | ab | ab
        padded | ab  | TYPE_MISMATCH
        instant | 2027-01-07T10:00:00.6Z | 2027-01-07T10:00:01Z
        instant | 9999-12-31T23:59:59.6Z | TYPE_MISMATCH
        title | %1$s | %1$s
        title | %1$sx | TYPE_MISMATCH
        label | %1$s | %1$s
        label | %2$s | TOO_LARGE
        """
            .formatted(RANDOM_TEXT.substring(0, 2_692), RANDOM_TEXT);
    for (String line : cases.lines().toList()) {
      String[] parts = line.split(" \\| ", 3);
      Reply reply =
          cluster.execute(
              List.of(new Operation.RowUpdate("t", KEY, Map.of(parts[0], Value.of(parts[1])))));
      Value value = readRow().get(parts[0]);
      String text = value instanceof Value.Text ? value.asString() : value.describe();
      assertThat(reply.isCommitted() ? text : reply.error().code().name())
          .as("%.80s: %s", line, reply)
          .isEqualTo(parts[2]);
    }
    assertFlushKeepsRows();
  }

  @Test
  void realIsRoundedAndCharKeyIsUnpadded() {
    attachTables(
        "CREATE TABLE t (id char(3) PRIMARY KEY, level real CHECK (level >= 0)); INSERT INTO t VALUES ('a', 0.1), (E'a\\t', 7.038531e-26)");
    Map<String, Value> key = Map.of("id", Value.of("a"));
    Map<String, Value> paddedKey = Map.of("id", Value.of("a "));

    cluster.commit(
        new Operation.RowAdd("t", key, Map.of("level", Value.of(0.2))),
        new Operation.RowDelete("t", paddedKey));

    assertThat(cluster.scanTable("t").getFirst()).containsEntry("level", Value.of(0.3));
    assertThat(cluster.commit(new Operation.RowGet("t", Map.of("id", Value.of("a  ")), false)))
        .isEqualTo(Result.NONE);
    assertThat(cluster.scan("t", Map.of(), Map.of(), paddedKey, 10, false)).hasSize(2);
    for (double level : new double[] {1e39, 1e-46, -1}) {
      assertThat(
              cluster
                  .execute(
                      List.of(new Operation.RowUpdate("t", key, Map.of("level", Value.of(level)))))
                  .isCommitted())
          .isFalse();
    }
    Operation largeAdd = new Operation.RowAdd("t", key, Map.of("level", Value.of(3e38)));
    assertRejected(ErrorCode.BOUND_VIOLATED, "real", largeAdd, largeAdd);
    assertFlushKeepsRows();
    assertThat(cluster.scanTable("t")).hasSize(2);
  }

  @Test
  void feedHasTheComputedValues() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, low int NOT NULL DEFAULT 1, high int NOT NULL DEFAULT 2 + 3, hits int8 NOT NULL DEFAULT 0,
          width int GENERATED ALWAYS AS (high - low) STORED, CHECK (low <= high OR high = 0))
        """);
    String cursor = cluster.submit(new Request.EnableFeed(null)).findFeedPage().cursor();
    List<String> dryRuns = new ArrayList<>();
    cluster.afterCall = name -> dryRuns.addAll(name.equals("tryWrite") ? List.of(name) : List.of());

    cluster.commit(new Operation.RowInsert("t", KEY, Map.of()));
    cluster.commit(new Operation.RowAdd("t", KEY, Map.of("low", Value.of(2))));
    cluster.commit(new Operation.RowAdd("t", KEY, Map.of("hits", Value.of(1))));

    assertThat(dryRuns).hasSize(2);
    assertRejected(
        ErrorCode.BOUND_VIOLATED,
        "t_check",
        new Operation.RowAdd("t", KEY, Map.of("low", Value.of(3))));
    assertRejected(
        ErrorCode.MALFORMED,
        "generated",
        new Operation.RowUpdate("t", KEY, Map.of("width", Value.of(3))));
    cluster.world.runFor(2_000);
    assertThat(cluster.submit(new Request.ReadFeed(cursor, 10, 0, 1)).findFeedPage().transactions())
        .flatExtracting(FeedTransaction::operations)
        .containsExactly(
            new Operation.RowInsert(
                "t",
                KEY,
                Map.of(
                    "low",
                    Value.of(1),
                    "high",
                    Value.of(5),
                    "hits",
                    Value.of(0),
                    "width",
                    Value.of(4))),
            new Operation.RowUpdate("t", KEY, Map.of("low", Value.of(3), "width", Value.of(2))),
            new Operation.RowAdd("t", KEY, Map.of("hits", Value.of(1))));
    assertFlushKeepsRows();
  }

  @Test
  void triggerFiresOnceForEachWriteAndCannotLeaveItsRow() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, action text, revision int NOT NULL);
        CREATE SCHEMA other; CREATE TABLE other.log (id int);
        CREATE FUNCTION peek() RETURNS void LANGUAGE plpgsql AS
          'DECLARE found int; BEGIN SELECT id INTO STRICT found FROM other.log; EXCEPTION WHEN no_data_found THEN END';
        CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$ BEGIN
          NEW.revision = coalesce(OLD.revision, 10) + 1;
          CASE NEW.action
            WHEN 'write' THEN INSERT INTO other.log VALUES (1);
            WHEN 'read' THEN PERFORM FROM t;
            WHEN 'peek' THEN PERFORM peek();
            WHEN 'move' THEN NEW.id = 2;
            WHEN 'raise' THEN RAISE 'no such action';
            WHEN 'skip' THEN RETURN NULL;
            ELSE END CASE;
          RETURN NEW; END $$;
        CREATE TRIGGER revise BEFORE INSERT OR UPDATE ON t FOR EACH ROW WHEN (NEW.action ISNULL OR NEW.action <> 'quiet') EXECUTE FUNCTION revise()
        """);
    cluster.commit(new Operation.RowInsert("t", KEY, Map.of()));
    cluster.commit(createAction("a"), createAction("a"), createAction("quiet"));
    cluster.commit(new Operation.RowPut("t", KEY, Map.of()));

    assertThat(readRow()).containsEntry("revision", Value.of(14));
    assertRejected(ErrorCode.TYPE_MISMATCH, "writes table other.log", createAction("write"));
    assertRejected(ErrorCode.TYPE_MISMATCH, "reads or writes table t", createAction("read"));
    assertRejected(
        ErrorCode.TYPE_MISMATCH, "reads or writes table other.log", createAction("peek"));
    assertRejected(ErrorCode.TYPE_MISMATCH, "changes the key", createAction("move"));
    assertRejected(ErrorCode.BOUND_VIOLATED, "no such action", createAction("raise"));
    assertRejected(ErrorCode.BOUND_VIOLATED, "skips", createAction("skip"));
    assertFlushKeepsRows();
    cluster.changeSchema(
        new SchemaChange.AddColumn("t", Column.of("extra", ColumnType.INT64).withNullable()));
    cluster.commit(new Operation.RowUpdate("t", KEY, Map.of("extra", Value.of(1))));
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    assertThat(runSql(url, "UPDATE t SET extra = 2 RETURNING revision")).containsExactly("16");
  }

  @Test
  void dryRunsFollowOutsideChangesOrStopTheTable() {
    attachTables(
        "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, mood mood, data jsonb, plain text)");
    cluster.commit(new Operation.RowPut("t", KEY, Map.of("data", Value.of("1"))));
    cluster.waitUntilFlushed();
    Operation write = new Operation.RowPut("t", KEY, Map.of("mood", Value.of("glad")));

    runSql(url, "ALTER TABLE t ADD CHECK (data <> '2')");
    assertRejected(
        ErrorCode.BOUND_VIOLATED,
        "t_data_check",
        new Operation.RowPut("t", KEY, Map.of("data", Value.of("2"))));

    runSql(url, "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'");
    assertThat(cluster.execute(List.of(write)).status()).isEqualTo(Status.RETRY);
    cluster.changeSchema(new SchemaChange.AttachTable("t"));
    cluster.commit(write);
    cluster.waitUntilFlushed();

    runSql(url, "ALTER TABLE t ADD CHECK (plain <> '')");
    cluster.world.runFor(3_000);
    assertRejected(ErrorCode.UNAVAILABLE, "column plain was attached without that", write);
  }

  @Test
  void partitionedTableTakesEveryKeyAndGuardsItsPartitions() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, next int GENERATED ALWAYS AS (id + 1) STORED) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1), (2)
        """);
    cluster.commit(
        new Operation.RowPut("t", Map.of("id", Value.of(50)), Map.of()),
        new Operation.RowDelete("t", KEY));
    assertFlushKeepsRows();
    assertThat(runSql(url, "SELECT tableoid::regclass FROM t ORDER BY id"))
        .containsExactly("low", "t_twofold_default");
    assertThatThrownBy(() -> runSql(url, "DELETE FROM low"))
        .hasMessageContaining("is managed by Twofold");
    assertThatThrownBy(() -> runSql(url, "ALTER TABLE low SET UNLOGGED"))
        .hasMessageContaining("publication");

    runSql(url, "DROP TABLE low");
    assertRejected(
        ErrorCode.UNAVAILABLE,
        "outside Twofold",
        new Operation.RowGet("t", Map.of("id", Value.of(7)), false));
    cluster.changeSchema(new SchemaChange.AttachTable("t"));
    assertThat(cluster.scanTable("t")).hasSize(1);
    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    assertThat(runSql(url, "DELETE FROM t_twofold_default RETURNING id")).containsExactly("50");
  }

  @Test
  void restoredTableHasPlainColumns(@TempDir Path directory) throws IOException {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, data jsonb DEFAULT '[ ]', level real)");
    cluster.commit(new Operation.RowPut("t", KEY, Map.of("level", Value.of(0.1))));
    Backup backup = cluster.takeBackup(directory, () -> {});

    try (RowCluster restored = RowCluster.createSimulated(2, 0)) {
      restored.restore(backup);
      assertThat(restored.scanTable("t")).isEqualTo(cluster.scanTable("t"));
      restored.commit(new Operation.RowUpdate("t", KEY, Map.of("data", Value.of("[ 1 ]"))));
      assertThat(restored.scanTable("t").getFirst()).containsEntry("data", Value.of("[ 1 ]"));
    }
  }

  @Test
  void clusterOfVersion5AttachesOnlyWhatItsOlderNodesServe() throws DatabaseException {
    url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE old (id int PRIMARY KEY, created timestamptz NOT NULL DEFAULT now());
        CREATE TABLE rounded (id int PRIMARY KEY, level real);
        CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF parted DEFAULT
        """);
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      assertThat(database.attachTable("founding", "old", Map.of(), 5).getColumn("created"))
          .isEqualTo(Column.of("created", ColumnType.TIMESTAMP));
      for (String name : List.of("rounded", "parted")) {
        assertThatThrownBy(() -> database.attachTable("founding", name, Map.of(), 5))
            .hasMessageContaining("needs cluster version 6");
      }
    }
  }

  @Test
  void addressThatVersion6AttachedKeepsItsNetmask() throws DatabaseException {
    url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id int PRIMARY KEY, address inet); INSERT INTO t VALUES (1, '192.0.2.1')");
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      Catalog catalog =
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(database.attachTable("founding", "t", Map.of(), 6)));
      applyCatalog(database, "founding", catalog);
      TableLayout layout = new TableLayout(catalog.getTable("t"));
      ByteWriter key = new ByteWriter().writeRaw(layout.getPrefix().bytes());
      KeyCodec.encode(Value.of(1), key);

      RowDatabase.Rows rows =
          database.read(new RowDatabase.Caller("founding", 0, catalog), List.of(key.toByteArray()));
      assertThat(layout.decodeValues(rows.entries().getFirst().value()))
          .containsExactly(Value.of("192.0.2.1/32"));
    }
  }

  @Test
  void updateOfAnotherColumnKeepsAnXmlValue() {
    String text = "<?xml version=\"1.0\"?>\n\n<a/>";

    updateRowWithXml("xml", "'%s'".formatted(text));

    assertThat(runSql(url, "SELECT body::text FROM t")).containsExactly(text);
    assertThat(readRow()).containsEntry("body", Value.of(text));
  }

  @Test
  void updateOfAnotherColumnKeepsTheDeclarationsInAnXmlArray() {
    String text = "<?xml version=\"1.0\"?><a/>";

    updateRowWithXml("xml[]", "ARRAY['%s'::xml]".formatted(text));

    assertThat(runSql(url, "SELECT body[1]::text FROM t")).containsExactly(text);
  }

  @Test
  void writtenXmlArrayKeepsItsDeclarations() {
    Value array = Value.of("[0:1]={\"<?xml version='1.0'?><a/>\",NULL}");
    attachTables("CREATE TABLE t (id int PRIMARY KEY, body xml[])");

    cluster.commit(new Operation.RowPut("t", KEY, Map.of("body", array)));

    assertFlushKeepsRows();
    assertThat(readRow()).containsEntry("body", array);
  }

  private void updateRowWithXml(String type, String expression) {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, action text, body %s); INSERT INTO t VALUES (1, '', %s)"
            .formatted(type, expression));
    cluster.commit(createAction("viewed"));
    assertFlushKeepsRows();
  }

  private static Operation createAction(String action) {
    return new Operation.RowUpdate("t", KEY, Map.of("action", Value.of(action)));
  }

  private Map<String, Value> readRow() {
    return ((Result.Row) cluster.commit(new Operation.RowGet("t", KEY, false))).columns();
  }

  private void assertRejected(ErrorCode code, String messagePart, Operation... operations) {
    Reply reply = cluster.execute(List.of(operations));
    assertThat(reply.error()).as("%s", reply).isNotNull();
    assertThat(reply.error().message()).contains(messagePart);
    assertThat(reply.error().code()).isEqualTo(code);
  }

  /** The restart empties the caches, so the second scan has PostgreSQL's values. */
  private void assertFlushKeepsRows() {
    List<Map<String, Value>> rows = cluster.scanTable("t");
    cluster.waitUntilFlushed();
    cluster.restartNodes();
    assertThat(cluster.scanTable("t")).isEqualTo(rows);
  }
}
