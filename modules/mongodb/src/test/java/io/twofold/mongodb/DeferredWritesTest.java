package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.InsertOneOptions;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.ExternalDocumentStore;
import io.twofold.document.external.FlushLimiter;
import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.PatchValidator;
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.TreeModel;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.FlushCheck;
import io.twofold.replication.external.ReadCancellation;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Feature;
import io.twofold.runtime.PeerIdentity;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class DeferredWritesTest extends MongoStoreContract {
  @Test
  void sizeLimitCountsBson() {
    assertThat(validate(replace("[" + "1,".repeat(2 << 20) + "1]"))).contains(ErrorCode.TOO_LARGE);
    Edit largest =
        replace("{\"a\":[],\"b\":\"" + "x".repeat(RecordFormat.MAX_BODY_SIZE - 28) + "\"}");
    assertThat(validate(largest)).isEmpty();
    write(KEY, largest);

    assertThat(write(KEY, append("/a", "1"))).isPositive();
    assertThat(validate(append("/a", "2"))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(new Edit.Delete())).isEmpty();
    startLeader();
    assertThat(read("/a")).isEqualTo("[1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "commitTransaction | writeConcernError: {code: 100, errmsg: 'unsatisfiable'}",
        "bulkWrite | errorCode: 8"
      })
  void nextLeaderAppliesTheChangesOfAFailedFlushOnce(String command, String failure) {
    write(KEY, append("/a", "1"));
    failCommand(command, 1, failure);
    world.runUntil("the flush fails", 1_000, () -> store.findOutage(KEY) != null);

    startLeader();
    write(KEY, append("/a", "2"));

    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(findBodies()).containsExactly(BsonDocument.parse("{_id: '1234567/12', a: [1, 2]}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bulkWrite", "commitTransaction"})
  void flushThatLosesItsConnectionAppliesOnce(String command) {
    writeAndFlushArray();
    write(KEY, append("/a", "2"));
    failCommand(command, 1, "closeConnection: true");
    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bulkWrite", "commitTransaction"})
  void flushResumesAfterItsTransactionHasTimedOut(String command) {
    writeAndFlushArray();
    write(KEY, append("/a", "2"));
    failCommand(command, 1, "blockConnection: true, blockTimeMS: 5500");
    world.runUntil("the flush fails", 1_000, () -> store.findOutage(KEY) != null);
    world.runUntil("the problem ends", 1_000, () -> store.findOutage(KEY) == null);
    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void fenceRisesAfterAnOutageThatOutlastsTheTimeoutOfTheLastFlush() {
    writeAndFlushArray();
    failCommand("find", 1, "blockConnection: true, blockTimeMS: 5500");
    world.runUntil("a call fails", 3_000, () -> store.findOutage(KEY) != null);
    world.runUntil("the problem ends", 1_000, () -> store.findOutage(KEY) == null);
  }

  @Test
  void largePatchesArePlannedOneAtATimeAndOnlyWhileNeeded() {
    Patch patch = Patch.of(List.of(replace("{\"a\":\"" + "x".repeat(5 << 20) + "\"}")));
    long version = get(KEY, null).version();
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    List<Integer> validatedIndexes = new ArrayList<>();

    for (int index : List.of(0, 1, 2)) {
      ((PatchValidator) store)
          .validatePatch(KEY, version, patch, () -> index != 1, _ -> validatedIndexes.add(index));
    }
    world.runFor(300);

    assertThat(tasks).hasSize(1);
    executor = Runnable::run;
    tasks.forEach(Runnable::run);
    world.runFor(300);
    assertThat(validatedIndexes).containsExactly(0, 2);
  }

  @Test
  void committedPatchIsChargedUntilItIsFlushed() {
    write(KEY, replace("{\"a\":\"" + "x".repeat(1 << 20) + "\"}"));
    assertThat(budget.getUsedBytes()).isGreaterThan(1 << 20);

    awaitFlush();

    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void editOfALargeDocumentReadsItOnceAndThenReleasesIt() {
    write(KEY, replace("{\"a\":1,\"b\":\"" + "x".repeat(2 << 20) + "\"}"));
    awaitFlush();
    // The first read of a large document takes a second command.
    read("/a");
    world.runFor(3_000);
    database.runCommand(BsonDocument.parse("{profile: 2}"));
    Edit edit = new Edit.Assign("/a", toBytes("2"));

    assertThat(read("/a")).isEqualTo("1");
    assertThat(validate(edit)).isEmpty();
    write(KEY, edit);
    awaitFlush();

    assertThat(
            database
                .getCollection("system.profile")
                .countDocuments(BsonDocument.parse("{'command.aggregate': 'trips'}")))
        .isOne();
    assertThat(read("/a")).isEqualTo("2");
    world.runFor(3_000);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void readsPauseWhileLargeBodiesWaitForTheWorker() {
    List<ByteKey> keys =
        Stream.of("a", "b", "c", "d", "e").map(name -> DocumentKeys.encode(1, name)).toList();
    keys.forEach(key -> write(key, replace("{\"a\":\"" + "x".repeat(3 << 20) + "\"}")));
    awaitFlush();
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    List<Document> answers = new ArrayList<>();

    keys.forEach(key -> store.get(key, "/b", DocumentStore.Consistency.LINEARIZABLE, answers::add));
    world.runFor(300);
    assertThat(tasks).hasSize(3);

    executor = Runnable::run;
    tasks.forEach(Runnable::run);
    world.runUntil("each get is answered", 1_000, () -> answers.size() == keys.size());
  }

  @Test
  void newLeaderReportsNeitherServiceNorARestoreBeforeItsDatabaseAnswers() {
    DocumentDatabase silent =
        (DocumentDatabase)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DocumentDatabase.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getName" -> "silent";
                      case "getLeaderId" -> 0L;
                      default -> new CompletableFuture<>();
                    });
    List<ClusterStatus.DatabaseState> states = new ArrayList<>();

    new ExternalDocumentStore(
            records,
            silent,
            new FlushLimiter(),
            () -> catalog,
            new BodyWorker(records.loop(), Runnable::run, 0),
            new BodyWindows(memory),
            memory,
            0,
            _ -> {})
        .start((_, reported) -> states.add(reported), () -> {});
    world.runFor(1_000);

    assertThat(states)
        .isNotEmpty()
        .noneMatch(ClusterStatus.DatabaseState::isServing)
        .noneMatch(reported -> reported.problem().contains("restored"));
  }

  @Test
  void viewOutlastsAScanWhoseRequestHasEnded() {
    writeAndFlushArray();
    ShardView view = external.openView(records.loop());
    ShardView.Query query =
        new ShardView.Query(
            DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, KEY),
            new byte[] {DocumentFormat.BODY_KEYSPACE + 1},
            false,
            10,
            1 << 20);
    List<Object> outcomes = new ArrayList<>();

    for (boolean isNeeded : List.of(false, true)) {
      view.scanIfNeeded(
          query, () -> isNeeded, page -> outcomes.add(page.entries().size()), outcomes::add);
      world.runFor(100);
    }

    assertThat(outcomes).containsExactly(ReadCancellation.CAUSE, 1);
  }

  @Test
  void deletedDocumentLeavesNoRecordAndStopsNothing() {
    write(KEY, replace("{\"a\":1}"));
    awaitFlush();
    write(KEY, new Edit.Unset("/a"));
    write(KEY, new Edit.Delete());
    assertThat(findBodies()).isEmpty();
    startLeader();
    assertThat(read("")).isNull();
    world.runFor(2_000);
    assertThat(state.problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{insert: 'trips', documents: [{_id: 'new'}]}",
        "{update: 'trips', updates: [{q: {}, u: {$set: {a: null}}}]}",
        "{update: 'trips', updates: [{q: {}, u: {a: 1}}]}"
      })
  void validatorRejectsTheWriteOfAnotherProgram(String command) {
    writeAndFlushArray();
    assertThat(runCommand(command).toJson()).contains("Document failed validation");
    assertThat(findBodies()).containsExactly(parseBody("a: [1]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{delete: 'trips', deletes: [{q: {}, limit: 0}]}",
        "{findAndModify: 'trips', query: {}, remove: true}",
        "{update: 'trips', updates: [{q: {}, u: {$set: {a: [7]}}}], bypassDocumentValidation: true}"
      })
  void writeThatPassesTheValidatorStopsItsCollectionAlone(String command) {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    writeAndFlushArray();
    runCommand(command);

    awaitProblem("document \"1234567/12\" of collection trips");
    startLeader();
    List<Object> answers = new ArrayList<>();
    store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, answers::add);
    world.runFor(100);
    scanBodies(external.openView(records.loop()), answers, new ArrayList<>());
    write(DocumentKeys.encode(2, "k"), replace("{}"));
    awaitProblem("collection trips");
    assertThat(answers).isEmpty();
    assertThat(database.getCollection("other").countDocuments()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfManyDocumentsIsDetectedAlsoInATransaction(boolean isTransactional) {
    writeAndFlushArray();
    write(DocumentKeys.encode(1, "second"), replace("{}"));
    awaitFlush();
    try (ClientSession session = client.startSession()) {
      if (isTransactional) {
        session.withTransaction(() -> trips.deleteMany(session, new BsonDocument()));
      } else {
        trips.deleteMany(new BsonDocument());
      }
    }
    awaitProblem("collection trips");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{drop: 'trips'}",
        "{aggregate: 'trips', pipeline: [{$set: {a: 7}}, {$out: 'trips'}], cursor: {}, bypassDocumentValidation: true}"
      })
  void droppedOrReplacedCollectionIsReportedWithoutARequest(String command) {
    writeAndFlushArray();
    runCommand(command);
    awaitProblem("has lost collection trips");
  }

  /** A fence that is raised in a {@code mongodump} copy makes the shard refuse the original. */
  @Test
  void leaderRaisesNoFenceInADatabaseWhoseCollectionHasAnotherUuid() {
    writeAndFlushArray();
    runCommand("{aggregate: 'trips', pipeline: [{$out: 'copy'}], cursor: {}}");
    trips.drop();
    database.getCollection("copy").renameCollection(trips.getNamespace());
    world.runFor(1_000);
    awaitProblem("has lost collection trips");
    List<Long> expectedFences = readFences();

    restartNode();
    awaitProblem("has lost collection trips");

    assertThat(readFences()).isNotEmpty().isEqualTo(expectedFences);
  }

  @Test
  void unflushedCommitIsAppliedOnceItsCollectionIsRenamedBack() {
    writeAndFlushArray();
    write(KEY, append("/a", "2"));
    MongoCollection<?> renamed = database.getCollection("renamed");
    trips.renameCollection(renamed.getNamespace());
    world.runFor(1_000);
    awaitProblem("has lost collection trips");

    renamed.renameCollection(trips.getNamespace());
    awaitProblem("was renamed");
    acceptContents();

    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void retryableWriteThatBypassesTheValidatorIsDetected() {
    writeAndFlushArray();

    trips.updateOne(
        new BsonDocument(),
        BsonDocument.parse("{$set: {a: [7]}}"),
        new UpdateOptions().bypassDocumentValidation(true));

    awaitProblem("document \"1234567/12\" of collection trips");
  }

  @ParameterizedTest
  @CsvSource({"1234567/12, false", "1234567/12, true", "new, false"})
  void transactionThatBypassesTheValidatorIsDetected(String id, boolean restartsNode) {
    writeAndFlushArray();
    write(KEY, append("/a", "2"));
    awaitFlush();

    try (ClientSession session = client.startSession()) {
      session.withTransaction(
          () ->
              trips.updateOne(
                  session,
                  Filters.eq(id),
                  BsonDocument.parse("{$set: {a: [7]}}"),
                  new UpdateOptions().upsert(true).bypassDocumentValidation(true)));
    }
    if (restartsNode) {
      restartNode();
    }

    awaitProblem("document \"" + id + "\" of collection trips");
  }

  @Test
  void flushesOfEarlierLeadersStopNothing() {
    for (int leaderIndex = 0; leaderIndex < 4; leaderIndex++) {
      write(DocumentKeys.encode(1, "deleted"), replace("{}"));
      write(KEY, append("/a", "" + leaderIndex));
      awaitFlush();
      write(DocumentKeys.encode(1, "deleted"), new Edit.Delete());
      awaitFlush();
      restartNode();
    }
    world.runFor(2_000);

    assertThat(state.problem()).isNull();
    assertThat(findBodies()).containsExactly(parseBody("a: [0, 1, 2, 3]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{delete: 'trips', deletes: [{q: {}, limit: 0}]}",
        "{update: 'trips', updates: [{q: {}, u: {$set: {a: [7]}}}], bypassDocumentValidation: true}"
      })
  void readBeforeThePeriodicCheckReturnsNoForeignState(String command) {
    writeAndFlushArray();
    startLeader();
    world.runFor(20);
    ShardView view = external.openView(records.loop());
    runCommand(command);

    List<Object> answers = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    scanBodies(view, answers, failures);
    store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, answers::add);
    world.runFor(100);

    assertThat(answers).isEmpty();
    assertThat(failures).singleElement().asString().contains("another program");
    assertThat(store.findOutage(KEY)).contains("another program");
  }

  @Test
  void commitBeforeThePeriodicCheckSurvivesTheRepair() {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    startLeader();
    write(KEY, append("/a", "2"));
    setArrayWithBypass("[7]");

    awaitProblem("collection trips");
    trips.replaceOne(
        new BsonDocument(), original, new ReplaceOptions().bypassDocumentValidation(true));
    world.runFor(2_000);
    acceptContents();

    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void writeThatIsAcceptedBetweenTwoChecksInvalidatesTheCacheAndOlderViews() {
    writeAndFlushArray();
    assertThat(read("/a")).isEqualTo("[1]");
    ShardView view = external.openView(records.loop());
    setArrayWithBypass("[7]");
    try (MongoStore otherNode = createStore()) {
      DocumentDatabase shard = otherNode.getDatabase(SHARD);
      assertThat(shard.findForeignWrites(catalog, Set.of()).join().stopped()).hasSize(1);
    }
    acceptContents();
    world.runFor(5_000);

    assertThat(read("/a")).isEqualTo("[7]");
    List<String> failures = new ArrayList<>();
    scanBodies(view, new ArrayList<>(), failures);
    world.runFor(100);
    assertThat(failures).singleElement().asString().contains("another program");
  }

  @Test
  void acceptedWriteThatKeepsTheVersionRaisesTheCountOfItsCollectionAlone() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    writeAndFlushArray();
    long version = get(KEY, null).version();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");
    acceptContents();

    assertThat(read("/a")).isEqualTo("[7]");
    assertThat(get(KEY, null).version()).isEqualTo(version);
    assertThat(store.getInvalidationCount(KEY)).isOne();
    assertThat(store.getInvalidationCount(DocumentKeys.encode(2, "k"))).isZero();
  }

  @Test
  void acceptedWriteIsServedOnlyOnceEveryShardHasStoppedServingTheEarlierState() {
    mongo.close();
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    mongo = createStore(2);
    startLeader();
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");
    setAccepted();
    world.runFor(5_000);

    assertThat(store.findOutage(KEY)).contains("document shards [1]");
    assertThat(store.findOutage(DocumentKeys.encode(2, "k"))).isNull();

    DocumentDatabase otherShard = mongo.getDatabase(ShardId.of(Role.DOCUMENT, 1));
    otherShard.findForeignWrites(catalog, Set.of()).join();
    otherShard.findForeignWrites(catalog, Set.of(1)).join();
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
    assertThat(read("/a")).isEqualTo("[7]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedWriteIsServedOnlyOnceEarlierIntentsAreResolved(boolean changesLeader) {
    writeAndFlushArray();
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");
    setAccepted();
    if (changesLeader) {
      restartNode();
    }
    world.runFor(5_000);
    assertThat(store.findOutage(KEY)).contains("document shards [0]");

    compareAndSet(KEY, version, DocumentStore.NO_ATTACHMENT, append("/a", "2"));
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
    assertThat(findBodies()).containsExactly(parseBody("a: [7, 2]"));
  }

  @Test
  void acceptedWriteIsServedOnlyOnceItIsPublished() {
    writeAndFlushArray();
    for (String array : List.of("[7]", "[8]")) {
      List<CompletableFuture<Integer>> calls = new CopyOnWriteArrayList<>();
      mongo.setAcceptancePublisher(
          _ -> {
            calls.add(new CompletableFuture<>());
            return calls.getLast();
          });
      setArrayWithBypass(array);
      awaitProblem("collection trips");
      assertThat(calls).isEmpty();

      setAccepted();
      awaitProblem("change feed");
      calls.getFirst().completeExceptionally(new IllegalStateException("no leader"));
      awaitProblem("change feed");
      calls.getLast().complete(1);

      world.runUntil("the problem ends", 5_000, () -> state.isServing());
      assertThat(calls).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void insertBetweenTheCheckAndTheCreationStopsTheCollection(boolean followsAbandonedAttachment) {
    catalog = catalog.apply(new SchemaChange.DropCollection("trips"));
    world.runFor(300);
    if (followsAbandonedAttachment) {
      runCommand("{create: 'trips'}");
      mongo.attach("trips").join();
    }
    Catalog next = catalog.apply(new SchemaChange.CreateCollection("trips"));
    mongo.checkCatalog(catalog, next).join();
    runCommand("{insert: 'trips', documents: [{_id: 'k'}]}");
    catalog = next;
    ByteKey key = DocumentKeys.encode(2, "k");
    List<Document> answers = new ArrayList<>();

    store.get(key, "", DocumentStore.Consistency.LINEARIZABLE, answers::add);
    world.runFor(2_000);

    assertThat(answers).isEmpty();
    assertThat(store.findOutage(key)).contains("document \"k\" of collection trips");
    acceptContents();
    assertThat(get(key, "").value()).isEqualTo(toBytes("{}"));
  }

  @Test
  void writeThatIsAcceptedDuringAnOutageRaisesTheCount() {
    writeAndFlushArray();
    failCommand("bulkWrite", 1, "errorCode: 8");
    world.runUntil("a call fails", 3_000, () -> store.findOutage(KEY) != null);
    setArrayWithBypass("[7]");
    try (MongoStore otherNode = createStore()) {
      assertThat(otherNode.getDatabase(SHARD).findForeignWrites(catalog, Set.of()).join().stopped())
          .hasSize(1);
    }
    acceptContents();

    assertThat(read("/a")).isEqualTo("[7]");
    assertThat(store.getInvalidationCount(KEY)).isPositive();
  }

  @Test
  void commitToADeletedDocumentIsKeptUntilTheOperatorAcceptsTheRepair() {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    write(KEY, append("/a", "2"));
    trips.deleteMany(new BsonDocument());
    awaitProblem("collection trips");
    startLeader();
    awaitProblem("collection trips");
    assertThat(state.unflushedCount()).isOne();
    assertThat(trips.countDocuments()).isZero();

    trips.insertOne(original, new InsertOneOptions().bypassDocumentValidation(true));
    world.runFor(2_000);
    acceptContents();

    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void acceptanceImmediatelyAfterTheRepairResumesTheCollection() {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    trips.deleteMany(new BsonDocument());
    awaitProblem("collection trips");

    // Simulated time does not advance, so no poll of the change stream separates these writes.
    trips.insertOne(original, new InsertOneOptions().bypassDocumentValidation(true));
    setAccepted();
    world.runFor(5_000);

    assertSoftly(softly -> softly.assertThat(state.isServing()).as("%s", state).isTrue());
  }

  @Test
  void acceptanceImmediatelyAfterTheRepairOfAnotherDocumentResumesTheCollection() {
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");

    trips.insertOne(
        BsonDocument.parse("{_id: 'other'}"),
        new InsertOneOptions().bypassDocumentValidation(true));
    setAccepted();
    world.runFor(5_000);

    assertSoftly(softly -> softly.assertThat(state.isServing()).as("%s", state).isTrue());
  }

  @Test
  void acceptanceImmediatelyAfterTheRepairOfSeveralDocumentsResumesTheCollection() {
    writeAndFlushArray();
    write(DocumentKeys.encode(1, "other"), replace("{}"));
    awaitFlush();
    List<BsonDocument> originals = trips.find().into(new ArrayList<>());
    trips.deleteMany(new BsonDocument());
    awaitProblem("collection trips");

    trips.insertMany(originals, new InsertManyOptions().bypassDocumentValidation(true));
    setAccepted();
    world.runFor(5_000);

    assertThat(state.isServing()).as("%s", state).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceCoversAnOverwriteOfDocumentsOnlyIfTheyCausedTheCurrentStop(boolean isLaterStop) {
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    insertWithBypass("first");
    insertWithBypass("second");
    awaitProblem("document \"second\"");
    if (isLaterStop) {
      acceptContents();
    }
    insertWithBypass("third");
    awaitProblem("collection trips");

    trips.deleteMany(BsonDocument.parse("{_id: {$in: ['first', 'second', 'third']}}"));
    setArrayWithBypass("[1]");
    setAccepted();
    world.runFor(5_000);

    assertThat(state.isServing()).as("%s", state).isEqualTo(!isLaterStop);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceCoversATransactionOfManyInsertsOnlyIfItDeletesNothing(boolean hasDelete) {
    writeAndFlushArray();
    insertWithBypass("first");
    awaitProblem("document \"first\"");

    try (ClientSession session = client.startSession()) {
      session.startTransaction();
      trips.insertMany(
          session,
          IntStream.range(0, 10_001)
              .mapToObj(index -> new BsonDocument("_id", new BsonString("inserted" + index)))
              .toList(),
          new InsertManyOptions().bypassDocumentValidation(true));
      if (hasDelete) {
        trips.deleteOne(session, BsonDocument.parse("{_id: '1234567/12'}"));
      }
      session.commitTransaction();
    }
    setAccepted();
    world.runFor(5_000);

    assertThat(state.isServing()).as("%s", state).isEqualTo(!hasDelete);
  }

  @Test
  void acceptanceDoesNotCoverAnUnreportedDeleteOfAnotherDocument() {
    writeAndFlushArray();
    write(DocumentKeys.encode(1, "other"), replace("{}"));
    awaitFlush();
    BsonDocument original = trips.findOneAndDelete(BsonDocument.parse("{_id: '1234567/12'}"));
    awaitProblem("collection trips");

    trips.deleteOne(BsonDocument.parse("{_id: 'other'}"));
    trips.insertOne(original, new InsertOneOptions().bypassDocumentValidation(true));
    setAccepted();
    world.runFor(5_000);

    awaitProblem("collection trips");
  }

  @Test
  void acceptanceImmediatelyAfterAnUpdateOfAnotherDocumentResumesTheCollection() {
    writeAndFlushArray();
    write(DocumentKeys.encode(1, "other"), replace("{}"));
    awaitFlush();
    trips.deleteOne(BsonDocument.parse("{_id: 'other'}"));
    awaitProblem("collection trips");

    setArrayWithBypass("[7]");
    setAccepted();
    world.runFor(5_000);

    assertSoftly(softly -> softly.assertThat(state.isServing()).as("%s", state).isTrue());
  }

  @Test
  void writeImmediatelyAfterTheAcceptanceStopsTheCollectionAgain() {
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");

    setAccepted();
    setArrayWithBypass("[8]");
    world.runFor(5_000);

    awaitProblem("collection trips");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key: {'a.tags.$**': 1}",
        "key: {'$**': 1}, wildcardProjection: {_id: 1, 'a.data': 0}",
        "key: {'$**': 1}, wildcardProjection: {_id: 0, a: {tags: true}}"
      })
  void onlyCoveredNestedPathsCountTowardTheWildcardLimit(String definition) {
    writeAndFlushArray();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', " + definition + "}]}");
    world.runFor(3_000);
    String value = "{\"" + "n".repeat(10_000) + "\":[" + "0,".repeat(4_000) + "0]}";

    assertThat(validate(replace("{\"a\":[{\"data\":" + value + "}]}"))).isEmpty();
    assertThat(validate(replace("{\"a\":[{\"tags\":" + value + "}]}")))
        .contains(ErrorCode.TOO_LARGE);
  }

  @Test
  void groupMemberThatExceedsTheSizeLimitIsRejectedAlthoughALaterOneRemovesTheExcess() {
    write(
        KEY, replace("{\"a\":[],\"b\":\"" + "x".repeat(RecordFormat.MAX_BODY_SIZE - 100) + "\"}"));
    awaitFlush();
    Edit excess = append("/a", '"' + "y".repeat(200) + '"');

    assertThat(validate(excess)).contains(ErrorCode.TOO_LARGE);
    assertThat(findRejectedGroupEdit(excess, new Edit.Unset("/a/0"))).contains(0);
    assertThat(findRejectedGroupEdit(excess, new Edit.Assign("/b", toBytes("1")))).contains(0);
  }

  @Test
  void groupMemberThatAnIndexRefusesIsRejectedAlthoughALaterOneRemovesTheCause() {
    write(KEY, replace("{\"a\":{\"$symbol\":\"x\",\"other\":1}}"));
    awaitFlush();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}}, {name: 'w', key: {'$**': 1}}]}");
    world.runFor(3_000);
    Edit valid = new Edit.Assign("/b", toBytes("1"));

    for (Edit invalid :
        List.of(
            new Edit.Assign("/a", toBytes("{\"$symbol\":\"x\"}")),
            new Edit.Unset("/a/other"),
            new Edit.Assign("/a", toBytes('"' + Character.toString(0xFDFA).repeat(520_000) + '"')),
            new Edit.Assign("/a/" + "n".repeat(900), toBytes("[" + "0,".repeat(40_000) + "0]")))) {
      assertThat(validate(invalid)).isPresent();
      assertThat(findRejectedGroupEdit(valid, invalid, new Edit.Unset("/a"), valid)).contains(1);
    }
    assertThat(findRejectedGroupEdit(valid, valid, new Edit.Unset("/a"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "[{},[]]"})
  void groupsOfStorableEditsAreNotRejected(String initialJson) {
    TreeModel model = new TreeModel(new SplittableRandom(1));
    for (int groupIndex = 0; groupIndex < 50; groupIndex++) {
      List<Edit> edits = new ArrayList<>(List.of(replace(initialJson)));
      model.tryApply(edits.toArray(Edit[]::new));
      for (int step = 0; step < 20; step++) {
        Edit[] patch = model.generatePatch();
        if (Stream.of(patch).noneMatch(Edit::discardsBody) && model.tryApply(patch)) {
          edits.addAll(List.of(patch));
        }
      }
      assertThat(findRejectedGroupEdit(edits.toArray(Edit[]::new))).isEmpty();
    }
  }

  @Test
  void appendsCountTowardTheCollationLimitTogether() {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}}]}");
    world.runFor(3_000);
    String text = '"' + Character.toString(0xFDFA).repeat(260_000) + '"';
    assertThat(validate(append("/a", text))).isEmpty();
    write(KEY, append("/a", text));
    awaitFlush();

    assertThat(validate(append("/a", text))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(append("/b", text))).isEmpty();
  }

  @Test
  void deleteWhileTheCollectionHasAnotherNameStopsIt() {
    writeAndFlushArray();
    MongoCollection<?> renamed = database.getCollection("renamed");
    trips.renameCollection(renamed.getNamespace());
    renamed.deleteMany(new BsonDocument());
    renamed.renameCollection(trips.getNamespace());

    awaitProblem("was renamed");
    acceptContents();
    assertThat(read("")).isNull();
  }

  @Test
  void flushWhoseChangeEventIsTooLargeStopsNothingAfterTwoRestarts() {
    for (int value = 0; value < 2; value++) {
      write(KEY, replace(createBodyWithLongPaths(value)));
      awaitFlush();
    }
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restartNode();
      world.runFor(1_000);
    }
    assertThat(state.problem()).isNull();
  }

  @Test
  void foreignWriteWhoseChangeEventIsTooLargeCanBeAccepted() {
    write(KEY, replace(createBodyWithLongPaths(0)));
    awaitFlush();
    trips.updateOne(
        new BsonDocument(),
        List.of(
            BsonDocument.parse(
                "{$replaceWith: {$mergeObjects: ['$$ROOT', {$literal: "
                    + createBodyWithLongPaths(1)
                    + "}]}}")),
        new UpdateOptions().bypassDocumentValidation(true));

    awaitProblem("collection trips");
    acceptContents();
    assertThat(store.findOutage(KEY)).isNull();
  }

  @Test
  void gapInTheChangeStreamStopsEachCollection() {
    writeAndFlushArray();
    // The open cursor, the saved position and the last checked position are all lost.
    failCommand("getMore', 'aggregate", 3, "errorCode: 286");
    awaitProblem("the oplog no longer");
    acceptContents();
    assertThat(read("/a")).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a: null",
        "_twofold: 7, a: 1",
        "_twofold: {version: 'x'}, a: [1]",
        "_twofold: {version: 0}, a: [1]",
        "_twofold: {version: -1}, a: [1]",
        "_twofold: {version: NumberLong('9000000000000000000')}, a: [1]",
        "_twofold: {version: 5, intent: BinData(0, 'AAAA')}, a: [1]"
      })
  void damagedDocumentIsNamedAndKeepsItsCommit(String fields) {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    write(KEY, append("/a", "2"));
    BsonDocument damaged = original.clone();
    damaged.putAll(parseBody(fields));
    replaceUndetected("trips", damaged);
    startLeader();
    List<Document> answers = new ArrayList<>();
    store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, answers::add);

    awaitProblem("1234567/12");
    assertThat(answers).isEmpty();
    replaceUndetected("trips", original);
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void readFailureEndsAfterTheRepairAlthoughItsRequestHasEnded() {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    replaceUndetected("trips", original.clone().append("_twofold", parseBody("version: 'x'")));
    startLeader();
    long deadlineMs = world.nowMs() + 1_000;
    store.getIfNeeded(KEY, "", () -> world.nowMs() < deadlineMs, _ -> {});
    awaitProblem("1234567/12");

    replaceUndetected("trips", original);

    world.runUntil("the problem ends", 5_000, () -> store.findOutage(KEY) == null);
  }

  @Test
  void preparedPatchThatNoLongerAppliesWaitsForTheRepair() {
    writeAndFlushArray();
    BsonDocument original = trips.find().first();
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    replaceUndetected("trips", original.clone().append("a", BsonNull.VALUE));
    startLeader();
    List<Long> results = new ArrayList<>();
    store.compareAndSet(
        KEY, version, List.of(append("/a", "2")), DocumentStore.NO_ATTACHMENT, results::add);

    awaitProblem("1234567/12");
    assertThat(results).isEmpty();
    replaceUndetected("trips", original);
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
    assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
  }

  @Test
  void documentThatIsNestedBeyondTheLimitHaltsNothing() {
    writeAndFlushArray();
    replaceUndetected("trips", parseBody("a: " + "[".repeat(170) + "]".repeat(170)));
    startLeader();
    write(KEY, new Edit.Assign("/b", toBytes("1")));
    awaitFlush();
    assertThat(read("/a" + "/0".repeat(50))).isEqualTo("[".repeat(120) + "]".repeat(120));
  }

  @Test
  void nextLeaderEndsTheTransactionThatHoldsTheFence() {
    writeAndFlushArray();
    MongoCollection<BsonDocument> metadata =
        database.getCollection(Registration.COLLECTION, BsonDocument.class);
    try (ClientSession dead = client.startSession()) {
      Bson fence = Filters.exists("fence");
      metadata.updateOne(
          fence, Updates.set(FencingTokens.SESSION, dead.getServerSession().getIdentifier()));
      dead.startTransaction();
      metadata.updateOne(dead, fence, Updates.inc("fence", 1));
      startLeader();
      write(KEY, append("/a", "2"));

      assertThat(findBodies()).containsExactly(parseBody("a: [1, 2]"));
      assertThatThrownBy(dead::commitTransaction).hasMessageContaining("NoSuchTransaction");
    }
  }

  @Test
  void replacedLeaderWritesNothing() {
    writeAndFlushArray();
    DocumentDatabase.Write delete =
        new DocumentDatabase.Write(KEY, get(KEY, null).version(), DocumentDatabase.NO_RECORD, null);
    assertThat(mongo.getDatabase(SHARD).write(catalog, List.of(delete), 0, 1).join())
        .isEqualTo(new DocumentDatabase.WriteResult.Fenced());
    assertThat(findBodies()).containsExactly(parseBody("a: [1]"));
  }

  @Test
  void commitThatAnIndexRejectsIsReportedUntilTheIndexIsDropped() {
    writeAndFlushArray();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, unique: true}]}");
    write(DocumentKeys.encode(1, "second"), replace("{\"a\":[1]}"));

    awaitUnstorable("duplicate key");

    trips.dropIndex("i");
    world.runUntil("the problem ends", 5_000, () -> state.problem() == null);
    assertThat(findBodies()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void symbolIsRejectedBeforeTheVoteOnlyUnderAnIndexWithACollation(boolean restartsNode) {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}}]}");
    world.runFor(3_000);
    if (restartsNode) {
      restartNode();
    }
    String symbol = "{\"$symbol\":\"x\"}";

    assertThat(validate(append("/a", symbol))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(replace("{\"a\":{\"b\":" + symbol + "}}")))
        .contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(append("/a", "\"x\""))).isEmpty();
    assertThat(validate(append("/b", symbol))).isEmpty();

    runCommand("{dropIndexes: 'trips', index: 'i'}");
    world.runFor(3_000);
    assertThat(validate(append("/a", symbol))).isEmpty();
  }

  @Test
  void indexThatIsCreatedBetweenAVoteAndItsFlushLeavesTheCollectionServing() {
    writeAndFlushArray();
    Edit edit = append("/a", "{\"$symbol\":\"x\"}");
    assertThat(validate(edit)).isEmpty();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}}]}");

    write(KEY, edit);
    world.runFor(5_000);

    assertSoftly(softly -> softly.assertThat(state.isServing()).as("%s", state).isTrue());
  }

  /** A congested store makes its shard refuse writes to every collection with OVERLOADED. */
  @Test
  void unflushedCommitsOfAStoppedCollectionDoNotCongestTheStore() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    writeAndFlushArray();
    List<ByteKey> keys = Stream.of("a", "b", "c").map(id -> DocumentKeys.encode(1, id)).toList();
    List<Long> versions = keys.stream().map(key -> get(key, null).version()).toList();
    List<Edit> patch =
        List.of(replace("{\"a\":{\"$symbol\":\"x\"},\"b\":\"" + "x".repeat(11 << 20) + "\"}"));
    List<Long> committedVersions = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      store.compareAndSet(
          keys.get(index), versions.get(index), patch, new byte[0], committedVersions::add);
    }
    // No flush of these commits passes this write, which stops the collection.
    insertWithBypass("foreign");
    world.runUntil("the collection stops", 10_000, () -> store.findOutage(KEY) != null);
    assertThat(committedVersions).hasSameSizeAs(keys).allMatch(version -> version > 0);

    world.runFor(3_000);

    assertThat(store.findOutage(DocumentKeys.encode(2, "k"))).isNull();
    assertSoftly(softly -> softly.assertThat(store.isCongested()).isFalse());
  }

  @Test
  void documentWhosePathsOverflowAWildcardIndexIsRejectedBeforeTheVote() {
    String path = "/" + "n".repeat(1_000);
    String elements = "[" + "{\"a\":0},".repeat(20_000) + "{}]";
    Edit longName = replace("{\"" + "n".repeat(30_000) + "\":" + elements + "}");
    assertThat(validate(longName)).isEmpty();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {'$**': 1}}]}");
    world.runFor(3_000);

    assertThat(validate(longName)).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(append(path, elements))).isEmpty();
    write(KEY, append(path, elements));
    awaitFlush();
    assertThat(validate(append(path, elements))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(new Edit.Delete())).isEmpty();
  }

  @Test
  void stringWhoseCollationKeyIsTooLargeIsRejectedBeforeTheVote() {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {name: 1}, collation: {locale: 'en'}}]}");
    world.runFor(3_000);

    // U+FDFA has 3 bytes in UTF-8, and expands to 18 collation elements.
    Optional<ErrorCode> error =
        validate(replace("{\"name\":\"" + Character.toString(0xFDFA).repeat(5_500_000) + "\"}"));

    assertSoftly(softly -> softly.assertThat(error).contains(ErrorCode.TOO_LARGE));
  }

  @Test
  void fieldThatAWildcardIndexExcludesDoesNotCountTowardItsLimit() {
    String elements = "[" + "0,".repeat(40_000) + "0]";
    write(KEY, replace("{\"telemetry\":{\"" + "n".repeat(1_000) + "\":" + elements + "}}"));
    awaitFlush();
    Edit edit = new Edit.Assign("/state", toBytes("1"));
    assertThat(validate(edit)).isEmpty();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {'$**': 1}, wildcardProjection: {telemetry: 0}}]}");
    world.runFor(3_000);

    Optional<ErrorCode> error = validate(edit);

    assertSoftly(softly -> softly.assertThat(error).isEmpty());
  }

  @Test
  void documentThatAPartialIndexOmitsCountsTowardItsLimit() {
    // A delete makes the server generate the document's keys, whatever the filter says.
    write(KEY, replace("{\"" + "n".repeat(1_000) + "\":[" + "0,".repeat(40_000) + "0]}"));
    awaitFlush();
    Edit edit = new Edit.Assign("/state", toBytes("1"));
    assertThat(validate(edit)).isEmpty();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {'$**': 1}, partialFilterExpression: {state: 2}}]}");
    world.runFor(3_000);

    assertThat(validate(edit)).contains(ErrorCode.TOO_LARGE);
  }

  @Test
  void documentThatAPartialIndexOmitsMayHaveASymbol() {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}, partialFilterExpression: {state: 2}}]}");
    world.runFor(3_000);

    Optional<ErrorCode> error = validate(replace("{\"a\":{\"$symbol\":\"x\"},\"state\":1}"));

    assertSoftly(softly -> softly.assertThat(error).isEmpty());
  }

  @Test
  void documentWithASymbolCannotEnterAPartialIndexWithACollation() {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, collation: {locale: 'en'}, partialFilterExpression: {states: 2, _id: '1234567/12'}}]}");
    world.runFor(3_000);
    write(KEY, replace("{\"a\":{\"$symbol\":\"x\"},\"states\":[1]}"));
    awaitFlush();

    assertThat(validate(append("/states", "3"))).isEmpty();
    assertThat(validate(append("/states", "2"))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(new Edit.Assign("/states", toBytes("2"))))
        .contains(ErrorCode.TYPE_MISMATCH);
    assertThat(findRejectedGroupEdit(append("/states", "2"), new Edit.Unset("/states/1")))
        .contains(0);
    write(KEY, new Edit.Delete());
    awaitFlush();
    assertThat(trips.countDocuments()).isZero();
  }

  @Test
  void readsThatKeepFailingAreReportedWhileTheFenceRises() {
    writeAndFlushArray();
    startLeader();
    world.runFor(100);
    failCommand("aggregate", 1_000, "errorCode: 13, namespace: '" + trips.getNamespace() + "'");
    store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, _ -> {});
    try {
      awaitProblem("Unauthorized");
    } finally {
      failCommand("aggregate", 0, "errorCode: 13");
    }
  }

  @Test
  void foreignValidatorStopsOnlyItsCollectionUntilItIsRemoved() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("notes"));
    writeAndFlushArray();

    database.runCommand(BsonDocument.parse("{collMod: 'trips', validator: {a: {$exists: true}}}"));
    awaitProblem("guard of collection trips");
    assertThat(store.findOutage(DocumentKeys.encode(2, "note"))).isNull();

    database.runCommand(BsonDocument.parse("{collMod: 'trips', validator: {}}"));
    world.runUntil("the collection serves", 5_000, () -> state.isServing());
    assertThatThrownBy(() -> trips.insertOne(new BsonDocument()))
        .hasMessageContaining("validation");
  }

  @Test
  void collectionIsCreatedResumedAndDroppedWithoutCollectionScans() {
    MongoDatabase admin = client.getDatabase("admin");
    admin.runCommand(BsonDocument.parse("{setParameter: 1, notablescan: true}"));
    try {
      writeAndFlushArray();
      trips.deleteMany(new BsonDocument());
      awaitProblem("collection trips");
      acceptContents();
      catalog = catalog.apply(new SchemaChange.DropCollection("trips"));
      world.runFor(1_000);
      assertThat(database.listCollectionNames()).doesNotContain("trips");
    } finally {
      admin.runCommand(BsonDocument.parse("{setParameter: 1, notablescan: false}"));
    }
  }

  /** Release 0.6.0 has voted for such writes if they had a condition or an expression. */
  @ParameterizedTest
  @ValueSource(strings = {"replace", "edit", "delete"})
  void committedValueThatBsonLacksIsReadableUntilAWriteRepairsIt(String repair) {
    String number = "17.0850000000000000000000000000000034";
    writeAndFlushArray();
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    startLeader();
    compareAndSet(
        KEY, version, DocumentStore.NO_ATTACHMENT, new Edit.Assign("/fare", toBytes(number)));
    awaitUnstorable("cannot store the number");

    restartNode();
    awaitUnstorable("1234567/12");
    assertThat(read("/fare")).isEqualTo(number);
    // A flush check waits for the first sweep of attachments.
    store.scanKeys(DocumentKeys.MIN_KEY, DocumentStore.KeyFilter.WITH_ATTACHMENT, 1, _ -> {});
    world.runFor(100);
    assertThat(external.findFlushProblem(new FlushCheck(1, 0)))
        .contains("1234567/12", "collection attach");
    List<Object> pages = new ArrayList<>();
    scanBodies(external.openView(records.loop()), pages, new ArrayList<>());
    world.runFor(100);
    assertThat(((ShardView.Page) pages.getFirst()).entries().getFirst().value())
        .asString()
        .contains(number);
    assertThat(validate(append("/a", "2"))).contains(ErrorCode.TYPE_MISMATCH);
    write(DocumentKeys.encode(1, "other"), replace("{}"));
    assertThat(findBodies()).hasSize(2);

    Edit edit =
        switch (repair) {
          case "replace" -> replace("{\"a\":[1],\"fare\":17}");
          case "edit" -> new Edit.Assign("/fare", toBytes("17"));
          default -> new Edit.Delete();
        };
    assertThat(validate(edit)).isEmpty();
    write(KEY, edit);
    world.runUntil("the problem ends", 5_000, () -> state.problem() == null);
    assertThat(findBodies().contains(parseBody("a: [1], fare: 17")))
        .isEqualTo(!repair.equals("delete"));
    assertThat(findBodies()).hasSize(repair.equals("delete") ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unstorableDocumentHasItsWriteTime(boolean hasRecord) {
    long writeTimeMs = 1_000_000;
    external.setWriteClock(() -> writeTimeMs);
    if (hasRecord) {
      writeAndFlushArray();
    }
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    compareAndSet(
        KEY,
        version,
        DocumentStore.NO_ATTACHMENT,
        replace("{\"fare\":17.0850000000000000000000000000000034}"));
    awaitUnstorable("cannot store the number");

    List<WriteTimeStore.Stamp> stamps =
        await(callback -> external.scanWriteTimes(DocumentKeys.encode(1, ""), 10, callback));

    assertThat(stamps)
        .containsExactly(new WriteTimeStore.Stamp(KEY, get(KEY, null).version(), writeTimeMs));
  }

  @Test
  void manyRejectedCommitsAdmitOnlyRepairsAndDelayNoOtherCollection() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    writeAndFlushArray();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, unique: true}]}");
    Draft put = new Draft(Outline.ABSENT);
    put.tryApply(replace("{}"));
    ByteKey rejectedKey = DocumentKeys.encode(1, "0");
    for (int index = 0; index < 64; index++) {
      write(DocumentKeys.encode(1, "" + index), replace("{\"a\":1}"));
    }
    world.runUntil("writes are refused", 10_000, () -> external.findWriteRefusal(KEY, put) != null);
    assertThat(external.findWriteRefusal(rejectedKey, put)).isNull();
    assertThat(external.findWriteRefusal(KEY, new Draft(Outline.ABSENT))).isNull();
    assertThat(external.findWriteRefusal(DocumentKeys.encode(2, "k"), put)).isNull();

    write(DocumentKeys.encode(2, "k"), replace("{}"));
    write(rejectedKey, replace("{\"a\":2}"));
    assertThat(findBodies()).hasSize(2);
    assertThat(database.getCollection("other").countDocuments()).isOne();

    trips.dropIndex("i");
    world.runUntil("the problem ends", 10_000, () -> state.problem() == null);
    assertThat(findBodies()).hasSize(65);
  }

  @Test
  void appendInsideAnArrayIsCheckedAgainstTheIndexesOnItsPath() {
    write(KEY, replace("{\"legs\":[{\"stops\":[]}]}"));
    awaitFlush();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {'legs.stops.at': '2dsphere'}}]}");
    world.runFor(3_000);
    write(KEY, append("/legs/0/stops", "{\"at\":[10.7,59.9]}"));
    awaitFlush();

    assertThat(validate(append("/legs/0/stops", "{\"at\":[37.8,-122.4]}")))
        .contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(append("/legs/0/stops", "{\"at\":[-122.4,37.8]}"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void partialIndexWithAFilterOnTheIdRejectsOnlyItsDocuments(String minId) {
    writeAndFlushArray();
    runCommand(
        "{createIndexes: 'trips', indexes: [{name: 'i', key: {at: '2dsphere'}, partialFilterExpression: {_id: {$gte: '%s'}}}]}"
            .formatted(minId));
    world.runFor(3_000);

    assertThat(validate(replace("{\"at\":[37.8,-122.4]}")).isPresent())
        .isEqualTo(minId.equals("1"));
    assertThat(validate(replace("{\"at\":[-122.4,37.8]}"))).isEmpty();
    assertThat(findBodies()).containsExactly(parseBody("a: [1]"));
  }

  @Test
  void decimalIsRejectedBeforeTheVoteUnderAnIndexOfVersion1() {
    writeAndFlushArray();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, v: 1}]}");
    world.runFor(3_000);

    assertThat(validate(append("/a", "12.50"))).contains(ErrorCode.TYPE_MISMATCH);
    assertThat(validate(append("/a", "12.5"))).isEmpty();
  }

  @Test
  void abortedInsertKeepsTheAcceptedDocumentOfAnotherProgram() {
    write(DocumentKeys.encode(1, "other"), replace("{}"));
    awaitFlush();
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    insertWithBypass("1234567/12");
    awaitProblem("collection trips");
    compareAndSet(KEY, version, DocumentStore.NO_ATTACHMENT);
    acceptContents();

    assertThat(read("")).isEqualTo("{}");
    world.runFor(3_000);
    assertThat(findBodies()).hasSize(2);
  }

  @Test
  void unsetAfterAnAcceptedDeleteCreatesNoDocument() {
    writeAndFlushArray();
    write(KEY, new Edit.Unset("/a"));
    trips.deleteMany(new BsonDocument());
    awaitProblem("collection trips");
    acceptContents();

    assertThat(get(KEY, null).outline().exists()).isFalse();
    world.runFor(3_000);
    assertThat(findBodies()).isEmpty();
  }

  @Test
  void viewFromAStopIsRefusedAfterTheAcceptance() {
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");
    ShardView stoppedView = external.openView(records.loop());
    acceptContents();

    List<Object> pages = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    scanBodies(stoppedView, pages, failures);
    scanBodies(external.openView(records.loop()), pages, failures);
    world.runFor(100);
    assertThat(failures).singleElement().asString().contains("before its collection resumed");
    assertThat(pages).hasSize(1);
  }

  /** The second shard is either there at the finding, or the child of a later split. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void acceptanceIsPublishedOnlyOnceNoShardIsPending(int initialShardCount) {
    mongo.close();
    mongo = createStore(initialShardCount);
    List<Integer> publishedIds = new CopyOnWriteArrayList<>();
    mongo.setAcceptancePublisher(id -> CompletableFuture.completedFuture(publishedIds.add(id)));
    startLeader();
    writeAndFlushArray();
    setArrayWithBypass("[7]");
    awaitProblem("collection trips");
    mongo.setShardMapSource(() -> ShardMap.createFounding(new ShardCounts(1, 1, 2)));
    setAccepted();
    world.runFor(5_000);
    assertThat(publishedIds).isEmpty();

    DocumentDatabase otherShard = mongo.getDatabase(ShardId.of(Role.DOCUMENT, 1));
    otherShard.findForeignWrites(catalog, Set.of()).join();
    otherShard.findForeignWrites(catalog, Set.of(1)).join();
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
    assertThat(publishedIds).containsExactly(1);
  }

  @Test
  void onlyTheUpdatedDocumentCountsFromAnotherProgramsWrite() {
    long writeTimeMs = 1_000_000;
    Edit put = new Edit.Replace("{\"a\":[1]}".getBytes(UTF_8), writeTimeMs);
    write(KEY, put);
    write(DocumentKeys.encode(1, "untouched"), put);
    awaitFlush();
    long updateTimeMs = System.currentTimeMillis();
    trips.updateOne(
        Filters.eq(DocumentKeys.getName(KEY)),
        Updates.set("b", 7),
        new UpdateOptions().bypassDocumentValidation(true));
    awaitProblem("collection trips");
    acceptContents();

    List<WriteTimeStore.Stamp> stamps =
        await(callback -> external.scanWriteTimes(DocumentKeys.encode(1, ""), 10, callback));

    assertThat(stamps)
        .hasSize(2)
        .allSatisfy(
            stamp -> {
              if (stamp.key().equals(KEY)) {
                assertThat(stamp.writeTimeMs()).isBetween(updateTimeMs, WriteTimes.PENDING - 1);
              } else {
                assertThat(stamp.writeTimeMs()).isEqualTo(writeTimeMs);
              }
            });
  }

  @Test
  void openTransactionOfAnotherProgramDelaysOnlyTheAcceptanceOfItsCollection() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    ByteKey otherKey = DocumentKeys.encode(2, "k");
    write(KEY, new Edit.Replace("{\"a\":[1]}".getBytes(UTF_8), 1_000));
    awaitFlush();
    setArrayWithBypass("[7]");

    try (ClientSession session = client.startSession()) {
      session.startTransaction();
      trips.updateOne(
          session,
          new BsonDocument(),
          BsonDocument.parse("{$set: {a: [8]}}"),
          new UpdateOptions().bypassDocumentValidation(true));
      write(otherKey, replace("{}"));
      world.runFor(1_000);
      assertThat(store.findOutage(otherKey)).isNull();
      assertThat(database.getCollection("other").countDocuments()).isOne();
      setAccepted();
      world.runFor(3_000);
      assertThat(store.findOutage(KEY)).isNotNull();
    }

    world.runUntil("the collection resumes", 120_000, () -> state.isServing());
    assertThat(trips.find().first().getDocument("_twofold").getDateTime("writeTime").getValue())
        .isGreaterThan(1_000);
  }

  @Test
  void openTransactionOfAnotherProgramDoesNotBlockALaterAcceptanceOfAnotherCollection() {
    restartNodeWithShortTimeout();
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    ByteKey otherKey = DocumentKeys.encode(2, "k");
    Edit body = new Edit.Replace("{\"a\":[1]}".getBytes(UTF_8), 1_000);
    write(KEY, body);
    write(otherKey, body);
    awaitFlush();
    setArrayWithBypass("[7]");

    try (ClientSession session = client.startSession()) {
      session.startTransaction();
      trips.updateOne(
          session,
          new BsonDocument(),
          BsonDocument.parse("{$set: {a: [8]}}"),
          new UpdateOptions().bypassDocumentValidation(true));
      awaitProblem("collection trips");
      runCommand(
          "{update: 'other', updates: [{q: {}, u: {$set: {a: 2}}}], bypassDocumentValidation: true}");
      world.runUntil("the collection stops", 5_000, () -> store.findOutage(otherKey) != null);
      runCommand(
          "{update: 'twofold.metadata', updates: [{q: {_id: 'changed/other'}, u: {$set: {accepted: true}}}]}");

      world.runUntil("the collection resumes", 60_000, () -> store.findOutage(otherKey) == null);
    }
  }

  @Test
  void replacedDocumentHasNoExpiredStampBeforeItsAcceptance() {
    writeAndFlushArray();
    trips.replaceOne(
        new BsonDocument(), parseBody("a: 7"), new ReplaceOptions().bypassDocumentValidation(true));

    List<WriteTimeStore.Stamp> stamps =
        await(callback -> external.scanWriteTimes(DocumentKeys.encode(1, ""), 10, callback));
    assertThat(stamps).map(WriteTimeStore.Stamp::writeTimeMs).containsExactly(WriteTimes.PENDING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
        _twofold_value: [1], owner: 'x' | {"_twofold_value":[1],"owner":"x","b":2}
        '_twofold:$a': 1, '_twofold:c': 2, c: 3 | {"$a":1,"_twofold:c":2,"c":3,"b":2}
        """)
  void fieldThatAnotherProgramAddedBesideAReservedOneSurvivesAnEdit(
      String fields, String expected) {
    write(DocumentKeys.encode(1, "registers the database"));
    replaceUndetected("trips", parseBody(fields));
    write(KEY, new Edit.Assign("/b", toBytes("2")));
    awaitFlush();
    assertThat(read("")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void databaseInAnOlderStateGetsItsLostChangesAgain(boolean restartsNode) {
    ByteKey deletedKey = DocumentKeys.encode(1, "deleted");
    startRetaining();
    write(deletedKey, replace("{}"));
    Runnable restoreOlder = copyDatabase();
    for (int round = 2; round <= 4; round++) {
      write(KEY, append("/a", "" + round));
      write(
          DocumentKeys.encode(1, "large" + round),
          replace("{\"a\":\"" + "x".repeat(300_000) + "\"}"));
      write(deletedKey, round == 3 ? replace("{}") : new Edit.Delete());
      awaitFlush();
    }
    List<BsonDocument> latest =
        trips.find().sort(BsonDocument.parse("{_id: 1}")).into(new ArrayList<>());
    Runnable restoreLatest = copyDatabase();

    restoreOlder.run();
    world.runUntil(
        "the replay starts",
        5_000,
        () -> String.valueOf(store.findOutage(KEY)).contains("written again"));
    if (restartsNode) {
      world.runUntil("the replay has written a page", 5_000, () -> trips.countDocuments() > 2);
      restartNode();
    }
    assertThat(read("/a")).isEqualTo("[1,2,3,4]");
    assertThat(trips.find().sort(BsonDocument.parse("{_id: 1}"))).containsExactlyElementsOf(latest);

    write(KEY, append("/a", "5"));
    awaitFlush();
    restoreLatest.run();
    restartNode();
    assertThat(read("/a")).isEqualTo("[1,2,3,4,5]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"expiry", "acceptance", "attachment", "copy"})
  void olderStateThatNoReplayCanRepairIsNotServed(String cause) {
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    write(KEY, append("/a", "2"));
    switch (cause) {
      case "expiry" -> world.runFor(19_000);
      case "attachment" -> {
        runCommand("{insert: 'other', documents: [{_id: 'k'}]}");
        mongo.attachCollection("other", null, false).join();
        catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
      }
      case "acceptance" -> {
        insertWithBypass("foreign");
        awaitProblem("collection trips");
        acceptContents();
      }
      default -> {}
    }
    awaitFlush();

    restoreOlder.run();
    if (cause.equals("copy")) {
      runCommand(
          "{update: 'twofold.metadata', updates: [{q: {_id: 'founding/0'}, u: {$inc: {leaderId: 1}}}]}");
    }
    awaitProblem("has lost acknowledged writes");
    assertThat(trips.find().first().getArray("a")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "transfer6-12: a state from before an attachment stops the whole shard",
      withExceptions = MultipleFailuresError.class)
  void stateFromBeforeAnAttachmentStopsNoOtherCollection() {
    runCommand("{create: 'other'}");
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    mongo.attachCollection("other", null, false).join();
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    write(KEY, append("/a", "2"));
    awaitFlush();

    restoreOlder.run();
    restartNode();
    world.runFor(3_000);
    assertSoftly(softly -> softly.assertThat(store.findOutage(KEY)).isNull());
    assertThat(read("/a")).isEqualTo("[1,2]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TTL index | {createIndexes: 'other', indexes: [{name: 'i', key: {at: 1}, expireAfterSeconds: 1}]} | {dropIndexes: 'other', index: 'i'}
          option validator | {collMod: 'other', validator: {a: 1}} | {collMod: 'other', validator: {}}
          """)
  void replayWaitsUntilAnOlderCollectionCanBeManaged(
      String violation, String addition, String removal) {
    ByteKey otherKey = DocumentKeys.encode(2, "k");
    runCommand("{create: 'other'}");
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    write(otherKey, append("/a", "1"));
    write(KEY, append("/a", "2"));
    awaitFlush();

    restoreOlder.run();
    runCommand("{collMod: 'other', validator: {}}");
    runCommand(addition);
    List<Long> olderFences = readFences();
    restartNode();
    awaitProblem(violation);
    assertThat(readFences()).isEqualTo(olderFences);

    runCommand(removal);
    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(get(otherKey, "/a").value()).isEqualTo(toBytes("[1]"));
  }

  @Test
  void failedCreationPreventsNoReplay() {
    restoreAfterFailedRegistration(false, 5);

    assertThat(store.findOutage(KEY)).isNull();
    assertThat(read("/a")).isEqualTo("[1,2]");
  }

  @Test
  void failedRegistrationOfAnAttachmentPreventsAReplay() {
    restoreAfterFailedRegistration(true, 5);

    awaitProblem("has lost acknowledged writes");
    assertThat(trips.find().first().getArray("a")).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "clients10-5: a collection whose creation stays pending counts as stopped",
      withExceptions = MultipleFailuresError.class)
  void creationThatStaysPendingPreventsNoReplay() {
    restoreAfterFailedRegistration(false, 2_000);

    assertSoftly(softly -> softly.assertThat(store.findOutage(KEY)).isNull());
    assertThat(read("/a")).isEqualTo("[1,2]");
  }

  /** Restores an older state {@code delayMs} after a flush could not register a new collection. */
  private void restoreAfterFailedRegistration(boolean isAttached, long delayMs) {
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    write(KEY, append("/a", "2"));
    awaitFlush();
    runCommand("{create: 'other'}");
    if (isAttached) {
      mongo.attachCollection("other", null, false).join();
    }
    runCommand("{collMod: 'other', validator: {a: 1}}");
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    List<Long> fences = readFences();
    world.runUntil("a flush has the catalog", 10_000, () -> !readFences().equals(fences));
    world.runFor(delayMs);

    restoreOlder.run();
    runCommand("{drop: 'other'}");
    restartNode();
    world.runFor(3_000);
  }

  @Test
  void replayAtItsDeferralLimitContinuesAfterTheAcceptance() {
    ByteKey deletedKey = DocumentKeys.encode(1, "deleted");
    String largeText = "\"" + "x".repeat(7 << 20) + "\"";
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    write(KEY, append("/a", "2"));
    write(deletedKey, replace("{}"));
    for (int index = 0; index < 6; index++) {
      write(DocumentKeys.encode(1, "large" + index), replace(largeText));
      awaitFlush();
    }
    // Neither of these documents' next flushes fits beside the 42 MiB that are deferred by then.
    write(KEY, append("/a", "3"), new Edit.Assign("/b", toBytes(largeText)));
    awaitFlush();
    write(deletedKey, replace(largeText), new Edit.Delete());
    awaitFlush();

    restoreOlder.run();
    insertWithBypass("foreign");
    restartNode();
    awaitProblem("cannot take those of document '1234567/12'");
    setAccepted();
    world.runUntil("the problem ends", 10_000, () -> state.isServing());

    restartNode();
    awaitFlush();
    assertThat(read("/a")).isEqualTo("[1,2,3]");
    assertThat(get(deletedKey, "").value()).isNull();
    assertThat(trips.countDocuments()).isEqualTo(8);
  }

  @Test
  void stateFromDuringADetachmentIsLeftAsItIsUntilTheLatestReturns() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    startRetaining();
    catalog = catalog.apply(new SchemaChange.DetachCollection("other"));
    world.runFor(2_000);
    Runnable restoreOlder = copyDatabase();
    write(DocumentKeys.encode(2, "k"), replace("{}"));
    awaitFlush();
    catalog = catalog.withDetached(2, List.of());
    world.runFor(2_000);
    Runnable restoreLatest = copyDatabase();

    restoreOlder.run();
    List<Long> olderFences = readFences();
    awaitProblem("has lost acknowledged writes");
    assertThat(readFences()).isEqualTo(olderFences);

    restoreLatest.run();
    world.runUntil("the shard resumes", 5_000, () -> store.findOutage(KEY) == null);
  }

  /** A detachment, or an attachment that fails after its check, leaves a marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownersCollectionInAnOlderStateIsNotServedAsACreatedOne(boolean hasMarker) {
    startRetaining();
    runCommand("{insert: 'other', documents: [{_id: 'owners'}]}");
    if (hasMarker) {
      mongo.attachCollection("other", null, false).join();
    }
    Runnable restoreOlder = copyDatabase();
    runCommand("{delete: 'other', deletes: [{q: {}, limit: 0}]}");
    Catalog next = catalog.apply(new SchemaChange.CreateCollection("other"));
    mongo.checkCatalog(catalog, next).join();
    catalog = next;
    write(DocumentKeys.encode(2, "k"), replace("{}"));
    write(KEY, append("/a", "2"));
    awaitFlush();

    restoreOlder.run();
    restartNode();

    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(store.findOutage(DocumentKeys.encode(2, "owners"))).contains("collection other");
  }

  @Test
  void replayRepeatsTheOrderOfFlushesThatAUniqueIndexNeeds() {
    ByteKey otherKey = DocumentKeys.encode(1, "other");
    startRetaining();
    write(otherKey, replace("{\"a\":2}"));
    awaitFlush();
    Runnable restoreOlder = copyDatabase();
    for (Map.Entry<ByteKey, Integer> step :
        List.of(Map.entry(otherKey, 3), Map.entry(KEY, 2), Map.entry(otherKey, 1))) {
      write(step.getKey(), replace("{\"a\":" + step.getValue() + "}"));
      awaitFlush();
    }

    restoreOlder.run();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, unique: true}]}");
    restartNode();
    assertThat(read("/a")).isEqualTo("2");
    assertThat(get(otherKey, "/a").value()).isEqualTo(toBytes("1"));
  }

  @Test
  void olderStateFromTheStopOfOneCollectionIsRepairedForTheOthers() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("stopped"));
    startRetaining();
    runCommand("{insert: 'stopped', documents: [{_id: 'k'}], bypassDocumentValidation: true}");
    world.runFor(4_000);
    assertThat(state.problem()).contains("collection stopped");
    Runnable restoreOlder = copyDatabase();
    write(KEY, append("/a", "2"));
    awaitFlush();

    restoreOlder.run();
    restartNode();
    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(store.findOutage(DocumentKeys.encode(2, "k"))).contains("another program");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayRepeatsTheCreationAndTheDropOfACollection(boolean followsTheLoss) {
    catalog = catalog.apply(new SchemaChange.CreateCollection("dropped"));
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    write(KEY, append("/a", "2"));
    awaitFlush();
    if (followsTheLoss) {
      restoreOlder.run();
    }
    catalog = catalog.apply(new SchemaChange.CreateCollection("created"));
    if (followsTheLoss) {
      catalog = catalog.apply(new SchemaChange.DropCollection("dropped"));
      restartNode();
    }
    write(DocumentKeys.encode(3, "k"), replace("{}"));
    awaitFlush();
    if (!followsTheLoss) {
      database.getCollection("created").drop();
      restoreOlder.run();
      restartNode();
    }

    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(database.getCollection("created").countDocuments()).isOne();
    assertThat(database.listCollectionNames().into(new ArrayList<>()).contains("dropped"))
        .isEqualTo(!followsTheLoss);
  }

  @Test
  void documentThatAnOlderStateRejectsIsServedFromTheLogAndAppliedOnce() {
    ByteKey otherKey = DocumentKeys.encode(1, "other");
    startRetaining();
    Runnable restoreOlder = copyDatabase();
    for (Edit edit : List.of(append("/b", "1"), append("/a", "2"))) {
      write(KEY, edit);
      write(otherKey, edit);
      write(otherKey, new Edit.Unset("/b"));
      awaitFlush();
    }

    restoreOlder.run();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1, b: 1}}]}");
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restartNode();
      assertThat(read("")).isEqualTo("{\"a\":[1,2],\"b\":[1]}");
      world.runFor(1_000);
      assertThat(state.problem()).contains("parallel arrays");
      assertThat(store.findOutage(KEY)).isNull();
      assertThat(get(otherKey, "/a").value()).isEqualTo(toBytes("[2]"));
    }
    runCommand("{dropIndexes: 'trips', index: 'i'}");
    world.runUntil("the document is flushed", 5_000, () -> state.unflushedCount() == 0);

    // Its changes are now retained twice.
    restoreOlder.run();
    restartNode();
    assertThat(read("")).isEqualTo("{\"a\":[1,2],\"b\":[1]}");
    assertThat(trips.find(BsonDocument.parse("{a: [1, 2], b: [1]}"))).hasSize(1);
  }

  @Test
  void replayOfSingleFlushesRepeatsNoEditOfADocumentThatItHasDeleted() {
    ByteKey endedKey = DocumentKeys.encode(1, "ended");
    ByteKey otherKey = DocumentKeys.encode(1, "other");
    startRetaining();
    write(endedKey, replace("{\"a\":-1,\"stops\":[{},{}]}"));
    write(otherKey, replace("{\"a\":2}"));
    Runnable restoreOlder = copyDatabase();
    for (Edit edit :
        List.of(
            new Edit.Assign("/stops/1/km", toBytes("1")),
            append("/stops", "{}"),
            new Edit.Delete())) {
      write(endedKey, edit);
      awaitFlush();
    }
    for (int index = 0; index < 250; index++) {
      write(DocumentKeys.encode(1, "k" + index), replace("{\"a\":%d}".formatted(10 + index)));
    }
    // Flushes are prompt again once the rate of writes has fallen.
    world.runFor(3_000);
    for (Map.Entry<ByteKey, Integer> step :
        List.of(Map.entry(otherKey, 3), Map.entry(KEY, 2), Map.entry(otherKey, 1))) {
      write(step.getKey(), replace("{\"a\":" + step.getValue() + "}"));
      awaitFlush();
    }

    restoreOlder.run();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {a: 1}, unique: true}]}");
    restartNode();
    assertThat(read("/a")).isEqualTo("2");
    world.runFor(1_000);
    assertThat(state.problem()).isNull();
    assertThat(trips.countDocuments()).isEqualTo(252);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{drop: 'stopped'}", "{delete: 'stopped', deletes: [{q: {}, limit: 0}]}"})
  void damageToOneCollectionOfAnOlderStateDelaysOnlyItsReplay(String command) {
    ByteKey stoppedKey = DocumentKeys.encode(2, "k");
    catalog = catalog.apply(new SchemaChange.CreateCollection("stopped"));
    startRetaining();
    write(stoppedKey, replace("{\"a\":[1]}"));
    Runnable restoreOlder = copyDatabase();
    BsonDocument original = database.getCollection("stopped", BsonDocument.class).find().first();
    write(stoppedKey, append("/a", "2"));
    write(KEY, append("/a", "2"));
    awaitFlush();

    restoreOlder.run();
    runCommand(command);
    restartNode();
    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(store.findOutage(KEY)).isNull();
    assertThat(store.findOutage(stoppedKey)).contains("collection stopped");

    if (command.contains("delete")) {
      replaceUndetected("stopped", original);
      runCommand(
          "{update: 'twofold.metadata', updates: [{q: {_id: 'changed/stopped'}, u: {$set: {accepted: true}}}]}");
      world.runUntil("the collection resumes", 10_000, () -> store.findOutage(stoppedKey) == null);
      assertThat(get(stoppedKey, "/a").value()).isEqualTo(toBytes("[1,2]"));
    }
  }

  private void startRetaining() {
    replayWindowMs = 16_000;
    String version = Integer.toString(Feature.DOCUMENT_REPLAY.getVersion());
    storeRuntime.setIdentity(
        new PeerIdentity(Map.of(), Map.of(PeerIdentity.CLUSTER_VERSION_KEY, version)));
    startLeader();
    writeAndFlushArray();
    world.runFor(2_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{drop: 'trips'}", "{create: 'trips'}", "{create: 'trips', viewOn: 'other'}"})
  void lostCollectionStopsNoOtherAndCanBeDropped(String replacement) {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    ByteKey otherKey = DocumentKeys.encode(2, "k");
    writeAndFlushArray();
    write(KEY, append("/a", "2"));
    trips.drop();
    runCommand(replacement);
    world.runFor(1_000);
    awaitProblem("has lost collection trips");

    restartNode();
    write(otherKey, replace("{}"));
    awaitProblem("has lost collection trips");
    assertThat(store.findOutage(otherKey)).isNull();
    assertThat(database.getCollection("other").countDocuments()).isOne();
    List<String> failures = new ArrayList<>();
    scanBodies(external.openView(records.loop()), new ArrayList<>(), failures);
    world.runFor(100);
    assertThat(failures).singleElement().asString().contains("has lost collection trips");

    catalog = catalog.apply(new SchemaChange.DropCollection("trips"));
    world.runUntil(
        "the problem ends", 5_000, () -> state.problem() == null && state.unflushedCount() == 0);
  }

  @Test
  void indexBuildThatWaitsForAStoppedCollectionDelaysNoOther() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("other"));
    writeAndFlushArray();
    replaceUndetected("trips", BsonDocument.parse("{_id: 'unreadable', _twofold: {version: 'x'}}"));
    catalog =
        catalog.apply(new SchemaChange.AddCollectionIndex("trips", "i", List.of("/a"), false));
    awaitProblem("unreadable");

    catalog =
        catalog.apply(new SchemaChange.AddCollectionIndex("other", "i", List.of("/a"), false));
    world.runFor(3_000);
    byte[] prefix = new DocumentIndex(2, catalog.getCollection("other").getIndex("i")).getPrefix();
    RangeLister.Listing listing =
        await(
            callback ->
                external.listEntries(
                    new ByteKey(prefix),
                    new ByteKey(EntryKeys.getPrefixEnd(prefix)),
                    1,
                    RangeLister.NO_VERSION,
                    () -> true,
                    callback));
    assertThat(listing.isComplete()).isTrue();
  }

  /** The server fetches each listed document, which takes long for large ones on a slow disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingThatOutlastsTheTimeoutSucceedsOnItsRetry(boolean readsWriteTimes) {
    restartNodeWithShortTimeout();
    writeAndFlushArray();
    List<ByteKey> keys = new ArrayList<>();
    ByteKey firstKey = DocumentKeys.encode(1, "");
    failCommand(
        "find",
        1_000,
        "blockConnection: true, blockTimeMS: 1100, namespace: '" + trips.getNamespace() + "'");
    try {
      if (readsWriteTimes) {
        // A sweep repeats a scan that has no answer.
        for (int attempt = 0; attempt < 3 && keys.isEmpty(); attempt++) {
          external.scanWriteTimes(
              firstKey, 1, stamps -> stamps.forEach(stamp -> keys.add(stamp.key())));
          world.runFor(1_000);
        }
      } else {
        store.scanKeys(firstKey, DocumentStore.KeyFilter.WITH_BODY, 1, keys::addAll);
      }
      world.runUntil("the keys are listed", 10_000, () -> !keys.isEmpty());
    } finally {
      failCommand("find", 0, "errorCode: 8");
    }

    assertThat(keys).containsOnly(KEY);
  }

  /** Release 0.6.0 has voted for these edits if they had a condition. */
  @Test
  void committedEditInsideAWrapperThatItsPatchWroteIsApplied() {
    writeAndFlushArray();
    long version = compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    compareAndSet(
        KEY,
        version,
        DocumentStore.NO_ATTACHMENT,
        new Edit.Assign("/fare", toBytes("{\"$numberInt\":\"5\"}")),
        new Edit.Assign("/fare/currency", toBytes("1")));
    awaitFlush();

    assertThat(read("/fare")).isEqualTo("{\"$numberInt\":\"5\",\"currency\":1}");
    assertThat(state.unflushedCount()).isZero();
  }

  @Test
  void documentWhoseCompoundKeysRepeatTooMuchIsRejectedBeforeTheVote() {
    writeAndFlushArray();
    runCommand("{createIndexes: 'trips', indexes: [{name: 'i', key: {text: 1, 'a.id': 1}}]}");
    world.runFor(3_000);
    IntFunction<Edit> bodies =
        count ->
            replace(
                IntStream.range(0, count)
                    .mapToObj("{\"id\":%d,\"other\":[1,2]}"::formatted)
                    .collect(
                        Collectors.joining(
                            ",", "{\"text\":\"" + "x".repeat(100_000) + "\",\"a\":[", "]}")));

    assertThat(validate(bodies.apply(300))).isEmpty();
    assertThat(validate(bodies.apply(400))).contains(ErrorCode.TOO_LARGE);
  }

  /** Waits for the report of an unstorable document, which must last and must stop nothing. */
  private void awaitUnstorable(String expectedText) {
    world.runUntil(
        "the problem is reported",
        5_000,
        () -> String.valueOf(state.problem()).contains(expectedText));
    for (int reportCount = 0; reportCount < 10; reportCount++) {
      world.runFor(250);
      assertThat(state.problem()).contains(expectedText);
      assertThat(state.isServing()).isTrue();
      assertThat(state.unflushedCount()).isOne();
      assertThat(store.findOutage(KEY)).isNull();
    }
  }

  /** A change event names each changed value by its full path, which makes 100 MB here. */
  private static String createBodyWithLongPaths(int value) {
    String element = "{\"id\":\"%s\",\"state\":%d}".formatted("x".repeat(40), value);
    return "{\"%s\":[%s]}"
        .formatted("n".repeat(10_000), String.join(",", Collections.nCopies(10_000, element)));
  }

  private static void scanBodies(ShardView view, List<Object> pages, List<String> failures) {
    byte[] firstKey =
        DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, DocumentKeys.MIN_KEY);
    view.scan(
        firstKey, new byte[] {DocumentFormat.BODY_KEYSPACE + 1}, 1000, pages::add, failures::add);
  }

  private Optional<Integer> findRejectedGroupEdit(Edit... edits) {
    long version = get(KEY, null).version();
    return await(
        callback ->
            external.validateGroupPatch(
                KEY,
                version,
                Patch.of(List.of(edits)),
                () -> true,
                violation ->
                    callback.accept(
                        Optional.ofNullable(violation).map(PatchValidator.Violation::editIndex))));
  }

  private List<Long> readFences() {
    return database
        .getCollection(Registration.COLLECTION)
        .distinct(FencingTokens.FENCE, Long.class)
        .into(new ArrayList<>());
  }

  private void insertWithBypass(String id) {
    runCommand(
        "{insert: 'trips', documents: [{_id: '%s'}], bypassDocumentValidation: true}"
            .formatted(id));
  }

  private void setArrayWithBypass(String json) {
    runCommand(
        "{update: 'trips', updates: [{q: {}, u: {$set: {a: %s}}}], bypassDocumentValidation: true}"
            .formatted(json));
  }

  /** Starts a leader with new sessions and a new change stream. */
  private void restartNode() {
    restartNode("");
  }

  private void restartNodeWithShortTimeout() {
    restartNode("?timeoutMS=1000");
  }

  private void restartNode(String urlQuery) {
    MongoStore previous = mongo;
    mongo = createStore(1, urlQuery);
    startLeader();
    previous.close();
  }

  private void writeAndFlushArray() {
    write(KEY, append("/a", "1"));
    awaitFlush();
  }

  /** Waits for a problem, and asserts that it is reported without interruption. */
  private void awaitProblem(String expectedText) {
    BooleanSupplier isReported = () -> String.valueOf(state.problem()).contains(expectedText);
    world.runUntil("the problem is reported", 5_000, isReported);
    for (int reportCount = 0; reportCount < 10; reportCount++) {
      world.runFor(250);
      assertThat(state.problem()).contains(expectedText);
      assertThat(state.isServing()).isFalse();
      assertThat(store.findOutage(KEY)).contains(expectedText);
    }
  }

  private void acceptContents() {
    setAccepted();
    world.runUntil("the problem ends", 5_000, () -> state.isServing());
  }

  private void setAccepted() {
    runCommand(
        "{update: 'twofold.metadata', updates: [{q: {_id: 'changed/trips'}, u: {$set: {accepted: true}}}]}");
  }

  private BsonDocument runCommand(String json) {
    return database.runCommand(
        BsonDocument.parse(json).append("writeConcern", WriteConcern.MAJORITY.asDocument()),
        BsonDocument.class);
  }

  private static BsonDocument parseBody(String fields) {
    return BsonDocument.parse("{_id: '1234567/12', " + fields + "}");
  }
}
