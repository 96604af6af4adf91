package io.twofold.postgres;

import io.twofold.rowstore.external.ServerTimeline;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The highest timeline that a node knows of each PostgreSQL system. Thread-safe. */
final class KnownTimelines {
  /**
   * The expressions for the timeline, in the order in which they are tried. Until the first
   * checkpoint after a promotion, only the control file's recovery point has the new timeline. That
   * checkpoint clears it, so it is read first.
   */
  private static final List<String> TIMELINE_EXPRESSIONS =
      List.of(
          "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8",
          "greatest((pg_control_recovery()).min_recovery_end_timeline, (pg_control_checkpoint()).timeline_id)");

  private final Map<String, Long> numbersBySystemId = new ConcurrentHashMap<>();
  private volatile @Nullable String latestSystemId;

  /**
   * Returns the timeline of a new session, or null if it is unreadable. Throws for a former
   * primary.
   */
  @Nullable ServerTimeline checkSession(SqlSession session) throws SQLException {
    ServerTimeline timeline = queryTimeline(session);
    if (timeline == null) {
      return null;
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

  private static @Nullable ServerTimeline queryTimeline(SqlSession session) throws SQLException {
    for (String expression : TIMELINE_EXPRESSIONS) {
      try {
        return session
            .query(
                """
                SELECT concat(current_setting('twofold.system_identifier', true), '/', oid), %s
                FROM pg_database WHERE datname = current_database()
                """
                    .formatted(expression),
                row -> new ServerTimeline(row.getString(1), row.getLong(2)))
            .getFirst();
      } catch (SQLException e) {
        if (!SqlFailures.isUnavailableFunction(e)) {
          throw e;
        }
      }
    }
    return null;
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
