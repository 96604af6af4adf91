package io.twofold.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;

/**
 * Refuses a pooler that shares a server session among clients. It would drop Twofold's settings and
 * advisory locks, and give them to other applications. Thread-safe.
 */
final class PoolerCheck {
  private static final int ROUND_COUNT = 8;
  private static final int PROBE_TIMEOUT_MS = 5_000;

  private volatile boolean hasPassed;

  /** Call before any setting of {@code connection} is changed. */
  void requireOwnSession(PostgresUrl url, Connection connection) throws SQLException {
    if (hasPassed
        || connection.unwrap(PGConnection.class).getBackendPID() == queryBackendPid(connection)) {
      return;
    }
    try (Statement statement = connection.createStatement()) {
      // Some poolers dedicate a session to a client once it has run a SET.
      statement.execute("SET twofold.pooler_check = on");
    }
    if (isSessionShared(url, connection, queryBackendPid(connection))) {
      throw new SQLException(
          "the URL names a pooler in transaction mode; use the server's own port, or a pooler in session mode");
    }
    hasPassed = true;
  }

  /** A second client's open transaction takes the session {@code pid}, if the pooler shares it. */
  private boolean isSessionShared(PostgresUrl url, Connection connection, int pid)
      throws SQLException {
    try (Connection probe = url.openConnection();
        Statement statement = probe.createStatement()) {
      probe.setNetworkTimeout(Runnable::run, PROBE_TIMEOUT_MS);

      for (int round = 0; round < ROUND_COUNT; round++) {
        // The driver would prepare its own ROLLBACK under a name, which a shared session rejects.
        statement.execute("BEGIN");
        boolean isShared = queryBackendPid(probe) == pid || queryBackendPid(connection) != pid;
        statement.execute("ROLLBACK");
        if (isShared) {
          return true;
        }
      }
    }
    return false;
  }

  private static int queryBackendPid(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT pg_catalog.pg_backend_pid()")) {
      result.next();
      return result.getInt(1);
    }
  }
}
