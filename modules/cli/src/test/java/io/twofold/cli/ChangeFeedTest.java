package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import io.twofold.client.ChangeFeed;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The feed through HTTP, the Java client and the command line, against a real node. */
class ChangeFeedTest {
  private static final String WRITES =
      """
      [{'op':'row.insert','table':'depots','key':{'id':1},'values':{'stock':1}},
       {'op':'row.put','table':'depots','key':{'id':1},'values':{'stock':2}},
       {'op':'row.update','table':'depots','key':{'id':1},'values':{'stock':3}},
       {'op':'row.add','table':'depots','key':{'id':1},'deltas':{'stock':-1}},
       {'op':'row.delete','table':'depots','key':{'id':1}},
       {'op':'document.insert','collection':'trips','key':'é','value':{'a':
         1}},
       {'op':'document.put','collection':'trips','key':'é','value':{}},
       {'op':'document.set','collection':'trips','key':'é','path':'/a','value':null},
       {'op':'document.append','collection':'trips','key':'é','path':'/b','value':1,'create':true},
       {'op':'document.unset','collection':'trips','key':'é','path':'/a'},
       {'op':'document.delete','collection':'trips','key':'é'}]
      """;

  private static SingleNodeCluster cluster;
  private static ChangeFeed feed;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SingleNodeCluster(directory);
    feed = cluster.client.getFeed();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void disableFeed() {
    feed.disable();
  }

  @Test
  void httpReturnsEveryKindOfWriteInTheFormOfARequest() throws Exception {
    String cursor = cluster.post("/v1/feed/enable", "{}").json().get("cursor").asText();
    cluster.post("/v1/transactions", "{'id':'http','operations':" + WRITES + "}");
    String read = "{'cursor':'" + cursor + "'}";

    JsonNode page = cluster.post("/v1/feed/read", read).json();

    assertThat(page.at("/transactions/0/id").asText()).isEqualTo("http");
    assertThat(page.at("/transactions/0/operations"))
        .isEqualTo(SingleNodeCluster.MAPPER.readTree(WRITES.replace('\'', '"')));
    assertThat(cluster.post("/v1/snapshots", "{}").json().get("feed_cursor"))
        .isEqualTo(page.get("cursor"));
    assertThat(cluster.post("/v1/feed/read", "{'cursor':'x'}").statusCode()).isEqualTo(400);
    String token = cluster.client.issueChangeToken().join().format();
    assertThat(cluster.post("/v1/feed/disable?change_token=" + token, "{}").statusCode())
        .isEqualTo(200);
    assertThat(cluster.post("/v1/feed/read", read).statusCode()).isEqualTo(410);
  }

  /** The limit is 64 snapshots with the built-in stores, and 2 with PostgreSQL. */
  @Test
  void latestCursorIsFoundAtTheSnapshotLimit(@TempDir Path directory) throws Exception {
    try (SingleNodeCluster separate = new SingleNodeCluster(directory);
        TwofoldClient reader =
            TwofoldClient.builder(List.of(separate.getGrpcAddress()))
                .timeout(Duration.ofSeconds(2))
                .connect()) {
      separate.client.getFeed().enable();
      // Concurrent requests would share a view.
      for (int count = 0; count < 64; count++) {
        var _ = separate.client.openSnapshot(Duration.ofMinutes(10));
      }

      assertThatCode(() -> reader.getFeed().findLatestCursor()).doesNotThrowAnyException();
    }
  }

  @Test
  void valuesHaveTheTypesOfTheirColumns() throws Exception {
    cluster.client.createTable(
        new TableSchema(
            "days",
            List.of("day"),
            List.of(),
            List.of(
                Column.of("day", ColumnType.DATE),
                Column.of("km", ColumnType.FLOAT64),
                Column.of("note", ColumnType.STRING).withNullable())));
    String cursor = feed.enable();
    cluster.post(
        "/v1/transactions",
        "{'id':'typed','operations':[{'op':'row.put','table':'days','key':{'day':'2026-01-02'},'values':{'km':3,'note':null}}]}");

    assertThat(feed.read(cursor, 0).transactions().getFirst().operations())
        .containsExactly(
            new Operation.RowPut(
                "days",
                Map.of("day", new Value.Date(LocalDate.of(2026, 1, 2))),
                Map.of("km", Value.of(3.0), "note", Value.NULL)));
  }

