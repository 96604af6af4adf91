package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attachments that run DDL, and the detachments that revert it, as a role that is no superuser. */
class AlterationsTest extends TestServer {
  private static final String SCHEMA =
      """
      CREATE TABLE depots (id serial PRIMARY KEY, code varchar(8) CONSTRAINT "one code" UNIQUE DEFERRABLE, chief int,
        number int8 GENERATED ALWAYS AS IDENTITY);
      CREATE TABLE drivers (id int PRIMARY KEY, depot int REFERENCES depots, badge text, mentor int REFERENCES drivers);
      ALTER TABLE depots ADD FOREIGN KEY (chief) REFERENCES drivers NOT VALID;
      CREATE UNIQUE INDEX badges ON drivers (badge); COMMENT ON INDEX badges IS 'it''s printed';
      CREATE TABLE shifts (day date, id int, driver int NOT NULL, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
      CREATE TABLE shifts_2027 PARTITION OF shifts FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
      ALTER TABLE shifts_2027 ADD FOREIGN KEY (driver) REFERENCES drivers;
      CREATE UNIQUE INDEX ON shifts (day, driver);
      CREATE TABLE notes (id int PRIMARY KEY);
      INSERT INTO depots (code) VALUES ('north'); INSERT INTO drivers VALUES (1, 1, 'a', NULL)
      """;

  private static final String DEFINITIONS =
      """
      SELECT concat(conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE connamespace = 'public'::regnamespace
      UNION ALL SELECT concat(indexdef, obj_description(quote_ident(indexname)::regclass)) FROM pg_indexes WHERE schemaname = 'public'
      UNION ALL SELECT concat(attrelid::regclass, attname, attidentity) FROM pg_attribute WHERE attname = 'number'
      UNION ALL SELECT tgname FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1
      """;

  private static final SchemaChange ATTACH_ALL = new SchemaChange.AlterAndAttachTables(List.of());
  private static final SchemaChange DETACH_ALL =
      new SchemaChange.DetachTables(List.of("depots", "drivers", "notes", "shifts"));

  private String url = "";
  private List<String> originalDefinitions = List.of();
  private RowCluster cluster;

  @BeforeEach
  void createSchema() {
    String adminUrl = createDatabase();
    String name = getDatabaseName(adminUrl);
    runSql(
        adminUrl,
        "CREATE ROLE %1$s LOGIN PASSWORD 'secret'; ALTER DATABASE %1$s OWNER TO %1$s"
            .formatted(name));
    url = adminUrl.replaceFirst("//[^@]*@", "//" + name + ":secret@");
    runSql(url, SCHEMA);
    originalDefinitions = runSql(url, DEFINITIONS);
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.cluster.waitUntilHealthy();
  }

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void onlyAlterChangesTheConstraints() {
    AttachmentPlan plan =
        cluster.cluster.waitFor("the plan arrives", cluster.getService().planAttachment(List.of()));

    assertThat(plan.groups())
        .extracting(AttachmentPlan.Group::tables)
        .containsExactly(List.of("depots", "drivers", "shifts"), List.of("notes"));
    assertThat(plan.groups().getFirst().refusals()).isEmpty();
    assertThat(plan.groups().getFirst().statements()).hasSize(9);
    assertThatThrownBy(() -> cluster.changeSchema(new SchemaChange.AttachTable("drivers")))
        .hasMessageContainingAll(
            "links it to table depots", "index badges needs DROP INDEX", "--alter");
    assertThatThrownBy(
            () ->
                cluster.changeSchema(
                    new SchemaChange.AlterAndAttachTables(List.of("depots", "drivers"))))
        .hasMessageContainingAll("0 of 2 tables", "links it to table shifts");
    assertThat(runSql(url, DEFINITIONS)).isEqualTo(originalDefinitions);
  }

  @Test
  void attachmentThatRefusesAnotherTableAwaitsTheStandbys() {
    runSql(url, "ALTER TABLE notes ADD title int UNIQUE; CREATE TABLE raw_notes (title int)");
    List<String> calls = new ArrayList<>();
    cluster.afterCall = calls::add;

    assertThatThrownBy(
            () ->
                cluster.changeSchema(
                    new SchemaChange.AlterAndAttachTables(List.of("notes", "raw_notes"))))
        .hasMessageContaining("1 of 2 tables are attached");

    assertThat(calls).containsSubsequence("alterAndAttachTables", "waitForStandbys");
  }

