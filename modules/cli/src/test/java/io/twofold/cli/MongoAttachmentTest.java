package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.mongodb.MongoWriteException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.ReplaceOptions;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Ordinary MongoDB collections are attached, written and detached (R192 to R194). */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
@Timeout(120)
final class MongoAttachmentTest {
  private static final String INDEXES =
      """
      [{name: 'compound', key: {a: 1, b: 1}}, {name: 'geo', key: {place: '2dsphere'}},
       {name: 'plane', key: {point: '2d'}}, {name: 'text', key: {note: 'text'}},
       {name: 'hashed', key: {h: 'hashed'}}, {name: 'numeric', key: {'n.0': 1}},
       {name: 'partial', key: {area: '2dsphere'}, partialFilterExpression: {on: 1}},
       {name: 'by.email', key: {email: 1}, unique: true}]
      """;

  private static final List<String> MEMBERS =
      List.of("a", "b", "place", "point", "note", "language", "h", "n", "area", "on", "log");

  private static final List<String> VALUES =
      List.of(
          "1",
          "[1,2]",
          "[]",
          "[500,2]",
          "[{\"0\":1}]",
          "\"german\"",
          "\"klingon\"",
          "{\"type\":\"Point\",\"coordinates\":[13,52]}",
          "{\"type\":\"Polygon\",\"coordinates\":[[[0,0],[1,1],[1,0],[0,1],[0,0]]]}");

  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient mongo;
  private static int databaseCount;

