package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Mutual exclusion between a cluster's views and the changes of its existing tables, whose DDL
 * would otherwise queue behind a view and block the table. Thread-safe.
 *
 * <p>A view holds the advisory view lock in shared mode, and opens only if nobody holds the change
 * lock. A dry run holds the view lock exclusively while it takes the shared change lock, which
 * lasts until the change ends. Neither side queues for a lock. The change lock also delays the scan
 * of an attachment, so a creation takes it too, without the view lock.
 */
final class ViewExclusion {
  private static final int MAX_POLL_COUNT = 30;
  private static final double POLL_INTERVAL_SECONDS = 0.05;

  /** Is held with the change lock of any cluster, since they share the lock of their DDL. */
  private static final String ANY_CHANGE_KEY = formatKey("twofold change");

  /** Holds the change lock for all running changes of this node. */
  private @Nullable SqlSession lockSession;

  private int changeCount;

  /** Another session holds the advisory lock {@code key} in shared mode. */
  private static final class HeldLockException extends SQLException {
    final String key;

    HeldLockException(String key, String message) {
      super(message);
      this.key = key;
    }
  }

  /** Marks the open transaction as a view. Returns false if a change excludes views. */
  static boolean tryRegisterView(SqlSession session, String foundingId) throws SQLException {
    return session.hasResult(
            "SELECT WHERE pg_try_advisory_xact_lock_shared(%s)"
                .formatted(formatViewKey(foundingId)))
        && !session.hasResult(formatHolderQuery(formatChangeKey(foundingId)));
  }

  /** Excludes views until the open transaction ends, or throws if one is open. */
  static void requireNoViews(SqlSession session, String foundingId) throws SQLException {
    if (!session.hasResult(
        "SELECT WHERE pg_try_advisory_xact_lock(%s)".formatted(formatViewKey(foundingId)))) {
      throw new HeldLockException(
          formatViewKey(foundingId),
          "lock timeout: a table cannot be altered or dropped while a snapshot or backup is open");
    }
  }

  /**
   * Throws if a rehearsed change has not ended. Its DDL needs the lock of {@link
   * InternalSchema#beginTransaction}, which the caller holds, so no other change can begin.
   */
  static void requireNoChange(SqlSession session, String foundingId) throws SQLException {
    // A node of release 0.6.0 takes only the lock of its own cluster.
    for (String key : List.of(ANY_CHANGE_KEY, formatChangeKey(foundingId))) {
      if (session.hasResult(formatHolderQuery(key))) {
        throw new HeldLockException(key, "another schema change is in progress");
      }
    }
  }

  /** Terminates the views that lock table {@code tableId}, whose change lost its lock. */
  static void terminateViews(SqlSession session, String foundingId, int tableId)
      throws SQLException {
    if (!session.canTerminateSessions()) {
      return;
    }
    for (int pid :
        session.query(
            """
            SELECT pid FROM pg_locks l JOIN twofold_internal.tables t ON t.relation = l.relation
            WHERE founding_id = ? AND table_id = ? AND pid IN (%s)
            """
                .formatted(formatHolderQuery(formatViewKey(foundingId))),
            row -> row.getInt(1),
            foundingId,
            tableId)) {
      session.queryStrings("SELECT pg_terminate_backend(?)", pid);
    }
  }

  /** Begins a transaction. */
  interface Attempt<T> {
    T run() throws SQLException;
  }

  /**
   * Runs {@code dry run}, which returns whether the change has DDL, and rolls it back. Returns
   * whether {@code session} now holds the change lock.
   */
  static boolean dryRunChange(SqlSession session, String foundingId, Attempt<Boolean> dryRun)
      throws SQLException {
    boolean hasDdl = retryWhileLockIsHeld(session, dryRun);
    if (hasDdl) {
      // The transaction's idle timeout frees the change lock of a paused node.
      session.rollBackAndHoldLocks(List.of(formatChangeKey(foundingId), ANY_CHANGE_KEY));
    } else {
      session.rollBack();
    }
    return hasDdl;
  }

  /**
   * Runs {@code attempt}. If {@link #requireNoViews} or {@link #requireNoChange} throws, waits
   * briefly for that lock's release, outside any transaction, and runs it again.
   */
  static <T> T retryWhileLockIsHeld(SqlSession session, Attempt<T> attempt) throws SQLException {
    int pollCount = 0;
    while (true) {
      try {
        return attempt.run();
      } catch (HeldLockException e) {
        session.rollBack();
        do {
          if (++pollCount > MAX_POLL_COUNT) {
            throw e;
          }
          session.queryStrings("SELECT pg_sleep(?)", POLL_INTERVAL_SECONDS);
        } while (session.hasResult(formatHolderQuery(e.key)));
      }
    }
  }

  /** Takes ownership of {@code session}, which holds the change lock, until {@link #endChange}. */
  synchronized void beginChange(SqlSession session) {
    closeSession();
    lockSession = session;
    changeCount++;
  }

  synchronized void endChange() {
    if (--changeCount == 0) {
      closeSession();
    }
  }

  synchronized void closeSession() {
    if (lockSession != null) {
      lockSession.close();
      lockSession = null;
    }
  }

  private static String formatHolderQuery(String key) {
    return """
        SELECT pid FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND locktype = 'advisory' AND mode = 'ShareLock'
          AND objsubid = 1 AND ((classid::int8 << 32) | objid::int8) = %s
        """
        .formatted(key);
  }

  private static String formatViewKey(String foundingId) {
    return formatKey("twofold snapshot " + foundingId);
  }

  private static String formatChangeKey(String foundingId) {
    return formatKey("twofold change " + foundingId);
  }

  private static String formatKey(String name) {
    return "hashtextextended(%s, 0)".formatted(SqlSession.quoteText(name));
  }
}
