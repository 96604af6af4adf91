package io.twofold.postgres;

import io.twofold.rowstore.external.ServerTimeline;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection. For one thread at a time. */
public final class SqlSession implements AutoCloseable {
  /**
   * Every statement of a shard is a loop of index lookups, so it is planned once, and as that even
   * if its table is still empty then. The idle timeout frees the locks of a paused node. The search
   * path hides the operators and functions of extensions.
   */
  private static final String SETTINGS =
      """
      SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
      SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off; SET jit = off;
      SET max_parallel_workers_per_gather = 0; SET plan_cache_mode = force_generic_plan;
      SET timezone = 'UTC'; SET extra_float_digits = 3; SET standard_conforming_strings = on;
      SET row_security = off; SET client_min_messages = warning; SET quote_all_identifiers = off;
      SET default_transaction_isolation = 'read committed';
      SET search_path = pg_catalog; SET idle_session_timeout = 0;
      SET statement_timeout = 0; SET lock_timeout = '2s';
      SET idle_in_transaction_session_timeout = '5s'; SET tcp_keepalives_idle = 30;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'
      """;

  private static final String BACKEND_IDS =
      "SELECT concat(pid, ' ', backend_start) FROM pg_stat_activity";

  private final PostgresUrl url;
  private final Connection connection;
  private String roleSearchPath = "";
  private volatile boolean hasTimeoutProbes;
  private volatile @Nullable ServerTimeline timeline;
  private InternalSchemaName internalSchema = InternalSchemaName.DEFAULT;
  private @Nullable String foundingId;

  /** Converts the current row of a result. */
  public interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  interface Task {
    void run() throws SQLException;
  }

  private SqlSession(PostgresUrl url, Connection connection) {
    this.url = url;
    this.connection = connection;
  }

  static SqlSession open(PostgresUrl url) throws SQLException {
    return url.openConnection(connection -> setUpSession(url, connection));
  }

  private static SqlSession setUpSession(PostgresUrl url, Connection connection)
      throws SQLException {
    SqlSession session = new SqlSession(url, connection);
    try {
      url.getPoolerCheck().requireOwnSession(url, connection);
      session.requireSetting("server_version_num", "::int >= 150000", "version 15 or later");
      session.requireSetting("server_encoding", " = 'UTF8'", "a database with the encoding UTF8");
      session.requireSetting("fsync", " = 'on'", "fsync = on");
      session.roleSearchPath = session.queryStrings("SHOW search_path").getFirst();
      session.execute(SETTINGS);
      InternalSchema.loadSystemIdentifier(session);
      session.timeline = url.getTimelines().checkSession(session);
      session.selectInternalSchema();
      return session;
    } catch (SQLException e) {
      session.close();
      throw e;
    }
  }

