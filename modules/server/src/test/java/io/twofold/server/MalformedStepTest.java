package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Request;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A step that is refused before it reaches the gateway still restarts its lease. */
final class MalformedStepTest {
  @ParameterizedTest
  @CsvSource({"execute, 1", "commit, 1", "execute, \"\\ud800\""})
  void gatewayGetsAnEmptyStepZero(String action, String keyJson) throws Exception {
    String body =
        """
        {"handle": "h", "step": 1, "operations": [{"op": "document.get", "collection": "c", "key": %s}]}
        """
            .formatted(keyJson);
    try (StubCluster cluster = new StubCluster(1);
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      URI uri =
          URI.create(
              "http://127.0.0.1:%d/v1/transactions/%s"
                  .formatted(cluster.servers.getFirst().getHttpPort(), action));
      HttpRequest request =
          HttpRequest.newBuilder(uri)
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();

      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("INVALID");
      assertThat(cluster.received)
          .map(StubCluster.Received::request)
          .singleElement()
          .isInstanceOfSatisfying(
              Request.Execute.class,
              step -> {
                assertThat(step.handle()).isEqualTo("h");
                assertThat(step.step()).isZero();
                assertThat(step.operations()).isEmpty();
              });
    }
  }
}
