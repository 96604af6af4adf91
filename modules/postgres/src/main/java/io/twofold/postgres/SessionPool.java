package io.twofold.postgres;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one server. Thread-safe. The callers' threads bound their number, and a call
 * fails at once while the server is down. At the server's connection limit, calls share the open
 * sessions.
 */
final class SessionPool {
  private static final int MAX_IDLE_COUNT = 9;

  /** The sessions for reads and flushes that views cannot take. */
  private static final int RESERVED_COUNT = 2;

  private static final int WAIT_TIMEOUT_SECONDS = 2;
  private static final long MAX_UNCHECKED_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONNECT_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_SURPLUS_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int EXPIRY_POLL_INTERVAL_MS = 1_000;

  private final AtomicLong connectionCount = new AtomicLong();
  private final PostgresUrl url;
  private final int maxAgeMs;
  private final BlockingDeque<IdleSession> idleSessions = new LinkedBlockingDeque<>();

  /**
   * The sessions that are idle or in a call, and those closed since {@link #countSharedSessions}.
   */
  private final Set<SqlSession> sharedSessions = ConcurrentHashMap.newKeySet();

  private volatile long nextConnectNanos = System.nanoTime();

  private record IdleSession(SqlSession session, long releaseNanos) {}

  SessionPool(PostgresUrl url) {
    this(url, 0);
  }

  /**
   * Unless {@code maxAgeMs} is 0, a session of {@link #acquire} is closed once it is that old and
   * idle.
   */
  SessionPool(PostgresUrl url, int maxAgeMs) {
    this.url = url;
    this.maxAgeMs = maxAgeMs;
  }

  SqlSession acquire() throws SQLException {
    boolean isAtLimit = System.nanoTime() - nextConnectNanos < 0 && countSharedSessions() > 0;
    SqlSession idle = pollIdleSession(isAtLimit ? WAIT_TIMEOUT_SECONDS : 0);
    if (idle != null) {
      return idle;
    }
    boolean hasSessions = countSharedSessions() > 0;
    try {
      SqlSession session = openSession();
      sharedSessions.add(session);
      if (maxAgeMs > 0) {
        scheduleExpiry(session, maxAgeMs);
      }
      return session;
    } catch (SQLException e) {
      if (hasSessions && SqlFailures.isConnectionLimit(e)) {
        nextConnectNanos = System.nanoTime() + CONNECT_RETRY_DELAY_NANOS;
        idle = pollIdleSession(WAIT_TIMEOUT_SECONDS);
      }
      if (idle == null) {
        throw e;
      }
      return idle;
    }
  }

  /** Returns a session that the caller may keep indefinitely. */
  synchronized SqlSession acquireForView() throws SQLException {
    for (int count = countSharedSessions(); count < RESERVED_COUNT; count++) {
      release(openSession());
    }
    SqlSession idle = countSharedSessions() > RESERVED_COUNT ? pollIdleSession(0) : null;
    if (idle == null) {
      return openSession();
    }
    sharedSessions.remove(idle);
    return idle;
  }

  /** Returns a session whose state the caller may change, and that it must close. */
  SqlSession openDedicatedSession() throws SQLException {
    try {
      return openSession();
    } catch (SQLException e) {
      SqlSession idle =
          SqlFailures.isConnectionLimit(e) && countSharedSessions() > 0
              ? pollIdleSession(WAIT_TIMEOUT_SECONDS)
              : null;
      if (idle == null) {
        throw e;
      }
      sharedSessions.remove(idle);
      return idle;
    }
  }

  /** Takes back a session that has no open transaction. */
  void release(SqlSession session) {
    closeSurplusSession();
    if (idleSessions.size() < MAX_IDLE_COUNT && session.isReusable()) {
      sharedSessions.add(session);
      idleSessions.addFirst(new IdleSession(session, System.nanoTime()));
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

  /** Returns how many sessions the pool has opened so far. */
  long countConnections() {
    return connectionCount.get();
  }

  private SqlSession openSession() throws SQLException {
    SqlSession session = SqlSession.open(url);
    connectionCount.incrementAndGet();
    return session;
  }

  void closeIdleSessions() {
    for (IdleSession idle = idleSessions.poll(); idle != null; idle = idleSessions.poll()) {
      idle.session().close();
    }
  }

  /** A session in a call is closed by its release, or by the next poll if that has just begun. */
  private void scheduleExpiry(SqlSession session, int delayMs) {
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              session.preventReuse();
              for (IdleSession idle : idleSessions) {
                if (idle.session().equals(session) && idleSessions.remove(idle)) {
                  session.close();
                }
              }
              if (!session.isClosed()) {
                scheduleExpiry(session, EXPIRY_POLL_INTERVAL_MS);
              }
            });
  }

  /** Returns the connections of a past burst to the server, where other nodes may lack them. */
  private void closeSurplusSession() {
    IdleSession oldest = idleSessions.peekLast();
    if (oldest != null
        && System.nanoTime() - oldest.releaseNanos() > MAX_SURPLUS_IDLE_NANOS
        && idleSessions.removeLastOccurrence(oldest)) {
      oldest.session().close();
    }
  }

  private int countSharedSessions() {
    sharedSessions.removeIf(session -> !session.isReusable());
    return sharedSessions.size();
  }

  /** A pooler or a firewall may have ended an idle session, and then the older ones too. */
  private @Nullable SqlSession pollIdleSession(int timeoutSeconds) throws SQLException {
    IdleSession idle;
    try {
      idle =
          timeoutSeconds == 0
              ? idleSessions.pollFirst()
              : idleSessions.pollFirst(timeoutSeconds, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a session", e);
    }
    if (idle == null) {
      return null;
    }
    if (idle.session().isReusable()
        && (System.nanoTime() - idle.releaseNanos() < MAX_UNCHECKED_IDLE_NANOS
            || idle.session().isAlive(WAIT_TIMEOUT_SECONDS))) {
      return idle.session();
    }
    idle.session().close();
    closeIdleSessions();
    return null;
  }
}