  @Test
  void uniqueIndexReturnsWithItsOptionsAndComments() {
    runSql(
        url,
        """
        ALTER TABLE notes ADD title int CONSTRAINT one_title UNIQUE WITH (fillfactor = 70), CLUSTER ON one_title;
        COMMENT ON INDEX one_title IS 'of the index'; COMMENT ON CONSTRAINT one_title ON notes IS 'of the constraint'
        """);
    String properties =
        """
        SELECT concat(reloptions, indisclustered, obj_description(indexrelid, 'pg_class'), '/', obj_description(c.oid, 'pg_constraint'))
        FROM pg_constraint c JOIN pg_index ON indexrelid = conindid JOIN pg_class i ON i.oid = conindid WHERE conname = 'one_title'
        """;
    List<String> original = runSql(url, properties);

    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("notes")));
    cluster.changeSchema(new SchemaChange.DetachTable("notes"));

    assertThat(runSql(url, properties)).hasSize(1).isEqualTo(original);
  }

  @Test
  void uniqueIndexKeepsItsTablespaceAndTheNamesOfItsPartitions() {
    String name = getDatabaseName(url);
    runSql(server.getUrl(), "ALTER DATABASE twofold SET allow_in_place_tablespaces = on");
    runSql(server.getUrl(), "CREATE TABLESPACE %1$s OWNER %1$s LOCATION ''".formatted(name));
    runSql(
        url,
        """
        CREATE TABLE events (id int, day int, code int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE events_1 PARTITION OF events DEFAULT;
        CREATE UNIQUE INDEX codes ON events (code, day) TABLESPACE %s;
        ALTER INDEX events_1_code_day_idx RENAME TO "codes, 100%%"; ALTER INDEX "codes, 100%%" SET (fillfactor = 60)
        """
            .formatted(name));
    String properties =
        "SELECT concat(relname, reltablespace, reloptions) FROM pg_class WHERE relname LIKE 'codes%' ORDER BY 1";
    List<String> original = runSql(url, properties);

    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("events")));
    assertThat(runSql(url, properties)).hasSize(2).isEqualTo(original);
    cluster.changeSchema(new SchemaChange.DetachTable("events"));

    assertThat(runSql(url, properties)).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"})
  void partitionedConstraintReturnsWithItsOptionsAndThoseOfItsPartitions(String timing) {
    runSql(
        url,
        """
        CREATE TABLE events (id int, day int, code int, PRIMARY KEY (id, day),
          CONSTRAINT codes UNIQUE (code, day) INCLUDE (id) WITH (fillfactor = 60) %s) PARTITION BY RANGE (day);
        CREATE TABLE events_1 PARTITION OF events DEFAULT;
        ALTER INDEX events_1_code_day_id_key RENAME TO "codes, 100%%"; ALTER TABLE events_1 CLUSTER ON "codes, 100%%";
        COMMENT ON INDEX "codes, 100%%" IS 'it''s 100%%'; COMMENT ON CONSTRAINT "codes, 100%%" ON events_1 IS 'a\\b'
        """
            .formatted(timing));
    String properties =
        """
        SELECT concat(relname, reloptions, indisclustered, pg_get_constraintdef(c.oid), obj_description(i.oid, 'pg_class'), obj_description(c.oid, 'pg_constraint'))
        FROM pg_constraint c JOIN pg_index ON indexrelid = conindid JOIN pg_class i ON i.oid = conindid WHERE relname LIKE 'codes%' ORDER BY 1
        """;
    List<String> original = runSql(url, properties);

    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("events")));
    cluster.changeSchema(new SchemaChange.DetachTable("events"));

    assertThat(runSql(url, properties)).hasSize(2).isEqualTo(original);
  }

  @Test
  void partitionsIndexDoesNotGetTheOptionsOfItsParent() {
    runSql(
        url,
        """
        CREATE TABLE events (id int, day int, code int, PRIMARY KEY (id, day),
          UNIQUE (code, day) WITH (fillfactor = 60, deduplicate_items = off)) PARTITION BY RANGE (day);
        CREATE TABLE events_1 (id int, day int, code int, PRIMARY KEY (id, day), UNIQUE (code, day));
        CREATE TABLE events_2 (id int, day int, code int, PRIMARY KEY (id, day), UNIQUE (code, day) WITH (fillfactor = 70));
        ALTER TABLE events ATTACH PARTITION events_1 DEFAULT;
        ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES FROM (0) TO (10)
        """);
    String options =
        "SELECT concat(relname, reloptions) FROM pg_class WHERE relname LIKE 'events%code_day_key' ORDER BY 1";
    List<String> original = runSql(url, options);

    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("events")));
    cluster.changeSchema(new SchemaChange.DetachTable("events"));

    assertThat(runSql(url, options)).hasSize(3).isEqualTo(original);
  }

  @Test
  void orphanCheckOfAKeyWithACharColumnIsLinear() {
    runSql(
        url,
        """
        CREATE TABLE products (tenant int, sku char(12), name text, PRIMARY KEY (tenant, sku));
        CREATE TABLE lines (id int PRIMARY KEY, tenant int NOT NULL, sku char(12));
        INSERT INTO products SELECT g / 1000, 'SKU-' || g, repeat('x', 50) FROM generate_series(0, 19999) g;
        INSERT INTO lines SELECT g, g / 1000, 'SKU-' || g FROM generate_series(0, 19999, 20) g;
        ALTER TABLE lines ADD FOREIGN KEY (tenant, sku) REFERENCES products; ANALYZE products, lines
        """);

    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of("products", "lines")));
    // A session publishes its statistics when it ends.
    runSql(
        url,
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = current_user AND pid <> pg_backend_pid()");

    String readCount =
        "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'products'";
    assertThat(Long.parseLong(runSql(url, readCount).getFirst())).isBetween(20_000L, 200_000L);
  }

  @Test
  void defaultPartitionOfAReferencedTableIsDropped() {
    runSql(
        url,
        """
        CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders)
        """);
    List<String> names = List.of("items", "orders");
    List<String> original = runSql(url, DEFINITIONS);
    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(names));
    // Release 0.6.0 recorded this undo.
    runSql(
        url,
        """
        UPDATE twofold_internal.alterations SET undo_sql = 'DO ''BEGIN IF NOT EXISTS (SELECT FROM public.orders_twofold_default)
          THEN DROP TABLE public.orders_twofold_default; END IF; END''' WHERE subject = 'default partition'
        """);

    cluster.changeSchema(new SchemaChange.DetachTables(names));

    assertThat(runSql(url, DEFINITIONS)).isEqualTo(original);
  }

  @Test
  void tablesWhoseLongNamesBeginAlikeGetTheirOwnDefaultPartitions() {
    List<String> names = List.of("t".repeat(50) + "_north", "t".repeat(50) + "_south");
    names.forEach(
        name ->
            runSql(
                url,
                "CREATE TABLE %s (id int PRIMARY KEY) PARTITION BY RANGE (id)".formatted(name)));

    assertThat(cluster.changeSchema(new SchemaChange.AlterAndAttachTables(names)).tables())
        .containsOnlyKeys(names);
  }

  @Test
  void planRefusesWhatTheCatalogCannotHold() {
    runSql(
        url,
        "CREATE TABLE \"two words\" (id int PRIMARY KEY); CREATE TABLE wide (id int PRIMARY KEY%s)"
            .formatted(
                IntStream.range(0, 17)
                    .mapToObj(", code_%d int UNIQUE"::formatted)
                    .collect(joining())));

    AttachmentPlan plan =
        cluster.cluster.waitFor(
            "the plan arrives", cluster.getService().planAttachment(List.of("two words", "wide")));

    assertThat(plan.groups())
        .extracting(group -> group.refusals().toString())
        .satisfiesExactly(
            refusals -> assertThat(refusals).contains("must match"),
            refusals -> assertThat(refusals).contains("more than 16 indexes"));
  }

  @Test
  void constraintsHoldWhileAttachedAndReturnAtTheDetachment() {
    cluster.changeSchema(ATTACH_ALL);
    cluster.world.runFor(2_000);
    assertThat(
            cluster.cluster.waitFor(
                "values arrive", cluster.getService().fetchNextValues("depots", "id", 2)))
        .containsExactly(2L, 3L);

    cluster.commit(putDriver(2, 1, "b"));
    cluster.commit(putDriver(1, 1, "b"), putDriver(2, 1, "a"));
    cluster.commit(new Operation.RowPut("depots", createKey(70), Map.of("number", Value.of(80))));
    for (Operation write :
        List.of(
            putDriver(3, 1, "a"),
            putDriver(3, 9, "c"),
            new Operation.RowDelete("depots", createKey(1)))) {
      assertThat(cluster.execute(List.of(write)).status()).isEqualTo(Status.ABORTED);
    }
    for (SchemaChange change :
        List.of(
            new SchemaChange.RenameColumn("drivers", "badge", "tag"),
            new SchemaChange.DropIndex("drivers", "badges"))) {
      assertThatThrownBy(() -> cluster.changeSchema(change)).hasMessageContaining("must restore");
    }
    cluster.changeSchema(DETACH_ALL);

    assertThat(runSql(url, DEFINITIONS)).isEqualTo(originalDefinitions);
    assertThat(runSql(url, "SELECT badge FROM drivers ORDER BY id")).containsExactly("b", "a");
    assertThat(runSql(url, "INSERT INTO depots DEFAULT VALUES RETURNING id || ' ' || number"))
        .containsExactly("71 81");
  }

  @Test
  void interruptedOrRefusedAttachmentLosesNoConstraint() {
    for (TwofoldException failure :
        List.of(
            TwofoldException.unavailable("injected"),
            TwofoldException.invalid(ErrorCode.TOO_LARGE, "injected"))) {
      cluster.afterNextDryRun =
          () -> {
            throw failure;
          };
      assertThatThrownBy(() -> cluster.changeSchema(ATTACH_ALL)).hasMessageContaining("injected");
      assertThat(runSql(url, DEFINITIONS).equals(originalDefinitions))
          .isEqualTo(failure.getStatus() == Status.INVALID);
    }
  }

  @Test
  void tablesDetachInAnyOrderAndAttachAgainInBetween() {
    cluster.changeSchema(ATTACH_ALL);
    cluster.changeSchema(new SchemaChange.DetachTable("depots"));
    cluster.changeSchema(ATTACH_ALL);
    cluster.world.runFor(2_000);
    assertThat(cluster.execute(List.of(putDriver(3, 9, "c"))).status()).isEqualTo(Status.ABORTED);
    cluster.commit(putDriver(3, 1, "c"));

    for (String name : List.of("drivers", "notes", "shifts", "depots")) {
      cluster.changeSchema(new SchemaChange.DetachTable(name));
    }

    assertThat(runSql(url, DEFINITIONS)).isEqualTo(originalDefinitions);
  }

  @Test
  void foreignKeyThatTheOwnerViolatesBetweenTwoDetachmentsReturnsAsNotValid() {
    cluster.changeSchema(ATTACH_ALL);
    cluster.changeSchema(new SchemaChange.DetachTable("drivers"));
    runSql(url, "UPDATE drivers SET depot = 9");

    cluster.changeSchema(new SchemaChange.DetachTable("depots"));

    assertThat(
            runSql(
                url,
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'drivers_depot_fkey'"))
        .containsExactly("FOREIGN KEY (depot) REFERENCES depots(id) NOT VALID");
  }

  @Test
  void delayedRequestsUndoNoLaterChange() {
    ChangeToken token =
        cluster.cluster.waitFor("a token is issued", cluster.getService().issueChangeToken());
    cluster.cluster.waitFor(
        "the tables attach", cluster.getService().changeSchema(ATTACH_ALL, token));
    for (SchemaChange change : List.of(DETACH_ALL, new SchemaChange.DetachTable("shifts"))) {
      assertThatThrownBy(
              () ->
                  cluster.cluster.waitFor(
                      "the request ends", cluster.getService().changeSchema(change, token)))
          .hasMessageContaining("chang");
    }
    cluster.changeSchema(DETACH_ALL);

    CompletableFuture<Catalog> copy = cluster.getService().changeSchema(ATTACH_ALL, token);
    cluster.cluster.waitUntil("the copy ends", 10_000, copy::isDone);

    assertThat(runSql(url, DEFINITIONS)).isEqualTo(originalDefinitions);
  }

  private static Operation putDriver(int id, int depot, String badge) {
    return new Operation.RowPut(
        "drivers", createKey(id), Map.of("depot", Value.of(depot), "badge", Value.of(badge)));
  }

  private static Map<String, Value> createKey(int id) {
    return Map.of("id", Value.of(id));
  }
}
