package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.databases.PostgresServer;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Expiry through the commands and HTTP, on RocksDB and on real databases. */
@Timeout(120)
class ExpiryCommandsTest {
  private static final TableSchema SHIFTS =
      new TableSchema(
          "shifts",
          List.of("day"),
          List.of(),
          List.of(
              Column.of("day", ColumnType.DATE),
              Column.of("ended_at", ColumnType.TIMESTAMP).withNullable()));

  @TempDir Path directory;

  @Test
  void expiresRecordsOfTheBuiltInStores() throws IOException {
    checkExpiryAndCopies(new DatabaseUrls(List.of(), List.of()));
  }

  @Test
  @EnabledIf("areDatabasesInstalled")
  void expiresRecordsOfPostgresAndMongo(
      @TempDir Path postgresDirectory, @TempDir Path mongoDirectory) throws Exception {
    try (PostgresServer postgres = PostgresServer.start(postgresDirectory);
        MongoReplicaSet mongo = MongoReplicaSet.start(mongoDirectory, 1)) {
      checkExpiryAndCopies(
          new DatabaseUrls(List.of(postgres.getUrl()), List.of(mongo.getUrl("fleet"))));
    }
  }

  @Test
  void refusesInvalidPoliciesAndFollowsSchemaChanges() throws Exception {
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      cluster.client.createTable(SHIFTS);
      for (String body :
          List.of(
              "{}",
              "{'after':'soon'}",
              "{'after':'0s'}",
              "{'after':'99999d'}",
              "{'after':'1d','column':'a'}")) {
        assertThat(postChange(cluster, "/v1/collections/trips/expiry", body).statusCode())
            .as(body)
            .isEqualTo(400);
      }
      assertThat(postChange(cluster, "/v1/tables/shifts/expiry", "{'after':'1d'}").text())
          .contains("needs a column");
      assertThat(
              postChange(cluster, "/v1/tables/depots/expiry", "{'after':'1d','column':'stock'}")
                  .text())
          .contains("expected timestamp or date");

      postChange(cluster, "/v1/tables/shifts/expiry", "{'after':'48h','column':'ended_at'}");
      run(
              "table",
              "rename-column",
              "shifts",
              "ended_at",
              "end",
              "--connect",
              cluster.getGrpcAddress())
          .assertSuccess();
      run("table", "drop-column", "shifts", "end", "--yes", "--connect", cluster.getGrpcAddress())
          .assertFailure("remove that policy first");
      assertThat(
              postChange(cluster, "/v1/expiry/pause", "")
                  .json()
                  .at("/expiry/0")
                  .toString()
                  .replace('"', '\''))
          .isEqualTo("{'table':'shifts','after':'2d','column':'end','paused':true}");

      postChange(cluster, "/v1/tables/shifts/expiry", "{'after':'none'}");
      assertThat(cluster.get("/v1/expiry").json().get("expiry")).isEmpty();
    }
  }

  static boolean areDatabasesInstalled() {
    return PostgresServer.isInstalled() && MongoReplicaSet.isInstalled();
  }

  /** Copies a cluster with policies to one with {@code urls}, where the records then expire. */
  private void checkExpiryAndCopies(DatabaseUrls urls) throws IOException {
    String exportedTrips;
    try (EmbeddedCluster source = startCluster("source", new DatabaseUrls(List.of(), List.of()))) {
      source.getService().changeSchema(new SchemaChange.CreateTable(SHIFTS)).join();
      runOn(source, "collection create trips");
      source.commit(
          "load",
          createShift(-9, Value.NULL),
          createShift(1, Value.NULL),
          createShift(
              2, Value.of(Instant.now().minusSeconds(7_200).truncatedTo(ChronoUnit.SECONDS))),
          new Operation.DocumentPut("trips", "old", "{}"));
      runOn(source, "collection set-expiry trips --after 180d");
      runOn(source, "table set-expiry shifts --column ended_at --after 90d");
      exportedTrips = exportTrips(source, "first");
    }
    try (EmbeddedCluster copy = startCluster("copy", urls)) {
      runOn(copy, "import " + directory.resolve("first"));
      assertThat(runOn(copy, "status"))
          .containsPattern("collection trips +180d from the last write +PAUSED")
          .contains("expiry resume");

      assertThat(exportTrips(copy, "second")).contains("write_time").isEqualTo(exportedTrips);
      assertThat(runOn(copy, "expiry resume"))
          .contains("90d from ended_at")
          .doesNotContain("paused");

      copy.commit("append", new Operation.DocumentAppend("trips", "new", "/readings", "1", true));
      runOn(copy, "collection set-expiry trips --after 1s");
      runOn(copy, "table set-expiry shifts --column ended_at --after 1h");
      waitUntil(() -> countShifts(copy) == 2);
      runOn(copy, "table set-expiry shifts --column day --after 0s");
      waitUntil(
          () ->
              copy
                  .commit(
                      null,
                      new Operation.DocumentGet("trips", "old", "", false),
                      new Operation.DocumentGet("trips", "new", "", false))
                  .results()
                  .stream()
                  .allMatch(Result.NONE::equals));
      waitUntil(() -> countShifts(copy) == 1);
    }
  }

  private String exportTrips(EmbeddedCluster cluster, String name) throws IOException {
    Path backup = directory.resolve(name + "-backup");
    runOn(cluster, "backup --output " + backup);
    run("export", "--backup", backup, "--output", directory.resolve(name)).assertSuccess();
    return Files.readString(directory.resolve(name + "/collections/trips.jsonl"));
  }

  private EmbeddedCluster startCluster(String name, DatabaseUrls urls) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve(name),
            new ShardCounts(1, 2, 2),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return new EmbeddedCluster(configFile, true);
  }

  private static String runOn(EmbeddedCluster cluster, String command) {
    return run((Object[]) (command + " --connect " + cluster.getGrpcAddress()).split(" "))
        .assertSuccess();
  }

  private static Operation createShift(int dayOffset, Value endTime) {
    return new Operation.RowPut(
        "shifts",
        Map.of("day", Value.of(LocalDate.now(ZoneOffset.UTC).plusDays(dayOffset))),
        Map.of("ended_at", endTime));
  }

  private static int countShifts(EmbeddedCluster cluster) {
    Operation scan = new Operation.RowScan("shifts", Map.of(), Map.of(), Map.of(), 0, null);
    return ((Result.Rows) cluster.commit(null, scan).results().getFirst()).rows().size();
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).as("the test's timeout").isFalse();
      LockSupport.parkNanos(200_000_000);
    }
  }

  private static SingleNodeCluster.HttpReply postChange(
      SingleNodeCluster cluster, String path, String body) throws Exception {
    return cluster.post(
        path + "?change_token=" + cluster.client.issueChangeToken().join().format(), body);
  }
}
