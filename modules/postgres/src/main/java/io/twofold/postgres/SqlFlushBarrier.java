package io.twofold.postgres;

import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import java.sql.SQLException;
import java.util.Map;

/** A transaction that holds a cluster's advisory fence lock in shared mode. */
record SqlFlushBarrier(SqlSession session, String foundingId) implements RowDatabase.FlushBarrier {
  private static final String LOCK_KEY = "hashtextextended('twofold fences ' || ?, 0)";

  /** Takes ownership of {@code session}, unless it throws. */
  static SqlFlushBarrier open(SqlSession session, String foundingId) throws SQLException {
    session.selectCluster(foundingId);
    // The transaction's idle timeout frees the lock of a paused node.
    session.begin();
    session.queryStrings("SELECT pg_advisory_xact_lock_shared(" + LOCK_KEY + ")", foundingId);
    return new SqlFlushBarrier(session, foundingId);
  }

  /** May also return true during another such call. {@code session} must be in no transaction. */
  static boolean isAnyOpen(SqlSession session, String foundingId) throws SQLException {
    return !session.hasResult(
        "SELECT WHERE pg_try_advisory_xact_lock(" + LOCK_KEY + ")", foundingId);
  }

  @Override
  public Map<Integer, Long> readFences() throws DatabaseException {
    try {
      return FencingToken.queryBatchNumbers(session, foundingId);
    } catch (SQLException e) {
      throw SqlFailures.convertFailure(e);
    }
  }

  @Override
  public void close() {
    session.close();
  }
}
