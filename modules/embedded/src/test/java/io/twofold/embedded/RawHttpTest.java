package io.twofold.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** JSON text that reaches a running cluster, and that the Java client would never write. */
@Timeout(120)
class RawHttpTest {
  @AutoClose private static final EmbeddedTwofold CLUSTER = EmbeddedTwofold.start();

  @AutoClose
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void tooDeepDocumentFailsOnlyItsOwnTransactionOfABatch() throws Exception {
    CLUSTER.getClient().createCollection("trips");
    String batch =
        """
        {"transactions": [
          {"id": "flat", "operations": [{"op": "document.put", "collection": "trips", "key": "a", "value": 1}]},
          {"id": "deep", "operations": [{"op": "document.put", "collection": "trips", "key": "b", "value": %s}]}]}
        """
            .formatted("[".repeat(101) + "]".repeat(101));

    assertThat(sendPost("/v1/transactions/batch", batch))
        .containsSubsequence("flat", "COMMITTED", "deep", "INVALID", "levels of nesting");
  }

  @Test
  void decimalBelowTheRangeOfFloat64IsNotRoundedToZero() throws Exception {
    sendPost(
        "/v1/tables",
        """
        {"name": "prices", "partition_key": ["price"],
         "columns": [{"name": "price", "type": "decimal", "precision": 10, "scale": 2}]}
        """);

    assertThat(putPrice("long", "-0." + "0".repeat(400) + "1")).contains("TYPE_MISMATCH");
    assertThat(putPrice("exponent", "-1e-400")).contains("TYPE_MISMATCH");
    assertThat(putPrice("zero", "-0.0e1")).contains("COMMITTED");
  }

  @Test
  void expressionsAreExactAndTheFeedCarriesTheirResults() throws Exception {
    sendPost(
        "/v1/tables",
        """
        {"name": "bills", "partition_key": ["id"], "columns": [{"name": "id", "type": "int64"},
          {"name": "amount", "type": "decimal", "precision": 18, "scale": 2, "default": 0.1}]}
        """);
    CLUSTER.getClient().createCollection("meters");
    String cursor = CLUSTER.getClient().getFeed().enable();
    String add =
        "'op':'row.add','table':'bills','key':{'id':7},'deltas':{'amount':0.1},'create':true";
    String update = "'op':'row.update','table':'bills','key':{'id':7},'parameters':{'price':0.2},";
    String set = "'op':'document.set','collection':'meters','key':'m','path':'/n','create':true,";

    assertThat(sendOperation("create", add)).contains("COMMITTED");
    assertThat(sendOperation("max", add + ",'max':{'amount':0.29}")).contains("BOUND_VIOLATED");
    assertThat(sendOperation("sum", update + "'expressions':{'amount':'amount + id * price'}"))
        .contains("COMMITTED");
    assertThat(sendOperation("third", update + "'expressions':{'amount':'amount / 3'}"))
        .contains("ABORTED", "TYPE_MISMATCH");
    assertThat(sendOperation("typo", update + "'expressions':{'amount':'amont'}"))
        .contains("INVALID", "UNKNOWN_COLUMN");
    assertThat(sendOperation("false", update + "'values':{'amount':0},'condition':'amount != 1.6'"))
        .contains("CHECK_FAILED");
    assertThat(sendOperation("first", set + "'value':0.1,'condition':'document == null'"))
        .contains("COMMITTED");
    assertThat(sendOperation("second", set + "'value':9,'condition':'document == null'"))
        .contains("CHECK_FAILED");
    assertThat(sendOperation("division", set + "'expression':'document.n / 0'"))
        .contains("BOUND_VIOLATED", "division by zero");
    assertThat(sendOperation("increment", set + "'expression':'document.n + 0.2'"))
        .contains("COMMITTED");
    assertThat(sendOperation("increment", set + "'expression':'document.n + 0.2'"))
        .contains("COMMITTED");
    assertThat(sendOperation("increment", set + "'expression':'document.n + 0.3'"))
        .contains("ID_CONFLICT");

    Map<String, Value> key = Map.of("id", Value.of(7));
    assertThat(CLUSTER.getClient().getFeed().read(cursor, 100).transactions())
        .flatMap(FeedTransaction::operations)
        .containsExactly(
            new Operation.RowInsert(
                "bills", key, Map.of("amount", Value.of(new BigDecimal("0.20")))),
            new Operation.RowUpdate(
                "bills", key, Map.of("amount", Value.of(new BigDecimal("1.60")))),
            new Operation.DocumentSet("meters", "m", "/n", "0.1", true),
            new Operation.DocumentSet("meters", "m", "/n", "0.3", true));
  }

  private static String sendOperation(String id, String fields)
      throws IOException, InterruptedException {
    return sendPost(
        "/v1/transactions",
        "{'id':'%s','operations':[{%s}]}".formatted(id, fields).replace('\'', '"'));
  }

  @Test
  void scanTakesAnIndexAndFilters() throws Exception {
    sendPost("/v1/collections", "{\"name\": \"notes\"}");
    sendPost(
        "/v1/tables",
        """
        {"name": "cars", "partition_key": ["id"],
         "columns": [{"name": "id", "type": "int64"}, {"name": "plate", "type": "string"}]}
        """);
    sendPost(
        "/v1/transactions",
        """
        {"id": "cars", "operations": [
          {"op": "row.put", "table": "cars", "key": {"id": 1}, "values": {"plate": "EL1"}},
          {"op": "row.put", "table": "cars", "key": {"id": 2}, "values": {"plate": "EL1"}},
          {"op": "row.put", "table": "cars", "key": {"id": 3}, "values": {"plate": "EL2"}},
          {"op": "document.put", "collection": "notes", "key": "kept", "value": {"a": null}},
          {"op": "document.put", "collection": "notes", "key": "omitted", "value": {}}]}
        """);
    String scans =
        """
        {"operations": [
          {"op": "row.scan", "table": "cars", "index": "by_plate", "key": {"plate": "EL1"}, "filter": {"min": {"id": 2}}},
          {"op": "document.scan", "collection": "notes", "filter": {"path": "/a", "value": null}}]}
        """;
    assertThat(sendPost("/v1/transactions", scans)).contains("UNKNOWN_INDEX");

    assertThat(
            sendPost(
                "/v1/tables/cars/indexes", "{\"name\": \"by_plate\", \"columns\": [\"plate\"]}"))
        .isEqualToIgnoringWhitespace(
            "{\"indexes\": [{\"name\": \"by_plate\", \"columns\": [\"plate\"]}]}");

    assertThat(sendPost("/v1/transactions", scans))
        .containsIgnoringWhitespaces("\"rows\": [{\"id\": 2, \"plate\": \"EL1\"}]")
        .contains("kept")
        .doesNotContain("omitted");
  }

  private static String putPrice(String id, String number)
      throws IOException, InterruptedException {
    return sendPost(
        "/v1/transactions",
        """
        {"id": "%s", "operations": [{"op": "row.put", "table": "prices", "key": {"price": %s}}]}
        """
            .formatted(id, number));
  }

  private static String sendPost(String path, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(CLUSTER.getHttpUrl() + path))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }
}
