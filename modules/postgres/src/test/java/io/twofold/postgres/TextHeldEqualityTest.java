package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.SqlTraits;
import io.twofold.model.Status;
import io.twofold.model.Value;
import io.twofold.transaction.textheld.TextHeldType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The equality of PostgreSQL's types that a column holds as text. */
class TextHeldEqualityTest extends AttachedCluster {
  private static final Map<String, Value> KEY = createKey(1);
  private static final Map<String, Value> NONE = Map.of();
  private static final Operation.RowScan SCAN =
      new Operation.RowScan("bills", NONE, NONE, NONE, 0, null);

  private static final String BILLS =
      """
      CREATE TYPE state AS ENUM ('open', 'paid');
      CREATE TYPE span AS RANGE (subtype = numeric);
      CREATE TABLE bills (id int8 PRIMARY KEY, customer text, state state DEFAULT 'open',
        total numeric(20, 2) DEFAULT 0, rate numeric, term interval, details jsonb DEFAULT '{"a":1}',
        due time, span span);
      INSERT INTO bills VALUES (1, 'x', 'open', 9, 9.0, '1 day', '{"b": [1.0], "a": null}', '10:00', '[1,2)');
      INSERT INTO bills VALUES (2, 'x', 'paid', 90, 9), (3, 'y', NULL, 9.01, 9.000), (4, NULL, NULL, -9, 9.001),
        (5, NULL, NULL, 0, 90), (6, NULL, NULL, 'NaN', 9.5)
      """;

  @Test
  void valueEqualsEachSpellingInChecksConditionsAndFilters() {
    attachTables(BILLS);

    assertComparisonsByValue();
  }

  @Test
  void lookupFindsEachSpellingOfANumber() {
    attachTables(BILLS);
    addIndexes();
    addIndex("customer", "state");

    assertLookupsByValue();
    assertThat(lookUp("customer", "x")).containsExactly(1L, 2L);
  }

  @Test
  void lookupOrdersALaterNumberByItsValue() {
    attachTables(BILLS + "; UPDATE bills SET total = 10 WHERE id = 2");
    addIndex("customer", "total");

    assertThat(lookUp("customer", "x")).containsExactly(1L, 2L);
  }

  @Test
  void restoredColumnsKeepTheirComparisonsAndConstantDefaults(@TempDir Path directory)
      throws IOException {
    attachTables(BILLS);
    addIndexes();
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("bills", "by_total", List.of("total")));
    try (RowCluster source = cluster) {
      cluster = RowCluster.createSimulated(2, 0);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }

    cluster.world.runFor(2_000);

