package io.twofold.mongodb;

import static io.twofold.document.store.DocumentStore.Consistency.LINEARIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.Updates;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.ExternalDocumentStore;
import io.twofold.document.external.FlushLimiter;
import io.twofold.document.json.Edit;
import io.twofold.document.json.ParsedJson;
import io.twofold.document.json.Patch;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.DocumentStoreContract;
import io.twofold.document.store.TreeModel;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Limits;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import io.twofold.mongodb.migration.WrapperInterpretation;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.ValueCache;
import io.twofold.replication.external.ForwardingStore;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonBinary;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.bson.types.Decimal128;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Runs the store on a simulated loop, against a real server. */
abstract class MongoStoreContract extends DocumentStoreContract {
  @AutoClose private static MongoReplicaSet server;
  @AutoClose static MongoClient client;
  private static int databaseCount;

  final MongoDatabase database = client.getDatabase("test" + databaseCount++);
  final MongoCollection<BsonDocument> trips = database.getCollection("trips", BsonDocument.class);

  @AutoClose MongoStore mongo = createStore();

  Catalog catalog = Catalog.EMPTY.apply(new SchemaChange.CreateCollection("trips"));

  /** Applies from the next leader on. */
  long replayWindowMs;

  private long writeClockMs;

  ExternalDocumentStore external;
  ClusterStatus.DatabaseState state;

