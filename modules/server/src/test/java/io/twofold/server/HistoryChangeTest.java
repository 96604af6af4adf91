package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.api.IdentityHeaders;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.ServedHistory;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.server.access.IdentityCheck;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** D3: a client never continues on another history than the one that it has seen. */
class HistoryChangeTest {
  private static final Operation WRITE = new Operation.DocumentPut("trips", "17", "{}");

  @AutoClose private final StubCluster cluster = new StubCluster(1);
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  private final ServedHistory original = cluster.history;

  HistoryChangeTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void javaClientThatOutlivesARestoreSendsNoFurtherRequest(boolean hasNewClusterId)
      throws IOException {
    try (StubCluster restored = new StubCluster(1);
        TwofoldClient client =
            connectToBoth(restored, hasNewClusterId ? "new" : original.clusterId())) {
      assertThat(client.transact("event", WRITE).status()).isEqualTo(Status.COMMITTED);
      cluster.close();

      assertThat(client.transact("event#2", WRITE).error().code())
          .isEqualTo(ErrorCode.HISTORY_CHANGED);
      Reply reply = client.runInTransaction("event#2", transaction -> transaction.execute(WRITE));
      assertThat(reply.status()).isEqualTo(Status.INVALID);
      assertThat(reply.error().code()).isEqualTo(ErrorCode.HISTORY_CHANGED);
      assertThatThrownBy(() -> client.createCollection("trips"))
          .isInstanceOfSatisfying(
              TwofoldException.class,
              e -> assertThat(e.getError().code()).isEqualTo(ErrorCode.HISTORY_CHANGED));
      assertThat(restored.received).isEmpty();
    }
  }

  @Test
  void httpRequestIsRefusedOnlyIfItNamesAnotherHistory() throws Exception {
    String historyId =
        resolveOverHttp(Map.of()).headers().firstValue(IdentityHeaders.HISTORY_ID).orElseThrow();
    Map<String, String> pinned = Map.of(IdentityHeaders.HISTORY_ID, historyId);
    assertThat(resolveOverHttp(pinned).statusCode()).isEqualTo(200);

    cluster.history = new ServedHistory(original.clusterId(), null, null, 1, false, false);
    assertThat(resolveOverHttp(pinned).statusCode()).isEqualTo(503);
    cluster.history = new ServedHistory(original.clusterId(), "restored", null, 1, false, false);
    assertThat(resolveOverHttp(pinned).statusCode()).isEqualTo(412);
    assertThat(resolveOverHttp(pinned).body()).contains("HISTORY_CHANGED");
    assertThat(cluster.received).hasSize(2);
    assertThat(
            resolveOverHttp(Map.of(IdentityHeaders.CLUSTER_ID, original.clusterId())).statusCode())
        .isEqualTo(200);
  }

  @Test
  void javaClientSendsNothingToANodeUntilThatKnowsTheMembersThatTheClientHasSeen()
      throws IOException {
    cluster.history =
        new ServedHistory(original.clusterId(), original.historyId(), null, 6, false, false);
    try (StubCluster stale = new StubCluster(1);
        TwofoldClient client = connectToBoth(stale, original.clusterId())) {
      stale.history = original;
      assertThat(client.transact("first", WRITE).status()).isEqualTo(Status.COMMITTED);
      cluster.close();

      assertThat(
              client
                  .submit(new Request.OneShot("second", List.of(WRITE), 500))
                  .completeOnTimeout(null, 2, TimeUnit.SECONDS)
                  .join())
          .matches(reply -> reply == null || !reply.isCommitted());
      assertThat(stale.received).isEmpty();

      stale.history = cluster.history;
      assertThat(client.transact("third", WRITE).status()).isEqualTo(Status.COMMITTED);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 200", "1, 200", "2, 503", "-1, 400", "99999999999999999999, 400"})
  void httpRequestIsRefusedIfItNamesALaterMembership(String version, int expectedCode)
      throws Exception {
    assertThat(resolveOverHttp(Map.of(IdentityHeaders.MEMBERSHIP_VERSION, version)).statusCode())
        .isEqualTo(expectedCode);
  }

  @Test
  void restoredClusterRefusesAClientThatCannotNoticeARestore() throws Exception {
    Map<String, String> oldHeaders = Map.of(IdentityHeaders.CLUSTER_ID, original.clusterId());
    assertThat(resolveOverHttp(oldHeaders).statusCode()).isEqualTo(200);

    cluster.history = new ServedHistory(original.clusterId(), "restored", null, 1, true, false);

    assertThat(resolveOverHttp(oldHeaders).statusCode()).isEqualTo(412);
    Map<String, String> joiningHeaders =
        Map.of(
            IdentityHeaders.CLUSTER_ID,
            original.clusterId(),
            IdentityHeaders.CLIENT_VERSION,
            "0.6.0");
    assertThat(resolveOverHttp(joiningHeaders).statusCode()).isEqualTo(200);
    assertThat(resolveOverHttp(Map.of()).statusCode()).isEqualTo(200);
  }

  @Test
  void nodeWithoutAHistoryOpensNoStream() {
    IdentityCheck check =
        new IdentityCheck(() -> new ServedHistory("cluster", null, null, 1, false, false));

    check.checkRequest(_ -> null, false);
    assertThatThrownBy(() -> check.checkRequest(_ -> null, true))
        .hasMessageContaining("has not heard from its cluster");
  }

  /** The restored cluster has taken one of the two addresses of the original. */
  private TwofoldClient connectToBoth(StubCluster restored, String clusterId) {
    restored.history =
        new ServedHistory(clusterId, "restored", original.historyId(), 1, true, false);
    return TwofoldClient.connect(
        Stream.of(cluster, restored)
            .map(stub -> "127.0.0.1:" + stub.servers.getFirst().getGrpcPort())
            .toList());
  }

  private HttpResponse<String> resolveOverHttp(Map<String, String> headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:"
                        + cluster.servers.getFirst().getHttpPort()
                        + "/v1/outcomes/resolve"))
            .POST(HttpRequest.BodyPublishers.ofString("{\"id\": \"event\"}"));
    headers.forEach(request::header);
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
