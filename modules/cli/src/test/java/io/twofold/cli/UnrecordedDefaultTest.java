package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.runImport;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Constant defaults of PostgreSQL that are not those of the table's schema. */
@Timeout(120)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class UnrecordedDefaultTest {
  private static final Map<String, Value> EARLIER_KEY = Map.of("id", Value.of(-1));

  @TempDir static Path sharedDirectory;
  private static PostgresServer server;
  private static EmbeddedCluster cluster;
  private static Path export;

  @TempDir Path directory;

  @BeforeAll
  static void exportChangedDefault() throws IOException, SQLException {
    server = PostgresServer.start(sharedDirectory.resolve("server"));
    cluster = PostgresCommandsTest.startEmbeddedCluster(server, sharedDirectory);
    attachTable(
        "t",
        "CREATE TABLE t (id int8 PRIMARY KEY, total int8 NOT NULL DEFAULT 1, note text DEFAULT 'old')");
    cluster.commit("insert-earlier", new Operation.RowInsert("t", EARLIER_KEY, Map.of()));
    cluster
        .getService()
        .changeSchema(
            new SchemaChange.AddColumn(
                "t", Column.of("added", ColumnType.INT64).withDefault(Value.of(3))))
        .join();
    attachTable(
        "t",
        "ALTER TABLE t ALTER total SET DEFAULT 2, ALTER note DROP DEFAULT, ALTER added SET DEFAULT 4");
    export = ImportFixtures.exportCluster(cluster, sharedDirectory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    server.close();
  }

  @Test
  void restoredCopyWritesTheChangedDefault() throws IOException {
    try (EmbeddedCluster copy =
        ImportFixtures.restoreCluster(export.resolveSibling("backup"), directory)) {
      assertChangedDefault(copy);
    }
  }

  @Test
  void importedCopyWritesTheChangedDefault() throws IOException {
    try (EmbeddedCluster copy = ImportFixtures.startCluster(directory)) {
      runImport(copy, export).assertSuccess();

      assertChangedDefault(copy);
    }
  }

  @Test
  void nullMarkIsNotALongLiteralDefault() throws IOException, SQLException {
    attachTable(
        "notes",
        "CREATE TABLE notes (id int8 PRIMARY KEY, body jsonb NOT NULL DEFAULT '\"%s\"')"
            .formatted("a".repeat(1_100)));
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,body\n1,NULL\n");

    CommandRun run = runImport(cluster, "--table", "notes", "--null=NULL", file);

    run.assertFailure("line 2", "column body cannot be null");
  }

  private static void assertChangedDefault(EmbeddedCluster copy) {
    copy.commit("insert-default", new Operation.RowInsert("t", KEY, Map.of()));
    Result row = copy.commit(null, new Operation.RowGet("t", KEY, false)).results().getFirst();

    assertThat(((Result.Row) row).columns())
        .containsEntry("total", Value.of(2))
        .containsEntry("note", Value.NULL)
        .containsEntry("added", Value.of(4));
    Result earlierRow =
        copy.commit(null, new Operation.RowGet("t", EARLIER_KEY, false)).results().getFirst();
    assertThat(((Result.Row) earlierRow).columns()).containsEntry("added", Value.of(3));
  }

  private static void attachTable(String name, String sql) throws SQLException {
    try (Connection connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    CommandRun.run("table", "attach", name, "--connect", cluster.getGrpcAddress()).assertSuccess();
  }
}
