package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.json.Edit;
import io.twofold.document.store.TreeModel;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares each document store with {@link TreeModel}. Each number of the model is an index into
 * {@link #scalars}. The system property {@code seed} selects other documents and edits.
 */
@Timeout(180)
class DocumentModelTest {
  private static final String COLLECTION = "trips";
  private static final int DOCUMENT_COUNT = 40;
  private static final int ROUND_COUNT = 12;
  private static final Pattern SCALAR_INDEX = Pattern.compile("(?<=^|[\\[:,])\\d+");

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<TypedScalar> scalars =
      Stream.generate(() -> TypedScalar.generate(random)).limit(100).toList();
  private final Map<String, TreeModel> models = new TreeMap<>();
  @TempDir Path directory;

  @Test
  void builtInStoreMatchesTheModel() throws IOException {
    checkStore(_ -> List.of(), TypedScalar::written, (_, _) -> {});
  }

  @Test
  @EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
  void mongoDbMatchesTheModel() throws IOException {
    try (MongoReplicaSet server = MongoReplicaSet.start(directory.resolve("mongodb"), 1);
        MongoClient client = MongoClients.create(server.getUrl())) {
      checkStore(
          name -> List.of(server.getUrl(name)),
          TypedScalar::normalized,
          (name, cluster) -> {
            assertStored(client, name, COLLECTION, listRecords(DocumentModelTest::toFields));
            checkImport(client, name, cluster);
          });
    }
  }

  private interface DatabaseCheck {
    void run(String databaseName, EmbeddedCluster cluster) throws IOException;
  }

  private void checkStore(
      Function<String, List<String>> listUrls,
      Function<TypedScalar, String> spelling,
      DatabaseCheck databaseCheck)
      throws IOException {
    Path backup = directory.resolve("backup");
    try (EmbeddedCluster cluster = new EmbeddedCluster(writeConfig("first", listUrls), true)) {
      cluster.getService().changeSchema(new SchemaChange.CreateCollection(COLLECTION)).join();
      applyRandomEdits(cluster, spelling);
      databaseCheck.run("first", cluster);
      assertReads(cluster, spelling);
      applyRandomEdits(cluster, spelling);
      run("backup", "--connect", cluster.getGrpcAddress(), "--output", backup).assertSuccess();
    }
    Path config = writeConfig("restored", listUrls);
    run("restore", "--backup", backup, "--config", config, "--name", EmbeddedCluster.NODE_NAME)
        .assertSuccess();
    try (EmbeddedCluster cluster = new EmbeddedCluster(config, true)) {
      assertReads(cluster, spelling);
      databaseCheck.run("restored", cluster);
    }
  }

  /** Visits the documents in turn, so that flushes fall between the edits of each. */
  private void applyRandomEdits(EmbeddedCluster cluster, Function<TypedScalar, String> spelling) {
    for (int step = 0; step < DOCUMENT_COUNT * ROUND_COUNT; step++) {
      String key = "key" + step % DOCUMENT_COUNT;
      TreeModel model = models.computeIfAbsent(key, _ -> new TreeModel(random));
      Edit[] patch = model.generatePatch();
      if (model.tryApply(patch)) {
        cluster.commit(
            "edit" + random.nextLong(),
            Arrays.stream(patch).map(edit -> toOperation(key, edit)).toArray(Operation[]::new));
        assertRead(cluster, key, spelling);
      }
    }
  }

  private void assertReads(EmbeddedCluster cluster, Function<TypedScalar, String> spelling) {
    List<Result.ScannedDocument> expected = new ArrayList<>();
    List<Operation> checks = new ArrayList<>();
    models.forEach(
        (key, model) -> {
          assertRead(cluster, key, spelling);
          String body = model.read("");
          if (body != null) {
            expected.add(new Result.ScannedDocument(key, render(body, spelling)));
            String written = render(body, TypedScalar::written);
            checks.add(new Operation.DocumentCheck(COLLECTION, key, "", null, written, null));
          }
        });
    assertThat(expected).hasSizeGreaterThan(DOCUMENT_COUNT / 2);
    cluster.commit(null, checks.toArray(Operation[]::new));
    try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
        Snapshot snapshot = client.openSnapshot()) {
      assertThat(snapshot.streamDocuments(COLLECTION, "")).containsExactlyElementsOf(expected);
      assertThat(snapshot.read(checks.toArray(Operation[]::new))).hasSameSizeAs(checks);
    }
  }

  private void assertRead(
      EmbeddedCluster cluster, String key, Function<TypedScalar, String> spelling) {
    String body = models.get(key).read("");
    assertThat(
            cluster.commit(null, new Operation.DocumentGet(COLLECTION, key, "", false)).results())
        .as(key)
        .containsExactly(body == null ? Result.NONE : new Result.Document(render(body, spelling)));
  }

  /** Imports every scalar and every document, as the driver writes them. */
  private void checkImport(MongoClient client, String databaseName, EmbeddedCluster cluster)
      throws IOException {
    List<BsonDocument> records = listRecords(body -> new BsonDocument("body", body));
    for (TypedScalar scalar : scalars) {
      records.add(
          new BsonDocument("_id", new BsonString("scalar" + records.size()))
              .append("value", scalar.stored()));
    }
    JsonWriterSettings canonical =
        JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();
    List<String> lines = new ArrayList<>(records.stream().map(r -> r.toJson(canonical)).toList());
    String relaxed =
        "{'_id':'relaxed','a':[1E+300,1E-07,2.0,7],'at':{'$date':'2027-01-08T05:00:00.12Z'}}";
    lines.add(relaxed.replace('\'', '"'));
    records.add(BsonDocument.parse(relaxed));
    Path file = Files.write(directory.resolve(databaseName + ".json"), lines);
    String collection = "imported_" + databaseName;
    cluster.getService().changeSchema(new SchemaChange.CreateCollection(collection)).join();

    run(
            "import",
            "--connect",
            cluster.getGrpcAddress(),
            "--format=mongoexport",
            "--collection=" + collection,
            file)
        .assertSuccess();

    assertStored(client, databaseName, collection, records);
  }

  private static void assertStored(
      MongoClient client, String databaseName, String collection, List<BsonDocument> expected) {
    List<BsonDocument> actual = new ArrayList<>();
    Waiting.waitUntil(
        Duration.ofSeconds(20),
        () -> {
          actual.clear();
          client
              .getDatabase(databaseName)
              .getCollection(collection, BsonDocument.class)
              .find(Filters.exists("_twofold.absent", false))
              .projection(Projections.exclude("_twofold"))
              .into(actual);
          return actual.size() == expected.size() && actual.containsAll(expected);
        });
    assertThat(expected.stream().filter(record -> !actual.contains(record))).isEmpty();
    assertThat(actual).hasSameSizeAs(expected);
  }

  private List<BsonDocument> listRecords(Function<BsonValue, BsonDocument> toFields) {
    List<BsonDocument> records = new ArrayList<>();
    models.forEach(
        (key, model) -> {
          if (model.read("") != null) {
            BsonValue body = toBson(BsonArray.parse("[" + model.read("") + "]").getFirst());
            records.add(toFields.apply(body).append("_id", new BsonString(key)));
          }
        });
    return records;
  }

  /** Returns a body's fields as docs/operations/mongodb.md describes them. */
  private static BsonDocument toFields(BsonValue body) {
    if (!(body instanceof BsonDocument object)) {
      return new BsonDocument("_twofold_value", body);
    }
    BsonDocument fields = new BsonDocument();
    object.forEach((name, value) -> fields.put(name.replaceFirst("^[_$]", "_twofold:$0"), value));
    return fields;
  }

  private BsonValue toBson(BsonValue node) {
    switch (node) {
      case BsonArray array -> array.replaceAll(this::toBson);
      case BsonDocument object -> object.replaceAll((_, member) -> toBson(member));
      default -> {}
    }
    return node.isInt32() ? scalars.get(node.asInt32().getValue()).stored() : node;
  }

  private String render(String body, Function<TypedScalar, String> spelling) {
    return SCALAR_INDEX
        .matcher(body)
        .replaceAll(
            index ->
                Matcher.quoteReplacement(
                    spelling.apply(scalars.get(Integer.parseInt(index.group())))));
  }

  private Operation toOperation(String key, Edit edit) {
    String json =
        edit instanceof Edit.WithValue write
            ? render(new String(write.value(), UTF_8), TypedScalar::written)
            : "";
    return switch (edit) {
      case Edit.Replace _ -> new Operation.DocumentPut(COLLECTION, key, json);
      case Edit.Delete _ -> new Operation.DocumentDelete(COLLECTION, key);
      case Edit.Assign _ -> new Operation.DocumentSet(COLLECTION, key, edit.path(), json, true);
      case Edit.Append _ -> new Operation.DocumentAppend(COLLECTION, key, edit.path(), json, true);
      case Edit.Unset _ -> new Operation.DocumentUnset(COLLECTION, key, edit.path());
    };
  }

  private Path writeConfig(String name, Function<String, List<String>> listUrls)
      throws IOException {
    DatabaseUrls urls = new DatabaseUrls(List.of(), listUrls.apply(name));
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve(name),
            new ShardCounts(1, 1, 2),
            urls.addServerCounts(Settings.DEFAULTS));
    urls.writeBeside(configFile);
    return configFile;
  }
}