    assertComparisonsByValue();
    assertLookupsByValue();
    assertThat(runCondition("total > '10'")).isEqualTo(Status.INVALID);
    assertFails(createPut("bills", 7, "total", "9.0"), ErrorCode.ALREADY_EXISTS, "by_total");
    assertFails(createPut("bills", 7, "due", "10:00"), ErrorCode.TYPE_MISMATCH, "prints it");
    cluster.commit(createPut("bills", 7, "total", "1.005e0"));
    assertThat(readRow("bills", 7))
        .containsEntry("total", Value.of("1.01"))
        .containsEntry("state", Value.of("open"))
        .containsEntry("details", Value.of("{\"a\": 1}"));
    assertUniqueIndexRefused("rate");
  }

  @Test
  void restoredColumnsHaveTheDefaultsOfTheLatestAttachment(@TempDir Path directory)
      throws IOException {
    attachTables(
        """
        CREATE TYPE state AS ENUM ('new', 'paid');
        CREATE TABLE t (id int PRIMARY KEY, state state NOT NULL DEFAULT 'new', history state[] DEFAULT '{new}', former state DEFAULT 'new');
        CREATE TABLE notes (id int PRIMARY KEY, details jsonb DEFAULT '{}')
        """);
    runSql(
        url,
        """
        ALTER TYPE state RENAME VALUE 'new' TO 'pending'; ALTER TABLE t ALTER former DROP DEFAULT;
        ALTER TABLE notes ALTER details SET DEFAULT '[]'
        """);
    cluster.world.runFor(3_000);
    cluster.waitForChange(new SchemaChange.AttachAllTables(true));
    cluster.commit(createPut("t", 1), createPut("notes", 1));
    try (RowCluster source = cluster) {
      cluster = RowCluster.createSimulated(2, 0);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }
    cluster.world.runFor(2_000);

    cluster.commit(createPut("t", 2), createPut("notes", 2));

    for (int id : List.of(1, 2)) {
      assertThat(readRow("t", id))
          .containsEntry("state", Value.of("pending"))
          .containsEntry("history", Value.of("{pending}"))
          .containsEntry("former", Value.NULL);
      assertThat(readRow("notes", id)).containsEntry("details", Value.of("[]"));
    }
  }

  @Test
  void literalDefaultIsRecordedAfterADroppedOrComputedOne() {
    attachTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, dropped jsonb NOT NULL DEFAULT '1', computed jsonb DEFAULT to_jsonb(now()),
          absent jsonb, unchanged jsonb NOT NULL DEFAULT to_jsonb(now()))
        """);
    runSql(url, "ALTER TABLE t ALTER dropped DROP DEFAULT");
    cluster.waitForChange(new SchemaChange.AttachTable("t"));

    runSql(
        url,
        "ALTER TABLE t ALTER dropped SET DEFAULT '2', ALTER computed SET DEFAULT '3', ALTER absent SET DEFAULT '4'");
    cluster.world.runFor(4_000);

    assertThat(
            cluster
                .waitForChange(new SchemaChange.AttachTable("t"))
                .getTable("t")
                .schema()
                .columns())
        .map(column -> column.defaultValue())
        .containsExactly(null, Value.of("2"), Value.of("3"), Value.of("4"), null);
  }

  @Test
  void restoredUniqueIndexAdmitsValuesAsPostgresPrintsThem(@TempDir Path directory)
      throws IOException {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, due timetz); INSERT INTO t VALUES (1, '10:00+01')");
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("t", "by_due", List.of("due")));
    try (RowCluster source = cluster) {
      cluster = RowCluster.createSimulated(2, 0);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }
    cluster.world.runFor(2_000);

    cluster.commit(createPut("t", 2, "due", "11:00:00+01"));
    assertFails(createPut("t", 3, "due", "10:00:00+01"), ErrorCode.ALREADY_EXISTS, "by_due");
    assertFails(createPut("t", 3, "due", "10:00+01"), ErrorCode.TYPE_MISMATCH, "prints it");
  }

  /** Each line has a type and its spellings. */
  @Test
  void canonicalOutputAgreesWithPostgres() throws SQLException {
    String cases =
        """
        time with time zone|10:00+01|10:00:00+01:00|10:00:00-00|24:00:00.0-03:30|10:00:00.50+00:00:01|10:00:00-00:30
        timestamp with time zone[]|{"2020-01-01 10:00:00+01"}|{"2020-01-01 24:00:00+00"}|{infinity,NULL}|{"0044-03-15 10:00:00+00 BC"}|{"02020-01-01 10:00:00+00"}
        timestamp without time zone[]|{"2020-01-01 10:00:00.10"}|{"12020-01-01 10:00:00"}|{"2020-01-01 10:00:60"}|{2020-01-01}
        bytea[]|{"\\\\xAB"}|{ab}|{""}
        int4range|[1,2]|[1,1)|(,)|[,5)|(1,)|[-10,-9)|[9,10)|[01,2)|EMPTY|[1, 2)
        int8range[]|{"[1,2)",empty}|{"(1,3)"}
        daterange|[2020-01-01,2020-01-01]|[-infinity,infinity]|(-infinity,2020-01-01)|[infinity,infinity]|[infinity,infinity)|["0044-03-15 BC","0043-01-01 BC")
        tsrange|[2020-01-01,2020-01-01]|["2020-01-01 00:00:00","2020-01-01 00:00:00")|(,infinity]|("2020-01-01 00:00:00","2020-01-01 00:00:00.5")
        tstzrange|[2020-01-01 10:00+02,)|("2020-01-01 00:00:00+00","2020-01-01 00:00:00.5+00"]
        int4multirange|{}|{empty}|{[1,2),[2,3)}|{[3,4),[1,2)}|{(,1),[2,)}|{[1,),[2,3)}|{[1,2),(,5)}
        tsmultirange|{(,"2020-01-01 00:00:00"),("2020-01-01 00:00:00",)}|{(,"2020-01-01 00:00:00"],("2020-01-01 00:00:00",)}
        tsvector||b a|'b' 'a'|'a' 'a'|'ab' 'b'|'a':2,1|'a':1D|'a':1A,1B|'a':9,10B|'a':20000|'it''s' 'a\\\\b' 'é' 'a b'|'\\a'
        """;
    try (SqlSession session = SqlSession.open(new PostgresUrl(createDatabase()))) {
      for (String line : cases.lines().toList()) {
        List<String> fields = List.of(line.split("\\|", -1));
        TextHeldType type =
            TextHeldType.findType(
                Column.of("c", ColumnType.STRING)
                    .withTraits(SqlTraits.NONE.withComparedType(fields.getFirst())));
        for (String text : fields.subList(1, fields.size())) {
          String printed =
              session
                  .queryStrings("SELECT ?::text::%s::text".formatted(type.getName()), text)
                  .getFirst();

          assertThat(type.isCanonicalOutput(printed)).as(printed).isTrue();
          assertThat(type.isCanonicalOutput(text)).as(text).isEqualTo(text.equals(printed));
        }
      }
    }
  }

  @Test
  void uniqueIndexAdmitsNoTwoSpellingsOfAValue() {
    attachTables(BILLS);
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("bills", "by_total", List.of("total")));
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("bills", "by_state", List.of("state")));

    assertFails(createPut("bills", 7, "total", "9"), ErrorCode.ALREADY_EXISTS, "by_total");
    List.of("rate", "term", "span").forEach(this::assertUniqueIndexRefused);
  }

  @Test
  void uniqueIndexesOfAnEarlierReleaseAdmitNoTwoSpellings() {
    startCluster(
        "CREATE TABLE t (id int PRIMARY KEY, a numeric, b text, c numeric, term interval, other int UNIQUE)");
    cluster.resultMapper =
        (name, result) -> {
          if (!name.equals("alterAndAttachTables")) {
            return result;
          }
          List<Object> changes = new ArrayList<>((List<?>) result);
          for (List<String> columns : List.of(List.of("a", "b", "c"), List.of("term"))) {
            changes.add(
                new SchemaChange.AdoptIndex(
                    SchemaChange.AddIndex.ofUnique("t", columns.getFirst(), columns)));
          }
          return changes;
        };
    attachAll();
    cluster.world.runFor(2_000);
    assertFails(createPut("t", 1, "term", "1 day"), ErrorCode.TYPE_MISMATCH, "drop the index");

    Random random = new Random(1);
    Map<Integer, List<Object>> valuesById = new HashMap<>();
    for (int step = 0; step < 150; step++) {
      int id = random.nextInt(60);
      String first = createNumber(random);
      String second = random.nextBoolean() ? "x" : "y";
      String third = createNumber(random);
      List<Object> values = List.of(Double.parseDouble(first), second, Double.parseDouble(third));
      boolean isFree = values.equals(valuesById.get(id)) || !valuesById.containsValue(values);

      Operation put =
          new Operation.RowPut(
              "t",
              createKey(id),
              Map.of("a", Value.of(first), "b", Value.of(second), "c", Value.of(third)));

      if (isFree) {
        cluster.commit(put);
        valuesById.put(id, values);
      } else {
        assertFails(put, ErrorCode.ALREADY_EXISTS, "has that value");
      }
    }
  }

  @Test
  void foreignKeyAcrossACastKeepsItsParentUntilTheDetachment() {
    attachTables(
        """
        CREATE TABLE days (id timestamp PRIMARY KEY); INSERT INTO days VALUES ('2026-01-01 10:00');
        CREATE TABLE t (id int PRIMARY KEY, day timestamp REFERENCES days);
        INSERT INTO t VALUES (1, '2026-01-01 10:00')
        """);
    runSql(
        url,
        """
        DROP TRIGGER twofold_guard ON t; DROP TRIGGER twofold_guard_write ON t; ALTER TABLE t DROP CONSTRAINT IF EXISTS t_day_fkey;
        SET timezone = 'Europe/Berlin'; ALTER TABLE t ALTER day TYPE timestamptz
        """);
    cluster.world.runFor(1_000);
    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable("t")))
        .hasMessageContaining("t is in use");

    assertFails(
        new Operation.RowDelete("days", Map.of("id", Value.of("2026-01-01T10:00:00Z"))),
        ErrorCode.UNAVAILABLE,
        "by a cast");
    assertThat(readRow("t", 1)).containsKey("day");
    cluster.waitForChange(new SchemaChange.DetachTable("t"));
    cluster.waitForChange(new SchemaChange.DetachTable("days"));
  }

  @Test
  void acceptanceRefusesAnotherSpellingInARestoredColumn(@TempDir Path directory)
      throws IOException {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, total numeric(20, 2), sizes int[] DEFAULT ARRAY[1, 2]); INSERT INTO t VALUES (1, 9)");
    url = createDatabase();
    try (RowCluster source = cluster) {
      cluster = RowCluster.createOnPostgres(2, url);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }
    cluster.commit(createPut("t", 2));
    assertThat(readRow("t", 2)).containsEntry("sizes", Value.of("{1,2}"));
    cluster.waitUntilFlushed();
    runSql(url, "ALTER TABLE t DISABLE TRIGGER ALL; UPDATE t SET total = '5'");
    cluster.world.runFor(1_000);
    SchemaChange acceptance = new SchemaChange.AttachTable("t");

    assertThatThrownBy(() -> cluster.waitForChange(acceptance))
        .hasMessageContainingAll("column total", "numeric(20,2)");
    runSql(url, "UPDATE t SET total = '5.00'");
    cluster.waitForChange(acceptance);
  }

  @Test
  void uniqueIndexThatIgnoresTrailingSpacesAdmitsNoDuplicate() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, code varchar(9)); CREATE UNIQUE INDEX codes ON t (code); INSERT INTO t VALUES (1, 'a')");
    // Release 0.6.0 adopted such an index, and left it like this.
    runSql(url, "DROP INDEX codes; CREATE INDEX codes ON t (code bpchar_ops)");
    cluster.changeSchema(new SchemaChange.CreateCollection("new_catalog_version"));
    cluster.world.runFor(1_000);

    assertFails(createPut("t", 2, "code", "a "), ErrorCode.UNAVAILABLE, "as another type");
    cluster.waitForChange(new SchemaChange.DetachTable("t"));
  }

  @Test
  void copyOfAnEarlierInetColumnAddsTheNetmask() {
    TextHeldType type =
        TextHeldType.findType(
            Column.of("c", ColumnType.STRING).withTraits(SqlTraits.NONE.withComparedType("inet")));

    assertThat(type.findStoredText("10.0.0.1")).isEqualTo("10.0.0.1/32");
    assertThat(type.findStoredText("::1")).isEqualTo("::1/128");
    assertThat(type.findStoredText("10.0.0.1/8")).isEqualTo("10.0.0.1/8");
    assertThat(type.findStoredText("host")).isNull();
  }

  @Test
  void copiedRangeOfAnEarlierAttachmentIsNotComparedAsText() {
    SqlTraits traits = SqlTraits.NONE.withComparedType("public.span");
    Column column = Column.of("c", ColumnType.STRING).withTraits(traits);
    TextHeldType type = TextHeldType.findType(column);

    for (String range : List.of("[1.0,2)", " (,) ", "{[1,2), [3,4)}")) {
      assertThat(type.findKey(range)).isNull();
      assertThat(type.findStoredText(range)).isEqualTo(range);
    }
    assertThat(type.findKey("open, (late)")).isNotNull();
    Column enumColumn = column.withTraits(traits.withLabels(List.of("[1,2)")));
    assertThat(TextHeldType.findType(enumColumn).findKey("[1,2)")).isNotNull();
  }

  @Test
  void indexOfACopyRefusesARangeThatItWouldMisorder(@TempDir Path directory) throws IOException {
    attachTables("CREATE TABLE t (id int PRIMARY KEY, span int4range)");
    url = createDatabase();
    try (RowCluster source = cluster) {
      cluster = RowCluster.createOnPostgres(2, url);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }
    SchemaChange addition = new SchemaChange.AddIndex("t", "by_span", List.of("id", "span"));
    cluster.commit(createPut("t", 1, "span", "(1,5)"));

    assertThatThrownBy(() -> cluster.waitForChange(addition))
        .hasMessageContainingAll("cannot order column span", "id=1");
    cluster.commit(createPut("t", 1, "span", "[2,5)"));
    cluster.waitForChange(addition);

    assertFails(createPut("t", 2, "span", "(1,5)"), ErrorCode.TYPE_MISMATCH, "by_span");
  }

  /** PostgreSQL is the reference: each text that Twofold can compare must compare as it does. */
  @Test
  void keysAgreeWithPostgres() {
    String databaseUrl = createDatabase();
    Map<String, List<String>> spellings =
        Map.of(
            "numeric",
                List.of("9", "9.00", " +0.9e1", "09", "-0.0", "0", "nan", "-inf", "1e3", "1000"),
            "interval",
                List.of(
                    "1 day",
                    "24:00",
                    "24 hours",
                    "1 mon",
                    "30 days",
                    "1 year",
                    "360days",
                    "-1 day +48:00:00",
                    "-1 day 48:00",
                    "1 day -00:00:00.5",
                    "1 week 1 min",
                    "-00:01",
                    "1:30"),
            "jsonb",
                List.of(
                    "{\"a\":1,\"b\":[]}",
                    "{\"b\":[],\"a\":2,\"a\":1.0}",
                    "\"\\u0061\"",
                    "\"a\"",
                    "[1,[2]]",
                    "[[1],2]",
                    "[[1,2]]",
                    "1e2",
                    "100",
                    "\"100\"",
                    "null"),
            "time without time zone", List.of("10:00", "10:00:00", "10:00:00.50", "24:00"),
            "pg_catalog.inet",
                List.of(
                    "10.0.0.1/32",
                    "10.0.0.1/8",
                    "::1",
                    "0:0::1/128",
                    "::",
                    "1:0:0:2:0:0:0:3",
                    "1:0:0:2::3",
                    "1::2:0:0:3:4",
                    "1:0:0:2::3:4",
                    "1:0:2:3:4:5:6:7",
                    "::ffff:102:304",
                    "::102:304",
                    "::0.0.0.1",
                    "::0.1.0.0",
                    "::ffff:0.1.2.3",
                    "::ffff:0:0",
                    "1::",
                    "1:2:3:4:5:6:7:0",
                    "FE80::/64",
                    "010.0.0.1"),
            "text[]",
                List.of(
                    "{}",
                    "{a,b}",
                    "{a, b}",
                    "{\"a\"}",
                    "{\"a b\",NULL,\"null\",\"\"}",
                    "{null}",
                    "{{a,\"},{\"},{NULL,b}}",
                    "{\"\\\"\\\\,\"}",
                    "{\"\\a b\"}"),
            "integer[]",
                List.of(
                    "{1,-2}",
                    "{01}",
                    "{+1}",
                    "{1}",
                    "{{1},{-2}}",
                    "{{1,-2}}",
                    "{{1}, {-2}}",
                    "{{{1}}}"),
            "date[]", List.of("{2020-01-01,infinity}", "{2020-01-01,Infinity}", "{-infinity}"),
            "\"bit\"", List.of("1", "0"));

    spellings.forEach(
        (name, texts) -> {
          TextHeldType type =
              TextHeldType.findType(
                  Column.of("c", ColumnType.STRING).withTraits(SqlTraits.NONE.withType(name)));
          for (String stored : texts) {
            String cast = SqlSession.quoteText(stored) + "::" + name;
            String printed = runSql(databaseUrl, "SELECT concat(%s)".formatted(cast)).getFirst();
            assertThat(type.findKey(printed)).as(printed).isNotNull();
            List<String> operands =
                texts.stream().filter(text -> type.findKey(text) != null).toList();
            assertThat(operands.stream().filter(text -> type.isEqual(printed, text)))
                .as(printed)
                .containsExactlyElementsOf(
                    runSql(
                        databaseUrl,
                        "SELECT text FROM unnest(ARRAY[%s]) text WHERE text::%s = %s"
                            .formatted(
                                String.join(
                                    ",", operands.stream().map(SqlSession::quoteText).toList()),
                                name,
                                cast)));
          }
        });
  }

  private void assertComparisonsByValue() {
    assertAll(
        () -> assertThat(runCheck("total", "9")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("total", "9.001")).isEqualTo(Status.ABORTED),
        () -> assertThat(runCheck("term", "24:00:00")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("term", "P1D")).isEqualTo(Status.INVALID),
        () -> assertThat(runCheck("details", "{\"a\":null,\"b\":[1]}")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("details", "{\"b\":[1]}")).isEqualTo(Status.ABORTED),
        () -> assertThat(runCheck("state", "open")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("due", "10:00:00")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("due", "10:00")).isEqualTo(Status.INVALID),
        () -> assertThat(runCheck("span", "[1.0,2)")).isEqualTo(Status.INVALID),
        () -> assertThat(runCondition("total != '9'")).isEqualTo(Status.ABORTED),
        () -> assertThat(runCondition("term != '24 hours'")).isEqualTo(Status.ABORTED),
        () -> assertThat(runCondition("span != '[1.0,2)'")).isEqualTo(Status.ABORTED),
        () ->
            assertThat(runCondition("span != null && string(span) != '[1.0,2)'"))
                .isEqualTo(Status.COMMITTED),
        () ->
            assertThat(runCondition("total == rate && total in ['1', '0.9e1'] && total != '8'"))
                .isEqualTo(Status.COMMITTED),
        () ->
            assertThat(
                    runCondition(
                        "(id == 0 ? total : string('007')) != '7' && (id == 0 ? total : customer) != '7' && (id == 0 ? total : '0') == '0.00'"))
                .isEqualTo(Status.COMMITTED),
        () ->
            assertThat(runCondition("(id == 1 ? total : '007') == '9'"))
                .isEqualTo(Status.COMMITTED),
        () -> assertThat(runCondition("string(total) == '9'")).isEqualTo(Status.ABORTED),
        () ->
            assertThat(listIds(createFilter("rate", "9.00"))).containsExactlyInAnyOrder(1L, 2L, 3L),
        () -> assertThat(listIds(createFilter("term", "1440 min"))).containsExactly(1L),
        () -> assertFails(createFilter("due", "10:00"), ErrorCode.TYPE_MISMATCH, "prints it"));
  }

  private void addIndexes() {
    addIndex("total", "customer");
    addIndex("rate");
    cluster.changeSchema(
        new SchemaChange.AddIndex("bills", "by_rate", List.of("rate", "customer")));
    addIndex("term");
  }

  private void assertLookupsByValue() {
    Map<String, Value> customer = toValues("customer", "x");
    assertAll(
        () -> assertThat(lookUp("total", "9")).containsExactly(1L),
        () -> assertThat(lookUp("total", "90.000")).containsExactly(2L),
        () -> assertThat(lookUp("total", "9.005")).isEmpty(),
        () -> assertThat(lookUp("total", "-9")).containsExactly(4L),
        () -> assertThat(lookUp("total", "-0")).containsExactly(5L),
        () -> assertThat(lookUp("total", "nan")).containsExactly(6L),
        () -> assertThat(lookUp("rate", "9.00")).containsExactlyInAnyOrder(1L, 2L, 3L),
        () -> assertThat(lookUp("rate", "9.50")).containsExactly(6L),
        () ->
            assertThat(
                    listIds(
                        createLookup(
                            "total",
                            Map.of("total", Value.of("9"), "customer", Value.of("x")),
                            NONE)))
                .containsExactly(1L),
        () ->
            assertThat(listIds(createLookup("total", toValues("total", "9"), customer)))
                .containsExactly(1L),
        () ->
            assertThat(
                    listIds(
                        createLookup("by_rate", toValues("rate", "9"), toValues("customer", "y"))))
                .containsExactly(3L),
        () ->
            assertThat(listIds(createLookup("by_rate", toValues("rate", "9"), NONE)))
                .containsExactly(1L, 2L, 3L),
        () ->
            assertFails(
                createLookup("term", toValues("term", "1 day"), NONE),
                ErrorCode.TYPE_MISMATCH,
                "filter"));
  }

  private void assertUniqueIndexRefused(String column) {
    assertThatThrownBy(
            () ->
                cluster.changeSchema(
                    SchemaChange.AddIndex.ofUnique("bills", "unique_" + column, List.of(column))))
        .hasMessageContaining("can differ in their text");
  }

  private static String createNumber(Random random) {
    BigDecimal number = new BigDecimal(List.of("9", "9.001", "90", "9.5").get(random.nextInt(4)));
    return number.setScale(number.scale() + random.nextInt(3)).toPlainString();
  }

  /** Names the index after its first column. */
  private void addIndex(String... columns) {
    cluster.changeSchema(new SchemaChange.AddIndex("bills", columns[0], List.of(columns)));
  }

  private Status runCheck(String column, String text) {
    return cluster
        .execute(
            List.of(new Operation.RowCheck("bills", KEY, null, toValues(column, text), NONE, NONE)))
        .status();
  }

  private Status runCondition(String condition) {
    return cluster
        .execute(
            List.of(
                new Operation.RowExpressionUpdate(
                    "bills", KEY, toValues("customer", "x"), Map.of(), NONE, condition)))
        .status();
  }

  private List<Long> lookUp(String column, String text) {
    return listIds(createLookup(column, toValues(column, text), NONE));
  }

  private List<Long> listIds(Operation.RowScan scan) {
    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      Result.Rows page = (Result.Rows) cluster.commit(scan.withCursor(cursor));
      page.rows().forEach(row -> ids.add(((Value.Int64) row.get("id")).value()));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }

  private static Operation.RowScan createFilter(String column, String text) {
    return SCAN.withFilter(new Operation.RowFilter(toValues(column, text), NONE, NONE));
  }

  private static Operation.RowScan createLookup(
      String index, Map<String, Value> key, Map<String, Value> from) {
    return new Operation.RowScan("bills", key, from, NONE, 1, null).withIndex(index);
  }

  private static Map<String, Value> toValues(String column, String text) {
    return Map.of(column, Value.of(text));
  }
}