  static String quoteName(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  static String qualifyName(String schemaName, String name) {
    return quoteName(schemaName) + "." + quoteName(name);
  }

  static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /**
   * Looks up and returns the schema that {@code twofold_internal} stands for in later statements.
   */
  String selectInternalSchema() throws SQLException {
    internalSchema = InternalSchemaName.query(this, foundingId);
    return internalSchema.name();
  }

  /** Makes later statements use the internal schema that records cluster {@code foundingId}. */
  void selectCluster(String foundingId) throws SQLException {
    if (!foundingId.equals(this.foundingId)) {
      internalSchema = InternalSchemaName.query(this, foundingId);
      this.foundingId = foundingId;
    }
  }

  /** Returns the first existing schema of the role's search path, or of {@code currentSchema}. */
  String queryDefaultSchema() throws SQLException {
    queryStrings("SELECT set_config('search_path', ?, false)", roleSearchPath);
    List<String> names =
        queryStrings("SELECT * FROM pg_catalog.current_schema() name WHERE name NOTNULL");
    execute("SET search_path = pg_catalog");
    if (names.isEmpty()) {
      throw new SQLException(
          "no schema of the search path or of currentSchema exists for this role");
    }
    return names.getFirst();
  }

  /** Without these privileges, a paused node's locks last until its session's idle timeout. */
  boolean canTerminateSessions() throws SQLException {
    return hasResult(
        "SELECT WHERE has_function_privilege('pg_terminate_backend(int4, int8)', 'EXECUTE') AND has_table_privilege('pg_stat_activity', 'SELECT')");
  }

  /**
   * Returns whether the session is open, has its socket timeout and is not on a former primary.
   * Thread-safe.
   */
  boolean isReusable() {
    try {
      return !hasTimeoutProbes
          && !url.getTimelines().isOutdated(timeline)
          && !connection.isClosed();
    } catch (SQLException _) {
      return false;
    }
  }

  /** Returns whether the server answers on this session within {@code timeoutSeconds}. */
  boolean isAlive(int timeoutSeconds) throws SQLException {
    return connection.isValid(timeoutSeconds);
  }

  /** Runs statements that have no parameters and no result. */
  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(internalSchema.rewriteSql(sql));
    }
  }

  /** Returns the number of rows changed. The socket timeout also limits sending the parameters. */
  public int update(String sql, Object... parameters) throws SQLException {
    int timeoutMs = connection.getNetworkTimeout();
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    if (timeoutMs > 0) {
      var _ =
          completion
              .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
              .exceptionallyAsync(
                  _ -> {
                    abortConnection();
                    return false;
                  },
                  Thread::startVirtualThread);
    }
    try (PreparedStatement statement = prepareStatement(sql)) {
      return bindParameters(statement, parameters).executeUpdate();
    } finally {
      completion.complete(true);
    }
  }

  public <T> List<T> query(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql);
        ResultSet result = bindParameters(statement, parameters).executeQuery()) {
      List<T> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(mapper.map(result));
      }
      return rows;
    }
  }

  List<String> queryStrings(String sql, Object... parameters) throws SQLException {
    return query(sql, row -> row.getString(1), parameters);
  }

  public boolean hasResult(String sql, Object... parameters) throws SQLException {
    return !query(sql, _ -> true, parameters).isEmpty();
  }

  /** Returns a parameter that holds {@code elements}. */
  Object createArray(String elementType, @Nullable Object[] elements) throws SQLException {
    return connection.createArrayOf(elementType, elements);
  }

  void begin() throws SQLException {
    connection.setAutoCommit(false);
  }

  /** Commits, and fails if the server stopped waiting for its synchronous standbys. */
  void commit() throws SQLException {
    connection.clearWarnings();
    connection.commit();
    SQLWarning warning = connection.getWarnings();
    if (warning != null) {
      throw warning;
    }
    connection.setAutoCommit(true);
  }

  void rollBack() throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  /** Runs {@code task} within the open transaction, and undoes only it if it throws. */
  void runInSavepoint(Task task) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      task.run();
    } catch (SQLException | RuntimeException e) {
      connection.rollback(savepoint);
      throw e;
    }
    connection.releaseSavepoint(savepoint);
  }

  /** Runs {@code task} within the open transaction, and then frees the locks that it has taken. */
  void runAndReleaseLocks(Task task) throws SQLException {
    execute("SAVEPOINT unlocked");
    task.run();
    execute("ROLLBACK TO unlocked; RELEASE unlocked");
  }

  /**
   * Allows statements that read a whole table. In place of the socket timeout, the session is
   * aborted once a new connection does not find it.
   */
  void replaceTimeoutWithProbes() throws SQLException {
    String backendId = queryStrings(BACKEND_IDS + " WHERE pid = pg_backend_pid()").getFirst();
    int intervalMs = connection.getNetworkTimeout();
    if (intervalMs > 0) {
      hasTimeoutProbes = true;
      connection.setNetworkTimeout(Runnable::run, 0);
      scheduleProbe(backendId, intervalMs);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException _) {
      // The server ends the session when it finds the socket closed.
    }
  }

  private void scheduleProbe(String backendId, int intervalMs) {
    CompletableFuture.delayedExecutor(intervalMs, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              if (isBackendAlive(backendId)) {
                scheduleProbe(backendId, intervalMs);
              } else {
                abortConnection();
              }
            });
  }

  private boolean isBackendAlive(String backendId) {
    try (SqlSession probe = connection.isClosed() ? null : open(url)) {
      return probe != null && probe.queryStrings(BACKEND_IDS).contains(backendId);
    } catch (SQLException _) {
      return false;
    }
  }

  /** Fails the running statement. Thread-safe. */
  private void abortConnection() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot abort a PostgreSQL connection", e);
    }
  }

  private void requireSetting(String name, String condition, String requirement)
      throws SQLException {
    if (!query("SELECT current_setting(?)" + condition, row -> row.getBoolean(1), name)
        .getFirst()) {
      throw new SQLException("Twofold needs " + requirement);
    }
  }

  private PreparedStatement prepareStatement(String sql) throws SQLException {
    return connection.prepareStatement(internalSchema.rewriteSql(sql));
  }

  private static PreparedStatement bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
