package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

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
import io.twofold.runtime.ByteKey;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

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

  @Test
  @ExpectedToFail(
      value = "the check of the change stream takes timeoutMS=0 for an expired deadline",
      withExceptions = MultipleFailuresError.class)
  void unlimitedTimeoutIsRefusedOrWorks() {
    assertOptionIsRefusedOrWorks("?timeoutMS=0");
  }

  @Test
  @ExpectedToFail(
      value = "the driver's optional zstd library is missing",
      withExceptions = MultipleFailuresError.class)
  void zstdCompressorIsRefusedOrWorks() {
    assertOptionIsRefusedOrWorks("?compressors=zstd");
  }

  @Test
  @ExpectedToFail(
      value = "the driver's optional snappy library is missing",
      withExceptions = MultipleFailuresError.class)
  void snappyCompressorIsRefusedOrWorks() {
    assertOptionIsRefusedOrWorks("?compressors=snappy");
  }

  @Test
  @ExpectedToFail(
      value =
          "attach accepts a wildcard index, whose keys for one document can exceed the server's cache",
      withExceptions = MultipleFailuresError.class)
  void attachRefusesAWildcardIndex() {
    runCommand("{createIndexes: 'c', indexes: [{name: 'i', key: {'$**': 1}}]}");

    String outcome =
        createStore("")
            .attach("c")
            .handle((_, failure) -> failure == null ? "attached" : failure.getMessage())
            .join();

    assertSoftly(softly -> softly.assertThat(outcome).contains("index i"));
  }

  @Test
  @ExpectedToFail(
      value = "every attempt of a flush has the same timeout",
      withExceptions = MultipleFailuresError.class)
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

    assertSoftly(
        softly ->
            softly
                .assertThat(outcomes)
                .hasAtLeastOneElementOfType(DocumentDatabase.WriteResult.Committed.class));
  }

  @Test
  @ExpectedToFail(
      value =
          "a failed call discards the stream position in memory, which is newer than the saved one",
      withExceptions = MultipleFailuresError.class)
  void oplogThatLacksOnlyTheSavedPositionStopsNothing() {
    DocumentDatabase shard = initializeShard();
    assertThat(shard.findForeignWrites(CATALOG, Set.of()).join().stopped()).isEmpty();
    // A failover fails one call, and the new primary answers ChangeStreamHistoryLost once.
    failCommand("find", "{times: 1}", "errorCode: 8");
    assertThatThrownBy(shard.readFence(CATALOG)::join).hasMessageContaining("failCommand");
    failCommand("aggregate", "{times: 1}", "errorCode: 286");

    Map<Integer, String> stopped = shard.findForeignWrites(CATALOG, Set.of()).join().stopped();

    assertSoftly(softly -> softly.assertThat(stopped).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "pooled connections stay logged out",
      withExceptions = MultipleFailuresError.class)
  void serviceResumesAfterTheUserIsCreatedAgain() {
    DocumentDatabase shard = initializeShard();
    runCommand("{dropUser: 'app'}");
    createUser();
    assertThat(openShard("").readFence(CATALOG).join()).isOne();

    List<Object> outcomes =
        Stream.generate(() -> awaitOutcome(shard.readFence(CATALOG))).limit(5).toList();

    assertSoftly(softly -> softly.assertThat(outcomes.getLast()).isEqualTo(1L));
  }

  @Test
  @ExpectedToFail(
      value = "hasIntentIndex is never cleared",
      withExceptions = MultipleFailuresError.class)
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
                DocumentDatabase.LATEST));

    assertSoftly(softly -> softly.assertThat(outcome).isEqualTo(List.of()));
  }

  private void assertOptionIsRefusedOrWorks(String query) {
    initializeShard();
    DocumentDatabase shard;
    try {
      shard = openShard(query);
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining("URL");
      return;
    }
    List<Object> outcomes = new ArrayList<>();
    for (int readIndex = 0; readIndex < 3; readIndex++) {
      // The insert advances the cluster time past the checked position of the change stream.
      runCommand("{insert: 'unmanaged', documents: [{}]}");
      outcomes.add(awaitOutcome(shard.read(CATALOG, List.of(KEY), DocumentDatabase.LATEST)));
    }
    assertSoftly(
        softly ->
            softly.assertThat(outcomes).hasOnlyElementsOfType(DocumentDatabase.ReadResult.class));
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

  private DocumentDatabase openShard(String query) {
    return createStore(query).getDatabase(ShardId.of(Role.DOCUMENT, 0));
  }

  private MongoStore createStore(String query) {
    String url = server.getUrl(database.getName()).replace("//", "//app:password@") + query;
    stores.add(
        new MongoStore(
            List.of(url),
            new MongoStore.Owner("cluster", () -> "founding", new ShardCounts(1, 1, 1))));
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
