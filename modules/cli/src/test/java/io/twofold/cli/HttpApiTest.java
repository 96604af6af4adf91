package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.twofold.cli.SingleNodeCluster.HttpReply;
import io.twofold.client.Operations;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The documented HTTP calls and their answers to bad input, against a real node. */
class HttpApiTest {
  private static final String TRANSACTIONS = "/v1/transactions";
  private static SingleNodeCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SingleNodeCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  static Stream<Arguments> listInvalidOperations() {
    String putRow = "{'op':'row.put','table':'depots','key':{'id':1},'values':%s}";
    String putDocument = "{'op':'document.put','collection':'trips','key':%s,'value':%s}";
    return Stream.of(
        arguments("MALFORMED", "unknown op", "{'op':'row.merge'}"),
        arguments("MALFORMED", "must be an object", "7"),
        arguments(
            "MALFORMED",
            "unknown field deltas",
            "{'op':'row.get','table':'depots','key':{'id':1},'deltas':{}}"),
        arguments("MALFORMED", "row.get needs the field key", "{'op':'row.get','table':'depots'}"),
        arguments("MALFORMED", "limit", "{'op':'row.scan','table':'depots','limit':4294967297}"),
        arguments("UNKNOWN_TABLE", "nowhere", "{'op':'row.get','table':'nowhere','key':{'id':1}}"),
        arguments(
            "UNKNOWN_COLLECTION",
            "nowhere",
            "{'op':'document.get','collection':'nowhere','key':'k'}"),
        arguments("UNKNOWN_COLUMN", "colour", putRow.formatted("{'stock':1,'colour':2}")),
        arguments("TYPE_MISMATCH", "stock", putRow.formatted("{'stock':'1'}")),
        arguments("TYPE_MISMATCH", "stock", putRow.formatted("{'stock':1.5}")),
        arguments("TYPE_MISMATCH", "stock", putRow.formatted("{'stock':null}")),
        arguments("TYPE_MISMATCH", "stock", putRow.formatted("{'stock':[1]}")),
        arguments("TYPE_MISMATCH", "stock", putRow.formatted("{'stock':9223372036854775808}")),
        arguments("MALFORMED", "key must be a string", putDocument.formatted("1", "1")),
        arguments("MALFORMED", "surrogate", putDocument.formatted("'\\ud800'", "1")),
        arguments(
            "MALFORMED",
            "path",
            "{'op':'document.get','collection':'trips','key':'k','path':'no-slash'}"),
        arguments("TOO_LARGE", "key", putDocument.formatted("'" + "k".repeat(1025) + "'", "1")),
        arguments(
            "TOO_LARGE", "100", putDocument.formatted("'k'", "[".repeat(101) + "]".repeat(101))),
        arguments(
            "TOO_LARGE",
            "16777216",
            putDocument.formatted("'k'", "'" + "x".repeat(16 << 20) + "'")));
  }

  @ParameterizedTest(name = "{index}: {0} {1}")
  @MethodSource("listInvalidOperations")
  void invalidOperationIsNamedAndChangesNothing(String code, String messagePart, String operation)
      throws Exception {
    HttpReply reply =
        cluster.post(
            TRANSACTIONS,
            "{'id':'invalid','operations':[{'op':'document.put','collection':'trips','key':'untouched','value':1},"
                + operation
                + "]}");

    assertInvalid(reply, code, messagePart);
    assertThat(reply.json().at("/error/operation_index").asInt()).isEqualTo(1);
    assertThat(cluster.client.read(Operations.getDocument("trips", "untouched", "")))
        .containsExactly(Result.NONE);
    assertThat(cluster.get("/v1/outcomes?id=invalid").json().get("status").asText())
        .isEqualTo("UNDECIDED");
  }

  static Stream<Arguments> listInvalidBodies() {
    String write = "{'op':'document.delete','collection':'trips','key':'k'}";
    return Stream.of(
        arguments("MALFORMED", "empty", ""),
        arguments("MALFORMED", "line 1", "{'operations':["),
        arguments("MALFORMED", "more text", "{'operations':[]} {}"),
        arguments("MALFORMED", "given twice", "{'id':'a','id':'b','operations':[]}"),
        arguments("MALFORMED", "unknown field timeout", "{'timeout':1,'operations':[]}"),
        arguments("MALFORMED", "timeout_ms", "{'timeout_ms':-1,'operations':[]}"),
        arguments("MALFORMED", "id", "{'operations':[" + write + "]}"),
        arguments("MALFORMED", "id", "{'id':'','operations':[" + write + "]}"),
        arguments("TOO_LARGE", "nesting", "[".repeat(100_000)),
        arguments(
            "TOO_LARGE",
            "10000",
            "{'id':'a','operations':[" + (write + ",").repeat(10_000) + write + "]}"),
        arguments("TOO_LARGE", "33554432", " ".repeat((32 << 20) + 1)));
  }

