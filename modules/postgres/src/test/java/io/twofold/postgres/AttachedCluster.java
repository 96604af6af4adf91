package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;

/** The base of tests that attach all tables of a new database, each with the key column id. */
abstract class AttachedCluster extends TestServer {
  String url = "";
  RowCluster cluster;

  @AfterEach
  void closeCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  void startCluster(String sql) {
    url = createDatabase();
    runSql(url, sql);
    cluster = RowCluster.createOnPostgres(1, url);
  }

  void attachTables(String sql) {
    startCluster(sql);
    attachAll();
  }

  void attachAll() {
    cluster.changeSchema(new SchemaChange.AlterAndAttachTables(List.of()));
  }

  void assertAttachmentRefused(String sql, String... messageParts) {
    startCluster(sql);
    assertThatThrownBy(this::attachAll).hasMessageContainingAll(messageParts);
  }

  void assertFails(Operation operation, ErrorCode code, String... messageParts) {
    Reply reply = cluster.execute(List.of(operation));
    assertThat(reply.error()).as("%s", reply).isNotNull();
    assertThat(reply.error().code()).as("%s", reply).isEqualTo(code);
    assertThat(reply.error().message()).contains(messageParts);
  }

  Map<String, Value> readRow(String table, int id) {
    return ((Result.Row) cluster.commit(createGet(table, id))).columns();
  }

  static void assumeServerVersion(int majorVersion) {
    assumeTrue(server != null, "PostgreSQL is not installed");
    assumeTrue(
        Integer.parseInt(runSql(server.getUrl(), "SHOW server_version_num").getFirst()) / 10_000
            >= majorVersion,
        "needs PostgreSQL " + majorVersion);
  }

  static Map<String, Value> createKey(int id) {
    return Map.of("id", Value.of(id));
  }

  static Operation createGet(String table, int id) {
    return new Operation.RowGet(table, createKey(id), false);
  }

  static Operation createPut(String table, int id) {
    return new Operation.RowPut(table, createKey(id), Map.of());
  }

  static Operation createPut(String table, int id, String column, String value) {
    return new Operation.RowPut(table, createKey(id), Map.of(column, Value.of(value)));
  }

  /** Returns text that does not compress. */
  static String createRandomText(int length) {
    return new Random(length)
        .ints(length, 'A', 'z')
        .mapToObj(Character::toString)
        .collect(joining());
  }
}
