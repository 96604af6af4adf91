package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.model.Catalog;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes and attaching, against a real server. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class MongoStoreTest {
  private static final SchemaChange CREATE = new SchemaChange.CreateCollection("c");
  private static final Catalog CATALOG = Catalog.EMPTY.apply(CREATE);

  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient client;
  private static int databaseCount;

  private final MongoDatabase database = client.getDatabase("test" + databaseCount++);
  private final String url = server.getUrl(database.getName());
  @AutoClose private final MongoStore store = createStore("founding", url);

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server = MongoReplicaSet.start(directory, 1, "--setParameter=enableTestCommands=1");
    client = MongoClients.create(server.getUrl());
  }

  @Test
  void collectionWithDocumentsIsAttachedButNotCreated() {
    runCommand("{insert: 'c', documents: [{_id: 'k', a: 1}]}");
    runCommand("{createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}}]}");

    assertThatThrownBy(store.checkCatalog(Catalog.EMPTY, CATALOG)::join)
        .hasMessageContaining("collection attach c");
    assertThat(store.attach("c").join()).isEqualTo(CREATE);
    raiseFence(store, 0, CATALOG, 1);

    assertThat(database.getCollection("c").countDocuments()).isOne();
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    assertThat(shard.findForeignWrites(CATALOG, Set.of()).join().stopped()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {create: 'other'} | no collection c
          {create: 'c', viewOn: 'other'} | it is a view
          {create: 'c', capped: true, size: 4096} | the option capped
          {create: 'c', validator: {a: 1}} | the option validator
          {create: 'c', collation: {locale: 'fr'}} | the option collation
          {createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}, unique: true}]} | index i is unique
          {createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}, expireAfterSeconds: 9}]} | index i is a TTL
          {createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}, unique: true, partialFilterExpression: {b: 1}}]} | dropIndex("i")
          {createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}, prepareUnique: true}]} | index i is unique
          {createIndexes: 'c', indexes: [{name: 'i', key: {'a.0': 1}, unique: true}]} | index i is unique and has the key
          {insert: 'c', documents: [{_id: 7}, {_id: '7'}]} | document "7" (STRING) has an _id outside key_type integer
          {insert: 'c', documents: [{_id: 7.5}]} | document 7.5 (DOUBLE) has an _id outside
          {insert: 'c', documents: [{_id: ''}]} | has an _id that is empty
          {insert: 'c', documents: [{_id: 'k', _twofold: 1}]} | starts with _twofold
          {aggregate: 1, pipeline: [{$documents: [{_id: 'k', a: {$arrayToObject: {$literal: [['$numberInt', '5']]}}}]}, {$out: 'c'}], cursor: {}} | Extended JSON
          """)
  void attachNamesTheViolation(String command, String expectedMessage) {
    runCommand(command);
    assertThatThrownBy(store.attach("c")::join).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"key, k\u00f6y", "value, valu\u00e9", "second, member"})
  void documentWithInvalidUtf8OrARepeatedNameIsNeitherAttachedNorRead(
      String text, String replacement) {
    RawBsonDocument damaged =
        DecodingLossTest.encodeAndReplace(
            "{_id: 'key', member: [], second: 'value'}", text, replacement);
    database.getCollection("c", RawBsonDocument.class).insertOne(damaged);

    assertThatThrownBy(store.attach("c")::join).hasMessageContainingAll("document \"k", "UTF-8");

    // An earlier release may have attached the collection.
    raiseFence(store, 0, CATALOG, 1);
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    ByteKey key = DocumentKeys.encode(1, "key");
    if (text.equals("key")) {
      assertThatThrownBy(
              shard.scanKeys(
                      CATALOG,
                      key,
                      null,
                      DocumentStore.KeyFilter.WITH_BODY,
                      1,
                      DocumentDatabase.LATEST,
                      () -> false)
                  ::join)
          .hasMessageContaining("UTF-8");
    } else {
      assertThat(
              shard.read(CATALOG, List.of(key), DocumentDatabase.LATEST).join().validationErrors())
          .containsOnlyKeys(key);
    }
  }

  @Test
  void regularExpressionWithUnsortedOptionsIsAttachedAndRead() {
    database
        .getCollection("c", RawBsonDocument.class)
        .insertOne(DecodingLossTest.encodeAndReplace("{_id: 'key', a: /x/ims}", "ims", "ism"));

    assertThat(store.attach("c").join()).isEqualTo(CREATE);
    raiseFence(store, 0, CATALOG, 1);
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    ByteKey key = DocumentKeys.encode(1, "key");
    assertThat(shard.read(CATALOG, List.of(key), DocumentDatabase.LATEST).join().documents())
        .containsOnlyKeys(key);
  }

  @Test
  void attachRefusesADocumentThatIsNestedBeyondTheLimit() {
    runCommand(
        "{insert: 'c', documents: [{_id: 'k', a: " + "[".repeat(120) + "]".repeat(120) + "}]}");
    assertThatThrownBy(store.attach("c")::join).hasMessageContaining("levels of nesting");
  }

  @Test
  void flushChecksTheStreamUpToAWriteThatIsNotMajorityCommitted() {
    insertDocuments(1, 1);
    List<Long> checkedTimes = new ArrayList<>();
    try (MongoConnection connection = MongoConnection.open(url)) {
      Registration.ManagedCollection collection = Registration.read(connection).getCollection("c");
      setMajoritySnapshotFrozen(true);
      BsonDocument foreignReply =
          connection.runCommand(
              BsonDocument.parse(
                  "{update: 'c', updates: [{q: {}, u: {$set: {a: 7}}}], bypassDocumentValidation: true, writeConcern: {w: 1}}"));

      new FlushSession(
              connection,
              new ForeignWriteLog(() -> Registration.getCollection(connection), () -> List.of(0)))
          .write(
              Map.of(1, collection),
              List.of(new DocumentDatabase.Write(DocumentKeys.encode(1, "00"), 1, 2, null)),
              FencingTokens.createFilter("founding", 0),
              2,
              0,
              time -> {
                checkedTimes.add(time);
                setMajoritySnapshotFrozen(false);
                return Map.of();
              });

      assertThat(checkedTimes.getLast())
          .isGreaterThanOrEqualTo(foreignReply.getTimestamp("operationTime").getValue());
    } finally {
      setMajoritySnapshotFrozen(false);
    }
  }

  @Test
  void delayedDropSparesALaterCollectionOfTheSameName() {
    try (MongoConnection connection = MongoConnection.open(url)) {
      MongoCollections collections = new MongoCollections(connection, connection.database());
      Registration.ManagedCollection first = collections.create(CATALOG.getCollection("c"));
      collections.drop(first);
      collections.drop(first);
      runCommand("{insert: 'c', documents: [{_id: 'k'}]}");
      collections.drop(first);
    }
    assertThat(database.getCollection("c").countDocuments()).isOne();
  }

  @Test
  void collectionIsNotBoundToTheRegistrationOfAnotherWithItsId() {
    raiseFence(store, 0, CATALOG, 1);
    Catalog diverged = Catalog.EMPTY.apply(new SchemaChange.CreateCollection("other"));
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    List<ByteKey> keys = List.of(DocumentKeys.encode(1, "k"));

    assertThatThrownBy(shard.read(diverged, keys, DocumentDatabase.LATEST)::join)
        .hasMessageContaining("its collection c (id 1) is not in catalog version 1");
  }

  @Test
  void databaseServesOneClusterAtOnePosition() {
    raiseFence(store, 0, CATALOG, 1);
    try (MongoStore refounded = createStore("another", url);
        MongoStore reordered = createStore("founding", url + "b", url)) {
      assertThatThrownBy(refounded.applyCatalog(CATALOG)::join)
          .hasMessageContaining("belongs to another cluster");
      raiseFence(reordered, 0, CATALOG, 1);
      assertThatThrownBy(reordered.applyCatalog(CATALOG)::join)
          .hasMessageContaining("lists it as number 2");
    }
  }

  @Test
  void newClusterDropsOnlyWhatADisposableClusterManaged() {
    raiseFence(store, 0, CATALOG, 1);
    runCommand("{create: 'other'}");

    assertThatThrownBy(() -> MongoStore.prepareDatabase(url, _ -> false))
        .hasMessageContaining("belongs to another cluster");
    MongoStore.prepareDatabase(url, "cluster"::equals);

    assertThat(database.listCollectionNames()).containsExactly("other");
  }

  @Test
  void newClusterDropsNothingWhileADisposableClusterRenewsItsLease() {
    raiseFence(store, 0, CATALOG, 1);
    try (MongoLease lease = new MongoLease(url, "cluster");
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      assertThat(lease.tryRenew()).isTrue();
      var _ = executor.scheduleWithFixedDelay(lease::tryRenew, 0, 50, TimeUnit.MILLISECONDS);

      assertThatThrownBy(() -> MongoStore.prepareDatabase(url, "cluster"::equals))
          .hasMessageContaining("still runs");
      assertThat(database.listCollectionNames()).contains("c");
    }
    MongoStore.prepareDatabase(url, "cluster"::equals);

    assertThat(database.listCollectionNames()).isEmpty();
  }

  @Test
  void newClusterDropsNothingWhileTheProcessOfALeaseIsSuspended() {
    raiseFence(store, 0, CATALOG, 1);
    try (MongoLease lease = new MongoLease(url, "cluster")) {
      assertThat(lease.tryRenew()).isTrue();

      assertThatThrownBy(() -> MongoStore.prepareDatabase(url, "cluster"::equals))
          .hasMessageContaining("still runs");
      assertThat(database.listCollectionNames()).contains("c");
    }
  }

  @Test
  void leaseOfAnUnreapedProcessExpires() throws IOException {
    raiseFence(store, 0, CATALOG, 1);
    // The second sleep is the parent of the first, and never reaps it.
    Process parent = new ProcessBuilder("sh", "-c", "sleep 120 & echo $!; exec sleep 120").start();
    try (MongoLease lease = new MongoLease(url, "cluster")) {
      long pid = Long.parseLong(parent.inputReader().readLine());
      assertThat(lease.tryRenew()).isTrue();
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
      database
          .getCollection(Registration.COLLECTION)
          .updateOne(Filters.eq("lease cluster"), Updates.set("pid", pid));

      MongoStore.prepareDatabase(url, "cluster"::equals);

      assertThat(database.listCollectionNames()).isEmpty();
    } finally {
      parent.children().forEach(ProcessHandle::destroyForcibly);
      parent.destroyForcibly();
    }
  }

  @Test
  void leaseOfAnEndedProcessExpiresOnlyOnItsHost() {
    raiseFence(store, 0, CATALOG, 1);
    var metadata = database.getCollection(Registration.COLLECTION, BsonDocument.class);
    Bson filter = Filters.eq("lease cluster");
    try (MongoLease lease = new MongoLease(url, "cluster")) {
      assertThat(lease.tryRenew()).isTrue();
      BsonValue hostId = metadata.find(filter).first().get("hostId");
      metadata.updateOne(
          filter,
          Updates.combine(
              Updates.set("pid", (long) Integer.MAX_VALUE), Updates.set("hostId", "other")));
      assertThatThrownBy(() -> MongoStore.prepareDatabase(url, "cluster"::equals))
          .hasMessageContaining("deleteOne({_id: 'lease cluster'})");

      metadata.updateOne(filter, Updates.set("hostId", hostId));
      MongoStore.prepareDatabase(url, "cluster"::equals);

      assertThat(database.listCollectionNames()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "user:secret@",
        "user:secret%zz@",
        "user:secret:x@",
        "user:secret,",
        "secret:1/secret?appName=@"
      })
  void failureQuotesNoPassword(String credentials) {
    assertThatThrownBy(
            () -> MongoStore.prepareDatabase(url.replace("//", "//" + credentials), _ -> false))
        .hasMessageMatching(".*(authentication failed|URL is invalid).*")
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  @Test
  void misspeltOptionIsRefused() {
    assertThatThrownBy(() -> MongoConnection.open(url + "?tsl=true"))
        .hasMessageContaining("spelling");
  }

  @Test
  void readDecodesOnlyThePrefixOfItsKeysThatFitsTheByteLimit() {
    List<ByteKey> keys = insertDocuments(20, 1_000_000);
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));

    for (List<ByteKey> order : List.of(keys.reversed(), keys)) {
      assertThat(shard.read(CATALOG, order, DocumentDatabase.LATEST).join().documents().keySet())
          .containsExactlyInAnyOrderElementsOf(order.subList(0, 4));
    }
  }

  @Test
  void scanListsNoKeyPastItsUpperBound() {
    List<ByteKey> keys = insertDocuments(20, 1);
    List<ByteKey> found = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      found.addAll(
          store
              .getDatabase(ShardId.of(Role.DOCUMENT, shardIndex))
              .scanKeys(
                  CATALOG,
                  keys.get(3),
                  keys.get(7),
                  DocumentStore.KeyFilter.WITH_BODY,
                  100,
                  DocumentDatabase.LATEST,
                  () -> false)
              .join());
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(keys.subList(3, 7));
  }

  @Test
  void snapshotHasTheFenceOfItsOwnTime() {
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    long snapshotTime =
        ((DocumentDatabase.WriteResult.Committed) shard.write(CATALOG, List.of(), 0, 1).join())
            .snapshotTime();
    shard.write(CATALOG, List.of(), 1, 2).join();

    List<ByteKey> keys = List.of(DocumentKeys.encode(1, "k"));
    assertThat(shard.read(CATALOG, keys, snapshotTime).join().fence()).isOne();
  }

  @Test
  void snapshotOfAnIdleShardHasTheDocumentsOfANewlyAttachedCollection() {
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    long snapshotTime =
        ((DocumentDatabase.WriteResult.Committed)
                shard.write(Catalog.EMPTY, List.of(), 0, 1).join())
            .snapshotTime();
    runCommand("{insert: 'c', documents: [{_id: 'k', a: 1}]}");
    store.attach("c").join();
    raiseFence(store, 1, CATALOG, 1);

    ByteKey key = DocumentKeys.encode(1, "k");
    assertThat(shard.read(CATALOG, List.of(key), snapshotTime).join().documents().get(key).text())
        .asString()
        .isEqualTo("{\"a\":1}");
  }

  @Test
  void scanOfACollectionThatAnotherProgramDroppedFails() {
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    raiseFence(store, 0, CATALOG, 1);
    runCommand("{drop: 'c'}");

    assertThatThrownBy(
            shard.scanKeys(
                    CATALOG,
                    DocumentKeys.MIN_KEY,
                    null,
                    DocumentStore.KeyFilter.WITH_BODY,
                    1,
                    DocumentDatabase.LATEST,
                    () -> false)
                ::join)
        .hasMessageContaining("CollectionUUIDMismatch");
  }

  @Test
  void databaseWithoutAShardFollowsTheCatalog() {
    try (MongoStore wide = createStore("founding", url, url + "b", url + "c")) {
      raiseFence(wide, 0, CATALOG, 1);
      raiseFence(wide, 1, CATALOG, 1);
      wide.applyCatalog(CATALOG).join();
    }
    assertThat(client.getDatabase(database.getName() + "c").listCollectionNames()).contains("c");
  }

  @Test
  void findingThatNamesAnEarlierCollectionOfTheSameNameIsReplaced() {
    ForeignWriteLog foreignWriteLog =
        new ForeignWriteLog(
            () -> database.getCollection(Registration.COLLECTION, BsonDocument.class),
            () -> List.of(0));
    for (int collectionId : new int[] {1, 2, 1}) {
      foreignWriteLog.recordWrite(
          new Registration.ManagedCollection(
              collectionId, "c", new BsonBinary(new byte[16]), 0, false, KeyType.STRING),
          null,
          new BsonTimestamp(7, 1));
    }
    foreignWriteLog.reload();
    assertThat(foreignWriteLog.report(0).stopped()).containsOnlyKeys(2);
  }

  @Test
  void callAfterCloseFailsItsFuture() {
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
    store.close();
    assertThat(shard.readFence(CATALOG)).isCompletedExceptionally();
  }

  /** Fills and registers the collection, and returns its keys in order. */
  private List<ByteKey> insertDocuments(int count, int valueSize) {
    raiseFence(store, 1, Catalog.EMPTY, 1);
    List<ByteKey> keys = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String name = "%02d".formatted(index);
      runCommand(
          "{insert: 'c', documents: [{_id: '%s', a: '%s'}]}"
              .formatted(name, "x".repeat(valueSize)));
      keys.add(DocumentKeys.encode(1, name));
    }
    raiseFence(store, 0, CATALOG, 1);
    return keys;
  }

  /** Has the effect of secondaries that lag. */
  private static void setMajoritySnapshotFrozen(boolean isFrozen) {
    client
        .getDatabase("admin")
        .runCommand(
            BsonDocument.parse(
                "{configureFailPoint: 'disableSnapshotting', mode: '%s'}"
                    .formatted(isFrozen ? "alwaysOn" : "off")));
  }

  private static void raiseFence(MongoStore store, int shardIndex, Catalog catalog, long fence) {
    DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, shardIndex));
    assertThat(shard.write(catalog, List.of(), 0, fence).join())
        .isInstanceOf(DocumentDatabase.WriteResult.Committed.class);
  }

  private void runCommand(String json) {
    database.runCommand(
        BsonDocument.parse(json).append("writeConcern", WriteConcern.MAJORITY.asDocument()));
  }

  private static MongoStore createStore(String foundingId, String... urls) {
    return new MongoStore(
        List.of(urls),
        new MongoStore.Owner(
            "cluster", () -> foundingId, ShardMap.createFounding(new ShardCounts(1, 1, 2))),
        MemoryPlan.createSimulated(Settings.DEFAULTS));
  }
}
