package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.rowstore.external.RowDatabase;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Sessions in which one side neither sends nor closes the connection. */
class StalledSessionTest extends TestServer {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void updateThatFillsTheSendBufferFails() throws Exception {
    try (SqlSession session =
        SqlSession.open(new PostgresUrl(createDatabase() + "?socketTimeout=3"))) {
      assertFailsWhileStopped(
          queryBackendPid(session),
          () -> session.update("SELECT WHERE ? = ''", "x".repeat(24 << 20)));
    }
  }

  @Test
  void statementWithoutTimeoutFailsOnceItsServerAcceptsNoConnection() throws Exception {
    String url = createDatabase();
    PostgresUrl parsedUrl = new PostgresUrl(url + "?socketTimeout=3");
    try (SqlSession session = SqlSession.open(parsedUrl)) {
      String backendPid = queryBackendPid(session);
      session.replaceTimeoutWithProbes();
      assertThat(session.hasResult("SELECT pg_sleep(4)")).isTrue();

      runSql(
          server.getUrl(), "ALTER DATABASE " + getDatabaseName(url) + " ALLOW_CONNECTIONS false");
      assertFailsWhileStopped(backendPid, () -> session.hasResult("SELECT"));
    }
  }

  @Test
  void loginSkipsAHostThatDoesNotAnswer() throws Exception {
    String url = createDatabase() + "?sslmode=disable&socketTimeout=600&connectTimeout=3";
    try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
      String bothHostsUrl = url.replace("@", "@127.0.0.1:" + silent.getLocalPort() + ",");
      assertThat(startCall(() -> runSql(bothHostsUrl, "SELECT 1"))).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void viewOutlastsItsIdleTimeoutOnlyWhileItsNodeRuns() throws Exception {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY)");
    try (PostgresDatabase database = new PostgresDatabase(url, "test", 3_000)) {
      Catalog catalog =
          Catalog.EMPTY.apply(
              new SchemaChange.CreateTable(
                  database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION)));
      applyCatalog(database, "founding", catalog);
      Catalog next = catalog.apply(new SchemaChange.DropTable("t"));
      RowDatabase.Caller caller = new RowDatabase.Caller("founding", 0, catalog);

      try (RowDatabase.Snapshot view = database.openView(caller, List.of(catalog.getTable("t")))) {
        runSql(url, "SELECT pg_sleep(3)");
        assertThatThrownBy(() -> database.checkCatalog("founding", catalog, next))
            .hasMessageContaining("a snapshot or backup is open");

        // The view's monitor stops its keepalives, as a pause of the process does.
        synchronized (view) {
          runSql(url, "SET lock_timeout = '20s'; DO $$ BEGIN LOCK t; END $$");
          database.checkCatalog("founding", catalog, next).run();
        }
      }
    }
  }

  private static void assertFailsWhileStopped(String backendPid, Callable<?> call)
      throws Exception {
    sendSignal("STOP", backendPid);
    try {
      assertThat(startCall(call))
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(SQLException.class);
    } finally {
      sendSignal("CONT", backendPid);
    }
  }

  private static String queryBackendPid(SqlSession session) throws SQLException {
    return session.queryStrings("SELECT pg_backend_pid()").getFirst();
  }

  private static Future<?> startCall(Callable<?> call) {
    FutureTask<?> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static void sendSignal(String signal, String pid) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -s $0 $1", signal, pid).start().waitFor();
  }
}
