package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.server.access.Caller;
import io.twofold.server.access.IdPrefixes;
import io.twofold.server.access.Permission;
import io.twofold.server.access.Scope;
import io.twofold.server.access.TokenAuthenticator;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scoped token of release 0.6.0, which has no id prefix, through the upgrade to version 7. */
class TokenUpgradeTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private StubCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new StubCluster(1);
    cluster.clusterVersion = 6;
    cluster.script = _ -> StubCluster.replyWith(Status.COMMITTED);
    setPrefixes(List.of());
  }

  @AfterEach
  void stopCluster() {
    http.close();
    cluster.close();
  }

  @Test
  void tokenKeepsItsIdsBeforeTheFinalization() throws Exception {
    assertThat(sendTransaction("invoice-3")).contains("COMMITTED");
    assertThat(sendTransaction("billing/invoice-3")).contains("PERMISSION_DENIED");
  }

  @Test
  void finalizationIsRefusedUntilTheTokenHasAPrefix() throws Exception {
    assertThat(sendFinalization()).contains("INVALID", "[earlier]", "table:ids=PREFIX");

    setPrefixes(List.of("invoice-"));

    assertThat(sendFinalization()).contains("\"nodes\"").doesNotContain("INVALID");
  }

  @Test
  void finalizationIsRefusedWhileAnotherNodeHasATokenWithoutAPrefix() throws Exception {
    setPrefixes(List.of("invoice-"));
    cluster.nodeWarnings = List.of(IdPrefixes.describeMissingPrefixes(List.of("earlier")));

    assertThat(sendFinalization()).contains("INVALID", "node-0", "[earlier]", "table:ids=PREFIX");

    cluster.nodeWarnings = List.of("its disk is full");
    assertThat(sendFinalization()).doesNotContain("INVALID");
  }

  @Test
  void finalizationIsRefusedUntilEveryNodeHasReportedItsTokens() throws Exception {
    setPrefixes(List.of("invoice-"));
    cluster.areNodesReachable = false;
    assertThat(sendFinalization()).contains("UNAVAILABLE", "node-0");

    cluster.areNodesReachable = true;
    cluster.maxClusterVersion = 6;
    assertThat(sendFinalization()).contains("UNAVAILABLE", "node-0");

    cluster.maxClusterVersion = 7;
    assertThat(sendFinalization()).doesNotContain("INVALID");
  }

  @Test
  void tokenHasNoIdAfterTheFinalization() throws Exception {
    cluster.clusterVersion = 7;

    assertThat(sendTransaction("invoice-3")).contains("PERMISSION_DENIED", "table:ids=PREFIX");
    assertThat(sendFinalization()).doesNotContain("INVALID");
  }

  private void setPrefixes(List<String> prefixes) {
    Scope scope =
        new Scope(
            Set.of(StoreName.ofCollection("t")), new IdPrefixes(prefixes, List.of("billing/")));
    cluster.authenticator =
        new TokenAuthenticator(
            Map.of(
                TokenAuthenticator.hashToken("earlier"),
                new Caller("earlier", Permission.WRITE, scope, 1),
                TokenAuthenticator.hashToken("admin"),
                new Caller("admin", Permission.ADMIN, null, 2)));
  }

  private String sendTransaction(String id) throws Exception {
    return sendPost(
        "earlier",
        "/v1/transactions",
        "{\"id\":\"%s\",\"operations\":[{\"op\":\"document.delete\",\"collection\":\"t\",\"key\":\"a\"}]}"
            .formatted(id));
  }

  private String sendFinalization() throws Exception {
    String changeToken = cluster.issueChangeToken().join().format();
    return sendPost("admin", "/v1/cluster/finalize?change_token=" + changeToken, "{}");
  }

  private String sendPost(String token, String path, String body) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + cluster.servers.getFirst().getHttpPort() + path);
    return http.send(
            HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
