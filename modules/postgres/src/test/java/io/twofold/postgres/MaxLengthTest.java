package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Strings with a {@code max_length}, which are {@code varchar(n)} in PostgreSQL. */
class MaxLengthTest extends TestServer {
  private static final TableSchema SCHEMA =
      new TableSchema(
          "t",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.STRING).withMaxLength(3),
              Column.of("name", ColumnType.STRING).withMaxLength(640).withDefault(Value.of("x")),
              Column.of("count", ColumnType.INT64).withDefault(Value.of(0))));

  /** Does not compress, and has four bytes for each character. */
  private static final String LONGEST_NAME =
      new Random(1)
          .ints(640, 0x10000, 0x10fffe)
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  @Test
  void attachedTableWithAnIndexFlushesTheLongestString() {
    String url = createDatabase();
    runSql(
        url,
        """
        CREATE TABLE t (id varchar(3) PRIMARY KEY, name varchar(640) NOT NULL DEFAULT 'x', count int8 NOT NULL DEFAULT 0);
        CREATE INDEX ON t (name)
        """);
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      Catalog catalog = cluster.changeSchema(new SchemaChange.AttachTable("t"));
      assertThat(catalog.getTable("t").schema()).isEqualTo(SCHEMA);

      assertLengthsAreEnforced(cluster);
      cluster.waitUntilFlushed();
      assertThat(runSql(url, "SELECT name FROM t")).containsExactly(LONGEST_NAME);
    }
  }

  @Test
  void createdColumnKeepsItsLengthThroughARenameAndARestart() {
    String url = createDatabase();
    try (RowCluster cluster = RowCluster.createOnPostgres(1, url)) {
      cluster.changeSchema(new SchemaChange.CreateTable(SCHEMA));
      cluster.changeSchema(new SchemaChange.RenameColumn("t", "name", "other"));
      cluster.changeSchema(new SchemaChange.RenameColumn("t", "other", "name"));
      cluster.restartNodes();

      assertLengthsAreEnforced(cluster);
      assertThat(
              runSql(
                  url,
                  "SELECT character_maximum_length FROM information_schema.columns WHERE table_name = 't'"))
          .contains("3", "640");
    }
  }

  @Test
  void builtInStoreEnforcesTheLength() {
    try (RowCluster cluster = RowCluster.createSimulated(1, 0)) {
      cluster.changeSchema(new SchemaChange.CreateTable(SCHEMA));
      assertLengthsAreEnforced(cluster);
    }
  }

  private static void assertLengthsAreEnforced(RowCluster cluster) {
    Map<String, Value> key = Map.of("id", Value.of("abc"));
    Map<String, Value> longKey = Map.of("id", Value.of("abc "));
    cluster.commit(new Operation.RowPut("t", key, Map.of("name", Value.of(LONGEST_NAME))));

    for (Operation write :
        List.of(
            new Operation.RowUpdate("t", key, Map.of("name", Value.of(LONGEST_NAME + " "))),
            new Operation.RowInsert("t", longKey, Map.of()),
            new Operation.RowBoundedAdd(
                "t", longKey, Map.of("count", Value.of(1)), true, Map.of(), Map.of()))) {
      assertThat(cluster.execute(List.of(write)).error().code()).isEqualTo(ErrorCode.TYPE_MISMATCH);
    }
    assertThat(cluster.scanTable("t")).hasSize(1);
  }
}