  private final MongoDatabase database = mongo.getDatabase("test" + databaseCount++);
  private final MongoCollection<BsonDocument> documents =
      database.getCollection("c", BsonDocument.class);
  private final MongoCollection<BsonDocument> reference =
      database.getCollection("reference", BsonDocument.class);
  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private Path configFile;
  @AutoClose private EmbeddedCluster cluster;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = MongoReplicaSet.start(serverDirectory, 1);
    mongo = MongoClients.create(server.getUrl());
  }

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    DatabaseUrls urls = new DatabaseUrls(List.of(), List.of(server.getUrl(database.getName())));
    configFile =
        EmbeddedCluster.writeConfig(
            directory, new ShardCounts(1, 1, 3), urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    cluster = new EmbeddedCluster(configFile, true);
  }

  @Test
  void integerIdsKeepTheirTypesAndAreScannedInTheOrderOfTheirKeys() {
    List<Long> ids =
        LongStream.concat(
                LongStream.range(-120, 1_300),
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 40))
            .boxed()
            .toList();
    documents.insertMany(
        ids.stream()
            .map(id -> new BsonDocument("_id", id == 9 ? new BsonInt32(9) : new BsonInt64(id)))
            .toList());
    runCollectionCommand("attach", "c").assertSuccess();
    assertThat(runCollectionCommand("list").output()).contains("integer");

    for (String key : List.of("07", "+7", "-0", "7.0", "k", "9223372036854775808")) {
      assertThat(submit(new Operation.DocumentPut("c", key, "{}")).status())
          .isEqualTo(Status.INVALID);
    }
    try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
        Snapshot snapshot = client.openSnapshot()) {
      for (String prefix : List.of("", "1", "-1", "12", "9", "x")) {
        assertThat(snapshot.streamDocuments("c", prefix).map(Result.ScannedDocument::key))
            .containsExactlyElementsOf(
                ids.stream()
                    .map(String::valueOf)
                    .filter(key -> key.startsWith(prefix))
                    .sorted()
                    .toList());
      }
    }
    submit(
        new Operation.DocumentSet("c", "7", "/x", "1", false),
        new Operation.DocumentInsert("c", "5000", "{\"x\":1}"),
        new Operation.DocumentDelete("c", "8"));
    runCollectionCommand("detach", "c").assertSuccess();

    assertThat(documents.find(BsonDocument.parse("{_id: {$in: [7, 8, 5000]}}")))
        .containsExactly(
            BsonDocument.parse("{_id: {$numberLong: '7'}, x: 1}"),
            BsonDocument.parse("{_id: 5000, x: 1}"));
  }

  @Test
  void snapshotScanOfOneKeyReturnsItOnce() {
    documents.insertOne(BsonDocument.parse("{_id: 7}"));
    runCollectionCommand("attach", "c").assertSuccess();

    try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
        Snapshot snapshot = client.openSnapshot()) {
      for (String key : List.of("7", "007", "abc")) {
        Operation scan = new Operation.DocumentScan("c", "", key, key + "\0", "", 10, null);
        assertThat(((Result.Documents) snapshot.read(scan).getFirst()).documents())
            .hasSize(key.equals("7") ? 1 : 0);
      }
    }
  }

  @Test
  void randomWritesHaveTheOutcomesThatMongoDbGivesThem() throws IOException {
    for (String name : List.of("c", "reference")) {
      database.runCommand(
          BsonDocument.parse("{createIndexes: '%s', indexes: %s}".formatted(name, INDEXES)));
    }
    runCollectionCommand("attach", "c").assertFailure("index by.email is unique", "--alter");
    runCollectionCommand("attach", "c", "--alter", "--key-type", "object_id").assertSuccess();

    int commitCount = 0;
    int writeCount = Integer.getInteger("write_count", 400);
    for (int index = 0; index < writeCount; index++) {
      if (index == writeCount / 3) {
        server.members().getFirst().kill();
        server.start();
      } else if (index == 2 * writeCount / 3) {
        cluster.close();
        cluster = new EmbeddedCluster(configFile, true);
      }
      commitCount += compareRandomWrite() ? 1 : 0;
    }
    assertThat(commitCount).isBetween(writeCount / 4, writeCount * 3 / 4);
    try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
        Snapshot snapshot = client.openSnapshot()) {
      assertThat(snapshot.streamDocuments("c", "0")).hasSize((int) reference.countDocuments());
    }
    runCollectionCommand("detach", "c").assertSuccess();

    BsonDocument order = BsonDocument.parse("{_id: 1}");
    assertThat(documents.find().sort(order))
        .containsExactlyElementsOf(reference.find().sort(order));
    assertThat(documents.listIndexes()).containsExactlyElementsOf(reference.listIndexes());
  }

  @Test
  void uniqueValuesAreSwappedAcrossShardsAndStayIndexable() {
    database.runCommand(
        BsonDocument.parse(
            "{createIndexes: 'c', indexes: [{name: 'i', key: {'user.id': 1}, unique: true}]}"));
    documents.insertOne(BsonDocument.parse("{_id: -1, user: {id: [1]}}"));
    runCollectionCommand("attach", "c", "--alter").assertFailure("type ARRAY at user.id");
    documents.deleteMany(new BsonDocument());
    List<Operation> rotation = new ArrayList<>();
    for (int id = 0; id < 9; id++) {
      documents.insertOne(BsonDocument.parse("{_id: %d, user: {id: %1$d}}".formatted(id)));
      rotation.add(new Operation.DocumentSet("c", "" + id, "/user/id", "" + (id + 1) % 9, false));
    }
    runCollectionCommand("attach", "c", "--alter").assertSuccess();

    assertThat(
            submit(new Operation.DocumentPut("c", "9", "{\"user\":{\"id\":3.0}}")).error().code())
        .isEqualTo(ErrorCode.ALREADY_EXISTS);
    for (Operation write :
        List.of(
            new Operation.DocumentPut("c", "9", "{}"),
            new Operation.DocumentAppend("c", "9", "/log", "1", true),
            new Operation.DocumentSet("c", "1", "/user/id", "null", false),
            new Operation.DocumentSet("c", "1", "/user", "[{\"id\":20}]", false))) {
      assertThat(submit(write).error().code()).isEqualTo(ErrorCode.TYPE_MISMATCH);
    }
    assertThat(submit(rotation.toArray(Operation[]::new)).status()).isEqualTo(Status.COMMITTED);
    runCollectionCommand("detach", "c").assertSuccess();

    assertThat(documents.countDocuments(BsonDocument.parse("{_id: 8, 'user.id': 0}"))).isOne();
    assertThat(documents.listIndexes()).anyMatch(index -> index.getBoolean("unique", false));
  }

  @Test
  void exportKeepsTheTypeOfASmallLongId(@TempDir Path directory) {
    assertExportKeepsDocuments(directory, BsonDocument.parse("{_id: {$numberLong: '7'}}"));
  }

  @Test
  void exportKeepsTheTypeOfASmallLongIdBesideAnInt(@TempDir Path directory) {
    assertExportKeepsDocuments(
        directory, BsonDocument.parse("{_id: 6}"), BsonDocument.parse("{_id: {$numberLong: '7'}}"));
  }

  @Test
  void resultsOfExpressionsKeepTheStoredTypesOfTheirOperands() {
    documents.insertOne(
        BsonDocument.parse(
            """
            {_id: 'a', padded: {$numberDecimal: '12.50'}, wrapped: {$numberDecimal: '12.34'},
             binary: 12.34, wide: {$numberLong: '5'}}"""));
    runCollectionCommand("attach", "c").assertSuccess();

    for (String increment : List.of("0.16", "0.21")) {
      for (String member : List.of("padded", "wrapped", "binary", "wide")) {
        String sum = "document.%s + %s".formatted(member, member.equals("wide") ? "1" : increment);
        submit(
            new Operation.DocumentExpressionSet(
                "c", "a", "/" + member, sum, false, Map.of(), null));
      }
    }
    String addend = "document.binary + 0.29";
    submit(new Operation.DocumentExpressionSet("c", "a", "/whole", addend, false, Map.of(), null));
    runCollectionCommand("detach", "c").assertSuccess();

    assertThat(documents.find())
        .containsExactly(
            BsonDocument.parse(
                """
                {_id: 'a', padded: {$numberDecimal: '12.870'}, wrapped: {$numberDecimal: '12.71'},
                 binary: 12.71, wide: {$numberLong: '7'}, whole: 13.0}"""));
  }

  @Test
  @ExpectedToFail(
      value = "a long past 32 bits is read back plain, so its result must be plain too",
      withExceptions = MultipleFailuresError.class)
  void largeLongThatAnExpressionMakesSmallStaysALong() {
    documents.insertOne(BsonDocument.parse("{_id: 'a', v: {$numberLong: '5000000005'}}"));
    runCollectionCommand("attach", "c").assertSuccess();

    String difference = "document.v - 5000000000";
    submit(new Operation.DocumentExpressionSet("c", "a", "/v", difference, false, Map.of(), null));
    runCollectionCommand("detach", "c").assertSuccess();

    assertThat(documents.find().first().getNumber("v").longValue()).isEqualTo(5);
    assertAll(() -> assertThat(documents.find().first().get("v")).isEqualTo(new BsonInt64(5)));
  }

  private void assertExportKeepsDocuments(Path directory, BsonDocument... expected) {
    documents.insertMany(List.of(expected));
    Path backup = directory.resolve("backup");
    Path export = directory.resolve("export");
    runCollectionCommand("attach", "c").assertSuccess();
    CommandRun.run("backup", "--output", backup, "--connect", cluster.getGrpcAddress())
        .assertSuccess();
    CommandRun.run("export", "--backup", backup, "--output", export).assertSuccess();
    runCollectionCommand("drop", "c", "--yes").assertSuccess();
    CommandRun.run("import", export, "--connect", cluster.getGrpcAddress()).assertSuccess();
    runCollectionCommand("detach", "c").assertSuccess();

    assertThat(documents.find()).containsExactlyInAnyOrder(expected);
  }

  /** Sends one write to the cluster and to an unmanaged collection. Returns whether it commits. */
  private boolean compareRandomWrite() {
    String key = "%024x".formatted(random.nextInt(12));
    BsonDocument filter = BsonDocument.parse("{_id: {$oid: '" + key + "'}}");
    String member = drawElement(MEMBERS);
    String value = drawElement(VALUES);
    String field = "\"%s\":%s".formatted(member, value);
    Operation write;
    BooleanSupplier referenceWrite;
    int choice = random.nextInt(20);
    if (choice == 0) {
      write = new Operation.DocumentDelete("c", key);
      referenceWrite = () -> reference.deleteOne(filter).wasAcknowledged();
    } else if (choice < 5) {
      String body = "{\"email\":\"%d\",%s}".formatted(random.nextInt(20), field);
      ReplaceOptions upsert = new ReplaceOptions().upsert(true);
      write = new Operation.DocumentPut("c", key, body);
      referenceWrite =
          () -> reference.replaceOne(filter, BsonDocument.parse(body), upsert).wasAcknowledged();
    } else {
      boolean isAppend = choice < 12;
      BsonDocument update =
          BsonDocument.parse("{%s: {%s}}".formatted(isAppend ? "$push" : "$set", field));
      write =
          isAppend
              ? new Operation.DocumentAppend("c", key, "/" + member, value, false)
              : new Operation.DocumentSet("c", key, "/" + member, value, false);
      referenceWrite = () -> reference.updateOne(filter, update).getMatchedCount() == 1;
    }
    Reply reply = submit(write);
    boolean isAccepted;
    try {
      isAccepted = referenceWrite.getAsBoolean();
    } catch (MongoWriteException _) {
      isAccepted = false;
    }
    assertThat(reply.status())
        .as("%s on %s gave %s", write, reference.find(filter).first(), reply)
        .isEqualTo(isAccepted ? Status.COMMITTED : Status.ABORTED);
    return isAccepted;
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Resends a transaction until it has an outcome. */
  private Reply submit(Operation... operations) {
    Request request = new Request.OneShot(UUID.randomUUID().toString(), List.of(operations));
    List<Reply> replies = new ArrayList<>();
    Waiting.waitUntil(
        Duration.ofMinutes(1),
        () -> {
          replies.add(cluster.submit(request).join());
          return !List.of(Status.RETRY, Status.UNKNOWN).contains(replies.getLast().status());
        });
    return replies.getLast();
  }

  private CommandRun runCollectionCommand(String... arguments) {
    List<Object> command = new ArrayList<>(List.of("collection"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--connect", cluster.getGrpcAddress()));
    return CommandRun.run(command.toArray());
  }
}
