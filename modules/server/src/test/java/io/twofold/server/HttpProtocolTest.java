package io.twofold.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.server.access.Caller;
import io.twofold.server.access.Permission;
import io.twofold.server.access.TokenAuthenticator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** HTTP framing and guards, over a raw socket. */
@Timeout(60)
class HttpProtocolTest {
  private static final String LARGE_POST_HEADERS =
      "POST /v1/transactions HTTP/1.1\r\nContent-Length: 33000000\r\n\r\n";
  private static final String LAST_REQUEST =
      "GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

  private StubCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new StubCluster(1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void pipelinedResponsesKeepTheOrderOfTheirRequests() throws IOException {
    cluster.script =
        call ->
            CompletableFuture.supplyAsync(
                () -> StubCluster.replyWith(Status.ABORTED).join(),
                CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
    assertThat(
            exchange(
                formatPost("", "{\"operations\": []}")
                    + "GET /none HTTP/1.1\r\n\r\n"
                    + "PUT /v1/tables HTTP/1.1\r\n\r\n"
                    + LAST_REQUEST))
        .containsExactly(409, 404, 405, 200);
  }

  @Test
  void targetInAbsoluteFormIsRoutedAndItsAuthorityIsGuarded() throws IOException {
    assertThat(
            exchange(
                "GET http://127.0.0.1:7402/health?a=/b HTTP/1.1\r\nHost: example.invalid\r\n\r\n"
                    + "GET HTTP://localhost HTTP/1.1\r\n\r\n"
                    + "GET http://example.invalid/health HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    + LAST_REQUEST))
        .containsExactly(200, 200, 403, 200);
  }

  @Test
  void eachStatusHasItsHttpCode() throws IOException {
    cluster.replyInTurn(
        Status.COMMITTED,
        Status.ABORTED,
        Status.RETRY,
        Status.UNKNOWN,
        Status.ID_CONFLICT,
        Status.EXPIRED,
        Status.INVALID);
    assertThat(exchange(formatPost("", "{\"operations\": []}").repeat(7) + LAST_REQUEST))
        .containsExactly(200, 409, 503, 504, 422, 410, 400, 200);
  }

  @Test
  void everyOutcomeIsASuccessfulQuery() throws IOException {
    cluster.replyInTurn(
        Status.COMMITTED, Status.ABORTED, Status.EXPIRED, Status.UNDECIDED, Status.RETRY);
    assertThat(exchange("GET /v1/outcomes?id=a HTTP/1.1\r\n\r\n".repeat(5) + LAST_REQUEST))
        .containsExactly(200, 200, 200, 200, 503, 200);
  }

  @Test
  void oversizeRequestIsRefusedBeforeItsBody() throws IOException {
    assertThat(
            exchange(
                "POST /v1/transactions HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
        .containsExactly(400);
  }

  @Test
  void connectionSurvivesAnOversizeChunkedBody() throws IOException {
    String chunk = "100000\r\n" + " ".repeat(1 << 20) + "\r\n";
    assertThat(
            exchange(
                "POST /v1/transactions HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                    + chunk.repeat(34)
                    + "0\r\n\r\n"
                    + LAST_REQUEST))
        .containsExactly(400, 200);
  }

  @Test
  void foreignWebPagesAreRefused() throws IOException {
    String body = "{\"operations\": []}";
    assertThat(
            exchange(
                formatPost("Host: localhost:1\r\nOrigin: http://example.com\r\n", body)
                    + formatPost("Host: localhost:1\r\nOrigin: http://localhost:2\r\n", body)
                    + formatPost("Host: localhost:1\r\nOrigin: null\r\n", body)
                    + formatPost("Host: 127.0.0.1.example.com\r\n", body)
                    + formatPost("Host: localhost:1\r\nOrigin: http://localhost:1\r\n", body)
                    + LAST_REQUEST))
        .containsExactly(403, 403, 403, 403, 200, 200);
    assertThat(cluster.received).hasSize(1);
  }

  @Test
  void malformedHttpAndUrlsAreRefused() throws IOException {
    assertThat(
            exchange(
                "GET /v1/outcomes?id=%zz HTTP/1.1\r\n\r\nGET /v1/outcomes?id=a&id=b HTTP/1.1\r\n\r\nnonsense\r\n\r\n"))
        .containsExactly(400, 400, 400);
  }

  @Test
  void documentTextReachesTheNodeExactlyAsWritten() throws IOException {
    List<String> documents =
        List.of(
            "1.10",
            "-0",
            "1e400",
            "123456789012345678901234567890",
            "null",
            "true",
            "\"\\u00e9 \uD83D\uDE9A\\\"\"",
            "{\"value\": [1.0, {}] }");
    String operations =
        documents.stream()
            .flatMap(
                json ->
                    Stream.of(
                        "{\"value\" : %s , \"op\":\"document.put\",\"collection\":\"c\",\"key\":\"k\"}"
                            .formatted(json),
                        "{\"op\":\"document.put\",\"collection\":\"c\",\"key\":\"k\",\"value\":%s}"
                            .formatted(json)))
            .collect(Collectors.joining(","));
    assertThat(exchange(formatPost("", "{\"operations\": [" + operations + "]}") + LAST_REQUEST))
        .containsExactly(200, 200);
    assertThat(((Request.OneShot) cluster.received.remove().request()).operations())
        .containsExactlyElementsOf(
            documents.stream()
                .flatMap(
                    json -> Collections.nCopies(2, Operations.putDocument("c", "k", json)).stream())
                .toList());
  }

  @Test
  void uploadWithoutATokenIsRefusedBeforeItsBody() throws IOException {
    cluster.authenticator = new TokenAuthenticator(Map.of());

    try (Socket socket = send(LARGE_POST_HEADERS)) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith("401");
      assertThat(cluster.budgets.requests().getUsedBytes()).isZero();
    }
  }

  @Test
  void stalledUploadIsDisconnectedOnceItGetsAnotherRefused() throws IOException {
    String smallPost = formatPost("", "{\"operations\": []}");
    String largePost = formatPost("", "{\"operations\": []}" + " ".repeat(20 << 20));

    try (Socket stalled = send(LARGE_POST_HEADERS + "{")) {
      Waiting.waitUntil(
          "the upload has begun", () -> cluster.budgets.requests().getUsedBytes() > 0);

      assertThat(exchange(largePost + smallPost + LAST_REQUEST)).containsExactly(503, 200, 200);
      assertThat(stalled.getInputStream().read()).isNegative();
      Waiting.waitUntil(
          "the upload is freed", () -> cluster.budgets.requests().getUsedBytes() == 0);
      assertThat(exchange(largePost + LAST_REQUEST)).containsExactly(200, 200);
    }
  }

  @Test
  void unreadRepliesAreBudgetedAndThenDropped() throws IOException {
    List<Result> results = List.of(new Result.Document("1".repeat(30 << 20)));
    cluster.script =
        _ ->
            CompletableFuture.completedFuture(
                new Reply(null, Status.COMMITTED, results, null, false, false, null, null));
    String read = formatPost("", "{\"operations\": []}");

    try (Socket _ = send(read);
        Socket _ = send(read)) {
      Waiting.waitUntil(
          "both replies wait", () -> cluster.budgets.replies().getUsedBytes() >= 60 << 20);

      assertThat(exchange(read + LAST_REQUEST)).containsExactly(503, 200);
      Waiting.waitUntil(
          "the replies are freed", () -> cluster.budgets.replies().getUsedBytes() == 0);
    }
  }

  @Test
  void onlyReadTokensBeginPreemptibleTransactions() throws IOException {
    cluster.authenticator =
        token ->
            new Caller("token", "READ".equals(token) ? Permission.READ : Permission.WRITE, null, 2);
    String begin =
        "POST /v1/transactions/begin HTTP/1.1\r\nAuthorization: %s\r\nContent-Length: 2\r\n\r\n{}";

    exchange(begin.formatted(Permission.READ) + begin.formatted(Permission.WRITE) + LAST_REQUEST);

    assertThat(cluster.received)
        .extracting(call -> ((Request.Begin) call.request()).isPreemptible())
        .containsExactly(true, false);
  }

  private Socket send(String text) throws IOException {
    Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.servers.getFirst().getHttpPort());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String formatPost(String headers, String body) {
    return "POST /v1/transactions HTTP/1.1\r\n"
        + headers
        + "Content-Length: "
        + body.getBytes(UTF_8).length
        + "\r\n\r\n"
        + body;
  }

  /** Sends the text, and returns the status codes received until the server closes. */
  private List<Integer> exchange(String requests) throws IOException {
    try (Socket socket = send(requests)) {
      String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
      return Pattern.compile("HTTP/1.1 (\\d+)")
          .matcher(responses)
          .results()
          .map(match -> Integer.parseInt(match.group(1)))
          .toList();
    }
  }
}
