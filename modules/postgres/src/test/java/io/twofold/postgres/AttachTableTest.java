package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.external.DatabaseException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttachTableTest extends TestServer {
  @Test
  void attachedTableKeepsItsRowsDefaultsAndChecks() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE orders (
          note varchar DEFAULT 'it''s new', dropped int, line serial, customer text COLLATE "und-x-icu",
          quantity smallint NOT NULL DEFAULT 1 CHECK (quantity > 0),
          price numeric(8, 2) DEFAULT -1.5 CHECK (price BETWEEN -2 AND 99.5),
          weight float8 CHECK (weight >= 0), placed timestamp NOT NULL DEFAULT now(),
          PRIMARY KEY (customer, line));
        ALTER TABLE orders DROP COLUMN dropped;
        CREATE INDEX ON orders (placed); CREATE INDEX ON orders USING hash (note);
        INSERT INTO orders (customer, placed) VALUES ('a', '2027-01-07 10:00'), ('B', '2027-01-08')
        """);
    Map<String, Value> key = Map.of("customer", Value.of("a"), "line", Value.of(1));
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      Catalog catalog = cluster.changeSchema(new SchemaChange.AttachTable("orders"));
      assertThat(cluster.changeSchema(new SchemaChange.AttachTable("orders"))).isEqualTo(catalog);

      assertThat(catalog.getTable("orders").schema())
          .isEqualTo(
              new TableSchema(
                  "orders",
                  List.of("customer"),
                  List.of("line"),
                  List.of(
                      Column.of("note", ColumnType.STRING)
                          .withNullable()
                          .withDefault(Value.of("it's new")),
                      Column.of("line", ColumnType.INT64)
                          .withMin(Value.of(Integer.MIN_VALUE))
                          .withMax(Value.of(Integer.MAX_VALUE)),
                      Column.of("customer", ColumnType.STRING),
                      Column.of("quantity", ColumnType.INT64)
                          .withDefault(Value.of(1))
                          .withMin(Value.of(1))
                          .withMax(Value.of(Short.MAX_VALUE)),
                      Column.ofDecimal("price", 8, 2)
                          .withNullable()
                          .withDefault(Value.of("-1.5"))
                          .withMin(Value.of("-2"))
                          .withMax(Value.of("99.5")),
                      Column.of("weight", ColumnType.FLOAT64).withNullable().withMin(Value.of(0.0)),
                      Column.of("placed", ColumnType.TIMESTAMP)
                          .withTraits(SqlTraits.NONE.withComputedDefault(true)))));
      assertThat(cluster.scanTable("orders"))
          .extracting(row -> row.get("customer").asString())
          .containsExactly("B", "a");
      for (Operation overflow :
          List.of(
              new Operation.RowAdd("orders", key, Map.of("quantity", Value.of(Short.MAX_VALUE))),
              new Operation.RowPut(
                  "orders",
                  Map.of("customer", Value.of("a"), "line", Value.of(1L << 31)),
                  Map.of("placed", Value.of(Instant.EPOCH))))) {
        assertThat(cluster.execute(List.of(overflow)).error().code())
            .isEqualTo(ErrorCode.BOUND_VIOLATED);
      }
      assertThatThrownBy(
              () ->
                  cluster.changeSchema(
                      new SchemaChange.SetBounds("orders", "quantity", null, Value.NULL)))
          .hasMessageContaining("smallint");

      cluster.commit(
          new Operation.RowAdd("orders", key, Map.of("price", Value.of("10.25"))),
          new Operation.RowDelete(
              "orders", Map.of("customer", Value.of("a"), "line", Value.of(1L << 31))));
      cluster.waitUntilFlushed();
      assertThat(runSql(url, "SELECT orders FROM orders WHERE customer = 'a'"))
          .containsExactly("(\"it's new\",1,a,1,8.75,,\"2027-01-07 10:00:00\")");
      assertThatThrownBy(() -> runSql(url, "DELETE FROM orders"))
          .hasMessageContaining("is managed by Twofold");
    }
  }

  @Test
  void refusalNamesTheViolationAndLeavesTheTableOpen() {
    String url = createDatabase();
    String cases =
        """
        CREATE TABLE other (id int PRIMARY KEY) | has no table
        CREATE VIEW t AS SELECT 1 | is a view
        CREATE TABLE t (id int PRIMARY KEY) PARTITION BY HASH (id) | is partitioned
        CREATE TABLE t (id int) | no primary key
        CREATE TABLE t (id int PRIMARY KEY, a interval); INSERT INTO t VALUES (1, '-9223372036854775808 microseconds') | interval
        CREATE TABLE t (id int PRIMARY KEY, a bpchar) | bpchar without a length
        CREATE TABLE t (id char(2) PRIMARY KEY, a varchar(2) REFERENCES t) | of type string with one of type char
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; EXCEPTION WHEN OTHERS THEN END'; CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f() | EXCEPTION handler
        CREATE FUNCTION log_row() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN END'; CREATE FUNCTION "Audit"() RETURNS int RETURN log_row(); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public."Audit" (); RETURN NEW; END'; CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f() | EXCEPTION handler
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; EXCEPTION /* any */ WHEN OTHERS THEN END'; CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f() | EXCEPTION handler
        CREATE FUNCTION log_row() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN END'; CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN EXECUTE format('SELECT %I()', 'log_row'); RETURN NEW; END$$; CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f() | EXCEPTION handler
        CREATE FUNCTION log_row(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; EXCEPTION WHEN OTHERS THEN END'; CREATE OPERATOR @@ (RIGHTARG = int, FUNCTION = log_row); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM @@ 1; RETURN NEW; END'; CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f() | EXCEPTION handler
        CREATE TABLE t (id int PRIMARY KEY, a money) | unsupported type money
        CREATE TABLE t (id int PRIMARY KEY, a regclass[]) | unsupported type regclass
        CREATE TYPE pair AS (a int); CREATE TABLE t (id int PRIMARY KEY, a pair) | unsupported type public.pair
        CREATE TABLE t (id numeric PRIMARY KEY) | key column id has the type numeric
        CREATE TABLE t (id real PRIMARY KEY) | key column id has the type real
        CREATE TABLE t (id int PRIMARY KEY, a timestamptz CHECK (a < now())) | calls now(), which is not immutable; ALTER TABLE
        CREATE TABLE t (id int PRIMARY KEY, a date CHECK (a < current_date)) | not known to be immutable
        CREATE TABLE t (id int PRIMARY KEY, a text CHECK (a::date > '2027-01-01')) | not known to be immutable
        CREATE TABLE t (id int PRIMARY KEY, a int CHECK (t NOTNULL)) | whole row
        CREATE DOMAIN past AS timestamptz CHECK (VALUE < now()); CREATE TABLE t (id int PRIMARY KEY, a past[]) | ALTER DOMAIN
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 1; CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX i ON t (f(id)) | not built in; DROP INDEX
        CREATE TABLE t (id int PRIMARY KEY, a text); CREATE INDEX i ON t USING brin (a) | index i uses brin
        CREATE TABLE t (id int PRIMARY KEY, a int4range); CREATE INDEX i ON t USING gist (a) | index i uses gist
        CREATE TABLE t (id int PRIMARY KEY, a text); CREATE INDEX ON t (a); INSERT INTO t VALUES (1, repeat('x', 2693)) | <= 2692
        CREATE TABLE t (id int PRIMARY KEY, a text); CREATE UNIQUE INDEX i ON t (lower(a)) | index i is unique and has an expression
        CREATE TABLE t (id int PRIMARY KEY, a jsonb UNIQUE) | only PostgreSQL can compare
        CREATE TABLE t (id int PRIMARY KEY, a int REFERENCES t ON DELETE CASCADE) | has an ON DELETE action
        CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE, b int REFERENCES t (a)) | does not reference a primary key
        CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, a int DEFAULT nextval('s')) | SET NOT NULL
        CREATE TABLE t (id int PRIMARY KEY, a int) PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t (CHECK (a > 0)) DEFAULT | partition p has its own constraint
        CREATE UNLOGGED TABLE t (id int PRIMARY KEY) | UNLOGGED
        CREATE TABLE t (id int PRIMARY KEY DEFERRABLE) | DEFERRABLE
        CREATE TABLE t (id int PRIMARY KEY, a varchar(1) DEFAULT 'ab') | exceeds its max_length of 1
        CREATE TABLE t (id int PRIMARY KEY, "a b" int) | 'a b' must match
        CREATE TABLE t (id int PRIMARY KEY, a int UNIQUE) | index t_a_key needs ALTER TABLE public.t DROP CONSTRAINT
        CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int REFERENCES t) | constraint u_id_fkey of public.u
        CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u () INHERITS (t) | child table
        CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t ENABLE ROW LEVEL SECURITY | row-level security
        CREATE TABLE t (id int PRIMARY KEY); CREATE RULE r AS ON DELETE TO t DO NOTHING | rule r
        CREATE TABLE t (id int PRIMARY KEY); CREATE TRIGGER g BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger() | trigger g
        CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY NOTHING | no replica identity
        CREATE TABLE t (id int PRIMARY KEY, a int); CREATE PUBLICATION p FOR TABLE t WHERE (a > 0) | publication p
        CREATE TABLE t (id int PRIMARY KEY, a float8); INSERT INTO t VALUES (1, 'NaN') | a row violates abs("a")
        CREATE TABLE t (id int PRIMARY KEY, a numeric(4, 2)); INSERT INTO t VALUES (1, 'NaN') | a row violates abs("a")
        CREATE TABLE t (id int PRIMARY KEY, a date); INSERT INTO t VALUES (1, 'infinity') | a row violates "a" BETWEEN
        CREATE TABLE t (id int PRIMARY KEY, a text); ALTER TABLE t ALTER a SET STORAGE PLAIN | STORAGE PLAIN
        CREATE TABLE t (id int PRIMARY KEY, a timestamptz DEFAULT 'infinity') | default of column a
        CREATE TABLE t (id int PRIMARY KEY, a timestamp NOT NULL DEFAULT '-infinity') | default of column a
        CREATE TABLE t (id int PRIMARY KEY, a timestamptz DEFAULT '12345-01-01') | default of column a
        CREATE TABLE t (id int PRIMARY KEY, a date DEFAULT 'infinity') | default of column a
        CREATE TABLE t (id int PRIMARY KEY, a float8 DEFAULT 'NaN') | default of column a
        CREATE TABLE t (id int PRIMARY KEY, a numeric(4, 2) DEFAULT 'NaN') | default of column a
        CREATE TABLE t (id int PRIMARY KEY); CREATE UNIQUE INDEX i ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX i; DROP INDEX i | replica identity
        CREATE TABLE t (id text PRIMARY KEY); INSERT INTO t VALUES (repeat('x', 1025)) | <= 1024
        CREATE TABLE t (id text, a bytea, PRIMARY KEY (id, a)); INSERT INTO t VALUES (repeat('x', 1024), 'x') | <= 1024
        CREATE TABLE t (id text PRIMARY KEY); INSERT INTO t VALUES (repeat(chr(233), 513)) | <= 1024
        CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t VALUES (1, repeat('x', 1048577)) | <= 1048576
        """;
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      for (String line : cases.lines().toList()) {
        String[] sqlAndError = line.split(" \\| ", 2);
        runSql(url, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; " + sqlAndError[0]);

        assertThatThrownBy(
                () -> database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION), line)
            .isInstanceOf(TwofoldException.class)
            .hasMessageContaining(sqlAndError[1]);
        assertThat(runSql(url, "SELECT 1 FROM pg_trigger WHERE tgname = 'twofold_guard'"))
            .isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void delayedAttachLeavesADetachedTableOpen(boolean isCopy, boolean arrivesBeforeDetachment) {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY); INSERT INTO t VALUES (1)");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      ChangeToken token = issueToken(cluster);
      ChangeToken delayedToken = isCopy ? token : issueToken(cluster);
      assertThat(tryAttach(cluster, token)).isTrue();
      runSql(url, "DROP TRIGGER twofold_guard ON t");
      if (!arrivesBeforeDetachment) {
        cluster.changeSchema(new SchemaChange.DetachTable("t"));
      }

      assertThat(tryAttach(cluster, delayedToken)).isEqualTo(isCopy);

      assertThat(runSql(url, "SELECT 1 FROM pg_trigger WHERE tgname = 'twofold_guard'")).isEmpty();
      if (arrivesBeforeDetachment) {
        cluster.changeSchema(new SchemaChange.DetachTable("t"));
      }
      assertThat(runSql(url, "UPDATE t SET id = 2 RETURNING id")).containsExactly("2");
    }
  }

  @Test
  void ruleThatIsNoBoundGivesItsColumnADryRunOrAByteLimit() throws DatabaseException {
    String cases =
        """
        int CHECK (a < 0 OR a > 5)) | dry run
        int CHECK (NOT (a > 0 AND a < 5))) | dry run
        int); CREATE INDEX ON t ((1 / a)) | dry run
        int); CREATE INDEX ON t (id) WHERE 1 / a > 0 | dry run
        varchar(400)); CREATE INDEX ON t (a, a) | dry run
        varchar(645)); CREATE INDEX ON t (a) | at most 2692 bytes
        numeric(19, 2)) | numeric, dry run
        """;
    String url = createDatabase();
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      for (String line : cases.lines().toList()) {
        String[] sqlAndTraits = line.split(" \\| ", 2);
        runSql(
            url,
            "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t (id int PRIMARY KEY, a "
                + sqlAndTraits[0]);

        TableSchema schema = database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);

        assertThat(schema.getColumn("a").traits().describe()).as(line).isEqualTo(sqlAndTraits[1]);
      }
    }
  }

  @Test
  void attachThatIsRefusedAfterItsDryRunRemovesItsGuard() {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY)");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.afterNextDryRun =
          () -> {
            throw TwofoldException.invalid(ErrorCode.TOO_LARGE, "injected refusal");
          };
      assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.AttachTable("t")))
          .hasMessageContaining("injected refusal");

      assertThat(runSql(url, "SELECT tgname FROM pg_trigger")).isEmpty();
    }
  }

  @Test
  void creationDoesNotAdoptTheTableOfAnInterruptedAttach() {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY); INSERT INTO t VALUES (1)");
    TableSchema schema =
        new TableSchema("t", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)));
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.afterNextDryRun =
          () -> {
            throw TwofoldException.unavailable("injected failure");
          };
      assertThat(tryAttach(cluster, issueToken(cluster))).isFalse();
      cluster.afterNextDryRun = () -> {};

      assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.CreateTable(schema)))
          .hasMessageContaining("already has a relation");

      cluster.changeSchema(new SchemaChange.AttachTable("t"));
      assertThat(cluster.scanTable("t")).hasSize(1);
    }
  }

  @Test
  void attachmentChecksTheRowsUnlessALeftoverGuardIsUnchanged() throws DatabaseException {
    String url = createDatabase();
    String selectVersion = "SELECT xmin FROM pg_trigger WHERE tgname = 'twofold_guard'";
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY, level float8); INSERT INTO t VALUES (1)");
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
      var version = runSql(url, selectVersion);
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
      assertThat(runSql(url, selectVersion)).isEqualTo(version);

      for (String statements :
          List.of(
              "ALTER TABLE t ADD extra float8 DEFAULT 'NaN'; ALTER TABLE t ALTER extra DROP DEFAULT",
              "ALTER TABLE t DROP extra, DISABLE TRIGGER USER; UPDATE t SET level = 'NaN'",
              "ALTER TABLE t ENABLE ALWAYS TRIGGER twofold_guard")) {
        runSql(url, statements);
        assertThatThrownBy(
                () -> database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION), statements)
            .hasMessageContaining("a row violates");
      }
    }
  }

  @Test
  void attachmentChecksTheRowsAgainIfThePrimaryKeyChangedUnderALeftoverGuard()
      throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id int8 PRIMARY KEY, note text); INSERT INTO t VALUES (1, repeat('x', 1025))");
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
      runSql(url, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (note)");

      assertThatThrownBy(() -> database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION))
          .hasMessageContaining("<= 1024");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (id COLLATE "C", line)                  | 2
          (id, line)                              | 3
          (line, id COLLATE "C")                  | 3
          (id COLLATE "C", line DESC)             | 3
          (id COLLATE "C") INCLUDE (line)         | 3
          (id COLLATE "C" text_pattern_ops, line) | 3
          """)
  void attachmentsBuildAnIndexInKeyOrderOnlyIfNoneExists(String ownIndex, String expectedCount)
      throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id text, line int8, PRIMARY KEY (id, line)); CREATE INDEX ON t "
            + ownIndex);
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
      runSql(url, "DROP TRIGGER twofold_guard ON t");
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
    }

    assertThat(runSql(url, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'"))
        .containsExactly(expectedCount);
  }

  /** Every release has attached such a row, whose encoding exceeds its raw size. */
  @Test
  void rowAtTheRawLimitsIsReadByKeyUpdatedAndWrittenAgain() {
    String url = createDatabase();
    String selectSizes =
        "SELECT concat_ws(' ', length(id), line, length(note), level) FROM t ORDER BY line";
    runSql(
        url, "CREATE TABLE t (id bytea, line int8, note text, level int8, PRIMARY KEY (id, line))");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AttachTable("t"));
      Value id = Value.of(new byte[Limits.MAX_KEY_BYTES]);
      Map<String, Value> values = Map.of("note", Value.of("x".repeat(Limits.MAX_ROW_BYTES)));
      for (int line : List.of(256, 257)) {
        Map<String, Value> key = Map.of("id", id, "line", Value.of(line));
        cluster.commit(new Operation.RowPut("t", key, values));
        cluster.waitUntilFlushed();
        cluster.restartNodes();
        cluster.commit(new Operation.RowGet("t", key, false));
        cluster.commit(new Operation.RowUpdate("t", key, Map.of("level", Value.of(1))));
      }
      cluster.waitUntilFlushed();

      assertThat(runSql(url, selectSizes))
          .containsExactly("1024 256 1048576 1", "1024 257 1048576 1");
      assertThat(cluster.scanTable("t")).hasSize(2);
    }
  }

  @Test
  void rowThatPrecedesItsAttachmentAtTheRawLimitsIsUsable() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE t (id bytea, line int8, note text, level int8, PRIMARY KEY (id, line));
        INSERT INTO t VALUES (decode(repeat('00', 1024), 'hex'), 256, '', 0),
          (decode(repeat('00', 1024), 'hex'), 257, repeat('x', 1048576 - 1024), 0),
          ('', 258, repeat('x', 1048576), 0)
        """);
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.AttachTable("t"));

      List<Map<String, Value>> rows = cluster.scan("t", Map.of(), Map.of(), Map.of(), 1, false);
      for (Map<String, Value> row : rows) {
        Map<String, Value> key = Map.of("id", row.get("id"), "line", row.get("line"));
        cluster.commit(new Operation.RowGet("t", key, false));
        cluster.commit(new Operation.RowUpdate("t", key, Map.of("level", Value.of(1))));
        cluster.commit(
            new Operation.RowPut("t", key, Map.of("note", row.get("note"), "level", Value.of(2))));
      }
      cluster.waitUntilFlushed();

      assertThat(runSql(url, "SELECT level FROM t")).containsExactly("2", "2", "2");
    }
  }

  @Test
  void keyAndRowJustWithinTheLimitsAreAttached() throws DatabaseException {
    String url = createDatabase();
    runSql(
        url,
        "CREATE TABLE t (id text PRIMARY KEY, a text); INSERT INTO t VALUES (repeat('x', 1024), ''), ('', repeat('x', 1048576))");
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      assertThat(database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION).name())
          .isEqualTo("t");
    }
  }

  @Test
  void serverThatQuotesAllIdentifiersYieldsTheSameSchema() throws DatabaseException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id text PRIMARY KEY, a int8 CHECK (a >= 0))");
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      TableSchema expected = database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
      runSql(url, "ALTER DATABASE " + getDatabaseName(url) + " SET quote_all_identifiers = on");

      assertThat(database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION))
          .isEqualTo(expected);
    }
  }

  @Test
  void clustersShareADatabaseButNoTable() throws DatabaseException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY); CREATE TABLE u (id int8 PRIMARY KEY)");
    try (PostgresDatabase first = new PostgresDatabase(url, "permanent");
        PostgresDatabase second = new PostgresDatabase(url, "temporary-1")) {
      applyCatalog(
          first,
          "first",
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  first.attachTable("first", "t", Map.of(), CLUSTER_VERSION))));
      applyCatalog(
          second,
          "second",
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  second.attachTable("second", "u", Map.of(), CLUSTER_VERSION))));

      assertThatThrownBy(() -> second.attachTable("second", "t", Map.of(), CLUSTER_VERSION))
          .hasMessageContaining("another Twofold cluster");
      assertThat(second.dropClusters("temporary-1"::equals)).containsExactly("handed back table u");
      assertThat(
              runSql(
                  url, "SELECT DISTINCT tgrelid::regclass FROM pg_trigger WHERE NOT tgisinternal"))
          .containsExactly("t");
      assertThat(runSql(url, "SELECT count(*) FROM u")).containsExactly("0");
    }
  }

  private static ChangeToken issueToken(RowCluster cluster) {
    cluster.cluster.waitUntilHealthy();
    return cluster.cluster.waitFor("a token is issued", cluster.getService().issueChangeToken());
  }

  /** Returns whether the request to attach table t succeeded. */
  private static boolean tryAttach(RowCluster cluster, ChangeToken token) {
    return cluster.cluster.waitFor(
        "the request ends",
        cluster
            .getService()
            .changeSchema(new SchemaChange.AttachTable("t"), token)
            .handle((_, failure) -> failure == null));
  }
}
