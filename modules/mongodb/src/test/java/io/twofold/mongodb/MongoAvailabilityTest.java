package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.Document;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** URL options, indexes and administrative actions that must not stop a shard. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class MongoAvailabilityTest {
  private static final Catalog CATALOG =
      Catalog.EMPTY.apply(new SchemaChange.CreateCollection("c"));
  private static final ByteKey KEY = DocumentKeys.encode(1, "k");

  @AutoClose private static MongoReplicaSet server;
  @AutoClose private static MongoClient client;
  private static int databaseCount;

  private final MongoDatabase database = client.getDatabase("test" + databaseCount++);
  private final List<MongoStore> stores = new ArrayList<>();

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    Path keyFile = Files.writeString(Files.createTempFile(directory, "key", ""), "memberkey");
    server =
        MongoReplicaSet.start(
            directory, 1, "--setParameter=enableTestCommands=1", "--keyFile=" + keyFile);
    server
        .awaitPrimary()
        .runCommand(Document.parse("{createUser: 'root', pwd: 'password', roles: ['root']}"));
    client = MongoClients.create(server.getUrl("admin").replace("//", "//root:password@"));
  }

  @BeforeEach
  void createUser() {
    runCommand("{createUser: 'app', pwd: 'password', roles: ['readWrite', 'dbAdmin']}");
  }

  @AfterEach
  void closeStores() {
    failCommand("ping", "'off'", "errorCode: 8");
    stores.forEach(MongoStore::close);
  }

  @ParameterizedTest
  @CsvSource({
    "timeoutMS=0, timeoutMS",
    "timeoutMS=-1, timeoutMS",
    "compressors=zstd, compressors=zstd",
    "compressors=snappy, compressors=snappy",
    "compressors=zlib&zlibCompressionLevel=10, zlibCompressionLevel"
  })
  void unusableOptionIsRefusedByName(String query, String expectedText) {
    assertThatThrownBy(() -> openShard("?" + query))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void zlibIsUsedAmongOtherCompressors() {
    initializeShard();

    assertThat(openShard("?compressors=zstd,snappy,zlib").readFence(CATALOG).join()).isOne();
  }

  @Test
  void writeThatOutlastsTheTimeoutIsFlushedByALaterAttempt() {
    initializeShard();
    DocumentDatabase shard = openShard("?timeoutMS=500");
    List<DocumentDatabase.Write> writes =
        List.of(
            new DocumentDatabase.Write(
                KEY,
                DocumentDatabase.NO_RECORD,
                2,
                shard.encodePatch(List.of(new Edit.Replace("{}".getBytes(UTF_8))), 0, null)));
    failCommand("bulkWrite", "'alwaysOn'", "blockConnection: true, blockTimeMS: 750");

    List<Object> outcomes =
        LongStream.rangeClosed(2, 4)
            .mapToObj(fence -> awaitOutcome(shard.write(CATALOG, writes, 1, fence)))
            .toList();

    assertThat(outcomes).hasAtLeastOneElementOfType(DocumentDatabase.WriteResult.Committed.class);
  }

  @Test
  void oplogThatLacksOnlyTheSavedPositionStopsNothing() {
    DocumentDatabase shard = initializeShard();
    assertThat(shard.findForeignWrites(CATALOG, Set.of()).join().stopped()).isEmpty();
    // A failover fails one call, and the new primary answers ChangeStreamHistoryLost once.
    failCommand("find", "{times: 1}", "errorCode: 8");
    assertThatThrownBy(shard.readFence(CATALOG)::join).hasMessageContaining("failCommand");
    failCommand("aggregate", "{times: 1}", "errorCode: 286");

    Map<Integer, String> stopped = shard.findForeignWrites(CATALOG, Set.of()).join().stopped();

    assertThat(stopped).isEmpty();
  }

  @Test
  void serviceResumesAfterTheUserIsCreatedAgain() {
    DocumentDatabase shard = initializeShard();
    runCommand("{dropUser: 'app'}");
    createUser();
    assertThat(openShard("").readFence(CATALOG).join()).isOne();

    List<Object> outcomes =
        Stream.generate(() -> awaitOutcome(shard.readFence(CATALOG))).limit(5).toList();

    assertThat(outcomes.getLast()).isEqualTo(1L);
  }

  @Test
  void intentsAreScannedAfterTheIndexOfAnEarlierReleaseIsDropped() {
    initializeShard();
    // Release 0.2.0 registered collections without this field.
    runCommand(
        "{update: 'twofold.metadata', updates: [{q: {_id: 'cluster'}, u: {$unset: {'collections.0.hasIntentIndex': 1}}}]}");
    DocumentDatabase shard = openShard("");
    assertThat(shard.readFence(CATALOG).join()).isOne();

    Object outcome =
        awaitOutcome(
            shard.scanKeys(
                CATALOG,
                DocumentKeys.MIN_KEY,
                null,
                DocumentStore.KeyFilter.WITH_ATTACHMENT,
                1,
                DocumentDatabase.LATEST,
                () -> false));

    assertThat(outcome).isEqualTo(List.of());
    assertThat(database.getCollection("c").listIndexes().map(index -> index.getString("name")))
        .contains(MongoCollections.INTENT_INDEX);
  }

  /** Returns the result of {@code future}, or the text of its failure. */
  private static Object awaitOutcome(CompletableFuture<?> future) {
    return future
        .<Object>handle((result, failure) -> failure == null ? result : failure.toString())
        .join();
  }

  private DocumentDatabase initializeShard() {
    DocumentDatabase shard = openShard("");
    assertThat(shard.write(CATALOG, List.of(), 0, 1).join())
        .isInstanceOf(DocumentDatabase.WriteResult.Committed.class);
    return shard;
  }

  @Test
  void nodeLeaseChangesAtomicallyAndExcludesACopy() {
    NodeLease.State first = new NodeLease.State("original", 1, 1);
    NodeLease.State second = new NodeLease.State("original", 1, 2);
    String url = server.getUrl(database.getName()).replace("//", "//app:password@");
    try (MongoConnection connection = MongoConnection.open(url)) {
      NodeLease.Registry leases =
          (name, records) ->
              new NodeLease(
                  name,
                  records,
                  new NodeLease.Claimant(0, "copy", List::of, _ -> false, _ -> {}),
                  () -> 0);
      MongoNodeLeaseStore store = new MongoNodeLeaseStore(connection);
      assertThat(store.compareAndSet("founding", 0, null, first)).isTrue();
      assertThat(database.listCollectionNames()).isEmpty();

      openShard("").readFence(Catalog.EMPTY).join();
      assertThat(store.compareAndSet("founding", 0, null, first)).isTrue();
      assertThat(store.compareAndSet("founding", 0, null, second)).isFalse();
      assertThat(store.compareAndSet("founding", 0, first, second)).isTrue();
      assertThat(store.compareAndSet("founding", 0, first, first)).isFalse();
      assertThat(store.compareAndSet("founding", NodeLease.GENERATION_RECORD_ID, null, second))
          .isTrue();
      assertThat(store.readStates("founding"))
          .isEqualTo(Map.of(NodeLease.GENERATION_RECORD_ID, second, 0, second));
      assertThat(store.readStates("other")).isEmpty();

      DocumentDatabase copy =
          createStore("").registerLeases(leases).getDatabase(ShardId.of(Role.DOCUMENT, 0));
      assertThatThrownBy(copy.write(Catalog.EMPTY, List.of(), 0, 1)::join)
          .hasMessageContaining("acquired on original");
      assertThat(openShard("").readFence(Catalog.EMPTY).join()).isZero();
    }
  }

  private DocumentDatabase openShard(String query) {
    return createStore(query).getDatabase(ShardId.of(Role.DOCUMENT, 0));
  }

  private MongoStore createStore(String query) {
    String url = server.getUrl(database.getName()).replace("//", "//app:password@") + query;
    stores.add(
        new MongoStore(
            List.of(url),
            new MongoStore.Owner(
                "cluster", () -> "founding", ShardMap.createFounding(new ShardCounts(1, 1, 1))),
            MemoryPlan.createSimulated(Settings.DEFAULTS)));
    return stores.getLast();
  }

  private void runCommand(String json) {
    database.runCommand(BsonDocument.parse(json));
  }

  private static void failCommand(String name, String mode, String failure) {
    client
        .getDatabase("admin")
        .runCommand(
            BsonDocument.parse(
                "{configureFailPoint: 'failCommand', mode: %s, data: {failCommands: ['%s'], %s}}"
                    .formatted(mode, name, failure)));
  }
}
