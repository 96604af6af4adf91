package io.twofold.postgres;

import static java.util.stream.Collectors.joining;

import java.lang.reflect.Field;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.v3.QueryExecutorImpl;

/**
 * The server-side state of one connection (R140). A pooler may give each transaction another server
 * session, so a pooled connection has no named statements and repeats its settings in each
 * transaction. Only a direct connection keeps them in its session.
 */
final class SessionSettings {
  static final int LOCK_TIMEOUT_MS = 2_000;

  /**
   * Every statement of a shard is a loop of index lookups, so it is planned once, and as that even
   * if its table is still empty then. The idle timeout frees the locks of a paused node. The search
   * path hides the operators and functions of extensions.
   */
  private static final String SETTINGS =
      """
      statement_timeout = 0; lock_timeout = %d; idle_in_transaction_session_timeout = '5s';
      enable_seqscan = off; enable_bitmapscan = off; enable_hashjoin = off;
      enable_mergejoin = off; enable_material = off; enable_memoize = off; jit = off;
      max_parallel_workers_per_gather = 0; plan_cache_mode = force_generic_plan;
      timezone = 'UTC'; extra_float_digits = 3; standard_conforming_strings = on;
      row_security = off; client_min_messages = warning; quote_all_identifiers = off;
      intervalstyle = postgres; xmloption = content; bytea_output = hex; array_nulls = on;
      search_path = pg_catalog
      """
          .formatted(LOCK_TIMEOUT_MS);

  private static final List<String> DIRECT_SETTINGS =
      List.of(
          "default_transaction_isolation = 'read committed'",
          "idle_session_timeout = 0",
          "tcp_keepalives_idle = 30");

  /** Changes if a pooler switches to another server or database, or the server restarts. */
  private static final String SERVER_ID =
      """
      SELECT pg_catalog.concat(pg_catalog.current_database(), ' ', EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time()))
      """;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Connection connection;
  private final boolean isPooled;
  private final List<String> assignments = new ArrayList<>();
  private @Nullable String serverId;

  /** {@code connection} must not have run a statement. */
  SessionSettings(Connection connection) throws SQLException {
    this.connection = connection;
    randomizeStatementNames(connection);
    PGConnection driver = connection.unwrap(PGConnection.class);
    isPooled =
        !queryText("SELECT pg_catalog.pg_backend_pid()")
            .equals(String.valueOf(driver.getBackendPID()));
    if (isPooled) {
      driver.setPrepareThreshold(0);
    }
  }

  boolean isPooled() {
    return isPooled;
  }

  /** Applies the settings that every statement needs. The server must have version 15 or later. */
  void applyDefaults() throws SQLException {
    List<String> defaults = new ArrayList<>(List.of(SETTINGS.strip().split(";\\s+")));
    defaults.addAll(
        isPooled ? List.of("transaction_isolation = 'read committed'") : DIRECT_SETTINGS);
    if (connection.getMetaData().getDatabaseMajorVersion() >= 17) {
      defaults.add("transaction_timeout = 0");
    }
    apply(defaults);
  }

  /** Applies assignments of the form {@code NAME = VALUE} to all later transactions. */
  void apply(List<String> added) throws SQLException {
    if (isPooled) {
      assignments.addAll(added);
    } else {
      try (Statement statement = connection.createStatement()) {
        statement.execute(added.stream().map(each -> "SET " + each).collect(joining("; ")));
      }
    }
  }

  /**
   * Call first in each transaction. It takes no snapshot. Closes the connection and throws if the
   * server is not the one whose settings and timeline were checked.
   */
  void restoreInTransaction() throws SQLException {
    if (!isPooled) {
      return;
    }
    // The chain drops the query's snapshot, and keeps the pooler from changing the session.
    String currentId =
        queryText(
            SERVER_ID
                + "; ROLLBACK AND CHAIN"
                + assignments.stream().map(each -> "; SET LOCAL " + each).collect(joining()));
    if (serverId != null && !serverId.equals(currentId)) {
      connection.close();
      throw new SQLException("the pooler has switched to another server process", "08006");
    }
    serverId = currentId;
  }

  private String queryText(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      try (ResultSet result = statement.getResultSet()) {
        result.next();
        return result.getString(1);
      }
    }
  }

  /**
   * The driver names every connection's statements S_1, S_2 and so on, and has no option for it.
   * With a random start, no connection can run another's statement, even behind a pooler that
   * announces the process id of a real session.
   */
  private static void randomizeStatementNames(Connection connection) throws SQLException {
    try {
      Field counter = QueryExecutorImpl.class.getDeclaredField("nextUniqueID");
      counter.setAccessible(true);
      counter.setLong(
          connection.unwrap(BaseConnection.class).getQueryExecutor(), RANDOM.nextLong(1L << 62));
    } catch (ReflectiveOperationException e) {
      throw new SQLException("this version of pgJDBC has no field nextUniqueID", e);
    }
  }
}