  @ParameterizedTest(name = "{index}: {0} {1}")
  @MethodSource("listInvalidBodies")
  void invalidBodyIsRefused(String code, String messagePart, String body) throws Exception {
    assertInvalid(cluster.post(TRANSACTIONS, body), code, messagePart);
  }

  @Test
  void invalidUtf8IsRefused() throws Exception {
    assertInvalid(
        cluster.send("POST", TRANSACTIONS, new byte[] {'"', (byte) 0xC0, (byte) 0x80, '"'}),
        "MALFORMED",
        "UTF-8");
  }

  @Test
  void everyColumnTypeAndDocumentNumberComesBackExactly() throws Exception {
    String columns =
        Arrays.stream(ColumnType.values())
            .map(type -> "{'name':'%1$s','type':'%1$s'}".formatted(type.getLabel()))
            .collect(Collectors.joining(","))
            .replace("'type':'decimal'", "'type':'decimal','precision':3,'scale':2");
    assertThat(
            cluster
                .post(
                    "/v1/tables",
                    "{'name':'types','partition_key':['int64'],'columns':[" + columns + "]}")
                .statusCode())
        .isEqualTo(200);
    String values =
        "'float64':0.1,'string':'é🚚\\u0000','bool':true,'bytes':'AP8=','timestamp':'2027-01-07T12:00:00.000000001Z'"
            + ",'decimal':'-1.50','date':'2027-01-07','uuid':'f23e4567-e89b-12d3-a456-426614174000'";
    String document =
        "[1.10,1e400,123456789012345678901234567890,'🚚'," + "[".repeat(99) + "]".repeat(99) + "]";
    String row = "'table':'types','key':{'int64':9223372036854775807}";
    cluster.post(
        TRANSACTIONS,
        "{'id':'exact','operations':[{'op':'row.put',%s,'values':{%s}},{'op':'document.put','collection':'trips','key':'exact','value':%s}]}"
            .formatted(row, values, document));

    HttpReply reply =
        cluster.post(
            TRANSACTIONS,
            "{'operations':[{'op':'row.get',%s},{'op':'document.get','collection':'trips','key':'exact'}]}"
                .formatted(row));

    assertThat(reply.text().replace('"', '\''))
        .isEqualTo(
            "{'status':'COMMITTED','results':[{'int64':9223372036854775807,%s},{'value':%s}]}\n"
                .formatted(values, document));
  }

  @Test
  void oneIdMeansOneRequestOnBothInterfaces() throws Exception {
    Operation put =
        Operations.putRow("depots", Operations.columns("id", 2), Operations.columns("stock", 5));
    assertThat(cluster.client.transact("shared", put).isCommitted()).isTrue();
    String body =
        "{'operations':[{'values':{'stock':%d},'key':{'id':2},'table':'depots','op':'row.put'}],'id':'shared'}";

    assertThat(cluster.post(TRANSACTIONS, body.formatted(5)).json().get("duplicate").asBoolean())
        .isTrue();
    HttpReply conflict = cluster.post(TRANSACTIONS, body.formatted(6));
    assertThat(conflict.statusCode()).isEqualTo(422);
    assertThat(conflict.json().get("outcome").asText()).isEqualTo("COMMITTED");
  }

  @Test
  void transactionsOfABatchAreIndependent() throws Exception {
    HttpReply reply =
        cluster.post(
            TRANSACTIONS + "/batch",
            "{'transactions':[{'id':'b1','operations':7},{'id':'b2','operations':[{'op':'row.add','table':'depots','key':{'id':404},'deltas':{'stock':1}}]},{'id':'b3','operations':[{'op':'document.put','collection':'trips','key':'b','value':1}]}]}");

    assertThat(reply.statusCode()).isEqualTo(200);
    assertThat(reply.json().findValuesAsText("id")).containsExactly("b1", "b2", "b3");
    assertThat(reply.json().findValuesAsText("status"))
        .containsExactly("INVALID", "ABORTED", "COMMITTED");
  }

