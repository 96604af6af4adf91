package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.twofold.client.Operations;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TransactionError;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.bson.Document;
import org.bson.types.ObjectId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits, snapshots and imports that meet a restriction of MongoDB. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
@Timeout(120)
final class MongoRestrictionsTest {
  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient mongo;
  private static int databaseCount;

  private final MongoDatabase database = mongo.getDatabase("test" + databaseCount++);
  @TempDir Path directory;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = MongoReplicaSet.start(serverDirectory, 1);
    mongo = MongoClients.create(server.getUrl());
  }

  @Test
  void symbolUnderAnIndexWithACollationIsRefusedOrFlushed() throws IOException {
    database.runCommand(
        Document.parse(
            "{createIndexes: 'c', indexes: [{name: 'i', key: {name: 1}, collation: {locale: 'en', strength: 2}}]}"));
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      CommandRun.run("collection", "attach", "c", "--connect", cluster.getGrpcAddress());
      Reply reply =
          client.transact(
              "put", Operations.putDocument("c", "k", "{\"name\":{\"$symbol\":\"x\"}}"));

      boolean isFlushed =
          Waiting.waitUntil(
              Duration.ofSeconds(2), () -> database.getCollection("c").countDocuments() == 1);

      assertSoftly(
          softly ->
              softly
                  .assertThat(isFlushed)
                  .as("the document is flushed after %s", reply.status())
                  .isEqualTo(reply.isCommitted()));
    }
  }

  @Test
  void foreignDropStopsNoOtherCollection() throws IOException {
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.createCollection("c");
      client.createCollection("dropped");
      client.transact("put", Operations.putDocument("dropped", "k", "{}"));
      waitUntil(() -> database.getCollection("dropped").countDocuments() == 1);

      database.getCollection("dropped").drop();
      waitUntil(
          () ->
              CommandRun.run("status", "--connect", cluster.getGrpcAddress())
                  .output()
                  .contains("collection dropped"));

      Reply reply =
          client.call(
              new Request.OneShot(null, List.of(Operations.getDocument("c", "k", "")), 500));
      assertSoftly(softly -> softly.assertThat(reply.error()).isNull());
    }
  }

  @Test
  void detachmentIsRefusedUntilARejectedDocumentIsRepaired() throws IOException {
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      String address = cluster.getGrpcAddress();
      BooleanSupplier isReported =
          () -> CommandRun.run("status", "--connect", address).output().contains("duplicate key");
      client.createCollection("c");
      database.runCommand(
          Document.parse(
              "{createIndexes: 'c', indexes: [{name: 'i', key: {v: 1}, unique: true}]}"));
      client.transact(
          "put",
          Operations.putDocument("c", "a", "{\"v\":1}"),
          Operations.putDocument("c", "b", "{\"v\":1}"));
      waitUntil(isReported);

      CommandRun.run("collection", "detach", "c", "--connect", address)
          .assertFailure("MongoDB lacks a commit");
      assertThat(client.transact("repair", Operations.putDocument("c", "b", "{\"v\":2}")).error())
          .isNull();
      waitUntil(
          () -> database.getCollection("c").countDocuments() == 2 && !isReported.getAsBoolean());
      CommandRun.run("collection", "detach", "c", "--connect", address).assertSuccess();
    }
  }

  @Test
  void lookupFindsAWrapperInTheSpellingOfItsPut() throws IOException {
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.createCollection("c");
      client
          .changeSchema(new SchemaChange.AddCollectionIndex("c", "i", List.of("/v"), false))
          .join();
      for (String value :
          List.of(
              "{\"$numberDouble\":\"19.989999999999998437\"}",
              "{\"$binary\":{\"base64\":\"AQ\",\"subType\":\"8a\"}}",
              "{\"$uuid\":\"00112233-4455-6677-8899-aabbccddeeff\"}")) {
        Operation lookup =
            new Operation.DocumentScan("c", "", "", "", "", 10, null)
                .withIndex(
                    new Operation.DocumentIndexRange("i", Map.of("/v", value), Map.of(), Map.of()));
        assertThat(
                client
                    .transact(
                        UUID.randomUUID().toString(),
                        Operations.putDocument("c", "k", "{\"v\":" + value + "}"))
                    .error())
            .isNull();

        assertThat(((Result.Documents) client.read(lookup).getFirst()).documents()).hasSize(1);
      }
    }
  }

  @Test
  void snapshotSurvivesTheDropOfAnotherCollection() throws IOException {
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.createCollection("c");
      client.createCollection("dropped");
      assertThat(client.transact("put", Operations.putDocument("c", "k", "{}")).error()).isNull();
      waitUntil(() -> database.getCollection("c").countDocuments() == 1);
      try (Snapshot snapshot = client.openSnapshot()) {
        client.changeSchema(new SchemaChange.DropCollection("dropped")).join();
        waitUntil(
            () -> !database.listCollectionNames().into(new ArrayList<>()).contains("dropped"));
        // A later flush shows that the shard has the catalog of the drop.
        assertThat(client.transact("later", Operations.putDocument("c", "later", "{}")).error())
            .isNull();
        waitUntil(() -> database.getCollection("c").countDocuments() == 2);

        Reply reply =
            client.call(
                new Request.ReadSnapshot(
                    snapshot.getHandle(), List.of(Operations.scanDocuments("c", "", 10, null)), 0));

        assertThat(reply.error()).isNull();
        for (Operation read :
            List.of(
                Operations.getDocument("dropped", "k", ""),
                Operations.scanDocuments("dropped", "", 10, null))) {
          assertThat(
                  client
                      .call(new Request.ReadSnapshot(snapshot.getHandle(), List.of(read), 0))
                      .error())
              .extracting(TransactionError::code)
              .isEqualTo(ErrorCode.SNAPSHOT_LOST);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1e7000", "{\"\\u0000\":1}", "{\"$date\":\"2027-01-08T05:00:00.123456Z\"}"})
  void refusedImportWritesNothing(String value) throws IOException {
    String validLines =
        IntStream.range(0, 1_000)
            .mapToObj("{\"key\":\"%d\",\"value\":{}}\n"::formatted)
            .collect(Collectors.joining());
    Path file =
        Files.writeString(
            directory.resolve("c.jsonl"),
            validLines + "{\"key\":\"last\",\"value\":{\"a\":" + value + "}}\n");
    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      client.createCollection("c");
      CommandRun.run("import", "--connect", cluster.getGrpcAddress(), "--collection", "c", file)
          .assertFailure("1001");

      List<Result> results = client.read(Operations.getDocument("c", "0", ""));

      assertSoftly(softly -> softly.assertThat(results).containsExactly(Result.NONE));
    }
  }

  @Test
  void exportOfAStoredDateWithMicrosecondsIsImported() throws IOException {
    database
        .getCollection("c")
        .insertOne(
            new Document("_id", "k")
                .append("time", new Document("$date", "2027-01-08T05:00:00.123456+00:00")));
    Path backup = directory.resolve("backup");
    Path export = directory.resolve("export");
    try (EmbeddedCluster source = startCluster(database.getName())) {
      CommandRun.run("collection", "attach", "c", "--connect", source.getGrpcAddress())
          .assertSuccess();
      CommandRun.run("backup", "--connect", source.getGrpcAddress(), "--output", backup)
          .assertSuccess();
    }
    CommandRun.run("export", "--backup", backup, "--output", export).assertSuccess();

    try (EmbeddedCluster target = startCluster(database.getName() + "target")) {
      CommandRun result = CommandRun.run("import", "--connect", target.getGrpcAddress(), export);

      assertSoftly(
          softly -> softly.assertThat(result.exitStatus()).as(result.errorOutput()).isZero());
    }
  }

  @Test
  void dateWithMicrosecondsInAnEarlierExportIsImportedAndCanBeWrittenBack() throws IOException {
    String value = "{\"readings\":[{\"$date\":\"2027-01-08T05:00:00.123456+00:00\"}]}";
    Path export = directory.resolve("export");
    for (String name : List.of("schemas", "tables", "collections")) {
      Files.createDirectories(export.resolve(name));
    }
    Files.writeString(
        export.resolve("collections/c.jsonl"), "{\"key\":\"k\",\"value\":" + value + "}\n");

    try (EmbeddedCluster cluster = startCluster(database.getName());
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      CommandRun.run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

      waitUntil(() -> database.getCollection("c").countDocuments() == 1);
      assertThat(database.getCollection("c").find().first().getList("readings", Document.class))
          .containsExactly(new Document("$date", "2027-01-08T05:00:00.123456+00:00"));
      assertThat(client.transact("same", Operations.putDocument("c", "k", value)).error()).isNull();
      for (Operation newDate :
          List.of(
              Operations.putDocument("c", "k", value.replace("456", "789")),
              Operations.putDocument("c", "other", value))) {
        assertThat(client.transact(UUID.randomUUID().toString(), newDate).error().code())
            .isEqualTo(ErrorCode.TYPE_MISMATCH);
      }
    }
  }

  @Test
  void abortedImportLeavesTheCollectionEmptyForAnother() throws IOException {
    try (EmbeddedCluster source = ImportFixtures.startCluster(directory.resolve("source"));
        EmbeddedCluster target = startCluster(database.getName())) {
      source.getService().changeSchema(new SchemaChange.CreateCollection("c")).join();
      source.commit(
          "setup",
          Operations.putDocument("c", "k", "{\"city\":\"Orl\\u00e9ans\",\"n\":1e2}"),
          Operations.putDocument("c", "scalar", "\"\\/\""));
      Path first = ImportFixtures.exportCluster(source, directory.resolve("first"));
      Path stopping = ImportFixtures.exportCluster(source, directory.resolve("stopping"));
      Files.writeString(
          stopping.resolve("collections/d.jsonl"), "{\"key\":\"k\",\"value\":1}\n".repeat(2));
      ImportFixtures.runImport(target, stopping).assertFailure("d.jsonl, line 2");
      waitUntil(() -> database.getCollection("c").countDocuments() == 2);

      ImportFixtures.runImport(target, "--abort").assertSuccess();

      waitUntil(() -> database.getCollection("c").countDocuments() == 0);
      ImportFixtures.runImport(target, first).assertSuccess();
      waitUntil(() -> database.getCollection("c").countDocuments() == 2);
      ImportFixtures.runImport(target, stopping, "--replace")
          .assertFailure("collection c is not empty");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"typed", "literal"})
  void wrapperInABackupOfAnEarlierReleaseNeedsAnInterpretation(String mode) throws IOException {
    String id = "0123456789abcdef01234567";
    Path backup = directory.resolve("backup");
    try (EmbeddedCluster source = ImportFixtures.startCluster(directory.resolve("source"))) {
      ImportFixtures.changeSchema(source, new SchemaChange.CreateCollection("c"));
      source.commit("put", Operations.putDocument("c", "k", "{\"b\":{\"$oid\":\"" + id + "\"}}"));
      CommandRun.run("backup", "--connect", source.getGrpcAddress(), "--output", backup)
          .assertSuccess();
    }
    setFormatsOfRelease030(backup.resolve("manifest"));
    Path configFile = writeConfig(database.getName());
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "restore",
                "--backup",
                backup,
                "--config",
                configFile,
                "--name",
                EmbeddedCluster.NODE_NAME));

    CommandRun.run(arguments.toArray())
        .assertFailure("document 'k' of collection c", "--extended-json typed");
    arguments.add("--extended-json=" + mode);
    CommandRun.run(arguments.toArray()).assertSuccess();

    try (var _ = new EmbeddedCluster(configFile, false)) {
      waitUntil(() -> database.getCollection("c").countDocuments() == 1);
    }
    assertThat(database.getCollection("c").find().first().get("b"))
        .isEqualTo(mode.equals("typed") ? new ObjectId(id) : new Document("$oid", id));

    Path export = directory.resolve("export");
    CommandRun.run("export", "--backup", backup, "--output", export)
        .assertFailure("document 'k' of collection c", "--extended-json typed");
    CommandRun.run("export", "--backup", backup, "--output", export, "--extended-json", mode)
        .assertSuccess();
    assertThat(Files.readString(export.resolve("collections/c.jsonl")).contains("\"$oid\""))
        .isEqualTo(mode.equals("typed"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"distinct", "duplicate", "deep"})
  void restoreChecksTheSpellingThatMongoDbStores(String kind) throws IOException {
    String uuid = "{\"$uuid\":\"00112233-4455-6677-8899-aabbccddeeff\"}";
    String second =
        switch (kind) {
          case "distinct" -> uuid.replace("ff", "00");
          case "duplicate" -> uuid.replace("ff", "FF");
          default -> "[".repeat(98) + uuid + "]".repeat(98);
        };
    Path backup = directory.resolve("backup");
    try (EmbeddedCluster source = ImportFixtures.startCluster(directory.resolve("source"))) {
      ImportFixtures.changeSchema(source, new SchemaChange.CreateCollection("c"));
      ImportFixtures.changeSchema(
          source, new SchemaChange.AddCollectionIndex("c", "i", List.of("/v"), true));
      source.commit(
          "put",
          Operations.putDocument("c", "a", "{\"v\":" + uuid + "}"),
          Operations.putDocument("c", "b", "{\"v\":" + second + "}"));
      CommandRun.run("backup", "--connect", source.getGrpcAddress(), "--output", backup)
          .assertSuccess();
    }

    CommandRun restore =
        CommandRun.run(
            "restore",
            "--backup",
            backup,
            "--config",
            writeConfig(database.getName()),
            "--name",
            EmbeddedCluster.NODE_NAME);
    switch (kind) {
      case "distinct" -> restore.assertSuccess();
      case "duplicate" -> restore.assertFailure("unique index i");
      default -> restore.assertFailure("document 'b'", "100 levels");
    }
  }

  @Test
  void restoreOfALocalClusterRemovesAFinishedTrial() throws IOException {
    Path configFile = writeConfig(database.getName());
    CRC32C checksum = new CRC32C();
    checksum.update("temporary-a".getBytes(UTF_8));
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceFirst(
                "cluster_id: .*", "cluster_id: temporary-a-%08x".formatted(checksum.getValue())));
    Path backup = directory.resolve("backup");
    try (EmbeddedCluster trial = new EmbeddedCluster(configFile, true)) {
      ImportFixtures.changeSchema(trial, new SchemaChange.CreateCollection("c"));
      trial.commit("put", Operations.putDocument("c", "a", "{}"));
      CommandRun.run("backup", "--connect", trial.getGrpcAddress(), "--output", backup)
          .assertSuccess();
    }

    CommandRun.run(
            "restore",
            "--backup",
            backup,
            "--dir",
            directory.resolve("restored"),
            "--document-store",
            server.getUrl(database.getName()))
        .assertSuccess();

    assertThat(database.listCollectionNames()).doesNotContain("c");
  }

  private static void setFormatsOfRelease030(Path manifest) throws IOException {
    byte[] bytes = Files.readAllBytes(manifest);
    int catalogFormatOffset = 11;
    bytes[0] = 2;
    bytes[catalogFormatOffset] = 3;
    int length = bytes.length - Integer.BYTES;
    Files.write(
        manifest,
        ByteBuffer.wrap(bytes).putInt(length, Checksums.computeCrc(bytes, 0, length)).array());
  }

  private EmbeddedCluster startCluster(String databaseName) throws IOException {
    return new EmbeddedCluster(writeConfig(databaseName), true);
  }

  private Path writeConfig(String databaseName) throws IOException {
    DatabaseUrls urls = new DatabaseUrls(List.of(), List.of(server.getUrl(databaseName)));
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve(databaseName),
            new ShardCounts(1, 1, 1),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return configFile;
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), condition)).isTrue();
  }
}