  @Test
  void transactionLargerThanAPageArrivesWhole() {
    Result.Feed page = new Result.Feed(List.of(), feed.enable());
    List<Operation> writes =
        Stream.of(1, 6 << 20, 2)
            .<Operation>map(
                length ->
                    new Operation.DocumentPut("trips", "large", '"' + "x".repeat(length) + '"'))
            .toList();
    for (Operation write : writes) {
      cluster
          .client
          .submit(new Request.OneShot("large-" + writes.indexOf(write), List.of(write)))
          .join();
    }

    List<Operation> received = new ArrayList<>();
    do {
      page = feed.read(page.cursor(), 0);
      page.transactions().forEach(transaction -> received.addAll(transaction.operations()));
    } while (!page.transactions().isEmpty());

    assertThat(received.equals(writes)).isTrue();
  }

  @Test
  void tailPrintsOneLineForEachTransactionAndResumes() throws Exception {
    assertThat(runFeed("tail").errorOutput()).contains("twofold feed enable");
    String cursor = runFeed("enable").output().strip();
    cluster.post("/v1/transactions", "{'id':'tail-1','operations':" + WRITES + "}");
    cluster.post("/v1/transactions", "{'id':'tail-2','operations':" + WRITES + "}");

    List<String> lines =
        runFeed("tail", "--cursor", cursor, "--json", "--no-follow").output().lines().toList();

    assertThat(lines).hasSize(2);
    String next = SingleNodeCluster.MAPPER.readTree(lines.getLast()).get("cursor").asText();
    assertThat(runFeed("tail", "--cursor", next, "--no-follow").output()).isEmpty();
    assertThat(runFeed("tail", "--cursor", cursor, "--no-follow").output().lines()).hasSize(2);
    assertThat(runFeed("disable").exitStatus()).isZero();
  }

  @Test
  void everyInterfaceShowsSchemaChanges() throws Exception {
    String cursor = feed.enable();
    List<SchemaChange> changes =
        List.of(
            new SchemaChange.CreateTable(
                new TableSchema(
                    "t", List.of("id"), List.of(), List.of(Column.of("id", ColumnType.INT64)))),
            new SchemaChange.AddColumn("t", Column.of("a", ColumnType.INT64).withNullable()),
            new SchemaChange.RenameColumn("t", "a", "b"),
            new SchemaChange.SetBounds("t", "b", Value.of(0), Value.NULL),
            new SchemaChange.DropColumn("t", "b"),
            new SchemaChange.DropTable("t"),
            new SchemaChange.CreateCollection("c"),
            new SchemaChange.DropCollection("c"));
    changes.forEach(change -> cluster.client.changeSchema(change).join());
    String expected =
        """
        [{'op':'table.create','table':'t','schema':{'name':'t','partition_key':['id'],
          'clustering_key':[],'columns':[{'name':'id','type':'int64'}]}},
         {'op':'table.add_column','table':'t','definition':{'name':'a','type':'int64','nullable':true}},
         {'op':'table.rename_column','table':'t','column':'a','new_name':'b'},
         {'op':'table.set_bounds','table':'t','column':'b','min':0,'max':null},
         {'op':'table.drop_column','table':'t','column':'b'},
         {'op':'table.drop','table':'t'},
         {'op':'collection.create','collection':'c'},
         {'op':'collection.drop','collection':'c'}]
        """;

    assertThat(feed.read(cursor, 0).transactions())
        .map(FeedTransaction::schemaChange)
        .isEqualTo(changes);
    assertThat(
            cluster
                .post("/v1/feed/read", "{'cursor':'" + cursor + "'}")
                .json()
                .findValues("schema_change"))
        .containsExactlyElementsOf(SingleNodeCluster.MAPPER.readTree(expected.replace('\'', '"')));
    assertThat(runFeed("tail", "--cursor", cursor, "--no-follow").output().lines().toList())
        .hasSameSizeAs(changes)
        .last()
        .asString()
        .endsWith("{\"op\":\"collection.drop\",\"collection\":\"c\"}");
  }

  private static CommandRun runFeed(String... arguments) {
    List<String> command = new ArrayList<>(List.of("feed"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--connect", cluster.getGrpcAddress()));
    return CommandRun.run(command.toArray());
  }
}
