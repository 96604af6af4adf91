package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.twofold.client.Operations;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.model.ClusterStatus;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.UpgradeStatus;
import io.twofold.model.Value;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.Feature;
import io.twofold.storage.Directories;
import io.twofold.topology.ProductVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.conversions.Bson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovers three nodes of an earlier release that {@code write-crashed-cluster} killed under load.
 * They hold checkpoints, unapplied entries, prepare records, intents and undelivered commits.
 */
@Timeout(180)
class CrashCompatibilityTest {
  private static final int TRANSACTION_COUNT = 2500;
  private static final int ROW_COUNT = 8;
  private static final int DOCUMENT_COUNT = 200;

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("io.twofold.cli.CompatibilityTest#listReleases")
  void recoveredTransactionsAreAtomicAndApplyOnce(Path release) throws IOException {
    extractArchive(release.resolve("crashed-cluster.zip"));

    assertClusterRecovers();
  }

  /** Its terms and its metadata and catalog versions were raised by large steps. */
  @Test
  void clusterThatHasHadAVouchOpensWhole() throws IOException {
    extractArchive(Path.of("src/test/fixtures/0.4.0/vouched-cluster.zip"));
    assertClusterRecovers();
  }

  @ParameterizedTest
  @CsvSource({
    "0.5.0, false",
    "0.5.0, true",
    "0.6.0, false",
    "0.6.0, true",
    "0.7.0, false",
    "0.7.0, true"
  })
  void splitClusterWithAnIndexOpensAndItsArchiveRestores(String release, boolean isRestored)
      throws IOException {
    extractArchive(Path.of("src/test/fixtures", release, "archived-cluster.zip"));
    if (isRestored) {
      Directories.deleteRecursively(directory.resolve("data"));
      // A restored cluster starts a new feed.
      Files.delete(directory.resolve("feed-cursor"));
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        CommandRun.run(
                "restore",
                "--archive=" + directory.resolve("archive"),
                "--config=" + directory.resolve("cluster.yaml"),
                "--name=node-" + nodeId)
            .assertSuccess();
      }
    }

    assertClusterRecovers();

