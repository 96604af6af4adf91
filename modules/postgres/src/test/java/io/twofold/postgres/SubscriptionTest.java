package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.rowstore.external.DatabaseException;
import io.twofold.runtime.process.Waiting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logical replication from another database of the same server into a managed table. */
class SubscriptionTest extends TestServer {
  @BeforeAll
  static void enableLogicalDecoding() {
    runSql(createDatabase(), "ALTER SYSTEM SET wal_level = logical");
    server.stop();
    server.start();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (2, 20)",
        "UPDATE t SET a = 20",
        "DELETE FROM t",
        "TRUNCATE t"
      })
  void guardRejectsTheWriteOfASubscription(String write) throws DatabaseException {
    String url = createDatabase();
    runSql(url, "CREATE TABLE t (id int8 PRIMARY KEY, a int8); INSERT INTO t VALUES (1, 10)");
    String publisherUrl = copyDatabase(url);
    String name = getDatabaseName(url);
    try (PostgresDatabase database = new PostgresDatabase(url, "test")) {
      database.attachTable("founding", "t", Map.of(), CLUSTER_VERSION);
    }
    runSql(publisherUrl, "CREATE PUBLICATION p FOR TABLE t");
    runSql(
        publisherUrl,
        "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(name));
    runSql(
        url,
        "CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION p WITH (create_slot = false, copy_data = false, disable_on_error)"
            .formatted(name, publisherUrl));

    runSql(publisherUrl, write);
    String rowQuery = "SELECT a FROM t";
    BooleanSupplier hasFailed =
        () ->
            runSql(url, "SELECT subname FROM pg_subscription WHERE NOT subenabled").contains(name);
    Waiting.waitUntil(
        Duration.ofMinutes(1),
        () -> hasFailed.getAsBoolean() || !runSql(url, rowQuery).equals(List.of("10")));

    assertThat(runSql(url, rowQuery)).containsExactly("10");
    assertThat(hasFailed.getAsBoolean()).isTrue();
  }
}
