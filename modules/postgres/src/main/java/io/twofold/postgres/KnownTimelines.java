package io.twofold.postgres;

import io.twofold.rowstore.external.ServerTimeline;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The highest timeline that a node knows of each PostgreSQL system. Thread-safe. */
final class KnownTimelines {
  /** Some managed services have no WAL functions, and some roles no privilege for them. */
  private static final Set<String> UNSUPPORTED_STATES = Set.of("0A000", "42501", "42883", "55000");

  private static final String QUERY =
      """
      SELECT concat(current_setting('twofold.system_identifier', true), '/', oid), left(pg_walfile_name(pg_current_wal_lsn()), 8)
      FROM pg_database WHERE datname = current_database()
      """;

  private final Map<String, Long> numbersBySystemId = new ConcurrentHashMap<>();
  private volatile @Nullable String latestSystemId;

  /**
   * Returns the timeline of a new session, or null if it is unreadable. Throws for a former
   * primary.
   */
  @Nullable ServerTimeline checkSession(SqlSession session) throws SQLException {
    ServerTimeline timeline;
    try {
      timeline =
          session
              .query(
                  QUERY,
                  row -> new ServerTimeline(row.getString(1), Long.parseLong(row.getString(2), 16)))
              .getFirst();
    } catch (SQLException e) {
      if (UNSUPPORTED_STATES.contains(String.valueOf(e.getSQLState()))) {
        return null;
      }
      throw e;
    }
    raiseMinimum(timeline);
    if (isOutdated(timeline)) {
      throw new SQLException(
          "a former primary answers on timeline %d, but a standby was promoted to timeline %d; start that server or, if it is lost, promote this one"
              .formatted(timeline.number(), numbersBySystemId.get(timeline.systemId())));
    }
    latestSystemId = timeline.systemId();
    return timeline;
  }

  void raiseMinimum(ServerTimeline timeline) {
    numbersBySystemId.merge(timeline.systemId(), timeline.number(), Math::max);
  }

  boolean isOutdated(@Nullable ServerTimeline timeline) {
    return timeline != null
        && timeline.number() < numbersBySystemId.getOrDefault(timeline.systemId(), 0L);
  }

  @Nullable ServerTimeline findLatest() {
    String systemId = latestSystemId;
    return systemId == null
        ? null
        : new ServerTimeline(systemId, numbersBySystemId.getOrDefault(systemId, 0L));
  }
}
