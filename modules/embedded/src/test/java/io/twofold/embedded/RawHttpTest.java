package io.twofold.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
