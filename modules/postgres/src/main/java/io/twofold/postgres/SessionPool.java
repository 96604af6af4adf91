package io.twofold.postgres;

import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The idle sessions of one server. Thread-safe. It has no limit or queue of its own, because the
 * callers' threads bound the sessions, and a call must fail at once while the server is down.
 */
final class SessionPool {
  private static final int MAX_IDLE_COUNT = 9;

  private final PostgresUrl url;
  private final Deque<SqlSession> idleSessions = new ConcurrentLinkedDeque<>();

  SessionPool(PostgresUrl url) {
    this.url = url;
  }

  SqlSession acquire() throws SQLException {
    SqlSession idle = idleSessions.pollFirst();
    return idle != null ? idle : SqlSession.open(url);
  }

  /** Takes back a session that has no open transaction. */
  void release(SqlSession session) {
    if (idleSessions.size() < MAX_IDLE_COUNT) {
      idleSessions.addFirst(session);
    } else {
      session.close();
    }
  }

  /** Takes back a session in any state, or closes it if it is broken. */
  void rollBackAndRelease(SqlSession session) {
    try {
      session.rollBack();
      release(session);
    } catch (SQLException _) {
      session.close();
    }
  }

  void closeIdleSessions() {
    for (SqlSession idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.close();
    }
  }
}
