package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.PostgresServer;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The commands of an operator whose rows are in PostgreSQL, on real processes. */
@Timeout(600)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class PostgresCommandsTest {
  private static final String LAYOUT =
      " --coordinator-nodes 1 --row-nodes 1 --document-nodes 1 --row-shards 2 --document-shards 1";

  @TempDir Path directory;

  @AfterEach
  void killNodes() {
    Stream.of("original", "restored")
        .map(directory::resolve)
        .filter(LocalCluster::exists)
        .forEach(cluster -> LocalCluster.open(cluster).killAll());
  }

  @Test
  void attachedTableIsBackedUpAndRestoredToAnotherSchema() throws SQLException {
    try (PostgresServer server = PostgresServer.start(directory.resolve("server"));
        Connection connection = connect(URI.create(server.getUrl()));
        Statement sql = connection.createStatement()) {
      sql.execute(
          """
          CREATE SCHEMA restored;
          CREATE TABLE depots (id int8 PRIMARY KEY, code char(3) DEFAULT 'a', level real DEFAULT 0.1, tags jsonb DEFAULT '[ ]');
          INSERT INTO depots SELECT generate_series(1, 100)
          """);
      String backup = directory.resolve("backup").toString();

      run("original", "local start" + createOptions(server.getUrl())).assertSuccess();
      assertThat(run("original", "table attach depots").assertSuccess()).contains("int64");
      run("original", "collection attach trips").assertFailure("without --document-store");
      assertThat(run("original", "status").assertSuccess())
          .containsPattern("postgresql://127.0.0.1:\\d+/twofold +up +0 +0 ms");
      run("original", "backup --output " + backup).assertSuccess();
      sql.execute("ALTER TABLE depots ADD CHECK (id > 0)");
      CommandRun status = run("original", "status");
      while (!status.output().contains("CHECK")) {
        status = run("original", "status");
      }
      assertThat(status.exitStatus()).isEqualTo(1);
      killNodes();

      String restore = "restore --backup " + backup;
      CommandRun refused = run("restored", restore + createOptions(server.getUrl()));
      refused.assertFailure("another Twofold cluster", "part of a transaction");
      assertThat(refused.errorOutput()).doesNotContain("attach");
      CommandRun restored =
          run("restored", restore + createOptions(server.getUrl() + "?currentSchema=restored"));
      restored.assertSuccess();
      assertThat(restored.errorOutput())
          .contains("[depots]", "indexes", "CHECK", "defaults", "sequences", "grants", "bigint");
      run("restored", "local start").assertSuccess();

      ResultSet sum =
          sql.executeQuery(
              "SELECT sum(id) FROM restored.depots WHERE (code, level, tags) = ('a', 0.1, '[]')");
      assertThat(sum.next()).isTrue();
      assertThat(sum.getLong(1)).isEqualTo(5_050);
    }
  }

  @Test
  void importOfAValueThatPostgresRejectsWritesNothing() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            IntStream.range(0, 1_000)
                .mapToObj("%d,2026-01-01T00:00:00Z\n"::formatted)
                .collect(
                    Collectors.joining("", "id,time\n", "1000,2026-01-01T00:00:00.1234567Z\n")));
    try (PostgresServer server = PostgresServer.start(directory.resolve("server"))) {
      try (EmbeddedCluster cluster = startEmbeddedCluster(server, directory)) {
        List<Column> columns =
            List.of(Column.of("id", ColumnType.INT64), Column.of("time", ColumnType.TIMESTAMP));
        cluster
            .getService()
            .changeSchema(
                new SchemaChange.CreateTable(
                    new TableSchema("t", List.of("id"), List.of(), columns)))
            .join();

        CommandRun.run("import", "--connect", cluster.getGrpcAddress(), "--table", "t", file)
            .assertFailure("line 1002", "microseconds");

        Operation get = new Operation.RowGet("t", Map.of("id", Value.of(0)), false);
        assertThat(cluster.commit(null, get).results()).containsExactly(Result.NONE);
      }
    }
  }

  @Test
  void importMovesTheSequencesPastItsValues() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start(directory.resolve("server"));
        Connection connection = connect(URI.create(server.getUrl()));
        Statement sql = connection.createStatement();
        EmbeddedCluster cluster = startEmbeddedCluster(server, directory)) {
      sql.execute(
          "CREATE TABLE t (id bigserial PRIMARY KEY, ticket serial, plain int); INSERT INTO t VALUES (40, 70, 1)");
      String address = cluster.getGrpcAddress();
      Path backup = directory.resolve("backup");
      Path export = directory.resolve("export");
      CommandRun.run("table", "attach", "t", "--connect", address).assertSuccess();
      CommandRun.run("backup", "--output", backup, "--connect", address).assertSuccess();
      CommandRun.run("export", "--backup", backup, "--output", export).assertSuccess();
      cluster.commit("delete", new Operation.RowDelete("t", Map.of("id", Value.of(40))));

      CommandRun.run("import", export, "--connect", address).assertSuccess();
      assertThat(cluster.getService().fetchNextValues("t", "id", 1).join()).containsExactly(41L);
      assertThat(cluster.getService().fetchNextValues("t", "ticket", 1).join())
          .containsExactly(71L);

      Path file = Files.writeString(directory.resolve("rows.csv"), "id,ticket\n90,5\n50,6\n");
      CommandRun.run("import", "--connect", address, "--table", "t", file).assertSuccess();
      assertThat(cluster.getService().fetchNextValues("t", "id", 1).join()).containsExactly(91L);
      assertThat(cluster.getService().fetchNextValues("t", "ticket", 1).join())
          .containsExactly(72L);

      sql.execute(
          "CREATE SEQUENCE ids MINVALUE 1000 MAXVALUE 1999; CREATE SEQUENCE numbers; CREATE TABLE u (id int8 PRIMARY KEY DEFAULT nextval('ids'), number numeric NOT NULL DEFAULT nextval('numbers'))");
      CommandRun.run("table", "attach", "u", "--connect", address).assertSuccess();
      Files.writeString(file, "id,number\n1,1\n1001,2\n2000,NaN\n");
      CommandRun.run("import", "--connect", address, "--table", "u", file).assertSuccess();
      assertThat(cluster.getService().fetchNextValues("u", "id", 1).join()).containsExactly(1002L);
      assertThat(cluster.getService().fetchNextValues("u", "number", 1).join()).containsExactly(3L);
    }
  }

  static EmbeddedCluster startEmbeddedCluster(PostgresServer server, Path directory)
      throws IOException {
    return startEmbeddedCluster(server.getUrl(), directory);
  }

  static EmbeddedCluster startEmbeddedCluster(String url, Path directory) throws IOException {
    DatabaseUrls urls = new DatabaseUrls(List.of(url), List.of());
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("embedded"),
            new ShardCounts(1, 1, 1),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return new EmbeddedCluster(configFile, true);
  }

  private CommandRun run(String clusterName, String command) {
    return CommandRun.run(
        (Object[]) (command + " --dir " + directory.resolve(clusterName)).split(" ", -1));
  }

  private static String createOptions(String url) {
    return LAYOUT + " --base-port " + Ports.findRandomFreeRange() + " --row-store " + url;
  }

  static Connection connect(URI url) throws SQLException {
    String[] credentials = url.getUserInfo().split(":", 2);
    return DriverManager.getConnection(
        "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath(),
        credentials[0],
        credentials[1]);
  }
}