  final MemoryPlan memory =
      MemoryPlan.createSimulated(Settings.DEFAULTS.with("buffer_budget", "96MiB"));
  final ByteBudget budget = memory.participants();

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    // A linearizable read waits for the next periodic journal commit, by default up to 100 ms.
    server =
        MongoReplicaSet.start(
            directory, 1, "--setParameter=enableTestCommands=1", "--journalCommitInterval=2");
    client = MongoClients.create(server.getUrl());
  }

  @Override
  protected DocumentStore openStore(BodyWorker worker) {
    external =
        new ExternalDocumentStore(
            addCache(records),
            awaitEachCall(mongo.getDatabase(SHARD)),
            new FlushLimiter(),
            () -> catalog,
            worker,
            new BodyWindows(memory),
            memory,
            replayWindowMs,
            attachment -> Objects.checkIndex(attachment.length, 2));
    external.setWriteClock(() -> writeClockMs);
    ExternalDocumentStore opened = external;
    // A deposed leader keeps reporting, and its state must not pass for its successor's.
    return await(
        callback ->
            opened.start(
                (_, reported) -> state = opened.equals(external) ? reported : state,
                () -> callback.accept(opened)));
  }

  @Test
  void plainQueryShowsOnlyCommittedValuesInOrdinaryFields() {
    compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    write(KEY, append("/route/readings", "{\"cents\":7,\"lat\":52.5}"));
    compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    ByteKey aborted = DocumentKeys.encode(1, "aborted");
    compareAndSet(aborted, get(aborted, null).version(), ATTACHMENT);
    write(aborted);

    assertThat(findBodies())
        .containsExactly(
            BsonDocument.parse("{_id: '1234567/12', route: {readings: [{cents: 7, lat: 52.5}]}}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1e7000",
        "1e-999999999",
        "1e99999999999999999",
        "10000000000000000000000000000000000E+6111",
        "1e-6177",
        "{\"$date\":\"2027-01-08T05:00:00.123456Z\"}",
        "[{\"$date\":\"2027-01-08T05:00:00\"}]",
        "0.12345678901234567890123456789012345",
        "\"\\ud800\"",
        "{\"\\u0000\":1}"
      })
  void valueThatBsonLacksIsRejectedBeforeTheVote(String json) {
    assertThat(validate(append("/a", json))).contains(ErrorCode.TYPE_MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "\"$a\"",
        "{}",
        "[1,9223372036854775807,9223372036854775808,1.0,1.50,1.50E+400,-0,-0.0,0.0001]",
        "{\"_id\":[1],\"_twofold\":2,\"_twofold_value\":3,\"_twofold:_id\":4,\"$sortKey\":5}",
        "{\"a\":{\"$ref\":1,\"$each\":[],\"$set\":\"$$ROOT\",\"_id\":{\"$x\":1}},\"a.b\":2,\"\":3}",
        "{\"a\":{\"$id\":1},\"b\":{\"$oid\":\"x\"},\"c\":{\"$date\":[]},\"d\":{\"$binary\":[]}}",
        "{\"$date\":\"2027-01-02T03:04:05Z\"}",
        "{\"$timestamp\":{\"t\":0,\"i\":0}}",
        "[{\"$code\":\"\\u0000\",\"$scope\":{\"$a.b\":1}},{\"$symbol\":\"\\u0000\"},{\"$undefined\":true}]",
        "[\"\\u0000😀é\"]"
      })
  void valueComesBackAsWritten(String json) {
    write(KEY, replace(json));
    awaitFlush();
    assertThat(read("")).isEqualTo(json);
    write(KEY, replace(json));
    awaitFlush();
    assertThat(read("")).isEqualTo(json);
    write(KEY, replace("{\"a\":[]}"));
    awaitFlush();
    write(KEY, append("/a", json));
    awaitFlush();
    assertThat(read("/a/0")).isEqualTo(json);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"readings":[]}] | /0/readings | [{"readings":[1,2,3]}]
          [[],[]]           | /1          | [[],[1,2,3]]
          {"0":{"1":[]}}    | /0/1        | {"0":{"1":[1,2,3]}}
          {"a":[{"0":[]}]}  | /a/0/0      | {"a":[{"0":[1,2,3]}]}
          """)
  void separatelyFlushedAppendsReachAnArrayAtANumericPath(
      String json, String path, String expected) {
    write(KEY, replace(json));
    for (String element : List.of("1", "2", "3")) {
      awaitFlush();
      write(KEY, append(path, element));
    }
    awaitFlush();
    assertThat(read("")).isEqualTo(expected);
    String fields = expected.startsWith("[") ? "{_twofold_value: " + expected + "}" : expected;
    assertThat(findBodies())
        .containsExactly(BsonDocument.parse(fields).append("_id", new BsonString("1234567/12")));
  }

  /** An append becomes a $push only if an earlier flush has appended to the same array. */
  @ParameterizedTest
  @ValueSource(strings = {"{}", "[{},[]]"})
  void repeatedAndSeparatelyFlushedPatchesMatchATreeModel(String initialJson) {
    TreeModel model = new TreeModel(new SplittableRandom(1));
    for (int step = 0; step < 40; step++) {
      Edit[] patch =
          switch (step % 4) {
            case 0 -> new Edit[] {replace(initialJson)};
            case 1 -> model.generatePatch();
            default -> new Edit[] {append("/" + step % 2 + model.generatePath(), "" + step)};
          };
      for (int repetition = 0; repetition < 2 && model.tryApply(patch); repetition++) {
        assertThat(write(KEY, patch)).isPositive();
        awaitFlush();
        assertThat(read("")).as("step %d", step).isEqualTo(model.read(""));
      }
    }
  }

  @Test
  void appendsThatAnEarlierReleasePushedBesideATopLevelArrayAreRecovered() {
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected(
        "trips",
        BsonDocument.parse(
            "{_id: '1234567/12', _twofold_value: [{readings: [1]}], '0': {readings: [2, 3]}}"));

    write(KEY, append("/0/readings", "4"));

    assertThat(findBodies())
        .containsExactly(
            BsonDocument.parse("{_id: '1234567/12', _twofold_value: [{readings: [1, 2, 3, 4]}]}"));
  }

  @Test
  void editsThatCompleteAWrapperGiveItsType() {
    write(KEY, replace("{\"a\":{\"$numberInt\":\"5\",\"x\":1}}"));
    write(KEY, new Edit.Unset("/a/x"), new Edit.Assign("/b/$date", toBytes("120")));

    assertThat(read("")).isEqualTo("{\"a\":5,\"b\":{\"$date\":\"1970-01-01T00:00:00.120Z\"}}");
    assertThat(validate(new Edit.Assign("/b/x", toBytes("1")))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(findBodies())
        .containsExactly(BsonDocument.parse("{_id: '1234567/12', a: 5, b: {$date: 120}}"));
  }

  @Test
  void valueWhoseStoredSpellingExceedsALimitIsRejectedBeforeTheVote() {
    String path = "/a".repeat(Limits.MAX_NESTING_DEPTH - 2);
    assertThat(validate(append(path, "{\"$date\":1}"))).isEmpty();
    assertThat(validate(append(path, "{\"$date\":-1}"))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(replace("[" + "1e20,".repeat(800_000) + "0]")))
        .contains(ErrorCode.TOO_LARGE);
  }

  /** The server validates the content of some subtypes, which must not fail a flush (R9). */
  @Test
  void everyBinarySubtypeIsFlushed() {
    StringJoiner values = new StringJoiner(",", "[", "]");
    for (int subtype = 0; subtype < 256; subtype++) {
      for (String base64 : List.of("", "/wAB", "AQIDBAUGBwgJCgsMDQ4PEA==")) {
        values.add(
            "{\"$binary\":{\"base64\":\"%s\",\"subType\":\"%02X\"}}".formatted(base64, subtype));
      }
    }
    write(KEY, replace("{\"a\":[" + values + "]}"));
    awaitFlush();
    write(KEY, append("/a", values.toString()));

    assertThat(findBodies()).hasSize(1);
    assertThat(read("/a")).isEqualTo("[" + values + "," + values + "]");
  }

  @Test
  void deepestDocumentAndLongestKeyAreStored() {
    ByteKey key = DocumentKeys.encode(1, "$\0".repeat(Limits.MAX_KEY_BYTES / 2));
    String path = "/a".repeat(Limits.MAX_NESTING_DEPTH - 1);
    write(key, append(path, "1"));
    awaitFlush();
    write(key, new Edit.Assign(path + "/0", toBytes("2")));
    awaitFlush();
    write(key, append(path, "3"));
    awaitFlush();
    assertThat(get(key, path).value()).isEqualTo(toBytes("[2,3]"));
  }

  @Test
  void editKeepsTheBsonTypesOfAnAttachedDocument() {
    String typed =
        "_id: '1234567/12', at: ISODate('2027-01-02T03:04:05Z'), count: NumberLong(1),"
            + " price: NumberDecimal('1.5'), owner: ObjectId('0123456789abcdef01234567')";
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected("trips", BsonDocument.parse("{" + typed + "}"));

    assertThat(read("/at")).isEqualTo("{\"$date\":\"2027-01-02T03:04:05Z\"}");
    assertThat(validate(new Edit.Unset("/at/$date"))).contains(ErrorCode.TYPE_MISMATCH);
    write(KEY, new Edit.Assign("/copy", toBytes(read("/at"))));

    assertThat(findBodies())
        .containsExactly(
            BsonDocument.parse("{" + typed + ", copy: ISODate('2027-01-02T03:04:05Z')}"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void databaseInAnOlderStateIsNotServedUntilItsLatestStateIsBack(boolean changesLeader) {
    write(KEY, replace("1"));
    Runnable restoreOlder = copyDatabase();
    write(KEY, replace("2"));
    Runnable restoreLatest = copyDatabase();
    restoreOlder.run();
    if (changesLeader) {
      startLeader();
    }

    List<Document> answers = new ArrayList<>();
    store.get(KEY, "", LINEARIZABLE, answers::add);
    world.runFor(500);
    assertThat(answers).isEmpty();
    assertThat(store.findOutage(KEY)).contains("has lost acknowledged writes");

    restoreLatest.run();
    assertThat(read("")).isEqualTo("2");
  }

  @Test
  void attachedObjectInTheFormOfAWrapperKeepsItsTypeThroughEdits() {
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected(
        "trips",
        BsonDocument.parse("{_id: '1234567/12', a: []}")
            .append("b", new BsonDocument("$numberInt", new BsonString("5"))));

    assertThat(ParsedJson.areEqual(toBytes(read("/b")), toBytes("{\"$numberInt\":\"5\"}")))
        .isTrue();
    assertThat(read("/b/$numberInt")).isEqualTo("\"5\"");
    for (Edit edit :
        List.of(
            append("/a", "1"),
            new Edit.Assign("/c", toBytes(read("/b"))),
            new Edit.Assign("/b/$numberInt", toBytes("\"6\"")))) {
      assertThat(validate(edit)).isEmpty();
      write(KEY, edit);
      awaitFlush();
    }

    assertThat(findBodies())
        .containsExactly(
            BsonDocument.parse("{_id: '1234567/12', a: [1]}")
                .append("b", new BsonDocument("$numberInt", new BsonString("6")))
                .append("c", new BsonDocument("$numberInt", new BsonString("5"))));
  }

  @Test
  void restoreKeepsAnObjectInTheFormOfAWrapper() {
    BsonValue value = new BsonDocument("$date", new BsonString("2020-01-01T02:00:00+02:00"));

    assertThat(restoreAttachedValue(value)).isEqualTo(value);
  }

  @ParameterizedTest
  @MethodSource("listValuesWithoutAValidWrapper")
  void restoreKeepsAValueWithoutAValidWrapper(BsonValue value) {
    assertThat(restoreAttachedValue(value)).isEqualTo(value);
  }

  static List<BsonValue> listValuesWithoutAValidWrapper() {
    return List.of(
        new BsonRegularExpression("x", "1"),
        new BsonBinary((byte) 4, new byte[] {1, 2}),
        new BsonBinary((byte) 7, new byte[] {0x10, 0, 5, 0, 0, 0, 0}));
  }

  @Test
  void restoreKeepsTheTypeOfADecimalWhoseCoefficientIsOutOfRange() {
    BsonValue value =
        new BsonDecimal128(Decimal128.fromIEEE754BIDEncoding(0x3041ffffffffffffL, -1));

    assertThat(restoreAttachedValue(value)).isEqualTo(new BsonDecimal128(Decimal128.parse("0")));
  }

  @Test
  void serverReadsADecimalWhoseCoefficientIsOutOfRangeAsZeroToo() {
    MongoCollection<BsonDocument> unmanaged = database.getCollection("other", BsonDocument.class);
    unmanaged.insertOne(
        new BsonDocument(
            "a", new BsonDecimal128(Decimal128.fromIEEE754BIDEncoding(0x3041ffffffffffffL, -1))));

    assertThat(unmanaged.countDocuments(BsonDocument.parse("{a: 0}"))).isOne();
    assertThat(
            unmanaged.countDocuments(BsonDocument.parse("{$expr: {$eq: [{$add: ['$a', 1]}, 1]}}")))
        .isOne();
  }

  @Test
  void restoreKeepsASmallLongIdThroughAPutBeforeItsFlush() {
    catalog = Catalog.EMPTY.apply(new SchemaChange.CreateCollection("trips", KeyType.INTEGER));
    mongo.close();
    database.drop();
    mongo = createStore();
    ByteKey restoredKey = DocumentKeys.encode(1, "7");
    ByteKey importedKey = DocumentKeys.encode(1, "8");
    DocumentFormat.encodeDocument(restoredKey, toBytes("{}"), 0, true)
        .forEach(entry -> records.put(entry.key(), entry.value()));
    world.runFor(10);
    startLeader();
    write(importedKey, new Edit.Replace(toBytes("{}"), 0, true));
    write(importedKey, replace("{}"));
    write(DocumentKeys.encode(1, "9"), replace("{}"));

    assertThat(findBodies().stream().map(document -> document.get("_id")))
        .containsExactlyInAnyOrder(new BsonInt64(7), new BsonInt64(8), new BsonInt32(9));
  }

  @Test
  void restoreGivesNoWriteTimeToADocumentWithoutOne() {
    write(DocumentKeys.encode(1, "registers the database"));
    DocumentFormat.encodeDocument(KEY, toBytes("{}"), 0)
        .forEach(entry -> records.put(entry.key(), entry.value()));
    world.runFor(10);
    writeClockMs = 5_000;
    startLeader();
    awaitFlush();

    assertThat(trips.find().first().getDocument("_twofold")).containsOnlyKeys("version");
  }

  @Test
  void writeOfACompressedColumnIsRejectedBeforeTheVote() {
    String column = "{\"$b\\u0069nary\":{\"base64\":\"AP8=\",\"subType\":\"07\"}}";

    assertThat(validate(replace("[" + column + "]"))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(replace("{\"$code\":\"\",\"$scope\":{\"a\":" + column + "}}")))
        .contains(ErrorCode.TYPE_MISMATCH);
  }

  @Test
  void restoreOfAnEarlierBackupKeepsAnObjectInTheFormOfAWrapper() {
    String id = "0123456789abcdef01234567";
    write(DocumentKeys.encode(1, "registers the database"));

    byte[] text = toBytes("{\"b\":{\"$oid\":\"" + id + "\"}}");

    assertThat(restoreDocument(WrapperInterpretation.LITERAL.convertDocument(text)).get("b"))
        .isEqualTo(new BsonDocument("$oid", new BsonString(id)));
  }

  private BsonValue restoreAttachedValue(BsonValue value) {
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected("trips", BsonDocument.parse("{_id: '1234567/12'}").append("b", value));
    byte[] text = toBytes(read(""));
    write(KEY, new Edit.Delete());
    assertThat(findBodies()).isEmpty();
    return restoreDocument(text).get("b");
  }

  private BsonDocument restoreDocument(byte[] text) {
    DocumentFormat.encodeDocument(KEY, text, 0)
        .forEach(entry -> records.put(entry.key(), entry.value()));
    world.runFor(10);
    startLeader();
    return findBodies().getFirst();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "_twofold: {version: 2},"})
  void valueWithoutAValidWrapperIsReplacedButNotEdited(String metadata) {
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected(
        "trips",
        BsonDocument.parse("{_id: '1234567/12', " + metadata + " a: []}")
            .append("b", new BsonRegularExpression("x", "1")));

    assertThat(validate(new Edit.Assign("/c", toBytes("1")))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(append("/a", "1"))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(replace("{}"))).isEmpty();
  }

  @Test
  void editKeepsAnObjectInTheFormOfAWrapperAfterAnAppendOfAnEarlierRelease() {
    write(DocumentKeys.encode(1, "registers the database"));
    BsonDocument object = new BsonDocument("$numberInt", new BsonString("5"));
    replaceUndetected(
        "trips",
        BsonDocument.parse("{_id: '1234567/12', _twofold: {version: 2}}").append("b", object));
    Edit edit = new Edit.Assign("/c", toBytes("1"));

    assertThat(validate(edit)).isEmpty();
    write(KEY, edit);

    assertThat(findBodies().getFirst().get("b")).isEqualTo(object);
  }

  @Test
  void logInAnOlderStateDoesNotServeItsDatabase() {
    write(KEY, replace("1"));
    Map<ByteKey, byte[]> older = Map.copyOf(durableRecords);
    startLeader();
    write(KEY, replace("2"));
    durableRecords.clear();
    durableRecords.putAll(older);

    for (int leaderCount = 0; leaderCount < 2; leaderCount++) {
      startLeader();
      world.runFor(300);
      assertThat(store.findOutage(KEY)).contains("is ahead of this node");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatLacksOnlyTheLastFlushedChangeDoesNotServeItsDatabase(boolean isDelete) {
    write(KEY, replace("1"));
    awaitFlush();
    Map<ByteKey, byte[]> olderRecords = Map.copyOf(durableRecords);
    write(KEY, isDelete ? new Edit.Delete() : replace("2"));
    awaitFlush();
    durableRecords.clear();
    durableRecords.putAll(olderRecords);

    startLeader();
    world.runFor(300);

    assertThat(store.findOutage(KEY)).contains("is ahead of this node");
  }

  @Test
  void logAndCatalogInAnOlderStateChangeNoCollection() {
    write(KEY, replace("1"));
    awaitFlush();
    Map<ByteKey, byte[]> olderRecords = Map.copyOf(durableRecords);
    Catalog olderCatalog = catalog;
    catalog = catalog.apply(new SchemaChange.CreateCollection("invoices"));
    write(DocumentKeys.encode(2, "k"), replace("{}"));
    awaitFlush();
    durableRecords.clear();
    durableRecords.putAll(olderRecords);

    // Two tables have taken the ids 2 and 3.
    catalog = new Catalog(3, 4, Map.of(), olderCatalog.collections());
    startLeader();
    Catalog next = catalog.apply(new SchemaChange.CreateCollection("drivers"));
    CompletableFuture.allOf(mongo.applyCatalog(catalog), mongo.checkCatalog(catalog, next))
        .handle((_, _) -> true)
        .join();
    world.runFor(500);

    assertThat(database.getCollection("invoices").countDocuments()).isOne();
    assertThat(store.findOutage(KEY)).contains("is ahead of this node");
  }

  @Test
  void collectionThatCannotBeCreatedBlocksNoOtherAndIsCreatedAfterTheRepair() {
    write(KEY, replace("1"));
    database.runCommand(BsonDocument.parse("{create: 'other', validator: {a: 1}}"));
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    ByteKey otherKey = DocumentKeys.encode(2, "k");
    List<Document> answers = new ArrayList<>();
    store.get(otherKey, "", LINEARIZABLE, answers::add);
    world.runFor(2_000);

    assertThat(store.findOutage(KEY)).isNull();
    assertThat(store.findOutage(otherKey)).contains("it has the option validator");
    assertThat(answers).isEmpty();
    write(KEY, replace("{\"a\":2}"));
    assertThat(findBodies()).containsExactly(BsonDocument.parse("{_id: '1234567/12', a: 2}"));

    database.getCollection("other").drop();
    world.runUntil("the collection is created", 10_000_000, () -> !answers.isEmpty());
    write(otherKey, replace("{}"));
    awaitFlush();
    assertThat(database.getCollection("other").countDocuments()).isOne();
  }

  @Test
  void droppedDatabaseIsNotServedAsEmpty() {
    write(KEY, replace("1"));
    database.drop();
    startLeader();
    world.runFor(500);
    assertThat(store.findOutage(KEY)).contains("has lost acknowledged writes");
  }

  @Test
  void collectionThatWasReplacedAloneIsNotServed() {
    write(KEY, replace("1"));
    awaitFlush();
    BsonDocument older = trips.find().first();
    write(KEY, replace("2"));
    awaitFlush();
    trips.drop();
    trips.insertOne(older);

    List<Document> answers = new ArrayList<>();
    store.get(KEY, "", LINEARIZABLE, answers::add);
    world.runFor(500);
    assertThat(answers).isEmpty();
    assertThat(store.findOutage(KEY)).contains("has lost collection trips");
  }

  @Test
  void leaderWithAnOlderCatalogConfirmsNothingAfterADrop() {
    write(KEY, replace("1"));
    awaitFlush();
    Catalog recreated =
        new Catalog(3, 3, Map.of(), Map.of("trips", new Catalog.DocumentCollection(2, "trips")));
    try (MongoConnection connection = MongoConnection.open(server.getUrl(database.getName()))) {
      new ManagedDatabase(
              connection,
              createOwner(1),
              0,
              () -> List.of(0),
              MemoryPlan.createSimulated(Settings.DEFAULTS),
              Runnable::run)
          .applyCatalog(recreated);
    }

    List<Document> answers = new ArrayList<>();
    store.get(KEY, "", LINEARIZABLE, answers::add);
    world.runFor(300);
    assertThat(answers).isEmpty();

    catalog = recreated;
    assertThat(write(KEY, replace("2"))).isEqualTo(DocumentStore.CONFLICT);
    assertThat(findBodies()).isEmpty();
  }

  @Test
  void viewShowsDocumentsAsTheyWereEvenIfNoReplyHoldsThemAll() {
    String large = '"' + "x".repeat(6 << 20) + '"';
    List<ByteKey> keys =
        Stream.of("a", "b", "c").map(name -> DocumentKeys.encode(1, name)).toList();
    keys.forEach(key -> write(key, replace(large)));
    compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    ShardView view = external.openView(records.loop());
    write(keys.getFirst(), new Edit.Delete());
    write(KEY, replace("1"));

    assertThat(listKeys(view, DocumentFormat.BODY_KEYSPACE)).isEqualTo(keys);
    assertThat(listKeys(view, DocumentFormat.ATTACHMENT_KEYSPACE)).containsExactly(KEY);
  }

  @Test
  void restoredDocumentsMoveToTheDatabase() {
    DocumentFormat.encodeDocument(KEY, toBytes("{\"a\":1}"), 0)
        .forEach(entry -> records.put(entry.key(), entry.value()));
    world.runFor(10);
    startLeader();
    assertThat(findBodies()).containsExactly(BsonDocument.parse("{_id: '1234567/12', a: 1}"));

    write(KEY, new Edit.Delete());
    startLeader();
    assertThat(read("")).isNull();
  }

  private List<ByteKey> listKeys(ShardView view, byte keyspace) {
    List<ByteKey> keys = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      ByteKey from =
          keys.isEmpty() ? DocumentKeys.MIN_KEY : DocumentKeys.getSuccessor(keys.getLast());
      byte[] end = {(byte) (keyspace + 1)};
      ShardView.Page page =
          await(
              callback ->
                  view.scan(
                      DocumentFormat.toRecordKey(keyspace, from),
                      end,
                      1000,
                      callback,
                      Assertions::fail));
      page.entries().forEach(entry -> keys.add(DocumentFormat.toDocumentKey(entry.key())));
      hasMore = page.hasMore();
    }
    return keys;
  }

  final MongoStore createStore() {
    return createStore(1);
  }

  final MongoStore createStore(int shardCount) {
    return createStore(shardCount, "");
  }

  final MongoStore createStore(int shardCount, String urlQuery) {
    return new MongoStore(
        List.of(server.getUrl(database.getName()) + urlQuery),
        createOwner(shardCount),
        MemoryPlan.createSimulated(Settings.DEFAULTS));
  }

  private static MongoStore.Owner createOwner(int shardCount) {
    return new MongoStore.Owner(
        "cluster", () -> "founding", ShardMap.createFounding(new ShardCounts(1, 1, shardCount)));
  }

  static void failCommand(String name, int failureCount, String failure) {
    client
        .getDatabase("admin")
        .runCommand(
            BsonDocument.parse(
                "{configureFailPoint: 'failCommand', mode: {times: %d}, data: {failCommands: ['%s'], %s}}"
                    .formatted(failureCount, name, failure)));
  }

  void awaitFlush() {
    world.runFor(300);
    assertThat(store.findOutage(KEY)).isNull();
  }

  Optional<ErrorCode> validate(Edit edit) {
    long version = get(KEY, null).version();
    return await(
        callback ->
            external.validatePatch(
                KEY,
                version,
                Patch.of(List.of(edit)),
                () -> true,
                violation ->
                    callback.accept(
                        Optional.ofNullable(violation).map(found -> found.cause().getCode()))));
  }

  List<BsonDocument> findBodies() {
    awaitFlush();
    return trips.find().projection(BsonDocument.parse("{_twofold: 0}")).into(new ArrayList<>());
  }

  /** Returns what puts the documents of every collection back to their present state. */
  Runnable copyDatabase() {
    awaitFlush();
    Map<String, List<BsonDocument>> copies = new HashMap<>();
    for (String name : database.listCollectionNames()) {
      copies.put(
          name, database.getCollection(name, BsonDocument.class).find().into(new ArrayList<>()));
    }
    return () ->
        copies.forEach(
            (name, documents) -> {
              Bson isNewer =
                  Filters.nin(
                      "_id", documents.stream().map(document -> document.get("_id")).toList());
              writeUndetected(session -> database.getCollection(name).deleteMany(session, isNewer));
              documents.forEach(document -> replaceUndetected(name, document));
            });
  }

  /**
   * Changes a document as if a flush had written it: in a transaction that first changes a fence,
   * and then puts that back.
   */
  void replaceUndetected(String collection, BsonDocument document) {
    writeUndetected(
        session ->
            database
                .getCollection(collection, BsonDocument.class)
                .replaceOne(
                    session,
                    new BsonDocument("_id", document.get("_id")),
                    document,
                    new ReplaceOptions().upsert(true).bypassDocumentValidation(true)));
  }

  private void writeUndetected(Function<ClientSession, Object> write) {
    MongoCollection<BsonDocument> metadata =
        database.getCollection(Registration.COLLECTION, BsonDocument.class);
    try (ClientSession session = client.startSession()) {
      session.withTransaction(
          () -> {
            for (long increment : new long[] {1, -1}) {
              metadata.updateOne(
                  session,
                  Filters.exists(FencingTokens.FENCE),
                  Updates.inc(FencingTokens.FENCE, increment));
            }
            return write.apply(session);
          });
    }
  }

  /** Completes each future before it is returned, since the simulated loop has only one thread. */
  private DocumentDatabase awaitEachCall(DocumentDatabase shard) {
    return (DocumentDatabase)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DocumentDatabase.class},
            (_, method, arguments) -> {
              Object result = ReflectionSupport.invokeMethod(method, shard, arguments);
              if (result instanceof CompletableFuture<?> future) {
                future.handle((_, _) -> true).join();
              }
              return result instanceof DocumentDatabase derived ? awaitEachCall(derived) : result;
            });
  }

  private static ReplicatedStore addCache(ReplicatedStore records) {
    Map<ByteKey, byte[]> values = new HashMap<>();
    return new ForwardingStore(records) {
      @Override
      public ValueCache getCache() {
        return new ValueCache() {
          @Override
          public byte[] find(byte[] key) {
            return values.get(new ByteKey(key));
          }

          @Override
          public void put(byte[] key, byte[] value) {
            values.put(new ByteKey(key), value);
          }
        };
      }
    };
  }
}
