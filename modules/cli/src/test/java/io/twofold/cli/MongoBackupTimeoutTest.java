package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A backup of a real MongoDB whose reads a fail point delays. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
@Timeout(180)
class MongoBackupTimeoutTest {
  /** {@code blockTimeMS} exceeds the default {@code timeoutMS} of 5000. */
  private static final String DELAY_READS_COMMAND =
      """
      {configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['aggregate'],
        namespace: 'delayed.trips', blockConnection: true, blockTimeMS: 6000}}
      """;

  @TempDir Path serverDirectory;
  @TempDir Path directory;

  @Test
  void backupWaitsForAPageReadThatExceedsTheDefaultTimeout() throws IOException {
    try (MongoReplicaSet server =
            MongoReplicaSet.start(serverDirectory, 1, "--setParameter=enableTestCommands=1");
        MongoClient client = MongoClients.create(server.getUrl());
        EmbeddedCluster cluster = startCluster(server.getUrl("delayed"))) {
      String address = cluster.getGrpcAddress();
      client.getDatabase("delayed").getCollection("trips").insertOne(new Document("_id", "a"));
      run("collection", "attach", "trips", "--connect", address).assertSuccess();
      run("backup", "--connect", address, "--output", directory.resolve("control")).assertSuccess();
      client.getDatabase("admin").runCommand(Document.parse(DELAY_READS_COMMAND));

      CommandRun backup =
          run("backup", "--connect", address, "--output", directory.resolve("delayed"));

      backup.assertSuccess();
    }
  }

  /** MongoDB discards its history only while it is written to. */
  @Test
  @ExpectedToFail(
      value = "a backup reads one snapshot of MongoDB",
      withExceptions = MultipleFailuresError.class)
  void backupOutlastsTheSnapshotHistory() throws IOException {
    try (MongoReplicaSet server =
            MongoReplicaSet.start(serverDirectory, 1, "--setParameter=enableTestCommands=1");
        MongoClient client = MongoClients.create(server.getUrl());
        EmbeddedCluster cluster = startCluster(server.getUrl("delayed"))) {
      String address = cluster.getGrpcAddress();
      client.getDatabase("delayed").getCollection("trips").insertOne(new Document("_id", "a"));
      run("collection", "attach", "trips", "--connect", address).assertSuccess();
      MongoDatabase admin = client.getDatabase("admin");
      admin.runCommand(Document.parse("{setParameter: 1, minSnapshotHistoryWindowInSeconds: 2}"));
      admin.runCommand(Document.parse(DELAY_READS_COMMAND));

      CompletableFuture<CommandRun> backup =
          CompletableFuture.supplyAsync(
              () -> run("backup", "--connect", address, "--output", directory.resolve("backup")));
      while (!backup.isDone()) {
        client.getDatabase("other").getCollection("log").insertOne(new Document());
        LockSupport.parkNanos(100_000_000);
      }

      assertAll(
          () -> assertThat(backup.join().errorOutput()).doesNotContain("the snapshot has expired"));
      backup.join().assertSuccess();
    }
  }

  private EmbeddedCluster startCluster(String url) throws IOException {
    DatabaseUrls urls = new DatabaseUrls(List.of(), List.of(url));
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("cluster"),
            new ShardCounts(1, 1, 1),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return new EmbeddedCluster(configFile, true);
  }
}
