package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Operation;
import io.twofold.model.Result;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports an export into a column whose PostgreSQL type differs from the source's. */
@Timeout(120)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class ImportRoundingTest {
  @TempDir static Path sharedDirectory;
  private static PostgresServer server;
  private static Connection connection;
  private static EmbeddedCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    server = PostgresServer.start(sharedDirectory.resolve("server"));
    connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
    cluster = PostgresCommandsTest.startEmbeddedCluster(server, sharedDirectory);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    cluster.close();
    connection.close();
    server.close();
  }

  @AfterEach
  void dropTable() throws SQLException {
    ImportFixtures.runImport(cluster, "--abort").assertSuccess();
    CommandRun.run("table", "detach", "t", "--connect", cluster.getGrpcAddress()).assertSuccess();
    runSql("DROP TABLE t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric(24,4) | numeric(24,2)    | 1.2345
          timestamptz   | timestamptz(0)   | 2027-01-01 10:00:00.6Z
          float8        | real             | 16777217
          """)
  void valueThatTheTypeWouldChangeStopsTheImport(String sourceType, String targetType, String text)
      throws IOException, SQLException {
    Path export = exportValue(sourceType, text);
    attachTable(targetType, "");

    ImportFixtures.runImport(cluster, export).assertFailure("line 1", "column amount would round");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          numeric | numeric(24,2)  | 1.5         | 1.50
          text    | int4range      | [1,5]       | [1,6)
          int[]   | int8[]         | {1,2}       | {1,2}
          json    | jsonb          | {"a":1}     | {"a": 1}
          time    | timetz         | 10:00:00    | 10:00:00+00
          text    | xml            | <?xml version="1.0"?><a/> | <?xml version="1.0"?><a/>
          """)
  void otherSpellingOfAValueIsImported(
      String sourceType, String targetType, String text, String expectedText)
      throws IOException, SQLException {
    Path export = exportValue(sourceType, text);
    attachTable(targetType, "");

    ImportFixtures.runImport(cluster, export).assertSuccess();

    assertThat(readValue()).isEqualTo(Value.of(expectedText));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timetz      | time        | 10:00:00+05
          text        | time(0)     | 10:00:00.60
          timestamp[] | date[]      | {"2027-01-01 10:00:00"}
          tsrange     | daterange   | ["2027-01-01 10:00:00",)
          tstzrange   | tsrange     | ["2027-01-01 10:00:00+00",)
          int8[]      | float8[]    | {9007199254740993}
          json        | jsonb       | {"a": 1, "a": 2}
          """)
  void valueThatAnotherTypeWouldTruncateIsRefusedBeforeTheImportBegins(
      String sourceType, String targetType, String text) throws IOException, SQLException {
    Path export = exportValue(sourceType, text);
    attachTable(targetType, "");

    ImportFixtures.runImport(cluster, export).assertFailure("line 1", "column amount", "round");

    cluster.commit("put-" + directory.getFileName(), createPut());
  }

  @Test
  void narrowerDomainWithTheSourcesNameStopsTheImport() throws IOException, SQLException {
    runSql("CREATE DOMAIN price AS numeric(8,4)");
    Path export = exportValue("price[]", "{1.2345}");
    runSql("DROP DOMAIN price; CREATE DOMAIN price AS numeric(8,2)");
    attachTable("price[]", "");

    ImportFixtures.runImport(cluster, export).assertFailure("line 1", "column amount would round");
  }

  private static Operation createPut() {
    return new Operation.RowPut("t", ImportFixtures.KEY, Map.of());
  }

  @Test
  void realIsImportedIntoAReal() throws IOException, SQLException {
    Path export = exportValue("real", "0.1");
    attachTable("real", "");

    ImportFixtures.runImport(cluster, export).assertSuccess();

    assertThat(readValue()).isEqualTo(Value.of(0.1));
  }

  @Test
  void copyOfANarrowerTypeRefusesTheExport() throws IOException, SQLException {
    Path wideExport = exportValue("numeric(24,4)", "1.2345");
    ImportFixtures.runImport(cluster, exportValue("numeric(24,2)", "1")).assertSuccess();
    cluster.commit("delete-imported", new Operation.RowDelete("t", ImportFixtures.KEY));

    ImportFixtures.runImport(cluster, wideExport).assertFailure("column amount would round");
  }

  private Path exportValue(String type, String text) throws IOException, SQLException {
    attachTable(type, "INSERT INTO t VALUES (1, '%s')".formatted(text));
    Path export =
        ImportFixtures.exportCluster(cluster, Files.createTempDirectory(directory, "source"));
    dropTable();
    return export;
  }

  private static Value readValue() {
    Operation scan = new Operation.RowScan("t", Map.of(), Map.of(), Map.of(), 1, null);
    return ((Result.Rows) cluster.commit(null, scan).results().getFirst())
        .rows()
        .getFirst()
        .get("amount");
  }

  private static void attachTable(String type, String insertion) throws SQLException {
    runSql("CREATE TABLE t (id int8 PRIMARY KEY, amount %s); %s".formatted(type, insertion));
    CommandRun.run("table", "attach", "t", "--connect", cluster.getGrpcAddress()).assertSuccess();
  }

  private static void runSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