    try (RelocatedCluster cluster = new RelocatedCluster(directory)) {
      ClusterStatus status = cluster.waitUntil(ClusterStatus::isHealthy);
      assertThat(status.splits().completed()).hasSize(3);
      assertThat(status.expiry()).hasSize(1);
      Map<String, Value> sum = Map.of("sum", Value.of(sumNumbersOfRow(1)));
      Reply lookup =
          commitWithRetry(cluster, null, Operations.lookUpRows("totals", "by_sum", sum, 0, null));
      assertThat(((Result.Rows) lookup.results().getFirst()).rows())
          .singleElement()
          .satisfies(row -> assertThat(row).containsEntry("id", Value.of(1)));
      if (!release.equals("0.5.0")) {
        assertConstraintsHold(cluster);
      }
    }
  }

  private static void assertConstraintsHold(RelocatedCluster cluster) {
    Operation document = new Operation.DocumentPut("numbers", "first", "{\"name\": 1}");
    commitWithRetry(cluster, "first-label", createLabel(1, 1), document);
    for (Operation violation :
        List.of(
            createLabel(2, 1),
            createLabel(2, 99),
            new Operation.DocumentPut("numbers", "second", "{\"name\": 1}"))) {
      submitWithRetry(
          cluster,
          new Request.OneShot("violation-" + violation, List.of(violation)),
          Status.ABORTED);
    }
  }

  private static Operation createLabel(int id, int totalId) {
    return new Operation.RowInsert(
        "labels", Map.of("id", Value.of(id)), Map.of("total_id", Value.of(totalId)));
  }

  private static long sumNumbersOfRow(int id) {
    return IntStream.rangeClosed(1, TRANSACTION_COUNT).filter(n -> n % ROW_COUNT == id).sum();
  }

  /** With {@code direct}, the database has intents. With {@code deferred}, it lacks commits. */
  @ParameterizedTest
  @CsvSource({
    "0.2.0, direct",
    "0.2.0, deferred",
    "0.3.0, deferred",
    "0.4.0, deferred",
    "0.5.0, deferred",
    "0.6.0, deferred",
    "0.7.0, deferred"
  })
  @EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
  void clusterOnMongodbMigratesFromEitherWriteMode(String release, String mode) throws IOException {
    extractArchive(Path.of("src/test/fixtures", release, "crashed-mongodb-" + mode + ".zip"));
    try (MongoReplicaSet server = MongoReplicaSet.start(directory, 1);
        MongoClient client = MongoClients.create(server.getUrl())) {
      MongoDatabase database = client.getDatabase(mode);
      loadDump(database);
      new DatabaseUrls(List.of(), List.of(server.getUrl(mode)))
          .writeBeside(directory.resolve("cluster.yaml"));
      MongoCollection<BsonDocument> numbers = database.getCollection("numbers", BsonDocument.class);
      Bson hasIntent = Filters.exists("_twofold.intent");
      assertThat(numbers.countDocuments(hasIntent) > 0).isEqualTo(mode.equals("direct"));

      assertClusterRecovers(
          () ->
              listStoredNumbers(numbers).size() >= TRANSACTION_COUNT
                  && numbers.countDocuments(hasIntent) == 0);

      assertThat(listStoredNumbers(numbers))
          .isEqualTo(IntStream.rangeClosed(1, TRANSACTION_COUNT).boxed().toList());
      assertThatThrownBy(() -> numbers.insertOne(new BsonDocument()))
          .hasMessageContaining("failed validation");
      assertThat(database.getCollection("twofold.metadata").find(Filters.eq("cluster")).first())
          .containsEntry("formatVersion", 3);
    }
  }

  private static List<Integer> listStoredNumbers(MongoCollection<BsonDocument> numbers) {
    return numbers.find(Filters.exists("all")).into(new ArrayList<>()).stream()
        .flatMap(document -> document.getArray("all").stream())
        .map(number -> number.asInt32().getValue())
        .sorted()
        .toList();
  }

  /**
   * No command sets a collection's UUID or restores the oplog, so the metadata gets the new UUID
   * and a position in the new oplog.
   */
  private void loadDump(MongoDatabase database) throws IOException {
    BsonDocument.parse(Files.readString(directory.resolve("mongodb.json")))
        .forEach(
            (name, contents) -> {
              database.runCommand(
                  new BsonDocument("createIndexes", new BsonString(name))
                      .append("indexes", contents.asDocument().get("indexes")));
              database.runCommand(
                  new BsonDocument("insert", new BsonString(name))
                      .append("documents", contents.asDocument().get("documents")));
            });
    BsonDocument description =
        database.listCollections(BsonDocument.class).filter(Filters.eq("name", "numbers")).first();
    database
        .getCollection("twofold.metadata")
        .updateOne(
            Filters.eq("cluster"),
            Updates.set("collections.0.uuid", description.getDocument("info").get("uuid")));
    BsonDocument ping = database.runCommand(BsonDocument.parse("{ping: 1}"), BsonDocument.class);
    database
        .getCollection("twofold.metadata")
        .updateOne(
            Filters.eq("changeStream"), Updates.set("checkedTime", ping.get("operationTime")));
  }

  /** The other cluster had the same addresses, shard counts and tables, and higher terms. */
  @Test
  void foreignDirectoryOfTheFirstReleaseIsRefusedWithoutASyncMarker() throws IOException {
    Path release = Path.of("src/test/fixtures/0.1.0");
    Path foreign = directory.resolve("data/node-0");
    extractArchive(release.resolve("crashed-cluster.zip"));
    Directories.deleteRecursively(foreign);
    extractArchive(release.resolve("foreign-directory.zip"));

    assertUpgradeWaits(
        "data of release 0.1.0 on node-0 has another history than on node-1, node-2");

    Directories.deleteRecursively(foreign);
    assertClusterRecovers();
  }

  /** The histories agree, so only the upgrade id tells the directories apart. */
  @Test
  void directoryOfTheFirstReleaseWithoutTheUpgradeIdIsRefused() throws IOException {
    extractArchive(Path.of("src/test/fixtures/0.1.0/crashed-cluster.zip"));
    Files.writeString(directory.resolve("data/node-1/upgrade-id"), "tuesday\n");
    Files.writeString(directory.resolve("data/node-2/upgrade-id"), "tuesday");

    assertUpgradeWaits("upgrade id is not set there but tuesday on node-2");

    Files.writeString(directory.resolve("data/node-0/upgrade-id"), "tuesday\n");
    assertClusterRecovers();
  }

  /**
   * Asserts that no directory takes a cluster identity, since the two that agree may be the foreign
   * ones.
   */
  private void assertUpgradeWaits(String expectedWarning) throws IOException {
    try (RelocatedCluster cluster = new RelocatedCluster(directory)) {
      cluster.waitUntil(status -> status.nodes().stream().allMatch(node -> node.version() != null));
      Operation read = new Operation.RowGet("totals", Map.of("id", Value.of(0)), false);
      assertThat(cluster.submit(new Request.OneShot(null, List.of(read))).status())
          .isEqualTo(Status.RETRY);
      ClusterStatus latest = cluster.waitUntil(_ -> true);
      List<ClusterStatus.NodeStatus> nodes = latest.nodes();

      assertThat(
              UpgradeStatus.findUpgrade(latest)
                  .orElseThrow()
                  .describeNextStep(latest.clusterVersion()))
          .contains("no node can be rolled back")
          .doesNotContain("start the new release");
      assertThat(nodes.subList(0, 2)).noneMatch(ClusterStatus.NodeStatus::reachable);
      assertThat(nodes.stream().flatMap(node -> node.warnings().stream()))
          .filteredOn(warning -> warning.contains(expectedWarning))
          .hasSize(1);
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(directory.resolve("data/node-" + nodeId + "/lineage")).doesNotExist();
    }
  }

  private void assertClusterRecovers() throws IOException {
    assertClusterRecovers(() -> true);
  }

  private void assertClusterRecovers(BooleanSupplier isFlushed) throws IOException {
    List<Integer> acknowledged =
        Files.readAllLines(directory.resolve("acknowledged")).stream()
            .map(Integer::valueOf)
            .toList();
    List<Integer> all = IntStream.rangeClosed(1, TRANSACTION_COUNT).boxed().toList();

    try (RelocatedCluster cluster = new RelocatedCluster(directory)) {
      cluster.waitUntil(ClusterStatus::isHealthy);
      List<Integer> recovered = readAppliedNumbers(cluster);
      assertThat(recovered).doesNotHaveDuplicates().containsAll(acknowledged);

      List<Reply> replies =
          all.stream().gather(Gatherers.mapConcurrent(32, n -> resendNumber(cluster, n))).toList();

      assertThat(all.stream().filter(n -> replies.get(n - 1).duplicate())).containsAll(recovered);
      assertThat(readAppliedNumbers(cluster)).isEqualTo(all);
      if (Files.exists(directory.resolve("feed-cursor"))) {
        assertThat(readFedNumbers(cluster)).isEqualTo(all);
        assertResultsAreRemembered(cluster);
      }
      // Only the versions before the first rolling upgrade rise by themselves.
      cluster.waitUntil(status -> status.clusterVersion() >= Feature.ROLLING_UPGRADE.getVersion());
      cluster.finalizeUpgrade();
      cluster.waitUntil(status -> status.clusterVersion() == ProductVersions.MAX_CLUSTER);
      cluster.waitUntil(_ -> isFlushed.getAsBoolean());
    }
  }

  private List<Integer> readFedNumbers(RelocatedCluster cluster) throws IOException {
    String cursor = Files.readString(directory.resolve("feed-cursor")).strip();
    Reply reply = submitWithRetry(cluster, new Request.ReadFeed(cursor, 2 * TRANSACTION_COUNT));
    return ((Result.Feed) reply.results().getFirst())
        .transactions().stream()
            .map(FeedTransaction::id)
            .filter(id -> id.startsWith("add-"))
            .map(id -> Integer.valueOf(id.substring("add-".length())))
            .sorted()
            .toList();
  }

  /** The row's sum was 0 only before the load. */
  private static void assertResultsAreRemembered(RelocatedCluster cluster) {
    Reply reply =
        commitWithRetry(
            cluster,
            "with-results",
            new Operation.DocumentPut("numbers", "other", "{}"),
            new Operation.RowGet("totals", Map.of("id", Value.of(0)), false));

    assertThat(((Result.Row) reply.results().get(1)).columns()).containsEntry("sum", Value.of(0));
  }

  private void extractArchive(Path archive) {
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    assertThat(
            jar.run(System.out, System.err, "-xf", archive.toString(), "-C", directory.toString()))
        .isZero();
  }

  /** Returns the sorted numbers in the documents, and asserts that the rows hold their sums. */
  private static List<Integer> readAppliedNumbers(RelocatedCluster cluster) {
    List<Operation> reads = new ArrayList<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      reads.add(new Operation.RowGet("totals", Map.of("id", Value.of(id)), false));
    }
    for (int key = 0; key < DOCUMENT_COUNT; key++) {
      reads.add(new Operation.DocumentGet("numbers", Integer.toString(key), "/all", false));
    }
    List<Result> results =
        commitWithRetry(cluster, null, reads.toArray(Operation[]::new)).results();
    List<Integer> numbers =
        results.stream()
            .skip(ROW_COUNT)
            .flatMap(r -> Pattern.compile("\\d+").matcher(((Result.Document) r).json()).results())
            .map(match -> Integer.valueOf(match.group()))
            .sorted()
            .toList();
    long[] sums = new long[ROW_COUNT];
    numbers.forEach(number -> sums[number % ROW_COUNT] += number);
    for (int id = 0; id < ROW_COUNT; id++) {
      assertThat(((Result.Row) results.get(id)).columns()).containsEntry("sum", Value.of(sums[id]));
    }
    return numbers;
  }

  private static Reply resendNumber(RelocatedCluster cluster, int number) {
    return commitWithRetry(
        cluster,
        "add-" + number,
        new Operation.RowAdd(
            "totals", Map.of("id", Value.of(number % ROW_COUNT)), Map.of("sum", Value.of(number))),
        new Operation.RowInsert(
            "totals", Map.of("id", Value.of(-number)), Map.of("sum", Value.of(0))),
        new Operation.DocumentAppend(
            "numbers",
            Integer.toString(number % DOCUMENT_COUNT),
            "/all",
            Integer.toString(number),
            true));
  }

  private static Reply commitWithRetry(
      RelocatedCluster cluster, String id, Operation... operations) {
    return submitWithRetry(cluster, new Request.OneShot(id, List.of(operations)));
  }

  private static Reply submitWithRetry(RelocatedCluster cluster, Request request) {
    return submitWithRetry(cluster, request, Status.COMMITTED);
  }

  private static Reply submitWithRetry(RelocatedCluster cluster, Request request, Status expected) {
    Reply reply = cluster.submit(request);
    // A failed call of a database extends the wait for its lease.
    long deadlineNanos =
        System.nanoTime() + NodeLease.TIMEOUT_AFTER_FAILURE.multipliedBy(2).toNanos();
    while (reply.status() != expected && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(50_000_000);
      reply = cluster.submit(request);
    }
    assertThat(reply.status()).as("%s", reply).isEqualTo(expected);
    return reply;
  }
}
