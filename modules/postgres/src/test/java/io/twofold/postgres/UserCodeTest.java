package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The triggers and defaults that dry runs execute (R170). */
class UserCodeTest extends AttachedCluster {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, action text, total int);";
  private static final String AUDITED_TABLE =
      """
      CREATE SCHEMA logs; CREATE TABLE logs.audit (id int);
      CREATE FUNCTION write_audit() RETURNS int LANGUAGE plpgsql AS
        'BEGIN INSERT INTO audit VALUES (1); RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END';
      CREATE TABLE t (id int PRIMARY KEY, audited int DEFAULT write_audit())
      """;
  private static final String AMBIGUOUS_DEFAULT =
      """
      CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 3; END';
      CREATE TABLE defaulted (id int PRIMARY KEY, fee int DEFAULT get_fee());
      CREATE FUNCTION get_fee(factor int DEFAULT 1) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 4; END';
      """;

  @Test
  void writeThatAnExceptionHandlerGuardsAbortsTheTransaction() {
    attachTables(
        TABLE
            + """
            CREATE TABLE managed (id int PRIMARY KEY); CREATE SCHEMA other; CREATE TABLE other.log (id int UNIQUE);
            INSERT INTO other.log VALUES (2); CREATE SEQUENCE other.numbers;
            CREATE FUNCTION "run safely"(statement text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
            CREATE TABLE defaulted (id int PRIMARY KEY, audited int DEFAULT "run safely"('INSERT INTO other.log VALUES (1)'));
            """
            + formatTrigger("PERFORM \"run safely\"(NEW.action)"));
    runSql(
        url,
        """
        CREATE OR REPLACE FUNCTION "run safely"(statement text) RETURNS int LANGUAGE plpgsql AS
          'BEGIN EXECUTE statement; RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END'
        """);

    for (String statement :
        List.of(
            "INSERT INTO other.log VALUES (1)",
            "INSERT INTO other.log VALUES (2)",
            "INSERT INTO managed VALUES (1)",
            "TRUNCATE other.log",
            "DROP TABLE other.log",
            "SELECT nextval('other.numbers')",
            "SELECT lo_create(0)")) {
      assertFails(createPut("t", 1, "action", statement), ErrorCode.TYPE_MISMATCH, "writes table");
    }
    assertFails(createPut("defaulted", 1), ErrorCode.TYPE_MISMATCH, "writes table other.log");
    assertFails(createPut("t", 1, "action", "TABLE absent"), ErrorCode.TYPE_MISMATCH, "catches");
    cluster.commit(createPut("t", 1, "action", "SELECT 1"));
    assertThat(runSql(url, "TABLE other.log UNION ALL TABLE managed")).containsExactly("2");
  }

  @Test
  void writeToAnotherSchemaOfTheRolesSearchPathIsNotDiscarded() {
    startCluster(AUDITED_TABLE);
    runSql(url, "ALTER DATABASE %s SET search_path = public, logs".formatted(getDatabaseName(url)));
    attachAll();

    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "writes table");
  }

  @Test
  void currentSchemaOptionDoesNotHideTheRolesSearchPath() throws SQLException {
    startCluster(AUDITED_TABLE + "; CREATE SCHEMA fleet");
    runSql(url, "ALTER DATABASE %s SET search_path = public, logs".formatted(getDatabaseName(url)));
    String fleetUrl = url + (url.contains("?") ? "&" : "?") + "currentSchema=fleet";

    try (SqlSession session = SqlSession.open(new PostgresUrl(fleetUrl))) {
      assertThat(session.queryDefaultSchema()).isEqualTo("fleet");
      session.extendSearchPath("fleet");
      assertThat(session.queryStrings("SELECT unnest(current_schemas(false))"))
          .containsExactly("fleet", "public", "logs");
    }
  }

  @Test
  void writeThatOnlyTheApplicationsSearchPathFindsIsNotDiscarded() {
    attachTables(AUDITED_TABLE);

    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "catches an error", "write_audit()");
    cluster.commit(new Operation.RowPut("t", createKey(1), Map.of("audited", Value.of(1))));
  }

  @Test
  void writeThatTheRoleMayNotMakeIsNotDiscarded() {
    attachTables(
        """
        CREATE SCHEMA logs; CREATE TABLE logs.audit (id int);
        CREATE FUNCTION write_audit() RETURNS void LANGUAGE plpgsql SET role = pg_monitor AS
          'BEGIN INSERT INTO logs.audit VALUES (1);
           EXCEPTION WHEN division_by_zero OR insufficient_privilege THEN NULL; END';
        """
            + TABLE
            + formatTrigger("IF NEW.action = 'audit' THEN PERFORM write_audit(); END IF")
                .replace("BEFORE INSERT", "BEFORE INSERT OR UPDATE"));
    assertFails(createPut("t", 1, "action", "audit"), ErrorCode.TYPE_MISMATCH, "catches an error");
    cluster.commit(createPut("t", 1, "action", "none"));
    assertFails(createPut("t", 1, "action", "audit"), ErrorCode.TYPE_MISMATCH, "catches an error");
  }

  @Test
  void defaultWhoseTextIsAmbiguousIsComputed() {
    attachTables(AMBIGUOUS_DEFAULT);

    cluster.commit(createPut("defaulted", 1));

    assertThat(readRow("defaulted", 1)).containsEntry("fee", Value.of(3));
  }

  @Test
  @ExpectedToFail(
      value = "stores10-4: a dry run plans such a default through a PL/pgSQL function",
      withExceptions = AssertionError.class)
  void defaultWithUserCodeIsComputedWithoutUsageOfPlpgsql() {
    String adminUrl = createDatabase();
    String name = getDatabaseName(adminUrl);
    runSql(
        adminUrl,
        "CREATE ROLE %1$s LOGIN PASSWORD 'secret'; ALTER DATABASE %1$s OWNER TO %1$s"
            .formatted(name));
    url = adminUrl.replaceFirst("//[^@]*@", "//" + name + ":secret@");
    runSql(
        url,
        """
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 3';
        CREATE TABLE t (id int PRIMARY KEY, fee int DEFAULT get_fee())
        """);
    cluster = RowCluster.createOnPostgres(1, url);
    attachAll();
    runSql(adminUrl, "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC");

    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("fee", Value.of(3));
  }

  @Test
  @ExpectedToFail(
      value = "an add that creates its row evaluates the text of the default",
      withExceptions = AssertionError.class)
  void addCreatesARowFromADefaultWhoseTextIsAmbiguous() {
    attachTables(AMBIGUOUS_DEFAULT);

    cluster.commit(
        new Operation.RowBoundedAdd(
            "defaulted", createKey(1), Map.of("fee", Value.of(5)), true, Map.of(), Map.of()));

    assertThat(readRow("defaulted", 1)).containsEntry("fee", Value.of(8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION get_tariff(factor int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 4'",
        """
        DO 'BEGIN FOR number IN 1..100 LOOP
          EXECUTE format(''ALTER TABLE t ADD fee_%s int DEFAULT get_fee()'', number); END LOOP; END'
        """
      })
  void errorThatIsCaughtWhileAStoredDefaultIsPlannedIsNotDiscarded(String change) {
    attachTables(
        """
        CREATE FUNCTION get_tariff() RETURNS int LANGUAGE plpgsql IMMUTABLE AS
          'BEGIN RETURN (SELECT id FROM tariffs); EXCEPTION WHEN undefined_table THEN RETURN 0; END';
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 3; END';
        CREATE DOMAIN tariff AS int DEFAULT get_tariff();
        CREATE TABLE t (id int PRIMARY KEY, "order" int DEFAULT get_tariff(), other tariff);
        """
            + change);
    Value one = Value.of(1);

    for (String given : List.of("order", "other")) {
      assertFails(
          new Operation.RowPut("t", createKey(1), Map.of(given, one)),
          ErrorCode.TYPE_MISMATCH,
          "catches an error");
    }
    cluster.commit(new Operation.RowPut("t", createKey(1), Map.of("order", one, "other", one)));
  }

  @Test
  void writeThatDependsOnToRegclassFollowsTheRolesSearchPath() {
    String sql =
        "CREATE SCHEMA logs; CREATE TABLE logs.audit (id int);"
            + TABLE
            + formatTrigger(
                "IF to_regclass('audit') NOTNULL THEN INSERT INTO audit VALUES (1); END IF");
    startCluster(sql);
    runSql(url, "INSERT INTO t VALUES (0)");
    assertThat(runSql(url, "TABLE logs.audit")).isEmpty();
    attachAll();
    cluster.commit(createPut("t", 1));
    cluster.close();

    startCluster(sql);
    runSql(url, "ALTER DATABASE %s SET search_path = public, logs".formatted(getDatabaseName(url)));
    attachAll();
    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "writes table");
  }

  @Test
  void errorThatIsCaughtWhileAStatementIsPlannedIsNotDiscarded() {
    attachTables(
        """
        CREATE SCHEMA prices; CREATE TABLE prices.tariffs (id int); INSERT INTO prices.tariffs VALUES (25);
        CREATE FUNCTION get_tariff() RETURNS int LANGUAGE plpgsql IMMUTABLE AS
          'BEGIN RETURN (SELECT id FROM tariffs); EXCEPTION WHEN undefined_table THEN RETURN 0; END';
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 3; END';
        CREATE TABLE defaulted (id int PRIMARY KEY, tariff int DEFAULT get_tariff(), fee int DEFAULT get_fee());
        """
            + TABLE
            + formatTrigger(
                "NEW.total = get_tariff(); IF NEW.action = 'fail' THEN RAISE 'no'; END IF"));

    assertFails(createPut("t", 1, "action", "fail"), ErrorCode.BOUND_VIOLATED, "no");
    // A session keeps the plan of the trigger's assignment, with the function's result.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "catches an error");
    }
    assertFails(createPut("defaulted", 1), ErrorCode.TYPE_MISMATCH, "catches an error");
    cluster.commit(new Operation.RowPut("defaulted", createKey(1), Map.of("tariff", Value.of(1))));
    assertThat(readRow("defaulted", 1)).containsEntry("fee", Value.of(3));
  }

  @Test
  void settingsOfATriggerChangeNoOtherColumn() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, due timestamp, weights float8[], term interval, day text,
          starts timestamptz CHECK (starts::text NOT LIKE '%+00'));
        """
            + formatTrigger(
                    """
                    SET LOCAL timezone = 'Europe/Berlin'; SET LOCAL extra_float_digits = -3;
                    SET intervalstyle = iso_8601; SET LOCAL datestyle = German; SET LOCAL role = pg_monitor;
                    NEW.day = (NEW.due AT TIME ZONE 'UTC')::date
                    """)
                .replace("BEFORE INSERT", "BEFORE INSERT OR UPDATE"));
    Map<String, Value> values =
        Map.of(
            "due", Value.of(Instant.parse("2026-01-01T23:30:00Z")),
            "weights", Value.of("{0.1234567890123456}"),
            "term", Value.of("1 day 02:00:00"));

    cluster.commit(new Operation.RowPut("t", createKey(1), values));
    cluster.commit(new Operation.RowUpdate("t", createKey(1), Map.of("day", Value.NULL)));

    assertThat(readRow("t", 1))
        .containsAllEntriesOf(values)
        .containsEntry("day", Value.of("02.01.2026"));
    // The row passes its check only in the trigger's time zone, which a flush does not have.
    assertFails(
        createPut("t", 2, "starts", "2026-01-01T10:00:00Z"),
        ErrorCode.BOUND_VIOLATED,
        "t_starts_check");
  }

  @Test
  void settingsOfADefaultChangeNoOtherColumn() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, zone text DEFAULT set_config('timezone', 'Europe/Berlin', true),
          due timestamp, times timestamptz[])
        """);
    Value due = Value.of(Instant.parse("2026-01-01T10:00:00Z"));

    cluster.commit(
        new Operation.RowPut(
            "t", createKey(1), Map.of("due", due, "times", Value.of("{2026-01-01 10:00}"))));

    assertThat(readRow("t", 1))
        .containsEntry("due", due)
        .containsEntry("times", Value.of("{\"2026-01-01 10:00:00+00\"}"));
  }

  @Test
  void updateFiresTheTriggersOfTheColumnsThatItNames() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, speed int, report_count int); INSERT INTO t VALUES (1, 90, 0);
        CREATE FUNCTION reject_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''immutable''; END';
        CREATE TRIGGER protect_id BEFORE UPDATE OF id ON t FOR EACH ROW EXECUTE FUNCTION reject_update();
        """
            + formatTrigger("NEW.report_count = OLD.report_count + 1")
                .replace("BEFORE INSERT", "BEFORE UPDATE OF speed"));

    cluster.commit(
        new Operation.RowExpressionUpdate(
            "t",
            createKey(1),
            Map.of(),
            Map.of("speed", "math.greatest(speed, 41)"),
            Map.of(),
            "speed > 0"));
    cluster.commit(
        new Operation.RowExpressionUpdate(
            "t", createKey(1), Map.of(), Map.of(), Map.of(), "speed > 0"));

    assertThat(readRow("t", 1)).containsEntry("report_count", Value.of(1));
  }

  @Test
  void caughtErrorInTheDataAbortsNothing() {
    attachTables(
        """
        CREATE FUNCTION parse_total(given text) RETURNS int LANGUAGE plpgsql AS $$
          BEGIN
            IF given = '?' THEN RAISE EXCEPTION 'unknown'; END IF;
            RETURN CASE WHEN given > '' THEN given::int END;
          EXCEPTION WHEN invalid_text_representation OR SQLSTATE '22003' THEN
            -- Negative when unknown
            RETURN CASE WHEN length(given) > 0 THEN -1 END;
          END $$;
        """
            + TABLE
            + formatTrigger("NEW.total = parse_total(NEW.action)"));
    String text = "it's \\N\t? twofold_internal.tables";
    cluster.commit(createPut("t", 1, "action", text));
    assertThat(readRow("t", 1))
        .containsEntry("total", Value.of(-1))
        .containsEntry("action", Value.of(text));
  }

  @Test
  void literalDefaultOfATypeWithAModifierIsRecorded() {
    startCluster(
        """
        CREATE TABLE t (id int PRIMARY KEY, term interval(0) DEFAULT '1.2 s', span interval day to second(1) DEFAULT '1 day',
          due time(0) DEFAULT '10:00'::time(0))
        """);

    assertThat(
            cluster
                .changeSchema(new SchemaChange.AttachTable("t"))
                .getTable("t")
                .schema()
                .columns())
        .extracting(Column::defaultValue)
        .endsWith(Value.of("00:00:01"), Value.of("1 day"), Value.of("10:00:00"));
  }

  @Test
  void commentIsNoHandler() {
    attachTables(TABLE + formatTrigger("-- Raise no exception when it is absent.\nNEW.total = 1"));
    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("total", Value.of(1));
  }

  @Test
  void commentsHideNoHandler() {
    attachTables(
        AUDITED_TABLE.replace(
            "WHEN OTHERS THEN",
            "WHEN division_by_zero THEN -- In any other case\n WHEN OTHERS /* all */ THEN"));
    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "catches an error");
  }

  @Test
  void serverThatReportsNoProgressHidesNoError() {
    startCluster(AUDITED_TABLE);
    runSql(url, "ALTER DATABASE %s SET track_activities = off".formatted(getDatabaseName(url)));
    attachAll();
    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "catches an error");
  }

  @Test
  void functionOfTheRowTypeThatNoTriggerCallsPreventsNoAttachment() {
    attachTables(
        TABLE
            + "CREATE FUNCTION total(item t) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION total(int) RETURNS int LANGUAGE sql AS 'SELECT 2';"
            + formatTrigger("/* Not total(NEW) */ NEW.total = total(NEW.id)"));
    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("total", Value.of(2));
  }

  @Test
  void writeThatWaitsForALockIsNotDiscarded() throws SQLException {
    attachTables(
        """
        CREATE SCHEMA other; CREATE TABLE other.log (id int);
        CREATE FUNCTION audit() RETURNS int LANGUAGE plpgsql AS
          'BEGIN INSERT INTO other.log VALUES (1); RETURN 1; EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN 0; END';
        CREATE TABLE t (id int PRIMARY KEY, audited int DEFAULT audit())
        """);
    try (SqlSession blocker = SqlSession.open(new PostgresUrl(url))) {
      blocker.begin();
      blocker.execute("SET LOCAL idle_in_transaction_session_timeout = 0; LOCK other.log");

      assertFails(createPut("t", 1), ErrorCode.UNAVAILABLE, "a dry run failed");
    }
  }

  @Test
  void errorAfterAReadOfAnotherTableIsNoVerdict() {
    attachTables(
        TABLE
            + "CREATE TABLE items (id int PRIMARY KEY);"
            + formatTrigger("IF NOT EXISTS (SELECT FROM items) THEN RAISE 'no item'; END IF"));

    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "table items");
  }

  @Test
  void readThatAPlanHasCachedAbortsEveryWrite() {
    attachTables(
        TABLE
            + """
            CREATE TABLE tariffs (id int PRIMARY KEY); INSERT INTO tariffs VALUES (25);
            CREATE FUNCTION get_tariff() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT id FROM tariffs';
            """
            + formatTrigger("NEW.total = get_tariff(); IF NEW.id = 0 THEN RAISE 'zero'; END IF"));

    for (int id = 0; id < 3; id++) {
      assertFails(createPut("t", id), ErrorCode.TYPE_MISMATCH, "table tariffs");
    }
  }

  @Test
  void raiseIsAVerdictWhateverItsCode() {
    attachTables(TABLE + formatTrigger("RAISE 'closed' USING ERRCODE = NEW.action"));

    for (String code : List.of("42501", "55000", "55006", "40001", "08006", "22012", "54000")) {
      assertFails(createPut("t", 1, "action", code), ErrorCode.BOUND_VIOLATED, "closed");
    }
  }

  @Test
  void missingObjectOfTheUsersCodeIsAVerdict() {
    attachTables(
        TABLE
            + "CREATE TABLE notes (id int PRIMARY KEY, author text DEFAULT current_setting('app.user_name'));"
            + formatTrigger("PERFORM missing_function()"));

    assertFails(createPut("t", 1), ErrorCode.TYPE_MISMATCH, "missing_function");
    assertFails(createPut("notes", 1), ErrorCode.TYPE_MISMATCH, "app.user_name");
  }

  @Test
  void triggerFiresForARoleThatActsAsAReplica() {
    startCluster(TABLE + formatTrigger("RAISE 'closed'"));
    runSql(
        url,
        "ALTER DATABASE %s SET session_replication_role = replica".formatted(getDatabaseName(url)));
    attachAll();

    assertFails(createPut("t", 1), ErrorCode.BOUND_VIOLATED, "closed");
  }

  @Test
  void tableWhoseCopyTheRoleCannotCreateIsNotAttached() {
    String adminUrl = createDatabase();
    String name = getDatabaseName(adminUrl);
    runSql(adminUrl, "ALTER DATABASE %s SET allow_in_place_tablespaces = on".formatted(name));
    runSql(adminUrl, "CREATE TABLESPACE %s LOCATION ''".formatted(name));
    runSql(
        adminUrl,
        """
        CREATE ROLE %1$s LOGIN PASSWORD 'secret'; ALTER DATABASE %1$s OWNER TO %1$s;
        CREATE TABLE t (id int PRIMARY KEY USING INDEX TABLESPACE %1$s, data jsonb); ALTER TABLE t OWNER TO %1$s
        """
            .formatted(name));
    cluster =
        RowCluster.createOnPostgres(1, adminUrl.replaceFirst("//[^@]*@", "//" + name + ":secret@"));

    assertThatThrownBy(this::attachAll).hasMessageContaining("GRANT CREATE ON TABLESPACE");
    runSql(adminUrl, "GRANT CREATE ON TABLESPACE %1$s TO %1$s".formatted(name));
    attachAll();
    cluster.commit(createPut("t", 1, "data", "{}"));
  }

  @Test
  void currentSchemaIsThatOfTheTable() {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, tenant text DEFAULT current_schema())");
    cluster.commit(createPut("t", 1));

    assertThat(readRow("t", 1)).containsEntry("tenant", Value.of("public"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "compute_total(NEW)",
        "compute_total(NEW.*)",
        "(NEW).compute_total",
        "compute_total(item => NEW)"
      })
  void triggerThatPassesItsRowToAFunctionIsNotAttached(String call) {
    assertAttachmentRefused(
        TABLE
            + "CREATE FUNCTION compute_total(item t) RETURNS int LANGUAGE sql AS 'SELECT item.id';"
            + formatTrigger("NEW.total = " + call),
        "calls public.compute_total(public.t)");
  }

  @Test
  void triggerThatADryRunWouldFireDifferentlyIsNotAttached() {
    assertAttachmentRefused(
        """
        CREATE TABLE t (id int PRIMARY KEY, action text) PARTITION BY RANGE (id);
        CREATE TABLE t_archive PARTITION OF t DEFAULT;
        CREATE TABLE named (id int PRIMARY KEY, action text);
        CREATE FUNCTION name_table() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.action = pg_typeof(NEW); RETURN NEW; END';
        CREATE TRIGGER naming BEFORE INSERT ON named FOR EACH ROW EXECUTE FUNCTION name_table();
        """
            + formatTrigger("NEW.action = 'fired'")
            + "; ALTER TABLE t_archive DISABLE TRIGGER rules",
        "0 of 2",
        "trigger rules has another state on partition public.t_archive",
        "reads the name of its table");
  }

  @Test
  void valueThatPostgresPrintsPastTheRowLimitIsNotFetched() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, payload jsonb);
        CREATE TABLE quoted (id int PRIMARY KEY, payload jsonb CHECK (payload::text::int > 0));
        CREATE TABLE computed (id int PRIMARY KEY, payload text DEFAULT repeat('x', 2000000))
        """);

    assertFails(createPut("computed", 1), ErrorCode.TOO_LARGE, "as PostgreSQL prints them");
    assertFails(
        createPut("quoted", 1, "payload", "[" + "1e131071,".repeat(9) + "0]"),
        ErrorCode.TOO_LARGE,
        "as PostgreSQL prints them");

    assertFails(
        createPut("t", 1, "payload", "[" + "1e131071,".repeat(9) + "0]"),
        ErrorCode.TOO_LARGE,
        "as PostgreSQL prints them");
  }

  @Test
  void fullCopyKeepsItsTriggers() {
    attachTables(
        TABLE
            + formatTrigger(
                "NEW.total = hashtext(to_regclass('pg_temp.twofold_copy_1')::oid::text)"));
    Set<Value> copyIds = new HashSet<>();
    for (int id = 0; id < 12; id++) {
      cluster.commit(createPut("t", id, "action", createRandomText(400_000)));
      copyIds.add(readRow("t", id).get("total"));
    }

    assertThat(copyIds).hasSize(1);
  }

  @Test
  void poolersSessionEndsAfterSomeCopiesWithTriggers(@TempDir Path directory) throws IOException {
    url = createDatabase();
    runSql(url, TABLE + formatTrigger("NEW.total = pg_backend_pid()"));
    try (TransactionPooler pooler = TransactionPooler.start(directory, url)) {
      cluster = RowCluster.createOnPostgres(1, pooler.url());
      attachAll();
      String rowsOfEndedSessions =
          "SELECT 1 FROM t WHERE total NOT IN (SELECT pid FROM pg_stat_activity)";
      for (int id = 0; id < 1_000 && runSql(url, rowsOfEndedSessions).isEmpty(); id++) {
        cluster.commit(createPut("t", id));
      }

      assertThat(runSql(url, rowsOfEndedSessions)).isNotEmpty();
    }
  }

  private static String formatTrigger(String statements) {
    return """
        CREATE FUNCTION run_rules() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER rules BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION run_rules()
        """
        .formatted(statements);
  }
}
