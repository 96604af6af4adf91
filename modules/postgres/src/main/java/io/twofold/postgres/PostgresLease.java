package io.twofold.postgres;

import io.twofold.replication.external.DatabaseLease;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Shows other processes that a cluster is in use, by an advisory lock that ends with its
 * transaction. Thread-safe.
 */
public final class PostgresLease implements DatabaseLease {
  private static final String LOCK_KEY = "hashtextextended('twofold lease ' || ?, 0)";

  private final PostgresUrl url;
  private final String clusterId;
  private @Nullable SqlSession lockSession;

  public PostgresLease(String url, String clusterId) {
    this.url = new PostgresUrl(url);
    this.clusterId = clusterId;
  }

  /** If this returns false, no lease begins until the session's transaction ends. */
  static boolean isHeld(SqlSession session, String clusterId) throws SQLException {
    return !session.hasResult(
        "SELECT WHERE pg_try_advisory_xact_lock(" + LOCK_KEY + ")", clusterId);
  }

  @Override
  public synchronized boolean tryRenew() {
    try {
      if (lockSession == null) {
        lockSession = SqlSession.open(url);
      }
      lockSession.begin();
      lockSession.hasResult("SELECT pg_advisory_xact_lock_shared(" + LOCK_KEY + ")", clusterId);
      // Coming last, this also frees the query's snapshot, which would hold back VACUUM.
      lockSession.execute("SET LOCAL idle_in_transaction_session_timeout = 0");
      return true;
    } catch (SQLException _) {
      close();
      return false;
    }
  }

  @Override
  public synchronized void close() {
    if (lockSession != null) {
      try (SqlSession session = lockSession) {
        // The server frees the locks of a closed session only after the close has returned.
        session.rollBack();
      } catch (SQLException _) {
        // The lock ends with the session.
      }
      lockSession = null;
    }
  }
}
