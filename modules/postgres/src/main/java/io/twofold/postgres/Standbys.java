package io.twofold.postgres;

import java.sql.SQLException;
import java.util.List;

/** The physical standbys that stream from a server. Only {@code pg_read_all_stats} shows them. */
record Standbys(SqlSession session) {
  private static final int MAX_POLL_COUNT = 100;
  private static final double POLL_INTERVAL_SECONDS = 0.03;

  /** A receiver that only archives reports no replay. A promotion replays all that was written. */
  private static final String LAGGING_NAMES =
      """
      SELECT concat_ws(' at ', application_name, client_addr) FROM pg_stat_replication
      WHERE state IN ('catchup', 'streaming') AND replay_lsn NOTNULL AND write_lsn < ?::text::pg_lsn
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
      """;

  private static final String LAST_POSITION = "FFFFFFFF/FFFFFFFF";

  /** Returns once each has all earlier commits, or throws after a few seconds. */
  void waitForCommits() throws SQLException {
    // A managed service without such standbys may lack the function.
    if (session.queryStrings(LAGGING_NAMES, LAST_POSITION).isEmpty()) {
      return;
    }
    String position = session.queryStrings("SELECT pg_current_wal_flush_lsn()::text").getFirst();
    for (int pollCount = 0; ; pollCount++) {
      List<String> names = session.queryStrings(LAGGING_NAMES, position);
      if (names.isEmpty()) {
        return;
      }
      if (pollCount == MAX_POLL_COUNT) {
        throw new SQLException(
            "its standby %s lags, and could not be promoted after this change; let it catch up, or stop it"
                .formatted(names.getFirst()));
      }
      session.queryStrings("SELECT pg_sleep(?)", POLL_INTERVAL_SECONDS);
    }
  }
}
