package io.twofold.postgres;

import io.twofold.rowstore.external.ServerTimeline;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One connection. For one thread at a time. */
public final class SqlSession implements AutoCloseable {
  private static final String BACKEND_IDS =
      "SELECT concat(pid, ' ', backend_start) FROM pg_stat_activity";

  private final PostgresUrl url;
  private final Connection connection;
  private final SessionSettings settings;
  private String roleSearchPath = "";
  private volatile boolean isReusePrevented;
  private volatile @Nullable ServerTimeline timeline;
  private InternalSchemaName internalSchema = InternalSchemaName.DEFAULT;
  private @Nullable String foundingId;
  private boolean hasExtendedSearchPath;

  /** Converts the current row of a result. */
  public interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  interface Task {
    void run() throws SQLException;
  }

  private interface Call<T> {
    T run() throws SQLException;
  }

  private SqlSession(PostgresUrl url, Connection connection) throws SQLException {
    this.url = url;
    this.connection = connection;
    this.settings = new SessionSettings(connection);
  }

  static SqlSession open(PostgresUrl url) throws SQLException {
    return url.openConnection(connection -> setUpSession(url, connection));
  }

  private static SqlSession setUpSession(PostgresUrl url, Connection connection)
      throws SQLException {
    try {
      SqlSession session = new SqlSession(url, connection);
      session.requireSetting("server_version_num", "::int >= 150000", "version 15 or later");
      session.requireSetting("server_encoding", " = 'UTF8'", "a database with the encoding UTF8");
      session.requireSetting("fsync", " = 'on'", "fsync = on");
      session.roleSearchPath = session.queryStrings("SHOW search_path").getFirst();
      session.settings.applyDefaults();
      InternalSchema.loadSystemIdentifier(session);
      session.timeline = url.getTimelines().checkSession(session);
      session.selectInternalSchema();
      return session;
    } catch (SQLException e) {
      connection.close();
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

  /** Returns the existing schemas of {@code searchPath}. */
  private List<String> querySchemas(String searchPath) throws SQLException {
    return callInTransaction(
        () -> {
          queryStrings("SELECT set_config('search_path', ?, true)", searchPath);
          List<String> found =
              queryStrings("SELECT pg_catalog.unnest(pg_catalog.current_schemas(false))");
          execute("SET LOCAL search_path = pg_catalog");
          return found;
        });
  }

  /**
   * Returns the first existing schema of {@code currentSchema}, or else of the role's search path.
   */
  String queryDefaultSchema() throws SQLException {
    List<String> names = querySchemas(getConfiguredSearchPath());
    if (names.isEmpty()) {
      throw new SQLException(
          "no schema of the search path or of currentSchema exists for this role");
    }
    return names.getFirst();
  }

  private String getConfiguredSearchPath() {
    return Objects.requireNonNullElse(url.getCurrentSchema(), roleSearchPath);
  }

  /** Without these privileges, a paused node's locks last until its session's idle timeout. */
  boolean canTerminateSessions() throws SQLException {
    return hasResult(
        "SELECT WHERE has_function_privilege('pg_terminate_backend(int4, int8)', 'EXECUTE') AND has_table_privilege('pg_stat_activity', 'SELECT')");
  }

  /**
   * Returns whether the session is open, may be pooled and is not on a former primary. Thread-safe.
   */
  boolean isReusable() {
    return !isReusePrevented && !url.getTimelines().isOutdated(timeline) && !isClosed();
  }

  /** Makes the pool close this session at its release. Thread-safe. */
  void preventReuse() {
    isReusePrevented = true;
  }

  /** Thread-safe. */
  boolean isClosed() {
    try {
      return connection.isClosed();
    } catch (SQLException _) {
      return true;
    }
  }

  boolean isInTransaction() throws SQLException {
    return !connection.getAutoCommit();
  }

  boolean isPooled() {
    return settings.isPooled();
  }

  /** Returns whether the server answers on this session within {@code timeoutSeconds}. */
  boolean isAlive(int timeoutSeconds) throws SQLException {
    return connection.isValid(timeoutSeconds);
  }

  /** Runs statements that have no parameters and no result. */
  public void execute(String sql) throws SQLException {
    callWithSettings(
        () -> {
          try (Statement statement = connection.createStatement()) {
            return statement.execute(internalSchema.rewriteSql(sql));
          }
        });
  }

  /** Sets the run-time parameter {@code name} for all later transactions. */
  void applySetting(String name, String value) throws SQLException {
    settings.apply(List.of(name + " = " + quoteText(value)));
  }

  /**
   * Lets all later transactions find the objects of {@code schemaName} and of the role's search
   * path, after those of {@code pg_catalog}, which is implicit, and before temporary ones. A change
   * in each transaction would make the driver prepare every statement again.
   */
  void extendSearchPath(String schemaName) throws SQLException {
    if (!hasExtendedSearchPath) {
      List<String> schemas = new ArrayList<>(querySchemas(getConfiguredSearchPath()));
      if (url.getCurrentSchema() != null) {
        schemas.addAll(querySchemas(roleSearchPath));
      }
      String names =
          Stream.concat(
                  Stream.of(schemaName), schemas.stream().filter(name -> !name.startsWith("pg_")))
              .distinct()
              .map(SqlSession::quoteName)
              .collect(Collectors.joining(", "));
      settings.apply(List.of("search_path = %s, pg_temp".formatted(names)));
      hasExtendedSearchPath = true;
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
    try {
      return callWithSettings(
          () -> {
            try (PreparedStatement statement = prepareStatement(sql)) {
              return bindParameters(statement, parameters).executeUpdate();
            }
          });
    } finally {
      completion.complete(true);
    }
  }

  public <T> List<T> query(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return callWithSettings(
        () -> {
          try (PreparedStatement statement = prepareStatement(sql);
              ResultSet result = bindParameters(statement, parameters).executeQuery()) {
            List<T> rows = new ArrayList<>();
            while (result.next()) {
              rows.add(mapper.map(result));
            }
            return rows;
          }
        });
  }

  List<String> queryStrings(String sql, Object... parameters) throws SQLException {
    return query(sql, row -> row.getString(1), parameters);
  }

  public boolean hasResult(String sql, Object... parameters) throws SQLException {
    return !query(sql, _ -> true, parameters).isEmpty();
  }

  /** Runs a {@code COPY ... TO STDOUT} within the open transaction, and returns its output. */
  String copyOut(String sql) throws SQLException {
    StringWriter output = new StringWriter();
    try {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
    } catch (IOException e) {
      throw new SQLException("cannot read the output of COPY", "08006", e);
    }
    return output.toString();
  }

  /** Returns a parameter that holds {@code elements}. */
  Object createArray(String elementType, @Nullable Object[] elements) throws SQLException {
    return connection.createArrayOf(elementType, elements);
  }

  /** Begins a transaction, unless one is open. */
  void begin() throws SQLException {
    if (connection.getAutoCommit()) {
      connection.setAutoCommit(false);
      settings.restoreInTransaction();
    }
  }

  /**
   * Rolls back the open transaction, and begins one that holds the advisory locks {@code keys} in
   * shared mode. They are taken before the earlier transaction's locks are freed.
   */
  void rollBackAndHoldLocks(List<String> keys) throws SQLException {
    String source = "FROM unnest(ARRAY[%s]) key".formatted(String.join(", ", keys));
    execute("SELECT pg_advisory_lock_shared(key) %s; ROLLBACK AND CHAIN".formatted(source));
    settings.restoreInTransaction();
    execute("SELECT pg_advisory_xact_lock_shared(key), pg_advisory_unlock_shared(key) " + source);
  }

  /** Commits, and begins a transaction in the same server session, even behind a pooler. */
  void commitAndChain() throws SQLException {
    execute("COMMIT AND CHAIN");
    settings.restoreInTransaction();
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
      preventReuse();
      connection.setNetworkTimeout(Runnable::run, 0);
      scheduleProbe(backendId, intervalMs);
    }
  }

  /** Like {@link #close}, and ends the server's session too, which a pooler could reuse. */
  void terminate() {
    if (isPooled()) {
      // The chained transaction keeps the pooler on this session, also after an error.
      try (Statement statement = connection.createStatement()) {
        statement.execute("ROLLBACK AND CHAIN; SELECT pg_terminate_backend(pg_backend_pid())");
      } catch (SQLException _) {
        // The server reports the termination as an error.
      }
    }
    close();
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException _) {
      // The server ends the session when it finds the socket closed.
    }
  }

  private <T> T callWithSettings(Call<T> call) throws SQLException {
    return settings.isPooled() ? callInTransaction(call) : call.run();
  }

  /** Runs {@code call} in the open transaction, or else in one of its own. */
  private <T> T callInTransaction(Call<T> call) throws SQLException {
    if (!connection.getAutoCommit()) {
      return call.run();
    }
    try {
      begin();
      T result = call.run();
      commit();
      return result;
    } finally {
      if (!connection.isClosed()) {
        rollBack();
      }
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