  @Test
  void interactiveTransactionRefusesAGapAndThenCommits() throws Exception {
    String handle =
        cluster
            .post(TRANSACTIONS + "/begin", "{'id':'steps','lease_ms':60000}")
            .json()
            .get("handle")
            .asText();
    String step =
        "{'handle':'"
            + handle
            + "','step':%d,'operations':[{'op':'document.append','collection':'trips','key':'steps','path':'/a','value':1,'create':true}]}";

    assertThat(cluster.post(TRANSACTIONS + "/execute", step.formatted(1)).statusCode())
        .isEqualTo(200);
    assertThat(cluster.post(TRANSACTIONS + "/execute", step.formatted(1)).statusCode())
        .isEqualTo(200);
    assertInvalid(cluster.post(TRANSACTIONS + "/execute", step.formatted(3)), "MALFORMED", "step");
    assertThat(cluster.post(TRANSACTIONS + "/commit", step.formatted(2)).statusCode())
        .isEqualTo(200);
    assertThat(cluster.client.read(Operations.getDocument("trips", "steps", "/a")))
        .containsExactly(new Result.Document("[1,1]"));
  }

  @Test
  void locateTakesARowKeyAsAnObjectOrABareValue() throws Exception {
    HttpReply bare = cluster.get("/v1/locate?table=depots&key=3");

    assertThat(bare.json().get("shard").asText()).startsWith("row-");
    assertThat(cluster.get("/v1/locate?table=depots&key=%7B%22id%22:3%7D").text())
        .isEqualTo(bare.text());
    assertThat(cluster.get("/v1/locate?collection=trips&key=k").json().get("leader").asText())
        .isEqualTo("only");
    assertInvalid(cluster.get("/v1/locate?table=depots"), "MALFORMED", "key");
  }

  @Test
  void conflictingOrMalformedTableIsRefused() throws Exception {
    String table = "{'name':'depots','partition_key':['id'],'columns':[{'name':'id','type':'%s'}]}";
    assertInvalid(cluster.post("/v1/tables", table.formatted("int64")), "ALREADY_EXISTS", "depots");
    assertInvalid(cluster.post("/v1/tables", table.formatted("int32")), "MALFORMED", "int32");
  }

  @Test
  void nodeServesHealthMetricsAndTheDashboard() throws Exception {
    assertThat(cluster.get("/health").statusCode()).isEqualTo(200);
    assertThat(cluster.get("/metrics").text())
        .contains("twofold_prepared_attempts", "twofold_request_duration_seconds_bucket");
    assertThat(cluster.get("/").text()).contains("<title>Twofold</title>");
  }

  @Test
  void documentsNearTheLimitTravelBothWaysOverGrpc() {
    String json = '"' + "x".repeat(15 << 20) + '"';
    assertThat(
            cluster
                .client
                .call(
                    new Request.OneShot(
                        "large", List.of(Operations.putDocument("trips", "large", json)), 60_000))
                .error())
        .isNull();
    assertThat(
            cluster
                .client
                .read(Operations.getDocument("trips", "large", ""))
                .equals(List.of(new Result.Document(json))))
        .isTrue();
  }

  @Test
  void settingChangesOnlyToAValueThatTheClusterSupports() throws Exception {
    assertThat(changeSetting("{'replicas':1}").json().at("/settings/replicas").asText())
        .isEqualTo("1");
    assertInvalid(changeSetting("{'replicas':3}"), "MALFORMED", "replicas is 3, but 1 nodes");
    assertInvalid(changeSetting("{'replicas':'2'}"), "MALFORMED", "must be 1, 3 or 5");
    assertInvalid(changeSetting("{}"), "MALFORMED", "expected one field");
  }

  @Test
  void indexesOfAnUnknownStoreAreInvalid() throws Exception {
    assertInvalid(cluster.get("/v1/tables/absent/indexes"), "UNKNOWN_TABLE", "absent");
    assertInvalid(cluster.get("/v1/collections/absent/indexes"), "UNKNOWN_COLLECTION", "absent");
  }

  private static HttpReply changeSetting(String body) throws Exception {
    String token = cluster.post("/v1/change-tokens", "").json().get("change_token").asText();
    return cluster.send(
        "PATCH",
        "/v1/cluster/settings?change_token=" + token,
        body.replace('\'', '"').getBytes(UTF_8));
  }

  private static void assertInvalid(HttpReply reply, String code, String messagePart) {
    assertThat(reply.statusCode()).as(reply.text()).isEqualTo(400);
    assertThat(reply.json().get("status").asText()).isEqualTo("INVALID");
    assertThat(reply.json().at("/error/code").asText()).as(reply.text()).isEqualTo(code);
    assertThat(reply.json().at("/error/message").asText()).contains(messagePart);
  }
}
