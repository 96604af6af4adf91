package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.UpdateOptions;
import io.twofold.client.Operations;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.configuration.credentials.SecretFiles;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** A running node whose documents are in a real MongoDB, reached with TLS and a password. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
@Timeout(180)
class MongoClusterTest {
  private static final String PASSWORD = "secret-password";
  private static final Operation APPEND =
      new Operation.DocumentAppend("trips", "k", "/a", "2", true);
  private static final Operation GET = new Operation.DocumentGet("trips", "k", "", false);

  @TempDir static Path sharedDirectory;
  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient client;
  @TempDir Path directory;

  @BeforeAll
  static void startServer() throws IOException {
    run("init", "--dir", sharedDirectory, "--hosts", "127.0.0.1", "--replicas", 1).assertSuccess();
    int port = Ports.findRandomFreeRange();
    try (MongoReplicaSet unprotected = new MongoReplicaSet(sharedDirectory, port, 1)) {
      unprotected.start();
      BsonArray roles =
          BsonArray.parse("['userAdminAnyDatabase', {role: 'readWrite', db: 'restricted'}]");
      for (String name :
          List.of(
              "attached",
              "first",
              "second",
              "third",
              "revoked",
              "rejected",
              "feed",
              "detached",
              "indexed")) {
        roles.add(BsonDocument.parse("{role: 'dbAdmin', db: '" + name + "'}"));
        roles.add(BsonDocument.parse("{role: 'readWrite', db: '" + name + "'}"));
      }
      unprotected
          .awaitPrimary()
          .runCommand(
              new Document("createUser", "app").append("pwd", PASSWORD).append("roles", roles));
    }
    Path keyFile = Files.writeString(Files.createTempFile(sharedDirectory, "key", ""), "memberkey");
    server =
        new MongoReplicaSet(
            sharedDirectory,
            port,
            1,
            "--keyFile=" + keyFile,
            "--tlsMode=preferTLS",
            "--tlsCAFile=" + sharedDirectory.resolve("ca.pem"),
            "--tlsCertificateKeyFile=" + sharedDirectory.resolve("nodes/127.0.0.1.pem"));
    server.start();
    client = MongoClients.create(server.getUrl("admin").replace("//", "//app:" + PASSWORD + "@"));
  }

  @Test
  void initKeepsTheUrlOutOfTheConfigurationFile() throws IOException {
    run("init", "--dir", directory, "--hosts", "a,b,c", "--document-store", getUrl("init"))
        .assertSuccess();

    assertThat(directory.resolve("cluster.yaml")).content().doesNotContain(PASSWORD);
    assertThat(SecretFiles.read(directory.resolve(DatabaseUrls.FILE_NAME)))
        .contains(getUrl("init"));
  }

  @Test
  void serverWithAnUntrustedCertificateIsRefused() {
    String url = server.getUrl() + "?tls=true&timeoutMS=2000";
    run("local", "start", "--dir", directory, "--document-store", url)
        .assertFailure("certification path");
    assertThat(directory.resolve("cluster.yaml")).doesNotExist();
  }

  @Test
  void attachedCollectionServesUntilItsServerIsDownWhileRowsContinue() throws IOException {
    MongoCollection<BsonDocument> trips = getTrips("attached");
    trips.insertOne(BsonDocument.parse("{_id: 'k', a: [1]}"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("attached"), true)) {
      String address = cluster.getGrpcAddress();
      run("collection", "create", "trips", "--connect", address).assertFailure("attach trips");
      run("collection", "attach", "trips", "--connect", address).assertSuccess();
      TableSchema table =
          new TableSchema("t", List.of("k"), List.of(), List.of(Column.of("k", ColumnType.INT64)));
      cluster.getService().changeSchema(new SchemaChange.CreateTable(table)).join();

      List<Operation> scan = List.of(Operations.scanDocuments("trips", "", 0, null));
      assertThat(cluster.submit("scan", scan.getFirst()).join().error().message())
          .contains("only on a snapshot");
      try (TwofoldClient twofold = TwofoldClient.connect(List.of(address));
          Snapshot snapshot = twofold.openSnapshot()) {
        cluster.commit("later", new Operation.DocumentPut("trips", "later", "{}"));
        assertThat(snapshot.streamDocuments("trips", ""))
            .containsExactly(new Result.ScannedDocument("k", "{\"a\":[1]}"));
        cluster.commit("undo", new Operation.DocumentDelete("trips", "later"));
      }

      server.members().getFirst().kill();
      waitUntil(() -> countServingShards(cluster) == 0);
      Reply refusal = cluster.submit("append", APPEND).join();
      assertThat(refusal.status()).isEqualTo(Status.RETRY);
      assertThat(refusal + run("status", "--connect", address).output()).doesNotContain(PASSWORD);
      cluster.commit("row", new Operation.RowInsert("t", Map.of("k", Value.of(1)), Map.of()));

      server.start();
      waitUntil(() -> cluster.submit("append", APPEND).join().isCommitted());
      assertThat(cluster.commit(null, GET).results())
          .containsExactly(new Result.Document("{\"a\":[1,2]}"));
      waitUntil(() -> trips.countDocuments(BsonDocument.parse("{a: [1, 2]}")) == 1);

      run("collection", "drop", "trips", "--yes", "--connect", address).assertSuccess();
      run("collection", "create", "trips", "--connect", address).assertSuccess();
      assertThat(cluster.commit(null, GET).results()).containsExactly(Result.NONE);
    }
  }

