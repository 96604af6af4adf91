package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R140, against PgBouncer in transaction mode. */
class PoolerTest extends TestServer {
  private static final int ROUND_COUNT = 20;

  private String directUrl;
  private TransactionPooler pooler;
  private SqlSession first;
  private SqlSession second;

  @BeforeEach
  void startPooler(@TempDir Path directory) throws IOException, SQLException {
    directUrl = createDatabase();
    pooler = TransactionPooler.start(directory, directUrl);
    first = SqlSession.open(new PostgresUrl(pooler.url()));
    second = SqlSession.open(new PostgresUrl(pooler.url()));
    // Two open transactions make the pooler open two server sessions.
    first.begin();
    second.begin();
    first.rollBack();
    second.rollBack();
  }

  @AfterEach
  void stopPooler() {
    if (pooler != null) {
      first.close();
      second.close();
      pooler.close();
    }
  }

  @Test
  void sessionsRunOnlyTheirOwnStatements() throws SQLException {
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(first.queryStrings("SELECT 'first'")).containsExactly("first");
      assertThat(second.queryStrings("SELECT 'second'")).containsExactly("second");
      assertThat(runSql(pooler.url(), "SELECT name FROM pg_prepared_statements")).isEmpty();
    }
  }

  @Test
  void settingsNeitherLeakNorComeFromAnotherClient() throws SQLException {
    assertThat(first.queryDefaultSchema()).isEqualTo("public");
    for (int round = 0; round < ROUND_COUNT; round++) {
      assertThat(runSql(pooler.url(), "SHOW search_path")).containsExactly("\"$user\", public");
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      runSql(
          pooler.url(),
          "SET search_path = other; SET default_transaction_isolation = serializable");
    }
    assertThat(first.queryStrings("SHOW search_path")).containsExactly("pg_catalog");
    assertThat(first.queryStrings("SHOW transaction_isolation")).containsExactly("read committed");
  }

  @Test
  void dryRunLeavesNoCopyInTheServerSession() {
    runSql(directUrl, "CREATE TABLE t (id int PRIMARY KEY, data jsonb)");
    try (RowCluster cluster = RowCluster.createOnPostgres(1, pooler.url())) {
      cluster.changeSchema(new SchemaChange.AttachTable("t"));
      for (String json : List.of("{", "{}")) {
        Operation put =
            new Operation.RowPut("t", Map.of("id", Value.of(1)), Map.of("data", Value.of(json)));
        assertThat(cluster.execute(List.of(put)).status())
            .isEqualTo(json.equals("{}") ? Status.COMMITTED : Status.ABORTED);
        assertThat(runSql(directUrl, "SELECT relname FROM pg_class WHERE relpersistence = 't'"))
            .isEmpty();
      }
    }
  }

  @Test
  void locksExcludeEveryOtherSessionAndEndWithTheirTransaction() throws SQLException {
    try (PostgresLease lease = new PostgresLease(pooler.url(), "trial");
        SqlSession barrierSession = SqlSession.open(new PostgresUrl(pooler.url()))) {
      assertThat(lease.tryRenew()).isTrue();
      SqlFlushBarrier.open(barrierSession, "founding");
      ViewExclusion.dryRunChange(
          first,
          "founding",
          () -> {
            first.begin();
            return true;
          });
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(PostgresLease.isHeld(second, "trial")).isTrue();
        assertThat(SqlFlushBarrier.isAnyOpen(second, "founding")).isTrue();
        assertThat(ViewExclusion.tryRegisterView(second, "founding")).isFalse();
      }
      first.rollBack();
      barrierSession.rollBack();
    }
    assertThat(runSql(directUrl, "SELECT pid FROM pg_locks WHERE locktype = 'advisory'")).isEmpty();
  }

  @Test
  void sessionEndsOnceThePoolerReachesAnotherServerProcess() {
    server.stop();
    server.start();
    runSql(pooler.url(), "SELECT 1");

    assertThatThrownBy(() -> first.hasResult("SELECT")).hasMessageContaining("another server");
    assertThat(first.isReusable()).isFalse();
  }

  @Test
  void directSessionsNameTheirStatementsDifferently() throws SQLException {
    assertThat(listNamesOfNewSession())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(listNamesOfNewSession());
  }

  private List<String> listNamesOfNewSession() throws SQLException {
    try (SqlSession session = SqlSession.open(new PostgresUrl(directUrl))) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        session.hasResult("SELECT");
      }
      return session.queryStrings("SELECT name FROM pg_prepared_statements");
    }
  }
}
