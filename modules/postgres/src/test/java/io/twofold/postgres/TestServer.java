package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twofold.databases.PostgresServer;
import io.twofold.model.Catalog;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.runtime.Feature;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests that share one PostgreSQL server, with a new database for each cluster. */
abstract class TestServer {
  static final String REVERT_TO_FORMAT_3 =
      """
      UPDATE twofold_internal.tables SET guard_version = 'changed' WHERE guard_state = 'CHANGED';
      ALTER TABLE twofold_internal.tables DROP guard_state, DROP publication_entry, DROP is_released;
      UPDATE twofold_internal.clusters SET format_version = 3;
      """;

  static final int CLUSTER_VERSION = Feature.COLUMN_TYPES.getVersion();

  static PostgresServer server;
  private static int databaseCount;

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server = PostgresServer.isInstalled() ? PostgresServer.start(directory) : null;
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  /** Returns the URL of a new database, or skips the test if PostgreSQL is not installed. */
  static String createDatabase() {
    return copyDatabase("template1");
  }

  static String copyDatabase(String templateUrl) {
    assumeTrue(server != null, "PostgreSQL is not installed");
    String name = "test_" + databaseCount++;
    runSql(
        server.getUrl(), "CREATE DATABASE " + name + " TEMPLATE " + getDatabaseName(templateUrl));
    return server.getUrl().replaceFirst("[^/]+$", name);
  }

  /** Applies {@code catalog} as the leader of a shard whose fence is intact would. */
  static void applyCatalog(RowDatabase database, String foundingId, Catalog catalog)
      throws DatabaseException {
    assertThat(database.applyCatalog(new RowDatabase.Caller(foundingId, 0, catalog), _ -> {}))
        .isEmpty();
  }

  static String getDatabaseName(String url) {
    return url.substring(url.lastIndexOf('/') + 1);
  }

  /** Runs statements as another program would, and returns the first column of the first result. */
  static List<String> runSql(String url, String sql) {
    try (Connection connection = new PostgresUrl(url).openConnection();
        Statement statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        values.add(result.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  static void swapDatabases(String firstUrl, String secondUrl) {
    runSql(
        server.getUrl(),
        "ALTER DATABASE %1$s RENAME TO swapped; ALTER DATABASE %2$s RENAME TO %1$s; ALTER DATABASE swapped RENAME TO %2$s"
            .formatted(getDatabaseName(firstUrl), getDatabaseName(secondUrl)));
  }
}
