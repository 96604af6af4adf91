package io.twofold.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** HTTP clients that send much at once. */
@Timeout(60)
final class HttpBackpressureTest {
  /** Less than the size of one node of a parsed JSON tree. */
  private static final int PARSED_VALUE_BYTES = 32;

  @Test
  @ExpectedToFail(
      value = "the HTTP codec closes a connection with more than 128 unanswered requests",
      withExceptions = MultipleFailuresError.class)
  void everyPipelinedRequestIsAnswered() throws IOException {
    int requestCount = 1_500;
    String requests =
        "GET /v1/outcomes?id=a HTTP/1.1\r\n\r\n".repeat(requestCount - 1)
            + "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";
    ByteArrayOutputStream responses = new ByteArrayOutputStream();
    try (StubCluster cluster = new StubCluster(1);
        Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(), cluster.servers.getFirst().getHttpPort())) {
      Reply reply = StubCluster.replyWith(Status.COMMITTED).join();
      cluster.script =
          _ -> new CompletableFuture<Reply>().completeOnTimeout(reply, 2, TimeUnit.MILLISECONDS);
      socket.setSoTimeout(30_000);
      try {
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        socket.getInputStream().transferTo(responses);
      } catch (SocketException _) {
        // A close with unread requests resets the connection.
      }
    }

    long responseCount =
        Pattern.compile("HTTP/1.1 200").matcher(responses.toString(UTF_8)).results().count();
    assertSoftly(softly -> softly.assertThat(responseCount).isEqualTo(requestCount));
  }

  @Test
  @ExpectedToFail(
      value = "only the bytes of a body are reserved, not its parsed values",
      withExceptions = MultipleFailuresError.class)
  void parsedValuesOfABatchAreReserved() throws Exception {
    int transactionCount = 1_000;
    int columnCount = 40;
    String values =
        IntStream.range(0, columnCount)
            .mapToObj(index -> "\"c" + index + "\":1")
            .collect(Collectors.joining(","));
    String body =
        IntStream.range(0, transactionCount)
            .mapToObj(
                index ->
                    "{\"id\":\"%d\",\"operations\":[{\"op\":\"row.put\",\"table\":\"t\",\"key\":{\"id\":1},\"values\":{%s}}]}"
                        .formatted(index, values))
            .collect(Collectors.joining(",", "{\"transactions\":[", "]}"));
    AtomicLong peakBytes = new AtomicLong();
    try (StubCluster cluster = new StubCluster(1);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      cluster.script =
          _ -> {
            peakBytes.accumulateAndGet(cluster.budgets.requests().getUsedBytes(), Math::max);
            return StubCluster.replyWith(Status.COMMITTED);
          };
      URI uri =
          URI.create(
              "http://127.0.0.1:"
                  + cluster.servers.getFirst().getHttpPort()
                  + "/v1/transactions/batch");
      http.send(
          HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
          HttpResponse.BodyHandlers.discarding());
      assertThat(cluster.received).hasSize(transactionCount);
    }

    long minBytes = (long) transactionCount * columnCount * PARSED_VALUE_BYTES;
    assertSoftly(softly -> softly.assertThat(peakBytes.get()).isGreaterThanOrEqualTo(minBytes));
  }
}
