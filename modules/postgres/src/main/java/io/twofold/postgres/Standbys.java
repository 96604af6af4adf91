package io.twofold.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The physical standbys that stream from a server, directly or through another standby. */
record Standbys(SqlSession session) {
  private static final int MAX_POLL_COUNT = 100;
  private static final double POLL_INTERVAL_SECONDS = 0.03;
  private static final int HOST_TIMEOUT_SECONDS = 1;

  /** A receiver that only archives reports no replay. A promotion replays all that was written. */
  private static final String LAGGING_NAMES =
      """
      SELECT concat_ws(' at ', application_name, client_addr) FROM pg_stat_replication
      WHERE state IN ('catchup', 'streaming') AND replay_lsn NOTNULL AND write_lsn < ?::text::pg_lsn
        AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
      """;

  /** Runs on a standby, and has a result if that streams and lags. Needs no privilege. */
  private static final String IS_LAGGING =
      "SELECT FROM pg_catalog.pg_stat_wal_receiver WHERE pg_catalog.pg_last_wal_receive_lsn() < ?::text::pg_lsn";

  private static final String LAST_POSITION = "FFFFFFFF/FFFFFFFF";

  private interface LagCheck {
    /** Returns the name of a standby that has not reached {@code position}, or null. */
    @Nullable String findLaggingName(String position) throws SQLException;
  }

  /**
   * Returns once each direct standby has all earlier commits, or throws after a few seconds. Only
   * {@code pg_read_all_stats} shows them.
   */
  void waitForCommits() throws SQLException {
    waitUntilCurrent(
        position ->
            session.queryStrings(LAGGING_NAMES, position).stream().findFirst().orElse(null));
  }

  /** Is {@link #waitForCommits} for each other host of {@code url} that answers as a standby. */
  void waitForListedHosts(PostgresUrl url) throws SQLException {
    for (String host : url.listOtherHosts()) {
      try (Connection connection = tryConnect(url, host)) {
        if (connection != null) {
          waitUntilCurrent(position -> isLagging(connection, position) ? host : null);
        }
      } catch (SQLException e) {
        if (!SqlFailures.isUnavailableFunction(e)) {
          throw e;
        }
      }
    }
  }

  private void waitUntilCurrent(LagCheck check) throws SQLException {
    // A managed service without such standbys may lack the function.
    if (check.findLaggingName(LAST_POSITION) == null) {
      return;
    }
    String position = session.queryStrings("SELECT pg_current_wal_flush_lsn()::text").getFirst();
    for (int pollCount = 0; ; pollCount++) {
      String name = check.findLaggingName(position);
      if (name == null) {
        return;
      }
      if (pollCount == MAX_POLL_COUNT) {
        throw new SQLException(
            "its standby %s lags, and could not be promoted after this change; let it catch up, or stop it"
                .formatted(name));
      }
      session.queryStrings("SELECT pg_sleep(?)", POLL_INTERVAL_SECONDS);
    }
  }

  private static @Nullable Connection tryConnect(PostgresUrl url, String host) {
    try {
      return url.openStandbyConnection(host, HOST_TIMEOUT_SECONDS);
    } catch (SQLException _) {
      // Like a disconnected standby, it cannot be awaited.
      return null;
    }
  }

  private static boolean isLagging(Connection standby, String position) throws SQLException {
    try (PreparedStatement statement = standby.prepareStatement(IS_LAGGING)) {
      statement.setString(1, position);
      try (ResultSet result = statement.executeQuery()) {
        return result.next();
      }
    }
  }
}
