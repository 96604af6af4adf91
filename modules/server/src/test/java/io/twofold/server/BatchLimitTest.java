package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.runtime.ByteBudget;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The reply to a batch is bounded, and says of each transaction how to get what it left out. */
class BatchLimitTest {
  private static final String LARGE_JSON = '"' + "x".repeat(12 << 20) + '"';
  private static final String READ =
      "{\"op\": \"document.get\", \"collection\": \"c\", \"key\": \"%s\"}";
  private static final String WRITE =
      "{\"op\": \"document.delete\", \"collection\": \"c\", \"key\": \"k\"}";

  @Test
  void resultsPastTheLimitAreLeftOutAndSmallerOnesStillFit() throws Exception {
    String largeRead = "{\"operations\": [" + READ.formatted("large") + "]}";
    List<String> transactions =
        List.of(
            largeRead,
            largeRead,
            largeRead,
            "{\"id\": \"a\", \"operations\": [" + READ.formatted("large") + ", " + WRITE + "]}",
            "{\"operations\": [" + READ.formatted("small") + "]}");

    String body = postBatch(transactions, 0).replace(LARGE_JSON, "LARGE");

    assertThat(body.length()).isLessThan(1_000);
    assertThat(body.split("\"status\":"))
        .satisfiesExactly(
            start -> assertThat(start).contains("replies"),
            reply -> assertThat(reply).contains("COMMITTED", "LARGE"),
            reply -> assertThat(reply).contains("COMMITTED", "LARGE"),
            reply -> assertThat(reply).contains("INVALID", "TOO_LARGE", "smaller batch"),
            reply -> assertThat(reply).contains("COMMITTED", "\"results_omitted\":true"),
            reply -> assertThat(reply).contains("COMMITTED", "\"value\":7"));
  }

  @Test
  void repliesOfABatchAreReservedBeforeItRuns() throws Exception {
    List<String> transactions = Collections.nCopies(10_000, "{}");

    assertThat(postBatch(transactions, 0)).contains("replies");
    assertThat(postBatch(transactions, 47 << 20))
        .startsWith("{\"status\":\"RETRY\"")
        .contains("OVERLOADED");
  }

  private static String postBatch(List<String> transactions, int usedReplyBytes) throws Exception {
    try (StubCluster cluster = new StubCluster(1);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(cluster.budgets.replies().tryReserve(usedReplyBytes, ByteBudget.Priority.HIGH))
          .isTrue();
      cluster.script =
          call -> CompletableFuture.completedFuture(createReply((Request.OneShot) call.request()));
      URI uri =
          URI.create(
              "http://127.0.0.1:"
                  + cluster.servers.getFirst().getHttpPort()
                  + "/v1/transactions/batch");
      String body = "{\"transactions\": [" + String.join(",", transactions) + "]}";
      return http.send(
              HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private static Reply createReply(Request.OneShot request) {
    String key = ((Operation.DocumentGet) request.operations().getFirst()).key();
    Result result = new Result.Document(key.equals("large") ? LARGE_JSON : "7");
    return new Reply(
        request.id(), Status.COMMITTED, List.of(result), null, false, false, null, null);
  }
}
