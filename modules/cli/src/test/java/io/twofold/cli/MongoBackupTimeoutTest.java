package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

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
