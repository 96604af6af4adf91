package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The equality of PostgreSQL's types that a column holds as text. */
class TextHeldEqualityTest extends TestServer {
  private static final Map<String, Value> KEY = Map.of("id", Value.of(1));
  private static final Map<String, Value> NONE = Map.of();

  private RowCluster cluster;

  @BeforeEach
  void attachTable() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE TYPE state AS ENUM ('open', 'paid');
        CREATE TABLE bills (id int8 PRIMARY KEY, customer text, state state, total numeric(20, 2), rate numeric, term interval);
        INSERT INTO bills VALUES (1, 'x', 'open', 9, 9.0, '1 day'), (2, 'x', 'paid', 90, 9, NULL), (3, 'y', NULL, 9.01, 9.000, NULL),
          (4, NULL, NULL, -9, 9.001, NULL), (5, NULL, NULL, 0, 90, NULL), (6, NULL, NULL, 'NaN', 9.5, NULL)
        """);
    cluster = RowCluster.createOnPostgres(1, url);
    cluster.changeSchema(new SchemaChange.AttachTable("bills"));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void numberEqualsEachSpellingInChecksConditionsAndFilters() {
    Operation.RowScan scan = new Operation.RowScan("bills", NONE, NONE, NONE, 0, null);

    assertAll(
        () -> assertThat(runCheck("total", "9")).isEqualTo(Status.COMMITTED),
        () -> assertThat(runCheck("total", "9.001")).isEqualTo(Status.ABORTED),
        () -> assertThat(runCondition("total != '9'")).isEqualTo(Status.ABORTED),
        () ->
            assertThat(runCondition("total == rate && total in ['1', '0.9e1'] && total != 'x'"))
                .isEqualTo(Status.COMMITTED),
        () -> assertThat(runCondition("string(total) == '9'")).isEqualTo(Status.ABORTED),
        () ->
            assertThat(
                    listIds(
                        scan.withFilter(
                            new Operation.RowFilter(toValues("rate", "9.00"), NONE, NONE))))
                .containsExactlyInAnyOrder(1L, 2L, 3L));
  }

  @Test
  void lookupFindsEachSpellingOfANumber() {
    addIndex("total");
    addIndex("rate");

    assertAll(
        () -> assertThat(lookUp("total", "9")).containsExactly(1L),
        () -> assertThat(lookUp("total", "90.000")).containsExactly(2L),
        () -> assertThat(lookUp("total", "-9")).containsExactly(4L),
        () -> assertThat(lookUp("total", "-0")).containsExactly(5L),
        () -> assertThat(lookUp("total", "NaN")).containsExactly(6L),
        () -> assertThat(lookUp("rate", "9.00")).containsExactlyInAnyOrder(1L, 2L, 3L),
        () -> assertThat(lookUp("rate", "9.50")).containsExactly(6L));
  }

  @Test
  void lookupByAnEarlierColumnIsServed() {
    addIndex("customer", "state");

    assertThat(lookUp("customer", "x")).containsExactly(1L, 2L);
  }

  @Test
  void uniqueIndexAdmitsNoTwoSpellingsOfAValue() {
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("bills", "by_total", List.of("total")));
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("bills", "by_state", List.of("state")));
    Operation insert =
        new Operation.RowInsert("bills", Map.of("id", Value.of(7)), toValues("total", "9"));

    assertThat(cluster.execute(List.of(insert)).status()).isEqualTo(Status.ABORTED);
    for (String name : List.of("rate", "term")) {
      assertThatThrownBy(
              () ->
                  cluster.changeSchema(
                      SchemaChange.AddIndex.ofUnique("bills", name, List.of(name))))
          .hasMessageContaining("can differ in their text");
    }
  }

  @Test
  @ExpectedToFail(
      value = "only PostgreSQL knows the spellings of an interval",
      withExceptions = MultipleFailuresError.class)
  void intervalEqualsEachSpelling() {
    Status status = runCheck("term", "24:00:00");

    assertAll(() -> assertThat(status).isEqualTo(Status.COMMITTED));
  }

  @Test
  @ExpectedToFail(
      value = "the spellings of a number before another key column are several ranges",
      withExceptions = MultipleFailuresError.class)
  void lookupFindsEachSpellingOfANumberBeforeAnotherColumn() {
    addIndex("total", "customer");
    Map<String, Value> key = Map.of("total", Value.of("9"), "customer", Value.of("x"));

    List<Long> ids = listIds(createLookup("total", key));

    assertAll(() -> assertThat(ids).containsExactly(1L));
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
    return listIds(createLookup(column, toValues(column, text)));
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

  private static Operation.RowScan createLookup(String index, Map<String, Value> key) {
    return new Operation.RowScan("bills", key, NONE, NONE, 1, null).withIndex(index);
  }

  private static Map<String, Value> toValues(String column, String text) {
    return Map.of(column, Value.of(text));
  }
}
