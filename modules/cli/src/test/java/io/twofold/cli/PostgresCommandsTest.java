package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.cli.local.LocalCluster;
import io.twofold.databases.PostgresServer;
import io.twofold.runtime.process.Ports;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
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
          "CREATE SCHEMA restored; CREATE TABLE depots (id int8 PRIMARY KEY); INSERT INTO depots SELECT generate_series(1, 100)");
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

      ResultSet sum = sql.executeQuery("SELECT sum(id) FROM restored.depots");
      assertThat(sum.next()).isTrue();
      assertThat(sum.getLong(1)).isEqualTo(5_050);
    }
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
