package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delayed, repeated and half-finished steps of attachments and detachments, on a real server. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class DetachmentTest {
  private static final String GUARD_COMMAND = "{collMod: 'c', validator: {$expr: false}}";
  private static final String SUSPEND_COMMAND =
      "{collMod: 'c', index: {name: 'i', forceNonUnique: true}}";

  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient client;
  private static int databaseCount;

  private final MongoDatabase database = client.getDatabase("test" + databaseCount++);
  private final MongoCollection<BsonDocument> documents =
      database.getCollection("c", BsonDocument.class);
  private final String url = server.getUrl(database.getName());

  @AutoClose private final MongoConnection connection = MongoConnection.open(url);

  @AutoClose
  private final MongoStore store =
      new MongoStore(
          List.of(url),
          new MongoStore.Owner(
              "cluster", () -> "founding", ShardMap.createFounding(new ShardCounts(1, 1, 1))),
          MemoryPlan.createSimulated(Settings.DEFAULTS));

  private final DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
  private Catalog catalog = Catalog.EMPTY;
  private long fence;

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server =
        MongoReplicaSet.start(
            directory, 1, "--journalCommitInterval=2", "--setParameter=enableTestCommands=1");
    client = MongoClients.create(server.getUrl());
  }

  @BeforeEach
  void createCollection() {
    runCommand("{create: 'c', validationLevel: 'moderate', validationAction: 'warn'}");
    runCommand("{insert: 'c', documents: [{_id: 'old', a: 0}]}");
    runCommand("{createIndexes: 'c', indexes: [{name: 'i', key: {a: 1}, unique: true}]}");
  }

  /** The node pauses after its Nth check of the registration, which has still passed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodeThatPausesInADetachmentLeavesTheNextAttachmentIntact(int pausingCheck) {
    attachCollection();
    writeDocument("old", 1, 2);
    int id = removeFromCatalog();
    raiseFence();
    AtomicInteger checkCount = new AtomicInteger();
    BooleanSupplier isUnmanaged =
        () -> {
          if (checkCount.incrementAndGet() == pausingCheck) {
            store.finishDetachments(catalog).join();
            attachCollection();
            writeDocument("old", 1, 3);
          }
          return checkCount.get() <= pausingCheck;
        };
    new CollectionHandBack(connection, "c", id, getUuid(), isUnmanaged).tryRunAllSteps();

    waitUntil(() -> isGuarded() && !isUnique());
    assertThat(documents.find().first().getDocument("_twofold").getInt64("version").getValue())
        .isEqualTo(3);
    assertThat(shard.findForeignWrites(catalog, Set.of()).join().stopped()).isEmpty();
    detachCollection();
    assertHandedBack();
  }

  @ParameterizedTest
  @ValueSource(strings = {GUARD_COMMAND, SUSPEND_COMMAND})
  void commandOfAnAttachmentThatArrivesAfterTheDetachmentIsUndone(String command) {
    attachCollection();
    detachCollection();
    runCommand(command);

    waitUntil(() -> !isGuarded() && isUnique());
  }

  @Test
  void collectionThatWasGuardedButNeverRegisteredIsHandedBack() {
    raiseFence();
    addToCatalog();
    new MongoCollections(connection, connection.database()).create(catalog.getCollection("c"));
    assertThat(isGuarded()).isTrue();
    removeFromCatalog();

    store.finishDetachments(catalog).join();
    assertHandedBack();
  }

  @Test
  void guardThatAnEarlierReleaseLeftBehindIsRemoved() {
    store.attachCollection("c", null, true).join();
    runCommand(GUARD_COMMAND);

    waitUntil(() -> !isGuarded());
  }

  @Test
  void detachmentFinishesUnderAValidatorThatADocumentFails() {
    attachCollection();
    writeDocument("old", 1, 2);
    runCommand("{collMod: 'c', validator: {b: {$exists: true}}, validationLevel: 'strict'}");
    runCommand(
        "{update: 'c', updates: [{q: {}, u: {$set: {x: 1}}}], bypassDocumentValidation: true}");

    detachCollection();
    assertThat(documents.find()).containsExactly(BsonDocument.parse("{_id: 'old', a: 2, x: 1}"));
    assertThat(getOptions().getDocument("validator")).containsOnlyKeys("b");
  }

  @Test
  void endOfATrialDropsOnlyTheCollectionsThatItCreated() {
    attachCollection();
    writeDocument("old", 1, 2);
    catalog = catalog.apply(new SchemaChange.CreateCollection("created"));
    raiseFence();

    assertThat(MongoStore.prepareDatabase(url, "cluster"::equals))
        .satisfiesExactly(
            line -> assertThat(line).contains("handed back collection c"),
            line -> assertThat(line).contains("dropped collection created"));
    assertThat(database.listCollectionNames()).containsExactly("c");
    assertHandedBack();
  }

  @ParameterizedTest
  @ValueSource(strings = {"_twofold_value: [1, 2], owner: 'x'", "'_twofold:b': 1, b: 2"})
  void documentWithAFieldBesideAReservedOneIsNotAttachedAgain(String fields) {
    attachCollection();
    detachCollection();
    runCommand("{insert: 'c', documents: [{_id: 'k', a: 7, %s}]}".formatted(fields));

    assertThatThrownBy(store.attachCollection("c", null, true)::join)
        .hasMessageContaining("document \"k\": it has a field beside");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key: {b: 1}, v: 1",
        "key: {b: 1, _id: 1}, unique: true, collation: {locale: 'en', strength: 2}"
      })
  void indexThatCouldRejectACommitIsNotAttached(String definition) {
    runCommand("{createIndexes: 'c', indexes: [{name: 'other', %s}]}".formatted(definition));

    assertThatThrownBy(store.attachCollection("c", null, true)::join)
        .hasMessageContaining("dropIndex(\"other\")");
  }

  @Test
  void attachmentsReadOneCollectionAtATime() {
    runCommand("{insert: 'd', documents: [{_id: 'k'}]}");
    raiseFence();
    MongoDatabase admin = client.getDatabase("admin");
    admin.runCommand(
        BsonDocument.parse(
            "{configureFailPoint: 'failCommand', mode: {times: 1}, data: {failCommands: ['find'], namespace: '%s.c', blockConnection: true, blockTimeMS: 1000}}"
                .formatted(database.getName())));
    CompletableFuture<?> first = store.attachCollection("c", null, true);
    admin.runCommand(
        BsonDocument.parse("{waitForFailPoint: 'failCommand', timesEntered: 1, maxTimeMS: 60000}"));

    store.attachCollection("d", null, true).join();
    assertThat(new AttachmentMarkers(() -> Registration.getCollection(connection)).mapUuids())
        .containsOnlyKeys("c", "d");
    first.join();
  }

  @Test
  void uniqueIndexesWhoseNamesCollideGetDistinctNames() {
    for (String name : List.of("x.1", "x_1_3", "x 1")) {
      runCommand(
          "{createIndexes: 'c', indexes: [{name: '%s', key: {'f%d': 1}, unique: true}]}"
              .formatted(name, name.hashCode()));
    }

    assertThat(store.attachCollection("c", null, true).join().uniqueIndexes())
        .map(SchemaChange.AddCollectionIndex::name)
        .doesNotHaveDuplicates();
  }

  private void assertHandedBack() {
    assertThat(isUnique()).isTrue();
    assertThat(getOptions())
        .isEqualTo(BsonDocument.parse("{validationLevel: 'moderate', validationAction: 'warn'}"));
    assertThat(documents.find())
        .singleElement()
        .satisfies(document -> assertThat(document).containsOnlyKeys("_id", "a"));
  }

  private void attachCollection() {
    addToCatalog();
    raiseFence();
  }

  private void addToCatalog() {
    CollectionAttachment attachment = store.attachCollection("c", null, true).join();
    catalog = catalog.apply(new SchemaChange.CreateCollection("c"));
    attachment.uniqueIndexes().forEach(index -> catalog = catalog.apply(index));
  }

  private int removeFromCatalog() {
    int id = catalog.getCollection("c").id();
    catalog = catalog.apply(new SchemaChange.DetachCollection("c")).withDetached(id, List.of());
    return id;
  }

  private void detachCollection() {
    removeFromCatalog();
    raiseFence();
    store.finishDetachments(catalog).join();
  }

  private void writeDocument(String name, long expectedVersion, long version) {
    byte[] body = "{\"a\":%d}".formatted(version).getBytes(UTF_8);
    DocumentDatabase.Write write =
        new DocumentDatabase.Write(
            DocumentKeys.encode(catalog.getCollection("c").id(), name),
            expectedVersion,
            version,
            shard.encodePatch(List.of(new Edit.Replace(body)), 0, null));
    assertThat(shard.write(catalog, List.of(write), 0, ++fence).join())
        .isInstanceOf(DocumentDatabase.WriteResult.Committed.class);
  }

  private void raiseFence() {
    assertThat(shard.write(catalog, List.of(), 0, ++fence).join())
        .isInstanceOf(DocumentDatabase.WriteResult.Committed.class);
  }

  /** Makes the periodic calls of a shard's leader until {@code condition} holds. */
  private void waitUntil(BooleanSupplier condition) {
    for (int checkCount = 0; !condition.getAsBoolean(); checkCount++) {
      assertThat(checkCount).isLessThan(2_000);
      raiseFence();
      shard.findForeignWrites(catalog, Set.of()).join();
    }
  }

  private boolean isUnique() {
    return IndexDefinition.listAll(connection, "c").stream().anyMatch(IndexDefinition::isUnique);
  }

  private boolean isGuarded() {
    return getOptions().containsKey("validator");
  }

  private BsonDocument getOptions() {
    return findDescription().getDocument("options");
  }

  private BsonBinary getUuid() {
    return MongoCollections.getUuid(findDescription());
  }

  private BsonDocument findDescription() {
    return new MongoCollections(connection, connection.database()).findDescription("c");
  }

  private void runCommand(String json) {
    database.runCommand(
        BsonDocument.parse(json).append("writeConcern", WriteConcern.MAJORITY.asDocument()));
  }
}
