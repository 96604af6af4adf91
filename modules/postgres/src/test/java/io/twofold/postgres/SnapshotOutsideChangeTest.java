package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot keeps its rows or is lost, whatever DDL another program runs. */
class SnapshotOutsideChangeTest extends AttachedCluster {
  /** With these a snapshot holds no table locks. */
  private static final String MANY_TABLES =
      IntStream.range(0, 16)
          .mapToObj("CREATE TABLE other_%d (id int PRIMARY KEY);"::formatted)
          .collect(joining());

  private static final String PARTITIONED_TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF t DEFAULT;
      CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1);
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE old",
        "ALTER TABLE t DETACH PARTITION old",
        "DROP TRIGGER twofold_guard ON old; TRUNCATE old",
        "CREATE TABLE new PARTITION OF t FOR VALUES FROM (10) TO (20)"
      })
  void changeOfAPartitionEndsTheSnapshot(String change) {
    assertSnapshotLost(MANY_TABLES + PARTITIONED_TABLE, change);
  }

  @ParameterizedTest
  @ValueSource(strings = {"state DEFAULT 'open'", "state[] DEFAULT '{open}'"})
  void renamedLabelEndsTheSnapshot(String column) {
    assertSnapshotLost(
        "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, state %s); INSERT INTO t VALUES (1)"
            .formatted(column),
        "ALTER TYPE state RENAME VALUE 'open' TO 'void'; ALTER TYPE state ADD VALUE 'open' BEFORE 'void'");
  }

  @Test
  void snapshotOpensWhileAnotherTableIsLocked() throws SQLException {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE locked (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    try (SqlSession blocker = SqlSession.open(new PostgresUrl(url))) {
      blocker.begin();
      blocker.execute("SET LOCAL idle_in_transaction_session_timeout = 0; LOCK public.locked");
      String snapshot = cluster.submit(new Request.OpenSnapshot(0)).handle();

      Reply reply =
          cluster.submit(new Request.ReadSnapshot(snapshot, List.of(createGet("t", 1)), 0));
      assertThat(reply.results()).as("%s", reply).singleElement().isInstanceOf(Result.Row.class);
    }
  }

  private void assertSnapshotLost(String schema, String change) {
    attachTables(schema);
    Request read =
        new Request.ReadSnapshot(
            cluster.submit(new Request.OpenSnapshot(0)).handle(), List.of(createGet("t", 1)), 0);
    assertThat(cluster.submit(read).results().getFirst()).isInstanceOf(Result.Row.class);
    runSql(url, change);

    Reply reply = cluster.submit(read);
    assertThat(reply.error()).as("%s", reply).isNotNull();
    assertThat(reply.error().code()).isEqualTo(ErrorCode.SNAPSHOT_LOST);
  }
}
