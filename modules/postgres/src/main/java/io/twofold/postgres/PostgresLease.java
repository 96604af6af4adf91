package io.twofold.postgres;

import io.twofold.replication.external.DatabaseLease;
import java.sql.SQLException;

/**
 * Shows other processes that a cluster is in use, by an advisory lock that ends with its session.
 * Thread-safe.
 */
public final class PostgresLease implements DatabaseLease {
  private static final String LOCK_KEY = "hashtextextended('twofold lease ' || ?, 0)";

  private final SessionPool pool;
  private final String clusterId;

  public PostgresLease(String url, String clusterId) {
    this.pool = new SessionPool(new PostgresUrl(url));
    this.clusterId = clusterId;
  }

  /** If this returns false, no lease begins until the session's transaction ends. */
  static boolean isHeld(SqlSession session, String clusterId) throws SQLException {
    return !session.hasResult(
        "SELECT WHERE pg_try_advisory_xact_lock(" + LOCK_KEY + ")", clusterId);
  }

  @Override
  public boolean tryRenew() {
    return tryCall("pg_advisory_lock_shared(" + LOCK_KEY + ")", clusterId);
  }

  @Override
  public void close() {
    // The server frees the locks of a closed session only after the close has returned.
    tryCall("pg_advisory_unlock_all()");
    pool.closeIdleSessions();
  }

  private synchronized boolean tryCall(String function, Object... parameters) {
    try {
      SqlSession session = pool.acquire();
      try {
        session.hasResult("SELECT " + function, parameters);
      } catch (SQLException e) {
        session.close();
        throw e;
      }
      pool.release(session);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
