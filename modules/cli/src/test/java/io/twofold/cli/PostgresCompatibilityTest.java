package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.PostgresServer;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.model.Value;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Opens what {@code write-postgres-cluster} has archived of each release. */
@Timeout(180)
@EnabledIf("io.twofold.databases.PostgresServer#isInstalled")
class PostgresCompatibilityTest {
  static final List<String> RELEASES =
      List.of("0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0");
  private static final int BACKED_UP_COUNT = 16;
  private static final int COMMITTED_COUNT = 24;
  private static final int TRANSACTION_COUNT = 32;

  @TempDir Path directory;
  @AutoClose private PostgresServer server;
  @AutoClose private Connection connection;
  private Statement sql;

  private void extractArchive(String release) throws SQLException {
    String archive = "src/test/fixtures/" + release + "/postgres-cluster.zip";
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    assertThat(jar.run(System.out, System.err, "-xf", archive, "-C", directory.toString()))
        .isZero();
    server = PostgresServer.start(directory.resolve("server"));
    connection = PostgresCommandsTest.connect(URI.create(server.getUrl()));
    sql = connection.createStatement();
  }

  @ParameterizedTest
  @FieldSource("RELEASES")
  void crashedClusterFlushesItsCommitsAndGuardsItsColumns(String release) throws Exception {
    extractArchive(release);
    sql.execute(Files.readString(directory.resolve("dump.sql")));
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    new DatabaseUrls(List.of(server.getUrl()), List.of()).writeBeside(configFile);
    // The fixture's lease names the machine and directory where it was written.
    Files.createFile(
        ConfigFile.getDataDirectory(configFile, EmbeddedCluster.NODE_NAME)
            .resolve(NodeLease.ACCEPT_MOVE_FILE_NAME));

    resendTransactions(configFile, COMMITTED_COUNT);
    assertThatThrownBy(() -> sql.execute("ALTER TABLE public.bills ALTER id TYPE int8"))
        .hasMessageContaining("trigger");
  }

  /** The backup of 0.2.0 has a column with a default of infinity. */
  @ParameterizedTest
  @FieldSource("RELEASES")
  void backupRestores(String release) throws Exception {
    extractArchive(release);
    DatabaseUrls urls = new DatabaseUrls(List.of(server.getUrl()), List.of());
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("restored"),
            new ShardCounts(1, 3, 1),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    CommandRun.run(
            "restore",
            "--backup",
            directory.resolve("backup"),
            "--config",
            configFile,
            "--name",
            EmbeddedCluster.NODE_NAME)
        .assertSuccess();

    resendTransactions(configFile, BACKED_UP_COUNT);
  }

  /** Asserts that exactly the stored transactions are duplicates, and that each applies once. */
  private void resendTransactions(Path configFile, int storedCount)
      throws IOException, SQLException, InterruptedException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, false)) {
      CommandRun.run("table", "attach", "--all", "--connect", cluster.getGrpcAddress())
          .assertSuccess();
      assertThat(scanTable(cluster, "payments")).hasSize(storedCount);
      for (int number = 0; number < TRANSACTION_COUNT; number++) {
        Operation add =
            new Operation.RowAdd(
                "bills", Map.of("id", Value.of(number % 8)), Map.of("amount", Value.of(1)));
        Operation insert =
            new Operation.RowInsert("payments", Map.of("id", Value.of(number)), Map.of());
        assertThat(cluster.commit("add-" + number, add, insert).duplicate())
            .isEqualTo(number < storedCount);
      }
      assertThat(scanTable(cluster, "bills"))
          .hasSize(8)
          .allMatch(row -> ((Value.Decimal) row.get("amount")).value().doubleValue() == 14.55);
      while (!isFlushed()) {
        Thread.sleep(20);
      }
    }
  }

  private boolean isFlushed() throws SQLException {
    ResultSet result =
        sql.executeQuery(
            "SELECT sum(amount) = 8 * 14.55 AND (SELECT count(*) FROM public.payments) = %d FROM public.bills"
                .formatted(TRANSACTION_COUNT));
    return result.next() && result.getBoolean(1);
  }

  private static List<Map<String, Value>> scanTable(EmbeddedCluster cluster, String table) {
    Operation scan = new Operation.RowScan(table, Map.of(), Map.of(), Map.of(), 1000, null);
    return ((Result.Rows) cluster.commit(null, scan).results().getFirst()).rows();
  }
}