  @Test
  void valueThatMongoDbCannotStoreIsAttributedToItsOperation() throws IOException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("rejected"), true)) {
      cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
      Operation put = new Operation.DocumentPut("trips", "k", "{}");
      Operation invalid =
          new Operation.DocumentAppend("trips", "k", "/b", "{\"$date\":\"yesterday\"}", true);
      cluster.commit("put", put);

      Reply reply = cluster.submit("invalid", APPEND, put, GET, invalid, APPEND, APPEND).join();

      assertThat(reply.error().message()).contains("yesterday");
      assertThat(reply.error().operationIndex()).isEqualTo(3);
    }
  }

  @Test
  void acceptedForeignWriteHasAFeedEntry() throws IOException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("feed"), true)) {
      cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
      String cursor = cluster.submit(new Request.EnableFeed(null)).join().findFeedPage().cursor();
      waitUntil(() -> cluster.submit("before", APPEND).join().isCommitted());
      waitUntil(() -> getTrips("feed").countDocuments() == 1);
      getTrips("feed").deleteOne(new BsonDocument());
      MongoCollection<Document> metadata =
          client.getDatabase("feed").getCollection("twofold.metadata");
      // A finding starts as a placeholder without this field.
      BsonDocument finding = BsonDocument.parse("{_id: 'changed/trips', accepted: false}");
      waitUntil(() -> metadata.countDocuments(finding) == 1);
      metadata.updateOne(finding, BsonDocument.parse("{$set: {accepted: true}}"));
      waitUntil(() -> cluster.submit(null, GET).join().results().equals(List.of(Result.NONE)));
      waitUntil(() -> cluster.submit("after", APPEND).join().isCommitted());
      waitUntil(() -> readFeedIds(cluster, cursor).containsAll(List.of("before", "after")));

      Reply reply = cluster.submit(new Request.ReadFeed(cursor, 0)).join();

      assertThat(reply.findFeedPage().transactions())
          .map(FeedTransaction::schemaChange)
          .containsExactly(null, new SchemaChange.AttachCollection("trips"), null);
    }
  }

  @Test
  void indexFollowsTypedValuesAndIsRebuiltAfterAForeignWrite() throws IOException {
    String driver = "{\"$oid\":\"0123456789abcdef01234567\"}";
    MongoCollection<BsonDocument> trips = getTrips("indexed");
    trips.insertOne(BsonDocument.parse("{_id: 'old', driver: " + driver + "}"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("indexed"), true)) {
      String address = cluster.getGrpcAddress();
      run("collection", "attach", "trips", "--connect", address).assertSuccess();
      run(
              "collection",
              "add-index",
              "trips",
              "by_driver",
              "/driver",
              "--unique",
              "--connect",
              address)
          .assertSuccess();
      cluster.commit(
          "put", new Operation.DocumentPut("trips", "k", "{\"driver\":{\"$numberLong\":\"7\"}}"));
      for (String value : List.of(driver, "7.0")) {
        Operation duplicate = new Operation.DocumentSet("trips", "other", "/driver", value, true);
        assertThat(cluster.submit("claim " + value, duplicate).join().error().code())
            .isEqualTo(ErrorCode.ALREADY_EXISTS);
      }
      assertThat(lookUpDriver(cluster, driver)).containsExactly("old");
      waitUntil(() -> trips.countDocuments() == 2);

      trips.updateOne(
          BsonDocument.parse("{_id: 'k'}"),
          BsonDocument.parse("{$set: {driver: 8}}"),
          new UpdateOptions().bypassDocumentValidation(true));
      MongoCollection<Document> metadata =
          client.getDatabase("indexed").getCollection("twofold.metadata");
      BsonDocument finding = BsonDocument.parse("{_id: 'changed/trips', accepted: false}");
      waitUntil(() -> metadata.countDocuments(finding) == 1);
      metadata.updateOne(finding, BsonDocument.parse("{$set: {accepted: true}}"));

      waitUntil(() -> lookUpDriver(cluster, "8").equals(List.of("k")));
    }
  }

  /** Returns no key if the lookup is refused. */
  private static List<String> lookUpDriver(EmbeddedCluster cluster, String json) {
    Operation lookup =
        Operations.lookUpDocuments("trips", "by_driver", Map.of("/driver", json), 0, null);
    return cluster.submit(null, lookup).join().results().stream()
        .flatMap(page -> ((Result.Documents) page).documents().stream())
        .map(Result.ScannedDocument::key)
        .toList();
  }

  private static List<String> readFeedIds(EmbeddedCluster cluster, String cursor) {
    Reply reply = cluster.submit(new Request.ReadFeed(cursor, 0)).join();
    return reply.findFeedPage().transactions().stream().map(FeedTransaction::id).toList();
  }

  @Test
  void userWhoCannotSetAValidatorIsRefused() {
    run("local", "start", "--dir", directory, "--document-store", getUrl("restricted"))
        .assertFailure("dbAdmin");
  }

  @Test
  void commitThatLacksAPrivilegeFailsTheStatusUntilItIsGranted() throws IOException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("revoked"), true)) {
      cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
      runAdminCommand(
          """
          {createRole: 'noInsert', roles: [], privileges: [
            {resource: {db: 'revoked', collection: ''}, actions: ['find', 'update', 'changeStream']},
            {resource: {db: 'revoked', collection: 'twofold.metadata'}, actions: ['insert']}]}
          """);
      runAdminCommand("{grantRolesToUser: 'app', roles: ['noInsert']}");
      runAdminCommand("{revokeRolesFromUser: 'app', roles: [{role: 'readWrite', db: 'revoked'}]}");
      cluster.commit("append", APPEND);

      waitUntil(() -> countServingShards(cluster) < 2);
      for (int statusCount = 0; statusCount < 5; statusCount++) {
        CommandRun status = run("status", "--connect", cluster.getGrpcAddress());
        assertThat(status.exitStatus()).isOne();
        assertThat(status.output()).contains("lacks a privilege");
      }
      runAdminCommand("{grantRolesToUser: 'app', roles: [{role: 'readWrite', db: 'revoked'}]}");
      waitUntil(() -> countServingShards(cluster) == 2);
      assertThat(getTrips("revoked").countDocuments()).isOne();
    }
  }

  private static void runAdminCommand(String json) {
    client.getDatabase("admin").runCommand(BsonDocument.parse(json));
  }

  @Test
  void backupOfTwoDatabasesIsRestoredToAThird() throws IOException {
    Path backup = directory.resolve("backup");
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("first", "second"), true)) {
      cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
      for (int key = 0; key < 20; key++) {
        cluster.commit("put" + key, new Operation.DocumentPut("trips", "" + key, "{}"));
      }
      cluster.commit("append", APPEND);
      run("backup", "--connect", cluster.getGrpcAddress(), "--output", backup).assertSuccess();
      waitUntil(() -> getTrips("first").countDocuments() > 0);
    }
    assertThat(getTrips("first").countDocuments()).isBetween(1L, 20L);

    restore(backup, writeConfig("second")).assertFailure("belongs to another cluster");
    Path configFile = writeConfig("third");
    restore(backup, configFile).assertSuccess();
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
      assertThat(cluster.commit("append", APPEND).duplicate()).isTrue();
      assertThat(cluster.commit(null, GET).results())
          .containsExactly(new Result.Document("{\"a\":[2]}"));
      waitUntil(() -> getTrips("third").countDocuments() == 21);
    }
  }

  @Test
  void detachedCollectionHasPlainDocumentsAndIsAttachedAgain() throws IOException {
    MongoCollection<BsonDocument> trips = getTrips("detached");
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("detached"), true)) {
      String address = cluster.getGrpcAddress();
      run("collection", "create", "trips", "--connect", address).assertSuccess();
      cluster.commit("before", APPEND, new Operation.DocumentPut("trips", "scalar", "7"));

      run("collection", "detach", "trips", "--connect", address).assertSuccess();

      BsonDocument filter = BsonDocument.parse("{_id: 'k'}");
      assertThat(trips.find(filter).first()).isEqualTo(BsonDocument.parse("{_id: 'k', a: [2]}"));
      trips.updateOne(filter, BsonDocument.parse("{$push: {a: 5}}"));
      run("collection", "attach", "trips", "--connect", address).assertSuccess();
      assertThat(
              cluster
                  .commit(
                      "after", APPEND, GET, new Operation.DocumentGet("trips", "scalar", "", false))
                  .results())
          .endsWith(new Result.Document("{\"a\":[2,5,2]}"), new Result.Document("7"));
    }
  }

  private static CommandRun restore(Path backup, Path configFile) {
    return run(
        "restore", "--backup", backup, "--config", configFile, "--name", EmbeddedCluster.NODE_NAME);
  }

  private Path writeConfig(String... databaseNames) throws IOException {
    DatabaseUrls urls =
        new DatabaseUrls(
            List.of(), Stream.of(databaseNames).map(MongoClusterTest::getUrl).toList());
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve(databaseNames[0]),
            new ShardCounts(1, 1, 1 + databaseNames.length),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return configFile;
  }

  private static long countServingShards(EmbeddedCluster cluster) {
    return cluster.getService().getStatus().join().shards().stream()
        .filter(shard -> shard.database() != null && shard.database().isServing())
        .count();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), condition)).isTrue();
  }

  private static MongoCollection<BsonDocument> getTrips(String databaseName) {
    return client.getDatabase(databaseName).getCollection("trips", BsonDocument.class);
  }

  private static String getUrl(String databaseName) {
    return server.getUrl(databaseName).replace("//", "//app:" + PASSWORD + "@")
        + "?authSource=admin&tlsCAFile=%s&tlsCertificateKeyFile=%s"
            .formatted(
                sharedDirectory.resolve("ca.pem"), sharedDirectory.resolve("nodes/127.0.0.1.pem"));
  }
}
